package comet

import (
	"encoding/hex"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	"github.com/cosmos/gogoproto/proto"
	"golang.org/x/time/rate"

	"ferrowmere.coop/tallyline/internal/consensus/wake"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/internal/tempo"
)

// A session shows one link to CometBFT as a peer. CometBFT tracks what it has sent to a peer and sends
// nothing twice, so a session that cannot take a message ends, and the next one starts afresh.
//
// Every vote and proposal goes straight from its signer to every peer. CometBFT's gossip would have each peer pass them
// on too, so it is held back until the peer stalls, and is then free until the peer reaches the next height.
type session struct {
	notAService

	link      *peer.Link
	allowance *rate.Limiter // for what CometBFT sends
	values    sync.Map
	height    atomic.Int64 // that the peer last said it was at
	round     atomic.Int32 // likewise
	tempo     *tempo.Meter
	movedAt   atomic.Pointer[time.Time]     // when the peer last took a step or voted
	proposed  atomic.Pointer[turn]          // of the last proposal that it sent
	alarm     atomic.Pointer[chan struct{}] // closed, and replaced, when it stalls
	stalledAt atomic.Int64                  // the last height at which it stalled

	handing sync.Mutex // held while CometBFT is given the peer's messages
	early   []earlyMessage

	mu       sync.Mutex
	queued   [][]byte
	queuedAt time.Time // of the first of those
}

// An envelope is one of CometBFT's messages, after the byte that names its channel.
func encodeEnvelope(channel byte, message proto.Message) []byte {
	data, _ := proto.Marshal(message.(p2p.Wrapper).Wrap()) // CometBFT's own messages always encode.
	return append([]byte{channel}, data...)
}

func (s *session) queue(envelopes ...[]byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.queued) == 0 {
		s.queuedAt = time.Now()
	}
	s.queued = append(s.queued, envelopes...)
}

// flushOld sends what is queued if it has waited for chatterDelay. Otherwise it returns how much longer that is.
func (s *session) flushOld() (left time.Duration) {
	s.mu.Lock()
	if len(s.queued) > 0 {
		left = chatterDelay - time.Since(s.queuedAt)
	}
	s.mu.Unlock()
	if left <= 0 {
		s.flush()
	}
	return left
}

func (s *session) flush() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for batch := range slices.Chunk(s.queued, maxEnvelopes) {
		if !s.link.Send(codec.Pack(batch)) {
			s.link.Close()
		}
	}
	s.queued = s.queued[:0]
}

// Send is called by the goroutines that CometBFT keeps for this peer. They would spin if it never
// waited: a liar can describe itself so that it always seems to lack a vote.
func (s *session) Send(e p2p.Envelope) bool {
	envelope := encodeEnvelope(e.ChannelID, e.Message)
	time.Sleep(s.allowance.ReserveN(time.Now(), len(envelope)+gossipCharge).Delay())
	if s.mayNeed(e) {
		s.queue(envelope)
		s.flush()
	}
	return s.IsRunning()
}

// stepsPerHeight is how many steps' time a peer has for one height. After that it has stalled, however much it says.
const stepsPerHeight = 4

// mayNeed waits until the peer has stalled, or has passed the height of some gossip, and reports whether it has stalled.
func (s *session) mayNeed(e p2p.Envelope) bool {
	height := dueAt(e).height
	if claim, ok := e.Message.(*cmtcons.VoteSetMaj23); ok {
		height = claim.Height
	}
	if height == 0 {
		return true
	}
	for began := time.Now(); s.height.Load() <= height; {
		patience, alarm := s.tempo.Limits().Mend, *s.alarm.Load()
		left := min(patience-time.Since(later(began, *s.movedAt.Load())), stepsPerHeight*patience-time.Since(began))
		if left <= 0 || s.stalledAt.Load() == height {
			s.stalled(height)
			return true
		}
		if !wake.Signal(alarm).WaitAtMost(s.link.Context(), min(left, patience/2)) {
			break
		}
	}
	return false
}

func (s *session) stalled(height int64) {
	if s.stalledAt.Swap(height) != height {
		close(*s.alarm.Swap(new(make(chan struct{}))))
	}
}

// stallIn returns the height at which some chatter shows its sender to be stalled, or 0. Such a node has prevotes that
// differ, or lacks a block that it knows to be decided.
func stallIn(chatter proto.Message) int64 {
	switch m := chatter.(type) {
	case *cmtcons.NewRoundStep:
		if m.Step == uint32(cstypes.RoundStepPrevoteWait) {
			return m.Height
		}
	case *cmtcons.NewValidBlock:
		if m.IsCommit {
			return m.Height
		}
	}
	return 0
}

func (s *session) moved() { s.movedAt.Store(new(time.Now())) }

func (s *session) TrySend(e p2p.Envelope) bool { return s.Send(e) }
func (s *session) ID() p2p.ID                  { return p2p.ID(hex.EncodeToString(s.link.Peer[:])) }
func (s *session) String() string              { return s.link.Peer.String() }
func (s *session) IsRunning() bool             { return s.link.Err() == nil }
func (s *session) Set(key string, value any)   { s.values.Store(key, value) }

func (s *session) Get(key string) any {
	value, _ := s.values.Load(key)
	return value
}
