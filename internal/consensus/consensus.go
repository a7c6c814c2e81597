// Package consensus puts commands in one sequence that all honest nodes agree on, though f of 3f+1 are Byzantine.
//
// An Engine joins four parts, each of which owns its state:
//
//	mempool   spreads commands to every node, in bundles, and chooses the bundles for a block
//	comet     runs CometBFT, which agrees on blocks that list the bundles' digests
//	signer    records each vote on disk before it signs, and never signs two that conflict
//	blocklog  keeps the recent blocks and their bundles on disk
//
// The Engine itself finds a starting node's place in the chain (join.go), asks peers for the blocks that it has missed
// (report.go), and hands decided blocks to the node (deliver.go).
//
// Each of a block's two votes takes an fsync of the block log and one of the signer's record, and the next block waits for only those.
// The archive takes two more before the outcome is signed, and Secure a seventh if no prevote has synced the decision by then.
package consensus

import (
	"crypto/ed25519"
	"errors"
	"log/slog"
	"time"

	"ferrowmere.coop/tallyline/internal/consensus/comet"
	"ferrowmere.coop/tallyline/internal/consensus/mempool"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/tempo"
)

var (
	// ErrBusy means that the node already has as many commands waiting as it can finish soon.
	ErrBusy = mempool.ErrBusy
	// ErrBehind means that the peers' engines no longer hold the next block. Fetch what they have
	// archived, and run a new Engine from there.
	ErrBehind = errors.New("too far behind the committee")
)

// A Block is the commands that were decided at one height. A lying node can put any bytes there,
// and a command may be sequenced more than once.
type Block struct {
	Height   uint64
	Time     time.Time // later than the last block's, except that a chain's first block has Chain.Start
	Commands [][]byte
	// Senders has the node that sent each command out, or the zero ID if this one has no proof of that.
	// Unlike the rest, it may differ from node to node.
	Senders []peer.ID
}

// A Chain is the blocks of one committee.
type Chain = comet.Chain

// Parts replaces pieces of an engine, for tests. A node leaves it empty.
type Parts = comet.Parts

// Config is what an Engine needs.
type Config struct {
	Dir       string // as prepared by Begin; the same for every epoch
	Key       ed25519.PrivateKey
	Chain     Chain
	Heartbeat time.Duration // an idle committee makes an empty block this often
	Mesh      *peer.Mesh    // must know all of Chain.Nodes
	Log       *slog.Logger
	Parts     Parts
	// Tempo is given the engine's measures, and sets its timeouts. It may be nil, or outlast the engine.
	Tempo *tempo.Meter

	// BeforePruning, if set, must make durable whatever Release has relied on, such as the certificate. A power
	// cut could otherwise leave blocks that a lagging peer can get from neither the block log nor the archive.
	BeforePruning func() error

	// Equivocated, if set, is told whenever a node is seen to have signed two votes that conflict.
	Equivocated func(peer.ID)
	// Misled, if set, is told who sent each block or vote that no honest node would have passed on.
	Misled func(peer.ID)
	// Inspect, if set, is shown a few commands of each peer's large bundles before they are sequenced.
	Inspect func(sender peer.ID, command []byte)
	// Caught, if set, says whether a peer has lately been proved to lie. Its proposals are not waited for,
	// and few of its bundles are proposed.
	Caught func(peer.ID) bool
	// Pause, if set, is how much longer than usual to wait after a block. It must not block, and must say about the same at every node.
	Pause func() time.Duration
}

// Status is how an engine is doing.
type Status struct {
	Height uint64 // of the last block decided
	Voting bool   // whether it has voted at a recent height, in this run
	Peers  int    // connected
	// Silent are the peers that have sent it no vote at any recent height.
	Silent []peer.ID
	// Skew is how far its clock is ahead of the median of the committee's.
	Skew time.Duration
}
