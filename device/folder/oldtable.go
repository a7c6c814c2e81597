package folder

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"hash/fnv"
	"os"
	"slices"

	"ferrowmere.coop/tallyline/device/ordered"
)

// The second release kept its table in a file of bbolt's, in one bucket, with a checksum after each value.
// That library believes the numbers by which pages name each other, and a wrong one can end the process. So this reads the file itself.

// Sizes, and kinds of page, in bbolt's format.
const (
	boltHead, boltElement = 16, 16
	boltBranch, boltLeaf  = 1, 2
)

func isBolt(file boltBytes) bool { return file.number(boltHead, 4) == 0xed0cdaed }

// boltBytes can be read anywhere. Beyond their end there is nothing, or 0.
type boltBytes []byte

func (b boltBytes) from(at uint64) boltBytes { return b[min(at, uint64(len(b))):] }

func (b boltBytes) cut(at, size uint64) boltBytes {
	rest := b.from(at)
	return rest[:min(size, uint64(len(rest)))]
}

func (b boltBytes) number(at, size uint64) uint64 {
	switch field := b.cut(at, size); {
	case uint64(len(field)) < size:
		return 0
	case size == 2:
		return uint64(binary.NativeEndian.Uint16(field))
	case size == 4:
		return uint64(binary.NativeEndian.Uint32(field))
	default:
		return binary.NativeEndian.Uint64(field)
	}
}

// element returns one of a leaf's keys, and what is stored under it.
func (b boltBytes) element(i uint64) (key, stored boltBytes) {
	e := b.from(boltHead + i*boltElement)
	at, keySize := e.number(4, 4), e.number(8, 4)
	return e.cut(at, keySize), e.cut(at+keySize, e.number(12, 4))
}

// row returns no key unless that element passes its checksum.
func (b boltBytes) row(i uint64) (key, value []byte) {
	key, stored := b.element(i)
	end := len(stored) - crc32.Size
	if len(key) == 0 || len(key) > ordered.MaxKey || end < 0 ||
		binary.BigEndian.Uint32(stored[end:]) != crc32.Update(crc32.Update(uint32(len(key)), castagnoli, key), castagnoli, stored[:end]) {
		return nil, nil
	}
	return key, stored[:end]
}

type boltReader struct {
	file        boltBytes
	pageSize    uint64
	free, taken map[uint64]bool // pages
	to          ordered.Writer
	last        []byte    // the last key that was read
	lost        []keySpan // where rows may be missing, in order
}

// A keySpan lies between two keys. A nil end is open.
type keySpan struct{ after, before []byte }

// readOldTable copies into memory all the rows that can be read, and says whether that is all of them.
func readOldTable(file []byte) (rows ordered.Store, whole bool) {
	r, rows := boltReader{file: file, pageSize: uint64(os.Getpagesize()), free: map[uint64]bool{}, taken: map[uint64]bool{}}, ordered.Memory()
	_ = rows.Update(func(w ordered.Writer) error { // only a bad key could fail it
		if r.to = w; len(file) > 0 {
			r.read(r.root())
			r.searchForLost()
		}
		return nil
	})
	return rows, len(r.lost) == 0
}

// root returns the bucket's first page, or nil. That release committed each change twice, so either meta page will do.
func (r *boltReader) root() boltBytes {
	const pageSize, buckets, freeList, commit, checksum = 8, 16, 32, 48, 56
	var newest boltBytes
	for n := range uint64(2) {
		meta, sum := r.file.from(n*r.pageSize+boltHead), fnv.New64a()
		if sum.Write(meta.cut(0, checksum)); sum.Sum64() == meta.number(checksum, 8) && meta.number(commit, 8) >= newest.number(commit, 8) {
			newest, r.pageSize = meta, meta.number(pageSize, 4)
		}
	}
	list := r.take(newest.number(freeList, 8))
	count, free := list.number(10, 2), list.from(boltHead)
	if count == 0xffff { // its length comes first
		count, free = free.number(0, 8), free.from(8)
	}
	for i := range min(count, uint64(len(free)/8)) {
		r.free[free.number(8*i, 8)] = true
	}
	name, bucket := r.take(newest.number(buckets, 8)).element(0)
	if string(name) != "rows" {
		return nil
	} else if root := bucket.number(0, 8); root != 0 {
		return r.take(root)
	}
	return bucket.from(16) // a small bucket has its page inline
}

// take returns the file from a page on, or nil if the page cannot be the one that is wanted.
func (r *boltReader) take(number uint64) boltBytes {
	page := r.file.from(number * r.pageSize)
	if r.free[number] || r.taken[number] || page.number(0, 8) != number {
		return nil
	}
	r.taken[number] = true
	return page
}

// read copies the rows under a page. The first key follows the last element, which shows whether the page's count is right.
func (r *boltReader) read(page boltBytes) {
	switch kind, count := page.number(8, 2), page.number(10, 2); {
	case kind == boltBranch && count > 0 && page.number(boltHead, 4) == count*boltElement:
		for i := range count {
			r.read(r.take(page.number(boltHead+i*boltElement+8, 8)))
		}
	case kind == boltLeaf && page.number(boltHead+4, 4) == count*boltElement && (count > 0 || len(page) == boltHead):
		for i := range count {
			key, value := page.row(i)
			if bytes.Compare(key, r.last) <= 0 {
				r.lose()
				continue
			} else if r.losing() {
				r.lost[len(r.lost)-1].before = key
			}
			r.to.Put(key, value)
			r.last = key
		}
	default:
		r.lose()
	}
}

func (r *boltReader) losing() bool { return len(r.lost) > 0 && r.lost[len(r.lost)-1].before == nil }

func (r *boltReader) lose() {
	if !r.losing() {
		r.lost = append(r.lost, keySpan{after: r.last})
	}
}

// searchForLost takes every page for a leaf. It keeps only rows that belong where some are missing, since free pages have rows that were deleted.
func (r *boltReader) searchForLost() {
	for at := uint64(0); len(r.lost) > 0 && at < uint64(len(r.file)); at += r.pageSize {
		for i, misses := uint64(0), 0; misses < 2; i++ { // one miss may be the damage, but two are the end
			key, value := r.file.from(at).row(i)
			if misses++; key == nil {
				continue
			}
			if misses = 0; r.isLost(key) && (r.to.Get(key) == nil || !r.free[at/r.pageSize]) {
				r.to.Put(key, value)
			}
		}
	}
}

func (r *boltReader) isLost(key []byte) bool {
	i, _ := slices.BinarySearchFunc(r.lost, key, func(s keySpan, key []byte) int { return bytes.Compare(s.after, key) })
	return i > 0 && (r.lost[i-1].before == nil || bytes.Compare(key, r.lost[i-1].before) < 0)
}
