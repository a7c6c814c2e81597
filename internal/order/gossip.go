package order

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cosmos/gogoproto/proto"

	"ferrowmere.coop/tallyline/internal/peer"
)

const redialAfter = 100 * time.Millisecond

// The switchboard carries CometBFT's gossip over the node's own links, in place of CometBFT's
// network stack: a node has one port for its peers, and reconnects within moments.
type switchboard struct {
	p2p.Switcher // the rest is for finding peers, which the charter names

	mesh     *peer.Mesh
	topic    peer.Topic
	log      log.Logger
	reactors []p2p.Reactor
	channels map[byte]channel
	observe  func(from peer.ID, message proto.Message) // sees each message before its reactor does

	mu       sync.Mutex
	sessions map[peer.ID]*session
}

type channel struct {
	p2p.ChannelDescriptor
	reactor p2p.Reactor
}

// A session is one link to a peer. CometBFT tracks what it has sent on it and sends nothing twice,
// so a session that cannot take a message ends, and the next one starts afresh.
type session struct {
	p2p.Peer // the rest describes CometBFT's own connections

	link   *peer.Link
	ended  chan struct{}
	values sync.Map
}

// connect keeps a session with one peer until ctx ends. Either end may dial; the one with the lower
// key does so first, so that they seldom both do.
func (b *switchboard) connect(ctx context.Context, id peer.ID) {
	self, pause := b.mesh.Self(), redialAfter
	if string(self[:]) > string(id[:]) {
		pause *= 8
		sleep(ctx, pause)
	}
	for ; ctx.Err() == nil; sleep(ctx, pause+rand.N(pause)) {
		if s := b.session(id); s != nil {
			signal(s.ended).wait(ctx)
			continue
		}
		b.serve(ctx, b.mesh.Dial(id, b.topic))
	}
}

// serve runs a session until its link ends. The two ends first exchange an empty message, so that a
// dial that leads nowhere displaces no working session.
func (b *switchboard) serve(ctx context.Context, link *peer.Link) {
	defer link.Close()
	link.Send([]byte{})
	if _, err := link.Receive(ctx); err != nil {
		return
	}
	s := &session{link: link, ended: make(chan struct{})}
	for _, reactor := range b.reactors {
		reactor.InitPeer(s)
	}
	b.add(s)
	defer b.remove(s)
	for {
		message, err := link.Receive(ctx)
		if err == nil {
			err = b.dispatch(s, message)
		}
		if err != nil {
			b.log.Error("session ended", "peer", link.Peer, "reason", err.Error())
			return
		}
	}
}

func (b *switchboard) add(s *session) {
	b.mu.Lock()
	if old := b.sessions[s.link.Peer]; old != nil {
		old.link.Close()
	}
	b.sessions[s.link.Peer] = s
	b.mu.Unlock()
	for _, reactor := range b.reactors {
		reactor.AddPeer(s)
	}
}

func (b *switchboard) remove(s *session) {
	close(s.ended)
	for _, reactor := range b.reactors {
		reactor.RemovePeer(s, nil)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.sessions[s.link.Peer] == s {
		delete(b.sessions, s.link.Peer)
	}
}

func (b *switchboard) session(id peer.ID) *session {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.sessions[id]
}

func (b *switchboard) connected() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return len(b.sessions)
}

// dispatch decodes a message, whose first byte is its channel, and gives it to that channel's reactor.
func (b *switchboard) dispatch(from *session, data []byte) (err error) {
	defer func() { // CometBFT's reactors count on their network stack to survive this.
		if cause := recover(); cause != nil {
			err = fmt.Errorf("a message made the engine panic: %v", cause)
		}
	}()
	if len(data) == 0 || len(data) > b.channels[data[0]].RecvMessageCapacity {
		return errors.New("a message fits no channel")
	}
	channel := b.channels[data[0]]
	wrapped := proto.Clone(channel.MessageType).(p2p.Unwrapper)
	if err := proto.Unmarshal(data[1:], wrapped); err != nil {
		return err
	}
	message, err := wrapped.Unwrap()
	if err != nil {
		return err
	}
	b.observe(from.link.Peer, message)
	channel.reactor.Receive(p2p.Envelope{Src: from, ChannelID: channel.ID, Message: message})
	return nil
}

func encodeEnvelope(e p2p.Envelope) []byte {
	data, _ := proto.Marshal(e.Message.(p2p.Wrapper).Wrap()) // CometBFT's own messages always encode.
	return append([]byte{e.ChannelID}, data...)
}

func (b *switchboard) BroadcastAsync(e p2p.Envelope) {
	message := encodeEnvelope(e)
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, s := range b.sessions {
		s.send(message)
	}
}

func (b *switchboard) TryBroadcast(e p2p.Envelope)        { b.BroadcastAsync(e) }
func (b *switchboard) StopPeerForError(p p2p.Peer, _ any) { p.(*session).link.Close() }

// Peers is asked only in order to rank them, which a fixed committee has no use for.
func (b *switchboard) Peers() p2p.IPeerSet { return p2p.NewPeerSet() }

func (s *session) send(message []byte) bool {
	sent := s.link.Send(message)
	if !sent {
		s.link.Close()
	}
	return sent
}

func (s *session) Send(e p2p.Envelope) bool    { return s.send(encodeEnvelope(e)) }
func (s *session) TrySend(e p2p.Envelope) bool { return s.Send(e) }
func (s *session) ID() p2p.ID                  { return p2p.ID(hex.EncodeToString(s.link.Peer[:])) }
func (s *session) String() string              { return s.link.Peer.String() }
func (s *session) IsRunning() bool             { return s.link.Err() == nil }
func (s *session) IsPersistent() bool          { return true }
func (s *session) Quit() <-chan struct{}       { return s.ended }
func (s *session) Set(key string, value any)   { s.values.Store(key, value) }

func (s *session) Get(key string) any {
	value, _ := s.values.Load(key)
	return value
}

func (b *switchboard) IsPeerUnconditional(p2p.ID) bool { return false }
