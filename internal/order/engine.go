package order

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/state"

	"ferrowmere.coop/tallyline/internal/disk"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/protocol"
)

// An Engine is one node's part in one chain. It runs once.
type Engine struct {
	config   Config
	outbox   *outbox
	released atomic.Int64
	voting   atomic.Pointer[run] // set once the node has joined
}

// New makes an engine, without touching the disk or the network.
func New(config Config) *Engine {
	if config.Log == nil {
		config.Log = slog.New(slog.DiscardHandler)
	}
	return &Engine{config: config, outbox: newOutbox()}
}

// Submit offers a command, which must not be changed afterwards. It is ordered unless this engine stops first.
func (e *Engine) Submit(command []byte) error {
	if len(command) > protocol.MaxCommandBytes {
		return protocol.Errorf(protocol.TooLarge, "a command is at most %d bytes", protocol.MaxCommandBytes)
	}
	return e.outbox.add(command)
}

// Release says that all blocks up to a height are certified and safe in the node's archive, so that
// the engine need not keep them.
func (e *Engine) Release(height uint64) { e.released.Store(int64(height)) }

// Status may be called at any time.
func (e *Engine) Status() Status {
	status := Status{Waiting: e.outbox.waitingBytes()}
	if r := e.voting.Load(); r != nil {
		status.Height = uint64(r.decided())
		status.Voting = r.decided() >= r.sitOut
		status.Peers = r.switchboard.connected()
	}
	return status
}

// A run is the working parts of an engine, while Run lasts.
type run struct {
	Config
	*Engine
	fail    context.CancelCauseFunc
	workers sync.WaitGroup

	genesis state.State
	window  *window
	wal     wal
	witness *witness
	movedOn tally

	delivered      atomic.Int64
	blockDecided   signal
	blockDelivered signal

	sitOut      int64
	consensus   *consensus.State
	switchboard *switchboard
	ingesting   sync.Mutex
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

	r.Mesh.Serve(reportTopic, r.answer)
	defer r.Mesh.Accept(reportTopic, nil)
	r.workers.Go(func() { fail(r.deliverAll(ctx, deliver)) })

	record, err := r.join(ctx, int64(after), remembered)
	if err == nil {
		err = r.vote(ctx, record)
	}
	fail(err)
	r.workers.Wait()
	return context.Cause(ctx)
}

// open reads the disk, and returns the node's last vote if it has one.
func (r *run) open() (remembered *lastVote, err error) {
	if r.genesis, err = r.Chain.genesis(); err != nil {
		return nil, err
	}
	if !slices.Contains(r.Chain.Members, r.Mesh.Self()) || r.delivered.Load()+1 < r.genesis.InitialHeight {
		return nil, errors.New("this node is not in the chain's committee, or has not reached its first height")
	}
	if remembered, err = readLastVote(disk.OS, r.Dir); err != nil {
		return nil, err
	}
	if remembered != nil && remembered.Last.At.Epoch > r.Chain.Epoch {
		return nil, ErrBehind // The archive has lost a handover, and must get it back from the peers.
	}
	dir, err := r.chainFolder()
	if err != nil {
		return nil, err
	}
	if r.window, err = openWindow(dir); err != nil {
		return nil, err
	}
	r.wal, r.witness = wal(filepath.Join(dir, "wal")), newWitness(r.genesis)
	if commit := r.window.LoadSeenCommit(r.window.Height()); commit != nil {
		r.witness.foundCommit(commit)
	}
	if err := r.restartWAL(); err != nil {
		return nil, errors.Join(err, r.window.Close())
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

func (r *run) restartWAL() error { return r.wal.restart(r.window.Height(), r.witness.found) }

// decided is the height of the last block that this node knows to be decided.
func (r *run) decided() int64 { return max(r.window.Height(), r.genesis.InitialHeight-1) }

func (r *run) peers() []peer.ID {
	self := r.Mesh.Self()
	return slices.DeleteFunc(slices.Clone(r.Chain.Members), func(id peer.ID) bool { return id == self })
}

// deliverAll passes blocks from the window to the node.
func (r *run) deliverAll(ctx context.Context, deliver func(Block) error) error {
	for ctx.Err() == nil {
		height := r.delivered.Load() + 1
		if height > r.decided() {
			r.blockDecided.wait(ctx)
			continue
		}
		if height < r.window.Base() {
			return ErrBehind // The archive is older than it was when these blocks were released.
		}
		block, err := r.assemble(height)
		if err != nil {
			return err
		}
		if err := deliver(block); err != nil {
			return err
		}
		r.delivered.Store(height)
		r.blockDelivered.raise()
	}
	return nil
}

func (r *run) assemble(height int64) (Block, error) {
	stored := r.window.LoadBlock(height)
	if stored == nil {
		return Block{}, fmt.Errorf("block %d is missing from the engine's store", height)
	}
	block := Block{Height: uint64(height), Time: stored.Time}
	for _, tx := range stored.Txs {
		if b, ok := decodeBundle(tx); ok {
			block.Commands = append(block.Commands, b.commands...)
		}
	}
	return block, nil
}
