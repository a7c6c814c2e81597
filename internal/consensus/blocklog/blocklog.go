// Package blocklog keeps on disk the recent blocks, their bundles, the state of the height in flight, and the last vote.
package blocklog

import (
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"ferrowmere.coop/tallyline/internal/consensus/bundle"
	"ferrowmere.coop/tallyline/internal/platform/disk"
)

// A Log holds recent blocks and the bundles that they name in append-only files. It exists to deliver again the blocks
// that the node's archive lost in a crash, and to serve peers that are a little behind.
//
// Two rules keep a decided block from losing its commands. First, a node votes for a block only when the block's
// bundles are synced, so f+1 honest nodes hold the bundles of any decided block. Second, a file is removed
// only when every block that may need it has been released. To make that easy to know, a bundle is copied into the
// newest file whenever a proposal or a decided block names it.
//
// Nothing is synced until something depends on it, and a vote's record comes after all that the vote depends on. So one
// fsync serves a prevote, its bundles and the block before, and another serves a precommit and its lock.
type Log struct {
	series disk.Series
	limits Limits
	decode func([]byte) (Block, error)

	pruning sync.Mutex // keeps the newest file the same until a vote that was copied there has been synced
	syncing sync.Mutex
	failed  error // of a sync, after which no other can be believed

	mu        sync.Mutex
	files     []*logFile // oldest first; the last is being written
	nextFile  uint64
	unsynced  bool
	durable   int64  // the height of the last decision that has been synced
	vote      []byte // the last that was saved
	voteIn    *logFile
	decisions []Block  // consecutive heights
	rounds    [][]byte // of the height in flight, as read from the disk
	bundles   map[bundle.Digest]held
	sequenced map[bundle.Digest]int64 // the latest height that names each
	stored    chan struct{}           // closed, and replaced, when a bundle is stored
}

// A Block is a decided block, as far as the log needs to know it.
type Block interface {
	Height() int64
	Time() time.Time
	Digests() []bundle.Digest // of its bundles
	Encode() []byte
}

type held struct {
	location
	bundle.Label
	proven bool // it came straight from the node that its label names, in this run
}

// Limits bound a log. It starts a new file after the first block that finds the current one at any limit, and prunes
// the oldest once it has more than Files.
type Limits struct {
	Files           int
	Bytes           int64
	Blocks, Records int
}

// DefaultLimits keeps some 2,000 blocks or 256 MiB: a minute of a full burst, or hours of heartbeats.
var DefaultLimits = Limits{Files: 8, Bytes: 32 << 20, Blocks: 256, Records: 16 << 10}

// Open reads the log in dir, and starts a new file. decode is the inverse of Block.Encode.
func Open(fsys disk.FS, dir string, limits Limits, decode func([]byte) (Block, error)) (*Log, error) {
	l := &Log{
		series: disk.Series{FS: fsys, Folder: dir, Suffix: ".log"}, limits: limits, decode: decode,
		bundles: map[bundle.Digest]held{}, sequenced: map[bundle.Digest]int64{}, stored: make(chan struct{}),
	}
	numbers, err := l.series.Heights()
	if err != nil {
		return nil, err
	}
	for _, number := range numbers {
		if err := l.load(l.series.Path(number)); err != nil {
			return nil, errors.Join(err, l.Close())
		}
		l.nextFile = number + 1
	}
	// A killed process may have left a file whose name is not yet safe.
	if err := errors.Join(l.startFile(), disk.SyncFolder(fsys, dir)); err != nil {
		return nil, errors.Join(err, l.Close())
	}
	l.durable, l.newest().named = l.top(), true
	return l, nil
}

// load reads a file, or removes it if no record was ever begun in it. Each run starts a file, and a node that cannot
// get on may run any number of times with nothing pruned.
func (l *Log) load(path string) error {
	file, err := openLogFile(l.series.FS, path, l.recall)
	if err != nil {
		return err
	}
	if info, err := file.file.Stat(); err == nil && info.Size() <= disk.HeaderSize {
		return errors.Join(file.file.Close(), l.series.FS.Remove(path))
	}
	file.needed, l.files = l.top()+1, append(l.files, file)
	return nil
}

func (l *Log) recall(kind recordKind, contents []byte, at location) {
	switch kind {
	case bundleRecord:
		if b, ok := bundle.Decode(contents); ok {
			l.bundles[b.Digest] = held{location: at, Label: b.Label}
		}
	case decisionRecord:
		if d, err := l.decode(contents); err == nil {
			l.remember(d)
		}
	case roundRecord:
		l.rounds = append(l.rounds, contents)
	case voteRecord:
		l.vote, l.voteIn = contents, at.file
	}
}

// Close closes the files, without syncing them.
func (l *Log) Close() (err error) {
	for _, f := range l.files {
		err = errors.Join(err, f.file.Close())
	}
	return err
}

func (l *Log) startFile() error {
	file, err := createLogFile(l.series.FS, l.series.Path(l.nextFile))
	if err == nil {
		l.files, l.nextFile = append(l.files, file), l.nextFile+1
	}
	return err
}

func (l *Log) newest() *logFile { return l.files[len(l.files)-1] }

func (l *Log) append(kind recordKind, contents []byte) (location, error) {
	l.unsynced = true
	return l.newest().append(kind, contents)
}

// Sync makes all that was written durable.
func (l *Log) Sync() error { return l.syncUnless(func() bool { return false }) }

