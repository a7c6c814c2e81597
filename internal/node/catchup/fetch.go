package catchup

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"

	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/protocol"
)

// ErrOffChain means that the certified blocks do not follow the node's own last outcome. That is proved either by f+1
// peers, of whom one is honest, or by following the hashes back from a certificate.
var ErrOffChain = errors.New("the certified blocks do not follow this node's last outcome")

// A Span is consecutive blocks that a verified certificate vouches for.
type Span struct {
	Blocks      []*protocol.Block
	Certificate *protocol.Certificate // of the last; nil if it is a later one that vouches for them
}

// A Point is a height with the hash of its outcome.
type Point struct {
	Height  uint64
	Outcome protocol.Hash
}

func pointOf(ledger protocol.Hash, c *protocol.Certificate) Point {
	return Point{c.Outcome.Height, c.Outcome.Hash(ledger)}
}

// All yields the blocks, as an archive would.
func (s *Span) All(yield func(*protocol.Block, error) bool) {
	for _, block := range s.Blocks {
		if !yield(block, nil) {
			return
		}
	}
}

// isFull reports whether a span is so long that more are likely to be waiting.
func (s *Span) isFull() bool {
	bytes := 0
	for _, block := range s.Blocks {
		for _, command := range block.Commands {
			bytes += len(command)
		}
	}
	return bytes >= spanBytes/2
}

// Fetch calls deliver with the certified blocks that follow a point, up to the height of the news. It then asks for
// more until a reply brings little that is new, but takes only a few that are not full, since a liar may serve them slowly.
func (p *Peers) Fetch(ctx context.Context, news News, from Point, deliver func(*Span)) error {
	spans := relay{peers: p, news: news}
	defer spans.drop()
	for spare := 4; spare > 0 && ctx.Err() == nil; {
		span, err := spans.next(ctx, from)
		if err != nil {
			return err
		}
		if len(span.Blocks) > 0 {
			deliver(span)
		} else if err := p.fetchBackwards(ctx, news.Roster, from, span.Certificate, deliver); err != nil {
			return err
		} else if p.givenUp.Load() > 0 {
			p.givenUp.Add(-1)
		}
		from = pointOf(news.Roster.Ledger, span.Certificate)
		if from.Height >= news.Height() {
			p.givenUp.Store(0)
			if span.isFull() {
				continue
			} else if spare--; len(span.Blocks) <= NewsEvery/4 {
				break
			}
		}
	}
	return ctx.Err()
}

// fetchSpan gets the blocks from a point to a certificate. If no peer has them in one reply, it
// returns the nearest later certificate, with no blocks.
func (p *Peers) fetchSpan(ctx context.Context, news News, from Point) (*Span, error) {
	var nearest atomic.Pointer[protocol.Certificate]
	consider := func(c *protocol.Certificate) {
		for c != nil && c.Outcome.Height > from.Height {
			if old := nearest.Load(); old != nil && old.Outcome.Height <= c.Outcome.Height || nearest.CompareAndSwap(old, c) {
				return
			}
		}
	}
	consider(news.Certificate)
	lossy := handoverBeforeLoss(news.Roster, from.Height)
	shared := &sharing{peers: p, news: news, from: from}
	span, err := hedged(peer.Watching(ctx, shared.watch), p, news.Roster.Committee(), request[*Span]{
		topic: TopicSpan, args: []uint64{from.Height + 1}, arrived: &p.spansArrived, together: shared.fetch,
		check: func(parts [][]byte) (*Span, int, error) {
			span, bytes, err := checkSpan(news.Roster, from.Outcome, parts)
			if err == nil && len(span.Blocks) == 0 {
				if lossy != nil { // Every other peer would send megabytes that fall short of it too.
					return &Span{Certificate: lossy}, 0, nil
				}
				consider(span.Certificate)
				err = ErrNoneHas
			} else if err == nil {
				err = unlessShort(len(span.Blocks), bytes, news.isEnd(span.Certificate.Outcome))
			}
			return span, bytes, err
		},
	})
	if certificate := nearest.Load(); certificate != nil && errors.Is(err, ErrNoneHas) {
		return &Span{Certificate: certificate}, nil
	} else if err == nil {
		shared.findSpoilers(span)
	}
	return span, err
}

// handoverBeforeLoss returns the certificate of the first handover above a height, if a loss was accepted then or since.
// No other certificate proves the blocks in between.
func handoverBeforeLoss(roster *protocol.Roster, height uint64) *protocol.Certificate {
	for _, handover := range roster.HandoversSince(0) {
		if handover.Outcome.Height > height && roster.LossAcceptedSince(handover.Outcome.Epoch) {
			return &handover.Certificate
		}
	}
	return nil
}

