package client

import (
	"cmp"
	"fmt"
	"net/url"
	"strconv"
	"strings"
	"unicode"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/protocol"
)

// The options of a payto URI that a payee's app may add to the device's invoice.
const (
	// NoteOption is where RFC 8905 puts a note. Its receiver-name option proves nothing, and is never read.
	NoteOption = "message"
	// TillOption names the device that printed a standing request. The payer copies it into the payment's
	// reference, because tills cannot talk to each other, and so only one of them may call a receipt good.
	TillOption = "till"
)

// A Request is a request for payment, with what the payer's device knows of it.
type Request struct {
	device.Bill
	device.Unpaid
	Name string // the payee's, only if the committee attests it
	Note string
	Till protocol.DeviceID // see TillOption
}

// Invoice makes the payto URI of a single request, or of a standing one that names this device as its till.
func Invoice(d *device.Device, amount protocol.Amount, standing bool) (string, error) {
	if !standing {
		return d.Invoice(amount)
	}
	uri, err := d.StandingInvoice(amount)
	return fmt.Sprintf("%s&%s=%d", uri, TillOption, d.Identity().Device), err
}

// ReadRequest reads a payto URI. The Bill of a standing request has its note and till as the reference. It needs no network.
func ReadRequest(d *device.Device, text string) (r Request, err error) {
	if r.Bill, err = device.ParseInvoice(d.Roster().Ledger, text); err != nil {
		return r, err
	}
	_, query, _ := strings.Cut(strings.TrimSpace(text), "?")
	options, _ := url.ParseQuery(query) // ParseInvoice has checked it
	r.Name, _ = d.PayeeName(text)       // a request can be paid without it
	if r.Note = Tidy(options.Get(NoteOption)); !r.Single {
		r.Note, r.Till = Clip(r.Note, protocol.MaxRefBytes), parseTill(options.Get(TillOption))
		r.Ref = WithTill(r.Note, r.Till)
	}
	r.Unpaid, err = d.Unpaid(r.Bill)
	return r, err
}

// WithTill makes the reference of a payment that answers no single request: its note, and any till, as in "Fare @till7".
func WithTill(note string, till protocol.DeviceID) string {
	if till == 0 {
		return note
	}
	suffix := fmt.Sprint(" ", device.TillPrefix, till)
	return strings.TrimSpace(Clip(note, protocol.MaxRefBytes-len(suffix)) + suffix)
}

// SplitTill undoes WithTill.
func SplitTill(ref string) (note string, till protocol.DeviceID) { return device.SplitTill(ref) }

// parseTill returns 0 for a text that is not a device's number.
func parseTill(text string) protocol.DeviceID {
	number, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return 0
	}
	return protocol.DeviceID(number)
}

// Received is a receipt that the device has kept. It is kept even if it is not what was asked for, since the payer has paid.
type Received struct {
	device.Received
	// Unasked says that it answers another request, or a standing request with another amount.
	Unasked bool
	// Own says that it is from the payee's own account, and so brings in nothing.
	Own bool
	// Bill adds up the parts of the single request that was shown, or else of this device's that the receipt names. It is nil if there is neither.
	Bill *device.Collected
}

// Receive checks a receipt and keeps it. It needs no network. ref and amount are those of the request that the payee showed, if any.
// The caller must show Bill if, and only if, the result NeedsSum.
func Receive(d *device.Device, h *History, text, ref string, amount protocol.Amount) (Received, error) {
	receipt, err := d.ReadReceipt(strings.NewReader(text))
	if err != nil {
		return Received{}, err
	}
	r, err := ReceiveUnder(device.Ticket{}, d, h, receipt, ref, amount)
	if r.NeedsSum() {
		r = r.Showing(d)
	}
	return r, err
}

// ReceiveUnder is Receive with a ticket, as in Device.ReceiveUnder. It leaves it to the caller whether to show Bill: see Showing.
func ReceiveUnder(ticket device.Ticket, d *device.Device, h *History, receipt *protocol.Receipt, ref string, amount protocol.Amount) (r Received, err error) {
	if r.Received, err = d.ReceiveUnder(ticket, receipt); err != nil {
		return r, err
	}
	// No error is reported from here on: the receipt is kept, and must not seem to have failed.
	// Retired keys could name anyone anything, and an answer that is repeated has the name from an earlier text.
	if roster := d.Roster(); !r.Again && receipt.Payment.Epoch == roster.Epoch() {
		_ = h.KeepNames(protocol.Names{r.From: r.Name}, roster)
	}
	asked, answered := device.FirstRef(ref), device.FirstRef(r.Ref)
	if r.Own = r.From == r.To; r.Own || r.Refund != (protocol.SpendID{}) { // it answers no request
		answered = ""
	}
	r.Unasked = asked != "" && asked != answered || asked == "" && amount != 0 && amount != r.Amount
	if asked != "" || amount == 0 && d.IsTillOf(answered) {
		if bill, err := d.Collect(cmp.Or(asked, answered), amount); err == nil {
			r.Bill = &bill
		} else if amount != r.Amount || r.FollowsAPart() { // One payment of the whole bill needs no sum.
			r = r.withoutSum()
		}
	}
	return r, nil
}

// withoutSum doubts a receipt whose bill could not be added up, or it would pass for the whole sale. A worse warning stays.
func (r Received) withoutSum() Received {
	worse := r.Unproven() || r.Why == device.WrongTill || r.Why == device.RestoredCopy || r.Why == device.Stranded
	if r.Bill = nil; !worse && !r.Unasked {
		r.Progress, r.Why = device.Pending, device.NotAddedUp
	}
	return r
}

// Showing must be called before the payee is shown Bill, and not otherwise: the receipts of its other parts then buy no goods again.
// If that cannot be saved, it takes Bill away, and doubts the receipt.
func (r Received) Showing(d *device.Device) Received {
	if r.Bill == nil {
		return r
	}
	if _, err := d.Count(r.Bill); err != nil {
		return r.withoutSum()
	}
	return r
}

// NeedsSum reports whether the receipt is a part of the bill, which then tells the payee more than the receipt does.
func (r Received) NeedsSum() bool { return r.InParts() && !r.Unasked }

// Surplus reports whether the receipt's bill was paid without it.
func (r Received) Surplus() bool {
	return r.NeedsSum() && r.Bill.Paid+r.Bill.Pending-r.Amount >= r.Bill.Asked
}

// InParts reports whether the payee needs to see Bill, because it was not paid exactly and in one payment.
func (r Received) InParts() bool {
	return r.Bill != nil && r.Bill.Asked > 0 && (r.Bill.Parts != 1 || r.Bill.Paid+r.Bill.Pending != r.Bill.Asked)
}

// Tidy makes a name or a note fit to keep and show. It may be a stranger's, so it
// loses the invisible characters with which text can pass for other text.
func Tidy(text string) string {
	return Clip(strings.Map(func(r rune) rune {
		if !unicode.IsPrint(r) {
			return -1
		}
		return r
	}, strings.TrimSpace(text)), protocol.MaxNameBytes)
}

// Clip cuts a text to at most a number of bytes, and never within a character.
func Clip(text string, bytes int) string {
	return strings.ToValidUTF8(text[:min(len(text), bytes)], "")
}
