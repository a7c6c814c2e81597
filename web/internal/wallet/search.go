package wallet

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strings"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/protocol"
)

// A Search asks for the newest payments that have all of its words in their name, note, amount or account number.
type Search struct {
	Text  string
	Limit int
}

// Found is the answer to a Search.
type Found struct {
	Payments []*Payment `json:"payments"`
	More     bool       `json:"more"`
}

// Search looks through the whole history. It needs no network.
func (w *Wallet) Search(_ context.Context, s Search) (Found, error) {
	book, err := w.bookToShow()
	if err != nil {
		return Found{}, err
	}
	words := strings.Fields(protocol.Fold(pointed(s.Text)))
	found, err := w.gather(sieve{enough: s.Limit + 1, newer: datedAfter, keeps: func(p *Payment) bool {
		text := pointed(strings.Join([]string{p.Name, book.nickname(p), p.Note, p.Amount.String(), p.Other.String()}, " "))
		return protocol.HasWords(text, words)
	}})
	return Found{found[:min(len(found), s.Limit)], len(found) > s.Limit}, err
}

// pointed lets "12,50" find 12.50.
func pointed(text string) string { return strings.ReplaceAll(text, ",", ".") }

// A Lookup names one payment.
type Lookup struct{ ID string }

// Payment finds a payment, however old, and says how much of it has been refunded, and is left to refund.
func (w *Wallet) Payment(_ context.Context, l Lookup) (*Payment, error) {
	id := strings.TrimRight(l.ID, "b")
	found, err := w.gather(sieve{enough: 1, keeps: func(p *Payment) bool { return p.ID == id }})
	if err != nil {
		return nil, err
	}
	i := slices.IndexFunc(found, func(p *Payment) bool { return p.ID == l.ID })
	if i < 0 {
		return nil, protocol.Errorf(device.NoReceipt, "the wallet knows of no payment %s", l.ID)
	}
	p := found[i]
	if p.Incoming && p.Kind == protocol.MovedBySpend && (p.Status == device.Saved || p.Status == device.Confirmed) {
		refunds, err := w.device.Refunds(p.spend(), p.earliest().Add(-device.ShowWithin).Std().Unix()) // nothing is offered after an error
		p.Refunded, p.Refundable = refunds.Paid, refunds.Rest.Amount
		if why := protocol.CodeOf(err); why == device.NotItsRefund || why == device.HistoryLacks {
			p.NoRefund = why
		}
		if p.Request != "" {
			bill, _ := w.device.BillOf(p.Request) // the payment stands without it
			p.Excess = bill.Excess
		}
	}
	return p, nil
}

// A Day runs between two times, in milliseconds. The page knows the member's midnight.
type Day struct{ From, To int64 }

// Takings are the sales that all of the account's devices had confirmed in a day, and those that this one has receipts for.
type Takings struct {
	Total     protocol.Amount `json:"total"` // Confirmed and Waiting, less Refunded
	Confirmed protocol.Amount `json:"confirmed"`
	Waiting   protocol.Amount `json:"waiting"`
	Unchecked protocol.Amount `json:"unchecked"` // receipts that may prove worthless
	Refunded  protocol.Amount `json:"refunded"`
	Sales     int             `json:"sales"`
	Payments  []*Payment      `json:"payments"` // the newest of them
}

// Takings adds up a day. It needs no network.
func (w *Wallet) Takings(_ context.Context, day Day) (t Takings, err error) {
	found, err := w.gather(sieve{enough: math.MaxInt, from: day.From / 1000, keeps: func(p *Payment) bool {
		sale := p.Kind == protocol.MovedBySpend && p.Incoming != p.Refund || p.Kind == protocol.MovedByMakingGood || p.Kind == protocol.MovedByRecouping
		return sale && p.line.From != p.line.To && day.From <= p.Time && p.Time < day.To
	}})
	sales := map[string]bool{} // the parts of a bill are one sale
	for _, p := range found {
		switch {
		case p.Status == device.Refused:
		case !p.Incoming:
			t.Refunded += p.Amount
		case p.Status == device.Pending:
			t.Unchecked += p.Amount
		case p.Status == device.Confirmed:
			t.Confirmed, sales[cmp.Or(p.Request, p.ID)] = t.Confirmed+p.Amount, true
		default:
			t.Waiting, sales[cmp.Or(p.Request, p.ID)] = t.Waiting+p.Amount, true
		}
	}
	t.Total, t.Sales, t.Payments = t.Confirmed+t.Waiting-t.Refunded, len(sales), found[:min(len(found), recent)]
	return t, err
}
