// Package peer connects the nodes of a committee to each other, over TLS in which both ends prove their keys.
//
// Everything travels on links, and each link carries one topic between two nodes. A topic that is
// flooded or slow therefore holds up nothing else, not even on a thin line (uplink.go). On top of links there are messages (Send, Handle),
// which may be lost, and calls (Call, Serve), which are answered or fail.
package peer

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ferrowmere.coop/tallyline/internal/platform/door"
	"ferrowmere.coop/tallyline/internal/platform/pin"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
)

const (
	maxLinksPerPeer = 24 // that the peer opened; one more closes its oldest
	// maxServing counts closed links too, for as long as their handlers still hold a message.
	maxServing = 2 * maxLinksPerPeer
	// shutFor is how long a failed dial counts against a peer. Links that matter are dialled again sooner than that.
	shutFor = 3 * maxSilence
)

// An ID is a node's public key.
type ID [ed25519.PublicKeySize]byte

func (id ID) String() string { return hex.EncodeToString(id[:4]) }

// A Topic names a conversation. Each package that talks to peers chooses its own.
type Topic string

// Config is what a Mesh needs.
type Config struct {
	Key    ed25519.PrivateKey
	Listen string // host:port
	// Network is nil for TCP.
	Network Network

	// Intercept, if set, sees each message on its way out, requests and replies included. It returns
	// what to send instead (nil for nothing) and how long to hold it. It must not change the original.
	// Like Opened, it is only for tests and liars, and nil in service (journal/liars.md).
	Intercept func(to ID, topic Topic, message []byte) ([]byte, time.Duration)
	// Opened, if set, is given each new link, so that a test can send on it. It must not call the mesh.
	Opened func(link *Link, topic Topic, inbound bool)
}

// A Network carries a mesh's connections, beneath their TLS. The simulation has one in memory.
type Network interface {
	Listen(address string) (net.Listener, error)
	Dial(ctx context.Context, address string) (net.Conn, error)
}

// tcp sends no keep-alives of its own; see keepalive.go.
type tcp struct{}

func (tcp) Listen(address string) (net.Listener, error) {
	return (&net.ListenConfig{KeepAlive: -1}).Listen(context.Background(), "tcp", address)
}

func (tcp) Dial(ctx context.Context, address string) (net.Conn, error) {
	return (&net.Dialer{KeepAlive: -1}).DialContext(ctx, "tcp", address)
}

// A Mesh is one node's links to all of its peers.
type Mesh struct {
	config   Config
	tls      *tls.Config
	listener net.Listener
	ctx      context.Context
	cancel   context.CancelFunc
	running  sync.WaitGroup
	uplink   *uplink

	committee atomic.Pointer[[]ID] // nil stands for all the peers
	linger    atomic.Int64         // see SetLinger
	paths     sync.Map             // by address; see TripTo

	mu        sync.Mutex
	addresses map[ID]string
	others    map[ID]string // where else a peer may be
	dials     map[ID]dialRecord
	sightings map[sighting]netip.Addr // the latest of each
	guests    map[ID]time.Time        // who else may connect, and until when
	acceptors map[Topic]func(*Link)
	links     []*Link // all that are open, oldest first
	serving   map[ID]int
	carrying  map[ID]int // links that are connected
	liveness  map[ID]*peerLiveness
	senders   map[route]*Link
	idle      map[route]*Link // kept from an earlier call
	spares    map[route]*Link // see KeepSpares

	mirrors      map[ID]string
	mirrorTopics []Topic
}

// A dialRecord is when a dial to a peer last connected, and when one that began after that last failed.
type dialRecord struct {
	connected, failed time.Time
	trip              time.Duration // of the last handshake, or 0 if a dial has failed since
}

type route struct {
	peer  ID
	topic Topic
}

// Listen opens the node's port. The mesh talks to nobody until SetPeers names them.
func Listen(config Config) (*Mesh, error) {
	secure, err := pin.Server(config.Key)
	if err != nil {
		return nil, err
	}
	secure.ClientAuth = tls.RequireAnyClientCert // The handshake proves the key; admit judges it.
	secure.GetConfigForClient, secure.VerifyPeerCertificate = awaitTurn, pin.OnlyEd25519
	secure.DynamicRecordSizingDisabled = true
	config.Network = cmp.Or[Network](config.Network, tcp{})
	listener, err := config.Network.Listen(config.Listen)
	if err != nil {
		return nil, fmt.Errorf("listening for peers: %w", err)
	}
	door.LimitQueue(listener)
	m := &Mesh{
		config: config, tls: secure, listener: listener,
		dials: map[ID]dialRecord{}, guests: map[ID]time.Time{}, acceptors: map[Topic]func(*Link){}, serving: map[ID]int{}, carrying: map[ID]int{},
		senders: map[route]*Link{}, idle: map[route]*Link{}, spares: map[route]*Link{}, sightings: map[sighting]netip.Addr{}, liveness: map[ID]*peerLiveness{},
	}
	m.ctx, m.cancel = context.WithCancel(context.Background())
	m.uplink = startUplink(m)
	m.running.Go(m.listen)
	return m, nil
}

