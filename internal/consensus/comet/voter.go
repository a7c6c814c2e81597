// Package comet runs CometBFT's consensus state machine over this node's own links, mempool, block log and signer.
//
// No other package of the node imports CometBFT. The way of a block through this one:
//
//	transport.go    carries CometBFT's messages, once filter.go has checked them
//	app.go          fills this node's proposals, and decides whether to vote for those of others
//	validator.go    dates each vote (clock.go) and has it signed, once the lock is saved (rounds.go)
//	pace.go         grows the timeouts until a height is decided, and skips proposers that lag (with leap.go)
//	stores.go       saves the decided block in the block log
//
// follow.go catches up with peers, report.go and witness.go hold what a starting node can prove from them, and
// workarounds.go makes up for faults in CometBFT.
//
// Upgrading CometBFT takes more than a new version number. Read its changes against filter.go and workarounds.go.
// Also recheck IngestVerifiedBlock, which CometBFT calls experimental and follow.go uses; replaceWAL, which sets an
// unexported field; and leap.go, which fires a timeout early.
package comet

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	abcicli "github.com/cometbft/cometbft/abci/client"
	cmtconsensus "github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtmempool "github.com/cometbft/cometbft/mempool"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/proxy"
	"github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"
	"github.com/cosmos/gogoproto/proto"

	"ferrowmere.coop/tallyline/internal/consensus/signer"
	"ferrowmere.coop/tallyline/internal/consensus/wake"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/tempo"
)

// A Voter is CometBFT at work in a node that has joined its committee.
type Voter struct {
	Config
	genesis   state.State
	began     time.Time
	first     int64 // the height in flight when it began
	consensus *cmtconsensus.State
	reactor   *cmtconsensus.Reactor
	transport *transport
	validator *validator
	rounds    *rounds
	pacer     *pacer
	clock     *clock
	votedAt   atomic.Int64 // the height of its last vote in this run

	ticker  cmtconsensus.TimeoutTicker
	skipped atomic.Pointer[turn] // the last in which it voted for nothing without waiting for the proposer
	mayLeap wake.Signal

	ahead     map[peer.ID]wake.Signal // raised when that peer says that it is ahead
	ingesting sync.Mutex
}

// Run runs CometBFT from the log's last block until ctx ends. Meanwhile running points to the Voter.
func Run(ctx context.Context, config Config, running *atomic.Pointer[Voter]) error {
	v, key := &Voter{Config: config, genesis: config.Witness.genesis}, ed25519.PrivKey(config.Key)
	sign, err := signer.Open(signer.Config{
		FS: v.Parts.Disk, Dir: v.Dir, Log: timedLog{v.Blocks, v.Tempo}, Sign: key.Sign,
		Prepare: v.beforeSigning, Reckless: v.Parts.IsReckless, Proved: v.Proved,
	}, v.Record)
	if err != nil {
		return err
	}
	defer sign.Close()
	events := types.NewEventBus() // Nothing listens, but CometBFT needs one.
	if err := events.Start(); err != nil {
		return err
	}
	defer events.Stop()

	recalled := v.assemble(ctx, sign, key.PubKey())
	v.reactor.SetEventBus(events)
	if err := v.reactor.Start(); err != nil {
		return fmt.Errorf("starting the engine: %w", err)
	}
	defer v.stop()
	for _, vote := range recalled {
		v.consensus.AddVote(vote, "self") // In the peers' queue, and ahead of them all.
	}
	running.Store(v)
	defer running.Store(nil)
	v.work(ctx)
	return nil
}

// A timedLog tells the tempo how long the disk takes over each vote.
type timedLog struct {
	signer.Log
	tempo *tempo.Meter
}

func (l timedLog) SaveVote(record []byte) error {
	defer func(began time.Time) { l.tempo.Flushed(time.Since(began)) }(time.Now())
	return l.Log.SaveVote(record)
}

