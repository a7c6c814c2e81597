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

	"ferrowmere.coop/tallyline/internal/consensus/blocklog"
	"ferrowmere.coop/tallyline/internal/consensus/comet"
	"ferrowmere.coop/tallyline/internal/consensus/mempool"
	"ferrowmere.coop/tallyline/internal/consensus/signer"
	"ferrowmere.coop/tallyline/internal/consensus/wake"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/internal/tempo"
	"ferrowmere.coop/tallyline/protocol"
)

// An Engine is one node's part in one chain. It runs once.
type Engine struct {
	config   Config
	outbox   *mempool.Outbox
	released atomic.Int64
	voter    atomic.Pointer[comet.Voter] // set once the node has joined

	mu     sync.Mutex
	blocks *blocklog.Log // while Run has it open
}

// New makes an engine, without touching the disk or the network.
func New(config Config) *Engine {
	if config.Log == nil {
		config.Log = slog.New(slog.DiscardHandler)
	}
	if config.BeforePruning == nil {
		config.BeforePruning = func() error { return nil }
	}
	config.Tempo = cmp.Or(config.Tempo, new(tempo.Meter))
	config.Parts.Disk, config.Parts.LogLimits = cmp.Or(config.Parts.Disk, disk.OS), cmp.Or(config.Parts.LogLimits, blocklog.DefaultLimits)
	return &Engine{config: config, outbox: mempool.NewOutbox()}
}

// Submit offers a command, which must not be changed afterwards. It is sequenced unless this engine stops first.
func (e *Engine) Submit(command []byte) error {
	if len(command) > protocol.MaxCommandBytes {
		return protocol.Errorf(protocol.TooLarge, "a command is at most %d bytes", protocol.MaxCommandBytes)
	}
	return e.outbox.Add(command)
}

// Hurry asks for a block, even if there is nothing to sequence.
func (e *Engine) Hurry() { e.outbox.Hurry() }

// Release says that all blocks up to a height are certified and safe in the node's archive, so that
// the engine need not keep them, and can send lagging peers there. Call it before Run, too.
func (e *Engine) Release(height uint64) { e.released.Store(int64(height)) }

// Secure makes durable the engine's proof that a delivered block was decided. Call it before signing the block's outcome,
// since a node that joins learns from those proofs how high a client's certificate can be. It waits for Run to have the block.
func (e *Engine) Secure(ctx context.Context, height uint64) error {
	for ; ctx.Err() == nil; wake.Sleep(ctx, askAgainAfter) {
		if held, err := e.syncThrough(int64(height)); held {
			return err
		}
	}
	return ctx.Err()
}

func (e *Engine) syncThrough(height int64) (held bool, err error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.blocks == nil || e.config.Chain.Decided(e.blocks) < height {
		return false, nil
	}
	if err := e.blocks.SyncThrough(height); err != nil {
		return true, comet.DiskFailed(err)
	}
	return true, nil
}

func (e *Engine) setBlocks(blocks *blocklog.Log) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.blocks = blocks
}

// Status may be called at any time.
func (e *Engine) Status() Status {
	var status Status
	if v := e.voter.Load(); v != nil {
		status.Height = uint64(v.Chain.Decided(v.Blocks))
		status.Voting, status.Silent = v.Activity()
		status.Peers, status.Skew = v.Connected(), v.Skew()
	}
	return status
}

// Peers is Status().Peers, cheaply enough to ask for every command.
func (e *Engine) Peers() int {
	if v := e.voter.Load(); v != nil {
		return v.Connected()
	}
	return 0
}

// Proved is the highest height that the peers showed to be decided when the node joined, and false until it has.
func (e *Engine) Proved() (height uint64, joined bool) {
	if v := e.voter.Load(); v != nil {
		return uint64(v.Proved), true
	}
	return 0, false
}

// Voter is the running CometBFT adapter, or nil until the node has joined. It is for tests.
func (e *Engine) Voter() *comet.Voter { return e.voter.Load() }

// A run is the working parts of an engine, while Run lasts.
type run struct {
	Config
	released *atomic.Int64
	fail     context.CancelCauseFunc
	workers  sync.WaitGroup

	blocks  *blocklog.Log
	mempool *mempool.Mempool
	witness *comet.Witness
	movedOn tally

	firstBlock     atomic.Pointer[blocklog.Block]   // see RestartFrom
	expected       atomic.Pointer[[]blocklog.Block] // see Expect
	clueless       atomic.Bool                      // it has lost its votes, and has yet to hear where the chain stands
	delivered      atomic.Int64
	blockDecided   wake.Signal
	blockDelivered wake.Signal
	mayPrune       wake.Signal
}

