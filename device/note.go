package device

import (
	"strings"

	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/protocol"
)

// setReference gives an entry a text. The note in one that is too long goes into the extension, but the name of its till stays
// in the reference, where a device of any release finds it. A text that is not plain is left for Entry.Check to refuse.
func setReference(e *protocol.Entry, text string) {
	if e.Ref = text; len(text) > protocol.MaxRefBytes && protocol.PlainText(text) {
		note, till := sales.SplitTill(text)
		if !strings.HasSuffix(text, sales.WithTill("", till)) { // no till writes its number so
			note, till = text, 0
		}
		e.Ref, e.Extension = sales.WithTill("", till), protocol.LongNote(note)+e.Extension
	}
}

// CheckNote refuses a note that would be read as a request's reference if it stood alone in a payment, as "till-9-float" would.
// A text in the form of a real reference passes, since a script may pay a request by giving that.
func CheckNote(note string) error {
	if till := protocol.TillOf(note); till != 0 && !sales.WellFormed(note) {
		return protocol.Errorf(protocol.Malformed, "the note %q would be taken for a request of device %d; write it another way, such as with spaces in \"till %d\"", note, till, till)
	}
	return nil
}

func (b Bill) checkNote() error {
	if !b.OnlyNote {
		return nil
	}
	return CheckNote(b.Ref)
}

// Fits reports whether a payment has room for a reference, under a version of the rules.
func Fits(ref string, rules int) bool {
	e := protocol.Entry{Amount: 1}
	setReference(&e, ref)
	return e.CheckUnder(rules) == nil
}

// Rules is the version of the rules that the device pays under. It is that of its grant's epoch, since a payee knows of no later one.
func (d *Device) Rules() (int, error) {
	return get(d, func() (int, error) { return d.rules(), nil })
}

func (d *Device) rules() int {
	grant, err := protocol.DecodeConfirmation(d.proof)
	if err != nil { // It must get a grant before it pays.
		return d.roster.Committee().Rules
	} else if grant.Outcome.Epoch > d.roster.Epoch() {
		return 1
	}
	return d.roster.CommitteeOf(grant.Outcome.Epoch).Rules
}

// checkEntry refuses an entry that would wedge the log, or that a payee would take for a cheat's.
func (d *Device) checkEntry(e *protocol.Entry, ref string) error {
	if e.Extension == "" {
		return e.Check()
	}
	rules := d.rules()
	if note, till := sales.SplitTill(ref); protocol.PlainText(ref) && !Fits(ref, rules) {
		return errLongNote(note, till, rules)
	}
	return e.CheckUnder(rules)
}

// Fitting returns as much of the start of a note as a payment has room for, beside the name of any till.
func Fitting(note string, till protocol.DeviceID, rules int) string {
	if Fits(sales.WithTill(note, till), rules) {
		return note
	}
	fitting := ""
	for end := range note {
		if !Fits(sales.WithTill(note[:end], till), rules) {
			break
		}
		fitting = note[:end]
	}
	return fitting
}

func errLongNote(note string, till protocol.DeviceID, rules int) error {
	return protocol.Errorf(protocol.TooLarge, "the note is too long, so nothing was paid; a payment from this device has room for %q", Fitting(note, till, rules))
}