// assemble puts CometBFT's parts together, leaving out its mempool, databases, evidence and RPC. It
// returns the votes from before a restart that CometBFT must be given once it has started.
func (v *Voter) assemble(ctx context.Context, sign *signer.Signer, public crypto.PubKey) (recalled []*types.Vote) {
	v.began, v.first, v.ahead = time.Now(), v.decided()+1, map[peer.ID]wake.Signal{}
	for _, id := range v.peers() {
		v.ahead[id] = wake.NewSignal()
	}
	v.pacer = newPacer(proposerRing(v.genesis), v.genesis.InitialHeight, v.Mesh.Self(), v.Heartbeat)
	v.pacer.tempo, v.pacer.caught, v.pacer.pause = v.Tempo, v.Caught, v.Pause
	v.pacer.fitTo(v.FirstCall)

	current := v.genesis.Copy()
	if last := latestDecision(v.Blocks); last != nil {
		current = stateAfter(v.genesis, last)
	}
	v.clock = newClock(v.Config, current.LastBlockTime)
	logger, blocks, noEvidence := logger{v.Log, v.Fail}, blockStore{v.Blocks}, state.EmptyEvidencePool{}
	a := &app{config: &v.Config, pacer: v.pacer, clock: v.clock, ctx: ctx, room: 1}
	client := proxy.NewAppConnConsensus(abcicli.NewLocalClient(nil, a), proxy.NopMetrics())
	executor := state.NewBlockExecutor(noStateStore{v.genesis.Validators}, logger, client, &cmtmempool.NopMempool{}, noEvidence, blocks)

	v.consensus = cmtconsensus.NewState(v.pacer.timing, current, executor, blocks, v.Mempool, conflicts{v.genesis, v.Equivocated})
	v.ticker, v.mayLeap = cmtconsensus.NewTimeoutTicker(), wake.NewSignal()
	v.consensus.SetTimeoutTicker(v.ticker)
	v.consensus.SetLogger(logger)
	v.validator = &validator{sign, public, v.Chain.Epoch, v.consensus, v.clock, v.Parts.VoteTime, v.signed}
	v.consensus.SetPrivValidator(v.validator)
	// CometBFT's write-ahead log is off, and should stay so. It would restore a lock, but liars can fill it, and a block took
	// four more flushes with it, counted from the code. The lock is saved instead (journal/saving-the-lock.md).
	replaceWAL(v.consensus, noWAL{
		stepped: func(now turn, step string) {
			if v.transport.entered(now); step == cstypes.RoundStepPropose.String() {
				v.pacer.awaitProposal(now)
			}
		},
		beforeInput: func() {
			v.Host.AwaitDelivery(ctx)
			v.pacer.keepUp(v.leftBehind(turn{v.consensus.Height, v.consensus.Round}))
		},
	})
	recalled = v.resume(sign)
	v.reactor = cmtconsensus.NewReactor(v.consensus, false)
	v.reactor.SetLogger(logger)
	topic := peer.Topic("order/" + current.ChainID)
	v.transport = newTransport(v.Mesh, topic, v.peers(), v.reactor, &filter{genesis: v.genesis, misled: v.Misled}, v.clock, v.observe)
	v.transport.tempo, v.transport.lost = v.Tempo, v.pacer.lost
	v.transport.turn.Store(&turn{v.consensus.Height, v.consensus.Round})
	// A session that waited inside CometBFT for a paused engine would outlive its link, and keep a place in the mesh.
	queue := unexported(v.consensus, "peerMsgQueue")
	v.transport.awaitRoom = func(link context.Context) {
		if queue.Len() == queue.Cap() {
			v.Host.AwaitDelivery(link)
		}
	}
	a.consensus, a.transport = v.consensus, v.transport
	return recalled
}

// leftBehind reports whether f+1 peers, and so an honest one, are in a later round of a turn's height.
func (v *Voter) leftBehind(at turn) bool {
	ahead := 0
	v.transport.each(func(s *session) {
		if s.height.Load() == at.height && s.round.Load() > at.round {
			ahead++
		}
	})
	return ahead > v.Chain.Faults()
}

// resume takes up the height in flight where the node left it, and returns the votes of its last round.
func (v *Voter) resume(sign *signer.Signer) []*types.Vote {
	v.rounds = &rounds{consensus: v.consensus, log: v.Blocks}
	recalled, lockKnown := v.rounds.restore(v.Chain.Epoch, sign.Record())
	if lockKnown {
		sign.LockRestored()
	}
	if vote := v.ownVote(v.decided() + 1); vote != nil {
		recalled = append(recalled, vote)
	}
	return recalled
}

// ownVote is this node's last vote, if that was at the given height.
func (v *Voter) ownVote(height int64) *types.Vote {
	return v.validator.repeatLast(v.genesis.ChainID, v.genesis.Validators, height)
}

// beforeSigning saves the state of the height in flight.
func (v *Voter) beforeSigning(at signer.Position) error {
	if !v.Parts.Stock {
		reviewLock(v.consensus)
	}
	if at.Step == signer.Precommit {
		v.pacer.choseAt = time.Now()
	}
	err := v.rounds.save(at, v.ownVote(at.Height))
	if err != nil {
		v.Fail(DiskFailed(err))
	}
	return err
}

