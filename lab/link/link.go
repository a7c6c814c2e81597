// Package link makes real TCP connections behave like slow, distant or broken
// ones: a device's radio, and the wires between nodes.
package link

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"
)

// packetSize is the most that crosses a capped link at once, so that a message
// arrives bit by bit and can be cut in the middle.
const packetSize = 1400

// Linux sends a SYN again after a second, and other packets after a round trip and at least this.
const synTimeout, leastTimeout = time.Second, 200 * time.Millisecond

// A Shape is what a link does to traffic.
type Shape struct {
	RTT   time.Duration
	Kbits float64 // each way; 0 for no cap
	Loss  float64 // the share of packets that are lost, each way
}

// A direction is one way over a link. All connections over the link share it.
type direction struct {
	Shape
	mu        sync.Mutex
	busyUntil time.Time
}

// arrival books a packet's turn on the link and says when it comes out at the far end.
func (l *direction) arrival(p packet) time.Time { return l.book(p.entered, len(p.data)).Add(l.RTT / 2) }

func (l *direction) loses() bool { return l.Loss > 0 && rand.Float64() < l.Loss }

// resending returns the time that TCP loses on a packet: usually none, and otherwise a timeout that doubles with each loss.
func (l *direction) resending(timeout time.Duration) (lost time.Duration) {
	for ; l.loses() && timeout < time.Minute; timeout *= 2 {
		lost += timeout
	}
	return lost
}

// book says when so many bytes, which entered the link at a time, will have left it.
func (l *direction) book(entered time.Time, size int) time.Time {
	if l.Kbits <= 0 {
		return entered
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if entered.After(l.busyUntil) {
		l.busyUntil = entered
	}
	l.busyUntil = l.busyUntil.Add(time.Duration(float64(size) * 8 / l.Kbits * float64(time.Millisecond)))
	return l.busyUntil
}

// A packet is bytes on their way, or the error that ended them.
type packet struct {
	data    []byte
	err     error
	entered time.Time
}

// sleepUntil waits for a time, or less if lifted is closed, and reports whether ctx is still live.
func sleepUntil(ctx context.Context, t time.Time, lifted <-chan struct{}) bool {
	if d := time.Until(t); d > 0 {
		timer := time.NewTimer(d)
		defer timer.Stop()
		select {
		case <-timer.C:
		case <-lifted:
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}
