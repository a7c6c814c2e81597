package store

import (
	"context"
	"errors"
	"log/slog"

	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/internal/store/archive"
	"ferrowmere.coop/tallyline/internal/store/history"
)

// Copy brings the store in one folder up to the store in another, which may be in use, and returns
// the copy's height. Only the archive is copied, and only what is new or damaged: the rest is made from it.
//
// Once the two are known to be of one history, and before any block is added, it shows ready the
// epoch of the last block that it will add. That may be nil.
func Copy(ctx context.Context, fsys disk.FS, from, to string, ready func(epoch uint32) error) (height uint64, err error) {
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
	// If a node has ever run there, these may be of other blocks than the copy gets.
	if err := errors.Join(dropCheckpointsAbove(checkpointsIn(fsys, to), 0), history.Discard(fsys, fsys.PathJoin(to, indexFolder))); err != nil {
		return 0, err
	}
	target, err := archive.Open(fsys, fsys.PathJoin(to, archiveFolder), archive.DefaultVolumeSize, slog.Default())
	if err != nil {
		return 0, err
	}
	if err = target.CheckSource(source); err == nil && ready != nil {
		err = withLastEpoch(source, ready)
	}
	if err == nil {
		err = target.CopyFrom(ctx, source)
	}
	err = errors.Join(err, target.Close())
	return target.Height(), err
}

// CheckEnd says if a store that nobody is writing has lost its end, or has a damaged block in its newest file. Copy stops there, as at a torn write.
func CheckEnd(fsys disk.FS, folder string) error {
	return archive.InspectEnd(fsys, fsys.PathJoin(folder, archiveFolder))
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
