package client

import (
	"cmp"
	"context"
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

// Sync hands over a device's log, and asks for a refill. The device remembers a
// want other than 0, and can pay all the while.
func (c *Client) Sync(ctx context.Context, d *device.Device, want protocol.Amount) (Synced, error) {
	return c.refill(ctx, d, func() (device.Offer, error) { return d.Ask(want) }, nil)
}

// Fetch gets a device what it lacks for a payment, if the account has all of that free: first by asking,
// and then by handing in the receipts that it keeps. It is no error if the payment still does not fit; see
// Synced.Remaining. If it fails or is called off, it takes its request back, and tries briefly to tell the committee.
func (c *Client) Fetch(ctx context.Context, d *device.Device, amount protocol.Amount) (Synced, error) {
	synced, err := c.fetch(ctx, d, amount)
	if protocol.CodeOf(err) == protocol.Unavailable && d.Withdraw() == nil {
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
	synced, _, err := c.request(ctx, d, ask)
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
		if synced.Stopped == protocol.Lost { // a copy that has just heard so had asked for nothing
			synced.Refusal = cmp.Or(synced.Refusal, protocol.Lost)
		} else if err == nil {
			err = device.Stop(synced.Stopped)
		}
		// The device has surrendered a grant that is held. One that expired or was withdrawn on the way needs renewing.
		again := synced.Refusal == protocol.Held || synced.Refusal == protocol.StaleRequest ||
			err == nil && synced.Refusal == protocol.OK && (synced.Expired || d.GaveUp(standing.Granted))
		if err != nil {
			// A device whose grant the ledger lost wins the credit again. A waiting payment to its own account leaves the credit for the next.
			again = protocol.CodeOf(err) == protocol.Ahead || protocol.CodeOf(err) == protocol.NoCredit && synced.Confirmed > confirmed
			confirmed = synced.Confirmed
		}
		if !again || request == maxRequests {
			return synced, standing, err
		}
	}
}

// refill asks, and then returns what the committee advises, or all that a lost or barred device has surrendered.
// The same second exchange dates a grant again, if its date is disputed. refilled, if set, is called before that.
func (c *Client) refill(ctx context.Context, d *device.Device, ask func() (device.Offer, error), refilled func(Synced)) (Synced, error) {
	synced, standing, err := c.request(ctx, d, ask)
	if err != nil {
		return synced, err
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
	if err == nil && synced.Expired && synced.Refusal == protocol.OK { // after an outage, its request passed for a retry of a copy's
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

// ReceiptsWaiting refuses to retire a device that keeps receipts which have not settled.
const ReceiptsWaiting protocol.Code = "receipts_waiting"

// Retire settles a device's receipts, frees its place on the account and gives its grant back. It can be
// repeated if it is cut off. It is also the way on for a device that has stopped, whose grant
// stays set aside if its log is not the one that the committee has.
func (c *Client) Retire(ctx context.Context, d *device.Device) error {
	settled, err := c.Settle(ctx, d, true)
	if err != nil {
		return err
	}
	if settled.Waiting > 0 {
		return protocol.Errorf(ReceiptsWaiting, "%d of this device's receipts cannot be confirmed until their payers sync; retire it later", settled.Waiting)
	}
	before, err := d.Status()
	if err != nil {
		return err
	}
	// A copy that its original has outrun finds that out here, and its member is told before it can stop the original.
	synced, _, err := c.handOver(ctx, d, d.Report)
	if err == nil && synced.Stopped == device.RestoredCopy {
		err = device.Stop(synced.Stopped)
	}
	if unlessStopped(err, before) != nil {
		return err
	}
	// The place goes before the grant, or another process's sync could win a new one in between.
	// A device that has already lost its place is not allowed to give it up again.
	id := d.Identity()
	_, err = c.Order(ctx, protocol.Action{Kind: protocol.ReportLost, Account: id.Account, Device: id.Device}, id.Key)
	if err != nil && protocol.CodeOf(err) != protocol.NotAllowed {
		return err
	}
	if err := d.Retire(); err != nil {
		return err
	}
	_, err = c.Surrender(ctx, d)
	return unlessStopped(err, before)
}

// unlessStopped passes over the reasons for which a device that has stopped may never get the rest of its log confirmed.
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
	c.learn(d.Roster().HandoversSince(0)...)
	for {
		offer, err := next()
		if err != nil {
			return Synced{}, nil, err
		}
		f, err := c.Submit(ctx, offer.Command)
		// A new committee is worth keeping even if it has not answered yet.
		if err := cmp.Or(d.Learn(c.Roster()), c.checkForRollback(ctx, d, f, err), err); err != nil {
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
