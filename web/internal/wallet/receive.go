package wallet

import (
	"cmp"
	"context"
	"encoding/json"
	"io"
	"strings"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/member"
	"ferrowmere.coop/tallyline/protocol"
)

// A Request asks for a payment.
type Request = member.Request

// Asking is what the member typed. With no amount, the payer chooses.
type Asking struct {
	Amount, Note string
	Standing     bool // it is to be printed, and paid again and again
}

// Request makes the text that the payer scans.
func (w *Wallet) Request(_ context.Context, a Asking) (_ Request, err error) {
	ask := member.Asking{Note: a.Note, Standing: a.Standing}
	if a.Amount != "" {
		if ask.Amount, err = protocol.ParseAmount(a.Amount); err != nil {
			return Request{}, err
		}
	}
	return w.own.Request(ask)
}

// Receiving is a receipt, and the request that it should answer, if one was shown.
type Receiving struct {
	Text    string
	Request *Request
	// Rest follows Text, if that is only the start of a very long one. It is read only as far as is needed.
	Rest io.Reader `json:"-"`
}

func counterOf(shown *Request) sales.Counter {
	r := cmp.Or(shown, new(Request))
	return sales.Counter{Ref: r.Reference, Amount: r.Amount}
}

// Received is a member.Verdict, as the page reads it.
type Received struct {
	ID         string             `json:"id"`
	Outcome    member.Outcome     `json:"outcome"`
	Doubt      sales.Doubt        `json:"doubt,omitzero"`
	Pending    protocol.Code      `json:"reason,omitzero"`
	Name       string             `json:"name,omitzero"`
	Amount     protocol.Amount    `json:"amount"`
	Price      protocol.Amount    `json:"price,omitzero"`
	From       protocol.AccountID `json:"from"`
	Time       int64              `json:"time"` // milliseconds, on the payer's clock
	Unproven   bool               `json:"unproven,omitzero"`
	Unasked    bool               `json:"unasked"`
	Refund     bool               `json:"refund,omitzero"`
	Own        bool               `json:"own,omitzero"`
	Confirmed  bool               `json:"confirmed,omitzero"`
	NeedsPayer bool               `json:"needsPayer"`
	Waits      protocol.Code      `json:"waits,omitzero"`
	Parts      *Parts             `json:"parts,omitzero"`
	Again      bool               `json:"again,omitzero"`
	Bill       string             `json:"bill,omitzero"` // the reference of the single request that it answers
	Ticket     Ticket             `json:"ticket"`
}

// Parts add up a request that is paid in more than one.
type Parts struct {
	sales.Tally
	Next    Request `json:"next"`             // for what is due
	Claimed bool    `json:"claimed,omitzero"` // as in sales.Collected
}

// A Ticket names a kept receipt. It goes to the page and back as text, since JavaScript would round a large number in it.
type Ticket struct{ ticket sales.Ticket }

func (t Ticket) MarshalText() ([]byte, error) { return json.Marshal(t.ticket) }

func (t *Ticket) UnmarshalText(text []byte) error { return json.Unmarshal(text, &t.ticket) }

func receivedOf(v member.Verdict) Received {
	r := Received{
		ID: v.ID, Outcome: v.Outcome, Doubt: v.Doubt, Pending: sales.OfPayer(v.Why), Name: v.Name, Amount: v.Amount, Price: v.Price, From: v.From, Time: v.Time * 1000,
		Unproven: v.Anonymous(), Unasked: v.Unasked, Refund: v.Refund != protocol.SpendID{}, Own: v.Own, Confirmed: v.Progress == sales.Confirmed,
		NeedsPayer: v.NeedsPayer, Waits: v.Waits, Again: v.Again, Bill: v.BillPaid(), Ticket: Ticket{v.Ticket},
	}
	if v.Sum != nil {
		r.Parts = &Parts{v.Sum.Tally, v.Sum.Next, v.Sum.Claimed}
	}
	return r
}

// Receive checks a receipt and keeps it. It needs no network. Until Told is called, the same receipt gets its verdict Again.
func (w *Wallet) Receive(_ context.Context, in Receiving) (Received, error) {
	if _, ok := device.CutReceiptPrefix(in.Text); !ok && !strings.HasPrefix(in.Text, device.LaterPrefix) {
		return Received{}, protocol.Errorf(NotAReceipt, "this is not a receipt")
	}
	var v member.Verdict
	receipt, err := w.device.ReadReceipt(io.MultiReader(strings.NewReader(in.Text), cmp.Or[io.Reader](in.Rest, strings.NewReader(""))))
	if err == nil {
		v, err = w.own.Receive(receipt, counterOf(in.Request))
	}
	if err != nil {
		return Received{}, protocol.Errorf(sales.OfPayer(protocol.CodeOf(err)), "%v", err)
	}
	return receivedOf(v), nil
}

// Reviewing is a verdict that is on the screen, and its request.
type Reviewing struct {
	Received
	Request *Request
}

// Review returns the verdict that must take its place, or nil if it stands.
func (w *Wallet) Review(_ context.Context, r Reviewing) (*Received, error) {
	shown := member.OnScreen{Ticket: r.Ticket.ticket, Doubted: r.Doubt != "", Pending: cmp.Or(r.Parts, new(Parts)).Pending}
	v, err := w.own.Review(shown, counterOf(r.Request))
	if v == nil || err != nil {
		return nil, err
	}
	return new(receivedOf(*v)), nil
}

// Told notes that a receipt's verdict could be read, so that the receipt is a replay from now on.
func (w *Wallet) Told(_ context.Context, t Ticket) (None, error) {
	return None{}, w.own.Told(t.ticket)
}

// PaymentOf finds what the wallet knows of a receipt that it has had before. The start of its text is enough.
func (w *Wallet) PaymentOf(ctx context.Context, s Scanned) (member.Sale, error) {
	spend := device.SpendIn(s.Text)
	if spend == nil {
		return member.Sale{}, protocol.Errorf(NotAReceipt, "this is not a receipt")
	}
	for row := (sales.Sale{Kind: protocol.MovedBySpend, SpendID: spend.ID()}); ; row.Alias++ { // a forgery may have the same number
		if p, err := w.Payment(ctx, Lookup{row.ID()}); err != nil || p.Incoming && p.Amount == spend.Entry.Amount && p.PayersDate == spend.Entry.Time*1000 {
			return p, err
		}
	}
}

// Excess is how much too much a request's bill has brought, less its refunds.
func (w *Wallet) Excess(_ context.Context, r Request) (protocol.Amount, error) {
	bill, err := w.own.Bill(r)
	return bill.Excess, err
}

// Arrived returns nil unless the statement shows a request to be paid.
func (w *Wallet) Arrived(_ context.Context, r Request) (*member.Noticed, error) {
	return w.own.Arrived(r)
}

// Counted must succeed before the till calls such a sale good, and be called once for each verdict. See member.Account.Notice.
func (w *Wallet) Counted(_ context.Context, r Request) (*member.Noticed, error) {
	return w.own.Notice(r)
}

// ToldCounted is Told for such a sale.
func (w *Wallet) ToldCounted(_ context.Context, r Request) (None, error) {
	return None{}, w.own.ToldNoticed(r)
}
