package peer

import (
	"context"
	"crypto/tls"
	"net"
	"net/netip"
	"time"

	"ferrowmere.coop/tallyline/internal/platform/door"
	"ferrowmere.coop/tallyline/internal/platform/pin"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
)

// maxHandshakes bounds the callers at each of two doors who have not yet proved who they are.
const maxHandshakes = 256

// A sighting keys the address at which a peer was last seen. There are two for each peer, since its calls may come from
// another address than the one at which it answers.
type sighting struct {
	peer    ID
	inbound bool
}

// listen accepts connections through two doors, each with its own limit on handshakes. One is only for the addresses at
// which peers have proved their keys, so that strangers cannot crowd peers out, however many addresses and however much
// bandwidth they have.
func (m *Mesh) listen() {
	doors := map[bool]*door.Door{true: door.ForHandshakes(maxHandshakes), false: door.ForHandshakes(maxHandshakes)}
	for m.ctx.Err() == nil {
		raw, err := m.listener.Accept()
		if err != nil {
			throttle.Sleep(m.ctx, 50*time.Millisecond) // Out of file descriptors, or closing.
		} else if conn := doors[m.hasSeenAt(door.AddressOf(raw))].Admit(raw); conn != nil {
			m.running.Go(func() { m.answer(conn) })
		}
	}
}

func (m *Mesh) hasSeenAt(address netip.Addr) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, seen := range m.sightings {
		if seen == address {
			return true
		}
	}
	return false
}

func (m *Mesh) answer(conn *door.Conn) {
	defer conn.Close()
	began := time.Now()
	ctx, cancel := context.WithTimeout(m.ctx, MaxTrip+maxSilence)
	defer cancel()
	conn.ExpectGreeting()
	secure := tls.Server(&timedConn{Conn: conn}, m.tls)
	if from, err := greet(ctx, secure); err == nil {
		conn.Leave()
		conn.Trust()
		m.admit(secure, from, time.Since(began))
	}
}

// awaitTurn paces handshakes. It comes after the caller's greeting, and before any work on it.
func awaitTurn(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	return nil, untimed(hello.Conn).(*door.Conn).AwaitTurn()
}

// socket returns what is beneath a link's TLS, and beneath the door that it came through.
func socket(conn *tls.Conn) net.Conn {
	beneath := untimed(conn.NetConn())
	if entered, ok := beneath.(*door.Conn); ok {
		return entered.Conn
	}
	return beneath
}

// greet learns who is calling, and about what.
func greet(ctx context.Context, conn *tls.Conn) (route, error) {
	defer context.AfterFunc(ctx, func() { conn.NetConn().Close() })()
	if err := conn.Handshake(); err != nil {
		return route{}, err
	}
	key := pin.PeerKey(conn.ConnectionState())
	if key == nil {
		return route{}, pin.ErrWrongKey
	}
	topic, err := readGreeting(conn)
	return route{ID(key), topic}, err
}
