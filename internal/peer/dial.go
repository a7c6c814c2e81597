package peer

import (
	"context"
	"net"
	"os"
	"time"
)

const (
	// MaxTrip is the longest round trip over which a link can be opened.
	MaxTrip = 20 * time.Second
	// usualDial is how long a link waits for an address that has not proved slow.
	usualDial = 10 * time.Second
)

// TripTo is the round trip that the last dial of an address measured, or 0 if it failed. Whoever is there can make it longer.
func (m *Mesh) TripTo(address string) time.Duration {
	measured, _ := m.paths.Load(address)
	trip, _ := measured.(time.Duration)
	return trip
}

// dialSocket connects to an address. One that says nothing is usually cut off or out of date, so the link gives up after
// usualDial, and the next starts afresh. But the attempt goes on until MaxTrip, and if it is answered, the next link waits that long.
func (m *Mesh) dialSocket(ctx context.Context, address string) (net.Conn, error) {
	type result struct {
		conn net.Conn
		err  error
	}
	results, abandoned := make(chan result), make(chan struct{})
	defer close(abandoned)
	var giveUp <-chan time.Time
	if m.TripTo(address) <= usualDial/2 {
		giveUp = time.After(usualDial)
	}
	dialling, cancel := context.WithTimeout(m.ctx, MaxTrip)
	began := time.Now()
	go func() {
		defer cancel()
		conn, err := m.config.Network.Dial(dialling, address)
		if err == nil {
			m.paths.Store(address, time.Since(began))
		} else if dialling.Err() != context.Canceled {
			m.paths.Delete(address)
		}
		select {
		case results <- result{conn, err}:
		case <-abandoned:
			if err == nil {
				conn.Close()
			}
		}
	}()
	select {
	case r := <-results:
		return r.conn, r.err
	case <-giveUp:
		return nil, os.ErrDeadlineExceeded
	case <-ctx.Done():
		if time.Since(began) <= usualDial/2 { // Or else it goes on, so that the next caller knows to wait.
			cancel()
		}
		return nil, ctx.Err()
	}
}
