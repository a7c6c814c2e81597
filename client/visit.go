package client

import (
	"context"
	"time"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/protocol"
)

// This file decides what a device asks of the committee during one spell of signal.

const (
	// readEvery is how many syncs a device makes, at most, before it reads in spite of a rush. Members who collude can fake a rush.
	readEvery = 16
	// refillEvery is how long a device that keeps appointments goes without a refill, at most.
	refillEvery = 15 * time.Minute
	// staleAfter is the age at which an answer no longer shows that there is a rush. A rush ends sooner after its last block.
	staleAfter = 5 * time.Second
	// In a rush a device gives up on a read after rushPatience, and receiptPatience more for each receipt in it, which allows for
	// a link of 16 kbit/s. Were it to go on asking, a crowd of readers would fill the queues in which refills wait.
	rushPatience, receiptPatience = 20 * time.Second, 2 * time.Millisecond
)

// A visit is the work of one Reconnect.
type visit struct {
	*settling
	options ReconnectOptions
	result  *Reconnected

	refill  lastRefill
	crowded bool          // it left its reads until others have been refilled
	gaveUp  bool          // its read took too long
	lag     time.Duration // how old the answer was that said that there is a rush
}

// A lastRefill is what a device needs to know of its last refill, to tell whether another would change much.
type lastRefill struct {
	lasts   time.Time // until when it may stand; zero if it won no grant
	took    time.Duration
	tip     uint64
	balance protocol.Amount
}

// noteRefill records a refill that has just come.
func (v *visit) noteRefill(synced Synced, began time.Time) {
	v.result.Synced = synced
	if v.refill = (lastRefill{took: time.Since(began), tip: synced.Confirmed}); synced.Balance != nil {
		v.refill.balance, v.refill.lasts = *synced.Balance, began.Add(min(refillEvery, synced.Expires.Sub(synced.Synced)/4))
	}
}

// stands reports whether a device has still the grant that the refill won, with plenty of time left, and nothing to hand over.
func (r lastRefill) stands(now device.Status) bool {
	return time.Now().Before(r.lasts) && now.Saved == r.tip && now.Stopped == protocol.OK && !now.Expired && !now.Expires.IsZero()
}

// suits reports whether another refill would bring much the same. A grant is a share of the account's credit.
func (r lastRefill) suits(account *protocol.AccountView, id protocol.DeviceID) bool {
	own, _ := DeviceIn(account, id)
	moved := max(account.Balance-r.balance, r.balance-account.Balance)
	return moved <= (r.balance+account.Limit)/4 && account.Free >= 0 && !account.Paused && !account.Suspended &&
		own.Escrow <= own.Cap && own.Barred == protocol.OK
}

// begin starts the work on the receipts afresh, but for those that have settled.
func (v *visit) begin(c *Client, d *device.Device) {
	r, o := v.result, v.options
	if r.since, r.roster = o.Since, c.Roster(); r.roster.LossAcceptedSince(o.Epoch) {
		r.since = 0
	}
	v.settling = &settling{
		Settled: r.Settled, client: c, device: d, epoch: r.roster.Epoch(), lost: r.Synced.Stopped == protocol.Lost,
		maxNews: min(o.MaxNews, protocol.MaxPage), since: r.since, till: o.Till, rush: r.Synced.Rush,
	}
	v.Waiting = r.Synced.Waiting
}

