package wallet

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/url"
	"slices"
	"strings"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/protocol"
)

// A Request asks for a payment.
type Request struct {
	Text      string          `json:"text"`
	Amount    protocol.Amount `json:"amount"`
	Reference string          `json:"reference"` // empty for a standing request
	// BeyondTerms says that the till will need signal to call its payment good.
	BeyondTerms bool `json:"beyondTerms,omitzero"`
}

// Asking is what the member typed. With no amount, the payer chooses.
type Asking struct {
	Amount, Note string
	Standing     bool // it is to be printed, and paid again and again
}

// Request makes the text that the payer scans.
func (w *Wallet) Request(_ context.Context, a Asking) (r Request, err error) {
	if a.Amount != "" {
		if r.Amount, err = parseAmount(a.Amount); err != nil {
			return r, err
		}
	}
	till, err := w.device.Till()
	if err != nil {
		return r, err
	}
	r.BeyondTerms = till.Terms.Exceeded(r.Amount)
	if r.Text, err = client.Invoice(w.device, r.Amount, a.Standing); err != nil {
		return r, err
	}
	bill, err := device.ParseInvoice(w.config.Roster.Ledger, r.Text)
	if err != nil {
		return r, err
	}
	r.Reference = device.FirstRef(bill.Ref)
	if err := w.keepNote(r.Reference, client.Tidy(a.Note)); err != nil {
		return r, err
	}
	r.Text = withNote(r.Text, client.Tidy(a.Note))
	return r, nil
}

func withNote(request, note string) string {
	if note == "" {
		return request
	}
	return request + "&" + client.NoteOption + "=" + url.QueryEscape(note)
}

// Receiving is a receipt, and the request that it should answer, if one was shown.
type Receiving struct {
	Text    string
	Request *Request
	// Rest follows Text, if that is only the start of a very long one. It is read only as far as is needed.
	Rest io.Reader `json:"-"`
}

// Received is a receipt that is kept, even if it is not what was asked for: the payer has paid it.
type Received struct {
	ID     string             `json:"id"`
	Name   string             `json:"name,omitzero"` // the payer's, only if the committee attests it
	Amount protocol.Amount    `json:"amount"`
	From   protocol.AccountID `json:"from"`
	Time   int64              `json:"time"` // milliseconds, on the payer's clock
	// Pending is why it cannot be called good until the wallet has signal, if it cannot.
	Pending protocol.Code `json:"pending,omitzero"`
	// Unproven warns that it may be forged, so that no name must be shown for From.
	Unproven bool `json:"unproven,omitzero"`
	// Unasked warns that it answers another request, or is for another amount.
	Unasked bool `json:"unasked"`
	// Refund warns that it pays back an earlier payment, and is no sale.
	Refund bool `json:"refund,omitzero"`
	// Own warns that it is from the wallet's own account, and is no sale.
	Own bool `json:"own,omitzero"`
	// NeedsPayer warns that it may not settle until the payer has signal.
	NeedsPayer bool `json:"needsPayer"`
	// Waits warns that it is too long to be kept at once.
	Waits protocol.Code `json:"waits,omitzero"`
	Parts *Parts        `json:"parts,omitzero"`
	// Again warns that it was kept before, and that its verdict may or may not have been shown. It must be counted once.
	Again bool `json:"again,omitzero"`
	// Ticket is for Told.
	Ticket device.Ticket `json:"ticket"`
}

// Parts add up a request that is paid in more than one.
type Parts struct {
	device.Collected
	Next Request `json:"next"` // for what is due
	// Surplus warns that the bill was paid without this receipt.
	Surplus bool `json:"surplus,omitzero"`
	Claimed bool `json:"claimed,omitzero"` // as in device.Collected
}

