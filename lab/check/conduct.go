package check

import (
	"slices"
	"time"

	"ferrowmere.coop/tallyline/lab/record"
)

// conduct judges what one device accepted and refused, event by event.
//
// A record cannot show the instant at which a device took in a reply, so there
// are two bounds. The ceiling is the most that any reply had allowed by then:
// nothing beyond it may be accepted. The floor is the least that the last
// finished sync left, or that the device has said since that it has: nothing
// within it may be refused, and only a spend or an answer may lower it.
type conduct struct {
	device  uint64
	log     *deviceLog
	history *replay
	found   *Findings

	asked requests
	spent int64
	// ceilings has a bound for each request that won a grant. For requests up to released, the bound is at most kept.
	ceilings map[uint64]bound
	released uint64
	kept     int64
	floor    bound

	answers      []record.Event // to the action under way
	surrendering bool
	clock        []record.Event // each time that its clock was set
}

// A bound is an amount, and the time until which it holds. For a ceiling it is
// all that the device may spend from the start of its log; for
// the floor it is what is left.
type bound struct {
	amount int64
	until  time.Duration
	since  time.Duration // no later than when its grant was asked for
	ahead  time.Duration // for a ceiling, the most that the clock was ahead between that request and its answer
	later  time.Duration // for a ceiling won with a slow clock, how long after until the ledger's own expiry comes
}

func checkConduct(rec *record.Record, history *replay, found *Findings) error {
	for i := range rec.Traces {
		trace := &rec.Traces[i]
		events, err := trace.Events()
		if err != nil {
			return err
		}
		c := conduct{device: trace.Device, log: history.expected.logs[trace.Device], history: history, found: found, ceilings: map[uint64]bound{}}
		for _, e := range events {
			if !c.judge(e) {
				break
			}
		}
	}
	return nil
}

// judge reports whether the rest of the trace can be judged too.
func (c *conduct) judge(e record.Event) bool {
	c.asked.note(e)
	switch e.Kind {
	case record.Saved:
		c.saved(e)
	case record.Refused:
		if e.Amount > 0 && e.Amount <= c.floorAt(e.At) {
			c.found.Broke(NeverBlocked, "at %v, device %d refused %d, with %d left of a grant that was live until %v", e.At, c.device, e.Amount, c.floor.amount, c.floor.until)
		}
	case record.Syncing, record.Surrendering:
		c.answers, c.surrendering = c.answers[:0], e.Kind == record.Surrendering
		if c.surrendering {
			c.floor = bound{}
		}
	case record.Released:
		c.release(e)
	case record.Answered:
		return c.answered(e)
	case record.Held:
		terms := c.history.expected.terms
		if until := c.asked.made[e.Request].earliest + terms.GrantLifetime; e.At+terms.ClockSkew+clockSlack < until {
			c.found.Broke(NoEarlyReclaim, "at %v, device %d was told that its grant had expired, though it was live until %v", e.At, c.device, until)
		}
	case record.Done:
		c.done(e)
	case record.Aged:
		c.aged(e.Ahead)
	case record.Stepped:
		c.stepped(e.Ahead)
	case record.ClockSet:
		c.clock = append(c.clock, e)
	case record.Looked, record.HungUp:
		c.looked(e)
	case record.Restored:
		return false
	}
	return true
}

func (c *conduct) aged(by time.Duration) {
	c.floor.until -= by
	for number, made := range c.asked.made {
		c.asked.made[number] = span{made.earliest - by, made.latest}
	}
}

// stepped allows for a jump of every clock: one forward ends grants that much sooner, and one back that much later.
func (c *conduct) stepped(by time.Duration) {
	c.floor.until -= max(by, 0)
	for request, b := range c.ceilings {
		b.until += max(-by, 0)
		c.ceilings[request] = b
	}
}

// floorAt is what the device must be able to pay. While its clock is wrong, it cannot
// tell a step forward from time passing; once that is put right, it has no such excuse.
func (c *conduct) floorAt(now time.Duration) int64 {
	var excused time.Duration
	for i := len(c.clock) - 1; i > 0 && c.clock[i].Ahead != 0 && c.clock[i].At >= c.floor.since; i-- {
		excused = min(excused+max(0, c.clock[i].Ahead-c.clock[i-1].Ahead), c.floor.until)
	}
	if now+excused+clockSlack >= c.floor.until {
		return 0
	}
	return c.floor.amount
}

func (c *conduct) looked(e record.Event) {
	if floor := c.floorAt(e.At); e.Amount < floor {
		c.found.Broke(CreditKept, "at %v, device %d could pay %d, though it had %d of a grant that was live until %v", e.At, c.device, e.Amount, floor, c.floor.until)
	} else if e.Kind == record.HungUp {
		c.floor.amount = max(c.floor.amount, e.Amount)
	}
}

