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

const (
	// A payer who may be standing at a counter has no signal if no node shows itself within quietAtCounter. Otherwise it waits
	// answerAtCounter for each answer, which is long enough for the committee to pass over f bad nodes.
	quietAtCounter, answerAtCounter = 700 * time.Millisecond, client.FetchTimeout
	// It waits for the payment's confirmation until it has waited allAtCounter in all, but for leastToTell in any case.
	allAtCounter, leastToTell = 1300 * time.Millisecond, 300 * time.Millisecond
)

// heavyPause is more than a device takes to regain the bytes of one confirmation. It waits so long before each, once it has used half of its budget.
const heavyPause = 4 * time.Second

func (d Draft) atCounter() bool { return !d.Afar && d.Patience == 0 }

func (d Draft) waits() client.Waits {
	if d.atCounter() {
		return client.Waits{Quiet: quietAtCounter, Answer: answerAtCounter}
	}
	patience := cmp.Or(d.Patience, client.FetchTimeout)
	return client.Waits{Quiet: patience, Answer: patience}
}

// paceOf returns the context for a draft's questions.
func (d Draft) paceOf(ctx context.Context) context.Context {
	if d.atCounter() {
		return client.InHaste(ctx)
	}
	return ctx
}

// Ask asks the committee whether another of the account's devices has paid a single request, or could. It only reads. It brings
// the draft up to date, and reports whether the committee answered. It gives up at once if no node can be reached.
func (a Account) Ask(ctx context.Context, c *client.Client, d *Draft) (answered bool) {
	if d.committee = c; !d.Single {
		return false
	}
	began, patience := time.Now(), d.waits().Answer
	var account *protocol.AccountView
	noSignal, err := c.Check(d.paceOf(ctx), d.waits(), func(ctx context.Context, c *client.Client, now protocol.Outcome) (err error) {
		d.read = now
		d.found, err = a.fetchSpends(ctx, c, now.Height, patience, d.payableSince(), func(e protocol.Entry) bool {
			return e.To == d.To && sales.FirstRef(e.Ref) == sales.FirstRef(d.Ref)
		})
		if d.Anyway && d.found != nil {
			d.found.Skipped = 0 // so that rows which are dropped meanwhile do not stop it
		}
		if err == nil {
			account = a.accountNow(ctx, c, d.waits().Quiet)
		}
		return err
	})
	d.noSignal = noSignal && (d.noSignal || d.checked.IsZero()) // signal that is lost halfway is no leave to pay
	d.answered, d.checked = err == nil, time.Now()
	d.answered, d.waited = a.weigh(d) == nil && d.answered, d.waited+time.Since(began)
	heard, _ := a.Device.LastHeard()
	self, _ := client.DeviceIn(cmp.Or(account, heard.Account), a.Device.Identity().Device)
	d.paced = self.Heavy
	d.pledges = d.answered && (account == nil || len(a.otherPayersIn(account)) > 0) && a.Device.Roster().Committee().Rules >= 4
	return d.answered
}

// payableSince returns how far back a request may have been paid. Another program's reference may have no date, and the request's own
// date changes with each reminder. So it then goes by the whole history, unless the member will pay anyway.
func (d Draft) payableSince() protocol.Time {
	if since := sales.BilledSince(d.Ref); since != 0 || d.Anyway {
		return protocol.Time(since * 1000)
	}
	return 1
}

// weigh sets what the device knows of a draft's earlier payments. A link is meant to be paid
// on a later day, and with signal, so its age casts no doubt on it once the committee has answered.
func (a Account) weigh(d *Draft) error {
	bill := d.Bill
	if bill.Found = d.found; d.Afar && d.answered {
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
	return err != nil || slices.ContainsFunc(a.otherPayersIn(heard.Account), func(d protocol.DeviceView) bool { return !d.Lost })
}

// otherPayersIn includes the devices that are lost, since their pledges outlast them.
func (a Account) otherPayersIn(account *protocol.AccountView) []protocol.DeviceView {
	if account == nil {
		return nil
	}
	self := a.Device.Identity().Device
	return slices.DeleteFunc(slices.Clone(account.Devices), func(d protocol.DeviceView) bool { return d.Device == self || d.ReceiveOnly })
}

// accountNow follows another read, whose height and connection it uses, so it takes one round trip. It returns nil if it fails, and the payment is then pledged.
func (a Account) accountNow(ctx context.Context, c *client.Client, patience time.Duration) *protocol.AccountView {
	ctx, cancel := client.Patiently(ctx, patience)
	defer cancel()
	view, _ := c.ReadAccount(ctx, a.Device, c.Newest().Height)
	return view
}

// fetchSpends reads what the table lacks of the statement, from a time up to a height, and returns the spends that are wanted, even if it fails.
// A time of 0 is the start of the window. It leaves the other lines to the next sync, which must report them.
func (a Account) fetchSpends(ctx context.Context, c *client.Client, top uint64, patience time.Duration, made protocol.Time, wanted func(protocol.Entry) bool) (found *sales.Found, err error) {
	if err := a.Device.Learn(c.Roster()); err != nil {
		return nil, err
	}
	known, unread := device.Peek(a.Device, func(t *sales.Table) sales.Statement { return t.Statement })
	if unread != nil {
		known = sales.Statement{Epoch: c.Roster().Epoch()}
	}
	span, found := sales.Gap{Top: top}, new(sales.Found)
	if made == 0 {
		made = known.Floor.At + 1
	}
	if known.HasSince(made) {
		span.Since, found.Skipped = known.Top, made
	}
	ctx, cancel := client.Patiently(ctx, patience)
	defer cancel()
	for more := true; more; {
		var page sales.Page
		if page, span.Cursor, err = c.Lines(ctx, a.Device, span); err != nil {
			return found, err
		} else if c.Roster().LossAcceptedSince(known.Epoch) {
			return found, protocol.RolledBack.Err()
		}
		more = len(span.Cursor) > 0 && !slices.ContainsFunc(page.Lines, func(l protocol.Line) bool { return l.Confirmed < made })
		if page = page.Spends(wanted); len(page.Lines) > 0 {
			found.Stamp, found.Lines = page.Stamp, append(found.Lines, page.Lines...)
			_ = a.edit(func(t *sales.Table) { t.Heed(&sales.Found{Page: page}) }) // a device with a full disk still pays
		}
	}
	return found, nil
}

// Tell has the payment of a single request confirmed, even on an account with one device, since another may be added.
// It fails as HandOver does. Only a link's payer also waits for a refill.
func (a Account) Tell(ctx context.Context, c *client.Client, d Draft, paid *Paid) error {
	if !d.Single {
		return nil
	}
	within, limit := client.Patiently, d.waits().Answer
	if d.atCounter() { // A node goes on with a command whose sender has stopped waiting.
		within, limit = context.WithTimeout, max(allAtCounter-d.waited, leastToTell)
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
