package client

import (
	"context"
	"errors"
	"time"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/protocol"
)

// This file is how a device waits to be told when to read. It has one rule: the device stays for as long as its node shows
// fresh notices, in which f+1 nodes sign that they are keeping readers waiting. Without them it asks another node, and
// it reads unasked only if no node will say anything. So a liar cannot hold a device long, and the line after a rush sends nobody in.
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
	// A device that has no seat asks again this long after its last payer could have come, or a quarter of that once the rush is over.
	soonestAfterRush, latestAfterRush = 16 * time.Second, 23 * time.Second
)

var errNoNotices = errors.New("the node has not shown that others keep readers waiting too")

// A waiting is a device's place in a node's lobby, over many calls.
type waiting struct {
	id     device.Identity
	until  Until
	node   protocol.Node
	failed bool // that node has let it down, so it asks another

	term    time.Duration // how long a notice is believed
	trusted time.Time     // until when it believes its node
	began   time.Time     // when it began to wait for its turn, or for the refill before that
	latest  time.Time     // when it stops waiting for what it does now

	// These are for UntilCalm.
	few          []protocol.SpendID // all the receipts that it waits for, or none
	balance      *protocol.Amount   // at its last refill, if that won a grant
	stoppedSince protocol.Time
	payers       payerCount

	proved    time.Time // when it was last shown notices
	rushBegan time.Time // by the node's word, or zero
}

// stand waits until a node tells the device to read, and reports whether one has.
func (c *Client) stand(ctx context.Context, w *waiting) (told bool) {
	for ctx.Err() == nil {
		if w.isOver() && w.until == UntilCalm {
			w.latest, w.began = time.Now().Add(c.between(firstTerm, LongestCall)), time.Now()
			w.waitForTurn()
		}
		ends, call := w.callEnds(), c.waitAtNode
		if w.failed = w.failed || !time.Now().Before(w.trusted); w.until == UntilTurn && (w.failed || w.isOver()) {
			return false
		} else if w.failed && c.Roster().Committee().Rules < 2 { // Its nodes give no notices.
			_ = sleepUntil(ctx, w.trusted)
			return false
		} else if w.failed {
			c.shun(w.node)
			ends, call = time.Now(), c.findNode
		}
		advice, err := call(ctx, w)
		refusal, refused := errors.AsType[*protocol.Error](err)
		switch {
		case err != nil && (w.failed || w.until == UntilTurn):
			return false
		case refused && refusal.Code == protocol.Busy: // as after a large till's read
			ends = earlier(ends, time.Now().Add(max(refusal.RetryAfter, leastTerm)))
		case err != nil: // A node that dies lets all its devices go at once.
			w.failed, ends = true, earlier(ends, time.Now().Add(c.between(0, latestAfterRush)))
		case advice.Word == ReadNow:
			return true
		case advice.Word != NotYet:
			ends = c.stayAway(w, advice)
		}
		_ = sleepUntil(ctx, ends) // An honest NotYet has taken that long already.
	}
	return false
}

// awaitTurn waits at the node that has just refilled the device. It fails only if the device's turn has provably yet to come.
func (c *Client) awaitTurn(ctx context.Context, r Request) error {
	w := &waiting{id: device.Identity{Key: r.key, Account: r.Query.Account}, node: c.Served(), began: r.began, latest: time.Now().Add(longestInLine)}
	ctx, done := context.WithCancel(ctx)
	defer done()
	go func() { // The wait is bounded, and is no failure to answer, so it must not use up a caller's patience.
		for ; ctx.Err() == nil; _ = sleepUntil(ctx, time.Now().Add(firstBackoff)) {
			progressed(ctx)
		}
	}()
	if w.waitForTurn(); !c.stand(ctx, w) && w.isOver() && time.Since(w.proved) < latestAfterRush/4 {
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

func (w *waiting) callEnds() time.Time {
	return earlier(earlier(w.trusted, time.Now().Add(LongestCall)), w.latest)
}

// waitAtNode makes one call to the device's node.
func (c *Client) waitAtNode(ctx context.Context, w *waiting) (Advice, error) {
	ends := w.callEnds()
	ctx, hangUp := context.WithDeadline(ctx, ends.Add(min(w.term, waitGrace)))
	defer hangUp()
	advice, err := c.askToWait(ctx, *w, w.node, time.Until(ends))
	if err == nil {
		notice, _ := c.proofIn(advice, w.until)
		c.heed(w, advice, notice)
	}
	return advice, err
}

// findNode moves the device to a node that tells it to read, or shows why it should not.
func (c *Client) findNode(ctx context.Context, w *waiting) (Advice, error) {
	type word struct {
		Advice
		notice protocol.Notice
	}
	ctx, giveUp := context.WithTimeout(ctx, rushPatience)
	defer giveUp()
	asking := *w // A call may outlast the question.
	found, err := ask(ctx, c, question[word]{proven: true, work: readAllowance, call: func(ctx context.Context, node protocol.Node) (said word, _ string, err error) {
		if said.Advice, err = c.askToWait(ctx, asking, node, 0); err == nil && said.Word != ReadNow {
			said.notice, err = c.proofIn(said.Advice, asking.until)
		}
		return said, "", err
	}})
	if err == nil {
		w.node, w.failed = c.Served(), false
		c.heed(w, found.Advice, found.notice)
	}
	return found.Advice, err
}

func (c *Client) askToWait(ctx context.Context, w waiting, node protocol.Node, lasts time.Duration) (Advice, error) {
	wait, q := Wait{Until: w.until, For: lasts}, protocol.Query{Kind: protocol.QueryUpdate, Account: w.id.Account, Node: node.Key, Time: c.ledgerTime()}
	if w.until == UntilCalm {
		if q.Spends = w.few; w.balance != nil && time.Since(w.payers.at) >= reviewAfter {
			q.Device, wait.Balance = w.id.Device, *w.balance
		}
	}
	wait.Query = protocol.SignQuery(c.Roster().Ledger, w.id.Key, q)
	return c.transport.Wait(ctx, node, wait)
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
	if w.rushBegan = (time.Time{}); advice.RushFor > 0 {
		w.rushBegan = time.Now().Add(-advice.RushFor)
	}
	if notice.Time == 0 {
		return
	}
	switch w.proved = time.Now(); {
	case w.until == UntilTurn:
		w.waitForTurn()
	case notice.Stopped >= w.stoppedSince: // Members can fake a rush, so a till hears who is barred all the same.
		w.latest = time.Now()
	default:
		age := max(protocol.Period(c.ledgerTime()-notice.Time).Std(), 0)
		w.term = TermOf(notice)
		w.trusted = time.Now().Add(w.term - age)
	}
}

// TermOf returns how long a notice keeps a device waiting for the end of a rush.
func TermOf(n protocol.Notice) time.Duration {
	lasted := protocol.Period(min(max(n.Time-n.Began, 0), protocol.Time(protocol.PeriodOf(time.Hour))))
	return min(firstTerm+lasted.Std()/8, longestTerm)
}

// stayAway returns when a device that has no seat should ask again.
func (c *Client) stayAway(w *waiting, advice Advice) time.Time {
	away := c.between(soonestAfterRush, latestAfterRush)
	if w.until == UntilCalm && advice.RushFor > 0 {
		away += w.payers.untilLast(w.rushBegan)
	} else {
		away /= 4
	}
	back := earlier(time.Now().Add(max(away, advice.StayAway)), w.latest)
	if lastCall := w.trusted.Add(-w.term / 10); time.Until(lastCall) > 0 {
		return earlier(back, lastCall)
	}
	return w.trusted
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
