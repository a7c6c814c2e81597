package store

import (
	"cmp"

	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/internal/store/archive"
	"ferrowmere.coop/tallyline/internal/store/history"
)

// Intact reports whether the archive is marked as having every block that its node has signed for.
func (s *Store) Intact() bool { return s.archive.Intact() }

// MarkIntact durably marks it so.
func (s *Store) MarkIntact() error { return s.check(s.archive.MarkIntact()) }

// UnmarkIntact durably removes that mark.
func (s *Store) UnmarkIntact() error { return s.check(s.archive.UnmarkIntact()) }

// CutAfter drops the blocks above a height, none of which may be certified, from a store that is not
// open. The index cannot forget blocks, so it is built again.
func CutAfter(fsys disk.FS, folder string, height uint64) error {
	fsys = cmp.Or(fsys, disk.OS)
	lock, err := lock(fsys, folder)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := history.Discard(fsys, fsys.PathJoin(folder, indexFolder)); err != nil {
		return err
	}
	return archive.CutAfter(fsys, fsys.PathJoin(folder, archiveFolder), height)
}
