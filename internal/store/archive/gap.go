package archive

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"syscall"

	"ferrowmere.coop/tallyline/internal/platform/disk"
)

// A node that takes a snapshot skips the blocks before it, which leaves a gap. The gap is filled from its upper end, a
// volume at a time. A small file, named for the volume above the gap, says where the gap begins. It counts only while
// that volume exists and none lies within the gap, so it is written before its volume, and each step is one rename.
// If it is lost, the gap counts as damage, and is mended as such.
var gapFormat = disk.Format{Magic: "TLYgap", Version: 1}

// ErrLacking is the error of a read that meets a gap.
var ErrLacking = errors.New("the node started from a snapshot, and is still fetching its history")

// A Gap is a stretch of blocks that the archive has yet to get.
type Gap struct {
	First, Last uint64
	// Anchor is the hash of the last one's outcome, which proves them all.
	Anchor [32]byte
}

func (g Gap) err() error {
	return fmt.Errorf("%w: it lacks blocks %d to %d", ErrLacking, g.First, g.Last)
}

func (r *Reader) gapFiles() disk.Series {
	return disk.Series{FS: r.volumes.FS, Folder: r.volumes.Folder, Suffix: ".gap"}
}

// readGaps finds the gaps between the volumes that have been listed, and lists each as a volume too.
func (r *Reader) readGaps() error {
	names, err := r.gapFiles().Heights()
	r.gaps = nil
	for _, above := range names {
		var gap Gap
		err := gapFormat.Load(r.volumes.FS, r.gapFiles().Path(above), func(file io.Reader) error { return binary.Read(file, binary.BigEndian, &gap) })
		if errors.Is(err, disk.ErrDamaged) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EIO) {
			continue
		} else if err != nil {
			return err
		}
		if at, _ := slices.BinarySearch(r.firsts, gap.First); at < len(r.firsts) && r.firsts[at] == above {
			r.gaps, r.firsts = append(r.gaps, gap), slices.Insert(r.firsts, at, gap.First)
		}
	}
	return err
}

func (r *Reader) writeGap(gap Gap) error {
	return gapFormat.Save(r.volumes.FS, r.gapFiles().Path(gap.Last+1), func(w io.Writer) error { return binary.Write(w, binary.BigEndian, gap) })
}

// Gaps lists the gaps, lowest first.
func (r *Reader) Gaps() []Gap {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.gaps)
}

// lacks returns ErrLacking for a height in a gap.
func (r *Reader) lacks(height uint64) error {
	for _, gap := range r.Gaps() {
		if gap.First <= height && height <= gap.Last {
			return gap.err()
		}
	}
	return nil
}

// loadTidily is load for one who will write. An archive never ends in a gap, so if every block above one is lost, it ends
// before the gap. The files of gaps that do not count are removed, or a later volume of the same name would revive them.
func (r *Reader) loadTidily(fsys disk.FS, folder string) (kept, leftover []byte, err error) {
	if kept, leftover, err = r.load(fsys, folder); err != nil {
		return nil, nil, err
	}
	if r.lacks(r.height) != nil {
		path := r.volumes.Path(r.height + 1)
		if err := fsys.Rename(path, path+".cut"); err != nil {
			return nil, nil, err
		}
		return r.loadTidily(fsys, folder)
	}
	names, err := r.gapFiles().Heights()
	for _, above := range names {
		if !slices.ContainsFunc(r.gaps, func(g Gap) bool { return g.Last+1 == above }) {
			err = errors.Join(err, fsys.Remove(r.gapFiles().Path(above)))
		}
	}
	return kept, leftover, err
}

// Skip durably adds a block that lies beyond the next, given the hash of the outcome before it.
func (a *Archive) Skip(previous [32]byte, block Record) error {
	if _, err := a.Sync(); err != nil {
		return err
	}
	return a.write(func() error {
		gap := Gap{First: a.Height() + 1, Last: block.Height - 1, Anchor: previous}
		if gap.Last < gap.First {
			return fmt.Errorf("block %d skips nothing", block.Height)
		}
		if a.VolumeStart(gap.First) == gap.First { // It is empty, and would lie within the gap.
			if err := a.volumes.FS.Remove(a.volumes.Path(gap.First)); err != nil {
				return err
			}
		}
		if err := a.writeGap(gap); err != nil {
			return err
		}
		a.mu.Lock()
		a.gaps, a.firsts = append(a.gaps, gap), slices.Compact(append(a.firsts, gap.First))
		a.mu.Unlock()
		if err := a.begin(block.Height, block.appendTo(nil)); err != nil {
			return err
		}
		a.queue.Lock()
		a.appended = block.Height
		a.queue.Unlock()
		a.mu.Lock()
		defer a.mu.Unlock()
		a.height = block.Height
		return nil
	})
}

// Fill durably adds the last blocks of a gap, with certificates of some of them, as one volume. previous is the
// hash of the outcome before them. Appends go on meanwhile.
func (a *Archive) Fill(previous [32]byte, blocks, certificates []Record) error {
	first, last, gaps := blocks[0].Height, blocks[len(blocks)-1].Height, a.Gaps()
	i := slices.IndexFunc(gaps, func(g Gap) bool { return g.First <= first && g.Last == last })
	if i < 0 {
		return fmt.Errorf("blocks %d to %d do not end a gap", first, last)
	}
	rest := Gap{First: gaps[i].First, Last: first - 1, Anchor: previous}
	if first > rest.First {
		if err := a.writeGap(rest); err != nil {
			return err
		}
	}
	if err := a.writeRecords(certificatesFormat, a.certificates.Path(first), certificates); err != nil {
		return err
	}
	if err := a.writeRecords(volumeFormat, a.volumes.Path(first), blocks); err != nil {
		return err
	}
	a.mu.Lock()
	if at, closed := slices.BinarySearch(a.firsts, first); closed {
		a.gaps = slices.Delete(a.gaps, i, i+1)
	} else {
		a.gaps[i], a.firsts = rest, slices.Insert(a.firsts, at, first)
	}
	a.mu.Unlock()
	return a.volumes.FS.RemoveAll(a.gapFiles().Path(last + 1))
}

func (a *Archive) writeRecords(format disk.Format, path string, records []Record) error {
	contents := format.Header()
	for _, record := range records {
		contents = record.appendTo(contents)
	}
	return disk.Replace(a.volumes.FS, path, writeAll(contents))
}

// Exceeds reports whether the blocks after one height, and up to another, take more than so many bytes. It assumes that a volume's blocks are all of one size.
func (r *Reader) Exceeds(after, upTo uint64, bytes int64) bool {
	for upTo = min(upTo, r.Height()); upTo > after && bytes >= 0; {
		first, last := r.volumeOf(upTo)
		if info, err := r.volumes.FS.Stat(r.volumes.Path(first)); err == nil {
			bytes -= info.Size() * int64(upTo-max(after, first-1)) / int64(last-first+1)
		}
		upTo = first - 1
	}
	return bytes < 0
}
