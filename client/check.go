package client

import (
	"context"
	"encoding/json"
	"sync"
	"sync/atomic"
	"time"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/protocol"
)

// This file is how a device puts a question before it pays. It must tell two failures apart. With no signal the payment goes
// ahead, and with signal it needs an answer. A device has signal if more than f nodes answer it at all, since one of those is honest.

const (
	// hastyPatience is how long a member at a counter waits for one node before others are called too.
	hastyPatience = 50 * time.Millisecond
	// firstLook is how soon a node is asked again for the certificate of a block that it has applied. Each wait is twice the last.
	firstLook = 10 * time.Millisecond
	// quorumOrFailure makes a thorough question wait for 2f+1 answers, unless every other node has failed.
	quorumOrFailure = endlessPatience - 1
	// A check was held up if its program did not run for half of Waits.Quiet, and for leastPause. It is made mostChecks times at most.
	leastPause, mostChecks = 350 * time.Millisecond, 4
)

// A Pool is a Transport that keeps connections open between calls.
type Pool interface {
	// HasIdle reports whether it has any that no call is using.
	HasIdle() bool
	// Close makes later calls connect afresh. Those that are under way go on.
	Close()
}

type hasteKey struct{}

// InHaste returns a context for a member who is waiting at a counter. Each read then goes to f more nodes from the start, so that no bad ones can delay it.
func InHaste(ctx context.Context) context.Context { return context.WithValue(ctx, hasteKey{}, true) }

func inHaste(ctx context.Context) bool { return ctx.Value(hasteKey{}) != nil }

// Waits limit a check.
type Waits struct {
	Quiet  time.Duration // for the first sign of any node
	Answer time.Duration // for each answer
}

// Check runs the reads that come before a payment, and gives them the Current outcome. If it fails, it reports whether that is because the device has no signal.
// Silence shows that only if the device has listened to its end, so a check that is called off finds nothing, and one that was held up is made again.
func (c *Client) Check(ctx context.Context, w Waits, reads func(context.Context, *Client, protocol.Outcome) error) (noSignal bool, err error) {
	for range mostChecks {
		longestPause := watchForPauses()
		signal, failure := c.checkOnce(ctx, w, reads)
		heldUp := longestPause() > max(w.Quiet/2, leastPause)
		if err = failure; err == nil || ctx.Err() != nil {
			break
		} else if !heldUp {
			return !signal, err
		}
	}
	return false, err
}

// checkOnce waits for its turn, since a node answers only so many of an account's reads in a second. One whose turn does not come has the signal of those ahead.
func (c *Client) checkOnce(ctx context.Context, w Waits, reads func(context.Context, *Client, protocol.Outcome) error) (signal bool, err error) {
	waiting, cancel := Patiently(ctx, 2*w.Answer)
	defer cancel()
	release, inTurn := c.asking.take(waiting)
	defer release()
	if !inTurn {
		return !c.hadNoSignal.Load(), waiting.Err()
	}
	err = c.IfSignal(WithProgress(ctx, func() { c.asking.progress(); progressed(ctx) }), func(ctx context.Context, own *Client) error {
		var signs signs
		first, giveUp := context.WithTimeout(ctx, w.Answer)
		defer giveUp()
		defer time.AfterFunc(w.Quiet, func() {
			if !signs.any.Load() {
				giveUp()
			}
		}).Stop()
		now, err := own.currentAfresh(first, &signs, w.Quiet/4)
		if signal = err == nil || signs.count() > own.Roster().Committee().F(); err != nil {
			return err
		}
		c.hadNoSignal.Store(false)
		return reads(ctx, own, now)
	})
	c.hadNoSignal.Store(!signal && ctx.Err() == nil)
	return signal, err
}

// watchForPauses returns a function that ends the watch, and gives the longest time for which the program did not run.
func watchForPauses() (longest func() time.Duration) {
	stop, found, last := make(chan struct{}), make(chan time.Duration), time.Now()
	go func() {
		var pause time.Duration
		for stopped := false; !stopped; {
			select {
			case <-stop:
				stopped = true
			case <-time.After(leastPause / 5):
			}
			now := time.Now()
			pause, last = max(pause, device.Elapsed(last, now)), now
		}
		found <- pause
	}()
	return func() time.Duration { close(stop); return <-found }
}

// currentAfresh is current. Connections that were kept open can die without a word, so if they are slow it asks on new ones as well.
func (c *Client) currentAfresh(ctx context.Context, signs *signs, slow time.Duration) (protocol.Outcome, error) {
	pool, ok := c.transport.(Pool)
	if !ok || !pool.HasIdle() {
		return c.current(ctx, signs)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ended := make(chan error, 2)
	look := func() {
		_, err := c.current(ctx, signs)
		ended <- err
	}
	go look()
	defer time.AfterFunc(slow, func() { pool.Close(); look() }).Stop()
	err := <-ended
	return c.Newest(), err
}

// signs are what one question has shown of the nodes.
type signs struct {
	any      atomic.Bool // one has answered, or has just shaken hands
	answered sync.Map    // by key
}

func (s *signs) count() (n int) {
	for range s.answered.Range {
		n++
	}
	return n
}

// Current returns a certified outcome that is as new as anything that had been confirmed to anyone when it was called. More than f honest nodes
// have applied such a block, so it is enough that 2f+1 have applied nothing beyond the outcome. Unlike Latest, it neither waits for a liar nor settles for less.
func (c *Client) Current(ctx context.Context) (protocol.Outcome, error) {
	return c.current(ctx, new(signs))
}

func (c *Client) current(ctx context.Context, signs *signs) (protocol.Outcome, error) {
	_, err := ask(ctx, c, question[struct{}]{
		thorough: quorumOrFailure,
		shook:    func() { signs.any.Store(true) },
		call: func(ctx context.Context, node protocol.Node) (none struct{}, _ string, _ error) {
			status, t, err := c.statusOf(ctx, node)
			if r := (reply[struct{}]{err: err}); err == nil || r.refusal() != nil {
				signs.any.Store(true)
				signs.answered.Store(node.Key, true)
			}
			var health struct{ Applied uint64 }
			_ = json.Unmarshal([]byte(status.Health), &health)
			for pause := firstLook; err == nil && c.witness(*t).Outcome.Height < health.Applied; pause = min(2*pause, firstBackoff) {
				select {
				case <-time.After(pause):
					_, t, err = c.statusOf(ctx, node)
				case <-ctx.Done():
					err = ctx.Err()
				}
			}
			return none, "", err
		},
	})
	return c.Newest(), err
}
