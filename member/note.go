package member

import (
	"strings"
	"unicode"
	"unicode/utf8"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/protocol"
)

// MaxSaleNote is how many letters the note of a single request may have. That note stays on the two devices.
// Any other goes into the payment, which has room for fewer.
const MaxSaleNote = 64

// WithTill makes the reference of a payment that answers no single request: its note, and any till, as in "Fare @till7".
func WithTill(note string, till protocol.DeviceID) string { return sales.WithTill(note, till) }

// TidyNote makes a note fit to keep and show. It may be a stranger's, so it loses the invisible
// characters with which text can pass for other text. The joiners stay, since some scripts are spelt with them.
func TidyNote(note string) string {
	return strings.TrimSpace(strings.Map(func(r rune) rune {
		if unicode.IsSpace(r) {
			return ' '
		} else if !unicode.IsPrint(r) && !unicode.Is(unicode.Join_Control, r) {
			return -1
		}
		return r
	}, note))
}

var withoutJoiners = strings.NewReplacer("\u200c", "", "\u200d", "")

// A NoteField is a place for a note. It returns as much of the start of one as it has room for.
type NoteField func(note string) string

// SaleNote is the NoteField of a single request.
func SaleNote(note string) string {
	letters := 0
	for at := range note {
		if letters++; letters > MaxSaleNote {
			return note[:at]
		}
	}
	return note
}

func noteUnder(rules int, till protocol.DeviceID) NoteField {
	return func(note string) string { return device.Fitting(note, till, rules) }
}

// PrintedNote returns the NoteField of a standing request.
func (a Account) PrintedNote() NoteField {
	return noteUnder(a.Device.Roster().Committee().Rules, a.Device.Identity().Device)
}

// PaymentNote returns the NoteField of a payment to a till's standing request, or with 0 to an account's number.
func (a Account) PaymentNote(till protocol.DeviceID) (NoteField, error) {
	rules, err := a.Device.Rules()
	return noteUnder(rules, till), err
}

// Check refuses a note that does not fit.
func (f NoteField) Check(note string) error {
	if fitting := f(note); fitting != note {
		return protocol.Errorf(protocol.TooLarge, "the note is too long; there is room for %q", fitting)
	}
	return nil
}

// Room returns how many more letters like its last one a note could have. If it is too long, that is minus how many it must lose.
func (f NoteField) Room(note string) int {
	like := 'x'
	for _, r := range note {
		if unicode.IsLetter(r) || r >= utf8.RuneSelf {
			like = r
		}
	}
	return utf8.RuneCountInString(f(note+strings.Repeat(string(like), MaxSaleNote+1))) - utf8.RuneCountInString(note)
}
