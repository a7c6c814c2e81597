package store

import (
	"errors"
	"io"
	"io/fs"
	"slices"

	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/platform/disk"
)

var checkpointFormat = disk.Format{Magic: "TLYstate", Version: ledger.CheckpointVersion, Derived: true}

// keptCheckpoints leaves one to fall back on if the newest is damaged.
const keptCheckpoints = 2

func checkpointsIn(fsys disk.FS, folder string) disk.Series {
	return disk.Series{FS: fsys, Folder: fsys.PathJoin(folder, checkpointFolder), Suffix: ".state"}
}

// SaveCheckpoint saves the ledger's state after a block that has been appended. It takes a while,
// and blocks may be appended meanwhile. One may run at a time.
func (s *Store) SaveCheckpoint(height uint64, write func(io.Writer) error) error {
	if err := s.SaveTip(); err != nil {
		return err
	}
	if err := s.History.Flush(); err != nil {
		return s.check(err)
	}
	if err := checkpointFormat.Save(s.checkpoints.FS, s.checkpoints.Path(height), write); err != nil {
		return s.check(err)
	}
	return s.check(s.pruneCheckpoints(height))
}

// pruneCheckpoints also removes any above the one just saved: they are left from before the index was cut back.
func (s *Store) pruneCheckpoints(saved uint64) error {
	heights, err := s.checkpoints.Heights()
	newest := slices.Index(heights, saved)
	for i, height := range heights {
		if i > newest || i <= newest-keptCheckpoints {
			err = errors.Join(err, s.checkpoints.FS.Remove(s.checkpoints.Path(height)))
		}
	}
	return err
}

func dropCheckpointsAbove(checkpoints disk.Series, top uint64) error {
	heights, err := checkpoints.Heights()
	if errors.Is(err, fs.ErrNotExist) { // A backup has none.
		return nil
	}
	for _, height := range heights {
		if height > top {
			err = errors.Join(err, checkpoints.FS.Remove(checkpoints.Path(height)), disk.SyncFolder(checkpoints.FS, checkpoints.Folder))
		}
	}
	return err
}

// LoadCheckpoint shows read the newest checkpoint that is usable and intact, and returns its
// height. If there is none, it returns 0 without calling read. Call it before the first Append.
func (s *Store) LoadCheckpoint(read func(io.Reader) error) (uint64, error) {
	height, err := s.loadCheckpointUpTo(s.History.Height(), read)
	// An archive that was cut back may have lost a checkpoint's certificate. The node must replay those blocks, to vote for them again.
	if latest := s.LatestCertificate(); height == 0 && err == nil && latest != nil {
		height, err = s.loadCheckpointUpTo(latest.Outcome.Height, read)
	}
	s.feed.behind.Store(height > s.History.Height())
	return height, err
}

func (s *Store) loadCheckpointUpTo(limit uint64, read func(io.Reader) error) (uint64, error) {
	heights, err := s.checkpoints.Heights()
	if err != nil {
		return 0, err
	}
	for _, height := range slices.Backward(heights) {
		if height > min(s.Height(), limit) {
			continue
		}
		path := s.checkpoints.Path(height)
		err := checkpointFormat.Load(s.checkpoints.FS, path, read)
		if !errors.Is(err, disk.ErrDamaged) && !errors.Is(err, ledger.ErrGarbled) {
			return height, err
		}
		s.log.Warn("removing a checkpoint that cannot be used", "file", path, "reason", err)
		if err := s.checkpoints.FS.Remove(path); err != nil {
			return 0, err
		}
	}
	return 0, nil
}
