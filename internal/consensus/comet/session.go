package comet

import (
	"encoding/hex"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cometbft/cometbft/p2p"
	"github.com/cosmos/gogoproto/proto"
	"golang.org/x/time/rate"

	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/platform/codec"
)

// A session shows one link to CometBFT as a peer. CometBFT tracks what it has sent to a peer and sends
// nothing twice, so a session that cannot take a message ends, and the next one starts afresh.
type session struct {
	notAService

	link      *peer.Link
	allowance *rate.Limiter // for what CometBFT sends
	values    sync.Map
	height    atomic.Int64 // that the peer last said it was at
	round     atomic.Int32 // likewise

	mu     sync.Mutex
	queued [][]byte
}

// An envelope is one of CometBFT's messages, after the byte that names its channel.
func encodeEnvelope(channel byte, message proto.Message) []byte {
	data, _ := proto.Marshal(message.(p2p.Wrapper).Wrap()) // CometBFT's own messages always encode.
	return append([]byte{channel}, data...)
}

func (s *session) queue(envelopes ...[]byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.queued = append(s.queued, envelopes...)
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
	s.queue(envelope)
	s.flush()
	return s.IsRunning()
}

func (s *session) TrySend(e p2p.Envelope) bool { return s.Send(e) }
func (s *session) ID() p2p.ID                  { return p2p.ID(hex.EncodeToString(s.link.Peer[:])) }
func (s *session) String() string              { return s.link.Peer.String() }
func (s *session) IsRunning() bool             { return s.link.Err() == nil }
func (s *session) Set(key string, value any)   { s.values.Store(key, value) }

func (s *session) Get(key string) any {
	value, _ := s.values.Load(key)
	return value
}
