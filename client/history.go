package client

import (
	"cmp"
	"context"
	"slices"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/protocol"
)

// NewestLines is how many lines of the statement a Refresh brings, unless it is told otherwise.
const NewestLines = 200

// Refresh is Reconnect for a device that keeps its account's statement. Once the log is
// confirmed, it keeps what was learnt, in one transaction, even if signal is lost before the end.
func (c *Client) Refresh(ctx context.Context, d *device.Device, o ReconnectOptions) (Reconnected, error) {
	known, _ := d.Statement() // no refill fails for want of it
	o.Since, o.Epoch = known.Top, known.Epoch
	o.MaxNews = max(0, cmp.Or(o.MaxNews, NewestLines)) // without lines, a device cannot know what the others have paid
	r, err := c.Reconnect(ctx, d, o)
	if !r.Refilled {
		return r, err
	}
	var paid []sales.PaidBill
	unkept := d.Keep(r.Account, func(t *sales.Table) {
		t.Hear(r.Account, r.tell)
		if r.Account == nil || r.MaxNews == 0 { // as in a rush. The balance may count the lines that were left out.
			t.Behind = max(t.Behind, c.Newest().Time, 1)
		}
		if len(r.News) > 0 || r.Account != nil && r.MaxNews > 0 {
			page := sales.Page{Stamp: r.roster.Stamp(c.Newest().Height), Lines: r.News, Names: r.Names}
			paid = t.KeepNews(sales.News{Page: page, Since: r.since, Limit: r.MaxNews, Account: r.Account})
		}
	})
	if unkept == nil {
		r.Bills = paid
	}
	if err = cmp.Or(err, unkept); err == nil && r.Account != nil {
		_ = c.FetchName(ctx, d) // requests work without it, and the next sync tries again
	}
	return r, err
}

// tell passes on what the refill itself said of the account.
func (r *Reconnected) tell(heard *sales.Heard) {
	if heard.Stopped = r.Synced.Refusal; !slices.Contains([]protocol.Code{protocol.Paused, protocol.Suspended, protocol.Barred, protocol.NewerVersion}, heard.Stopped) {
		heard.Stopped = protocol.OK
	}
	// While receipts wait, the balance may count some that would still be shown as arriving.
	if r.Synced.Balance != nil && r.Synced.Waiting == 0 {
		heard.Balance, heard.Tip = *r.Synced.Balance, r.Synced.Confirmed
	}
}

// Fill fetches one page of what a device's statement lacks, if it lacks any. It returns the bills that this shows to be paid.
func (c *Client) Fill(ctx context.Context, d *device.Device) (paid []sales.PaidBill, _ error) {
	known, err := d.Statement()
	if err != nil || !known.Lacks() {
		return nil, err
	}
	gap := known.Gaps[0]
	page, next, err := c.Lines(ctx, d, gap)
	if err != nil || !c.Roster().OnPath(protocol.Stamp{Epoch: known.Epoch}) {
		return nil, err
	}
	if err := d.Keep(nil, func(t *sales.Table) { paid = t.Fill(gap, page, next) }); err != nil {
		return nil, err
	}
	return paid, nil
}

// Lines fetches the next page of a span of a device's statement, and the cursor of the page after. It may have lines above the span too.
func (c *Client) Lines(ctx context.Context, d *device.Device, span sales.Gap) (_ sales.Page, next []byte, err error) {
	q := protocol.Query{Kind: protocol.QueryStatement, Account: d.Identity().Account, Newest: true, Since: span.Since, Cursor: span.Cursor, Named: true}
	stamp, reader := d.Roster().Stamp(span.Top), c.ReaderOf(d)
	reader.least = span.Top // an older answer would lack lines of the span, and yet end it
	if q.Height, err = reader.recent(ctx); len(q.Cursor) == 0 && c.Roster().Committee().Rules >= 2 {
		q.Cursor = protocol.CursorAt(span.Top)
	}
	view := new(protocol.View)
	if err == nil && c.Roster().OnPath(stamp) {
		view, err = reader.readOn(ctx, &q)
	}
	if err = cmp.Or(err, d.Learn(c.Roster())); err != nil || view.Statement == nil {
		return sales.Page{Stamp: stamp}, nil, err
	}
	return sales.Page{Stamp: stamp, Lines: view.Statement.Entries, Names: view.Names}, view.Statement.Next, nil
}
