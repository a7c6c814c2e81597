package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"slices"

	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/internal/store/archive"
	"ferrowmere.coop/tallyline/internal/store/history"
	"ferrowmere.coop/tallyline/protocol"
)

// A CopyWatcher follows a Copy.
type CopyWatcher struct {
	// Ready is shown the epoch of the last block that will be added, once the two stores are known to be of one
	// history, and before any block is added.
	Ready    func(epoch uint32) error
	Progress archive.Progress
}

// Copy brings the store in one folder up to the store in another, which may be in use, and returns
// the copy's height. Only the archive is copied, and only what is new or damaged. A copy never has a gap, so
// it stops at any that the source has beyond its end. A copy that is refused is not changed. The watcher may be nil.
func Copy(ctx context.Context, fsys disk.FS, from, to string, watcher *CopyWatcher) (height uint64, err error) {
	watcher = cmp.Or(watcher, new(CopyWatcher))
	unfinished := checkFinished(fsys, from) // What such a source has is copied all the same.
	source, err := archive.OpenReader(fsys, fsys.PathJoin(from, archiveFolder))
	if err != nil {
		return 0, err
	}
	if err := disk.MakeFolder(fsys, to); err != nil {
		return 0, err
	}
	lock, err := lock(fsys, to)
	if err != nil {
		return 0, err
	}
	defer lock.Close()
	earlier, err := beginCopy(fsys, to)
	if err == nil {
		err = earlier.CheckSource(source)
	}
	if err == nil && watcher.Ready != nil {
		err = withLastEpoch(source, watcher.Ready)
	}
	if err != nil {
		return 0, err
	}
	target, err := archive.Open(fsys, fsys.PathJoin(to, archiveFolder), archive.DefaultVolumeSize, slog.Default())
	if err != nil {
		return 0, err
	}
	// These may be of other blocks than the copy gets.
	err = errors.Join(dropStatesAbove(checkpointsIn(fsys, to), target.Height()), history.Discard(fsys, fsys.PathJoin(to, indexFolder)))
	if err == nil {
		err = target.CopyFrom(ctx, source, watcher.Progress)
	}
	if err = errors.Join(err, target.Close(), unfinished); err == nil {
		err = markFinished(fsys, to)
	}
	return target.Height(), err
}

// unfinishedFile is in a new copy until a Copy into it has succeeded, or a node or a mirror has opened it to fetch the rest.
// Nothing else tells such a copy from the whole archive of a younger ledger.
const unfinishedFile = "UNFINISHED"

// ErrUnfinished is the error of auditing such a copy, or of copying it again.
var ErrUnfinished = errors.New("the backup or restore that made this copy never finished, so it may lack blocks")

// beginCopy returns the blocks that a copy already has. If it has none, it is first marked as unfinished.
func beginCopy(fsys disk.FS, folder string) (*archive.Reader, error) {
	blocks := fsys.PathJoin(folder, archiveFolder)
	if earlier, err := archive.OpenReader(fsys, blocks); !errors.Is(err, fs.ErrNotExist) && (err != nil || earlier.Height() > 0) {
		return earlier, err
	}
	if err := disk.Replace(fsys, fsys.PathJoin(folder, unfinishedFile), func(io.Writer) error { return nil }); err != nil {
		return nil, err
	} else if err := disk.MakeFolder(fsys, blocks); err != nil {
		return nil, err
	}
	return archive.OpenReader(fsys, blocks)
}

func checkFinished(fsys disk.FS, folder string) error {
	_, err := fsys.Stat(fsys.PathJoin(folder, unfinishedFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return cmp.Or(err, fmt.Errorf("%s: %w", folder, ErrUnfinished))
}

func markFinished(fsys disk.FS, folder string) error {
	if err := checkFinished(fsys, folder); !errors.Is(err, ErrUnfinished) {
		return err
	}
	return errors.Join(fsys.Remove(fsys.PathJoin(folder, unfinishedFile)), disk.SyncFolder(fsys, folder))
}

// CopyCheckpoint follows a Copy that has succeeded. It adds the source's openings, and its newest checkpoint that is intact, and that the copy has a
// certificate for, and returns its height, or 0. Given a roster, it does not trust the source, and takes only one that f+1 nodes have signed.
func CopyCheckpoint(fsys disk.FS, from, to string, roster *protocol.Roster) (uint64, error) {
	lock, err := lock(fsys, to)
	if err != nil {
		return 0, err
	}
	defer lock.Close()
	copied, err := archive.OpenReader(fsys, fsys.PathJoin(to, archiveFolder))
	if err != nil {
		return 0, err
	}
	certified, err := copied.LastCertificate()
	source, target := checkpointsIn(fsys, from), checkpointsIn(fsys, to)
	if err := errors.Join(err, disk.Prepare(fsys, target.Folder), copyOpenings(openingsBeside(source), openingsBeside(target), certified.Height)); err != nil {
		return 0, err
	}
	heights, _ := source.Heights() // A mirror has none.
	for _, height := range slices.Backward(slices.DeleteFunc(heights, above(certified.Height))) {
		if !isSound(source, height, roster) {
			continue
		}
		if err := copyFile(source, target, height); errors.Is(err, fs.ErrNotExist) { // A running node has just pruned it.
			continue
		} else if err != nil {
			return 0, err
		}
		if err := copyFile(signaturesOf(source), signaturesOf(target), height); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return 0, err
		}
		kept, err := target.Heights()
		if kept = newestUpTo(kept, certified.Height); err != nil {
			return 0, err
		}
		return height, removeCheckpoints(target, func(other uint64) bool {
			return !slices.Contains(kept, other) || other != height && isDamaged(target, other)
		})
	}
	return 0, nil
}

// isSound reports whether this build can read a checkpoint and, given a roster, whether f+1 nodes have signed it.
func isSound(checkpoints disk.Series, height uint64, roster *protocol.Roster) bool {
	return checkpointFormat.Load(checkpoints.FS, checkpoints.Path(height), func(io.Reader) (err error) {
		if roster != nil {
			_, err = verifySnapshot(checkpoints, roster, height)
		}
		return err
	}) == nil
}

func isDamaged(checkpoints disk.Series, height uint64) bool {
	return errors.Is(checkpointFormat.Load(checkpoints.FS, checkpoints.Path(height), func(io.Reader) error { return nil }), disk.ErrDamaged)
}

func copyFile(from, to disk.Series, height uint64) error {
	file, err := from.FS.Open(from.Path(height))
	if err != nil {
		return err
	}
	defer file.Close()
	return disk.Replace(to.FS, to.Path(height), func(w io.Writer) error {
		_, err := io.Copy(w, file)
		return err
	})
}

func withLastEpoch(r *archive.Reader, use func(uint32) error) error {
	for block, err := range decodeBlocks(r, r.Height()) {
		if err != nil {
			return err
		}
		return use(block.Epoch)
	}
	return use(0)
}
