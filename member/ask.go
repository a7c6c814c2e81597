package member

import (
	"cmp"
	"context"
	"slices"
	"time"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/protocol"
)

// Only the committee can tell one of an account's devices that another has paid a request.
// So a device with signal asks it before paying a single request, in any form, and tells it afterwards.

// A payer who may be standing at a counter waits at most askAtCounter for the committee's word, and allAtCounter with the confirmation.
// A pledge that is slow to be answered adds its own patience.
const askAtCounter, allAtCounter = time.Second, 1300 * time.Millisecond

// heavyPause is more than a device takes to regain the bytes of one confirmation. It waits so long before each, once it has used half of its budget.
const heavyPause = 4 * time.Second

func (d Draft) atCounter() bool { return !d.Afar && d.Patience == 0 }

// patience is for each answer.
func (d Draft) patience() time.Duration {
	if d.atCounter() {
		return askAtCounter * 7 / 10
	}
	return cmp.Or(d.Patience, client.FetchTimeout)
}

// Ask asks the committee whether another of the account's devices has paid a single request, or could. It only reads. It brings
// the draft up to date, and reports whether the committee answered. It gives up at once if no node can be reached.
func (a Account) Ask(ctx context.Context, c *client.Client, d *Draft) (answered bool) {
	if d.committee = c; !d.Single {
		return false
	}
	began := time.Now()
	if d.atCounter() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, askAtCounter)
		defer cancel()
	}
	var account *protocol.AccountView
	d.answered = c.InTurn(ctx, 2*d.patience(), func(ctx context.Context, c *client.Client) (err error) {
		if d.unsaved, d.read, err = a.fetchParts(ctx, c, *d); err == nil {
			account = a.accountNow(ctx, c, d.patience())
		}
		return err
	}) == nil
	d.answered, d.waited = a.weigh(d) == nil && d.answered, d.waited+time.Since(began)
	heard, _ := a.Device.LastHeard()
	self, _ := client.DeviceIn(cmp.Or(account, heard.Account), a.Device.Identity().Device)
	d.paced = self.Heavy // the ledger then takes no pledge, so as to leave room for the device's spends
	d.pledges = d.answered && !d.paced && (account == nil || a.othersPayIn(account)) && a.Device.Roster().Committee().Rules >= 4
	return d.answered
}

// weigh sets what the device knows of a draft's earlier payments. A link is meant to be paid
// on a later day, and with signal, so its age casts no doubt on it once the committee has answered.
func (a Account) weigh(d *Draft) error {
	bill := d.Bill
	if bill.Unsaved = d.unsaved; d.Afar && d.answered {
		bill.Made = 0
	}
	unpaid, err := a.Device.Unpaid(bill)
	if err == nil {
		d.Unpaid, d.unheard = unpaid, d.Afar && !d.answered && (unpaid.Unsure || a.hasOtherPayers())
	}
	return err
}

// hasOtherPayers reports whether the account had another device that could pay when this one last read it, or may have had.
// A link reaches them all at once, so even a new one may have been paid.
func (a Account) hasOtherPayers() bool {
	heard, err := a.Device.LastHeard()
	return err != nil || a.othersPayIn(heard.Account)
}

func (a Account) othersPayIn(account *protocol.AccountView) bool {
	self := a.Device.Identity().Device
	return account != nil && slices.ContainsFunc(account.Devices, func(d protocol.DeviceView) bool {
		return d.Device != self && !d.ReceiveOnly && !d.Lost
	})
}

// accountNow follows another read, whose height and connection it uses, so it takes one round trip. It returns nil if it fails.
func (a Account) accountNow(ctx context.Context, c *client.Client, patience time.Duration) *protocol.AccountView {
	ctx, cancel := client.Patiently(ctx, patience)
	defer cancel()
	view, _ := c.ReadAccount(ctx, a.Device, c.Newest().Height)
	return view
}

