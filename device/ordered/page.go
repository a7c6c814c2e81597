package ordered

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// A page is a node of a tree: sorted rows, packed so that the garbage collector has no pointers to follow.
// A branch's row has the lowest key that a child may hold, and the child's number. Its first key is never compared.
//
// Bytes in data are never overwritten, so a key or a value that was handed out stays as it was.
type page struct {
	data   []byte   // rows in the order of their writing, dead ones too: two lengths, the key and the value
	rows   []uint32 // where each live row begins, in the order of their keys
	live   int32    // the bytes of the live rows
	next   int32    // the position after the last insertion, which tells a run of rising keys
	branch bool
}

func (p *page) row(i int) (key, value, whole []byte) {
	b := p.data[p.rows[i]:]
	k, v, at := int(b[0]), int(b[1]), 2
	if k|v >= 0x80 {
		keyLength, n := binary.Uvarint(b)
		valueLength, m := binary.Uvarint(b[n:])
		k, v, at = int(keyLength), int(valueLength), n+m
	}
	end := at + k + v
	return b[at : at+k : at+k], b[at+k : end : end], b[:end]
}

func (p *page) key(i int) []byte {
	key, _, _ := p.row(i)
	return key
}

func (p *page) size(i int) int32 {
	_, _, whole := p.row(i)
	return int32(len(whole))
}

func (p *page) child(i int) uint64 {
	_, value, _ := p.row(i)
	number, _ := binary.Uvarint(value)
	return number
}

// search returns the position of the first row whose key is not below key.
func (p *page) search(key []byte) (i int, found bool) {
	if p.branch {
		i = 1
	}
	for end := len(p.rows); i < end; {
		middle := (i + end) / 2
		switch c := bytes.Compare(p.key(middle), key); {
		case c == 0:
			return middle, true
		case c < 0:
			i = middle + 1
		default:
			end = middle
		}
	}
	return i, false
}

// holder returns the position of the child of a branch in which key belongs.
func (p *page) holder(key []byte) int {
	i, found := p.search(key)
	if found {
		return i
	}
	return i - 1
}

func (p *page) insert(i int, key, value []byte) {
	const lengths = 7 // at most
	if need := lengths + len(key) + len(value); cap(p.data)-len(p.data) < need {
		p.pack(need + int(p.live)/3)
	}
	at := len(p.data)
	p.data = binary.AppendUvarint(binary.AppendUvarint(p.data, uint64(len(key))), uint64(len(value)))
	p.data = append(append(p.data, key...), value...)
	p.rows = slices.Insert(p.rows, i, uint32(at))
	p.live += int32(len(p.data) - at)
}

func (p *page) adopt(i int, key []byte, child uint64) {
	var number [binary.MaxVarintLen64]byte
	p.insert(i, key, binary.AppendUvarint(number[:0], child))
}

func (p *page) remove(i int) {
	p.live -= p.size(i)
	p.rows = slices.Delete(p.rows, i, i+1)
}

// pack moves the live rows to new memory, with room for some more bytes.
func (p *page) pack(room int) {
	data := slices.Grow([]byte(nil), int(p.live)+room)
	for i := range p.rows {
		_, _, whole := p.row(i)
		p.rows[i] = uint32(len(data))
		data = append(data, whole...)
	}
	p.data = data
}

// split moves the rows from a position on to a new page.
func (p *page) split(at int) *page {
	right := &page{data: p.data, rows: slices.Clone(p.rows[at:]), branch: p.branch}
	for i := range right.rows {
		right.live += right.size(i)
	}
	p.rows, p.live = slices.Clone(p.rows[:at]), p.live-right.live
	p.pack(0)
	right.pack(0)
	return right
}

// middle returns the position that halves the bytes of a page with two rows or more.
func (p *page) middle() int {
	i := 1
	for left := p.size(0); i < len(p.rows)-1 && left < p.live/2; i++ {
		left += p.size(i)
	}
	return i
}

// A stored page is its kind, and then its rows in order.
const (
	leafKind   = 1
	branchKind = 2
)

func (p *page) encode() []byte {
	b := append(make([]byte, 0, 1+p.live), leafKind)
	if p.branch {
		b[0] = branchKind
	}
	for i := range p.rows {
		_, _, whole := p.row(i)
		b = append(b, whole...)
	}
	return b
}

// decodePage keeps b. It returns nil if b is no page.
func decodePage(b []byte) *page {
	if len(b) == 0 || b[0] != leafKind && (b[0] != branchKind || len(b) == 1) {
		return nil
	}
	p := &page{data: slices.Clip(b[1:]), live: int32(len(b) - 1), branch: b[0] == branchKind}
	for at := 0; at < len(p.data); {
		p.rows = append(p.rows, uint32(at))
		size := 0
		for range 2 {
			length, n := binary.Uvarint(p.data[at:])
			if n <= 0 || length > uint64(len(b)) {
				return nil
			}
			at, size = at+n, size+int(length)
		}
		if at += size; at > len(p.data) {
			return nil
		}
	}
	return p
}
