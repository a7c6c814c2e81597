package archive

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"ferrowmere.coop/tallyline/internal/platform/disk"
)

// This file alone decides where an archive ends, for all who read or write it.
//
// A bad record in the newest volume is a torn write or damage. A torn write was never synced, so nobody has relied on it
// or on anything after it, and the archive ends before it. Damage is as in any other volume: the sound blocks after it
// count, and it is mended. If no sound block follows the damage, the archive has lost its end.

// The file END has the height at which the archive was last opened or closed. So a backup, which has no flag and may have
// no certificate for its last blocks, knows how long it should be. Releases 1 and 2 wrote none.
var endFormat = disk.Format{Magic: "TLYend", Version: 1}

func (r *Reader) endPath() string { return r.volumes.FS.PathJoin(r.volumes.Folder, "END") }

func (r *Reader) noteEnd(height uint64) error {
	return endFormat.Save(r.volumes.FS, r.endPath(), func(w io.Writer) error { return binary.Write(w, binary.BigEndian, height) })
}

func (r *Reader) notedEnd() (uint64, error) {
	var height uint64
	if err := endFormat.Load(r.volumes.FS, r.endPath(), func(file io.Reader) error { return binary.Read(file, binary.BigEndian, &height) }); err != nil {
		return 0, err
	}
	return height, nil
}

// readSaved returns the highest block that the flag, END or a certificate shows to have been synced, and whether there
// is an END. Call it before the blocks are read, since a running node writes all three after them.
func (r *Reader) readSaved() (saved uint64, noted bool, err error) {
	if saved, err = r.notedEnd(); errors.Is(err, disk.ErrTooNew) {
		return 0, false, err
	}
	noted, err = err == nil, r.readFlag()
	return max(saved, r.promised, r.highestCertified()), noted, err
}

// sectorSize is the least that a disk writes whole or not at all.
const sectorSize = 512

// An end is what was found in the newest volume when the archive was opened.
type end struct {
	// saved is the highest block that counts as having been written whole. It is above the height if the end is lost.
	saved uint64
	// damaged is the first bad block below the height, or 0.
	damaged uint64
	// leftover counts the bytes after the last sound block.
	leftover int
}

// findEnd returns the last sound block of the newest volume, given what readSaved has found.
func (r *Reader) findEnd(records []byte, first, saved uint64, noted bool) (height uint64, e end) {
	height, e = first-1, end{saved: saved, leftover: len(records)}
	for rest, next := records, first; len(rest) > 0; {
		if block, err := readBlock(bytes.NewReader(rest), int64(len(rest)), next); err == nil {
			if next > height+1 && e.damaged == 0 {
				e.damaged = height + 1
			}
			rest, height, next = rest[block.size():], next, next+1
			e.leftover = len(rest)
			continue
		}
		size, after := badStretch(rest, next, e.saved)
		// The flag follows every sync. END and the certificates lag, so without a flag the bytes themselves must tell.
		// Without END either, this may be an older release's finished backup, so nothing counts as torn.
		if next > e.saved && (r.flagged || noted && looksTorn(rest, size, disk.HeaderSize+len(records)-len(rest), next)) {
			break
		}
		rest, next, e.saved = rest[size:], after, max(e.saved, next)
	}
	e.saved = max(e.saved, height)
	return height, e
}

// looksTorn reports whether the bad stretch at the front of rest, which lies at an offset in its file, is what an
// unfinished write leaves: it has a sector that was never written, or it ends the file and is not a whole record.
func looksTorn(rest []byte, size, offset int, height uint64) bool {
	for from, to := 0, sectorSize-offset%sectorSize; from < size; from, to = to, to+sectorSize {
		if len(bytes.TrimLeft(rest[from:min(to, len(rest))], "\x00")) == 0 {
			return true
		}
	}
	if size < frameSize {
		return true
	}
	claimed, length := readFrame(rest)
	whole := size < len(rest) || claimed == height && length <= int64(size) || onlyFrameIsBad(rest, height)
	return !whole
}

// badStretch measures the front of rest, where the record of a height is bad. It returns the bytes up to the next sound
// record, and that one's height; or all of rest and 0. The blocks up to saved are known to have been written.
//
// A block holds members' bytes, which may imitate a record. So nothing within the length that the bad record claims is
// taken for a block, unless something else shows that there is one.
func badStretch(rest []byte, height, saved uint64) (size int, next uint64) {
	if len(rest) < frameSize {
		return len(rest), 0
	}
	soundAt := func(at int64, height uint64) bool {
		_, err := readBlock(bytes.NewReader(rest[at:]), int64(len(rest))-at, height)
		return err == nil
	}
	claimed, length := readFrame(rest)
	if length == int64(len(rest)) && height >= saved {
		return len(rest), 0
	} else if length < int64(len(rest)) && soundAt(length, height+1) {
		return int(length), height + 1
	}
	for at := frameSize; at+frameSize <= len(rest); at++ {
		found, _ := readFrame(rest[at:])
		if found <= height || found > height+uint64(at/frameSize) || !soundAt(int64(at), found) {
			continue
		}
		if claimed != height || int64(at) >= length || found <= saved || onlyFrameIsBad(rest[:at], height) {
			return at, found
		}
	}
	return len(rest), 0
}

// onlyFrameIsBad reports whether some bytes would pass their checksum as one record, with the right length and height.
func onlyFrameIsBad(framed []byte, height uint64) bool {
	return bytes.HasPrefix(Record{Height: height, Data: framed[frameSize:]}.appendTo(nil), framed[:4])
}

// highestCertified returns the height of the highest certificate that can be read, whether or not its block is there.
func (r *Reader) highestCertified() uint64 {
	firsts, _ := r.certificates.Heights() // Whoever needs the certificates themselves meets these errors again.
	for _, first := range slices.Backward(firsts) {
		if all, _, _ := r.readCertificates(first); len(all) > 0 {
			return all[len(all)-1].Height
		}
	}
	return 0
}

// lost returns an error if the archive ends below a block that it had saved before it was opened.
func (r *Reader) lost() error {
	if height := r.Height(); height < r.end.saved {
		return fmt.Errorf("blocks %d to %d were saved in %s, and are damaged or gone: %w", height+1, r.end.saved, r.volumes.Folder, disk.ErrDamaged)
	}
	return nil
}
