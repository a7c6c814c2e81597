package client

import (
	"cmp"
	"context"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/protocol"
)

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
	_, err := c.withSignal(ctx, d, func(x *exchange) error {
		_, err := x.ask(Request{Kind: CatchUp})
		return err
	})
	return c.Roster().Epoch(), err
}

// windUp settles a device's receipts and hands over its log. It returns how many receipts still wait, and the status from before the log went.
func (c *Client) windUp(ctx context.Context, d *device.Device) (waiting int, before device.Status, _ error) {
	atFirst, err := d.Status()
	if err != nil {
		return 0, before, err
	}
	settled, refusal := c.Exchange(ctx, d, handInNow)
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
	var standing *protocol.Standing
	synced, err := c.syncing(ctx, d, func(x *exchange) (synced Synced, err error) {
		synced, standing, err = x.handOver(d.Report)
		return synced, err
	})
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
	id, kind := d.Identity(), protocol.ReportLost
	if before.Stopped == device.RestoredCopy && c.Roster().Committee().Rules >= 3 { // Its original may still take payments, so its successor must wait.
		kind = protocol.RetireCopy
	}
	_, err := c.orderUnlessLoss(ctx, since, d, protocol.Action{Kind: kind, Account: id.Account, Device: id.Device}, id.Key)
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
	status, err := d.Status()
	if err != nil || status.Dropped {
		return err
	}
	_, err = c.withSignal(ctx, d, func(x *exchange) error {
		x.begin(status, false)
		return x.resolveOwn()
	})
	if protocol.CodeOf(err) == protocol.NotAllowed {
		return nil
	}
	return err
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
