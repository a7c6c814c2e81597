package node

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

// A checkpoint is due once replaying the blocks since the last would take about
// a second, unless the last is very recent. The unit of work is one small
// command. The rule looks only at blocks, so all nodes choose the same heights.
const (
	checkpointWork = 50_000
	bytesPerWork   = 2 << 10
	checkpointGap  = 30 * time.Second
)

// A checkpointer saves checkpoints in the background.
type checkpointer struct {
	store *store.Store
	log   *slog.Logger

	work    int
	last    protocol.Time
	held    atomic.Pointer[ledger.Snapshot]
	writing sync.Mutex
}

// due counts a block's work, and reports whether a checkpoint belongs after it.
func (c *checkpointer) due(applied *ledger.Applied) bool {
	bytes := 0
	for _, command := range applied.Block.Commands {
		bytes += len(command)
	}
	c.work += 1 + len(applied.Block.Commands) + bytes/bytesPerWork
	now := applied.Block.Time
	if c.work < checkpointWork || now < c.last.Add(protocol.PeriodOf(checkpointGap)) {
		return false
	}
	c.work, c.last = 0, now
	return true
}

// hold keeps a snapshot until its height is certified. Before that, a restart
// must replay the block, to vote for it again.
func (c *checkpointer) hold(snapshot *ledger.Snapshot) { c.held.Store(snapshot) }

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
func (c *checkpointer) stop() { c.writing.Lock() }
