package store

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/internal/store/archive"
	"ferrowmere.coop/tallyline/protocol"
)

// syncEvery is how many pieces are written between fsyncs. A power cut costs those.
const syncEvery = 16

// incomingOf is where a snapshot lies until it is whole.
func incomingOf(checkpoints disk.Series) disk.Series {
	checkpoints.Suffix = ".incoming"
	return checkpoints
}

// An Incoming is a snapshot that is being fetched. No record says which pieces have come: those in the file that match the manifest have.
type Incoming struct {
	// Missing lists the pieces that were lacking when it was opened.
	Missing []int

	store    *Store
	manifest *protocol.Manifest
	file     vfs.File
	written  int
}

// Receiving returns the height of a snapshot that has been fetched in part, or 0.
func (s *Store) Receiving() uint64 {
	heights, _ := incomingOf(s.checkpoints).Heights() // Receive reports a folder that cannot be read.
	return slices.Max(append(heights, 0))
}

// Receive begins a snapshot, or goes on with it, and drops any other.
func (s *Store) Receive(m *protocol.Manifest) (*Incoming, error) {
	files := incomingOf(s.checkpoints)
	in, path := &Incoming{store: s, manifest: m}, files.Path(m.Outcome.Height)
	size, present, err := hashPieces(files.FS, path)
	if err != nil || size > m.Size {
		present = nil
	}
	for i, hash := range m.Pieces {
		if i >= len(present) || present[i] != hash {
			in.Missing = append(in.Missing, i)
		}
	}
	if err := removeIf(files, func(height uint64) bool { return height != m.Outcome.Height || present == nil }); err != nil {
		return nil, s.check(err)
	}
	if in.file, err = files.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified); err != nil {
		return nil, s.check(err)
	}
	if err := disk.SyncFolder(files.FS, files.Folder); err != nil {
		return nil, s.check(errors.Join(err, in.file.Close()))
	}
	return in, nil
}

// Put adds a piece that matches the manifest. It is for one goroutine at a time.
func (in *Incoming) Put(index int, piece []byte) error {
	offset, _ := in.manifest.Extent(index)
	_, err := in.file.WriteAt(piece, offset)
	if in.written++; err == nil && in.written%syncEvery == 0 {
		err = in.file.Sync()
	}
	return in.store.check(err)
}

// Close makes the pieces durable.
func (in *Incoming) Close() error {
	return in.store.check(errors.Join(in.file.Sync(), in.file.Close()))
}

// Adopt makes a snapshot that has come whole the only checkpoint. The archive must have its block, and a certificate that
// is no lower. No checkpoint may be saved afterwards: close the store, and open and load it again.
func (s *Store) Adopt(ctx context.Context, ledger protocol.Hash, snapshot *protocol.Snapshot) error {
	height := snapshot.Outcome.Height
	if err := s.checkHistoryOf(ctx, ledger, snapshot); err != nil {
		return err
	}
	if err := errors.Join(s.keepForIndex(height), removeCheckpoints(s.checkpoints, above(0))); err != nil {
		return s.check(err)
	}
	if err := s.checkpoints.FS.Rename(incomingOf(s.checkpoints).Path(height), s.checkpoints.Path(height)); err != nil {
		return s.check(err)
	}
	return s.KeepSignatures(snapshot) // which also makes the new name durable
}

func (s *Store) checkHistoryOf(ctx context.Context, ledger protocol.Hash, snapshot *protocol.Snapshot) error {
	_, outcome, err := s.outcomeOf(ctx, ledger, snapshot.Outcome.Height)
	if err == nil && outcome != snapshot.Outcome {
		return fmt.Errorf("the snapshot at height %d is of another history than the archive", snapshot.Outcome.Height)
	}
	return err
}

// Extend durably appends certified blocks that no ledger has applied, with the verified certificate of the last. That
// is nil if a later one vouches for them. If they do not follow the archive's end they leave a gap, which previous, the hash
// of the outcome before them, will prove.
func (s *Store) Extend(previous protocol.Hash, blocks []*protocol.Block, certificate *protocol.Certificate) error {
	height, err := s.Sync()
	if err == nil && blocks[0].Height > height+1 {
		err = s.archive.Skip(previous, recordOf(blocks[0]))
	}
	if err == nil {
		err = s.addBlocks(blocks)
	}
	if err != nil || certificate == nil {
		return s.check(err)
	}
	return s.Certify(certificate, true)
}

// Gaps lists the stretches of blocks that snapshots have skipped, and that have yet to come, lowest first.
func (s *Store) Gaps() []archive.Gap { return s.archive.Gaps() }

// Lacking counts those blocks.
func (s *Store) Lacking() (blocks uint64) {
	for _, gap := range s.Gaps() {
		blocks += gap.Last - gap.First + 1
	}
	return blocks
}

// Fill durably adds the last blocks of a gap, which have been checked against its anchor, with verified certificates of
// some of them, lowest first. previous is the hash of the outcome before them.
func (s *Store) Fill(previous protocol.Hash, blocks []*protocol.Block, certificates []*protocol.Certificate) error {
	var records, proofs []archive.Record
	for _, block := range blocks {
		records = append(records, recordOf(block))
	}
	for _, c := range certificates {
		proofs = append(proofs, archive.Record{Height: c.Outcome.Height, Data: c.Encode()})
	}
	return s.check(s.archive.Fill(previous, records, proofs))
}
