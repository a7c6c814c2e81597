package client

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/protocol"
)

// Synced is what came of a sync: all that the device had saved beforehand is
// confirmed, and it holds a grant or knows why not.
type Synced struct {
	device.Status
	// Refusal is why there was no refill, or protocol.OK. Its Err explains it.
	Refusal protocol.Code
	// Balance is the account's, just after the sync. It is nil if the device won no grant, or its answer came very late.
	Balance *protocol.Amount
	// Rush says that payers are syncing in great numbers, so that whatever can wait should.
	Rush bool

	turn uint64 // counts the device's syncs, from a start that differs between devices
}

// maxRequests bounds the requests of one sync. A second is needed now and then,
// and more only if another process keeps syncing the same device.
const maxRequests = 4

// Sync hands over a device's log, and asks for a refill. The device can pay all the while.
// A want other than 0 is first set, as by Device.SetWant. Reconnect does this and also settles receipts.
func (c *Client) Sync(ctx context.Context, d *device.Device, want protocol.Amount) (Synced, error) {
	return c.refill(ctx, d, func() (device.Offer, error) { return d.Ask(want) }, nil)
}

// Fetch gets a device what it lacks for a payment, if the account has all of that free: first by asking,
// and then by handing in the receipts that it keeps. It is no error if the payment still does not fit; see
// Synced.Remaining. If it fails or is called off, it takes its request back, and tries briefly to tell the committee
// unless the request never left the device.
func (c *Client) Fetch(ctx context.Context, d *device.Device, amount protocol.Amount) (Synced, error) {
	before := c.sent.Load()
	synced, err := c.fetch(ctx, d, amount)
	if protocol.CodeOf(err) == protocol.Unavailable && d.Withdraw() == nil && c.sent.Load() > before {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), withdrawTimeout)
		defer cancel()
		_, _, _ = c.handOver(ctx, d, d.Report) // or else it goes with the device's next message
	}
	return synced, err
}

// withdrawTimeout is how much longer a member waits to hear that a fetch has failed.
const withdrawTimeout = 2 * time.Second

func (c *Client) fetch(ctx context.Context, d *device.Device, amount protocol.Amount) (Synced, error) {
	ask := func() (device.Offer, error) { return d.AskToPay(amount) }
	synced, standing, err := c.request(ctx, d, ask)
	for request := 1; request < maxRequests && err == nil && wasCut(d, synced, standing); request++ {
		synced, _, err = c.request(ctx, d, ask)
	}
	if err != nil || synced.Remaining >= amount || synced.Waiting == 0 {
		return synced, err
	}
	if _, err := c.Settle(ctx, d, true); err != nil {
		return synced, err
	}
	synced, _, err = c.request(ctx, d, ask)
	return synced, err
}

// request asks until the device has a grant that it can pay from, or knows why not.
func (c *Client) request(ctx context.Context, d *device.Device, ask func() (device.Offer, error)) (Synced, *protocol.Standing, error) {
	for request, confirmed := 1, uint64(0); ; request++ {
		synced, standing, err := c.handOver(ctx, d, ask)
		if synced.Stopped == protocol.Lost { // a stopped copy asks for no refill, so the verdict does not say that it is lost
			synced.Refusal = cmp.Or(synced.Refusal, protocol.Lost)
		} else if err == nil {
			err = device.Stop(synced.Stopped)
		}
		// Ask again if the device has just surrendered a held grant, or if the grant expired or was withdrawn on its way.
		again := synced.Refusal == protocol.Held || synced.Refusal == protocol.StaleRequest ||
			err == nil && synced.Refusal == protocol.OK && (synced.Expired || d.GaveUp(standing.Granted))
		if err != nil {
			// After a rollback, a second request wins the grant again. And if some waiting spends were confirmed, the
			// rest may be too, because a payment to the device's own account uses up no credit.
			again = protocol.CodeOf(err) == protocol.Ahead || protocol.CodeOf(err) == protocol.NoCredit && synced.Confirmed > confirmed
			confirmed = synced.Confirmed
		}
		if !again || request == maxRequests {
			return synced, standing, err
		}
	}
}

// wasCut reports whether a device has just cut a grant that was above its cap, and so not renewed. Another request can then win.
func wasCut(d *device.Device, synced Synced, standing *protocol.Standing) bool {
	return synced.Refusal == protocol.CapReached && standing.Allowance > 0 && d.GaveUp(standing.Granted)
}

