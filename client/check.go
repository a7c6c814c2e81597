package client

import (
	"context"
	"encoding/json"
	"sync"
	"sync/atomic"
	"time"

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
)

type hasteKey struct{}

// InHaste returns a context for a member who is waiting at a counter. Each read then goes to f more nodes from the start, so that no bad ones can delay it.
func InHaste(ctx context.Context) context.Context { return context.WithValue(ctx, hasteKey{}, true) }

func inHaste(ctx context.Context) bool { return ctx.Value(hasteKey{}) != nil }

// Waits limit a check.
type Waits struct {
	Quiet  time.Duration // for the first sign of any node
	Answer time.Duration // for each answer
}

// Check runs the reads that come before a payment, and gives them the Current outcome. It reports whether the device has signal, even if it fails.
// Checks take turns, since a node answers only so many of an account's reads in a second. One whose turn does not come has the signal of those ahead.
func (c *Client) Check(ctx context.Context, w Waits, reads func(context.Context, *Client, protocol.Outcome) error) (signal bool, err error) {
	waiting, cancel := Patiently(ctx, 2*w.Answer)
	defer cancel()
	release, inTurn := c.asking.take(waiting)
	defer release()
	if !inTurn {
		return c.hadSignal.Load(), waiting.Err()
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
		now, err := own.current(first, &signs)
		signal = err == nil || signs.count() > own.Roster().Committee().F()
		if c.hadSignal.Store(signal); err != nil {
			return err
		}
		return reads(ctx, own, now)
	})
	return signal, err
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
