package catchup

import (
	"context"
	"errors"

	"ferrowmere.coop/tallyline/protocol"
)

// ErrOffChain means that f+1 peers, so an honest one among them, showed
// certified blocks that do not follow the node's own last outcome.
var ErrOffChain = errors.New("the certified blocks do not follow this node's last outcome")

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

// Fetch gets certified blocks that follow a height, whose outcome has the hash previous.
func (p *Peers) Fetch(ctx context.Context, roster *protocol.Roster, height uint64, previous protocol.Hash) (*Span, error) {
	return hedged(ctx, p, roster.Committee(), request[*Span]{
		topic: TopicSpan, args: []uint64{height + 1},
		check: func(parts [][]byte) (*Span, int, error) { return checkSpan(roster, previous, parts) },
	})
}

// checkSpan decodes a reply, and checks that it leads from previous to a certificate.
func checkSpan(roster *protocol.Roster, previous protocol.Hash, parts [][]byte) (span *Span, bytes int, err error) {
	if len(parts) < 2 {
		return nil, 0, ErrNoneHas
	}
	certificate, err := protocol.DecodeCertificate(parts[0])
	if err == nil {
		err = roster.VerifyCertificate(certificate)
	}
	if protocol.CodeOf(err) == protocol.UnknownCommittee {
		return nil, 0, ErrNoneHas // the next survey brings the handover
	} else if err != nil {
		return nil, 0, err
	}
	span = &Span{Certificate: certificate}
	for _, raw := range parts[1:] {
		block, err := protocol.DecodeBlock(raw)
		if err != nil {
			return nil, 0, err
		}
		outcome := block.Outcome(roster.Ledger, previous)
		span.Blocks, previous, bytes = append(span.Blocks, block), outcome.Hash(roster.Ledger), bytes+len(raw)
	}
	if previous != certificate.Outcome.Hash(roster.Ledger) {
		return nil, 0, ErrOffChain
	}
	return span, bytes, nil
}