// Close ends every link, and waits for the handlers to return.
func (m *Mesh) Close() {
	m.cancel()
	m.listener.Close()
	m.running.Wait()
}

// Self is this node's ID.
func (m *Mesh) Self() ID { return ID(m.config.Key.Public().(ed25519.PublicKey)) }

// Address is where the mesh listens.
func (m *Mesh) Address() string { return m.listener.Addr().String() }

// SetPeers says who may connect, and where to dial each. The node itself may be among them.
// Links to anyone else are closed, and invitations end.
func (m *Mesh) SetPeers(addresses map[ID]string) { m.SetPeersAndSeeds(addresses, nil) }

// SetPeersAndSeeds is SetPeers with a second list. Either may be out of date, so a peer that is in both is dialled at
// one address until that fails, and then at the other.
func (m *Mesh) SetPeersAndSeeds(addresses, seeds map[ID]string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.guests = map[ID]time.Time{}
	m.addresses, m.others = map[ID]string{}, maps.Clone(seeds)
	for id, address := range seeds {
		if id != m.Self() {
			m.addresses[id] = address
		}
	}
	for id, address := range addresses {
		if id != m.Self() {
			m.addresses[id] = address
		}
	}
	for _, link := range m.links {
		if _, ok := m.addresses[link.Peer]; !ok && !m.isMirror(link.Peer) {
			link.Close()
		}
	}
}

// SetCommittee names the peers of whom at most a third lie or are away. Only they are timed, to pace the uplink.
func (m *Mesh) SetCommittee(ids []ID) { m.committee.Store(&ids) }

// seatedPeers lists the peers that are in the committee.
func (m *Mesh) seatedPeers() []ID {
	seated := m.committee.Load()
	return slices.DeleteFunc(m.Peers(), func(id ID) bool { return seated != nil && !slices.Contains(*seated, id) })
}

// Invite lets a node that is not a peer connect for a while, or for longer if it may already. It is neither dialled nor broadcast to.
func (m *Mesh) Invite(id ID, duration time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if end := time.Now().Add(duration); end.After(m.guests[id]) {
		m.guests[id] = end
	}
}

// Invited reports whether a node's invitation still runs.
func (m *Mesh) Invited(id ID) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return time.Now().Before(m.guests[id])
}

// Peers lists the other nodes, in no particular order.
func (m *Mesh) Peers() []ID {
	m.mu.Lock()
	defer m.mu.Unlock()
	ids := make([]ID, 0, len(m.addresses))
	for id := range m.addresses {
		ids = append(ids, id)
	}
	return ids
}

// Accept has serve run for each link that a peer opens on topic; the link ends when serve returns.
// It ends the links that an earlier function was serving. With nil, the topic is refused.
func (m *Mesh) Accept(topic Topic, serve func(*Link)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.acceptors[topic] = serve
	for _, link := range m.links {
		if link.inbound && link.topic == topic {
			link.Close()
		}
	}
}

// showOut closes a guest's link once its invitation has ended, however often that is renewed first.
func (m *Mesh) showOut(link *Link) {
	for link.Err() == nil {
		m.mu.Lock()
		stay := time.Until(m.guests[link.Peer])
		_, known := m.addresses[link.Peer]
		m.mu.Unlock()
		if known {
			return
		} else if stay <= 0 {
			link.Close()
		}
		select {
		case <-time.After(stay):
		case <-link.ctx.Done():
		}
	}
}

// admit serves a link until it ends, if its peer and topic are welcome.
func (m *Mesh) admit(conn *tls.Conn, from route, trip time.Duration) {
	m.mu.Lock()
	_, known := m.addresses[from.peer]
	known = known || m.isMirror(from.peer) && slices.Contains(m.mirrorTopics, from.topic)
	serve := m.acceptors[from.topic]
	stay := time.Until(m.guests[from.peer])
	if !known && stay <= 0 || serve == nil || m.serving[from.peer] >= maxServing {
		m.mu.Unlock()
		return
	}
	others := slices.DeleteFunc(slices.Clone(m.links), func(l *Link) bool {
		return !l.inbound || l.Peer != from.peer || l.Err() != nil
	})
	if len(others) >= maxLinksPerPeer {
		others[0].Close()
	}
	link := m.newLink(from, true)
	m.serving[from.peer]++
	m.mu.Unlock()
	if !known {
		m.running.Go(func() { m.showOut(link) })
	}

	m.running.Go(func() {
		serve(link)
		link.Close()
		m.mu.Lock()
		defer m.mu.Unlock()
		m.serving[from.peer]--
	})
	m.carry(link, conn, trip)
	m.forget(link)
}

