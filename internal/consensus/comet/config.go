package comet

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"time"

	"ferrowmere.coop/tallyline/internal/consensus/blocklog"
	"ferrowmere.coop/tallyline/internal/consensus/bundle"
	"ferrowmere.coop/tallyline/internal/consensus/mempool"
	"ferrowmere.coop/tallyline/internal/consensus/signer"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/internal/tempo"
)

// Config is what a Voter needs.
type Config struct {
	Dir       string
	Key       ed25519.PrivateKey
	Chain     Chain
	Heartbeat time.Duration
	Mesh      *peer.Mesh
	Log       *slog.Logger
	Parts     Parts
	Tempo     *tempo.Meter

	// These may be nil; see consensus.Config.
	Equivocated, Misled func(peer.ID)
	Caught              func(peer.ID) bool
	Pause               func() time.Duration

	Blocks  *blocklog.Log // as OpenLog returns it
	Mempool *mempool.Mempool
	Witness *Witness
	Host    Host
	Fail    func(error)  // ends the run
	Go      func(func()) // starts a goroutine that the run will wait for

	// These are what the node learnt as it joined.
	Record    signer.Record
	Proved    int64         // the highest height that a peer proved decided
	FirstCall time.Duration // how long its peers took to answer
}

// A Host delivers the blocks that a Voter decides, and gets it those that it has missed.
type Host interface {
	// BlockDecided says that the log has a new block.
	BlockDecided()
	// Delivered is the height of the last block that the node has taken.
	Delivered() int64
	// AwaitDelivery waits while too many decided blocks are undelivered.
	AwaitDelivery(ctx context.Context)
	// FetchBlocks asks a peer for encoded blocks, from a height on.
	FetchBlocks(ctx context.Context, id peer.ID, from int64) [][]byte
	// Expect tells of blocks that are proved decided and wait to enter the log, in order. It replaces the last call's.
	Expect([]blocklog.Block)
	// RestartFrom ends the run, and has the next one start after a block.
	RestartFrom(blocklog.Block)
}

// Parts replaces pieces of an engine, for tests that need one to misbehave. A node leaves it empty.
// Each part lets a test or the lab stage a fault or a lie, and gains a real node nothing.
// Never set one in service. See journal/liars.md.
type Parts struct {
	// Reckless, while it returns true, has any vote or proposal signed, whatever was signed before.
	Reckless func() bool
	// Propose may give other commands for a block that this node proposes.
	Propose func(commands [][]byte) (instead [][]byte, replace bool)
	// Pick may choose that block from the waiting bundles that every peer holds.
	Pick func(waiting []*bundle.Bundle) (picked []*bundle.Bundle, replace bool)
	// Flood is asked every few ms for commands to pass to the peers, as long as they will take any.
	Flood func() [][]byte
	// Clock replaces the wall clock.
	Clock func() time.Time
	// VoteTime rewrites the time in each of this node's votes, from which blocks get theirs, and the time that it tells.
	VoteTime func(time.Time) time.Time
	// Disk is the file system of the block log and the last vote.
	Disk disk.FS
	// LogLimits replaces the limits of the block log.
	LogLimits blocklog.Limits
	// Stock runs CometBFT without reviewLock, offerLockedBlock and RestartFrom, to see whether it still needs them.
	// It is off since the committee can then halt. Only the
	// workarounds' tests set it: run them at each upgrade of CometBFT (journal/halts.md).
	Stock bool
}

// IsReckless reports whether Reckless is set and returns true.
func (p Parts) IsReckless() bool { return p.Reckless != nil && p.Reckless() }
