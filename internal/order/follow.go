package order

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/state"

	"ferrowmere.coop/tallyline/internal/peer"
)

const (
	// checkEvery is how often a peer is asked for a report even if it does not seem to be ahead.
	checkEvery = 2 * time.Second
	// stuckAfter is how long a node may be one block behind a peer. Longer usually means that liars showed
	// their deciding votes to others and rival ones to this node, which gossip is slow to untangle.
	stuckAfter = 100 * time.Millisecond
)

// A lead is how far one peer says that it has got.
type lead struct {
	decided atomic.Int64
	ahead   signal // raised when that is beyond this node
}

func (l *lead) hear(decided, ours int64) {
	if l.decided.Store(decided); decided > ours {
		l.ahead.raise()
	}
}

// follow fetches the blocks that one peer has decided and this node has not. CometBFT's own gossip
// does that a block at a time, which is no faster than a busy committee makes them. Each peer is
// followed separately, so a liar can waste only its own turn.
func (v *voter) follow(ctx context.Context, id peer.ID, lead *lead) {
	for lead.ahead.waitAtMost(ctx, checkEvery) {
		if theirs, ours := lead.decided.Load(), v.decided(); theirs >= ours && theirs <= ours+1 {
			if sleep(ctx, stuckAfter); v.decided() > ours {
				continue
			}
		}
		reply := v.ask(ctx, id, v.decided()+1)
		if reply == nil || len(reply.Blocks) == 0 || v.ingest(ctx, reply.Blocks) != nil {
			sleep(ctx, askAgainAfter)
		} else if len(reply.Blocks) > 1 {
			lead.ahead.raise()
		}
	}
}

// ingest hands CometBFT each block that comes next and was really decided.
func (v *voter) ingest(ctx context.Context, blocks [][]byte) error {
	v.ingesting.Lock()
	defer v.ingesting.Unlock()
	for _, data := range blocks[:min(len(blocks), maxReportBlocks)] {
		d, err := decodeDecision(data)
		if err != nil || ctx.Err() != nil {
			return err
		}
		if d.block.Height != v.decided()+1 {
			continue
		}
		if err := d.verify(v.genesis); err != nil {
			return err
		}
		candidate, err := consensus.NewIngestCandidate(d.block, d.parts, d.commit, nil, state.State.ValidateBlock)
		if err != nil {
			return err
		}
		if err := candidate.Verify(v.consensus.GetState()); err != nil {
			return err
		}
		if err := v.consensus.IngestVerifiedBlock(candidate); err != nil {
			return err
		}
	}
	return nil
}
