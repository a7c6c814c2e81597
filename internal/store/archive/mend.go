package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"syscall"

	"ferrowmere.coop/tallyline/internal/platform/disk"
)

// Fetch gets an encoded block from elsewhere. The archive believes it, so it must be a copy that
// f+1 nodes agree on.
type Fetch func(ctx context.Context, height uint64) ([]byte, error)

// Damage delivers a height at which a read has met damage.
func (r *Reader) Damage() <-chan uint64 { return r.damage }

// Check reads all of the volume that holds a height, clears away its damaged certificates, and
// returns the first height after it.
func (a *Archive) Check(height uint64) (next uint64, err error) {
	first, last := a.volumeOf(height)
	return last + 1, errors.Join(a.scan(first, func(Record) bool { return true }), a.rewriteCertificates(first, nil))
}

// Mend writes the volume that holds a height afresh, fetching only the blocks that it lacks.
// Appends go on meanwhile. If it fails, the volume is as it was.
func (a *Archive) Mend(ctx context.Context, height uint64, fetch Fetch) error {
	a.mending.Lock()
	defer a.mending.Unlock()
	err := a.write(func() error {
		growing, last := a.volumeOf(a.Height() + 1)
		if height < growing {
			return nil
		}
		return a.begin(last+1, nil) // Appends must go to a new volume while this one is mended.
	})
	first, last := a.volumeOf(height)
	if err != nil || last < first || height > last {
		return err
	}
	old, err := a.readVolume(first)
	if err != nil && !errors.Is(err, syscall.EIO) { // All after a bad sector is fetched.
		return err
	}
	return disk.Replace(a.volumes.FS, a.volumes.Path(first), func(w io.Writer) error {
		_, err := w.Write(volumeFormat.Header())
		for height := first; height <= last && err == nil; height++ {
			block, damaged := readBlock(bytes.NewReader(old), int64(len(old)), height)
			if damaged != nil {
				block.Height = height
				if block.Data, err = fetch(ctx, height); err != nil {
					return fmt.Errorf("fetching block %d to mend the archive: %w", height, err)
				}
			}
			// The good copy is as long as the damaged one was, so the next record is where it always was.
			old = old[min(int64(len(old)), block.size()):]
			_, err = w.Write(block.appendTo(nil))
		}
		return err
	})
}
