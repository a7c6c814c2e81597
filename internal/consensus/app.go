package consensus

import (
	"bytes"
	"context"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"

	"ferrowmere.coop/tallyline/internal/peer"
)

const (
	leastRoom = 1.0 / 16
	waryFor   = time.Minute
	// staleSlack is how much older a voter lets a block's time be than a proposer does.
	staleSlack = 10 * time.Second
)

// The app is what CometBFT asks about blocks. A block's transactions are the digests of bundles.
// It is called on the consensus goroutine, and so may read the round's state.
type app struct {
	abci.BaseApplication
	*voter
	ctx  context.Context
	room float64 // the part of a block that this node would fill

	proposed int64     // the latest height at which it proposed first
	spurned  time.Time // when such a block was last not decided
}

func (a *app) PrepareProposal(_ context.Context, req *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
	var names []digest
	// A block's time is that of the previous block's votes. After an outage it is stale, and an
	// empty block must bring the clock up to date before any command is judged by it.
	if a.clock.age(req.Time) <= a.freshFor() {
		for _, b := range a.pool.choose(a.room, a.wary(req.Height)) {
			a.exchange.check(a.window.store(b)) // again, if it has waited so long that it was pruned
			names = append(names, b.digest)
		}
	}
	if a.Parts.Propose != nil {
		names = a.rewrite(names)
	}
	return &abci.ResponsePrepareProposal{Txs: encodeDigests(names)}, nil
}

// freshFor is how old a block's time may be if it has commands. A slow network needs longer between two blocks.
func (a *app) freshFor() time.Duration { return 2 * (a.Heartbeat + a.pacer.extra(a.consensus.Round)) }

// wary reports whether this node should doubt that a bundle is everywhere. Liars can tell the proposer that
// they hold it, and the voters that they do not; this way that costs a round only once in a while.
func (a *app) wary(height int64) bool {
	if a.consensus.Round > 0 {
		return true
	}
	a.proposed = height
	return time.Since(a.spurned) < waryFor
}

func (a *app) rewrite(chosen []digest) (names []digest) {
	block, _ := a.contentsOf(chosen)
	instead, replace := a.Parts.Propose(block.Commands)
	if !replace {
		return chosen
	}
	for _, b := range bundleAll(a.pool.self, instead) {
		a.exchange.check(a.window.store(b))
		names = append(names, b.digest)
	}
	return names[:min(len(names), maxBlock.bundles)]
}

// ProcessProposal accepts a block once its bundles are safe on this node's disk. Whether their
// commands are any good is the ledger's business.
func (a *app) ProcessProposal(_ context.Context, req *abci.RequestProcessProposal) (*abci.ResponseProcessProposal, error) {
	round := a.consensus.Round
	proposer := a.pacer.proposer(req.Height, round)
	if proposer == a.Mesh.Self() && a.consensus.Proposal != nil {
		a.switchboard.pushProposal(a.consensus.Proposal, a.consensus.ProposalBlockParts)
	}
	names, ok := decodeDigests(req.Txs)
	ok = ok && len(names) <= maxBlock.bundles && (a.wasBacked(req.Hash) || a.mayBack(names, proposer, req.Time)) && a.await(names, proposer, round)
	if ok {
		var err error
		ok, err = a.window.secure(names)
		a.exchange.check(err)
		ok = ok && err == nil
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

// mayBack refuses commands at a stale time, and from a proposer that would fill the disk.
func (a *app) mayBack(names []digest, proposer peer.ID, at time.Time) bool {
	return len(names) == 0 || a.clock.age(at) <= a.freshFor()+staleSlack && !a.exchange.overdrawn(proposer)
}

// await reports whether a proposal's bundles come in time, and are a fair choice. Fairness is waived while
// proposals keep failing, since it rests on claims: liars can make those differ from node to node, and a restart forgets them.
func (a *app) await(names []digest, proposer peer.ID, round int32) bool {
	patience := a.pacer.patience(bundlePatience, round)
	began := time.Now()
	// What an honest peer holds is sure to come, and the next proposer would only name it again.
	if !a.exchange.gather(a.ctx, names, proposer, patience) &&
		(a.pacer.passed || !a.pool.vouched(names) || !a.exchange.gather(a.ctx, names, proposer, vouchedPatience)) {
		return false
	}
	for !a.pacer.stuck(round) {
		if fair, wait := a.pool.judge(names); fair {
			return wait <= time.Since(began) || sleep(a.ctx, wait-time.Since(began))
		}
		if time.Since(began) > patience || !sleep(a.ctx, fetchAfter) {
			return false
		}
	}
	return true
}

// FinalizeBlock is called once the block is in the window, from which it is delivered.
func (a *app) FinalizeBlock(_ context.Context, req *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	names, _ := decodeDigests(req.Txs)
	a.exchange.check(a.pool.restore(names))
	a.blockDecided.raise()
	a.outbox.ordered(a.pool.ordered(names))
	round := a.window.at(req.Height).commit.Round
	if a.proposed == req.Height && round > 0 {
		a.spurned = time.Now()
	}
	a.pacer.decided(req.Height, round)
	a.adjustRoom(req.Height - a.delivered.Load())
	return &abci.ResponseFinalizeBlock{TxResults: noResults(len(req.Txs))}, nil
}

// adjustRoom keeps blocks as small as it takes for the node to keep up with them. Then whatever is
// too much waits in its sender's queue, and not in decided blocks, where everyone would wait behind it.
func (a *app) adjustRoom(undelivered int64) {
	if undelivered > 2 {
		a.room = max(a.room*0.7, leastRoom)
	} else if undelivered <= 1 {
		a.room = min(a.room+leastRoom, 1)
	}
}
