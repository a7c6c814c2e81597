package folder

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"syscall"

	"ferrowmere.coop/tallyline/device/ordered"
	"ferrowmere.coop/tallyline/internal/platform/codec"
)

// A pageFile holds one copy of the table. Its first block has a pointer to a directory, which says where each page is.
// A commit writes its pages and a new directory to blocks that are not in use, syncs them, and then writes and syncs the pointer.
// The file is open only during a transaction, so that each finds what is in the folder then.
type pageFile struct {
	disk disk
	name string

	file    file  // nil if there is none
	failure error // why it cannot be read
	layout        // as this handle last saw it, once it was durable
}

type layout struct {
	pointer pointer
	pages   []extent // by number
}

// A pointer is stored as a frame.
type pointer struct {
	Magic        [8]byte
	Offset, Size int64
	Checksum     uint32
	Stamp        uint64 // new with every commit, so that other handles notice it
}

type extent struct {
	number       uint64
	offset, size int64
}

const (
	blockSize = 4096 // no two extents share a block, so that a torn write spoils no other
	// unfinished ends the name of a file until its first commit, since one that was half made would look damaged.
	unfinished = ".next"
)

var pageMagic = [8]byte([]byte("tallyp01"))

func (e extent) end() int64 { return (e.offset + e.size + blockSize - 1) / blockSize * blockSize }

func byNumber(a, b extent) int { return cmp.Compare(a.number, b.number) }

func (l *layout) walk(c *codec.Codec) {
	codec.List(c, &l.pages, math.MaxInt32, func(e *extent, c *codec.Codec) {
		codec.Number(c, &e.number)
		codec.Signed(c, &e.offset, &e.size)
	})
}

// size is how long the file must be.
func (l *layout) size() int64 {
	size := l.pointer.Offset + l.pointer.Size
	for _, e := range l.pages {
		size = max(size, e.offset+e.size)
	}
	return size
}

func (f *pageFile) open() {
	f.file, f.failure = nil, nil
	if opened, err := f.disk.Open(f.name); err == nil {
		f.file = opened
		f.failure = f.load()
	} else if errors.Is(err, syscall.EISDIR) {
		f.failure = f.damaged()
	} else if !errors.Is(err, fs.ErrNotExist) {
		f.failure = err
	}
	if f.file == nil || f.failure != nil {
		f.layout = layout{}
	}
}

func (f *pageFile) close() {
	if f.file != nil {
		_ = f.file.Close() // all that counts has been synced
		f.file = nil
	}
}

func (f *pageFile) load() error {
	var l layout
	framed, err := f.readAt(0, int64(frameSize+binary.Size(l.pointer)))
	if err != nil {
		return err
	}
	if b, ok := unframe(framed); !ok || binary.Read(bytes.NewReader(b), binary.BigEndian, &l.pointer) != nil || l.pointer.Magic != pageMagic {
		return f.damaged()
	}
	directory, err := f.readAt(l.pointer.Offset, l.pointer.Size)
	if err != nil {
		return err
	} else if crc32.Checksum(directory, castagnoli) != l.pointer.Checksum {
		return f.damaged()
	}
	if l.pointer != f.pointer {
		if codec.Decode(directory, l.walk) != nil {
			return f.damaged()
		} else if err := cmp.Or(f.file.Sync(), f.disk.Sync()); err != nil { // its writer may have died before doing so
			return err
		}
		f.layout = l
	}
	_, err = f.readAt(f.size()-1, 1)
	return err
}

func (f *pageFile) damaged() error {
	return fmt.Errorf("%w (%s cannot be read)", ordered.ErrCorrupt, f.name)
}

func (f *pageFile) readAt(offset, size int64) ([]byte, error) {
	b := make([]byte, size)
	if _, err := f.file.ReadAt(b, offset); err == io.EOF {
		return nil, f.damaged()
	} else if err != nil {
		return nil, err
	}
	return b, nil
}

func (f *pageFile) read(number uint64) ([]byte, error) {
	i, found := slices.BinarySearchFunc(f.pages, extent{number: number}, byNumber)
	if !found {
		return nil, f.failure
	}
	return f.readAt(f.pages[i].offset, f.pages[i].size)
}

// prepare does all of a commit that needs room on the disk. It changes nothing that a reader would see.
func (f *pageFile) prepare(changes map[uint64][]byte) (next layout, err error) {
	if f.failure != nil {
		return next, fmt.Errorf("%s cannot be written: %v", f.name, f.failure) // not as ErrCorrupt, since the other copy may be whole
	} else if f.file == nil {
		created, err := f.disk.Create(f.name + unfinished)
		if err != nil {
			return next, err
		}
		f.file = created
	}
	free := f.freeSpace()
	place := func(b []byte) (offset, size int64) {
		if offset, size = free.take(int64(len(b))), int64(len(b)); err == nil {
			_, err = f.file.WriteAt(b, offset)
		}
		return offset, size
	}
	next.pages = slices.DeleteFunc(slices.Clone(f.pages), func(e extent) bool {
		_, changed := changes[e.number]
		return changed
	})
	for _, number := range slices.Sorted(maps.Keys(changes)) {
		if page := changes[number]; page != nil {
			offset, size := place(page)
			next.pages = append(next.pages, extent{number, offset, size})
		}
	}
	slices.SortFunc(next.pages, byNumber)
	directory := codec.Append(nil, next.walk)
	offset, size := place(directory)
	next.pointer = pointer{pageMagic, offset, size, crc32.Checksum(directory, castagnoli), rand.Uint64()}
	if err != nil {
		return next, err
	}
	return next, f.file.Sync()
}

func (f *pageFile) commit(next layout) error {
	b, _ := binary.Append(nil, binary.BigEndian, next.pointer) // it has a fixed size
	if err := writeSynced(f.file, frame(b), 0); err != nil {
		return err
	}
	if f.pointer == (pointer{}) {
		if err := cmp.Or(f.disk.Rename(f.name+unfinished, f.name), f.disk.Sync()); err != nil {
			return err
		}
	}
	f.layout = next
	return nil
}

// abandon gives back the room that prepare took. On a disk that is nearly full, the log needs it.
func (f *pageFile) abandon() {
	if f.pointer != (pointer{}) {
		_ = f.file.Truncate(f.size())
	} else {
		_ = f.disk.Remove(f.name + unfinished)
	}
}

// freeSpace is the gaps between a file's extents, in order. The last has no end.
type freeSpace struct {
	gaps  []extent
	first map[int64]int // by size, the first gap that may still be large enough
}

func (l *layout) freeSpace() freeSpace {
	used := append(slices.Clone(l.pages), extent{offset: l.pointer.Offset, size: l.pointer.Size})
	slices.SortFunc(used, func(a, b extent) int { return cmp.Compare(a.offset, b.offset) })
	var gaps []extent
	at := int64(blockSize)
	for _, e := range used {
		if e.offset > at {
			gaps = append(gaps, extent{offset: at, size: e.offset - at})
		}
		at = max(at, e.end())
	}
	return freeSpace{append(gaps, extent{offset: at, size: math.MaxInt64}), map[int64]int{}}
}

func (s freeSpace) take(size int64) (offset int64) {
	size = extent{size: size}.end()
	for s.gaps[s.first[size]].size < size {
		s.first[size]++
	}
	gap := &s.gaps[s.first[size]]
	gap.offset, gap.size = gap.offset+size, gap.size-size
	return gap.offset - size
}
