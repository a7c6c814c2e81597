package boltfile

import (
	"bytes"
	"sort"
)

// A leaf that has lost count of its rows hides some, and no checksum shows that. So a transaction
// believes that nothing lies between two rows only once it has checked the leaves where that would be.

// leaves are those that a transaction has checked, with the branches that led to them.
type leaves struct {
	*layout
	branches map[uint64]branch
}

// A branch is all after the head of a page that checkLayout has read.
type branch []byte

func (b branch) count() int { return int(native.Uint32(b)) / elementSize }

func (b branch) child(i int) child {
	element := b[i*elementSize:]
	return child{native.Uint64(element[8:]), element[native.Uint32(element):][:native.Uint32(element[4:])]}
}

// find returns which child would have a key.
func (b branch) find(key []byte) int {
	return sort.Search(b.count()-1, func(i int) bool { return bytes.Compare(b.child(i+1).key, key) > 0 })
}

// checkLeaves panics unless the stored leaves from one key to another are sound, with a margin of so many more on each side. A nil key is an open end.
func (t *transaction) checkLeaves(from, to []byte, margin int) {
	if root := uint64(t.rows.Root()); root != 0 {
		if t.reached == nil {
			t.reached = &leaves{t.newLayout(), map[uint64]branch{}}
		}
		t.reached.check(child{number: root}, from, to, margin)
	}
}

func (l *leaves) check(c child, from, to []byte, margin int) {
	switch {
	case l.claimed[c.number]:
	case native.Uint16(l.read(c.number, 0, headSize, 0)[8:]) == branchPage:
		body, _ := l.claimPage(c.number, branchPage, 0)
		l.branches[c.number] = bytes.Clone(body)
	default:
		l.claimRows(c, leafPage, 0)
	}
	b := l.branches[c.number]
	if b == nil {
		return
	}
	last := b.count() - 1
	if to != nil {
		last = min(last, b.find(to)+margin)
	}
	for i := max(0, b.find(from)-margin); i <= last; i++ {
		l.check(b.child(i), from, to, margin)
	}
}
