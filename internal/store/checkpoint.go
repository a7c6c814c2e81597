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
	if err := s.flushIndexes(); err != nil {
		return s.check(err)
	}
	if err := s.checkpoints.FS.RemoveAll(signaturesOf(s.checkpoints).Path(height)); err != nil { // They may be of another format's.
		return s.check(err)
	}
	if err := checkpointFormat.Save(s.checkpoints.FS, s.checkpoints.Path(height), write); err != nil {
		return s.check(err)
	}
	return s.check(s.pruneCheckpoints(height))
}

// pruneCheckpoints also removes any above the one just saved: they are left from before the index was cut back.
// It keeps those that peers are fetching.
func (s *Store) pruneCheckpoints(saved uint64) error {
	heights, err := s.checkpoints.Heights()
	if err != nil {
		return err
	}
	kept := newestUpTo(heights, saved)
	needless := func(height uint64) bool { return !slices.Contains(kept, height) && !s.shelf.isLent(height) }
	for height := range s.shelf.manifests.Range {
		if needless(height.(uint64)) {
			s.shelf.manifests.Delete(height)
		}
	}
	overtaken := func(height uint64) bool { return height <= saved }
	return errors.Join(removeCheckpoints(s.checkpoints, needless), removeIf(incomingOf(s.checkpoints), overtaken))
}

// newestUpTo returns the heights of the checkpoints that are worth keeping.
func newestUpTo(heights []uint64, top uint64) []uint64 {
	heights = slices.DeleteFunc(heights, above(top))
	return heights[max(len(heights)-keptCheckpoints, 0):]
}

func above(top uint64) func(uint64) bool { return func(height uint64) bool { return height > top } }

func removeCheckpoints(checkpoints disk.Series, needless func(height uint64) bool) error {
	return errors.Join(removeIf(signaturesOf(checkpoints), needless), removeIf(checkpoints, needless))
}

func dropStatesAbove(checkpoints disk.Series, top uint64) error {
	return errors.Join(removeCheckpoints(checkpoints, above(top)), removeCheckpoints(openingsBeside(checkpoints), above(top)))
}

// removeIf durably removes some files of a series.
func removeIf(files disk.Series, needless func(height uint64) bool) error {
	heights, err := files.Heights()
	if errors.Is(err, fs.ErrNotExist) { // A mirror has no such folder.
		return nil
	}
	for _, height := range heights {
		if needless(height) {
			err = errors.Join(err, files.FS.Remove(files.Path(height)), disk.SyncFolder(files.FS, files.Folder))
		}
	}
	return err
}

// LoadCheckpoint shows read the newest checkpoint that is usable and intact, and returns its
// height. If there is none, it returns 0 without calling read. Call it before the first Append.
func (s *Store) LoadCheckpoint(read func(io.Reader) error) (height uint64, err error) {
	if s.Lacking() == 0 { // The index ends below any gap, and no replay gets across one.
		height, err = s.loadNewest(s.checkpoints, s.History.Height(), read)
	}
	// An archive that was cut back may have lost a checkpoint's certificate. The node must replay those blocks, to vote for them again.
	if latest := s.LatestCertificate(); height == 0 && err == nil && latest != nil {
		height, err = s.loadNewest(s.checkpoints, latest.Outcome.Height, read)
	}
	if s.feed.behind.Store(height > s.History.Height()); err != nil {
		return height, err
	} else if s.Reindexing() {
		return height, s.recent.goOnAfter(height)
	}
	return height, s.recent.remove()
}

func (s *Store) loadNewest(states disk.Series, limit uint64, read func(io.Reader) error) (uint64, error) {
	heights, err := states.Heights()
	if err != nil {
		return 0, err
	}
	for _, height := range slices.Backward(heights) {
		if height > min(s.Height(), limit) {
			continue
		}
		path := states.Path(height)
		err := checkpointFormat.Load(states.FS, path, read)
		if !errors.Is(err, disk.ErrDamaged) && !errors.Is(err, ledger.ErrGarbled) {
			return height, err
		}
		s.log.Warn("removing a checkpoint that cannot be used", "file", path, "reason", err)
		if err := states.FS.Remove(path); err != nil {
			return 0, err
		}
	}
	return 0, nil
}