// clockSetSince reports whether the device may have lost track of time. The first setting is the one that it began with.
func (c *conduct) clockSetSince(at time.Duration) bool {
	return len(c.clock) > 1 && c.clock[len(c.clock)-1].At >= at
}

// ceilingFor dates a grant by its request, or by its answer if the clock was set between the two.
func (c *conduct) ceilingFor(answer record.Event, amount int64) bound {
	asked, lifetime := c.asked.made[answer.Request], c.history.expected.terms.GrantLifetime
	b := bound{amount: amount, until: asked.latest + lifetime, since: asked.earliest}
	for _, set := range slices.Backward(c.clock) {
		if b.ahead = max(b.ahead, set.Ahead); set.At < b.since {
			break
		}
	}
	if c.clockSetSince(b.since) {
		b.until = max(b.until, answer.At+lifetime)
	} else if n := len(c.clock); n > 0 && c.clock[n-1].Ahead < 0 && answer.Left > 0 {
		b.later = max(0, answer.At+min(answer.Left, lifetime+c.history.expected.terms.ClockSkew)-b.until)
	}
	return b
}

// mayOverrun is how long a device may go on paying from an expired grant: by as much as its clock has been
// set behind the truth, or behind where it stood. Once it has been set, the committee's date counts too:
// a slow clock that is put right has no other, and it is later than the request by as long as that took to be ordered.
func (c *conduct) mayOverrun(b bound) time.Duration {
	if !c.clockSetSince(b.since) {
		return 0
	}
	return max(0, b.ahead-c.clock[len(c.clock)-1].Ahead) + max(c.history.expected.terms.ClockSkew, b.later)
}

func (c *conduct) saved(e record.Event) {
	c.spent += e.Amount
	c.floor.amount -= e.Amount
	var ceiling bound
	for _, b := range c.ceilings {
		if ceiling.amount = max(ceiling.amount, b.amount); b.amount >= c.spent {
			ceiling.until = max(ceiling.until, b.until+c.mayOverrun(b))
		}
	}
	switch {
	case c.spent > ceiling.amount:
		c.found.Broke(WithinGrant, "by entry %d, device %d had spent %d more than it was granted", e.Seq, c.device, c.spent-ceiling.amount)
	case e.At > ceiling.until+clockSlack:
		c.found.Broke(RefusesExpired, "device %d accepted entry %d at %v, though its grant expired by %v", c.device, e.Seq, e.At, ceiling.until)
	}
}

func (c *conduct) release(e record.Event) {
	c.released, c.kept = e.Request, c.spent+e.Amount
	for request, b := range c.ceilings {
		if request <= c.released {
			b.amount = min(b.amount, c.kept)
			c.ceilings[request] = b
		}
	}
}

func (c *conduct) answered(e record.Event) bool {
	terms := c.history.expected.terms
	if e.Ahead > terms.ClockSkew+clockSlack {
		c.found.Broke(NoEarlyReclaim, "the committee's time at height %d was %v ahead, which expires grants early", e.Height, e.Ahead)
	}
	at := c.logAt(e)
	if at == nil {
		return false // the history lacks this standing, which has been reported
	}
	most := max(c.ceilings[e.Request].amount, at.spent+e.Amount)
	if e.Request <= c.released {
		most = min(most, c.kept)
	}
	c.ceilings[e.Request] = c.ceilingFor(e, most)
	c.answers = append(c.answers, e)
	if e.Advice > 0 {
		// The device may obey the advice to give credit back, even if the action is then cut off. As in done, it counts from the answer's tip.
		c.floor.amount = min(c.floor.amount, e.Amount-e.Advice-(c.spent-at.spent))
	}
	return true
}

// logAt returns the device's log as of an answer's tip.
func (c *conduct) logAt(answer record.Event) *tally {
	return c.history.atStanding[c.log.standingAt(answer.Height, answer.Seq).index]
}

// done sets the floor by the least generous answer that could have ended the action.
func (c *conduct) done(e record.Event) {
	certified := false
	for _, a := range c.answers {
		if a.Seq < e.Seq || c.surrendering && a.Amount > 0 {
			continue
		}
		asked := c.asked.made[a.Request].earliest
		left := bound{amount: a.Amount - a.Advice, until: asked + c.history.expected.terms.GrantLifetime, since: asked}
		left.amount -= c.spent - c.logAt(a).spent
		if certified {
			left = bound{amount: min(left.amount, c.floor.amount), until: min(left.until, c.floor.until), since: min(left.since, c.floor.since)}
		}
		c.floor, certified = left, true
	}
	if !certified {
		c.found.Broke(Certified, "at %v, device %d took its log as confirmed up to entry %d, with no 2f+1 votes for that", e.At, c.device, e.Seq)
	}
	if c.surrendering {
		c.floor = bound{}
	}
}