// SyncThrough makes the decisions up to a height durable. On a busy chain the next prevote has already done so.
func (l *Log) SyncThrough(height int64) error {
	isDone := func() bool {
		l.mu.Lock()
		defer l.mu.Unlock()
		return l.durable >= min(height, l.top())
	}
	if isDone() {
		return nil
	}
	return l.syncUnless(isDone)
}

// syncUnless waits for any sync that is under way, and then asks whether another is still needed.
func (l *Log) syncUnless(isDone func() bool) error {
	l.syncing.Lock()
	defer l.syncing.Unlock()
	if l.failed != nil || isDone() {
		return l.failed
	}
	l.mu.Lock()
	file, unsynced, top := l.newest(), l.unsynced, l.top()
	l.unsynced = false
	l.mu.Unlock()
	if unsynced {
		if l.failed = file.sync(l.series.FS); l.failed != nil {
			return l.failed
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.durable = top
	return nil
}

// Save durably adds a decision.
func (l *Log) Save(d Block) error {
	if err := l.Add(d); err != nil {
		return err
	}
	return l.Sync()
}

// Add adds a decision, which is durable after the next sync. If it is not the next one, the block log starts again
// from it. Only one goroutine at a time may call Add, Save, Keep, AddRound or SaveVote.
func (l *Log) Add(d Block) error {
	if err := l.leaveFullFile(d.Height()); err != nil {
		return err
	}
	if _, err := l.renew(d.Digests()); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if _, err := l.append(decisionRecord, d.Encode()); err != nil {
		return err
	}
	l.remember(d)
	f := l.newest()
	f.blocks, f.needed = f.blocks+1, d.Height()+1
	return nil
}

// leaveFullFile starts a new file for the decision at a height, if the newest is at any limit. A node that has just
// precommitted has synced all of that file but a few bundles, and those are copied before anything depends on them.
func (l *Log) leaveFullFile(height int64) error {
	l.mu.Lock()
	f := l.newest()
	full := f.size >= l.limits.Bytes || f.blocks >= l.limits.Blocks || f.records >= l.limits.Records
	l.mu.Unlock()
	if !full {
		return nil
	}
	l.pruning.Lock()
	defer l.pruning.Unlock()
	if err := l.SyncThrough(height); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	f.needed = max(f.needed, l.top()+1)
	return l.startFile()
}

func (l *Log) remember(d Block) {
	if d.Height() != l.top()+1 {
		l.decisions = nil
	}
	l.decisions, l.rounds = append(l.decisions, d), nil
	for _, name := range d.Digests() {
		l.sequenced[name] = d.Height()
	}
}

// AddRound adds the state of the height in flight, which is durable after the next sync.
func (l *Log) AddRound(state []byte) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	_, err := l.append(roundRecord, state)
	return err
}

// SaveVote adds the signer's record, and makes it durable with all that came before it.
func (l *Log) SaveVote(record []byte) error {
	l.mu.Lock()
	err := l.appendVote(record)
	l.mu.Unlock()
	if err != nil {
		return err
	}
	return l.Sync()
}

func (l *Log) appendVote(record []byte) error {
	l.vote, l.voteIn = record, l.newest()
	_, err := l.append(voteRecord, record)
	return err
}

// LastVote returns what SaveVote was last given, in any run, or nil.
func (l *Log) LastVote() []byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.vote
}

// RoundStates returns what earlier runs saved of the height in flight, oldest first.
func (l *Log) RoundStates() [][]byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.rounds
}

func (l *Log) top() int64 {
	if len(l.decisions) == 0 {
		return 0
	}
	return l.decisions[len(l.decisions)-1].Height()
}

// Span is the lowest and highest heights held, or zeros.
func (l *Log) Span() (base, top int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.decisions) == 0 {
		return 0, 0
	}
	return l.decisions[0].Height(), l.top()
}

// At returns the decision at a height, or nil.
func (l *Log) At(height int64) Block {
	l.mu.Lock()
	defer l.mu.Unlock()
	if height > l.top() || height <= l.top()-int64(len(l.decisions)) {
		return nil
	}
	return l.decisions[height-l.decisions[0].Height()]
}

// Prune removes the oldest files, beyond the limit, that no block above released needs.
func (l *Log) Prune(released int64) error {
	l.pruning.Lock()
	gone, copiedVote, err := l.forget(released)
	if err == nil && copiedVote {
		err = l.Sync()
	}
	l.pruning.Unlock()
	for _, f := range gone {
		if err = errors.Join(err, f.file.Close()); err == nil {
			err = l.series.FS.Remove(f.path)
		}
	}
	return err
}

// CanPrune reports whether Prune would remove a file.
func (l *Log) CanPrune(released int64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.oldestCanGo(released)
}

func (l *Log) oldestCanGo(released int64) bool {
	return len(l.files) > l.limits.Files && l.files[0].needed <= min(released, l.durable)
}

// forget drops the files that can go. If the last vote is in one of them, it is written again.
func (l *Log) forget(released int64) (gone []*logFile, copiedVote bool, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.oldestCanGo(released) {
		f := l.files[0]
		gone, l.files = append(gone, f), l.files[1:]
		l.decisions = slices.DeleteFunc(l.decisions, func(d Block) bool { return d.Height() < f.needed })
		maps.DeleteFunc(l.bundles, func(_ bundle.Digest, h held) bool { return h.file == f })
		maps.DeleteFunc(l.sequenced, func(_ bundle.Digest, height int64) bool { return height < f.needed })
	}
	if slices.Contains(gone, l.voteIn) {
		return gone, true, l.appendVote(l.vote)
	}
	return gone, false, nil
}