// carry runs a link whose two ends have proved their keys.
func (m *Mesh) carry(link *Link, conn *tls.Conn, trip time.Duration) {
	link.liveness.trip = trip
	link.liveness.peer.trips.note(trip)
	count := func(change int) {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.carrying[link.Peer] += change
		if change > 0 {
			m.sightings[sighting{link.Peer, link.inbound}] = door.AddressOf(conn)
			link.liveness.peer.heard.touch()
			link.liveness.peer.linked.touch()
		}
	}
	count(+1)
	defer count(-1)
	link.carry(conn)
}

// Reaches reports whether any link to a peer is connected, and this node can dial it: votes and bundles go only over
// links that their sender has opened. A link to a silent peer ends by itself.
func (m *Mesh) Reaches(id ID) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.carrying[id] > 0 && time.Since(m.dials[id].failed) > shutFor
}

// IsLinked reports whether any link to a peer is connected, whichever end has dialled it.
func (m *Mesh) IsLinked(id ID) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.carrying[id] > 0
}

// IsCalledBy reports whether a link stands that a peer has opened on topic.
func (m *Mesh) IsCalledBy(id ID, topic Topic) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.ContainsFunc(m.links, func(l *Link) bool {
		return l.inbound && l.Peer == id && l.topic == topic && l.Err() == nil
	})
}

// RoundTrip is how long the last handshake with a peer took, or 0 if it could not be dialled. The peer can make it longer.
func (m *Mesh) RoundTrip(id ID) time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.dials[id].trip
}

// dialled notes how a dial went, if it was to the peer's present address.
func (m *Mesh) dialled(id ID, address string, began time.Time, trip time.Duration, err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	switch {
	case address == "" || address != m.addresses[id]:
	case err == nil:
		m.dials[id] = dialRecord{connected: time.Now(), trip: trip}
	case !began.Before(m.dials[id].connected):
		m.dials[id] = dialRecord{connected: m.dials[id].connected, failed: time.Now()}
		if other := m.others[id]; other != "" {
			m.addresses[id], m.others[id] = other, address
		}
	}
}

// Dial opens a link. It returns at once: messages wait for the connection, and the link ends if there is none.
func (m *Mesh) Dial(to ID, topic Topic) *Link {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.dial(route{to, topic}, 0)
}

// dial is Dial after a pause, with the lock held.
func (m *Mesh) dial(to route, pause time.Duration) *Link {
	return m.dialAt(to, cmp.Or(m.addresses[to.peer], m.mirrors[to.peer]), pause)
}

func (m *Mesh) dialAt(to route, address string, pause time.Duration) *Link {
	link := m.newLink(to, false)
	go func() {
		defer m.forget(link)
		throttle.Sleep(link.ctx, pause)
		began := time.Now()
		conn, trip, err := m.connect(link.ctx, to, address)
		if link.ctx.Err() == nil {
			m.dialled(to.peer, address, began, trip, err)
		}
		if err != nil {
			link.end(err)
			return
		}
		m.carry(link, conn, trip)
	}()
	return link
}

// connect also says how long the handshake took, which is one round trip.
func (m *Mesh) connect(ctx context.Context, to route, address string) (*tls.Conn, time.Duration, error) {
	if address == "" {
		return nil, 0, errors.New("not a peer")
	}
	config := pin.Client(to.peer[:])
	config.Certificates = m.tls.Certificates
	config.DynamicRecordSizingDisabled = true
	began := time.Now()
	raw, err := m.dialSocket(ctx, address)
	if err != nil {
		return nil, 0, err
	}
	// A frozen peer's kernel still answers at once, so the handshake has longer only on a path that has proved slow.
	connected := time.Now()
	ctx, cancel := context.WithTimeout(ctx, connected.Sub(began)+maxSilence)
	defer cancel()
	conn := tls.Client(&timedConn{Conn: raw}, config)
	if err = conn.HandshakeContext(ctx); err == nil {
		err = writeGreeting(conn, to.topic)
	}
	if err != nil {
		raw.Close()
		return nil, 0, err
	}
	m.paths.Store(address, max(connected.Sub(began), time.Since(connected))) // A proxy answers a dial at once.
	return conn, time.Since(connected), nil
}

// newLink needs the lock held.
func (m *Mesh) newLink(to route, inbound bool) *Link {
	m.liveness[to.peer] = cmp.Or(m.liveness[to.peer], new(peerLiveness))
	link := &Link{
		Peer: to.peer, topic: to.topic, inbound: inbound, opened: time.Now(), intercept: m.config.Intercept,
		outgoing: make(chan *queuedMessage, maxQueuedMessages), incoming: make(chan []byte), drained: make(chan struct{}, 1),
		liveness: liveness{peer: m.liveness[to.peer], frames: make(chan byte, 1)}, uplink: m.uplink, echoes: make(chan uint32, maxNonces), nonces: make(chan nonce, maxNonces),
	}
	link.ctx, link.end = context.WithCancelCause(m.ctx)
	m.links = append(m.links, link)
	if m.config.Opened != nil {
		m.config.Opened(link, to.topic, inbound)
	}
	return link
}

func (m *Mesh) forget(link *Link) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.links = slices.DeleteFunc(m.links, func(l *Link) bool { return l == link })
}
