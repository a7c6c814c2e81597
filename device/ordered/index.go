package ordered

import (
	"cmp"
	"math"
	"slices"

	"ferrowmere.coop/tallyline/internal/platform/codec"
)

// An index says what a Twin holds after one commit. It is never changed.
type index struct {
	Mark
	head   []byte    // page 0, as Paged knows it
	pages  []pageSum // by number
	stored []byte    // all that, sealed
}

type pageSum struct {
	number uint64
	sum    checksum
}

func (x *index) walk(c *codec.Codec) {
	codec.Blob(c, &x.head)
	codec.List(c, &x.pages, math.MaxInt32, func(p *pageSum, c *codec.Codec) {
		codec.Number(c, &p.number)
		c.Fixed(p.sum[:])
	})
}

// indexIn returns nil unless a page is an index.
func indexIn(p *sealedPage) *index {
	if p == nil || p.Number != 0 {
		return nil
	}
	x := &index{Mark: p.Mark, stored: p.stored}
	if codec.Decode(p.content(), x.walk) != nil {
		return nil
	}
	return x
}

func byNumber(a, b pageSum) int { return cmp.Compare(a.number, b.number) }

// lists reports whether the index has a page of that number, and whether it is this very one.
func (x *index) lists(p *sealedPage) (number, same bool) {
	i, found := slices.BinarySearchFunc(x.pages, pageSum{number: p.Number}, byNumber)
	return found, found && x.pages[i].sum == p.sum()
}

// after returns the index of the next commit, which is as in Pages.Write, and what each copy must be given for it.
func (x *index) after(owner [8]byte, changes map[uint64][]byte) (next *index, sealed map[uint64][]byte) {
	next = &index{Mark: Mark{owner, x.Table, x.Commits + 1}, head: changes[0], pages: make([]pageSum, 0, len(x.pages)+len(changes))}
	for _, p := range x.pages {
		if _, changed := changes[p.number]; !changed {
			next.pages = append(next.pages, p)
		}
	}
	sealed = make(map[uint64][]byte, len(changes))
	for number, content := range changes {
		if sealed[number] = nil; number != 0 && content != nil {
			p := seal(next.Mark, number, content)
			next.pages, sealed[number] = append(next.pages, pageSum{number, p.sum()}), p.stored
		}
	}
	slices.SortFunc(next.pages, byNumber)
	next.stored = seal(next.Mark, 0, codec.Append(nil, next.walk)).stored
	sealed[0] = next.stored
	return next, sealed
}
