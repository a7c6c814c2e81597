package comet

import (
	"bytes"
	"context"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	cmtconsensus "github.com/cometbft/cometbft/consensus"

	"ferrowmere.coop/tallyline/internal/consensus/bundle"
	"ferrowmere.coop/tallyline/internal/consensus/wake"
	"ferrowmere.coop/tallyline/internal/peer"
)

const (
	leastRoom       = 1.0 / 16
	waryFor         = time.Minute
	judgeAgainAfter = 20 * time.Millisecond
	// staleSlack is how much older a voter lets a block's time be than a proposer does.
	staleSlack = 10 * time.Second
	// oldestTime is the most that a voter lets it be, if the block has commands.
	oldestTime = time.Minute
)

// The app is what CometBFT asks about blocks. A block's transactions are the digests of bundles.
// It is called on the consensus goroutine, and so may read the round's state.
type app struct {
	abci.BaseApplication
	config    *Config
	consensus *cmtconsensus.State
	transport *transport
	pacer     *pacer
	clock     *clock
	ctx       context.Context
	room      float64 // the part of a block that this node would fill

	proposed int64     // the latest height at which it proposed first
	rejected time.Time // when such a block was last not decided
}

func (a *app) PrepareProposal(_ context.Context, req *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
	var names []bundle.Digest
	// A block's time is that of the previous block's votes. After an outage it is stale, and an
	// empty block must bring the clock up to date before any command is judged by it.
	if a.clock.age(req.Time) <= a.freshFor() {
		names = a.config.Mempool.Propose(a.room, a.wary(req.Height))
		if pick := a.config.Parts.Pick; pick != nil {
			if picked, replace := pick(a.config.Mempool.Everywhere()); replace {
				names = a.config.Mempool.Store(picked)
			}
		}
	}
	if a.config.Parts.Propose != nil {
		names = a.rewrite(names)
	}
	return &abci.ResponsePrepareProposal{Txs: bundle.EncodeDigests(names)}, nil
}

// freshFor is how old a block's time may be for a proposer to put commands in it. A slow network needs longer between
// two blocks, and so does a pause, but neither takes the voters beyond oldestTime.
func (a *app) freshFor() time.Duration {
	return min(2*(a.config.Heartbeat+a.pacer.extra(a.consensus.Round))+a.config.Tempo.Limits().Slack+a.pacer.paused, oldestTime-staleSlack)
}

// wary reports whether this node should assume, as it proposes, that some peer lacks each bundle. Byzantine nodes can
// tell the proposer that they hold a bundle and the voters that they do not, so that the voters reject the block.
// Staying wary after that means that it costs a round only once in a while.
func (a *app) wary(height int64) bool {
	if a.consensus.Round > 0 {
		return true
	}
	a.proposed = height
	return time.Since(a.rejected) < waryFor
}

func (a *app) rewrite(chosen []bundle.Digest) []bundle.Digest {
	commands, _, _ := a.config.Mempool.Contents(chosen)
	instead, replace := a.config.Parts.Propose(commands)
	if !replace {
		return chosen
	}
	names := a.config.Mempool.Hoard(instead)
	return names[:min(len(names), bundle.MaxBlock.Bundles)]
}

// ProcessProposal accepts a block once its bundles are in the block log, which is synced before the vote is signed. Whether their
// commands are any good is the ledger's business.
func (a *app) ProcessProposal(_ context.Context, req *abci.RequestProcessProposal) (*abci.ResponseProcessProposal, error) {
	round := a.consensus.Round
	proposer := a.pacer.proposer(req.Height, round)
	if proposer == a.config.Mesh.Self() && a.consensus.Proposal != nil {
		a.transport.pushProposal(a.consensus.Proposal, a.consensus.ProposalBlockParts)
	}
	a.pacer.proposed(turn{req.Height, round})
	names, ok := bundle.DecodeDigests(req.Txs)
	ok = ok && len(names) <= bundle.MaxBlock.Bundles && (a.wasBacked(req.Hash) || a.mayBack(names, proposer, req.Time)) && a.await(names, proposer, round)
	if ok {
		var err error
		if ok, err = a.config.Mempool.Keep(names, proposer); err != nil {
			a.config.Fail(DiskFailed(err))
			ok = false
		}
	}
	if !ok {
		return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_REJECT}, nil
	}
	return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_ACCEPT}, nil
}

// wasBacked reports whether 2f+1 nodes prevoted for a block in an earlier round. Some may be locked
// on it, so it is not judged again, as in Tendermint's proposer-based timestamps.
func (a *app) wasBacked(block []byte) bool {
	for round := range a.consensus.Round {
		if id, ok := a.consensus.Votes.Prevotes(round).TwoThirdsMajority(); ok && bytes.Equal(id.Hash, block) {
			return true
		}
	}
	return false
}

// mayBack refuses a block with commands if its time is stale, or if its proposer has had too much fetched for it.
func (a *app) mayBack(names []bundle.Digest, proposer peer.ID, at time.Time) bool {
	return len(names) == 0 || a.clock.age(at) <= a.freshFor()+staleSlack && !a.config.Mempool.Overdrawn(proposer)
}

// await reports whether a proposal's bundles come in time, and are a fair choice. Fairness is waived while proposals
// keep failing, since it is judged from peers' announcements: Byzantine nodes can make those differ from node to node,
// and a restart forgets them.
func (a *app) await(names []bundle.Digest, proposer peer.ID, round int32) bool {
	limits := a.config.Tempo.Limits()
	patience := a.pacer.patience(limits.Bundles, round)
	waiting, began := a.config.Mempool, time.Now()
	if a.pacer.behind { // The round is over, and a liar could make it wait in each of those that it proposed in.
		patience = 0
	}
	lost := func() bool {
		return a.config.Witness.against(turn{a.consensus.Height, round}) > a.config.Chain.Faults()
	}
	// What an honest peer holds is sure to come, and the next proposer would only name it again.
	if !waiting.Gather(a.ctx, names, proposer, patience, lost) &&
		(patience == 0 || lost() || !waiting.Vouched(names) || !waiting.Gather(a.ctx, names, proposer, limits.Vouched, lost)) {
		return false
	}
	for !a.pacer.stuck(round) {
		if fair, wait := waiting.Judge(names); fair {
			return wait <= time.Since(began) || wake.Sleep(a.ctx, wait-time.Since(began))
		}
		if time.Since(began) > patience || lost() || !wake.Sleep(a.ctx, judgeAgainAfter) {
			return false
		}
	}
	return true
}

// FinalizeBlock is called once the block is in the block log, from which it is delivered.
func (a *app) FinalizeBlock(_ context.Context, req *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	names, _ := bundle.DecodeDigests(req.Txs)
	a.config.Mempool.Decided(names, a.config.Host.BlockDecided)
	round := decisionAt(a.config.Blocks, req.Height).commit.Round
	if a.proposed == req.Height && round > 0 {
		a.rejected = time.Now()
	}
	a.pacer.decided(req.Height, round)
	a.adjustRoom(req.Height - a.config.Host.Delivered())
	return &abci.ResponseFinalizeBlock{TxResults: noResults(len(req.Txs))}, nil
}

// adjustRoom shrinks this node's proposals until it keeps up with applying blocks. Excess commands then wait in their
// senders' queues, and not in decided blocks, where every later command would wait behind them.
func (a *app) adjustRoom(undelivered int64) {
	if undelivered > 2 {
		a.room = max(a.room*0.7, leastRoom)
	} else if undelivered <= 1 {
		a.room = min(a.room+leastRoom, 1)
	}
}
