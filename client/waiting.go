package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/protocol"
)

// This file is how a device waits to be told when to read. It has one rule: the device stays for as long as its node shows
// fresh notices, in which f+1 nodes sign that they are keeping readers waiting. Without them it asks one node after another,
// and reads if they are gone, or refuse it. Notices say nothing of its own account, so within longestStay it moves on in any case.
// A device with many receipts reads then, unless refills are waiting. Others add no read to a long line. See journal/a-second-opinion.md.
// A device that waits only for its turn has yet to hear something, such as a bar, so it reads within 70 s whatever it is shown.

const (
	// LongestCall keeps a call to wait shorter than the minute after which proxies and some browsers give up.
	LongestCall = 50 * time.Second
	// Notices keep a device waiting for the end of a rush for firstTerm, and for longer as the rush goes on. longestTerm leaves
	// time for the nodes to clear their lines, and for the device to get past liars, within two minutes of that end.
	firstTerm, longestTerm = 20 * time.Second, 70 * time.Second
	// reviewAfter is how soon after a read a device may be woken for its grant, or for only some of its receipts.
	reviewAfter = 40 * time.Second
	// leastTerm is how long a device waits for its turn before it wants notices, however quick its refill was. That grows to longestTurn.
	leastTerm, longestTurn = 1500 * time.Millisecond, 10 * time.Second
	// waitGrace is how long after that a device keeps a call open, at most. It is also the age at which notices prove nothing.
	waitGrace = 10 * time.Second
	// longestStay is how long a device goes by nodes' bare word that there is no news for it. SECURITY.md promises 110 s.
	longestStay, leavingGrace = 102 * time.Second, 2 * time.Second
	// briefTurn is how long a vendor waits for its turn at each of its first f nodes.
	briefTurn = 3 * time.Second
	// A device that has no seat stays away for between leastAway and briefAway, or for longer if its node says so.
	leastAway, briefAway = 4 * time.Second, 6 * time.Second
	// moveWithin spreads out the devices of a node that has died.
	moveWithin = 12 * time.Second
	// Once more than f nodes in a row have not answered, a device's calls begin up to longestQueued apart, and it stays in a node's queue
	// meanwhile. The payees of a rush jam the doors together, so if their rests grew, they would all be away when the nodes had room again.
	longestQueued = 25 * time.Second
	// After longJam the calls are up to longestJammed apart. So those who wait add
	// little to a long jam, and one that has only lost its signal is back within longestStay.
	longJam, longestJammed = 2 * time.Minute, 90 * time.Second
)

var errNoNotices = errors.New("the node has not shown that others keep readers waiting too")

// A waiting is a device's place in a node's lobby, over many calls.
type waiting struct {
	id     device.Identity
	until  Until
	node   protocol.Node
	failed bool // that node has let it down, so it asks another

	came     time.Time            // when it came to that node, or last read
	liars    int                  // how many nodes in a row it must get past within longestStay
	hops     int                  // how many more nodes it leaves after one call
	left     []protocol.PublicKey // the nodes that it has left, the latest last
	failures int                  // how many have failed it in a row,
	failing  time.Time            // since when,
	misses   int                  // and how many more of those were silent or hung up than refused it
	span     time.Duration        // in a jam, how long it gives its next call, and any rest after that

	term    time.Duration // how long a notice is believed
	trusted time.Time     // until when it believes its node
	began   time.Time     // when it began to wait for its turn, or for the refill before that
	latest  time.Time     // when it stops waiting for what it does now

	// These are for UntilCalm.
	few          []protocol.SpendID // all the receipts that it waits for, or none
	balance      *protocol.Amount   // at its last refill, if that won a grant
	stoppedSince protocol.Time
	payers       payerCount

	proved   time.Time // when it was last shown notices
	laden    bool      // they said that commands are waiting
	inRush   bool      // by the node's word
	seatless bool      // likewise
}

