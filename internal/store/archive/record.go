package archive

import (
	"encoding/binary"
	"io"
	"slices"

	"ferrowmere.coop/tallyline/internal/platform/disk"
)

// A Record is an encoded block or certificate, and the height that it belongs to.
type Record struct {
	Height uint64
	Data   []byte
}

// On disk a record is: checksum of the rest (4), length of the data (4), height (8), data.
const frameSize = 16

func (r Record) size() int64 { return frameSize + int64(len(r.Data)) }

func (r Record) appendTo(out []byte) []byte {
	start := len(out)
	out = binary.BigEndian.AppendUint32(out, 0)
	out = binary.BigEndian.AppendUint32(out, uint32(len(r.Data)))
	out = binary.BigEndian.AppendUint64(out, r.Height)
	out = append(out, r.Data...)
	binary.BigEndian.PutUint32(out[start:], disk.Checksum(out[start+4:]))
	return out
}

// readRecord reads one record from r, which has at most limit bytes left. The limit keeps a damaged
// length from asking for gigabytes.
func readRecord(r io.Reader, limit int64) (Record, error) {
	framed := make([]byte, frameSize)
	if _, err := io.ReadFull(r, framed); err != nil {
		return Record{}, disk.ShortAsDamage(err)
	}
	size := frameSize + int64(binary.BigEndian.Uint32(framed[4:]))
	if size > limit {
		return Record{}, disk.ErrDamaged
	}
	framed = slices.Grow(framed, int(size-frameSize))[:size]
	if _, err := io.ReadFull(r, framed[frameSize:]); err != nil {
		return Record{}, disk.ShortAsDamage(err)
	}
	if binary.BigEndian.Uint32(framed) != disk.Checksum(framed[4:]) {
		return Record{}, disk.ErrDamaged
	}
	return Record{Height: binary.BigEndian.Uint64(framed[8:]), Data: framed[frameSize:]}, nil
}

// readBlock is readRecord for a file of blocks, where the height is known beforehand.
func readBlock(r io.Reader, limit int64, height uint64) (Record, error) {
	block, err := readRecord(r, limit)
	if err == nil && block.Height != height {
		return Record{}, disk.ErrDamaged
	}
	return block, err
}
