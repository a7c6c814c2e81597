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
}

// maxRequests bounds the requests of one sync. A second is needed now and then,
// and more only if another process keeps syncing the same device.
const maxRequests = 4

// Sync hands over a device's log, and asks for a refill. The device can pay all the while.
// A want other than 0 is first set, as by Device.SetWant. Exchange does this and also settles receipts.
func (c *Client) Sync(ctx context.Context, d *device.Device, want protocol.Amount) (Synced, error) {
	return c.syncing(ctx, d, func(x *exchange) (Synced, error) { return x.sync(want, nil) })
}

// Fetch gets a device what it lacks for a payment, if the account has all of that free: first by asking,
// and then by handing in the receipts that it keeps. It is no error if the payment still does not fit; see
// Synced.Remaining. If it fails or is called off, it takes its request back, and tries briefly to tell the committee
// unless the request never left the device.
func (c *Client) Fetch(ctx context.Context, d *device.Device, amount protocol.Amount) (Synced, error) {
	return c.syncing(ctx, d, func(x *exchange) (Synced, error) {
		before := c.sent.Load()
		synced, err := x.fetch(amount)
		if protocol.CodeOf(err) != protocol.Unavailable {
			return synced, err
		}
		if withdrawn, unsaved := d.WithdrawFetch(); withdrawn && unsaved == nil && c.sent.Load() > before {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), withdrawTimeout)
			defer cancel()
			_, _, _ = c.exchange(ctx, d).handOver(d.Report) // or else it goes with the device's next message
		}
		return synced, err
	})
}

// handInNow is the plan of a device that needs the money on its receipts, or will not be back for it.
var handInNow = Plan{Why: Urgent, ReceiptsOnly: true}

// withdrawTimeout is how much longer a member waits to hear that a fetch has failed.
const withdrawTimeout = 2 * time.Second

func (x *exchange) fetch(amount protocol.Amount) (Synced, error) {
	d := x.device
	ask := func() (device.Offer, error) { return d.AskToPay(amount) }
	synced, err := x.request(ask, nil)
	if err == nil && synced.needsAdvice() {
		synced, err = x.sync(0, nil)
	} else if err == nil && synced.Remaining < amount && synced.next() == Release { // What it must give back may be free for it to fetch.
		synced, err = x.request(ask, nil)
	}
	if err != nil || synced.Remaining >= amount || synced.Waiting == 0 {
		return synced, err
	}
	if err := x.run(handInNow); err != nil {
		return synced, err
	}
	return x.request(ask, nil)
}

// request asks until the device has a grant that it can pay from, or knows why not. It calls cut, if that is
// set, before it asks for the renewal of a grant that it has had to cut.
func (x *exchange) request(ask func() (device.Offer, error), cut func(Synced)) (Synced, error) {
	for request, confirmed := 1, uint64(0); ; request++ {
		synced, standing, err := x.handOver(ask)
		err = synced.heedStop(err)
		withdrawn := err == nil && synced.Refusal == protocol.OK && x.device.GaveUp(standing.Granted) // on its way
		again := withdrawn || synced.next() == Renew || synced.next() == Overtaken
		if err != nil {
			// After a rollback, a second request wins the grant again. And if some waiting spends were confirmed, the
			// rest may be too, because a payment to the device's own account uses up no credit.
			again = protocol.CodeOf(err) == protocol.Ahead || protocol.CodeOf(err) == protocol.NoCredit && synced.Confirmed > confirmed
			confirmed = synced.Confirmed
		}
		// The log is confirmed first, or the pause would hold up the payees of a grant that was lost with it.
		if err == nil && x.lostPause != nil && !x.pauseShown {
			if err := x.restore(x.lostPause); protocol.CodeOf(err) == protocol.Unavailable { // a refusal must not stop refills for good
				return synced, err
			}
			x.pauseShown, request = true, 0
		} else if !again || request == maxRequests {
			return synced, err
		} else if err == nil && synced.wasCut() && cut != nil {
			cut(synced)
		}
	}
}

// heedStop returns the error of an offer whose device may have stopped.
func (s *Synced) heedStop(err error) error {
	if s.Stopped == protocol.Lost { // a stopped copy asks for no refill, so the verdict does not say that it is lost
		s.Refusal = cmp.Or(s.Refusal, protocol.Lost)
	} else if err == nil {
		return s.Stop()
	}
	return err
}

