package catchup

import (
	"context"
	"errors"
	"math/bits"
	"sync/atomic"

	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/protocol"
)

// A History is consecutive blocks that end at a point which was already proved.
type History struct {
	After        Point // that they follow
	Blocks       []*protocol.Block
	Certificates []*protocol.Certificate // of some of them, lowest first, every handover's included
}

// history serves TopicHistory.
func (s *Server) history(ctx context.Context, args []uint64) ([][]byte, error) {
	last := args[0]
	previous, blocks, err := s.store.RunTo(ctx, s.roster().Ledger, last, spanBytes)
	if len(blocks) == 0 {
		return nil, err
	}
	paceReply(ctx, args[1])
	certificates, _ := s.store.CertificatesOf(last+1-uint64(len(blocks)), last) // The blocks are proved without them.
	head, size := [][]byte{previous[:]}, len(Pack(certificates))
	for i := 0; i < len(certificates); i += 1 + size/certificateBytes {
		head = append(head, certificates[i])
	}
	return append([][]byte{Pack(head)}, blocks...), nil
}

// paceReply keeps a reply to the bytes a second that its caller has asked for, unless that is 0.
func paceReply(ctx context.Context, asked uint64) {
	if pace := int64(min(asked, bytesPerSecond)); pace > 0 {
		peer.PaceReply(ctx, max(pace, 2*slowestRate))
	}
}

// certificateBytes bounds those of one reply, since a quiet ledger has a certificate for every other block.
const certificateBytes = 512 << 10

// In bytes a second, these are the narrowest line that a node may have, and the share of it that history takes.
const narrowestLine, leastPace = 6_000_000, narrowestLine / 3

// SparePace is a pace that leaves two thirds of the node's line free. It is 0 until a large reply has shown how wide that is.
func (p *Peers) SparePace() int64 {
	if line := p.line.Load(); line > 0 {
		return max(line/3, leastPace)
	}
	return 0
}

// A gauge lets the second, fourth, eighth and so on of some paced replies come at full speed. A paced reply can never show
// that the line is wider than was thought, and the first thought is from when the node and its peers were busiest.
type gauge struct{ paced atomic.Uint64 }

func (g *gauge) lift(pace int64) int64 {
	if pace == 0 {
		return 0
	} else if n := g.paced.Add(1); n > 1 && bits.OnesCount64(n) == 1 {
		return 0
	}
	return pace
}

// History fetches some megabytes of the blocks that end at a point, and none below a height. The peer sends them at no more than
// pace bytes a second, unless that is 0 or the line is due to be gauged. If no node has them, it asks the mirrors.
func (p *Peers) History(ctx context.Context, roster *protocol.Roster, first uint64, end Point, pace int64) (*History, error) {
	r := request[*History]{
		topic: TopicHistory, args: []uint64{end.Height, uint64(p.historyGauge.lift(pace))}, goodRate: min(pace, leastPace) / 2,
		check: func(parts [][]byte) (*History, int, error) { return checkHistory(roster, first, end, parts) },
	}
	h, err := hedged(ctx, p, roster.Committee(), r)
	if r.sources = p.mesh.Mirrors(); errors.Is(err, ErrNoneHas) && len(r.sources) > 0 {
		return hedged(ctx, p, roster.Committee(), r)
	}
	return h, err
}

func checkHistory(roster *protocol.Roster, first uint64, end Point, parts [][]byte) (*History, int, error) {
	if len(parts) < 2 {
		return nil, 0, ErrNoneHas
	}
	head, err := Unpack(parts[0])
	if err != nil || len(head) == 0 || len(parts[0]) > 2*certificateBytes {
		return nil, 0, errMalformed
	}
	parts[0] = head[0]
	r, bytes, err := checkRun(roster.Ledger, end, parts)
	if err != nil {
		return nil, 0, err
	}
	short := unlessShort(len(r.blocks), bytes, r.after.Height < first)
	r.skipTo(roster.Ledger, first-1)
	shown := map[protocol.Outcome]*protocol.Certificate{}
	for _, raw := range head[1:] {
		c, err := protocol.DecodeCertificate(raw)
		if err != nil || roster.VerifyCertificate(c) != nil {
			return nil, 0, errMalformed
		}
		shown[c.Outcome] = c
	}
	for _, handover := range roster.HandoversSince(0) {
		shown[handover.Outcome] = &handover.Certificate
	}
	h, previous := &History{After: r.after, Blocks: r.blocks}, r.after.Outcome
	for _, block := range r.blocks {
		outcome := block.Outcome(roster.Ledger, previous)
		if previous = outcome.Hash(roster.Ledger); shown[outcome] != nil {
			h.Certificates = append(h.Certificates, shown[outcome])
		}
	}
	return h, bytes, short
}
