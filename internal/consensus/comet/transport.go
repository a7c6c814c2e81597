package comet

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	cmtconsensus "github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/cosmos/gogoproto/proto"
	"golang.org/x/time/rate"

	"ferrowmere.coop/tallyline/internal/consensus/wake"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/internal/tempo"
)

const (
	redialAfter = 100 * time.Millisecond

	// CometBFT tells every peer of every step it takes. Such chatter waits this long for a message that matters, to
	// share its write.
	chatterDelay = 80 * time.Millisecond

	// Every vote and block part passes through CometBFT's one goroutine, so a peer is held to about
	// ten times what an honest one sends. The unit is a byte.
	gossipPerSecond = 2 << 20
	gossipCharge    = 1 << 10 // for checking a signature

	maxEnvelopeBytes = 2 * int(types.BlockPartSizeBytes)
	maxEnvelopes     = 256 // in one message

	// clockChannel is the one channel that is not CometBFT's. It carries the sender's time, in Unix milliseconds.
	clockChannel = 1
)

// The transport carries CometBFT's gossip over the node's own links, in place of CometBFT's
// network stack: a node has one port for its peers, and reconnects within moments.
type transport struct {
	notAService

	mesh       *peer.Mesh
	topic      peer.Topic
	reactor    *cmtconsensus.Reactor
	filter     *filter
	clock      *clock
	observe    func(from peer.ID, message proto.Message)
	allowances map[peer.ID]*rate.Limiter
	chatter    wake.Signal
	awaitRoom  func(context.Context) // in CometBFT's queue
	lost       func(peer.ID)         // is told when a peer is left with no session
	tempo      *tempo.Meter
	turn       atomic.Pointer[turn] // that CometBFT is at
	turned     wake.Signal

	mu       sync.Mutex
	sessions map[peer.ID]*session
	yielding map[peer.ID]*peer.Link // the last that this node dialled to each lower key
}

func newTransport(mesh *peer.Mesh, topic peer.Topic, peers []peer.ID, reactor *cmtconsensus.Reactor, filter *filter, clock *clock, observe func(peer.ID, proto.Message)) *transport {
	b := &transport{
		mesh: mesh, topic: topic, reactor: reactor, filter: filter, clock: clock, observe: observe,
		allowances: map[peer.ID]*rate.Limiter{}, chatter: wake.NewSignal(), turned: wake.NewSignal(),
		sessions: map[peer.ID]*session{}, yielding: map[peer.ID]*peer.Link{},
	}
	for _, id := range peers {
		b.allowances[id] = newGossipAllowance()
	}
	reactor.SetSwitch(b)
	return b
}

func newGossipAllowance() *rate.Limiter { return rate.NewLimiter(gossipPerSecond, gossipPerSecond/4) }

// run keeps a session with each peer until ctx ends.
func (b *transport) run(ctx context.Context) {
	b.mesh.Accept(b.topic, func(link *peer.Link) { b.serve(ctx, link) })
	defer b.mesh.Accept(b.topic, nil)
	for id := range b.allowances {
		go b.connect(ctx, id)
	}
	go b.handEarly(ctx)
	for b.chatter.Wait(ctx) {
		for left := chatterDelay; left > 0 && wake.Sleep(ctx, left); {
			left = 0
			b.each(func(s *session) { left = max(left, s.flushOld()) })
		}
	}
}

// connect dials a peer whenever there is no session with it. Either end may dial, but the one with the lower key tries
// first. On a slow network both do, and each link could displace the other at one end for ever. So the node with the
// higher key closes its own link when the other's comes through.
func (b *transport) connect(ctx context.Context, id peer.ID) {
	self, pause := b.mesh.Self(), redialAfter
	yields := string(self[:]) > string(id[:])
	if yields {
		pause *= 8
		wake.Sleep(ctx, pause)
	}
	for ; ctx.Err() == nil; wake.Sleep(ctx, pause+rand.N(pause)) {
		if b.session(id) != nil {
			continue
		}
		link := b.mesh.Dial(id, b.topic)
		if yields {
			b.mu.Lock()
			b.yielding[id] = link
			b.mu.Unlock()
		}
		b.serve(ctx, link)
	}
}

// serve runs a session until its link ends. The two ends first exchange an empty message, so that a
// dial that leads nowhere displaces no working session.
func (b *transport) serve(ctx context.Context, link *peer.Link) {
	defer link.Close()
	if b.allowances[link.Peer] == nil || !link.Send([]byte{}) {
		return
	}
	if _, err := link.Receive(ctx); err != nil {
		return
	}
	s := &session{link: link, allowance: newGossipAllowance(), tempo: b.tempo}
	s.moved()
	s.alarm.Store(new(make(chan struct{})))
	s.proposed.Store(new(turn))
	s.queue(b.timeNow())
	b.add(s)
	defer b.remove(s)
	for {
		message, err := link.Receive(ctx)
		envelopes, malformed := codec.Unpack(message, maxEnvelopes)
		if err != nil || malformed != nil || len(envelopes) == 0 {
			return
		}
		for _, envelope := range envelopes {
			if link.Err() != nil || b.dispatch(ctx, s, envelope) != nil {
				return
			}
		}
	}
}

