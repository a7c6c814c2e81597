package member

import (
	"cmp"
	"context"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/protocol"
)

// A Search asks for payments, newest first unless it says otherwise.
type Search struct {
	// Text has words that must all be in a payment's name, note, amount or account number.
	Text     string
	From, To protocol.Time // a To of 0 sets no bound
	Trade    bool          // only what belongs in the takings
	Oldest   bool          // oldest first; such a search keeps to what the device has
	Limit    int
	After    *Cursor
	// Nickname, if set, gives the member's own name for the other side. It must not call the device.
	Nickname func(*sales.Payment) string `json:"-"`
}

// A Cursor says where a search goes on.
type Cursor struct {
	// Date is how far the search has come, in Unix seconds. The number is a string in JSON, since it is too large for JavaScript.
	Date   int64  `json:"date"`
	Number uint64 `json:"number,string"`
	// Beyond says that the device has no more, so that going on needs signal.
	Beyond bool   `json:"beyond,omitzero"`
	Page   []byte `json:"page,omitzero"`
}

// Found is one step of a search. It may be short, or empty, and yet not be the last.
type Found struct {
	Payments []*sales.Payment `json:"payments"`
	Next     *Cursor          `json:"next,omitzero"` // nil at the end
	// Fetched is how many lines this step fetched from the nodes, which depends on the device's connection.
	Fetched int `json:"fetched,omitzero"`
}

// effort is how many rows one step of a search looks at.
const effort = 2000

// Sales takes one step of a search. It needs the client only once the cursor is Beyond, and may then give more than Limit.
func (a Account) Sales(ctx context.Context, c *client.Client, s Search) (Found, error) {
	q := sales.Query{From: s.From, To: s.To, Oldest: s.Oldest, Keep: s.matcher(), Limit: s.Limit, Effort: max(effort, s.Limit+1)}
	if s.After != nil && s.After.Beyond {
		return a.beyond(ctx, c, s.After.Page, q)
	} else if s.After != nil {
		q.After = &sales.Key{Date: s.After.Date, Number: s.After.Number}
	}
	return device.FromTable(a.Device, func(t *sales.Table) Found {
		found, next := t.List(q)
		if next != nil {
			return Found{Payments: found, Next: &Cursor{Date: next.Date, Number: next.Number}}
		} else if t.Floor.At != 0 && !s.Oldest && s.From <= t.Floor.At.Add(sales.ShowWithin) {
			return Found{Payments: found, Next: &Cursor{Date: t.Floor.At.Std().Unix(), Beyond: true}}
		}
		return Found{Payments: found}
	})
}

// beyond searches one page of the history that only the nodes have.
func (a Account) beyond(ctx context.Context, c *client.Client, cursor []byte, q sales.Query) (Found, error) {
	known, err := a.Device.Statement()
	if err != nil || c == nil {
		return Found{}, cmp.Or(err, protocol.Errorf(protocol.Unavailable, "older payments are not on this device; look again with signal"))
	}
	page, next, err := c.Lines(ctx, a.Device, sales.Gap{Top: known.Floor.Stamp.Height, Cursor: cursor})
	if err != nil {
		return Found{}, err
	}
	return device.FromTable(a.Device, func(t *sales.Table) Found {
		found := Found{Payments: []*sales.Payment{}, Fetched: len(page.Lines)}
		for _, p := range t.Beyond(page) {
			if at := protocol.Time(p.Time); q.From <= at && (q.To == 0 || at < q.To) && (q.Keep == nil || q.Keep(p)) {
				found.Payments = append(found.Payments, p)
			}
		}
		if n := len(page.Lines); len(next) > 0 && (n == 0 || q.From <= page.Lines[n-1].Confirmed.Add(sales.ShowWithin)) {
			if found.Next = (&Cursor{Beyond: true, Page: next}); n > 0 {
				found.Next.Date = page.Lines[n-1].Confirmed.Std().Unix()
			}
		}
		return found
	})
}

// FetchNames asks for the names that the newest payments lack, if any do. Nodes leave names out in a rush.
func (a Account) FetchNames(ctx context.Context, c *client.Client) (fetched bool, _ error) {
	own := a.Device.Identity().Account
	nameless, err := device.FromTable(a.Device, func(t *sales.Table) []*sales.Payment {
		found, _ := t.List(sales.Query{Limit: 1, Effort: effort, Keep: func(p *sales.Payment) bool {
			return p.Name == "" && p.Listed && p.Status == sales.Confirmed && p.Kind == protocol.MovedBySpend && p.Other != own && p.Other != protocol.Reserve
		}})
		return found
	})
	if len(nameless) == 0 {
		return false, err
	}
	page, _, err := c.Lines(ctx, a.Device, sales.Gap{Top: nameless[0].Height})
	if err != nil {
		return false, err
	}
	return true, a.edit(func(t *sales.Table) { t.KeepNames(page) })
}

// Troubled lists up to limit of the payments that are pending, were refused or wait, newest first, however old they are.
func (a Account) Troubled(limit int) ([]*sales.Payment, error) {
	return device.FromTable(a.Device, func(t *sales.Table) []*sales.Payment { return t.Troubled(limit) })
}

// Takings adds up the span from one time to just before another, from stored totals.
func (a Account) Takings(from, to protocol.Time) (sales.Takings, error) {
	return device.FromTable(a.Device, func(t *sales.Table) sales.Takings { return t.Takings(from, to) })
}

// A Sale is one payment, with what can be done about it.
type Sale struct {
	*sales.Payment
	Refunded   protocol.Amount `json:"refunded,omitzero"`
	Refundable protocol.Amount `json:"refundable,omitzero"`
	NoRefund   protocol.Code   `json:"noRefund,omitzero"` // why this device cannot refund the rest; with device.NotItsRefund, a plain payment can
	Receipt    uint64          `json:"receipt,omitzero"`  // the number to ask Account.Receipt for, if it has one
}

// Sale finds a payment by its ID. It needs no network.
func (a Account) Sale(id string) (s Sale, err error) {
	if s.Payment, err = device.Peek(a.Device, func(t *sales.Table) *sales.Payment { return t.Payment(id) }); s.Payment == nil {
		return s, cmp.Or(err, protocol.Errorf(device.NoReceipt, "this device knows of no payment %s", id))
	}
	if s.Kind != protocol.MovedBySpend || s.Status != sales.Saved && s.Status != sales.Confirmed && s.Reason != protocol.Code(protocol.MovedByMakingGood) {
		return s, nil
	}
	if s.Spend.Device == a.Device.Identity().Device && (s.Status == sales.Saved || a.Device.LastReceipt(s.Spend.Seq) != "") {
		s.Receipt = s.Spend.Seq
	}
	if s.Incoming {
		refunds, err := a.Device.Refunds(s.Spend) // nothing is offered after an error
		s.Refunded, s.Refundable = refunds.Paid, refunds.Rest.Amount
		if why := protocol.CodeOf(err); why == device.NotItsRefund || why == device.HistoryLacks {
			s.NoRefund = why
		}
	}
	return s, nil
}
