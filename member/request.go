package member

import (
	"cmp"
	"fmt"
	"net/url"
	"slices"
	"strconv"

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
	note, invoice := TidyNote(ask.Note), a.singleInvoice
	if r.Amount = ask.Amount; ask.Standing {
		invoice = a.standingInvoice
	}
	if r.Text, err = invoice(ask.Amount, note); err != nil {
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

func (a Account) standingInvoice(amount protocol.Amount, note string) (string, error) {
	text, err := a.Device.StandingInvoice(amount)
	if err = cmp.Or(err, a.PrintedNote().Check(note)); err != nil {
		return "", err
	}
	till := a.Device.Identity().Device
	shortNote := device.Fitting(note, till, 1) // all that a payer under version 1 of the rules can copy
	if text += fmt.Sprintf("&%s=%d", TillOption, till); shortNote != note {
		text += "&" + RulesOption + "=2"
	}
	err = a.edit(func(t *sales.Table) {
		// The price holds for whatever a payer makes of the note. Release 1.0.0 also drops its joiners.
		for _, copied := range []string{note, shortNote, device.Fitting(withoutJoiners.Replace(note), till, 1)} {
			t.Print(WithTill(copied, till), amount)
		}
	})
	if err != nil && note != "" { // as in Device.InvoiceFor
		return "", err
	}
	return text, nil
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
	sum, n := t.Collect(r.Reference, 0), &Noticed{}
	for _, p := range sum.Payments {
		if p.Status == sales.Confirmed && !slices.Contains(r.Earlier, p.ID) {
			n.Payments, n.Amount = append(n.Payments, p), n.Amount+p.Amount
		}
	}
	if n.Amount < max(1, r.Amount) || sum.Paid < r.Whole { // the rest does not end a sale whose earlier parts are in doubt
		return nil
	}
	return n
}

// Notice is Arrived for a caller that then tells the seller, and only once: the
// payments' receipts buy no goods from now on, and the next call finds them Counted.
func (a Account) Notice(r Request) (*Noticed, error) {
	return device.FromTable(a.Device, func(t *sales.Table) *Noticed {
		n := r.arrivedIn(t)
		if n != nil {
			n.Counted, n.Taken = t.Count(r.Reference, func(s *sales.Sale) bool {
				return slices.ContainsFunc(n.Payments, func(p *sales.Payment) bool { return p.ID == s.ID() })
			})
		}
		return n
	})
}
