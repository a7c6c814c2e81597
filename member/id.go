package member

import (
	"strings"
	"unicode"
	"unicode/utf8"

	"ferrowmere.coop/tallyline/protocol"
)

// maxID is the length, in bytes, of the longest name for a payment, a bill or a standing order.
const maxID = 200

// CheckID refuses a name that could pass for another, or that a URL could not hold.
func CheckID(id string) error {
	hidden := func(r rune) bool { return !unicode.IsPrint(r) || r == utf8.RuneError }
	if strings.Trim(id, ".") == "" || len(id) > maxID || id != strings.TrimSpace(id) || strings.ContainsFunc(id, hidden) { // a URL's path cannot hold dots alone
		return protocol.Errorf(protocol.Malformed, "an id must be plain text of 1 to %d bytes, with no space at either end, such as order-17", maxID)
	}
	return nil
}
