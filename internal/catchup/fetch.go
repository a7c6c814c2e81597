package catchup

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/protocol"
)

const (
	// hedgeAfter is how long a peer has before the next is asked as well.
	hedgeAfter = 500 * time.Millisecond
	// fetchTimeout lets the largest span come at 1 Mbit/s.
	fetchTimeout = 2 * time.Minute
	// patience is how long f silent peers are waited for once all others have nothing.
	patience = time.Second
)

var (
	// ErrNoSpan means that no peer has shown certified blocks from that height.
	ErrNoSpan = errors.New("no peer has certified blocks from that height")
	// ErrOffChain means that f+1 peers, so an honest one among them, showed
	// certified blocks that do not follow the node's own last outcome.
	ErrOffChain = errors.New("the certified blocks do not follow this node's last outcome")
)

// A Span is consecutive blocks that a verified certificate vouches for.
type Span struct {
	Blocks      []*protocol.Block
	Certificate *protocol.Certificate // of the last
}

// All yields the blocks, as an archive would.
func (s *Span) All(yield func(*protocol.Block, error) bool) {
	for _, block := range s.Blocks {
		if !yield(block, nil) {
			return
		}
	}
}

// Fetch gets the blocks that follow a height, whose outcome has the hash
// previous. It asks the fastest peer first, and the next if that one is slow or lies.
func (p *Peers) Fetch(ctx context.Context, roster *protocol.Roster, height uint64, previous protocol.Hash) (*Span, error) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	committee := roster.Committee()
	unasked := p.speed.fastestFirst(p.mesh.Peers())
	attempts := make(chan attempt, len(unasked))
	offChain, empty := 0, 0
	for waiting := 0; waiting > 0 || len(unasked) > 0; {
		var timer <-chan time.Time
		if len(unasked) > 0 {
			go func(id peer.ID) { attempts <- p.try(ctx, id, roster, height, previous) }(unasked[0])
			unasked, waiting, timer = unasked[1:], waiting+1, time.After(hedgeAfter)
		} else if waiting <= committee.F() && empty > committee.F() {
			timer = time.After(patience)
		}
		select {
		case a := <-attempts:
			waiting--
			switch {
			case a.err == nil:
				return a.span, nil
			case errors.Is(a.err, ErrNoSpan):
				empty++
			case errors.Is(a.err, ErrOffChain) && committee.Index(protocol.PublicKey(a.from)) >= 0:
				if offChain++; offChain > committee.F() {
					return nil, ErrOffChain
				}
			}
		case <-timer:
			if len(unasked) == 0 && waiting <= committee.F() && empty > committee.F() {
				return nil, ErrNoSpan
			}
		}
	}
	return nil, ErrNoSpan
}

type attempt struct {
	from peer.ID
	span *Span
	err  error
}

func (p *Peers) try(ctx context.Context, id peer.ID, roster *protocol.Roster, height uint64, previous protocol.Hash) attempt {
	start := time.Now()
	p.speed.set(id, 0)
	r := p.ask(ctx, id, TopicSpan, height+1)
	if r.err != nil {
		return attempt{id, nil, r.err}
	}
	span, err := checkSpan(roster, previous, r.parts)
	switch {
	case err == nil:
		p.speed.set(id, float64(len(span.Blocks))/time.Since(start).Seconds())
	case !errors.Is(err, ErrNoSpan) && protocol.CodeOf(err) != protocol.UnknownCommittee:
		p.lies()
	}
	return attempt{id, span, err}
}

// checkSpan decodes a reply, and checks that it leads from previous to a certificate.
func checkSpan(roster *protocol.Roster, previous protocol.Hash, parts [][]byte) (*Span, error) {
	if len(parts) < 2 {
		return nil, ErrNoSpan
	}
	certificate, err := protocol.DecodeCertificate(parts[0])
	if err == nil {
		err = roster.VerifyCertificate(certificate)
	}
	if err != nil {
		return nil, err
	}
	span := &Span{Certificate: certificate}
	for _, raw := range parts[1:] {
		block, err := protocol.DecodeBlock(raw)
		if err != nil {
			return nil, err
		}
		outcome := block.Outcome(roster.Ledger, previous)
		span.Blocks, previous = append(span.Blocks, block), outcome.Hash(roster.Ledger)
	}
	if previous != certificate.Outcome.Hash(roster.Ledger) {
		return nil, ErrOffChain
	}
	return span, nil
}

// speeds remembers how many blocks a second each peer last served. A peer that
// drips out true blocks just before the hedge thus soon stops being asked.
type speeds struct {
	mu   sync.Mutex
	last map[peer.ID]float64
}

func (s *speeds) set(id peer.ID, speed float64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.last == nil {
		s.last = map[peer.ID]float64{}
	}
	s.last[id] = speed
}

// fastestFirst sorts peers. Those never asked come first, so each gets a try.
func (s *speeds) fastestFirst(peers []peer.ID) []peer.ID {
	s.mu.Lock()
	defer s.mu.Unlock()
	speed := func(id peer.ID) float64 {
		if last, ok := s.last[id]; ok {
			return last
		}
		return math.Inf(1)
	}
	rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	slices.SortStableFunc(peers, func(a, b peer.ID) int { return cmp.Compare(speed(b), speed(a)) })
	return peers
}
