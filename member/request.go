package member

import (
	"cmp"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/protocol"
)

// The options of a payto URI that a payee's app may add to the device's invoice.
const (
	// NoteOption is where RFC 8905 puts a note. Its receiver-name option proves nothing, and is never read.
	NoteOption = "message"
	// TillOption names the device that printed a standing request. The payer copies it into the payment's
	// reference, because tills cannot talk to each other, and so only one of them may call a receipt good.
	TillOption = "till"
	// RulesOption is a version of the rules that the till knows. Without it, a payer keeps to version 1.
	RulesOption = "rules"
)

// parseTill returns 0 for a text that is not a device's number.
func parseTill(text string) protocol.DeviceID {
	number, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return 0
	}
	return protocol.DeviceID(number)
}

// Asking is what a seller asks for. With no amount, the payer chooses.
type Asking struct {
	Amount   protocol.Amount
	Note     string
	Standing bool // it is to be printed, and paid again and again
}

// A Request asks for a payment.
type Request struct {
	Text      string          `json:"text"`
	Amount    protocol.Amount `json:"amount"`
	Reference string          `json:"reference"` // as sales.FirstRef gives it; empty for a standing request
	// BeyondTerms says that the till will need signal to call its payment good.
	BeyondTerms bool `json:"beyondTerms,omitzero"`

	// A request for the rest of a bill also has what the whole is for, and the IDs of the parts that came before it.
	Whole   protocol.Amount `json:"whole,omitzero"`
	Earlier []string        `json:"earlier,omitzero"`
}

// Request makes a payto URI, and keeps what it asks for. It needs no network.
func (a Account) Request(ask Asking) (r Request, err error) {
	note := TidyNote(ask.Note)
	if r.Amount = ask.Amount; ask.Standing {
		r.Text, note, err = a.standingInvoice(ask.Amount, note)
	} else {
		r.Text, err = a.singleInvoice(ask.Amount, note)
	}
	if err != nil {
		return Request{}, err
	}
	r.Text = withNote(r.Text, note)
	draft, err := a.parse(r.Text)
	if err != nil {
		return Request{}, err
	} else if r.BeyondTerms = draft.Terms.Exceeded(r.Amount); !ask.Standing {
		r.Reference = sales.FirstRef(draft.Ref)
	}
	return r, nil
}

func (a Account) singleInvoice(amount protocol.Amount, note string) (string, error) {
	if err := NoteField(SaleNote).Check(note); err != nil {
		return "", err
	}
	return a.Device.InvoiceFor(amount, note)
}

// standingInvoice also returns the note that the request is to have. A payer copies only that into its payment, so a till can
// tell two prices apart by nothing else. If another code has the same note and another price, this one's gets a number: "#2 Fare".
func (a Account) standingInvoice(amount protocol.Amount, wanted string) (text, note string, err error) {
	text, err = a.Device.StandingInvoice(amount)
	field, till := a.PrintedNote(), a.Device.Identity().Device
	if err = cmp.Or(err, field.Check(wanted)); err != nil {
		return "", "", err
	}
	var tooLong error
	err = a.edit(func(t *sales.Table) {
		note = wanted
		for n := 2; slices.ContainsFunc(copiesOf(note, till), func(ref string) bool { return t.PricedOtherwise(ref, amount) }); n++ {
			note = strings.TrimSpace(fmt.Sprintf("#%d %s", n, wanted))
		}
		if tooLong = nil; field(note) != note {
			tooLong = protocol.Errorf(protocol.TooLarge, "this device has printed a code with that note and another price, and there is no room to number it; shorten the note")
			return
		}
		for _, ref := range copiesOf(note, till) {
			t.Print(ref, amount)
		}
	})
	if err = cmp.Or(err, tooLong); err != nil && (wanted != "" || amount != 0) { // as in Device.InvoiceFor
		return "", "", err
	}
	if text += fmt.Sprintf("&%s=%d", TillOption, till); device.Fitting(note, till, 1) != note {
		text += "&" + RulesOption + "=2"
	}
	return text, note, nil
}

