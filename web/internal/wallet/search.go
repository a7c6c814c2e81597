package wallet

import (
	"cmp"
	"context"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/member"
	"ferrowmere.coop/tallyline/protocol"
)

// A Payment is one line of the member's history.
type Payment = sales.Payment

// Search takes one step of a search, which knows the member's nicknames too. It needs signal only once the cursor is Beyond.
func (w *Wallet) Search(ctx context.Context, s member.Search) (member.Found, error) {
	book, err := w.bookToShow()
	if err != nil {
		return member.Found{}, err
	}
	return w.search(ctx, book, s)
}

func (w *Wallet) search(ctx context.Context, book notebook, s member.Search) (found member.Found, err error) {
	step := func(ctx context.Context, c *client.Client) (err error) {
		found, err = w.own.Sales(ctx, c, s)
		return err
	}
	if s.Nickname = book.nickname; s.After != nil && s.After.Beyond {
		err = w.online(ctx, patience, step)
	} else {
		err = step(ctx, nil)
	}
	book.hideStrangers(found.Payments...)
	return found, err
}

// FetchNames asks for any names that the newest payments lack, and reports whether it had to.
func (w *Wallet) FetchNames(ctx context.Context, _ None) (fetched bool, err error) {
	err = w.online(ctx, patience, func(ctx context.Context, c *client.Client) (err error) {
		fetched, err = w.own.FetchNames(ctx, c)
		return err
	})
	return fetched, err
}

// A Lookup names one payment.
type Lookup struct{ ID string }

// Payment finds a payment that the device has, with what can be done about it.
func (w *Wallet) Payment(_ context.Context, l Lookup) (member.Sale, error) {
	book, bookErr := w.notebook.Read()
	sale, err := w.own.Sale(l.ID)
	if err := cmp.Or(bookErr, err); err != nil {
		return member.Sale{}, err
	}
	book.hideStrangers(sale.Payment)
	if own := sale.Spend.Device == w.device.Identity().Device; own && sale.Receipt == 0 && sale.Status == sales.Confirmed && w.oldReceipt(sale.Spend.Seq) != "" {
		sale.Receipt = sale.Spend.Seq
	}
	return sale, nil
}

// A Day runs between two times, in milliseconds. The page knows the member's midnight.
type Day struct{ From, To int64 }

// Takings are a day's totals.
type Takings struct {
	sales.Takings
	// Partial says that the device no longer keeps all of that day's payments, so that the totals may be too low.
	Partial bool `json:"partial,omitzero"`
}

// Takings needs no network, and reads no payment.
func (w *Wallet) Takings(_ context.Context, day Day) (Takings, error) {
	totals, err := w.own.Takings(protocol.Time(day.From), protocol.Time(day.To))
	summary, summaryErr := w.own.Summary()
	return Takings{totals, summary.Since != 0 && protocol.Time(day.From) <= summary.Since.Add(sales.ShowWithin)}, cmp.Or(err, summaryErr)
}
