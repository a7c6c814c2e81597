package client

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"ferrowmere.coop/tallyline/protocol"
)

// This file is what a device knows of its own line: how many bytes one step of a long job should move. The
// first guess comes from a handshake. It doubles while steps are quick, and halves when one is cut off. See journal/thin-lines.md.

const (
	// A step is from LeastStep to MostStep bytes. The first is at least firstStep, which holds all but the longest logs.
	LeastStep, firstStep, MostStep = 2 << 10, 8 << 10, 1 << 20
	// A step should last three handshakes, so that its round trip adds little, but within these bounds.
	shortestStep, longestStep = 3 * time.Second, 15 * time.Second
	// A step that is cut off within briefestCut would have fared no better had it been shorter.
	briefestCut = 500 * time.Millisecond

	// handshakeBytes is how much can be moved, at worst, in the time that a handshake takes.
	handshakeBytes = 2400
	// A handshake that is quicker than quickHandshake is nearly all round trips, so four times as much can be.
	quickHandshake = 200 * time.Millisecond
	// slowestByte is the time for a byte on the slowest line that is served, of 8 kbit/s.
	slowestByte = time.Millisecond
)

// ErrResize says that a request was planned for a better line than the device has. Plan it again, for the new Step.
var ErrResize error = protocol.Errorf(protocol.Unavailable, "the request is too long for this connection")

// A line is the estimate. The zero value takes the line to be good.
type line struct {
	mu            sync.Mutex
	handshake     time.Duration // the one that the estimate began from
	step          int
	used, dropped atomic.Int64 // the Unix times at which a call was last sent, and last cut off
}

func (c *Client) line() *line { return &c.options.Experience.line }

func since(unix *atomic.Int64) time.Duration { return time.Since(time.Unix(unix.Load(), 0)).Abs() }

// lately and lineDrops report whether the line has cut a call off in the last minute.
func (l *line) lately() bool      { return since(&l.dropped) < time.Minute }
func (c *Client) lineDrops() bool { return c.line().lately() }

// usualHandshake is how long connecting takes on this line, or 0. A client that was told nothing has only its own
// handshakes to go by, which may have been slow for a crowd. It takes them for the line's once that has cut a call.
func (c *Client) usualHandshake() time.Duration {
	l := c.line()
	l.mu.Lock()
	defer l.mu.Unlock()
	if c.options.Handshake == 0 && l.lately() {
		return min(l.handshake, slowestHandshake)
	}
	return min(c.options.Handshake, slowestHandshake)
}

// lineIsThin reports whether handshakes would hold one another up, so that nodes should be tried one at a time.
func (c *Client) lineIsThin() bool { return c.usualHandshake() > shortestStep }

// Step returns how many bytes a request or its answer should carry, if the caller can choose.
func (c *Client) Step() int {
	l := c.line()
	l.mu.Lock()
	defer l.mu.Unlock()
	return cmp.Or(l.step, MostStep)
}

// step is Client.Step, as of the exchange's last answer.
func (x *exchange) step() int { return cmp.Or(x.last.Step, MostStep) }

type sizedKey struct{}

// Sized returns a context for a question that is planned to move so many bytes, which must be no more than Step. If the line
// proves too poor for that, the question fails with ErrResize. So it never does for LeastStep or less.
func Sized(ctx context.Context, bytes int) context.Context {
	return context.WithValue(ctx, sizedKey{}, bytes)
}

// isBulky reports whether a kind of query has pages that can run to megabytes.
func isBulky(kind protocol.QueryKind) bool {
	switch kind {
	case protocol.QueryStatement, protocol.QueryJournal, protocol.QueryReport, protocol.QueryAccounts,
		protocol.QueryBalances, protocol.QueryPastBalances, protocol.QueryInbox, protocol.QueryProof:
		return true
	}
	return false
}

// outgrows reports whether a question was planned for a good deal more than a step is now.
func (c *Client) outgrows(ctx context.Context) bool { return plannedFor(ctx) > c.Step()*5/4 }

// plannedFor returns what was given to Sized, or 0.
func plannedFor(ctx context.Context) int {
	planned, _ := ctx.Value(sizedKey{}).(int)
	return planned
}

// timeFor returns the longest that some bytes can take, on a line that has just carried a handshake.
func timeFor(bytes int, handshake time.Duration) time.Duration {
	if handshake < quickHandshake {
		handshake /= 4
	}
	return min(handshake*time.Duration(bytes)/handshakeBytes, slowestByte*time.Duration(bytes))
}

func stepTimeFor(handshake time.Duration) time.Duration {
	return min(max(3*handshake, shortestStep), longestStep)
}

// seenTime is a generous time for some bytes, by the steps that the line has carried.
func (l *line) seenTime(bytes int) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return stepTimeFor(l.handshake) * 3 / 2 * time.Duration(bytes) / time.Duration(max(l.step, 1))
}

// shook starts the estimate afresh if a handshake shows another line than before. The first may have
// waited in a node's queue, so the best that the device has timed counts instead, unless that is 0.
// On a line that drops, what the cuts have taught is kept, and a slow handshake has probably waited for signal.
func (l *line) shook(handshake, best time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.used.Store(time.Now().Unix()); l.lately() {
		l.handshake = min(l.handshake, handshake)
		return
	} else if l.step != 0 && handshake <= 2*l.handshake+quickHandshake/2 && l.handshake <= 2*handshake+quickHandshake/2 {
		return
	}
	if l.handshake = handshake; l.step == 0 && best > 0 {
		handshake = min(handshake, best)
	}
	l.step = max(firstStep, int(MostStep*stepTimeFor(l.handshake)/max(timeFor(MostStep, handshake), stepTimeFor(l.handshake))))
}

// carried takes in a call that was answered. A slow one leaves the step as it is, since the node may have been the cause.
func (l *line) carried(bytes int, took time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	aim := stepTimeFor(l.handshake)
	if l.lately() { // The shorter a step, the less of a spell is lost with it.
		aim /= 3
	}
	l.step = min(max(l.step, int(time.Duration(bytes)*aim/max(took, aim/2))), MostStep)
}

// cut takes in a call that broke off while it was moving so many bytes, unless a shorter one would have fared no better.
func (l *line) cut(bytes int, took time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if bytes > LeastStep && took >= briefestCut {
		l.step = max(LeastStep, min(l.step, bytes)/2)
		l.dropped.Store(time.Now().Unix())
	}
}
