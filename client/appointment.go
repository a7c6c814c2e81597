package client

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/protocol"
)

// This file decides when a device comes back for its receipts. In a rush it waits at its node, which says when to read.
// Nothing proves what that node says, so now and then the device has f+1 nodes sign that there is still a rush.

const (
	// comeBackAfter is how long, on average, a device with unsettled receipts waits to ask again when there is no rush.
	comeBackAfter = 15 * time.Second
	// firstRushWait is how long, at most, a device at first believes in a rush without new proof.
	firstRushWait = 70 * time.Second
	// LongestRushWait is what that grows to. It lets every receipt settle within two minutes of the rush's end, whatever one node says.
	LongestRushWait = 100 * time.Second
	// longestInLine is how long after its last proof of a rush a device stays in line at a node that says that the rush is over.
	longestInLine = 106 * time.Second
	// crowdTrust is how many times as long as its refill took a device will wait for others' refills. A node that only
	// pretends to be crowded cannot make the refill slow, since the device would have turned to other nodes.
	crowdTrust = 8

	// LongestCall keeps a call to wait shorter than the minute after which proxies and some browsers give up.
	LongestCall = 50 * time.Second
	// waitGrace is how much longer than it was asked to a node may take over that call.
	waitGrace = 2 * time.Second
	// watchedReceipts is how many a device asks about with each proof. With more, it waits for the end of the rush.
	watchedReceipts = 16

	// A device that has no seat asks again this long after its last payer could have come, or a quarter of that once the rush is over.
	soonestAfterRush, latestAfterRush = 18 * time.Second, 26 * time.Second
	// doubt is three standard deviations of the square root of a count of chance events.
	doubt = 1.5
)

// An Appointment is a device's plan to come back for its receipts. Give it to Await, and then to the
// next Plan. Any client will do for either, though one with the same Transport saves a connection.
type Appointment struct {
	due     time.Time // when to come back, or in a rush to get new proof of it
	soonest time.Time // the earliest to come back, whatever the node says
	latest  time.Time // when to come back even in a rush
	rush    bool
	proved  time.Time // when it last had proof of the rush
	joined  time.Time // when the device began to leave its receipts to their payers
	crowded bool      // it has yet to read, and waits only for the node's refills
	woken   bool      // it has heard that what it waited for has come

	id     device.Identity
	node   protocol.Node
	failed bool // that node has let it down, so its next read goes elsewhere
	newest protocol.Certificate
	seen   time.Time

	refill        lastRefill
	stoppedSince  protocol.Time
	few           []protocol.SpendID // all that it waits for, or none
	came, waiting int                // its receipts that have settled in this rush, and the rest
	counted       time.Time          // when that was
	rushBegan     time.Time          // by the node's word, or zero
}

// appoint plans the next visit. The wait is random, so that a crowd does not return as one.
func (c *Client) appoint(v *exchange) (*Appointment, time.Duration) {
	if v.Waiting == 0 {
		return nil, 0
	}
	last, now := v.plan.Keeps, time.Now()
	till, _ := v.device.Till() // without it, the device only comes back sooner
	a := &Appointment{
		rush: v.rush, joined: now.Add(-v.deferred), crowded: v.crowded, id: v.device.Identity(),
		refill: v.refill, stoppedSince: max(till.StoppedSince, 1), came: len(v.Paid) + len(v.Refused), waiting: v.Waiting, counted: now, proved: now.Add(-v.lag),
	}
	a.latest = now.Add(min(payersTurn-v.deferred, v.refill.lasts.Sub(now)))
	for i := 0; i < len(v.missing) && len(v.missing) <= watchedReceipts; i++ {
		a.few = append(a.few, v.missing[i].SpendID)
	}
	wait := c.between(comeBackAfter/2, comeBackAfter*3/2)
	if most := min(crowdTrust*max(v.refill.took, DefaultPatience), firstRushWait); v.crowded {
		wait = c.between(most*3/5, most)
	} else if v.rush {
		wait = c.rushWait(v.deferred) - v.lag
	}
	c.leave(a)
	if last != nil && last.rush {
		a.came, a.rushBegan = a.came+last.came, last.rushBegan
		if v.rush && last.woken && !last.crowded { // A liar could wake it in vain for ever.
			a.soonest, a.failed = now.Add(c.between(comeBackAfter/2, comeBackAfter)), a.node.Key == last.node.Key
		}
	}
	if a.due = now.Add(wait); v.gaveUp {
		a.soonest = now.Add(wait / 2)
	}
	return a, wait
}