// refill asks for a grant, and calls refilled, if that is set. It then makes a second exchange if there is credit to give
// back, on the committee's advice or because the device is lost or barred, or if the grant's date is disputed.
func (c *Client) refill(ctx context.Context, d *device.Device, ask func() (device.Offer, error), refilled func(Synced)) (Synced, error) {
	synced, standing, err := c.request(ctx, d, ask)
	if err != nil {
		return synced, err
	}
	for request := 1; request < maxRequests && wasCut(d, synced, standing); request++ { // more than once if a hand-in overtakes the release
		// The sync itself is done. If signal is lost now, the device pays what its cap allows, until the grant's old expiry.
		cut := synced
		if cut.Refusal = protocol.OK; refilled != nil {
			refilled(cut)
			refilled = nil
		}
		if synced, standing, err = c.request(ctx, d, ask); err != nil {
			status, unread := d.Status()
			if cut.Status = status; ctx.Err() != nil {
				err = nil
			}
			return cut, cmp.Or(err, unread)
		}
	}
	report := standing.Allowance > 0 && synced.Expires.IsZero() && (synced.Stopped == protocol.Lost || synced.Refusal == protocol.Barred)
	if standing.Keep < standing.Allowance {
		spare, err := d.GiveBack(standing)
		if err != nil {
			return synced, err
		}
		synced.Remaining, report = synced.Remaining-spare, spare > 0
	}
	if refilled != nil {
		refilled(synced)
	}
	if !report && !(synced.DateDisputed && synced.Refusal == protocol.OK) {
		return synced, nil
	}
	// The sync itself is done. If signal is lost now, the release goes with the next.
	_, _, err = c.handOver(ctx, d, d.Report)
	if err == nil || ctx.Err() != nil {
		synced.Status, err = d.Status()
	}
	if err == nil && synced.Expired && synced.Refusal == protocol.OK { // after an outage, the ledger may have taken the request for a repeat of one that a copy made
		synced, _, err = c.request(ctx, d, ask)
	}
	return synced, err
}

// Surrender gives a device's grant back, and hands over its log.
func (c *Client) Surrender(ctx context.Context, d *device.Device) (Synced, error) {
	// A copy learns only from the first answer which requests its original has made.
	for request := 1; ; request++ {
		if err := d.Surrender(); err != nil {
			return Synced{}, err
		}
		synced, standing, err := c.handOver(ctx, d, d.Report)
		if err != nil || standing.Allowance == 0 || request == maxRequests {
			return synced, err
		}
	}
}

// GiveBack is Surrender for a member, whose device goes on paying if there turns out to be no signal.
func (c *Client) GiveBack(ctx context.Context, d *device.Device) (Synced, error) {
	if _, err := c.Sync(ctx, d, 0); protocol.CodeOf(err) == protocol.Unavailable {
		return Synced{}, fmt.Errorf("nothing was given back, and this device can still pay: %w", err)
	}
	synced, err := c.Surrender(ctx, d)
	if protocol.CodeOf(err) == protocol.Unavailable {
		err = fmt.Errorf("this device has stopped paying, but the account gets the credit back only at its next sync: %w", err)
	}
	return synced, err
}

// ReceiptsWaiting refuses to retire a device that keeps receipts which have not settled.
const ReceiptsWaiting protocol.Code = "receipts_waiting"

// Retire settles a device's receipts, frees its place on the account and gives its grant back. It can be
// repeated if it is cut off. It is also the way on for a device that has stopped, whose grant
// stays set aside if its log is not the one that the committee has.
func (c *Client) Retire(ctx context.Context, d *device.Device) error {
	since, err := c.catchUp(ctx, d)
	if err != nil {
		return err
	}
	waiting, before, err := c.windUp(ctx, d)
	switch dropped := err == device.ErrDropped; {
	case dropped && waiting > 0:
		return protocol.Errorf(ReceiptsWaiting, "the committee has lost this device, so it cannot settle %d of its receipts; show them to the stewards, and then retire it anyway", waiting)
	case dropped: // it has no place to free, and its number may be another device's
		return d.Retire()
	case err != nil:
		return err
	case waiting > 0:
		if err := c.askAboutOwn(ctx, d); err != nil {
			return err
		}
		return protocol.Errorf(ReceiptsWaiting, "%d of this device's receipts were handed in, and are not paid yet; retire it later, or anyway if their payers will not help", waiting)
	}
	return c.retire(ctx, d, since, before)
}

// RetireAnyway is Retire for a device with receipts that may wait for ever, as any payer can bring about.
// It returns how many still wait. The device keeps them, and can go on handing them in.
func (c *Client) RetireAnyway(ctx context.Context, d *device.Device) (waiting int, _ error) {
	since, err := c.catchUp(ctx, d)
	if err != nil {
		return 0, err
	}
	waiting, before, err := c.windUp(ctx, d)
	if err == device.ErrDropped {
		return waiting, d.Retire()
	} else if err != nil {
		return waiting, err
	}
	return waiting, c.retire(ctx, d, since, before)
}

// catchUp tells a device of any loss, so that it doubts the receipts that it had as paid. It returns the present epoch.
func (c *Client) catchUp(ctx context.Context, d *device.Device) (epoch uint32, _ error) {
	_ = c.learn(d.Roster().HandoversSince(0)...)
	if _, err := c.Recent(ctx); err != nil {
		return 0, err
	}
	roster := c.Roster()
	return roster.Epoch(), d.Learn(roster)
}

