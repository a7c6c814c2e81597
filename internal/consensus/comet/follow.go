package comet

import (
	"context"
	"time"

	cmtconsensus "github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/state"

	"ferrowmere.coop/tallyline/internal/consensus/blocklog"
	"ferrowmere.coop/tallyline/internal/consensus/wake"
	"ferrowmere.coop/tallyline/internal/peer"
)

// checkEvery is how often a peer is asked for a report, unless it is known to be level with this node.
const checkEvery = 2 * time.Second

const retryAfter = 100 * time.Millisecond

// follow fetches the blocks that one peer has decided and this node has not. CometBFT's own gossip
// does that a block at a time, which is no faster than a busy committee makes them. Each peer is
// followed separately, so a liar can waste only its own turn.
func (v *Voter) follow(ctx context.Context, id peer.ID, ahead wake.Signal) {
	for ahead.WaitAtMost(ctx, checkEvery) {
		if s := v.transport.session(id); s != nil && !v.Parts.Stock {
			offerLockedBlock(v.consensus, s)
		}
		if v.level(id) {
			continue
		}
		blocks := v.Host.FetchBlocks(ctx, id, v.decided()+1)
		if len(blocks) == 0 || v.ingest(ctx, blocks) != nil {
			wake.Sleep(ctx, retryAfter)
		} else if len(blocks) > 1 {
			ahead.Raise()
		}
	}
}

// level reports whether a peer says that it is at this node's height, and blocks are coming as they should.
func (v *Voter) level(id peer.ID) bool {
	s := v.transport.session(id)
	if s == nil || v.pacer.sinceDecided() > v.Heartbeat+checkEvery {
		return false
	}
	return s.height.Load() == v.decided()+1
}

// ingest hands CometBFT each block that comes next and was really decided. Upstream warns that a node
// may then have voted for another block at that height. Any slow node may, and the signer keeps it
// from contradicting itself; journal/coming-back.md has the argument.
func (v *Voter) ingest(ctx context.Context, blocks [][]byte) error {
	v.ingesting.Lock()
	defer v.ingesting.Unlock()
	next, flaw := v.verifyNext(blocks)
	coming := make([]blocklog.Block, len(next))
	for i, d := range next {
		coming[i] = d
	}
	v.Host.Expect(coming)
	defer v.Host.Expect(nil)
	for _, d := range next {
		if v.Host.AwaitDelivery(ctx); ctx.Err() != nil {
			return nil
		}
		if d.block.Height != v.decided()+1 {
			continue
		}
		if d.block.Height == v.genesis.InitialHeight && d.block.Height > 1 && !v.Parts.Stock {
			v.Host.RestartFrom(d)
			return nil
		}
		candidate, err := cmtconsensus.NewIngestCandidate(d.block, d.parts, d.commit, nil, state.State.ValidateBlock)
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
	return flaw
}

// verifyNext returns the blocks that follow this node's last, in order, as far as the first that was not really decided.
func (v *Voter) verifyNext(blocks [][]byte) (next []*decision, flaw error) {
	height := v.decided() + 1
	for _, data := range blocks {
		d, err := decodeDecision(data)
		if err != nil {
			return next, err
		}
		if d.block.Height != height {
			continue
		}
		if err := d.verify(v.genesis); err != nil {
			return next, err
		}
		next, height = append(next, d), height+1
	}
	return next, nil
}