func (c *Client) rushWait(lasted time.Duration) time.Duration {
	most := min(firstRushWait+lasted/8, LongestRushWait)
	return c.between(most*3/5, most)
}

func (c *Client) between(least, most time.Duration) time.Duration {
	return least + time.Duration(c.options.Random(int64(most-least)))
}

// leave notes what the client knows, for the next one.
func (c *Client) leave(a *Appointment) {
	c.mu.Lock()
	defer c.mu.Unlock()
	a.node, a.failed, a.newest, a.seen = c.served, false, c.newest, c.seen
}

// resume gives the client what the last one knew.
func (c *Client) resume(a *Appointment) {
	if a.failed {
		c.shun(a.node)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.served = a.node; follows(a.newest.Outcome, c.newest.Outcome) {
		c.newest, c.seen = a.newest, a.seen
	}
}

// Await returns when it is time to keep an appointment. That is after Exchanged.ComeBack, except in a rush. Then it is as soon as
// the rush has ended and the node has room, or there is other news for the device. Await does not use the device, and fails only if ctx ends.
func (c *Client) Await(ctx context.Context, a *Appointment) error {
	if !a.rush {
		return sleepUntil(ctx, a.due)
	}
	for c.resume(a); ctx.Err() == nil; {
		unseated := c.waitAtNode(ctx, a)
		if a.woken || a.crowded {
			break
		} else if c.stillWaits(ctx, a) {
			continue
		}
		if a.woken && unseated { // The rush has ended while it was away, so it has yet to join the line.
			a.woken, a.due = false, a.proved.Add(longestInLine)
			c.waitAtNode(ctx, a)
			a.woken = true
		}
		break
	}
	return sleepUntil(ctx, a.soonest)
}

// waitAtNode returns when the node says so, or the appointment is due. It reports whether the node last had no seat.
func (c *Client) waitAtNode(ctx context.Context, a *Appointment) (unseated bool) {
	inLine := false
	for left := time.Until(a.due); left > 0 && ctx.Err() == nil && !a.woken; left = time.Until(a.due) {
		again := time.Now().Add(min(left, LongestCall))
		advice, err := c.askToWait(ctx, a, again)
		unseated = err == nil && advice.Word == NoSeat
		// A crowd that read unasked would leave the node no way to pace it.
		if inLine = err == nil && advice.RushFor == 0 && !a.crowded; inLine {
			a.due = a.proved.Add(longestInLine)
		}
		switch {
		case err == nil && advice.Word == ReadNow:
			a.woken, again = true, time.Time{}
		case err == nil && advice.Word == NotYet: // The time has passed, unless the node lies.
		case err == nil && advice.RushFor == 0:
			again = time.Now().Add(max(c.between(soonestAfterRush, latestAfterRush)/4, advice.StayAway))
		case err == nil:
			again = time.Now().Add(max(a.untilLastPayer()+c.between(soonestAfterRush, latestAfterRush), advice.StayAway))
		case a.failed: // Its next proof finds it another node.
			a.due = earlier(a.due, time.Now().Add(a.untilLastPayer()+c.between(soonestAfterRush, latestAfterRush)))
			fallthrough
		default:
			again = a.due
		}
		_ = sleepUntil(ctx, earlier(again, a.due)) // the loop ends with ctx
	}
	a.woken = a.woken || inLine
	return unseated
}

// askToWait makes one call to wait.
func (c *Client) askToWait(ctx context.Context, a *Appointment, until time.Time) (Advice, error) {
	ctx, hangUp := context.WithDeadline(ctx, until.Add(waitGrace))
	defer hangUp()
	q := protocol.Query{Kind: protocol.QueryUpdate, Account: a.id.Account, Node: a.node.Key, Time: c.ledgerTime()}
	advice, err := c.transport.Wait(ctx, a.node, Wait{Query: protocol.SignQuery(c.Roster().Ledger, a.id.Key, q), Calm: !a.crowded, For: time.Until(a.due)})
	if refusal, refused := errors.AsType[*protocol.Error](err); refused && refusal.Code == protocol.Busy { // as after a large till's read
		return Advice{Word: NoSeat, StayAway: refusal.RetryAfter}, nil
	} else if err != nil {
		a.failed = !refused || refusal.Code == protocol.Unavailable
	} else if a.rushBegan = (time.Time{}); advice.RushFor > 0 {
		a.rushBegan = time.Now().Add(-advice.RushFor)
	}
	return advice, err
}

// stillWaits makes the smallest of reads. If that proves that there is still a rush, and no news that needs the device, it puts the appointment off.
func (c *Client) stillWaits(ctx context.Context, a *Appointment) bool {
	if !time.Now().Before(a.latest) {
		return false
	}
	c.resume(a)
	c.unhurried.Store(true)
	defer c.unhurried.Store(false)
	ctx, giveUp := context.WithTimeout(ctx, rushPatience)
	defer giveUp()
	asked := c.ledgerTime()
	u, err := c.Reader(a.id.Key).update(ctx, protocol.Query{
		Kind: protocol.QueryUpdate, Height: c.Newest().Height, Account: a.id.Account, Spends: a.few, StoppedSince: a.stoppedSince,
	})
	if err != nil {
		a.soonest = time.Now().Add(c.between(0, comeBackAfter))
		a.refill = lastRefill{} // so the visit syncs, which is also how a device finds that the ledger has been rolled back
		return false
	}
	c.leave(a)
	lag, settled := lagOf(&u.Account, asked), slices.ContainsFunc(u.Fates, func(f protocol.Fate) bool { return f != protocol.Unconfirmed })
	if a.woken = !u.Rush; u.Rush && lag > staleAfter || !a.refill.suits(&u.Account, a.id.Device) {
		a.refill = lastRefill{}
		return false
	} else if a.woken || settled || len(u.Stopped.Barred)+len(u.Stopped.Lost) > 0 {
		return false
	}
	a.proved = time.Now().Add(-lag)
	a.due = earlier(time.Now().Add(c.rushWait(time.Since(a.joined))-lag), a.latest)
	return true
}

// lagOf is how old an answer was when it was asked for.
func lagOf(account *protocol.AccountView, asked protocol.Time) time.Duration {
	return max(protocol.Period(asked-account.Time).Std(), 0)
}

// untilLastPayer is the least time that the device's remaining payers can be expected to take, at the pace at which the
// others have come. It only ever shortens a wait, so a wrong guess costs a connection, or the time that the guess would have saved.
func (a *Appointment) untilLastPayer() time.Duration {
	if a.rushBegan.IsZero() {
		return 0
	}
	few, many := max(math.Sqrt(float64(a.waiting))-doubt, 0), math.Sqrt(float64(a.came))+doubt
	rest := float64(a.counted.Sub(a.rushBegan))*few*few/(many*many) - float64(time.Since(a.counted))
	return time.Duration(min(max(rest, 0), float64(LongestRushWait)))
}

func earlier(a, b time.Time) time.Time {
	if a.Before(b) {
		return a
	}
	return b
}

func sleepUntil(ctx context.Context, t time.Time) error {
	over, cancel := context.WithDeadline(ctx, t)
	defer cancel()
	<-over.Done()
	return ctx.Err()
}
