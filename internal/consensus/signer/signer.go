// Package signer signs a node's votes and proposals, and never two that conflict, whatever crashes come between them.
package signer

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ferrowmere.coop/tallyline/internal/platform/disk"
)

var (
	errSittingOut    = errors.New("this node may have cast a vote at this height that it has forgotten")
	errAlreadySigned = errors.New("already signed something else here, or later")
	errLockForgotten = errors.New("the disk has lost the block on which this node is locked")
)

// A Log makes a vote durable, in one fsync with all that the vote depends on. It is the block log.
type Log interface {
	SaveVote(record []byte) error
	LastVote() []byte
}

// Config is what a Signer needs.
type Config struct {
	FS   disk.FS
	Dir  string
	Log  Log
	Sign func(message []byte) ([]byte, error) // with the node's key
	// Prepare is called before each new signature, which is refused if it fails.
	Prepare func(Position) error
	// Reckless, while it returns true, lets anything be signed. Only tests of Byzantine nodes use it.
	// It is off since signing twice can fork the chain. journal/liars.md describes the liars that need it.
	Reckless func() bool
	// Proved is a height that is proved decided. Nothing is signed below it: f+1 honest nodes have those blocks, so no
	// vote is needed, and one could contradict a vote that an old disk has forgotten and no peer remembers.
	Proved int64
}

// A Signer signs nothing that contradicts what the node signed before. Each vote is on disk before its
// signature exists. It is for one goroutine at a time.
//
// A proposal that directly follows a vote is not recorded, which saves every block an fsync. Instead, a node that has
// crashed gives up that turn. A run's first vote does not allow this, so a node that keeps crashing still has turns.
type Signer struct {
	config   Config
	file     vfs.File
	record   Record
	proposed Position // the last proposal that was not recorded
	recorded int      // how many it has, since it was opened
	failed   error    // of recording a vote, after which the disk cannot be believed

	// A node that precommitted a block must not vote for a rival at that height without good reason.
	// Unless that lock was restored after a restart, nothing new is signed at that height.
	lockKnown bool
}

// Open makes record the node's last vote, durably, and returns a signer that goes on from it.
func Open(config Config, record Record) (*Signer, error) {
	if err := createRecord(config.FS, config.Dir, record); err != nil {
		return nil, err
	}
	file, err := config.FS.OpenReadWrite(config.FS.PathJoin(config.Dir, fileName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	return &Signer{config: config, file: file, record: record}, nil
}

// Close leaves the last vote durable in the record's own file, so that the next run needs no log to know it.
func (s *Signer) Close() error {
	err := s.failed
	if err == nil && s.recorded > 0 {
		s.record.Logged, s.record.MayPropose = false, s.proposed.Compare(s.record.Last.At) > 0
		err = cmp.Or(overwriteRecord(s.file, s.record), s.file.SyncData())
	}
	return errors.Join(err, s.file.Close())
}

// Record is what the node has signed so far.
func (s *Signer) Record() Record { return s.record }

// LockRestored says that the consensus again holds the lock that the record shows.
func (s *Signer) LockRestored() { s.lockKnown = true }

// Sign signs the message that encode makes of a ballot. If the last vote is asked for again, as after a
// restart, encode is given that vote with its original time, so that the signature is the same.
func (s *Signer) Sign(b Ballot, encode func(Ballot) []byte) ([]byte, error) {
	if last := s.record.Last; b.At.Step != Propose && b.At == last.At && b.Block == last.Block {
		b = last
	} else if err := s.permit(b); err != nil {
		return nil, err
	}
	return s.config.Sign(encode(b))
}

// permit makes a ballot the last one, durably, if it may be signed.
func (s *Signer) permit(b Ballot) error {
	lock, followsVote := s.record.Lock.At, s.record.MayPropose && b.At.isProposalAfter(s.record.Last.At)
	switch {
	case s.config.Reckless():
		return nil
	case b.At.Compare(s.record.Last.At) <= 0 || b.At.Compare(s.proposed) <= 0 || followsVote && s.recorded == 0:
		return errAlreadySigned
	case b.At.Height <= s.record.SitOut || b.At.Height < s.config.Proved:
		return errSittingOut
	case !s.lockKnown && lock.Epoch == b.At.Epoch && lock.Height == b.At.Height:
		return errLockForgotten
	}
	if err := s.config.Prepare(b.At); err != nil {
		return err
	}
	if followsVote {
		s.proposed = b.At
		return nil
	}
	record := s.record
	record.Last, record.Logged, record.MayPropose = b, true, s.recorded > 0
	if b.At.Step == Precommit && b.Block != (Choice{}) {
		record.Lock, s.lockKnown = b, true
	}
	if s.failed == nil {
		s.failed = s.save(record)
	}
	if s.failed != nil {
		return fmt.Errorf("recording a vote: %w", s.failed)
	}
	s.record, s.recorded = record, s.recorded+1
	return nil
}

// save makes a record durable in the log, and then in its own file. The log alone would not do, since it cannot show that
// it has lost its end. The two syncs must not overlap, or a power cut between them would look like such a loss.
func (s *Signer) save(record Record) error {
	if err := s.config.Log.SaveVote(record.encode()); err != nil {
		return err
	}
	if err := overwriteRecord(s.file, record); err != nil {
		return err
	}
	return s.file.SyncData()
}
