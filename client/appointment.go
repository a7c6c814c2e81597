package client

import (
	"context"
	"time"

	"ferrowmere.coop/tallyline/protocol"
)

// This file decides when a device comes back for its receipts. In a rush it waits at a node: see waiting.go.

const (
	// comeBackAfter is how long, on average, a device with unsettled receipts waits to ask again when there is no rush.
	comeBackAfter = 15 * time.Second
	// A caller that cannot wait at a node comes back after firstRushWait at most. That grows
	// to LongestRushWait, which lets every receipt settle within two minutes of the rush's end.
	firstRushWait, LongestRushWait = 70 * time.Second, 100 * time.Second
	// staleAfter is the age at which an answer no longer shows that there is a rush. A rush ends sooner after its last block.
	staleAfter = 5 * time.Second
)

// An Appointment is a device's plan to come back for its receipts, or for the news that it has put off. Give it to Await, and then
// to the next Exchange. Any client will do for either, though one with the same Transport saves a connection.
type Appointment struct {
	waiting
	soonest time.Time // until then it stays away
	rush    bool
	gaveUp  bool // its last read took too long
	woken   bool // it has heard that the rush is over, or that there is news for it

	newest protocol.Certificate
	seen   time.Time
	refill lastRefill
}

// AtNode reports whether Await will wait at a node, as it does during a rush and just after. Otherwise it only sleeps.
func (a *Appointment) AtNode() bool { return a != nil && a.rush }

// appoint plans the next visit. The wait is random, so that a crowd does not return as one.
func (c *Client) appoint(x *exchange) (*Appointment, time.Duration) {
	if x.Waiting == 0 {
		return c.appointForNews(x), 0
	}
	last, now := x.plan.Keeps, time.Now()
	a := &Appointment{rush: x.rush, gaveUp: x.gaveUp, refill: x.refill, waiting: waiting{came: now, inRush: x.rush}}
	if c.leave(a); !x.rush {
		wait := c.between(comeBackAfter/2, comeBackAfter*3/2)
		a.soonest = now.Add(wait)
		return a, wait
	}
	most := min(firstRushWait+x.deferred/8, LongestRushWait)
	wait := max(c.between(most*3/5, most)-x.lag, time.Second)
	till, _ := x.device.Till() // without it, the device only comes back sooner
	a.id, a.until, a.term, a.stoppedSince = x.device.Identity(), UntilCalm, firstTerm, max(till.StoppedSince, 1)
	if c.Roster().Committee().Rules < 2 {
		a.term = wait + x.lag
	} else if last.AtNode() && last.until == UntilCalm && !last.woken { // It is the same rush.
		a.term = last.term
	}
	if a.trusted, a.latest = now.Add(a.term-x.lag), now.Add(wait); now.Before(x.refill.lasts) {
		a.balance, a.latest = &a.refill.balance, earlier(now.Add(max(payersTurn-x.deferred, wait)), x.refill.lasts)
	}
	for i := 0; i < len(x.missing) && len(x.missing) <= MaxWatched; i++ {
		a.few = append(a.few, x.missing[i].SpendID)
	}
	settled := len(x.Paid) + len(x.Refused)
	if a.payers = (payerCount{came: settled, waiting: x.Waiting, at: now}); last != nil && last.rush {
		a.payers.came += last.payers.came
		inVain := (len(last.few) == 0 || settled == 0) && x.refill == last.refill
		if a.failed = last.failed && a.node.Key == last.node.Key; last.woken && inVain { // A liar could wake it for ever.
			a.soonest, a.failed = now.Add(c.between(comeBackAfter/2, comeBackAfter)), a.node.Key == last.node.Key
		}
	}
	if x.lag > staleAfter { // The rush may be long over, so another node is asked.
		a.failed = true
	}
	if x.gaveUp || x.inLine {
		if a.began = x.refill.began; x.gaveUp {
			a.soonest = now.Add(wait / 2)
		}
		a.until, a.latest, a.failed = UntilTurn, now.Add(wait-longestInLine), false
	} else if !a.payers.areMany() { // A busier payee reads instead, which gets past any liars.
		a.liars = c.Roster().Committee().F()
	}
	return a, wait
}

// appointForNews returns nil unless the exchange has put off its news. The longer the rush was, the longer the line may be.
func (c *Client) appointForNews(x *exchange) *Appointment {
	if !x.fatesFirst || x.Lines > 0 {
		return nil
	}
	term := max(x.plan.Keeps.term, firstTerm)
	latest := time.Now().Add(c.between(3*term/2, 5*term/2))
	a := &Appointment{rush: true, refill: x.refill, waiting: waiting{id: x.device.Identity(), until: UntilIdle, term: term, trusted: latest, latest: latest, came: latest}}
	c.leave(a)
	return a
}

// leave notes what the client knows, for the next one.
func (c *Client) leave(a *Appointment) {
	c.mu.Lock()
	defer c.mu.Unlock()
	a.node, a.newest, a.seen = c.served, c.newest, c.seen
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
	if err := sleepUntil(ctx, a.soonest); err != nil || !a.rush {
		return err
	}
	defer c.ease(true, true)()
	if c.resume(a); a.until == UntilIdle {
		c.awaitIdle(ctx, &a.waiting)
		a.woken = true
		return ctx.Err()
	} else if a.until == UntilTurn {
		a.waitForTurn()
	}
	told := c.stand(ctx, &a.waiting)
	a.woken = told && (a.until == UntilCalm || !a.inRush)
	return ctx.Err()
}

// Include adds the receipts and bills that an earlier exchange settled, for a caller that reports once on both.
func (r *Exchanged) Include(earlier Exchanged) {
	r.Paid, r.Refused, r.Bills = append(earlier.Paid, r.Paid...), append(earlier.Refused, r.Refused...), addBills(earlier.Bills, r.Bills)
	r.HandedIn += earlier.HandedIn
}

// A payerCount is how many of a device's receipts had settled in this rush at some time, and how many had not.
type payerCount struct {
	came, waiting int
	at            time.Time
}

func (p payerCount) areMany() bool { return p.came+p.waiting > smallRead }

// lagOf is how old an answer was when it was asked for.
func lagOf(account *protocol.AccountView, asked protocol.Time) time.Duration {
	return max(protocol.Period(asked-account.Time).Std(), 0)
}