// stand waits until a node tells the device to read, and reports whether one has.
func (c *Client) stand(ctx context.Context, w *waiting) (told bool) {
	for ctx.Err() == nil {
		if w.isOver() && w.until == UntilCalm {
			w.latest, w.began = time.Now().Add(c.between(firstTerm, LongestCall)), time.Now()
			w.waitForTurn()
		}
		if w.failed = w.failed || !time.Now().Before(w.trusted); w.until == UntilTurn && (w.failed || w.isOver()) {
			return false
		} else if w.failed && c.Roster().Committee().Rules < 2 { // Its nodes give no notices.
			_ = sleepUntil(ctx, w.trusted)
			return false
		}
		began, ends, call := time.Now(), w.callEnds(), c.waitAtNode
		moves := w.failed || ends.After(w.leaves()) || w.seatless && time.Until(w.leaves()) < LongestCall
		if moves && !w.failed && w.until == UntilCalm && w.payers.areMany() && !w.laden {
			return false // A read keeps its connection, and leaves few receipts for the rush's end, when everybody reads at once.
		} else if moves {
			call = c.waitElsewhere
		}
		advice, err := call(ctx, w)
		refusal, refused := errors.AsType[*protocol.Error](err)
		switch {
		case err != nil && w.until == UntilTurn:
			return false
		case err != nil && moves:
			rest, hopeless := c.beLetDown(w, !refused && c.wasTurnedAway(err, time.Since(began)))
			if ends = earlier(time.Now().Add(rest), w.latest); hopeless {
				return false
			}
		case refused && refusal.Code == protocol.Busy: // as after a large till's read
			ends = earlier(ends, time.Now().Add(max(refusal.RetryAfter, leastTerm)))
		case err != nil && (w.seatless || !w.inRush): // It had just sat down, and the node has taken the seat back.
			w.failed, ends = true, earlier(ends, time.Now().Add(c.between(0, leastAway)))
		case err != nil: // A node that dies lets all its devices go at once.
			w.failed, ends = true, earlier(ends, time.Now().Add(c.between(0, moveWithin)))
		case advice.Word == ReadNow:
			return true
		case advice.Word != NotYet:
			ends = c.stayAway(w, advice)
		case w.hops > 0: // A liar can keep it in line for as long as others are busy.
			w.hops, w.came = w.hops-1, time.Now().Add(-longestStay)
		}
		_ = sleepUntil(ctx, ends) // An honest NotYet has taken that long already.
	}
	return false
}

// awaitIdle waits until the node has served all who have receipts to ask about. It needs no notices, since it is soon over anyway.
func (c *Client) awaitIdle(ctx context.Context, w *waiting) {
	for !w.isOver() {
		ends := w.callEnds()
		if advice, _ := c.waitAtNode(ctx, w); advice.Word == ReadNow || sleepUntil(ctx, ends) != nil {
			return
		}
	}
}

// awaitTurn waits at the node that has just refilled the device. It fails only if the device's turn has provably yet to come.
func (c *Client) awaitTurn(ctx context.Context, r Request) error {
	w := &waiting{id: device.Identity{Key: r.key, Account: r.Query.Account}, node: c.Served(), began: r.began, latest: time.Now().Add(longestInLine)}
	if w.came = time.Now(); r.vendor && c.Roster().Committee().Rules >= 2 {
		w.hops = c.Roster().Committee().F()
	}
	ctx, done := context.WithCancel(ctx)
	defer done()
	go func() { // The wait is bounded, and is no failure to answer, so it must not use up a caller's patience.
		for ; ctx.Err() == nil; _ = sleepUntil(ctx, time.Now().Add(firstBackoff)) {
			progressed(ctx)
		}
	}()
	if w.waitForTurn(); !c.stand(ctx, w) && w.isOver() && time.Since(w.proved) < briefAway {
		return ErrGaveUp
	}
	return nil
}

// waitForTurn has the device wait for nothing more than that. It believes its node
// for up to twice as long as it has waited so far, so a liar can stretch a real wait only in proportion.
func (w *waiting) waitForTurn() {
	w.until, w.term = UntilTurn, min(max(2*time.Since(w.began), leastTerm), longestTurn)
	w.trusted = time.Now().Add(w.term)
}

func (w *waiting) isOver() bool { return !time.Now().Before(w.latest) }

// leaves returns when the device's stay at its node is over.
func (w *waiting) leaves() time.Time {
	return w.came.Add(longestStay / time.Duration(max(w.liars, 1)))
}

func (w *waiting) callEnds() time.Time {
	lasts := LongestCall
	if w.failed { // The next node must show at once why the device should wait.
		lasts = 0
	} else if w.hops > 0 {
		lasts = briefTurn
	}
	return earlier(earlier(w.trusted, time.Now().Add(lasts)), w.latest)
}

// waitAtNode makes one call to the device's node.
func (c *Client) waitAtNode(ctx context.Context, w *waiting) (Advice, error) {
	lasts := max(time.Until(earlier(w.callEnds(), w.leaves())), 0) // The last node may have used up the term, and its grace too.
	ctx, hangUp := context.WithDeadline(ctx, earlier(time.Now().Add(lasts+min(w.term, waitGrace)), w.leaves().Add(leavingGrace)))
	defer hangUp()
	advice, err := c.askToWait(ctx, w, lasts)
	if err != nil || w.until == UntilIdle {
		return advice, err
	}
	notice, err := c.proofIn(advice, w.until)
	if err != nil && w.failed && advice.Word != ReadNow {
		return advice, err
	}
	w.failed, w.failures, w.misses, w.span = false, 0, 0, 0
	c.keepTo(w.node)
	c.heed(w, advice, notice)
	return advice, nil
}

