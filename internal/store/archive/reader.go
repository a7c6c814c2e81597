package archive

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"slices"
	"sort"
	"sync"
	"syscall"

	"ferrowmere.coop/tallyline/internal/platform/disk"
)

const (
	positionSpacing      = 64 << 10
	maxRememberedVolumes = 4096 // of up to 4 KiB each
)

// A Reader reads an archive's durable blocks and certificates, and changes nothing.
type Reader struct {
	volumes      disk.Series
	certificates disk.Series
	damage       chan uint64
	// What the flag of an intact archive said when it was opened.
	flagged  bool
	promised uint64
	end      end

	mu        sync.Mutex
	height    uint64
	firsts    []uint64 // each volume's first height, and each gap's
	gaps      []Gap
	positions map[uint64][]position // by volume; learnt while reading
}

// A position is where in its volume a block begins.
type position struct {
	height uint64
	offset int64
}

// A DamageError names the first block of a volume that cannot be read.
type DamageError struct {
	Path   string
	Height uint64
}

func (e *DamageError) Error() string {
	return fmt.Sprintf("block %d in %s is damaged", e.Height, e.Path)
}

func (e *DamageError) Unwrap() error { return disk.ErrDamaged }

// OpenReader reads the archive in a folder as it is now, even if a node is appending to it.
func OpenReader(fsys disk.FS, folder string) (*Reader, error) {
	r := new(Reader)
	_, _, err := r.load(fsys, folder)
	return r, err
}

// load lists the volumes, and splits the last after its last sound block.
func (r *Reader) load(fsys disk.FS, folder string) (kept, leftover []byte, err error) {
	r.volumes = disk.Series{FS: fsys, Folder: folder, Suffix: ".blocks"}
	r.certificates = disk.Series{FS: fsys, Folder: folder, Suffix: ".certificates"}
	r.firsts, r.positions, r.damage = []uint64{1}, map[uint64][]position{}, make(chan uint64, 1)
	saved, noted, err := r.readSaved()
	if err != nil {
		return nil, nil, err
	}
	if r.firsts, err = r.volumes.Heights(); err != nil {
		return nil, nil, err
	}
	if err := r.readGaps(); err != nil {
		return nil, nil, err
	}
	if !slices.Contains(r.firsts, 1) {
		r.firsts = slices.Insert(r.firsts, 0, 1)
	}
	first := r.firsts[len(r.firsts)-1]
	records, err := r.readVolume(first)
	if err != nil {
		return nil, nil, err
	}
	if r.height, r.end = r.findEnd(records, first, saved, noted); r.end.damaged > 0 {
		r.report(r.end.damaged)
	}
	size := len(records) - r.end.leftover
	return records[:size], records[size:], nil
}

// readVolume returns what follows a volume's header, as far as it can be read. A missing file or a
// damaged header is no obstacle, because each record vouches for itself.
func (r *Reader) readVolume(first uint64) ([]byte, error) {
	path := r.volumes.Path(first)
	data, err := disk.Read(r.volumes.FS, path)
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	if err := volumeFormat.ReadHeader(bytes.NewReader(data)); errors.Is(err, disk.ErrTooNew) {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return data[min(len(data), disk.HeaderSize):], err
}

// Height is the height of the last durable block.
func (r *Reader) Height() uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.height
}

// VolumeStart returns the first height of the volume that holds a height.
func (r *Reader) VolumeStart(height uint64) uint64 {
	first, _ := r.volumeOf(height)
	return first
}

// volumeOf returns the heights that belong in the same volume as the given one.
func (r *Reader) volumeOf(height uint64) (first, last uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	next := sort.Search(len(r.firsts), func(i int) bool { return r.firsts[i] > max(height, 1) })
	if next == len(r.firsts) {
		return r.firsts[next-1], r.height
	}
	return r.firsts[next-1], r.firsts[next] - 1
}

// Blocks yields the durable blocks from a height on. It ends with a *DamageError if it meets damage, or ErrLacking at a gap.
func (r *Reader) Blocks(from uint64) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		for next, more := max(from, 1), true; more && next <= r.Height(); {
			err := r.scan(next, func(block Record) bool {
				next, more = block.Height+1, yield(block, nil)
				return more
			})
			if err != nil {
				yield(Record{}, err)
				return
			}
		}
	}
}

// Block returns one durable block.
func (r *Reader) Block(height uint64) (Record, error) {
	for block, err := range r.Blocks(height) {
		return block, err
	}
	return Record{}, fmt.Errorf("block %d is not in the archive yet", height)
}

// scan visits the blocks from a height to the end of its volume, until visit returns false.
// Damage before that height is reported, and passed over.
func (r *Reader) scan(from uint64, visit func(Record) bool) error {
	if err := r.lacks(from); err != nil {
		return err
	}
	first, last := r.volumeOf(from)
	at := r.nearestPosition(first, from)
	file, err := r.volumes.FS.Open(r.volumes.Path(first))
	if err != nil {
		return r.explain(err, first, from)
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return r.explain(err, first, from)
	}
	if err := volumeFormat.ReadHeader(file); errors.Is(err, disk.ErrDamaged) && from > first {
		r.report(first)
	} else if err != nil {
		return r.explain(err, first, from)
	}
	rest := bufio.NewReaderSize(io.NewSectionReader(file, at.offset, info.Size()-at.offset), positionSpacing)
	for at.height <= last {
		block, err := readBlock(rest, info.Size()-at.offset, at.height)
		if errors.Is(err, disk.ErrDamaged) && at.height < from {
			if next, after := passOver(file, info.Size(), at, last); at.height < next.height && next.height <= from {
				r.report(at.height)
				rest.Reset(bytes.NewReader(after))
				at = next
				continue
			}
		}
		if err != nil {
			return r.explain(err, first, at.height)
		}
		r.remember(first, at)
		if at = (position{at.height + 1, at.offset + block.size()}); block.Height >= from && !visit(block) {
			break
		}
	}
	return nil
}

// passOver returns the first sound block after a bad one, and the volume from there on. Its height is 0 if there is none.
func passOver(volume io.ReaderAt, size int64, bad position, last uint64) (position, []byte) {
	rest := make([]byte, max(size-bad.offset, 0))
	n, _ := volume.ReadAt(rest, bad.offset) // What cannot be read has no sound block.
	skipped, height := badStretch(rest[:n], bad.height, last)
	return position{height, bad.offset + int64(skipped)}, rest[skipped:n]
}

// report tells whoever mends damage.
func (r *Reader) report(height uint64) {
	select {
	case r.damage <- height:
	default:
	}
}

// explain says where a read failed, and tells whoever mends damage.
func (r *Reader) explain(err error, first, height uint64) error {
	path := r.volumes.Path(first)
	if !errors.Is(err, disk.ErrDamaged) && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.EIO) {
		return fmt.Errorf("%s: %w", path, err)
	}
	r.report(height)
	return &DamageError{Path: path, Height: height}
}

func (r *Reader) nearestPosition(first, height uint64) position {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, m := range slices.Backward(r.positions[first]) {
		if m.height <= height {
			return m
		}
	}
	return position{height: first, offset: disk.HeaderSize}
}

func (r *Reader) remember(first uint64, m position) {
	r.mu.Lock()
	defer r.mu.Unlock()
	positions := r.positions[first]
	if len(positions) > 0 && m.offset < positions[len(positions)-1].offset+positionSpacing {
		return
	}
	if len(r.positions) >= maxRememberedVolumes {
		clear(r.positions)
	}
	r.positions[first] = append(positions, m)
}
