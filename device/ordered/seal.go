package ordered

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"hash/crc32"
)

// A Mark names one commit of a Twin. An owner's marks only rise, even from one of its tables to the next.
type Mark struct {
	Owner   [8]byte // zero if nobody has claimed the table
	Table   uint32  // rises whenever the owner starts another
	Commits uint64
}

// Compare orders two marks of one owner.
func (m Mark) Compare(o Mark) int {
	return cmp.Or(cmp.Compare(m.Table, o.Table), cmp.Compare(m.Commits, o.Commits))
}

// owns reports whether a sealed page can belong with a mark.
func (m Mark) owns(sealed []byte) bool {
	var nobody [len(m.Owner)]byte
	return m.Owner == nobody || bytes.HasPrefix(sealed, m.Owner[:]) || bytes.HasPrefix(sealed, nobody[:])
}

// A Twin seals each page between a label and a checksum, so that the page can be recognised even if all else is lost.
type label struct {
	Mark   // of the commit that wrote it
	Number uint64
	Size   uint32
}

var labelSize = binary.Size(label{})

type checksum [crc32.Size]byte

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksumOf(b []byte) (sum checksum) {
	binary.BigEndian.PutUint32(sum[:], crc32.Checksum(b, castagnoli))
	return sum
}

type sealedPage struct {
	label
	stored []byte
}

func (p *sealedPage) content() []byte { return p.stored[labelSize:][:p.Size] }
func (p *sealedPage) sum() checksum   { return checksum(p.stored[len(p.stored)-crc32.Size:]) }

func seal(mark Mark, number uint64, content []byte) *sealedPage {
	l := label{mark, number, uint32(len(content))}
	b, _ := binary.Append(make([]byte, 0, labelSize+len(content)+crc32.Size), binary.BigEndian, l) // it has a fixed size
	b = append(b, content...)
	sum := checksumOf(b)
	return &sealedPage{l, append(b, sum[:]...)}
}

// unseal returns the page with which b begins, or nil.
func unseal(b []byte) *sealedPage {
	p := new(sealedPage)
	if _, err := binary.Decode(b, binary.BigEndian, &p.label); err != nil || int64(p.Size) > int64(len(b)-labelSize-crc32.Size) {
		return nil
	}
	end := labelSize + int(p.Size)
	if p.stored = b[:end+crc32.Size]; p.sum() != checksumOf(b[:end]) {
		return nil
	}
	return p
}