// copiesOf returns the references that payers may make of a printed note. Under version 1 of the rules they copy only its start, and release 1.0.0 also drops its joiners.
func copiesOf(note string, till protocol.DeviceID) []string {
	return []string{WithTill(note, till), WithTill(device.Fitting(note, till, 1), till), WithTill(device.Fitting(withoutJoiners.Replace(note), till, 1), till)}
}

func withNote(request, note string) string {
	if note == "" || request == "" {
		return request
	}
	return request + "&" + NoteOption + "=" + url.QueryEscape(note)
}

// A Bill is what has been paid towards a single request.
type Bill struct {
	sales.Collected
	Excess   protocol.Amount  `json:"excess,omitzero"`
	Next     Request          `json:"next"`     // for what is Due
	Payments []*sales.Payment `json:"payments"` // oldest first
}

// Bill adds up a request's bill as it now stands, less its refunds. It needs no network.
func (a Account) Bill(r Request) (Bill, error) {
	sum, err := a.Device.Collect(r.Reference, 0)
	return billOf(sum), err
}

func billOf(sum sales.Collected) Bill {
	b := Bill{sum, 0, Request{Text: withNote(sum.Rest, sum.Note), Amount: sum.Due, Reference: sum.Ref, Whole: sum.Asked}, sum.Payments}
	if sum.Asked > 0 {
		b.Excess = max(0, sum.Paid-sum.Asked)
	}
	for _, p := range sum.Payments {
		if b.Next.Earlier = append(b.Next.Earlier, p.ID); p.Request != sum.Ref { // the rest is asked for under a new reference
			b.Next.Whole = 0
		}
	}
	return b
}

// Noticed is a sale that the statement shows to be paid.
type Noticed struct {
	Payments []*sales.Payment `json:"payments"`
	Amount   protocol.Amount  `json:"amount"`
	Counted  bool             `json:"counted"` // the seller has been told of one of them before, by this program or another
	Taken    []string         `json:"taken"`   // those whose receipts the device has
}

// Arrived returns nil unless confirmed payments cover a request. It changes nothing, and needs no network.
func (a Account) Arrived(r Request) (*Noticed, error) { return device.FromTable(a.Device, r.arrivedIn) }

func (r Request) arrivedIn(t *sales.Table) *Noticed {
	sum, n := t.Collect(r.Reference, 0), &Noticed{Taken: []string{}}
	for _, p := range sum.Payments {
		if p.Status == sales.Confirmed && !slices.Contains(r.Earlier, p.ID) {
			n.Payments, n.Amount = append(n.Payments, p), n.Amount+p.Amount
			if t.HasReceipt(r.Reference, p.ID) {
				n.Taken = append(n.Taken, p.ID)
			}
		}
	}
	if n.Amount < max(1, r.Amount) || sum.Paid < r.Whole { // the rest does not end a sale whose earlier parts are in doubt
		return nil
	} else if sum.Paid < max(1, r.Amount) && !t.Covered(sum.Ref) { // more than a discount has been paid back
		return nil
	}
	n.Amount = min(n.Amount, sum.Paid)
	return n
}

// Notice is Arrived for a caller that then tells the seller, and only once: the next call finds the payments Counted.
// Their receipts get a verdict Again until ToldNoticed is called, and buy no goods after that.
func (a Account) Notice(r Request) (*Noticed, error) {
	return device.FromTable(a.Device, func(t *sales.Table) *Noticed {
		n := r.arrivedIn(t)
		if n != nil {
			n.Counted, n.Taken = t.Count(r.Reference, true, func(s *sales.Sale) bool {
				return slices.ContainsFunc(n.Payments, func(p *sales.Payment) bool { return p.ID == s.ID() })
			})
		}
		return n
	})
}

// ToldNoticed notes that the seller could read of a sale that Notice returned.
func (a Account) ToldNoticed(r Request) error {
	return a.edit(func(t *sales.Table) { t.ToldCounted(r.Reference) })
}
