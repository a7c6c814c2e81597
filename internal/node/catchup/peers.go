package catchup

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/protocol"
)

// callTimeout is for a call with a small reply. On a new link that takes three round trips, and giving up closes the link,
// so each time that it runs out the next call has as long again, up to maxExtensions times.
const (
	callTimeout   = 5 * time.Second
	maxExtensions = int32(3 * peer.MaxTrip / callTimeout)
)

// Peers asks a node's peers for what it has missed.
type Peers struct {
	// AskMirrors, if set, says when to ask the node's mirrors too. At other times a node does not depend on them.
	AskMirrors func() bool

	newsEvery uint64 // blocks
	newsPause time.Duration

	mesh  *peer.Mesh
	lies  func(from peer.ID)
	speed speeds
	// line is the most bytes a second at which a large reply has come. No liar can make that more than it is.
	line                       atomic.Int64
	historyGauge, excerptGauge gauge
	// spansArrived counts the bytes of all replies that bring spans.
	spansArrived atomic.Int64
	// spoilers has the peers whose share of a span has proved false.
	spoilers sync.Map
	// givenUp counts the fetches that were given up on slow peers, since the node last caught up.
	givenUp atomic.Int32
	// These count the times that askAll ran out of time, since it last heard enough. Each question has its own links, and
	// so its own count.
	digestExtensions, rivalExtensions, offerExtensions, manifestExtensions, excerptExtensions atomic.Int32
}

// NewPeers asks over mesh, and tells lies of each reply that no honest peer could have given.
func NewPeers(mesh *peer.Mesh, lies func(from peer.ID)) *Peers {
	return &Peers{mesh: mesh, lies: lies, newsEvery: NewsEvery, newsPause: shortestPause}
}

// blame reports a reply that failed its check, unless an honest peer's could have.
func (p *Peers) blame(from peer.ID, err error) {
	if !errors.Is(err, ErrNoneHas) && !errors.Is(err, ErrOffChain) && protocol.CodeOf(err) != protocol.NewerVersion {
		p.lies(from)
	}
}

// Blocks fetches one or more encoded blocks from a height on, each of which f+1 nodes of a committee agree on. It
// is for mending a hole in the archive, where there is no outcome to chain from.
func (p *Peers) Blocks(ctx context.Context, committee *protocol.Committee, height uint64) ([][]byte, error) {
	digests := p.digests(ctx, committee, height)
	if len(digests) == 0 {
		return nil, errors.New("too few peers have the same copy of the block")
	}
	return hedged(ctx, p, committee, request[[][]byte]{
		topic: TopicBlock, args: []uint64{height, uint64(len(digests))},
		check: func(parts [][]byte) ([][]byte, int, error) {
			good, bytes := 0, 0
			for ; good < min(len(parts), len(digests)) && protocol.HashOf(parts[good]) == digests[good]; good++ {
				bytes += len(parts[good])
			}
			if good == 0 {
				return nil, 0, ErrNoneHas // It may be one that a recovery left out.
			}
			return parts[:good], bytes, unlessShort(good, bytes, good == len(digests))
		},
	})
}

// digests returns the hashes of the blocks from a height on, as far as f+1 nodes agree on each. They need not be
// the same nodes for each. A liar may answer first with a short list, so the others get a moment to lengthen it.
func (p *Peers) digests(ctx context.Context, committee *protocol.Committee, height uint64) (agreed []protocol.Hash) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type copyAt struct {
		index  int
		digest protocol.Hash
	}
	copies, vouched, lengths := map[copyAt]int{}, map[int]protocol.Hash{}, map[int]int{}
	malformed := func(digest []byte) bool { return len(digest) != len(protocol.Hash{}) }
	for from, reply := range p.askAll(ctx, &p.digestExtensions, TopicDigest, height) {
		if len(reply) > mendBlocks || slices.ContainsFunc(reply, malformed) || committee.Index(protocol.PublicKey(from)) < 0 {
			continue
		}
		for i, digest := range reply {
			c := copyAt{i, protocol.Hash(digest)}
			if copies[c]++; copies[c] > committee.F() {
				vouched[i] = c.digest
			}
		}
		for digest, ok := vouched[len(agreed)]; ok; digest, ok = vouched[len(agreed)] {
			agreed = append(agreed, digest)
		}
		if lengths[len(reply)]++; len(agreed) == 0 {
			continue
		} else if lengths[len(agreed)] > committee.F() { // An honest node's list ends here too.
			break
		}
		p.digestExtensions.Store(0)
		defer time.AfterFunc(hedgeAfter, cancel).Stop()
	}
	return agreed
}

// BlockOf fetches one encoded block from one peer. Nothing vouches for it.
func (p *Peers) BlockOf(ctx context.Context, id peer.ID, height uint64) ([]byte, error) {
	reply := p.ask(ctx, id, TopicBlock, height, 1)
	if len(reply.parts) != 1 {
		return nil, cmp.Or(reply.err, errMalformed)
	}
	return reply.parts[0], nil
}

// askAll calls every peer at once, and yields the replies as they come.
func (p *Peers) askAll(ctx context.Context, extended *atomic.Int32, topic peer.Topic, args ...uint64) func(func(peer.ID, [][]byte) bool) {
	return func(yield func(peer.ID, [][]byte) bool) {
		extensions := extended.Load()
		ctx, cancel := context.WithTimeout(ctx, callTimeout*time.Duration(1+extensions))
		defer cancel()
		peers := p.mesh.Peers()
		replies := make(chan reply, len(peers))
		for _, id := range peers {
			go func() { replies <- p.ask(ctx, id, topic, args...) }()
		}
		for range peers {
			if r := <-replies; r.err == nil && !yield(r.from, r.parts) {
				extended.Store(0)
				return
			}
		}
		if errors.Is(ctx.Err(), context.DeadlineExceeded) {
			extended.Store(min(extensions+1, maxExtensions))
		}
	}
}

type reply struct {
	from  peer.ID
	parts [][]byte
	err   error
}

func (p *Peers) ask(ctx context.Context, id peer.ID, topic peer.Topic, args ...uint64) reply {
	parts, err := call(ctx, p.mesh, id, topic, args)
	if errors.Is(err, errMalformed) {
		p.lies(id)
	}
	return reply{id, parts, err}
}