// isEnd reports whether an honest span may stop at an outcome: the news goes no further, or its epoch does not.
func (n *News) isEnd(o protocol.Outcome) bool {
	handovers := n.Roster.HandoversSince(o.Epoch)
	return o.Height >= n.Height() || len(handovers) > 0 && handovers[0].Outcome == o
}

// checkSpan decodes a reply, and checks that its blocks, if any, lead from previous to its certificate.
func checkSpan(roster *protocol.Roster, previous protocol.Hash, parts [][]byte) (span *Span, bytes int, err error) {
	if len(parts) == 0 {
		return nil, 0, ErrNoneHas
	}
	span = new(Span)
	if span.Certificate, err = protocol.DecodeCertificate(parts[0]); err == nil {
		err = roster.VerifyCertificate(span.Certificate)
	}
	if protocol.CodeOf(err) == protocol.UnknownCommittee {
		return nil, 0, ErrNoneHas // the news brings the handover
	} else if err != nil {
		return span, 0, err
	}
	// Before an accepted loss there may be certificates for two histories, and only the handovers tell them apart.
	if o := span.Certificate.Outcome; roster.LossAcceptedSince(o.Epoch) && roster.HandoversSince(o.Epoch)[0].Outcome != o {
		return &Span{Certificate: &roster.HandoversSince(o.Epoch)[0].Certificate}, 0, nil
	} else if len(parts) == 1 {
		return span, 0, nil
	}
	span.Blocks, bytes, err = checkChain(roster.Ledger, previous, parts[1:], span.Certificate.Outcome.Hash(roster.Ledger))
	return span, bytes, err
}

// checkChain decodes blocks that lead from one outcome's hash to another. It keeps none until it
// knows that they do, since a block of empty commands is many times larger once it is decoded.
func checkChain(ledger, previous protocol.Hash, encoded [][]byte, last protocol.Hash) (blocks []*protocol.Block, bytes int, err error) {
	for _, raw := range encoded {
		block, err := protocol.DecodeBlock(raw)
		if err != nil {
			return nil, 0, err
		}
		previous = block.OutcomeHash(ledger, previous)
	}
	if previous != last {
		return nil, 0, ErrOffChain
	}
	for _, raw := range encoded {
		block, _ := protocol.DecodeBlock(raw) // it has just been decoded
		blocks, bytes = append(blocks, block), bytes+len(raw)
	}
	return blocks, bytes, nil
}

// fetchBackwards crosses a stretch that has no certificate within one reply, as happens when votes
// were withheld or certificates damaged. It follows the hashes back from a later certificate, a run
// at a time, and keeps only where each run ends. Then it fetches them again, in order.
func (p *Peers) fetchBackwards(ctx context.Context, roster *protocol.Roster, from Point, certificate *protocol.Certificate, deliver func(*Span)) error {
	for ends := []Point{pointOf(roster.Ledger, certificate)}; len(ends) > 0; {
		end, reached := ends[len(ends)-1], from.Height // A reply that loses the race may be checked after from has moved on.
		r, err := hedged(ctx, p, roster.Committee(), request[run]{
			topic: TopicRun, args: []uint64{end.Height},
			check: func(parts [][]byte) (run, int, error) {
				r, bytes, err := checkRun(roster.Ledger, end, parts)
				return r, bytes, cmp.Or(err, unlessShort(len(r.blocks), bytes, r.after.Height <= reached))
			},
		})
		if err != nil {
			return err
		}
		if r.after.Height > from.Height {
			ends = append(ends, r.after)
			continue
		}
		if r.skipTo(roster.Ledger, from.Height); r.after != from {
			return ErrOffChain
		}
		span := &Span{Blocks: r.blocks}
		if from, ends = end, ends[:len(ends)-1]; len(ends) == 0 {
			span.Certificate = certificate
		}
		deliver(span)
	}
	return nil
}

// A run is consecutive blocks, and the point that they follow.
type run struct {
	after  Point
	blocks []*protocol.Block
}

func (r *run) skipTo(ledger protocol.Hash, height uint64) {
	for ; r.after.Height < height; r.blocks = r.blocks[1:] {
		r.after = Point{r.blocks[0].Height, r.blocks[0].OutcomeHash(ledger, r.after.Outcome)}
	}
}

// checkRun decodes a reply, and checks that it ends at a point that is already proved.
func checkRun(ledger protocol.Hash, end Point, parts [][]byte) (run, int, error) {
	if len(parts) < 2 {
		return run{}, 0, ErrNoneHas
	}
	if len(parts[0]) != len(protocol.Hash{}) {
		return run{}, 0, errMalformed
	}
	previous := protocol.Hash(parts[0])
	blocks, bytes, err := checkChain(ledger, previous, parts[1:], end.Outcome)
	if err != nil {
		return run{}, 0, errMalformed // It says nothing of this node's own outcomes.
	}
	return run{Point{blocks[0].Height - 1, previous}, blocks}, bytes, nil
}