// fetchParts also returns a block up to which it has read them all.
func (a Account) fetchParts(ctx context.Context, c *client.Client, d Draft) (unsaved *sales.Page, read protocol.Outcome, err error) {
	if read, err = a.latest(ctx, c, d.patience()); err != nil {
		return nil, read, err
	}
	unsaved, err = a.fetchSpendsTo(ctx, c, read.Height, d.patience(), protocol.Time(sales.BilledSince(d.Ref)*1000), func(e protocol.Entry) bool {
		return e.To == d.To && sales.FirstRef(e.Ref) == sales.FirstRef(d.Ref)
	})
	return unsaved, read, err
}

// latest finds how far to read. A liar can use all of its patience, so the read has time of its own.
func (a Account) latest(ctx context.Context, c *client.Client, patience time.Duration) (protocol.Outcome, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	latest, err := c.Latest(ctx)
	return latest, cmp.Or(err, a.Device.Learn(c.Roster()))
}

// fetchSpends reads what the table lacks of the statement since a time, and keeps the spends that are wanted.
// It leaves the other lines to the next sync, which must report them. It returns any spends that could not be saved, since a device with a full disk still pays.
func (a Account) fetchSpends(ctx context.Context, c *client.Client, patience time.Duration, made protocol.Time, wanted func(protocol.Entry) bool) (unsaved *sales.Page, _ error) {
	latest, err := a.latest(ctx, c, patience)
	if err != nil {
		return nil, err
	}
	return a.fetchSpendsTo(ctx, c, latest.Height, patience, made, wanted)
}

func (a Account) fetchSpendsTo(ctx context.Context, c *client.Client, top uint64, patience time.Duration, made protocol.Time, wanted func(protocol.Entry) bool) (unsaved *sales.Page, err error) {
	known, unread := device.Peek(a.Device, func(t *sales.Table) sales.Statement { return t.Statement })
	if unread != nil {
		known = sales.Statement{Epoch: c.Roster().Epoch()}
	}
	span := sales.Gap{Top: top}
	if made == 0 { // Another program made the reference. It has no date, and is not worth the whole history.
		made = known.Floor.At + 1
	}
	if known.HasSince(made) {
		span.Since = known.Top
	}
	ctx, cancel := client.Patiently(ctx, patience)
	defer cancel()
	for more := true; more; {
		var page sales.Page
		if page, span.Cursor, err = c.Lines(ctx, a.Device, span); err != nil {
			return unsaved, err
		} else if c.Roster().LossAcceptedSince(known.Epoch) {
			return unsaved, protocol.RolledBack.Err()
		}
		more = len(span.Cursor) > 0 && !slices.ContainsFunc(page.Lines, func(l protocol.Line) bool { return l.Confirmed < made })
		if page = page.Spends(wanted); len(page.Lines) > 0 && a.edit(func(t *sales.Table) { t.KeepSpends(&page) }) != nil {
			unsaved = cmp.Or(unsaved, &sales.Page{Stamp: page.Stamp})
			unsaved.Lines = append(unsaved.Lines, page.Lines...)
		}
	}
	return unsaved, nil
}

// Tell has the payment of a single request confirmed, even on an account with one device, since another may be added.
// It fails as HandOver does. Only a link's payer also waits for a refill.
func (a Account) Tell(ctx context.Context, c *client.Client, d Draft, paid *Paid) error {
	if !d.Single {
		return nil
	}
	within, limit := client.Patiently, d.patience()
	if d.atCounter() { // A node goes on with a command whose sender has stopped waiting.
		within, limit = context.WithTimeout, allAtCounter-min(d.waited, askAtCounter)
	}
	var pause time.Duration
	if d.paced {
		pause = heavyPause
	}
	ctx, cancel := within(ctx, limit+pause)
	defer cancel()
	if d.Afar && !d.paced {
		return c.IfSignal(ctx, func(ctx context.Context, c *client.Client) error { return a.HandOver(ctx, c, paid) })
	}
	_ = c.Confirm(ctx, a.Device, paid.Seq, pause) // or else the next sync does
	return a.problemOf(paid)
}