func (v *Voter) decided() int64   { return v.Chain.Decided(v.Blocks) }
func (v *Voter) peers() []peer.ID { return v.Chain.PeersOf(v.Mesh.Self()) }

// recentHeights is how many blocks may be decided without a node's vote before it no longer counts as voting.
const recentHeights = 32

// An idle committee takes minutes to decide that many. So a peer is also silent
// once it has missed quietHeights, if it has sent no vote for quietFor.
const quietHeights, quietFor = 4, 45 * time.Second

// Activity reports whether this node has voted at a recent height in this run, and which peers have sent it no such vote.
func (v *Voter) Activity() (voting bool, silent []peer.ID) {
	recent := max(v.decided()-recentHeights, 0)
	silent = slices.DeleteFunc(v.peers(), func(id peer.ID) bool {
		last, quiet := max(v.Witness.LatestVote(id).GetHeight(), v.first), min(v.Witness.sinceLatestVote(id), time.Since(v.began))
		return last > recent && (last > v.decided()-quietHeights || quiet < quietFor)
	})
	return v.votedAt.Load() > recent, silent
}

// Connected is how many peers it has a session with.
func (v *Voter) Connected() int { return v.transport.connected() }

// Skew is how far this node's clock is ahead of the median of the committee's.
func (v *Voter) Skew() time.Duration { return v.clock.skew() }

// stop ends CometBFT, and empties its queue of peers' messages. Sessions that were waiting for
// room there would otherwise wait for ever, and keep the whole engine in memory.
func (v *Voter) stop() {
	_ = v.reactor.Stop() // It fails only if it has stopped already.
	for queue, more := unexported(v.consensus, "peerMsgQueue"), true; more; {
		_, more = queue.TryRecv()
	}
}

// work talks to peers until ctx ends.
func (v *Voter) work(ctx context.Context) {
	v.Go(func() { v.transport.run(ctx) })
	v.Mempool.Start(ctx, v.Go)
	v.Go(func() { v.hurry(ctx) })
	v.Go(func() { v.leap(ctx) })
	v.Go(func() { v.leaveDeserted(ctx) })
	v.Go(func() { v.Mempool.Flood(ctx, v.Parts.Flood) })
	var followers sync.WaitGroup
	for id, ahead := range v.ahead {
		followers.Go(func() { v.follow(ctx, id, ahead) })
	}
	<-ctx.Done()
	// CometBFT must not stop under a follower that is handing it a block, unless it has crashed.
	stopped := wake.NewSignal()
	go func() { followers.Wait(); stopped.Raise() }()
	go func() { v.consensus.Wait(); stopped.Raise() }()
	<-stopped
}

// hurry has an idle committee decide the heights that this node sits out, and the first that it
// votes at, sooner than heartbeats would.
func (v *Voter) hurry(ctx context.Context) {
	for v.Record.SitOut > 0 && v.decided() <= v.Record.SitOut && wake.Sleep(ctx, retryAfter) {
		v.Mempool.Hurry()
	}
}

// signed hears each of this node's votes, once it is safe to let it out.
func (v *Voter) signed(b signer.Ballot, vote *cmtproto.Vote) {
	v.transport.pushVote(vote)
	v.pacer.voted(b)
	v.votedAt.Store(b.At.Height)
	if b.At.Step == signer.Prevote && b.Block == (signer.Choice{}) && v.pacer.skipping {
		v.skipped.Store(&turn{b.At.Height, b.At.Round})
		v.mayLeap.Raise()
	}
}

// observe sees each message from a peer before CometBFT does.
func (v *Voter) observe(from peer.ID, message proto.Message) {
	switch m := message.(type) {
	case *cmtcons.Vote:
		if id, ok := nameOn(v.genesis, m.Vote); ok && id == from {
			v.Witness.note(from, m.Vote)
			v.pacer.heard(from, m.Vote.Height)
		}
	case *cmtcons.Proposal:
		if m.Proposal.Round > 0 {
			v.mayLeap.Raise()
		}
	case *cmtcons.NewRoundStep:
		if m.Step >= uint32(cstypes.RoundStepPropose) {
			v.Mempool.Begun(from, m.Height)
		}
		if m.Height > v.decided()+2 {
			v.ahead[from].Raise()
		}
	}
}