// Run takes part in the chain, and passes each block above the height after to deliver, in order.
// A block may not be durable yet when it is delivered: see Secure. A slow deliver slows this node's voting.
// Run returns when ctx ends, when deliver or the disk fails, or with ErrBehind.
func (e *Engine) Run(ctx context.Context, after uint64, deliver func(Block) error) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	r := &run{Config: e.config, released: &e.released, fail: fail, blockDecided: wake.NewSignal(), blockDelivered: wake.NewSignal(), mayPrune: wake.NewSignal()}
	r.delivered.Store(int64(after))
	remembered, err := r.open()
	if err != nil {
		return err
	}
	defer r.blocks.Close()
	e.setBlocks(r.blocks)
	defer e.setBlocks(nil)
	r.mempool = mempool.New(mempool.Config{
		Mesh: r.Mesh, Nodes: r.Chain.Nodes, Self: r.Mesh.Self(), Log: r.blocks, Outbox: e.outbox, Tempo: r.Tempo, Caught: r.Caught, Inspect: r.Inspect,
		DiskFailed: func(err error) { fail(comet.DiskFailed(err)) },
	})
	r.clueless.Store(r.hasForgotten(remembered))
	// Peers are answered from now on: after a restart of all nodes, each waits for the others' reports.
	defer r.mempool.Serve(ReportTopic, r.answer)()
	r.workers.Go(func() { fail(r.deliverAll(ctx, deliver)) })
	r.workers.Go(func() { fail(r.pruneAll(ctx)) })
	r.workers.Go(func() { r.tuneMesh(ctx) })

	config := comet.Config{
		Dir: r.Dir, Key: r.Key, Chain: r.Chain, Heartbeat: r.Heartbeat, Mesh: r.Mesh, Log: r.Log, Parts: r.Parts,
		Equivocated: r.Equivocated, Misled: r.Misled, Caught: r.Caught, Pause: r.Pause, Tempo: r.Tempo,
		Blocks: r.blocks, Mempool: r.mempool, Witness: r.witness, Host: r, Fail: fail, Go: r.workers.Go,
	}
	if err = r.join(ctx, int64(after), remembered, &config); err == nil {
		err = comet.Run(ctx, config, &e.voter)
	}
	fail(err)
	r.workers.Wait()
	return cmp.Or(r.saveFirstBlock(), context.Cause(ctx))
}

// tuneMesh keeps the tempo up to date with the round trip to a quorum, and the mesh with the tempo.
func (r *run) tuneMesh(ctx context.Context) {
	for ; ctx.Err() == nil; wake.Sleep(ctx, 250*time.Millisecond) {
		r.Tempo.SetTrip(r.Mesh.QuorumTrip(r.Chain.Nodes))
		r.Mesh.SetLinger(r.Tempo.Limits().Linger)
	}
}

// open reads the disk, and returns the node's last vote if it has one.
func (r *run) open() (remembered *signer.Record, err error) {
	if err := r.Chain.Validate(); err != nil {
		return nil, err
	}
	if !slices.Contains(r.Chain.Nodes, r.Mesh.Self()) || r.delivered.Load()+1 < int64(r.Chain.First) {
		return nil, errors.New("this node is not in the chain's committee, or has not reached its first height")
	}
	if remembered, err = signer.ReadOwn(r.Parts.Disk, r.Dir, r.Mesh.Self()); err != nil {
		return nil, err
	}
	if remembered != nil && remembered.Last.At.Epoch > r.Chain.Epoch {
		return nil, fmt.Errorf("%w: it has voted in epoch %d, and needs that handover back from its peers", ErrBehind, remembered.Last.At.Epoch)
	}
	dir, err := r.chainFolder()
	if err != nil {
		return nil, err
	}
	if r.blocks, err = comet.OpenLog(r.Parts.Disk, dir, r.Parts.LogLimits); err != nil {
		return nil, err
	}
	if r.witness, err = comet.NewWitness(r.Chain, r.Mesh.Self(), r.blocks); errors.Is(err, comet.ErrOtherChain) {
		err = fmt.Errorf("%s has the blocks of another history, in which a change of committee was made that this node's archive lacks. "+
			"If the other nodes are at work, remove %s; if not, see \"If a handover is lost\" in the runbook", dir, r.Dir)
	}
	if err == nil {
		remembered, err = signer.Recall(remembered, r.blocks, r.Chain.Epoch)
	}
	if err != nil {
		return nil, errors.Join(err, r.blocks.Close())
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

func (r *run) decided() int64   { return r.Chain.Decided(r.blocks) }
func (r *run) peers() []peer.ID { return r.Chain.PeersOf(r.Mesh.Self()) }

// Begin records in dir that a node is done with the chains before an epoch's, and has signed nothing in that one.
// Call it only when that is sure, as when the node's key is new; see signer.Begin.
func Begin(dir string, node peer.ID, epoch uint64) error {
	return signer.Begin(disk.OS, dir, node, epoch)
}

// HasVoteRecord reports whether an engine in dir knows its last vote, and so can vote from its first block.
func HasVoteRecord(dir string) bool {
	record, err := signer.Read(disk.OS, dir)
	return err == nil && record != nil
}

// Distrust records in dir that the node's record of its votes may be old; see signer.Distrust.
func Distrust(dir string, node peer.ID) error { return signer.Distrust(disk.OS, dir, node) }
