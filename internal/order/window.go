package order

import (
	"errors"
	"os"
	"path/filepath"
	"sync"

	"github.com/cometbft/cometbft/store"
	"github.com/cometbft/cometbft/types"
)

// The window is the engine's recent blocks, in CometBFT's own store.
type window struct {
	*store.BlockStore
	dir string

	// Peers ask at any time, and CometBFT panics on a closed store. So an answer
	// holds this to read, and whatever closes the store holds it to write.
	answering sync.RWMutex
	closed    bool
}

func (w *window) close() error {
	w.answering.Lock()
	defer w.answering.Unlock()
	w.closed = true
	return w.Close()
}

func openWindow(dir string) (*window, error) {
	w := &window{dir: dir}
	return w, w.open()
}

func (w *window) open() error {
	db, err := openPebble(filepath.Join(w.dir, "blocks.db"))
	if err == nil {
		w.BlockStore = store.NewBlockStore(db)
	}
	return err
}

// restartFrom drops everything, and keeps one block from which to go on.
func (w *window) restartFrom(d *decision) error {
	w.answering.Lock()
	defer w.answering.Unlock()
	if w.Height() > 0 {
		if err := errors.Join(w.Close(), os.RemoveAll(filepath.Join(w.dir, "blocks.db")), w.open()); err != nil {
			w.closed = true
			return err
		}
	}
	w.SaveBlock(d.block, d.parts, d.commit)
	return nil
}

// encoded returns the decision at a height, or nil.
func (w *window) encoded(height int64) []byte {
	meta, commit := w.LoadBlockMeta(height), w.LoadSeenCommit(height)
	if meta == nil || commit == nil {
		return nil
	}
	parts := types.NewPartSetFromHeader(meta.BlockID.PartSetHeader)
	for i := range int(parts.Total()) {
		parts.AddPart(w.LoadBlockPart(height, i))
	}
	return encodeDecision(parts, commit)
}
