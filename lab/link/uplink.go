package link

import (
	"bytes"
	"context"
	"io"
	"time"
)

const (
	// packetOverhead is the Ethernet, IP and TCP headers of a packet, and its half of an acknowledgement.
	packetOverhead = 100
	// TCP sends more and more until the modem's buffer overflows, so each busy connection keeps up to this
	// many bursts of packets waiting there: 256 KiB, which at 50 Mbit/s takes 45 ms.
	burstSize, burstsQueued = 8 << 10, 32
)

// An Uplink is a node's one line to the others. Like a modem, it has a single first-come queue, so a vote
// waits behind whatever the node's other connections have sent before it. A nil Uplink has no limit.
type Uplink struct{ direction }

// NewUplink returns an uplink of the given rate, or nil for a rate of zero.
func NewUplink(mbits float64) *Uplink {
	if mbits <= 0 {
		return nil
	}
	return &Uplink{direction{Shape: Shape{Kbits: 1000 * mbits}}}
}

// pass returns what r gives, as it comes out at the far end of the uplink.
func (u *Uplink) pass(ctx context.Context, r io.Reader) io.Reader {
	if u == nil {
		return r
	}
	queue := make(chan queued, burstsQueued)
	go func() {
		for buf := make([]byte, burstSize); ; {
			n, err := r.Read(buf)
			size := n + packetOverhead*((n+packetSize-1)/packetSize)
			select {
			case queue <- queued{bytes.Clone(buf[:n]), err, u.book(time.Now(), size)}:
			case <-ctx.Done():
				return
			}
			if err != nil {
				return
			}
		}
	}()
	return &queueReader{ctx, queue}
}

type queued struct {
	data []byte
	err  error
	sent time.Time
}

// A queueReader must be given room for a whole burst.
type queueReader struct {
	ctx   context.Context
	queue <-chan queued
}

func (r *queueReader) Read(into []byte) (int, error) {
	select {
	case q := <-r.queue:
		if sleepUntil(r.ctx, q.sent, nil) {
			return copy(into, q.data), q.err
		}
	case <-r.ctx.Done():
	}
	return 0, r.ctx.Err()
}
