package consensus

import (
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"ferrowmere.coop/tallyline/internal/platform/disk"
)

// The window is the engine's recent blocks and the bundles that they name, in a plain log: each byte
// is written once, and dropped with its file. The archive is the truth; the window is for delivering
// again what the archive lost in a crash, and for peers that are a little behind.
//
// Two rules keep a decided block from losing its commands. A node votes for a block only when the
// bundles that it names are synced, so f+1 honest nodes hold those of any decided block. And a file
// is removed only when every block that may need it has been released; for that, a bundle is copied
// into the newest file whenever a proposal or a decision names it.
type window struct {
	files  disk.Series
	limits windowLimits
	filled atomic.Int64 // files, since it was opened

	mu        sync.Mutex
	log       []*logFile // oldest first; the last is being written
	nextFile  uint64
	unsynced  bool
	decisions []*decision  // consecutive heights
	rounds    []roundState // of the height in flight, as read from the disk
	bundles   map[digest]held
	ordered   map[digest]int64 // the latest height that names each
	stored    chan struct{}    // closed, and replaced, when a bundle is stored
}

type held struct {
	place
	label
	proven bool // it came down its own lane, in this run
}

// A file is closed at the first block that finds it over any limit.
type windowLimits struct {
	files           int
	bytes           int64
	blocks, records int
}

// defaultWindow keeps some 2,000 blocks or 256 MiB: a minute of a full burst, or hours of heartbeats.
var defaultWindow = windowLimits{files: 8, bytes: 32 << 20, blocks: 256, records: 16 << 10}

func openWindow(fsys disk.FS, dir string, limits windowLimits) (*window, error) {
	w := &window{
		files: disk.Series{FS: fsys, Folder: dir, Suffix: ".log"}, limits: limits,
		bundles: map[digest]held{}, ordered: map[digest]int64{}, stored: make(chan struct{}),
	}
	numbers, err := w.files.Heights()
	if err != nil {
		return nil, err
	}
	for _, number := range numbers {
		file, err := openLogFile(fsys, w.files.Path(number), w.recall)
		if err != nil {
			return nil, errors.Join(err, w.close())
		}
		file.needed = w.top() + 1
		w.log, w.nextFile = append(w.log, file), number+1
	}
	if err := w.startFile(); err != nil {
		return nil, errors.Join(err, w.close())
	}
	return w, nil
}

func (w *window) recall(kind recordKind, contents []byte, at place) {
	switch kind {
	case bundleRecord:
		if b, ok := decodeBundle(contents); ok {
			w.bundles[b.digest] = held{place: at, label: b.label}
		}
	case decisionRecord:
		if d, err := decodeDecision(contents); err == nil {
			w.remember(d)
		}
	case roundRecord:
		if s, ok := decodeRoundState(contents); ok {
			w.rounds = append(w.rounds, s)
		}
	}
}

func (w *window) close() (err error) {
	for _, f := range w.log {
		err = errors.Join(err, f.file.Close())
	}
	return err
}

func (w *window) startFile() error {
	file, err := createLogFile(w.files.FS, w.files.Path(w.nextFile))
	if err == nil {
		w.log, w.nextFile = append(w.log, file), w.nextFile+1
	}
	return err
}

func (w *window) newest() *logFile { return w.log[len(w.log)-1] }

func (w *window) append(kind recordKind, contents []byte) (place, error) {
	w.unsynced = true
	return w.newest().append(kind, contents)
}

// sync makes all that was written safe. Only one goroutine at a time calls it, or save, or secure;
// bundles go on arriving meanwhile.
func (w *window) sync() error {
	w.mu.Lock()
	file, unsynced := w.newest().file, w.unsynced
	w.unsynced = false
	w.mu.Unlock()
	if !unsynced {
		return nil
	}
	return file.SyncData()
}

// save durably adds a decision. If it is not the next one, the window starts again from it.
func (w *window) save(d *decision) error {
	if err := w.write(d); err != nil {
		return err
	}
	if err := w.sync(); err != nil {
		return err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.remember(d)
	f := w.newest()
	f.blocks, f.needed = f.blocks+1, d.block.Height+1
	if f.size < w.limits.bytes && f.blocks < w.limits.blocks && f.records < w.limits.records {
		return nil
	}
	w.filled.Add(1)
	return w.startFile()
}

func (w *window) write(d *decision) error {
	if _, err := w.renew(d.digests()); err != nil {
		return err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	_, err := w.append(decisionRecord, d.encode())
	return err
}

func (w *window) remember(d *decision) {
	if d.block.Height != w.top()+1 {
		w.decisions = nil
	}
	w.decisions, w.rounds = append(w.decisions, d), nil
	for _, name := range d.digests() {
		w.ordered[name] = d.block.Height
	}
}

// saveRound durably adds the state of the height in flight.
func (w *window) saveRound(s roundState) error {
	w.mu.Lock()
	_, err := w.append(roundRecord, s.encode())
	w.mu.Unlock()
	if err != nil {
		return err
	}
	return w.sync()
}

// roundStates returns what earlier runs saved of the height in flight, oldest first.
func (w *window) roundStates() []roundState {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.rounds
}

func (w *window) top() int64 {
	if len(w.decisions) == 0 {
		return 0
	}
	return w.decisions[len(w.decisions)-1].block.Height
}

// span is the lowest and highest heights held, or zeros.
func (w *window) span() (base, top int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.decisions) == 0 {
		return 0, 0
	}
	return w.decisions[0].block.Height, w.top()
}

// at returns the decision at a height, or nil.
func (w *window) at(height int64) *decision {
	w.mu.Lock()
	defer w.mu.Unlock()
	if height > w.top() || height <= w.top()-int64(len(w.decisions)) {
		return nil
	}
	return w.decisions[height-w.decisions[0].block.Height]
}

// latest returns the highest decision, or nil.
func (w *window) latest() *decision {
	_, top := w.span()
	return w.at(top)
}

// prune removes the oldest files, beyond the limit, that no block above released needs.
func (w *window) prune(released int64) (err error) {
	for _, f := range w.forget(released) {
		err = errors.Join(err, f.file.Close(), w.files.FS.Remove(f.path))
	}
	return err
}

func (w *window) canPrune(released int64) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.oldestCanGo(released)
}

func (w *window) oldestCanGo(released int64) bool {
	return len(w.log) > w.limits.files && w.log[0].needed <= min(released, w.top())
}

func (w *window) forget(released int64) (gone []*logFile) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for w.oldestCanGo(released) {
		f := w.log[0]
		gone, w.log = append(gone, f), w.log[1:]
		w.decisions = slices.DeleteFunc(w.decisions, func(d *decision) bool { return d.block.Height < f.needed })
		maps.DeleteFunc(w.bundles, func(_ digest, h held) bool { return h.file == f })
		maps.DeleteFunc(w.ordered, func(_ digest, height int64) bool { return height < f.needed })
	}
	return gone
}