// Receive checks a receipt and keeps it. It needs no network. Until Told is called, the same receipt gets its verdict Again.
func (w *Wallet) Receive(_ context.Context, in Receiving) (Received, error) {
	if !strings.HasPrefix(strings.ToLower(in.Text), device.ReceiptPrefix) && !strings.HasPrefix(in.Text, device.LaterPrefix) {
		return Received{}, protocol.Errorf(NotAReceipt, "this is not a receipt")
	}
	asked := cmp.Or(in.Request, new(Request))
	var r client.Received
	var ticket device.Ticket
	receipt, err := w.device.ReadReceipt(io.MultiReader(strings.NewReader(in.Text), cmp.Or[io.Reader](in.Rest, strings.NewReader(""))))
	if err == nil {
		ticket = device.Ticket(protocol.HashOf(fmt.Appendf(nil, "receive %s %x", spendName(receipt.Payment.ID()), receipt.Payment.Key[:])))
		r, err = client.ReceiveUnder(ticket, w.device, w.history, receipt, asked.Reference, asked.Amount)
	}
	if err != nil {
		return Received{}, protocol.Errorf(ofPayer(protocol.CodeOf(err)), "%v", err)
	}
	received := Received{ID: spendName(r.SpendID), Name: r.Name, Amount: r.Amount, From: r.From, Time: r.Time * 1000, Pending: r.Why, Unproven: r.Unproven(), NeedsPayer: r.NeedsPayer, Waits: r.Waits}
	received.Refund, received.Own, received.Again, received.Ticket = r.Refund != protocol.SpendID{}, r.Own, r.Again, ticket
	if r.OtherTill && r.Why != device.Stranded {
		received.Pending = device.WrongTill
	}
	if r.Why != device.WrongTill && !r.Again {
		_ = w.keepDate(received.ID, received.Time) // the receipt is kept, and must not seem to have failed
	}
	if r.NeedsSum() {
		if r = r.Showing(w.device); r.Why == device.NotAddedUp && received.Pending != device.WrongTill {
			received.Pending = r.Why
		}
	}
	if received.Unasked = r.Unasked; r.NeedsSum() {
		notes, _ := w.notes.Get(r.Bill.Ref)
		received.Parts = &Parts{*r.Bill, Request{Text: withNote(r.Bill.Rest, notes[r.Bill.Ref]), Amount: r.Bill.Due, Reference: r.Bill.Ref}, r.Surplus(), r.Bill.Claimed}
	}
	return received, nil
}

// Told notes that a receipt's verdict could be read, so that the receipt is a replay from now on.
func (w *Wallet) Told(_ context.Context, ticket device.Ticket) (None, error) {
	return None{}, w.device.Told(ticket)
}

// PaymentOf finds what the wallet knows of a receipt that it has had before. The start of its text is enough.
func (w *Wallet) PaymentOf(ctx context.Context, s Scanned) (*Payment, error) {
	spend := device.SpendIn(s.Text)
	if spend == nil {
		return nil, protocol.Errorf(NotAReceipt, "this is not a receipt")
	}
	for id := spendName(spend.ID()); ; id += "b" { // a forgery may have the same number
		if p, err := w.Payment(ctx, Lookup{id}); err != nil || p.Incoming && p.Amount == spend.Entry.Amount && p.line.Time == spend.Entry.Time {
			return p, err
		}
	}
}

// Sales are payments as the page was shown them.
type Sales struct{ Payments []Sale }

// A Sale is what tells one Payment from any other.
type Sale struct {
	ID         string
	PayersDate int64
	Request    string
}

// Known is what the wallet knew of some sales, from this tab or any other, when it counted them.
type Known struct {
	Counted bool     `json:"counted"` // one of them had been noticed already, or been in a sum
	Taken   []string `json:"taken"`   // those whose receipts it has
}

// Counted must succeed before the till calls sales good from the statement alone, so that their receipts do not count as new sales.
// It must be called once for each verdict, since a second call finds them counted.
func (w *Wallet) Counted(_ context.Context, s Sales) (Known, error) {
	var sum device.Collected
	for _, p := range s.Payments {
		part := device.Received{Entry: protocol.Entry{Ref: p.Request, Time: p.PayersDate / 1000}}
		if _, err := fmt.Sscanf(p.ID, "%d:%d", &part.Device, &part.Seq); err != nil {
			return Known{}, err
		}
		if !w.isNow(p.PayersDate) { // it is confirmed already, so a right date needs no note
			if err := w.keepDate(p.ID, p.PayersDate); err != nil {
				return Known{}, err
			}
		}
		sum.Unshown = append(sum.Unshown, part)
	}
	before, err := w.device.Count(&sum)
	if err != nil {
		return Known{}, err
	}
	receipts, err := w.device.Receipts() // only now, or another tab could take one as new in between
	taken := []string{}
	for _, part := range sum.Unshown {
		if slices.ContainsFunc(receipts, func(r device.Received) bool { return r.SpendID == part.SpendID && r.Time == part.Time }) {
			taken = append(taken, spendName(part.SpendID))
		}
	}
	return Known{before, taken}, err
}

// PaidTowards adds up the good payments towards a request's bill, however old, less their refunds. It is the sum that a receipt would be judged by.
func (w *Wallet) PaidTowards(_ context.Context, r Request) (protocol.Amount, error) {
	sum, err := w.device.Collect(r.Reference, 0)
	return sum.Paid, err
}
