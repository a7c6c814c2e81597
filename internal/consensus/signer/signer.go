// Package signer signs a node's votes and proposals, and never two that conflict, whatever crashes come between them.
package signer

import (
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

// Config is what a Signer needs.
type Config struct {
	FS   disk.FS
	Dir  string
	Sign func(message []byte) ([]byte, error) // with the node's key
	// Prepare is called before each new signature, which is refused if it fails.
	Prepare func(Position) error
	// Reckless, while it returns true, lets anything be signed. Only tests of Byzantine nodes use it.
	// It is off since signing twice can fork the chain, and has no gain to measure. journal/liars.md describes the liars that need it.
	Reckless func() bool
	// Proved is a height that is proved decided. Nothing is signed below it: f+1 honest nodes have those blocks, so no
	// vote is needed, and one could contradict a vote that an old disk has forgotten and no peer remembers.
	Proved int64
}

// A Signer signs nothing that contradicts what the node signed before. Each vote is on disk before its
// signature exists. It is for one goroutine at a time.
type Signer struct {
	config Config
	file   vfs.File
	record Record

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

// Close closes the record's file.
func (s *Signer) Close() error { return s.file.Close() }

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
	lock := s.record.Lock.At
	switch {
	case s.config.Reckless():
		return nil
	case b.At.Compare(s.record.Last.At) <= 0:
		return errAlreadySigned
	case b.At.Height <= s.record.SitOut || b.At.Height < s.config.Proved:
		return errSittingOut
	case !s.lockKnown && lock.Epoch == b.At.Epoch && lock.Height == b.At.Height:
		return errLockForgotten
	}
	if err := s.config.Prepare(b.At); err != nil {
		return err
	}
	record := s.record
	record.Last = b
	if b.At.Step == Precommit && b.Block != (Choice{}) {
		record.Lock, s.lockKnown = b, true
	}
	if err := overwriteRecord(s.file, record); err != nil {
		return fmt.Errorf("recording a vote: %w", err)
	}
	s.record = record
	return nil
}