// sync asks for a grant, and calls refilled, if that is set. It then makes a second offer if there is credit to give back, or if the grant's date is disputed.
func (x *exchange) sync(want protocol.Amount, refilled func(Synced)) (Synced, error) {
	d := x.device
	ask := func() (device.Offer, error) { return d.Ask(want) }
	var done *Synced
	finish := func(synced Synced) {
		if done == nil && refilled != nil {
			refilled(synced)
		}
		done = &synced
	}
	// Once it has cut its grant, the sync itself is done. If signal is lost then, the device pays what is left until the old expiry.
	synced, err := x.request(ask, func(cut Synced) {
		cut.Refusal = protocol.OK
		finish(cut)
	})
	if err != nil && done != nil {
		status, unread := d.Status()
		if done.Status = status; x.last.Over {
			err = nil
		}
		return *done, cmp.Or(err, unread)
	} else if err != nil {
		return synced, err
	}
	if finish(synced); synced.next() != Release && !(synced.DateDisputed && synced.Refusal == protocol.OK) {
		return synced, nil
	}
	// The sync itself is done. If signal is lost now, the release goes with the next.
	_, _, err = x.handOver(d.Report)
	if err == nil || x.last.Over {
		synced.Status, err = d.Status()
	}
	if err == nil && synced.Expired && synced.Refusal == protocol.OK { // after an outage, the ledger may have taken the request for a repeat of one that a copy made
		return x.request(ask, nil)
	}
	return synced, err
}

// Surrender gives a device's grant back, and hands over its log.
func (c *Client) Surrender(ctx context.Context, d *device.Device) (Synced, error) {
	return c.syncing(ctx, d, (*exchange).surrender)
}

func (x *exchange) surrender() (Synced, error) {
	d := x.device
	// A copy learns only from the first answer which requests its original has made.
	for request := 1; ; request++ {
		if err := d.Surrender(); err != nil {
			return Synced{}, err
		}
		synced, standing, err := x.handOver(d.Report)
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

// report hands over the log. It asks for no refill, unless an accepted loss has taken the device's grant, or the answer brings one with no advice.
func (x *exchange) report() error {
	d := x.device
	before, _ := d.Status()
	synced, _, err := x.handOver(d.Report)
	if protocol.CodeOf(err) == protocol.Ahead && !before.Expires.IsZero() {
		_, err = x.sync(0, nil)
	} else if err == nil && synced.needsAdvice() {
		_, _ = x.sync(0, nil) // The log is confirmed, whatever comes of this.
	}
	return err
}

// mostCut is how many bytes of a log may go in short segments. Those can use only the device's own budget at the ledger, which its log's end needs too.
const mostCut = 3 << 19

// handOver submits the device's offers, a segment at a time, to the end of its log.
func (x *exchange) handOver(next func() (device.Offer, error)) (Synced, *protocol.Standing, error) {
	for d, whole, sent := x.device, false, 0; ; {
		if d.LimitOffers(x.step()); whole {
			d.LimitOffers(0)
		}
		offer, err := next()
		if err != nil {
			return Synced{}, nil, err
		}
		r := Request{Kind: Offer, Command: offer.Command, held: d.Certificate()}
		if !whole && len(offer.Command) <= x.step() {
			r.Bytes = len(offer.Command)
		}
		if x.asksEarly && !offer.More {
			r.then = x.firstQuestion()
		}
		a, err := x.ask(r)
		// The ledger's budget for very long logs is only for full segments.
		if overBudget := verdictOf(a.Confirmation, err) == protocol.OverBudget && offer.Cut; overBudget || err == ErrResize {
			whole = overBudget
			continue
		}
		switch {
		case err == device.ErrDropped:
			return Synced{}, nil, d.Drop()
		case err != nil:
			return Synced{}, nil, err
		case offer.Fetches && a.Over:
			return Synced{}, nil, protocol.Unavailable.Err()
		}
		x.inBlock = 1<<len(a.Confirmation.Path.Siblings) - 1
		synced, standing, err := x.adopt(a.Confirmation, offer, func(f *protocol.Confirmation) (device.Status, error) { return d.AdoptFor(offer, f) })
		if err != nil || !offer.More {
			return synced, standing, err
		} else if x.plan.Behind != nil {
			x.plan.Behind(synced.Status)
		}
		sent += len(offer.Command)
		whole = whole || sent >= mostCut
	}
}

// adopt has the device take in the verified answer to an offer.
func (x *exchange) adopt(f *protocol.Confirmation, offer device.Offer, take func(*protocol.Confirmation) (device.Status, error)) (Synced, *protocol.Standing, error) {
	verdict := f.Result.Code
	if f.Result.Standing == nil && verdict != protocol.OK {
		return Synced{}, nil, verdict.Err()
	} else if err := x.heedLostPause(); err != nil {
		return Synced{}, nil, err
	}
	status, err := take(f)
	if err == nil && status.Confirmed < offer.Through {
		err = cmp.Or(verdict, protocol.Gap).Err()
	}
	return Synced{Status: status, Refusal: verdict, Balance: f.Balance(offer.Command), Rush: f.Result.Rush}, f.Result.Standing, err
}
