package steward

import (
	"cmp"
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
	// numberLabel matches a word that only says that a number follows. Letters that touch the digits may name other books, as in NO71.
	numberLabel = regexp.MustCompile(`^((?i:member|membership|socio|id|no|nr|nro|n[uú]m|number|n[uú]mero)[.:#\pZ]+|(?i:n\.?[°º]|№|id)[-.:\pZ]*)*(N[or](\d))?`)
	// labelOrSeries captures capitals that may be a label, or the name of some books.
	labelOrSeries = regexp.MustCompile(`^(N[OR])\pZ+\d`)
	// numberPart matches letters, or digits with whatever stands between them.
	numberPart = regexp.MustCompile(`[\pL\pM]+|\pN([^\pL]*\pN)?`)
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

// oldNumberKey is the same for two spellings of one number. Unlike the ledger, it sees through what a spreadsheet or a
// typist adds: a label, marks between thousands, decimals, and any signs and zeros around the letters. The number itself
// is stored as it was typed, since an import that an earlier release began can be finished only with the same rows.
func oldNumberKey(number string) string {
	bare := numberLabel.ReplaceAllString(protocol.BareMemberNo(number), "$3")
	parts := numberPart.FindAllString(bare, -1)
	for i, part := range parts {
		if part = wholeNumber.ReplaceAllString(part, "$1"); groupedNumber.MatchString(part) {
			part = strings.Join(strings.FieldsFunc(part, func(r rune) bool { return !unicode.IsDigit(r) }), "")
		}
		runs := strings.FieldsFunc(strings.ToLower(part), func(r rune) bool { return unicode.IsSpace(r) || unicode.IsPunct(r) })
		for j, run := range runs {
			runs[j] = protocol.MemberNoKey(run)
		}
		parts[i] = strings.Join(runs, "-")
	}
	return cmp.Or(strings.Join(parts, ""), protocol.MemberNoKey(number))
}

// oldNumberKeys returns the key under which a number is filed, and then those of the others that it may be a spelling of.
// NO 17 may be 17 or NO17, but nobody who writes it so means NR 17.
func oldNumberKeys(number string) []string {
	key := oldNumberKey(number)
	if found := labelOrSeries.FindStringSubmatch(protocol.BareMemberNo(number)); found != nil {
		series := strings.ToLower(found[1])
		return []string{series + " " + key, key, series + key}
	} else if strings.HasPrefix(key, "no") || strings.HasPrefix(key, "nr") {
		return []string{key, key[:2] + " " + key[2:]}
	}
	return []string{key, "no " + key, "nr " + key}
}
