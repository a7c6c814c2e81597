package device

import (
	"encoding/base64"
	"net/url"
	"strings"
	"unicode"

	"ferrowmere.coop/tallyline/protocol"
)

// Every option of an invoice may be left out, so a damaged one would pass for another request, and be paid beside its bill.
// checkOption comes first, where a text that is cut short still has it.
const checkOption = "check"

// checkOf sums up what decides a payment. It leaves out the account's number, which has check digits,
// the options that a payee's app may add, and those that a payer can do without.
func checkOf(options url.Values) string {
	text := ""
	for _, name := range []string{"amount", "instruction", "at", "most", "age"} {
		text += options.Get(name) + "\n"
	}
	return protocol.HashOf([]byte(text)).String()[:6]
}

func withCheck(invoice string) string {
	u, err := url.Parse(invoice)
	if err != nil {
		return invoice
	}
	return strings.Replace(invoice, "?", "?"+checkOption+"="+checkOf(u.Query())+"&", 1)
}

// damaged reports whether an invoice has changed on its way. One from an earlier release has no check, so only its shape can show that.
func damaged(u *url.URL, options url.Values) bool {
	if endsInBrokenCard(u) { // A printed code's till and note come after its card, and its check covers neither.
		return true
	} else if options.Has(checkOption) {
		return options.Get(checkOption) != checkOf(options)
	} else if u.RawQuery != "" && strings.HasPrefix(checkOption, u.RawQuery) {
		return true
	}
	for option := range strings.SplitSeq(u.RawQuery, "&") {
		if !strings.HasPrefix(option, "message=") && strings.ContainsFunc(option, func(r rune) bool { return r == ' ' || !unicode.IsPrint(r) }) {
			return true
		}
	}
	return false
}

func endsInBrokenCard(u *url.URL) bool {
	if last, isCard := strings.CutPrefix(u.RawQuery[strings.LastIndex(u.RawQuery, "&")+1:], "name="); isCard {
		card, _ := base64.RawURLEncoding.DecodeString(last)
		_, err := protocol.DecodeNameCard(card)
		return err != nil
	}
	return false
}
