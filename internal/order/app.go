package order

import (
	"context"
	"crypto/sha256"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
)

// maxUndelivered is how many decided blocks may wait for the node before the engine stops voting.
const maxUndelivered = 4

// The app is what CometBFT asks about blocks. It is called on the consensus goroutine.
type app struct {
	abci.BaseApplication
	*run
	ctx context.Context
}

func (a *app) CheckTx(_ context.Context, req *abci.RequestCheckTx) (*abci.ResponseCheckTx, error) {
	if _, ok := decodeBundle(req.Tx); !ok {
		return &abci.ResponseCheckTx{Code: 1}, nil
	}
	return &abci.ResponseCheckTx{}, nil
}

func (a *app) PrepareProposal(_ context.Context, req *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
	var bundles []*bundle
	// A block's time is that of the previous block's votes. After an outage it is stale, and an
	// empty block must bring the clock up to date before any command is judged by it.
	if time.Since(req.Time) <= 2*a.Heartbeat {
		for _, tx := range req.Txs {
			if b, ok := decodeBundle(tx); ok {
				bundles = append(bundles, b)
			}
		}
	}
	if a.Parts.Propose != nil {
		if instead, replace := a.Parts.Propose(commandsIn(bundles)); replace {
			bundles = bundleAll(instead)
		}
	}
	var proposal abci.ResponsePrepareProposal
	var total load
	for _, b := range bundles {
		if total = total.plus(b.load()); !total.within(maxBlock) {
			break
		}
		proposal.Txs = append(proposal.Txs, b.data)
	}
	return &proposal, nil
}

// ProcessProposal judges only a block's shape. Whether its commands are any good is the ledger's business.
func (a *app) ProcessProposal(_ context.Context, req *abci.RequestProcessProposal) (*abci.ResponseProcessProposal, error) {
	var total load
	for _, tx := range req.Txs {
		b, ok := decodeBundle(tx)
		if ok {
			total = total.plus(b.load())
		}
		if !ok || !total.within(maxBlock) {
			return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_REJECT}, nil
		}
	}
	return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_ACCEPT}, nil
}

// FinalizeBlock is called once the block is in the window, from which it is delivered.
func (a *app) FinalizeBlock(_ context.Context, req *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	for _, tx := range req.Txs {
		a.outbox.ordered(sha256.Sum256(tx))
	}
	a.blockDecided.raise()
	for req.Height-a.delivered.Load() > maxUndelivered && a.blockDelivered.wait(a.ctx) {
	}
	var err error
	if req.Height%64 == 0 {
		err = a.wal.trim()
	}
	return &abci.ResponseFinalizeBlock{TxResults: noResults(len(req.Txs))}, err
}

func commandsIn(bundles []*bundle) (commands [][]byte) {
	for _, b := range bundles {
		commands = append(commands, b.commands...)
	}
	return commands
}
