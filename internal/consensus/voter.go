package consensus

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	abcicli "github.com/cometbft/cometbft/abci/client"
	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/mempool"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/proxy"
	"github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"
	"github.com/cosmos/gogoproto/proto"

	"ferrowmere.coop/tallyline/internal/peer"
)

// A voter is CometBFT at work, in a run that has joined its committee.
type voter struct {
	*run
	sitOut      int64
	first       int64 // the height in flight when it began
	consensus   *consensus.State
	reactor     *consensus.Reactor
	switchboard *switchboard
	pacer       *pacer
	clock       *clock
	votedAt     atomic.Int64  // the height of its last vote in this run
	recalled    []*types.Vote // from before a restart, for CometBFT to act on

	ahead     map[peer.ID]signal // raised when a peer says that it is
	ingesting sync.Mutex
}

// vote runs CometBFT from the window's last block until ctx ends.
func (r *run) vote(ctx context.Context, record lastVote) error {
	signer, err := openSigner(r.fs, r.Config, record)
	if err != nil {
		return err
	}
	defer signer.file.Close()
	events := types.NewEventBus() // Nothing listens, but CometBFT needs one.
	if err := events.Start(); err != nil {
		return err
	}
	defer events.Stop()

	v := newVoter(ctx, r, signer)
	v.reactor.SetEventBus(events)
	if err := v.reactor.Start(); err != nil {
		return fmt.Errorf("starting the engine: %w", err)
	}
	defer v.stop()
	for _, vote := range v.recalled {
		v.consensus.AddVote(vote, "self") // In the peers' queue, and ahead of them all.
	}
	r.voter.Store(v)
	defer r.voter.Store(nil)
	v.work(ctx)
	return nil
}

// stop ends CometBFT, and empties its queue of peers' messages. Sessions that were waiting for
// room there would otherwise wait for ever, and keep the whole engine in memory.
func (v *voter) stop() {
	_ = v.reactor.Stop() // It fails only if it has stopped already.
	for queue, more := unexported(v.consensus, "peerMsgQueue"), true; more; {
		_, more = queue.TryRecv()
	}
}

// newVoter puts CometBFT's parts together. Its mempool, databases, evidence and RPC are left out.
func newVoter(ctx context.Context, r *run, signer *signer) *voter {
	v := &voter{run: r, sitOut: signer.record.SitOut, first: r.decided() + 1, ahead: map[peer.ID]signal{}}
	for _, id := range r.peers() {
		v.ahead[id] = newSignal()
	}
	v.pacer = newPacer(proposerRing(r.genesis), r.genesis.InitialHeight, r.Mesh.Self(), r.Heartbeat)
	v.pacer.suit(r.firstCall)
	v.pacer.caught = r.Caught
	signer.signed, signer.proved = v.signed, r.proved

	current := r.genesis.Copy()
	if last := r.window.latest(); last != nil {
		current = stateAfter(r.genesis, last)
	}
	v.clock = newClock(r.Config, current.LastBlockTime)
	logger, blocks, noEvidence := cometLogger{r.Log, r.fail}, blockStore{window: r.window}, state.EmptyEvidencePool{}
	app := proxy.NewAppConnConsensus(abcicli.NewLocalClient(nil, &app{voter: v, ctx: ctx, room: 1}), proxy.NopMetrics())
	executor := state.NewBlockExecutor(noStateStore{validators: r.genesis.Validators}, logger, app, &mempool.NopMempool{}, noEvidence, blocks)

	v.consensus = consensus.NewState(v.pacer.timing, current, executor, blocks, r.pool, conflicts{r.genesis, r.Equivocated})
	v.consensus.SetLogger(logger)
	v.consensus.SetPrivValidator(datingSigner{signer, v})
	replaceWAL(v.consensus, noWAL{beforeInput: func() { v.awaitNode(ctx) }})
	v.resume(signer)
	v.reactor = consensus.NewReactor(v.consensus, false)
	v.reactor.SetLogger(logger)
	v.switchboard = newSwitchboard(r.Mesh, peer.Topic("order/"+current.ChainID), r.peers(), v.reactor, &screen{genesis: r.genesis, misled: r.Misled}, v.clock, v.observe)
	return v
}

// resume takes up the height in flight where the node left it, and has its state saved from now on.
func (v *voter) resume(signer *signer) {
	rounds := &rounds{consensus: v.consensus, window: v.window}
	own := func(height int64) *types.Vote {
		return signer.repeatLast(v.genesis.ChainID, v.genesis.Validators, height)
	}
	signer.prepare = func(at position) error {
		if !v.stock {
			reviewLock(v.consensus)
		}
		err := rounds.save(at, own(at.Height))
		if err != nil {
			v.fail(diskFailed(err))
		}
		return err
	}
	v.recalled, signer.lockKnown = rounds.restore(v.Chain.Epoch, signer.record)
	if vote := own(v.decided() + 1); vote != nil {
		v.recalled = append(v.recalled, vote)
	}
}

// work talks to peers until ctx ends.
func (v *voter) work(ctx context.Context) {
	v.workers.Go(func() { v.switchboard.run(ctx) })
	v.workers.Go(func() { v.exchange.run(ctx) })
	v.workers.Go(func() { v.outbox.run(ctx, v.pool, v.exchange.publish) })
	v.workers.Go(func() { v.hurry(ctx) })
	v.workers.Go(func() { v.flood(ctx) })
	var followers sync.WaitGroup
	for id, ahead := range v.ahead {
		followers.Go(func() { v.follow(ctx, id, ahead) })
	}
	<-ctx.Done()
	// CometBFT must not stop under a follower that is handing it a block, unless it has crashed.
	stopped := newSignal()
	go func() { followers.Wait(); stopped.raise() }()
	go func() { v.consensus.Wait(); stopped.raise() }()
	<-stopped
}

// hurry has an idle committee decide the heights that this node sits out, and the first that it
// votes at, sooner than heartbeats would.
func (v *voter) hurry(ctx context.Context) {
	for v.sitOut > 0 && v.decided() <= v.sitOut && sleep(ctx, askAgainAfter) {
		v.outbox.prod()
	}
}

func (v *voter) flood(ctx context.Context) {
	for v.Parts.Flood != nil && sleep(ctx, bundleEvery) {
		if !v.pool.own().within(maxQueued) {
			continue
		}
		if commands := v.Parts.Flood(); len(commands) > 0 {
			v.exchange.publish(commands)
		}
	}
}

// signed hears each of this node's votes, once it is safe to let it out.
func (v *voter) signed(b ballot, vote *cmtproto.Vote) {
	v.switchboard.pushVote(vote)
	v.pacer.voted(b)
	v.votedAt.Store(b.At.Height)
}

// observe sees each message from a peer before CometBFT does.
func (v *voter) observe(from peer.ID, message proto.Message) {
	switch m := message.(type) {
	case *cmtcons.Vote:
		if id, ok := nameOn(v.genesis, m.Vote); ok && id == from {
			v.witness.note(from, m.Vote)
			v.pacer.heard(from, m.Vote.Height)
		}
	case *cmtcons.NewRoundStep:
		if m.Height > v.decided()+2 {
			v.ahead[from].raise()
		}
	}
}
