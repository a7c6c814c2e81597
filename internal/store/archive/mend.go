package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"syscall"

	"ferrowmere.coop/tallyline/internal/platform/disk"
)

// Fetch gets one or more consecutive encoded blocks from elsewhere, from a height on. The archive believes
// them, so each must be a copy that f+1 nodes agree on.
type Fetch func(ctx context.Context, height uint64) ([][]byte, error)

// Damage delivers a height at which a read has met damage.
func (r *Reader) Damage() <-chan uint64 { return r.damage }

// Check reads all of the volume that holds a height, clears away its damaged certificates, and
// returns the first height after it.
func (a *Archive) Check(height uint64) (next uint64, err error) {
	lacking := a.lacks(height) != nil
	first, last := a.volumeOf(height)
	if lacking {
		return last + 1, nil
	}
	files, err := a.certificates.Heights()
	for _, file := range files {
		if first <= file && file <= last { // A volume that was lost is mended under other names, and leaves its certificates behind.
			err = errors.Join(err, a.rewriteCertificates(file, nil))
		}
	}
	return last + 1, errors.Join(a.scan(first, func(Record) bool { return true }), err)
}

// Mend writes the volume that holds a height afresh, fetching only the blocks that it lacks.
// Appends go on meanwhile. If a fetch fails, the blocks that came before it are kept, and the rest is as it was.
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
	// Volumes that were lost count as part of the one before them, which may thus stand for any number.
	for {
		if first, err = a.mendFrom(ctx, first, last, fetch); err != nil || first > last {
			return err
		}
		if err := a.divide(first); err != nil {
			return err
		}
	}
}

// mendFrom writes a volume afresh, up to last or until it is full, and returns the first height that it leaves out.
func (a *Archive) mendFrom(ctx context.Context, first, last uint64, fetch Fetch) (next uint64, err error) {
	old, err := a.readVolume(first)
	if err != nil && !errors.Is(err, syscall.EIO) { // All after a bad sector is fetched.
		return 0, err
	}
	readable := err == nil
	mended, next, fetched, err := fill(ctx, old, first, last, a.volumeSize+maxUnsynced, fetch)
	if err != nil && (!fetched || !readable) { // What lies beyond a bad sector may be the last copy.
		return 0, err
	}
	return next, errors.Join(err, disk.Replace(a.volumes.FS, a.volumes.Path(first), func(w io.Writer) error {
		_, err := w.Write(mended)
		return err
	}))
}

// divide begins an empty volume among the older ones.
func (a *Archive) divide(first uint64) error {
	if err := disk.Replace(a.volumes.FS, a.volumes.Path(first), writeAll(volumeFormat.Header())); err != nil {
		return err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	at, _ := slices.BinarySearch(a.firsts, first)
	a.firsts = slices.Insert(a.firsts, at, first)
	return nil
}

// fill returns a volume with fetched blocks in the place of damaged records, up to the first that cannot be fetched.
// Once it has passed the end of old, it stops at full bytes. next is the first height that it leaves out for that, or last+1.
func fill(ctx context.Context, old []byte, first, last uint64, full int64, fetch Fetch) (mended []byte, next uint64, fetched bool, err error) {
	mended = volumeFormat.Header()
	var copies [][]byte // from height on
	var sound uint64    // the first sound block after the damage, or 0
	var fromSound []byte
	for height, searched := first, false; height <= last; height++ {
		if height == sound {
			old, searched = fromSound, false
		}
		if len(old) == 0 && sound < height && int64(len(mended)) >= full {
			return mended, height, fetched, nil
		}
		block, damaged := readBlock(bytes.NewReader(old), int64(len(old)), height)
		if damaged != nil {
			if len(copies) == 0 {
				if copies, err = fetch(ctx, height); err != nil {
					return append(mended, old...), 0, fetched, fmt.Errorf("fetching block %d to mend the archive: %w", height, err)
				}
			}
			if block = (Record{Height: height, Data: copies[0]}); !searched {
				size, after := badStretch(old, height, last)
				if after == height+1 && !fits(block, old[:size]) {
					return append(mended, old...), 0, fetched, fmt.Errorf("block %d is damaged, and %w", height, errOtherHistory)
				}
				sound, fromSound, searched = after, old[size:], true
			}
			fetched = true
		}
		// The good copy is as long as the damaged one was. Even if it is not, it never takes the place of a sound one.
		room := len(old)
		if height < sound {
			room -= len(fromSound)
		}
		old, copies = old[min(int64(room), block.size()):], copies[min(len(copies), 1):]
		mended = block.appendTo(mended)
	}
	return mended, last + 1, fetched, nil
}

var errOtherHistory = errors.New("the copy that would mend it is of another history, as after a recovery that gave it up; keep this folder, and go on with an empty one")

// fits reports whether a block is as long as a damaged record is, or says that it is.
func fits(block Record, damaged []byte) bool {
	_, claimed := readFrame(damaged)
	return block.size() == claimed || block.size() == int64(len(damaged))
}
