// Package order puts commands in one order that all honest nodes agree on.
package order

import (
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"time"

	"ferrowmere.coop/tallyline/internal/peer"
)

var (
	// ErrBusy means that the node already has as many commands waiting as it can finish soon.
	ErrBusy = errors.New("too many commands are waiting to be ordered")
	// ErrBehind means that the peers' engines no longer hold the next block. Fetch what they have
	// archived, and run a new Engine from there.
	ErrBehind = errors.New("too far behind the committee")
)

// A Block is the commands that were decided at one height. A lying node can put any bytes there,
// and a command may be ordered more than once.
type Block struct {
	Height   uint64
	Time     time.Time // later than the last block's, except that a chain's first block has Chain.Start
	Commands [][]byte
}

// A Chain is the blocks of one committee. All of its nodes must describe it alike.
type Chain struct {
	Ledger  [32]byte
	Epoch   uint64
	First   uint64    // the height of its first block: 1, or one more than the handover's
	Start   time.Time // the charter's time, or that of the handover's block
	Members []peer.ID
}

// Config is what an Engine needs.
type Config struct {
	Dir       string // as prepared by Init; the same for every epoch
	Key       ed25519.PrivateKey
	Chain     Chain
	Heartbeat time.Duration // an idle committee makes an empty block this often
	Mesh      *peer.Mesh    // must know all of Chain.Members
	Log       *slog.Logger
	Parts     Parts
}

// Parts replaces pieces of an engine, for tests that need one to misbehave. A node leaves it empty.
type Parts struct {
	// Guard decides what may be signed, in place of the record of the node's last vote.
	Guard func() bool
	// Propose rewrites the commands of each block that this node proposes.
	Propose func(commands [][]byte) [][]byte
	// VoteTime rewrites the time in each of this node's votes, from which blocks get theirs.
	VoteTime func(time.Time) time.Time
}

// Status is how an engine is doing.
type Status struct {
	Height  uint64 // of the last block decided
	Voting  bool   // false while it starts, and while it sits out heights that a former self may have signed
	Peers   int    // connected
	Waiting int    // bytes submitted here and not yet ordered
}

// Init records in dir that a new node has never voted. Call it only when the node's key is made:
// a node without such a record sits out the heights in flight, and a whole committee of them never starts.
func Init(dir string) error { return nil }

// An Engine is one node's part in one chain. It runs once.
type Engine struct{ config Config }

// New makes an engine, without touching the disk or the network.
func New(config Config) *Engine { return &Engine{config} }

// Run takes part in the chain, and passes each block above the height after to deliver, in order.
// A block is on disk before it is delivered, and a slow deliver slows this node's voting.
// Run returns when ctx ends, when deliver or the disk fails, or with ErrBehind.
func (e *Engine) Run(ctx context.Context, after uint64, deliver func(Block) error) error {
	<-ctx.Done()
	return ctx.Err()
}

// Submit offers a command, which must not be changed afterwards. It is ordered unless this engine stops first.
func (e *Engine) Submit(command []byte) error { return ErrBusy }

// Release says that all blocks up to a height are certified and safe in the node's archive, so that
// the engine need not keep them.
func (e *Engine) Release(height uint64) {}

// Status may be called at any time.
func (e *Engine) Status() Status { return Status{} }
