package archive

import (
	"encoding/binary"
	"errors"

	"ferrowmere.coop/tallyline/internal/platform/disk"
)

// ErrOtherPart means that a block is intact, but does not have the part that was asked for.
var ErrOtherPart = errors.New("the block has other bytes there")

// A Part names some bytes of a block. It has its own checksum, so it can be read without the rest.
type Part struct {
	Height       uint64
	Offset, Size int
	Checksum     uint32
}

// in returns the part from its block's data.
func (p Part) in(data []byte) ([]byte, error) {
	if p.Offset > len(data)-p.Size || disk.Checksum(data[p.Offset:][:p.Size]) != p.Checksum {
		return nil, ErrOtherPart
	}
	return data[p.Offset:][:p.Size:p.Size], nil
}

// ReadPart returns part of a block that has been appended, durable or not. The caller must not change it.
func (a *Archive) ReadPart(p Part) ([]byte, error) {
	a.queue.Lock()
	waiting := [...][]byte{a.syncing, a.unsynced}
	a.queue.Unlock()
	for _, records := range waiting {
		for len(records) > 0 {
			height, size := readFrame(records)
			if height == p.Height {
				return p.in(records[frameSize:size])
			} else if height > p.Height {
				break
			}
			records = records[size:]
		}
	}
	return a.Reader.ReadPart(p)
}

// ReadPart returns part of a durable block. Only if that seems damaged does it read the whole block, to say why.
func (r *Reader) ReadPart(p Part) ([]byte, error) {
	if data := r.seekPart(p); data != nil {
		return data, nil
	}
	block, err := r.Block(p.Height)
	if err != nil {
		return nil, err
	}
	return p.in(block.Data)
}

// seekPart hops from the nearest known block to the part's, by their frames alone. It returns nil if anything is amiss.
func (r *Reader) seekPart(p Part) []byte {
	first, _ := r.volumeOf(p.Height)
	file, err := r.volumes.FS.Open(r.volumes.Path(first))
	if err != nil {
		return nil
	}
	defer file.Close()
	var ahead []byte // what has been read from at.offset on
	buffer := make([]byte, max(p.Size, 4<<10))
	for at := r.nearestPosition(first, p.Height); ; at.height++ {
		if len(ahead) < frameSize {
			n, _ := file.ReadAt(buffer[:4<<10], at.offset)
			if ahead = buffer[:n]; n < frameSize {
				return nil
			}
		}
		height, size := readFrame(ahead)
		if height != at.height {
			return nil
		}
		if r.remember(first, at); height == p.Height {
			n, _ := file.ReadAt(buffer[:p.Size], at.offset+frameSize+int64(p.Offset))
			if n < p.Size || disk.Checksum(buffer[:n]) != p.Checksum {
				return nil
			}
			return buffer[:n]
		}
		at.offset, ahead = at.offset+size, ahead[min(size, int64(len(ahead))):]
	}
}

// readFrame returns what a record's frame says of it, unchecked.
func readFrame(framed []byte) (height uint64, size int64) {
	return binary.BigEndian.Uint64(framed[8:]), frameSize + int64(binary.BigEndian.Uint32(framed[4:]))
}
