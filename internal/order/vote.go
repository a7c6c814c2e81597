package order

import (
	"context"
	"fmt"
	"sync"
	"time"

	abcicli "github.com/cometbft/cometbft/abci/client"
	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	"github.com/cometbft/cometbft/proxy"
	"github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"
	"github.com/cosmos/gogoproto/proto"

	"ferrowmere.coop/tallyline/internal/disk"
	"ferrowmere.coop/tallyline/internal/peer"
)

// timing suits nodes up to 80 ms apart. Each further round of a height waits longer, so a slower
// network costs rounds and not progress.
func (r *run) timing() *config.ConsensusConfig {
	c := config.DefaultConsensusConfig()
	c.SetWalFile(string(r.wal))
	c.TimeoutPropose, c.TimeoutProposeDelta = 300*time.Millisecond, 50*time.Millisecond
	c.TimeoutPrevote, c.TimeoutPrevoteDelta = 50*time.Millisecond, 50*time.Millisecond
	c.TimeoutPrecommit, c.TimeoutPrecommitDelta = 20*time.Millisecond, 20*time.Millisecond
	c.TimeoutCommit, c.SkipTimeoutCommit = 0, true
	c.CreateEmptyBlocks, c.CreateEmptyBlocksInterval = false, r.Heartbeat
	c.PeerGossipSleepDuration, c.PeerQueryMaj23SleepDuration = 4*time.Millisecond, 200*time.Millisecond
	return c
}

// vote runs CometBFT from the window's last block until ctx ends.
func (r *run) vote(ctx context.Context, record lastVote) error {
	signer, err := openSigner(disk.OS, r.Config, record)
	if err != nil {
		return err
	}
	defer signer.file.Close()
	r.sitOut = record.SitOut

	current := r.genesis.Copy()
	if r.window.Height() > 0 {
		last, err := decodeDecision(r.window.encoded(r.window.Height()))
		if err != nil {
			return err
		}
		current = stateAfter(r.genesis, last)
	}
	logger := cometLogger{r.Log, r.fail}
	client := abcicli.NewLocalClient(nil, &app{run: r, ctx: ctx})

	poolConfig := config.DefaultMempoolConfig()
	poolConfig.Recheck, poolConfig.Size, poolConfig.MaxTxsBytes, poolConfig.CacheSize = false, 50_000, 64<<20, 100_000
	pool := mempool.NewCListMempool(poolConfig,
		proxy.NewAppConnMempool(abcicli.NewLocalClient(nil, &app{run: r, ctx: ctx}), proxy.NopMetrics()), current.LastBlockHeight)
	pool.EnableTxsAvailable()
	poolReactor := mempool.NewReactor(poolConfig, pool, false)

	executor := state.NewBlockExecutor(noStateStore{validators: r.genesis.Validators}, logger,
		proxy.NewAppConnConsensus(client, proxy.NopMetrics()), pool, state.EmptyEvidencePool{}, r.window)
	r.consensus = consensus.NewState(r.timing(), current, executor, r.window, pool, conflicts(r.Equivocated))
	r.consensus.SetLogger(logger)
	r.consensus.SetPrivValidator(signer)
	if vote := signer.repeatLast(current.ChainID, current.Validators, r.decided()+1); vote != nil {
		r.consensus.AddVote(vote, "")
	}
	events := types.NewEventBus()
	if err := events.Start(); err != nil {
		return err
	}
	defer events.Stop()
	reactor := consensus.NewReactor(r.consensus, false)
	reactor.SetEventBus(events)

	ahead := map[peer.ID]signal{}
	for _, id := range r.peers() {
		ahead[id] = newSignal()
	}
	r.switchboard = &switchboard{
		mesh: r.Mesh, topic: peer.Topic("order/" + current.ChainID), log: logger,
		reactors: []p2p.Reactor{reactor, poolReactor}, channels: map[byte]channel{}, sessions: map[peer.ID]*session{},
		observe: func(from peer.ID, message proto.Message) {
			switch m := message.(type) {
			case *cmtcons.Vote:
				r.witness.heard(from, m.Vote)
			case *cmtcons.NewRoundStep:
				if m.Height > r.decided()+2 {
					ahead[from].raise()
				}
			}
		},
	}
	for _, reactor := range r.switchboard.reactors {
		for _, c := range reactor.GetChannels() {
			r.switchboard.channels[c.ID] = channel{*c, reactor}
		}
		reactor.SetSwitch(r.switchboard)
		reactor.SetLogger(logger)
		if err := reactor.Start(); err != nil {
			return fmt.Errorf("starting the engine: %w", err)
		}
		defer reactor.Stop()
	}
	r.voting.Store(r)
	defer r.voting.Store(nil)

	r.Mesh.Accept(r.switchboard.topic, func(link *peer.Link) {
		if ahead[link.Peer] != nil {
			r.switchboard.serve(ctx, link)
		}
	})
	defer r.Mesh.Accept(r.switchboard.topic, nil)
	var followers sync.WaitGroup
	for _, id := range r.peers() {
		go r.switchboard.connect(ctx, id)
		followers.Go(func() { r.follow(ctx, id, ahead[id]) })
	}
	share := func(b *bundle) {
		for pool.CheckTx(b.data, nil, mempool.TxInfo{}) != nil && sleep(ctx, bundleEvery) {
		}
	}
	go r.Parts.flood(ctx, share)
	r.outbox.run(ctx, share)
	// CometBFT must not stop under a follower that is handing it a block, unless it has crashed.
	stopped := newSignal()
	go func() { followers.Wait(); stopped.raise() }()
	go func() { r.consensus.Wait(); stopped.raise() }()
	<-stopped
	return nil
}
