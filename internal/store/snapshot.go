package store

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/protocol"
)

// A checkpoint is a snapshot once f+1 nodes have signed its manifest. This file is the side of a node that has it, and
// incoming.go is that of one that fetches it.

var snapshotFormat = disk.Format{Magic: "TLYsnap", Version: 1, Derived: true}

// loanLasts is how long a checkpoint is kept for a peer after it last read a piece. That outlasts a restart of its machine.
const loanLasts = 10 * time.Minute

// signaturesOf are the files that hold each checkpoint's manifest, with the nodes' signatures.
func signaturesOf(checkpoints disk.Series) disk.Series {
	checkpoints.Suffix = ".signed"
	return checkpoints
}

// A shelf is what the store knows of its checkpoints besides their files.
type shelf struct {
	hashing   sync.Mutex
	manifests sync.Map // of *protocol.Manifest, by height
	loans     sync.Map // of loan, by borrower, so that a liar can hold on to only one
}

type loan struct {
	height uint64
	until  time.Time
}

func (s *shelf) isLent(height uint64) bool {
	for _, l := range s.loans.Range {
		if l := l.(loan); l.height == height && time.Now().Before(l.until) {
			return true
		}
	}
	return false
}

// Checkpoints lists the heights of the checkpoints, lowest first.
func (s *Store) Checkpoints() ([]uint64, error) { return s.checkpoints.Heights() }

// Manifest describes the checkpoint at a height. The first call reads all of it, and fails if it is damaged.
func (s *Store) Manifest(ctx context.Context, ledger protocol.Hash, height uint64) (*protocol.Manifest, error) {
	s.shelf.hashing.Lock()
	defer s.shelf.hashing.Unlock()
	if m, ok := s.shelf.manifests.Load(height); ok {
		return m.(*protocol.Manifest), nil
	}
	m, path := &protocol.Manifest{Format: checkpointFormat.Version}, s.checkpoints.Path(height)
	err := checkpointFormat.Load(s.checkpoints.FS, path, func(io.Reader) (err error) {
		m.Size, m.Pieces, err = hashPieces(s.checkpoints.FS, path)
		return err
	})
	if err == nil {
		m.Previous, m.Outcome, err = s.outcomeOf(ctx, ledger, height)
	}
	if err != nil {
		return nil, err
	}
	s.shelf.manifests.Store(height, m)
	return m, nil
}

func hashPieces(fsys disk.FS, path string) (size int64, pieces []protocol.Hash, err error) {
	file, err := fsys.Open(path)
	if err != nil {
		return 0, nil, err
	}
	defer file.Close()
	for piece := make([]byte, protocol.PieceSize); err == nil; {
		var n int
		if n, err = io.ReadFull(file, piece); n > 0 {
			size, pieces = size+int64(n), append(pieces, protocol.HashOf(piece[:n]))
		}
	}
	if err == io.EOF || err == io.ErrUnexpectedEOF {
		err = nil
	}
	return size, pieces, err
}

// Piece reads one piece of a checkpoint for a peer, and keeps the checkpoint for a while, so that the peer can finish.
func (s *Store) Piece(m *protocol.Manifest, index int, borrower protocol.PublicKey) ([]byte, error) {
	height := m.Outcome.Height
	s.shelf.loans.Store(borrower, loan{height, time.Now().Add(loanLasts)})
	file, err := s.checkpoints.FS.Open(s.checkpoints.Path(height))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	offset, size := m.Extent(index)
	piece := make([]byte, size)
	if n, _ := file.ReadAt(piece, offset); protocol.HashOf(piece[:n]) != m.Pieces[index] { // The peer would take it for a lie.
		return nil, fmt.Errorf("the checkpoint at height %d is %w", height, disk.ErrDamaged)
	}
	return piece, nil
}

// Exceeds reports whether the blocks after one height, and up to another, take more than about so many bytes.
func (s *Store) Exceeds(after, upTo uint64, bytes int64) bool {
	return s.archive.Exceeds(after, upTo, bytes)
}

// IsSigned reports whether KeepSignatures has been given those of the checkpoint at a height.
func (s *Store) IsSigned(height uint64) bool {
	_, err := s.checkpoints.FS.Stat(signaturesOf(s.checkpoints).Path(height))
	return err == nil
}

// KeepSignatures saves a verified snapshot beside its checkpoint, so that somebody who does not trust this node can start from that.
func (s *Store) KeepSignatures(snapshot *protocol.Snapshot) error {
	if err := keepOpening(openingsBeside(s.checkpoints), s.checkpoints.Path(snapshot.Outcome.Height), snapshot); err != nil {
		s.log.Warn("cannot keep a snapshot for audits", "height", snapshot.Outcome.Height, "error", err)
	}
	return s.check(snapshotFormat.WriteFile(s.checkpoints.FS, signaturesOf(s.checkpoints).Path(snapshot.Outcome.Height), snapshot.Encode()))
}

// verifySnapshot checks that the checkpoint at a height is the one that f+1 nodes have signed.
func verifySnapshot(checkpoints disk.Series, roster *protocol.Roster, height uint64) (*protocol.Snapshot, error) {
	raw, err := snapshotFormat.ReadFile(checkpoints.FS, signaturesOf(checkpoints).Path(height))
	if err != nil {
		return nil, err
	}
	snapshot, err := protocol.DecodeSnapshot(raw)
	if err == nil {
		err = roster.VerifySnapshot(snapshot)
	}
	if err != nil {
		return nil, err
	}
	if _, pieces, err := hashPieces(checkpoints.FS, checkpoints.Path(height)); err != nil {
		return nil, err
	} else if snapshot.Outcome.Height != height || !slices.Equal(pieces, snapshot.Pieces) {
		return nil, fmt.Errorf("the checkpoint at height %d is not the one that the nodes signed", height)
	}
	return snapshot, nil
}