// waitElsewhere makes that call to another node. The device goes round them all before it comes back to any.
func (c *Client) waitElsewhere(ctx context.Context, w *waiting) (Advice, error) {
	committee := c.Roster().Committee()
	w.left = append(w.left, w.node.Key)
	w.left = w.left[max(len(w.left)+1-len(committee.Nodes), 0):]
	for _, i := range c.rank(committee) {
		if w.node = committee.Nodes[i]; !slices.Contains(w.left, w.node.Key) {
			break
		}
	}
	w.came = time.Now()
	connecting, giveUp := context.WithTimeout(ctx, min(max(w.span, waitGrace), longestQueued))
	defer giveUp()
	if _, err := c.transport.Connect(connecting, w.node); err != nil {
		return Advice{}, err
	}
	return c.waitAtNode(ctx, w)
}

// beLetDown notes that one more node has failed the device, and says how long to rest before
// the next. A node that missed the call seemed to be there. It is hopeless if most are gone, or refuse.
func (c *Client) beLetDown(w *waiting, missed bool) (rest time.Duration, hopeless bool) {
	committee := c.Roster().Committee()
	if w.failures == 0 {
		w.failing = w.came
	}
	if w.failed, w.failures = true, w.failures+1; !missed {
		w.misses = max(w.misses-1, 0)
	} else if w.misses = min(w.misses, committee.F()) + 1; w.misses > committee.F() {
		rest = max(w.span, leastAway) - time.Since(w.came)
		if w.span = c.between(waitGrace, longestQueued); time.Since(w.failing) > longJam {
			w.span = c.between(longestJammed*3/5, longestJammed)
		}
		return max(rest, 0), false
	}
	return c.between(0, leastTerm), w.misses == 0 && w.failures >= len(committee.Nodes)
}

func (c *Client) askToWait(ctx context.Context, w *waiting, lasts time.Duration) (Advice, error) {
	wait, q := Wait{Until: w.until, For: lasts, Plain: c.Roster().Committee().Rules < 3}, protocol.Query{Kind: protocol.QueryUpdate, Account: w.id.Account, Node: w.node.Key, Time: c.ledgerTime()}
	if w.until == UntilCalm {
		if w.payers.areMany() && time.Since(w.payers.at) < time.Second {
			wait.Came, wait.Awaited = uint32(w.payers.came), uint32(w.payers.waiting)
		}
		if q.Spends = w.few; w.balance != nil && time.Since(w.payers.at) >= reviewAfter {
			q.Device, wait.Balance = w.id.Device, *w.balance
		}
	}
	wait.Query = protocol.SignQuery(c.Roster().Ledger, w.id.Key, q)
	return c.transport.Wait(ctx, w.node, wait)
}

// proofIn returns what the notices in some advice agree on, if they are fresh and are a reason to go on waiting.
func (c *Client) proofIn(advice Advice, until Until) (protocol.Notice, error) {
	notice, err := c.Roster().VerifyNotices(advice.Notices)
	if err != nil || notice.Time < c.ledgerTime().Add(-protocol.PeriodOf(waitGrace)) || until == UntilTurn && !notice.Busy {
		return protocol.Notice{}, errNoNotices
	}
	return notice, nil
}

// heed takes in a node's advice, and the notice that it proved, if any.
func (c *Client) heed(w *waiting, advice Advice, notice protocol.Notice) {
	if w.inRush, w.seatless = advice.RushFor > 0, advice.Word == NoSeat; notice.Time == 0 {
		return
	}
	switch w.proved, w.laden = time.Now(), notice.Laden; {
	case w.until == UntilTurn:
		w.waitForTurn()
	case notice.Stopped >= w.stoppedSince: // Members can fake a rush, so a till hears who is barred all the same.
		w.latest = time.Now()
	default:
		age := max(protocol.Period(c.ledgerTime()-notice.Time).Std(), 0)
		w.term = TermOf(notice)
		if w.trusted = time.Now().Add(w.term - age); notice.Full && w.seatless { // Each of its calls costs a handshake.
			w.trusted = time.Now().Add(LongestRushWait - age)
		}
	}
}

// TermOf returns how long a notice keeps a device waiting for the end of a rush.
func TermOf(n protocol.Notice) time.Duration {
	if n.Full {
		return longestTerm
	}
	lasted := protocol.Period(min(max(n.Time-n.Began, 0), protocol.Time(protocol.PeriodOf(time.Hour))))
	return min(firstTerm+lasted.Std()/8, longestTerm)
}

// stayAway returns when a device that has no seat should ask again.
func (c *Client) stayAway(w *waiting, advice Advice) time.Time {
	back := earlier(time.Now().Add(max(c.between(leastAway, briefAway), advice.StayAway)), earlier(w.latest, w.leaves()))
	if lastCall := w.trusted.Add(-w.term / 10); time.Until(lastCall) > 0 {
		return earlier(back, lastCall)
	}
	return earlier(w.trusted, w.leaves())
}

func (c *Client) between(least, most time.Duration) time.Duration {
	return least + time.Duration(c.options.Random(int64(most-least)))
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
