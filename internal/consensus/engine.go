package consensus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cometbft/cometbft/state"

	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/protocol"
)

// An Engine is one node's part in one chain. It runs once.
type Engine struct {
	config   Config
	outbox   *outbox
	released atomic.Int64
	voter    atomic.Pointer[voter] // set once the node has joined
	limits   windowLimits
	fs       disk.FS // for the window and the last vote

	stock bool // a test runs CometBFT without the workarounds of comet.go, except noteStep
}

// New makes an engine, without touching the disk or the network.
func New(config Config) *Engine {
	if config.Log == nil {
		config.Log = slog.New(slog.DiscardHandler)
	}
	if config.BeforePruning == nil {
		config.BeforePruning = func() error { return nil }
	}
	return &Engine{config: config, outbox: newOutbox(), limits: defaultWindow, fs: cmp.Or(config.Parts.Disk, disk.OS)}
}

// Submit offers a command, which must not be changed afterwards. It is ordered unless this engine stops first.
func (e *Engine) Submit(command []byte) error {
	if len(command) > protocol.MaxCommandBytes {
		return protocol.Errorf(protocol.TooLarge, "a command is at most %d bytes", protocol.MaxCommandBytes)
	}
	return e.outbox.add(command)
}

// Hurry asks for a block, even if there is nothing to order.
func (e *Engine) Hurry() { e.outbox.prod() }

// Release says that all blocks up to a height are certified and safe in the node's archive, so that
// the engine need not keep them, and can send lagging peers there. Call it before Run, too.
func (e *Engine) Release(height uint64) { e.released.Store(int64(height)) }

// recentHeights is how many blocks may be decided without a node's vote before it no longer counts as voting.
const recentHeights = 32

// Status may be called at any time.
func (e *Engine) Status() Status {
	var status Status
	status.Waiting = e.outbox.waitingBytes()
	if v := e.voter.Load(); v != nil {
		status.Height = uint64(v.decided())
		recent := max(v.decided()-recentHeights, 0)
		status.Voting, status.Skew = v.votedAt.Load() > recent, v.clock.skew()
		status.Silent = slices.DeleteFunc(v.peers(), func(id peer.ID) bool { return max(v.witness.latestVote(id).GetHeight(), v.first) > recent })
		status.Peers, status.Filled = v.switchboard.connected(), int(v.window.filled.Load())
	}
	return status
}

// A run is the working parts of an engine, while Run lasts.
type run struct {
	Config
	*Engine
	fail    context.CancelCauseFunc
	workers sync.WaitGroup

	genesis  state.State
	window   *window
	pool     *pool
	exchange *exchange
	witness  *witness
	movedOn  tally
	proved   int64 // the highest height that a peer proved decided when the node joined
	// firstCall is how long its peers then took to answer.
	firstCall time.Duration

	firstBlock     atomic.Pointer[decision] // see startFromFirstBlock
	delivered      atomic.Int64
	blockDecided   signal
	blockDelivered signal
}

// Run takes part in the chain, and passes each block above the height after to deliver, in order.
// A block is on disk before it is delivered, and a slow deliver slows this node's voting.
// Run returns when ctx ends, when deliver or the disk fails, or with ErrBehind.
func (e *Engine) Run(ctx context.Context, after uint64, deliver func(Block) error) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	r := &run{Config: e.config, Engine: e, fail: fail, blockDecided: newSignal(), blockDelivered: newSignal()}
	r.delivered.Store(int64(after))
	remembered, err := r.open()
	if err != nil {
		return err
	}
	defer r.window.close()
	defer r.listen()()
	r.workers.Go(func() { fail(r.deliverAll(ctx, deliver)) })

	record, err := r.join(ctx, int64(after), remembered)
	if err == nil {
		err = r.vote(ctx, record)
	}
	fail(err)
	r.workers.Wait()
	return cmp.Or(r.saveFirstBlock(), context.Cause(ctx))
}

// listen answers peers from the moment that the disk is read: after a restart of all nodes, each
// waits for the others' reports.
func (r *run) listen() (stop func()) {
	r.pool = newPool(r.window, r.Chain, slices.Index(r.Chain.Nodes, r.Mesh.Self()))
	r.exchange = newExchange(r.Mesh, r.pool, r.Chain.Nodes, r.fail)
	r.Mesh.Serve(reportTopic, r.exchange.metered(r.answer))
	r.Mesh.Serve(fetchTopic, r.exchange.metered(r.exchange.serve))
	return func() {
		for _, topic := range []peer.Topic{reportTopic, fetchTopic} {
			r.Mesh.Accept(topic, nil)
		}
	}
}

// open reads the disk, and returns the node's last vote if it has one.
func (r *run) open() (remembered *lastVote, err error) {
	if r.genesis, err = r.Chain.genesis(); err != nil {
		return nil, err
	}
	if !slices.Contains(r.Chain.Nodes, r.Mesh.Self()) || r.delivered.Load()+1 < r.genesis.InitialHeight {
		return nil, errors.New("this node is not in the chain's committee, or has not reached its first height")
	}
	if remembered, err = readOwnLastVote(r.fs, r.Dir, r.Mesh.Self()); err != nil {
		return nil, err
	}
	if remembered != nil && remembered.Last.At.Epoch > r.Chain.Epoch {
		return nil, fmt.Errorf("%w: it has voted in epoch %d, and needs that handover back from its peers", ErrBehind, remembered.Last.At.Epoch)
	}
	dir, err := r.chainFolder()
	if err != nil {
		return nil, err
	}
	if r.window, err = openWindow(r.fs, dir, r.limits); err != nil {
		return nil, err
	}
	r.witness = newWitness(r.genesis)
	if last := r.window.latest(); last != nil && last.block.ChainID != r.genesis.ChainID {
		return nil, errors.Join(fmt.Errorf("%s has the blocks of another history, in which a change of committee was made that this node's archive lacks. "+
			"If the other nodes are at work, remove %s; if not, see \"If a handover is lost\" in the runbook", dir, r.Dir), r.window.close())
	} else if last != nil {
		r.witness.foundCommit(last.commit)
	}
	for _, vote := range votesOf(r.window.roundStates()) {
		r.witness.found(vote.ToProto())
	}
	return remembered, nil
}

// chainFolder makes this chain's folder, and removes those of the chains before it.
func (r *run) chainFolder() (string, error) {
	chains := disk.Series{FS: disk.OS, Folder: r.Dir, Suffix: ".chain"}
	dir := chains.Path(r.Chain.Epoch)
	if err := disk.Prepare(disk.OS, dir); err != nil {
		return "", err
	}
	epochs, err := chains.Heights()
	for _, epoch := range epochs {
		if epoch < r.Chain.Epoch {
			err = errors.Join(err, os.RemoveAll(chains.Path(epoch)))
		}
	}
	return dir, err
}

// decided is the height of the last block that this node knows to be decided.
func (r *run) decided() int64 {
	_, top := r.window.span()
	return max(top, r.genesis.InitialHeight-1)
}

func (r *run) peers() []peer.ID {
	self := r.Mesh.Self()
	return slices.DeleteFunc(slices.Clone(r.Chain.Nodes), func(id peer.ID) bool { return id == self })
}
