package ordered

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math"
	"slices"

	"ferrowmere.coop/tallyline/internal/platform/codec"
)

// An index says what a Twin holds after one commit. It is never changed.
type index struct {
	table   [8]byte // random, since only the commits of one table can be compared
	commits uint64
	head    []byte    // page 0, as Paged knows it
	pages   []pageSum // by number
	encoded []byte    // all that, and then its checksum
}

type pageSum struct {
	number uint64
	sum    checksum
}

type checksum [crc32.Size]byte

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksumOf(b []byte) (sum checksum) {
	binary.BigEndian.PutUint32(sum[:], crc32.Checksum(b, castagnoli))
	return sum
}

func newIndex() *index {
	x := new(index)
	rand.Read(x.table[:])
	return x
}

func (x *index) walk(c *codec.Codec) {
	c.Fixed(x.table[:])
	codec.Number(c, &x.commits)
	codec.Blob(c, &x.head)
	codec.List(c, &x.pages, math.MaxInt32, func(p *pageSum, c *codec.Codec) {
		codec.Number(c, &p.number)
		c.Fixed(p.sum[:])
	})
}

func decodeIndex(b []byte) (*index, error) {
	x, end := &index{encoded: b}, len(b)-crc32.Size
	if end < 0 || checksum(b[end:]) != checksumOf(b[:end]) || codec.Decode(b[:end], x.walk) != nil {
		return nil, fmt.Errorf("%w (their index cannot be read)", ErrCorrupt)
	}
	return x, nil
}

func byNumber(a, b pageSum) int { return cmp.Compare(a.number, b.number) }

func (x *index) vouchesFor(number uint64, page []byte) bool {
	i, found := slices.BinarySearchFunc(x.pages, pageSum{number: number}, byNumber)
	return found && len(page) > 0 && x.pages[i].sum == checksumOf(page)
}

// after returns the index of the next commit, which is as in Pages.Write.
func (x *index) after(changes map[uint64][]byte) *index {
	next := &index{table: x.table, commits: x.commits + 1, head: changes[0], pages: make([]pageSum, 0, len(x.pages)+len(changes))}
	for _, p := range x.pages {
		if _, changed := changes[p.number]; !changed {
			next.pages = append(next.pages, p)
		}
	}
	for number, page := range changes {
		if number != 0 && page != nil {
			next.pages = append(next.pages, pageSum{number, checksumOf(page)})
		}
	}
	slices.SortFunc(next.pages, byNumber)
	b := codec.Append(nil, next.walk)
	sum := checksumOf(b)
	next.encoded = append(b, sum[:]...)
	return next
}