func (b *transport) add(s *session) {
	b.reactor.InitPeer(s)
	b.mu.Lock()
	if old := b.sessions[s.link.Peer]; old != nil {
		old.link.Close()
	}
	if own := b.yielding[s.link.Peer]; own != nil && own != s.link {
		own.Close()
	}
	b.sessions[s.link.Peer] = s
	b.mu.Unlock()
	b.reactor.AddPeer(s)
}

func (b *transport) remove(s *session) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.sessions[s.link.Peer] == s {
		delete(b.sessions, s.link.Peer)
		b.lost(s.link.Peer)
	}
}

func (b *transport) session(id peer.ID) *session {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.sessions[id]
}

func (b *transport) connected() (count int) {
	b.each(func(*session) { count++ })
	return count
}

func (b *transport) each(visit func(*session)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, s := range b.sessions {
		visit(s)
	}
}

// dispatch gives CometBFT one message from a peer.
func (b *transport) dispatch(ctx context.Context, from *session, envelope []byte) (err error) {
	defer func() { // CometBFT's reactor counts on its network stack to survive this.
		if cause := recover(); cause != nil {
			err = fmt.Errorf("a message made the engine panic: %v", cause)
		}
	}()
	if len(envelope) == 0 || len(envelope) > maxEnvelopeBytes {
		return errors.New("a message is empty or too large")
	}
	channel, charge := envelope[0], len(envelope)
	if channel != cmtconsensus.StateChannel {
		charge += gossipCharge
	}
	if err := b.allowances[from.link.Peer].WaitN(ctx, charge); err != nil {
		return err
	}
	if channel == clockChannel && len(envelope) == 1+8 {
		b.clock.heard(from.link.Peer, time.UnixMilli(int64(binary.BigEndian.Uint64(envelope[1:]))))
		return nil
	}
	var wrapped cmtcons.Message
	if err := decodeUnpadded(&wrapped, envelope[1:]); err != nil {
		return err
	}
	message, err := wrapped.Unwrap()
	if err != nil {
		return err
	}
	if err := b.filter.checkFrom(from.link.Peer, message); err != nil {
		return err
	}
	if m, ok := message.(*cmtcons.Proposal); ok {
		from.proposed.Store(&turn{m.Proposal.Height, m.Proposal.Round})
	}
	b.observe(from.link.Peer, message)
	if height := stallIn(message); height > 0 {
		defer from.stalled(height) // once the message has been noted
	}
	switch m := message.(type) {
	case *cmtcons.NewRoundStep:
		return noteStep(from, m, b.filter.genesis.InitialHeight)
	case *cmtcons.Vote:
		if id, _ := nameOn(b.filter.genesis, m.Vote); id == from.link.Peer {
			from.moved()
		}
	}
	b.hand(from, p2p.Envelope{Src: from, ChannelID: channel, Message: message}, len(envelope))
	return nil
}

// pushVote sends this node's vote to everyone at once. Left to itself, CometBFT would wait for its
// next poll, and for word that the peer has reached the same round.
func (b *transport) pushVote(vote *cmtproto.Vote) {
	envelope := encodeEnvelope(cmtconsensus.VoteChannel, &cmtcons.Vote{Vote: vote})
	if vote.Type == cmtproto.PrevoteType {
		b.push(b.timeNow(), envelope)
	} else {
		b.push(envelope)
	}
}

func (b *transport) timeNow() []byte {
	return binary.BigEndian.AppendUint64([]byte{clockChannel}, uint64(b.clock.told().UnixMilli()))
}

func (b *transport) pushProposal(proposal *types.Proposal, parts *types.PartSet) {
	envelopes := [][]byte{encodeEnvelope(cmtconsensus.DataChannel, &cmtcons.Proposal{Proposal: *proposal.ToProto()})}
	for i := range int(parts.Total()) {
		if part, err := parts.GetPart(i).ToProto(); err == nil {
			message := &cmtcons.BlockPart{Height: proposal.Height, Round: proposal.Round, Part: *part}
			envelopes = append(envelopes, encodeEnvelope(cmtconsensus.DataChannel, message))
		}
	}
	b.push(envelopes...)
}

func (b *transport) push(envelopes ...[]byte) {
	b.each(func(s *session) {
		s.queue(envelopes...)
		s.flush()
	})
}

// BroadcastAsync is how CometBFT sends its chatter. Word of each vote that it has seen is dropped: that would only spare
// this node a second copy, once it has stalled.
func (b *transport) BroadcastAsync(e p2p.Envelope) {
	if _, ok := e.Message.(*cmtcons.HasVote); ok {
		return
	}
	envelope := encodeEnvelope(e.ChannelID, e.Message)
	if stallIn(e.Message) > 0 {
		b.push(envelope)
		return
	}
	if step, ok := e.Message.(*cmtcons.NewRoundStep); ok && step.Step == uint32(cstypes.RoundStepNewHeight) {
		now := b.timeNow() // A node that lags may not prevote for many heights.
		b.each(func(s *session) { s.queue(now) })
	}
	b.each(func(s *session) { s.queue(envelope) })
	b.chatter.Raise()
}

func (b *transport) TryBroadcast(e p2p.Envelope)        { b.BroadcastAsync(e) }
func (b *transport) StopPeerForError(p p2p.Peer, _ any) { p.(*session).link.Close() }

// Peers is asked only in order to rank them, which a fixed committee has no use for.
func (b *transport) Peers() p2p.IPeerSet { return noPeers }

var noPeers = p2p.NewPeerSet()
