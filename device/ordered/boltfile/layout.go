package boltfile

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// bbolt believes the numbers by which its pages name each other. With one wrong bit there, it may go back to
// an old page, write over one that is in use, or go round in a circle until memory runs out.

// Sizes, and kinds of page, in bbolt's format.
const (
	metaPages                      = 2
	headSize, elementSize          = 16, 16
	branchPage, leafPage, freeList = 1, 2, 16
)

// leavesChecked bounds the work for a large file, of whose leaves only those among the last so many pages are read at once.
// The others are checked as a transaction reaches them.
const leavesChecked = 128

var native = binary.NativeEndian

// A layout notes which pages are spoken for.
type layout struct {
	*transaction
	pageSize uint64
	claimed  []bool
	skipped  bool       // some leaves were not read, and may run into further pages
	buffers  [32][]byte // one for each height above the leaves
}

func (t *transaction) newLayout() *layout {
	pageSize := uint64(t.db.Info().PageSize)
	return &layout{transaction: t, pageSize: pageSize, claimed: make([]bool, uint64(t.tx.Size())/pageSize)}
}

// checkLayout panics, as bbolt does, unless each page has just one use after a commit.
func (t *transaction) checkLayout(commit int) {
	const freeListInMeta, longList = 48, 0xffff
	l := t.newLayout()
	list := native.Uint64(l.read(uint64(commit%2), freeListInMeta, 8, 0))
	free, count := l.claimPage(list, freeList, 0)
	if count == longList { // its length comes first
		count, free = int(native.Uint64(free)), free[8:]
	}
	for i := range count {
		l.claim(native.Uint64(free[8*i:]))
	}
	l.claimTree(uint64(t.tx.Cursor().Bucket().Root()))
	if root := t.rows.Root(); root != 0 { // or else the rows lie in that page
		l.claimTree(uint64(root))
	}
	if !l.skipped && slices.Contains(l.claimed[metaPages:], false) {
		panic("nothing leads to some pages")
	}
}

// A child is a page, and what its parent has as its first key.
type child struct {
	number uint64
	key    []byte
}

func (l *layout) claimTree(root uint64) {
	height := 0
	for page := l.read(root, 0, l.pageSize, 0); native.Uint16(page[8:]) == branchPage && height < len(l.buffers); height++ {
		page = l.read(native.Uint64(page[headSize+8:]), 0, l.pageSize, 0)
	}
	l.claimNode(child{number: root}, height)
}

// claimNode claims a page with all below it.
func (l *layout) claimNode(c child, height int) {
	if height > 0 {
		l.claimRows(c, branchPage, height)
	} else if c.number+leavesChecked >= uint64(len(l.claimed)) {
		l.claimRows(c, leafPage, 0)
	} else {
		l.claim(c.number)
		l.skipped = true
	}
}

// claimRows reads a page. Its rows must follow its elements, and each other, with no gap.
func (l *layout) claimRows(c child, kind uint16, height int) {
	body, count := l.claimPage(c.number, kind, height)
	if count == 0 { // an empty table has no page of its own
		panic("a page has no rows")
	}
	field := func(at int) int { return int(native.Uint32(body[at:])) }
	for at, row := 0, count*elementSize; at < count*elementSize; at += elementSize {
		offset, key, value := field(at+4), field(at+8), field(at+12)
		if kind == branchPage {
			offset, key, value = field(at), field(at+4), 0
			l.claimNode(child{native.Uint64(body[at+8:]), body[row:][:key]}, height-1)
		}
		if at+offset != row || row+key+value > len(body) || at == 0 && c.key != nil && !bytes.Equal(c.key, body[row:][:key]) {
			panic("a row is not where it should be")
		}
		row += key + value
	}
}

// claimPage claims a page with those that it runs into. It returns all after its head, and its count of elements.
func (l *layout) claimPage(number uint64, kind uint16, height int) (body []byte, count int) {
	page := l.read(number, 0, l.pageSize, height)
	if native.Uint64(page) != number || native.Uint16(page[8:]) != kind {
		panic("the head of a page is wrong")
	}
	pages := 1 + uint64(native.Uint32(page[12:]))
	for n := range pages {
		l.claim(number + n)
	}
	if pages > 1 {
		page = l.read(number, 0, pages*l.pageSize, height)
	}
	return page[headSize:], int(native.Uint16(page[10:]))
}

func (l *layout) claim(number uint64) {
	if number < metaPages || number >= uint64(len(l.claimed)) || l.claimed[number] {
		panic("a page is named twice, or is not there")
	}
	l.claimed[number] = true
}

func (l *layout) read(page, at, size uint64, height int) []byte {
	l.buffers[height] = slices.Grow(l.buffers[height], int(size))
	b := l.buffers[height][:size:size]
	if _, err := l.file.ReadAt(b, int64(page*l.pageSize+at)); err != nil {
		panic(err)
	}
	return b
}