// lookAgain keeps an appointment from a rush with reads alone, if it can. It reports whether that was enough.
func (v *visit) lookAgain(ctx context.Context, c *Client, d *device.Device) (enough bool, err error) {
	o, last := v.options, v.options.Keeps
	status, err := d.Status()
	if err != nil || !last.rush || !last.refill.stands(status) || o.Want != 0 || o.HandIn || o.Read {
		return false, err
	}
	v.refill, v.result.Synced = last.refill, Synced{Status: status, Rush: true}
	if v.begin(c, d); !last.woken || last.crowded && !last.rushBegan.IsZero() {
		v.maxNews = 0
	}
	asked := c.ledgerTime()
	err = v.read(ctx)
	if v.result.Refilled = v.account != nil; err != nil || v.account == nil && !v.gaveUp {
		return false, err
	}
	// A sync makes a block, so no node can answer one with an old word. One is also made if the rush has ended unheard, for the news.
	if !v.gaveUp && (v.rush && lagOf(v.account, asked) > staleAfter || !v.rush && v.maxNews == 0 && o.MaxNews > 0) {
		return false, nil
	}
	if v.result.Refilled = true; v.gaveUp {
		return true, nil
	}
	v.lag = lagOf(v.account, asked)
	if err = v.conclude(ctx, !v.refill.suits(v.account, status.Device)); v.account != nil && v.account.Height < c.Newest().Height && err != nil {
		v.account = nil // It has been refilled since, and signal was lost before it could read again.
	}
	return true, err
}

func (v *visit) tellRefilled(synced Synced) {
	if v.result.Refilled = true; v.options.Refilled != nil {
		v.options.Refilled(synced)
	}
}

func (v *visit) tellInformed() {
	if v.options.Informed != nil {
		v.options.Informed()
	}
}

// follow does what comes after a refill. In a rush it reads only what cannot wait.
func (v *visit) follow(ctx context.Context) error {
	o, synced := v.options, &v.result.Synced
	crowded := v.client.crowded.Load() && !o.Returning
	if synced.Rush && synced.Balance != nil && !o.HandIn && !o.Read && (synced.turn%readEvery != 0 || crowded || o.Returning) {
		v.maxNews = 0 // News costs a node the most.
		till, err := v.device.Till()
		if err != nil {
			return err
		} else if v.Waiting == 0 && !o.Till && !till.InUse { // The confirmation has told it all that it needs.
			v.tellInformed()
			return nil
		}
		v.crowded = crowded && v.Waiting > 0
	}
	if err := v.read(ctx); err != nil || v.gaveUp || v.crowded {
		return err
	}
	return v.conclude(ctx, false)
}

// read reads the account and the receipts' fates. In a rush, a device that will come back anyway may give up instead.
func (v *visit) read(parent context.Context) (err error) {
	ctx := parent
	if v.rush && v.Waiting > 0 && !v.options.HandIn && !v.options.Read {
		var giveUp context.CancelFunc
		ctx, giveUp = Patiently(parent, rushPatience+receiptPatience*time.Duration(min(v.Waiting, protocol.MaxUpdateSpends)))
		defer giveUp()
	}
	if v.crowded {
		// Members can fake a rush, so a till hears who is barred all the same. It keeps
		// nothing else of the answer, whose balance may count receipts that it has as waiting.
		_, err = v.update(ctx, nil, nil)
		v.account, v.rush = nil, true
	} else {
		err = v.learn(ctx)
	}
	if err != nil && ctx.Err() != nil && parent.Err() == nil {
		// The next visit syncs, which is also how a device finds that the ledger has been rolled back.
		v.gaveUp, v.crowded, v.account, v.refill = true, false, nil, lastRefill{}
		return nil
	}
	return err
}

// conclude hands in the receipts that are due. It then refills again if that brought income, or if refill is set.
func (v *visit) conclude(ctx context.Context, refill bool) error {
	v.tellInformed()
	if err := v.finish(ctx, v.options.HandIn); err != nil || v.HandedIn == 0 && !refill {
		return err
	}
	began := time.Now()
	again, err := v.client.Sync(ctx, v.device, v.options.Want)
	if err != nil {
		return err
	}
	if v.noteRefill(again, began); len(v.missing) > 0 { // The new balance may count some of them.
		v.missing = nil
		return v.read(ctx)
	}
	_, err = v.update(ctx, nil, nil)
	return err
}
