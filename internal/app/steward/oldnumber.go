package steward

import (
	"fmt"
	"regexp"
	"strings"
	"unicode"

	"ferrowmere.coop/tallyline/protocol"
)

var (
	// rewrittenNumber matches what a spreadsheet makes of an old number: decimals, an exponent, a date or an error.
	rewrittenNumber = regexp.MustCompile(`(?i)^(\d[\d.,' ]*[.,]00?|\d([.,]\d+e[-+]?|e[-+])\d+|\d\d?-` + monthName + `(-\d+)?|` + monthName + `-\d\d|##+|#(n/a|[a-z/0]+[!?])|nan)$`)
	// wholeNumber captures the number in 71.0, which earlier releases stored.
	wholeNumber   = regexp.MustCompile(`^(\d+)[.,]00?$`)
	groupedNumber = regexp.MustCompile(`^[1-9]\d{0,2}([.,' \x{2019}\x{a0}\x{202f}]\d{3})+$`)
)

const monthName = `(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)`

// checkOldNumber refuses a number that the ledger cannot keep, or that is no longer what the old books had.
func checkOldNumber(number string) error {
	if len(number) > protocol.MaxMemberNoBytes || protocol.CheckShortName(number) != nil || strings.ContainsRune(number, unicode.ReplacementChar) {
		return fmt.Errorf("the member number %.40q is not plain text of up to %d bytes", number, protocol.MaxMemberNoBytes)
	} else if rewrittenNumber.MatchString(number) {
		return fmt.Errorf("a spreadsheet seems to have rewritten the member number %q; format that column as text, and enter the numbers as the old books have them", number)
	}
	return nil
}

// oldNumberKey is the same for two spellings of one number. Unlike the ledger, it sees through what a spreadsheet adds:
// marks between thousands, decimals, and the signs that keep a number as text. The number itself is stored as it was
// typed, since an import that an earlier release began can be finished only with the same rows.
func oldNumberKey(number string) string {
	number = wholeNumber.ReplaceAllString(protocol.BareMemberNo(number), "$1")
	if groupedNumber.MatchString(number) {
		number = strings.Join(strings.FieldsFunc(number, func(r rune) bool { return !unicode.IsDigit(r) }), "")
	}
	return protocol.MemberNoKey(number)
}
