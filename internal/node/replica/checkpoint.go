package replica

import (
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/store"
	"ferrowmere.coop/tallyline/protocol"
)

// Work is measured in small commands. A checkpoint costs in proportion to the
// number of devices, so it is due after work in the same proportion: its cost
// per sync is then the same for a ledger of any size, and replay stays short.
//
// Every node counts from the first block or from a checkpoint, so all have theirs at the same heights, and can sign
// them together. A change to this rule therefore takes a new ledger.CheckpointVersion, or new rules.
const (
	defaultCheckpointWork = 20_000
	devicesPerWork        = 4
	bytesPerWork          = 2 << 10
)

// A checkpointer saves checkpoints in the background.
type checkpointer struct {
	store   *store.Store
	log     *slog.Logger
	minWork int

	work      int
	afterLoss bool // One is due at once, since no node takes a snapshot from before an accepted loss.
	held      atomic.Pointer[ledger.Snapshot]
	writing   sync.Mutex
	stopped   sync.Once
}

// consider counts the work of the block that l has just applied. If a checkpoint
// belongs after it, the state is held until that height is certified: before
// then, a restart must replay the block, to vote for it again.
func (c *checkpointer) consider(l *ledger.Ledger, applied *ledger.Applied) {
	if applied.Committee != nil { // A restart must replay a handover's block, to make the handover again.
		c.afterLoss = c.afterLoss || l.Rules() >= 5 && applied.Handover(protocol.Certificate{}).Result.LossAccepted
		return
	}
	block, bytes := &applied.Block, 0
	for _, command := range block.Commands {
		bytes += len(command)
	}
	c.work += 1 + len(block.Commands) + bytes/bytesPerWork
	if c.afterLoss || c.work >= max(c.minWork, l.DeviceCount()/devicesPerWork) {
		c.work, c.afterLoss = 0, false
		c.held.Store(l.Snapshot())
	}
}

// certified saves the snapshot that waited for a height, unless the last is
// still being written. A failure ends the store, and with it the node.
func (c *checkpointer) certified(height uint64) {
	snapshot := c.held.Load()
	if snapshot == nil || snapshot.Height() > height || !c.writing.TryLock() {
		return
	}
	c.held.CompareAndSwap(snapshot, nil)
	go func() {
		defer c.writing.Unlock()
		start := time.Now()
		err := c.store.SaveCheckpoint(snapshot.Height(), func(w io.Writer) error {
			_, err := snapshot.WriteTo(w)
			return err
		})
		c.log.Info("checkpoint", "height", snapshot.Height(), "took", time.Since(start), "error", err)
	}()
}

// stop waits for a checkpoint that is being written, and lets no other start.
func (c *checkpointer) stop() { c.stopped.Do(c.writing.Lock) }
