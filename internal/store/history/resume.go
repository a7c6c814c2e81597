package history

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"ferrowmere.coop/tallyline/internal/platform/disk"
)

// resume takes up the index at the end of the last generation that reached the disk.
func (x *Index) resume() (err error) {
	if x.pages, err = x.db.fs.OpenReadWrite(x.pagesPath(), vfs.WriteCategoryUnspecified, vfs.RandomReadsOption); err != nil {
		return err
	}
	if err := disk.SyncFolder(x.db.fs, x.db.folder); err != nil {
		return err
	}
	if err := x.loadProgress(); err != nil {
		return err
	}
	if err := x.dropLaterRows(); err != nil {
		return err
	}
	return x.browse(x.progress, func(r *reader) {
		last := x.progress.Postings
		number := last - min(last-r.Floor.Postings, max(x.heads.size/openedShare, 1))
		r.each(postingKey(number+1), func(_, value []byte) {
			p, err := readRow(value)
			if number++; r.check(err) {
				x.heads.add(number, &p)
			}
		})
		if number != last {
			r.check(fmt.Errorf("%d of its latest postings are missing", last-number))
		}
	})
}

func (x *Index) pagesPath() string { return x.db.fs.PathJoin(x.db.folder, "PAGES") }

func (x *Index) loadProgress() error {
	var at saved
	if err := errors.Join(x.getRow(progressKey, &at), x.getRow(reachKey, &x.reach)); err != nil {
		return err
	}
	x.progress, x.written, x.growing = at.Progress, at.Written, generationAfter(at.Progress)
	x.sheetDebt = at.SheetDebt
	x.added.Store(at.Progress.Height)
	info, err := x.pages.Stat()
	if err == nil && info.Size() < x.written {
		return fmt.Errorf("its pages end after %d bytes of %d", info.Size(), x.written)
	}
	return err
}

// getRow undoes setRow. It leaves the value alone if there is no such row.
func (x *Index) getRow(key []byte, value any) error {
	row, closer, err := x.db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	_, err = binary.Decode(row, binary.BigEndian, value)
	return errors.Join(err, closer.Close())
}

// dropLaterRows removes the postings of a generation that a crash cut short. A recovery may put other blocks at their heights.
func (x *Index) dropLaterRows() error {
	rows, err := x.db.NewIter(&pebble.IterOptions{LowerBound: postingKey(x.progress.Postings + 1), UpperBound: progressKey})
	if err != nil {
		return err
	}
	batch := x.db.NewBatch()
	defer batch.Close()
	for rows.First(); rows.Valid(); rows.Next() {
		p, err := readRow(rows.Value())
		if err != nil {
			return errors.Join(err, rows.Close())
		}
		if _ = batch.Delete(rows.Key(), nil); p.Run.Device != 0 {
			_ = batch.Delete(runKey(p.Run.Device, p.Run.Last()), nil)
		}
	}
	if err := rows.Close(); err != nil || batch.Empty() {
		return err
	}
	return batch.Commit(pebble.NoSync)
}
