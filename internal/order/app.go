package order

import (
	"context"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
)

// trimEvery is how many heights pass between looks at the write-ahead log's old files.
const trimEvery = 16

// The app is what CometBFT asks about blocks. A block's transactions are bundles.
// It is called on the consensus goroutine, and so may read the round's state.
type app struct {
	abci.BaseApplication
	*voter
	ctx context.Context
}

func (a *app) PrepareProposal(_ context.Context, req *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
	var names []digest
	// A block's time is that of the previous block's votes. After an outage it is stale, and an
	// empty block must bring the clock up to date before any command is judged by it.
	if time.Since(req.Time) <= 2*a.Heartbeat {
		names = a.pool.choose()
	}
	if a.Parts.Propose != nil {
		names = a.rewrite(names)
	}
	var txs [][]byte
	for _, name := range names {
		txs = append(txs, a.window.bundle(name))
	}
	return &abci.ResponsePrepareProposal{Txs: txs}, nil
}

func (a *app) rewrite(chosen []digest) (names []digest) {
	commands, _ := a.commandsOf(chosen)
	instead, replace := a.Parts.Propose(commands)
	if !replace {
		return chosen
	}
	for _, b := range bundleAll(instead) {
		a.exchange.check(a.window.store(b))
		names = append(names, b.digest)
	}
	return names[:min(len(names), maxBlock.bundles)]
}

// ProcessProposal judges only a block's shape. Whether its
// commands are any good is the ledger's business.
func (a *app) ProcessProposal(_ context.Context, req *abci.RequestProcessProposal) (*abci.ResponseProcessProposal, error) {
	round := a.consensus.Round
	proposer := a.pacer.proposer(req.Height, round)
	if proposer == a.Mesh.Self() && a.consensus.Proposal != nil {
		a.switchboard.pushProposal(a.consensus.Proposal, a.consensus.ProposalBlockParts)
	}
	ok, total := true, load{}
	for _, tx := range req.Txs {
		commands, isBundle := bundleCommands(tx)
		total = total.plus(loadOf(commands...)).plus(load{bundles: 1})
		ok = ok && isBundle && total.within(maxBlock)
	}
	if !ok {
		return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_REJECT}, nil
	}
	return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_ACCEPT}, nil
}

// FinalizeBlock is called once the block is in the window, from which it is delivered.
func (a *app) FinalizeBlock(_ context.Context, req *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	a.blockDecided.raise()
	a.outbox.ordered(a.window.at(req.Height).digests())
	a.pool.update()
	a.pacer.decided(req.Height)
	if req.Height%trimEvery == 0 {
		a.exchange.check(a.wal.trim())
	}
	for req.Height-a.delivered.Load() > maxUndelivered && a.blockDelivered.wait(a.ctx) {
	}
	return &abci.ResponseFinalizeBlock{TxResults: noResults(len(req.Txs))}, nil
}