// windUp settles a device's receipts and hands over its log. It returns how many receipts still wait, and the status from before the log went.
func (c *Client) windUp(ctx context.Context, d *device.Device) (waiting int, before device.Status, _ error) {
	atFirst, err := d.Status()
	if err != nil {
		return 0, before, err
	}
	settled, refusal := c.Settle(ctx, d, true)
	if refusal != nil && protocol.CodeOf(refusal) != protocol.NotAllowed { // only a sync shows whether that is because it was dropped
		return 0, before, refusal
	}
	if before, err = d.Status(); err != nil {
		return settled.Waiting, before, err
	} else if before.Stopped == device.RestoredCopy && atFirst.Stopped == protocol.OK {
		return settled.Waiting, before, device.Stop(before.Stopped)
	}
	// A restored copy whose original is still in use learns that here, unless it did while it settled.
	// Its member is told, since retiring it would stop the original too.
	synced, standing, err := c.handOver(ctx, d, d.Report)
	if err == device.ErrDropped {
		now, unread := d.Status() // on hearing of the loss, it has come to doubt receipts that it had as paid
		return now.Waiting, before, cmp.Or(unread, err)
	} else if protocol.CodeOf(err) == protocol.Ahead && before.Stopped == protocol.Lost && standing != nil && !standing.Lost {
		// The ledger has lost its grant and its retirement. It gives the grant back only to a request, and only until the device is lost again.
		_, err := c.Sync(ctx, d, 0)
		return settled.Waiting, before, cmp.Or(refusal, err)
	} else if err == nil && synced.Stopped == device.RestoredCopy {
		err = device.Stop(synced.Stopped)
	} else if now, unread := d.Status(); unread != nil || now.Stopped == protocol.OK { // it was added again, so its log can be confirmed after all
		before, err = now, cmp.Or(unread, err)
	}
	return settled.Waiting, before, cmp.Or(refusal, unlessStopped(err, before))
}

func (c *Client) retire(ctx context.Context, d *device.Device, since uint32, before device.Status) error {
	// The device is reported lost before it surrenders, or another process's sync could win a new grant in between.
	// NotAllowed means that it has been reported lost already.
	if err := d.Resign(); err != nil {
		return err
	}
	id := d.Identity()
	_, err := c.orderUnlessLoss(ctx, since, protocol.Action{Kind: protocol.ReportLost, Account: id.Account, Device: id.Device}, id.Key)
	if err != nil && protocol.CodeOf(err) != protocol.NotAllowed {
		return err
	}
	if err := d.Retire(); err != nil {
		return err
	}
	_, err = c.Surrender(ctx, d)
	if err := unlessStopped(err, before); err != nil {
		return err
	}
	return c.askAboutOwn(ctx, d)
}

// askAboutOwn is for wherever retiring ends. It may have paid what was in doubt, and no later sync may ask.
func (c *Client) askAboutOwn(ctx context.Context, d *device.Device) error {
	if status, err := d.Status(); err != nil || status.Dropped {
		return err
	}
	own := &settling{client: c, device: d, epoch: c.Roster().Epoch()}
	if err := own.resolveOwn(ctx); protocol.CodeOf(err) != protocol.NotAllowed {
		return err
	}
	return nil
}

// unlessStopped ignores the reasons for which a device that has stopped may never get the rest of its log confirmed.
func unlessStopped(err error, status device.Status) error {
	switch protocol.CodeOf(err) {
	case device.RestoredCopy, device.Stranded, protocol.NoCredit, protocol.Ahead:
		if status.Stopped != protocol.OK {
			return nil
		}
	}
	return err
}

// handOver submits the device's offers, a segment at a time, to the end of its log.
func (c *Client) handOver(ctx context.Context, d *device.Device, next func() (device.Offer, error)) (Synced, *protocol.Standing, error) {
	_ = c.learn(d.Roster().HandoversSince(0)...)
	for {
		offer, err := next()
		if err != nil {
			return Synced{}, nil, err
		}
		f, err := c.Submit(ctx, offer.Command)
		// A new committee is worth keeping even if it has not answered yet.
		if err := cmp.Or(d.Learn(c.Roster()), c.checkForRollback(ctx, d, f, err)); err != nil {
			return Synced{}, nil, err
		}
		if err := cmp.Or(c.checkIfDropped(ctx, d, offer.Command, f, err), err); err != nil {
			return Synced{}, nil, err
		}
		if offer.Fetches && ctx.Err() != nil { // the member has stopped waiting
			return Synced{}, nil, protocol.Unavailable.Err()
		}
		verdict := f.Result.Code
		if f.Result.Standing == nil && verdict != protocol.OK {
			return Synced{}, nil, verdict.Err()
		}
		status, err := d.Adopt(f)
		if err == nil && status.Confirmed < offer.Through {
			err = cmp.Or(verdict, protocol.Gap).Err()
		}
		if err != nil || !offer.More {
			synced := Synced{Status: status, Refusal: verdict, Balance: f.Balance(offer.Command), Rush: f.Result.Rush}
			if s := f.Result.Standing; s != nil {
				synced.turn = uint64(s.Device) + s.Request
			}
			return synced, f.Result.Standing, err
		}
	}
}
