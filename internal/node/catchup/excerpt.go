package catchup

import (
	"bytes"
	"context"
	"time"

	"ferrowmere.coop/tallyline/protocol"
)

// Only a ledger can make postings, and it cannot run backward. So a node takes those from before its checkpoint as it
// takes a snapshot, on the word of f+1 nodes of the present committee.

// excerptBytes is two seconds of the least pace. Nodes must agree on it, so a change takes new topics.
const excerptBytes = 4 << 20

// excerptCost keeps one peer to a quarter of a core on each topic. An excerpt is dearer to read than its bytes of blocks are.
func excerptCost(bytes int, took time.Duration) time.Duration {
	return max(peerCost(bytes, took), 4*took)
}

// excerpt serves TopicExcerpt.
func (s *Server) excerpt(ctx context.Context, args []uint64) ([][]byte, error) {
	e, err := s.store.Excerpt(ctx, s.roster().Ledger, args[0], args[1], excerptBytes)
	paceReply(ctx, args[2])
	return [][]byte{e.Outcome[:], e.Postings}, err
}

// excerptDigest serves TopicExcerptDigest.
func (s *Server) excerptDigest(ctx context.Context, args []uint64) ([][]byte, error) {
	e, err := s.store.Excerpt(ctx, s.roster().Ledger, args[0], args[1], excerptBytes)
	digest := protocol.HashOf(e.Postings)
	return [][]byte{e.Outcome[:], digest[:]}, err
}

// Excerpt fetches the last postings that are at or below both a point and a number, as store.Prepend takes them.
// The pace is as for History. It fails with ErrNoneHas unless f+1 nodes of the committee have the same ones.
func (p *Peers) Excerpt(ctx context.Context, committee *protocol.Committee, at Point, upTo uint64, pace int64) ([]byte, error) {
	digest, ok := p.excerptDigest(ctx, committee, at, upTo)
	if !ok {
		return nil, ErrNoneHas
	}
	return hedged(ctx, p, committee, request[[]byte]{
		topic: TopicExcerpt, args: []uint64{at.Height, upTo, uint64(p.excerptGauge.lift(pace))}, goodRate: min(pace, leastPace) / 2,
		check: func(parts [][]byte) ([]byte, int, error) {
			if !isOf(at, parts) {
				return nil, 0, ErrNoneHas
			} else if protocol.HashOf(parts[1]) != digest {
				return nil, 0, errMalformed
			}
			return parts[1], len(parts[1]), nil
		},
	})
}

func (p *Peers) excerptDigest(ctx context.Context, committee *protocol.Committee, at Point, upTo uint64) (_ protocol.Hash, ok bool) {
	votes := map[protocol.Hash]int{}
	for from, reply := range p.askAll(ctx, &p.excerptExtensions, TopicExcerptDigest, at.Height, upTo) {
		if committee.Index(protocol.PublicKey(from)) < 0 || !isOf(at, reply) || len(reply[1]) != len(protocol.Hash{}) {
			continue
		}
		digest := protocol.Hash(reply[1])
		if votes[digest]++; votes[digest] > committee.F() {
			return digest, true
		}
	}
	return protocol.Hash{}, false
}

// isOf reports whether a reply is of the history that leads to a point. After an accepted loss, an honest node may have another.
func isOf(at Point, reply [][]byte) bool {
	return len(reply) == 2 && bytes.Equal(reply[0], at.Outcome[:])
}
