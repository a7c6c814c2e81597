// Package consensus puts commands in one order that all honest nodes agree on.
//
// The agreement is CometBFT's: its consensus state machine and its vote gossip run
// unchanged, and this package supplies what surrounds them. A command's way through:
//
//	outbox.go    Submit gathers commands into bundles, as fast as they spread (admit.go)
//	exchange.go  each bundle goes straight to every node, which tells the others that it holds it
//	propose.go   a proposer lists the digests of those that enough nodes hold
//	app.go       a node votes once it holds them too, and fetches any that it lacks (fetch.go)
//	clock.go     a vote's time, from which the next block gets its own
//	signer.go    each vote is on disk before it is signed
//	pace.go      timeouts grow until a height is decided
//	rounds.go    and so is the lock, and the votes that led to it
//	deliver.go   a decided block is put together from the window, and handed to the node
//
// comet.go works round faults in CometBFT. A starting node first finds its place (join.go), and one that falls behind follows its peers (follow.go).
package consensus

import (
	"crypto/ed25519"
	"errors"
	"log/slog"
	"time"

	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/platform/disk"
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
	// Senders has the node that sent each command to this one, or the zero ID if it came some other way.
	// Unlike the rest, it may differ from node to node.
	Senders []peer.ID
}

// Config is what an Engine needs.
type Config struct {
	Dir       string // as prepared by Begin; the same for every epoch
	Key       ed25519.PrivateKey
	Chain     Chain
	Heartbeat time.Duration // an idle committee makes an empty block this often
	Mesh      *peer.Mesh    // must know all of Chain.Nodes
	Log       *slog.Logger
	Parts     Parts

	// BeforePruning, if set, must make durable whatever Release has relied on, such as the certificate. A power
	// cut could otherwise leave blocks that a lagging peer can get from neither the window nor the archive.
	BeforePruning func() error

	// Equivocated, if set, is told whenever a node is seen to have signed two votes that conflict.
	Equivocated func(peer.ID)
	// Misled, if set, is told who sent each block or vote that no honest node would have passed on.
	Misled func(peer.ID)
	// Caught, if set, says whether a peer has lately been proved to lie. Its proposals are not waited for.
	Caught func(peer.ID) bool
}

// Parts replaces pieces of an engine, for tests that need one to misbehave. A node leaves it empty.
type Parts struct {
	// Reckless, while it returns true, has any vote or proposal signed, whatever was signed before.
	Reckless func() bool
	// Propose may give other commands for a block that this node proposes.
	Propose func(commands [][]byte) (instead [][]byte, replace bool)
	// Flood is asked every few ms for commands to pass to the peers, as long as they will take any.
	Flood func() [][]byte
	// Clock replaces the wall clock.
	Clock func() time.Time
	// VoteTime rewrites the time in each of this node's votes, from which blocks get theirs, and the time that it tells.
	VoteTime func(time.Time) time.Time
	// Disk is the file system of the window and the last vote.
	Disk disk.FS
}

func (p Parts) reckless() bool { return p.Reckless != nil && p.Reckless() }

// Status is how an engine is doing.
type Status struct {
	Height  uint64 // of the last block decided
	Voting  bool   // whether it has voted at a recent height, in this run
	Peers   int    // connected
	Waiting int    // bytes submitted here and not yet ordered
	Filled  int    // files of the window, in this run; each has about 32 MiB or 256 blocks
	// Silent are the peers that have sent it no vote at any recent height.
	Silent []peer.ID
	// Skew is how far its clock is ahead of the median of the committee's.
	Skew time.Duration
}
