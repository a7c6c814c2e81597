package archive

import (
	"bytes"
	"encoding/binary"
	"iter"

	"ferrowmere.coop/tallyline/internal/platform/disk"
)

// A node cuts its last volume at the first bad record. Its flag tells whether that cost any block, and its peers have them all.
// A backup or a mirror has no flag, and may be the last copy. So it keeps the sound blocks that follow a bad one, which
// is then mended like any other damage. Its certificates tell if the very last blocks are gone.

// findEnd returns the height of the last volume's last block, and where that ends.
func findEnd(records []byte, first uint64, pastDamage bool) (height uint64, end int) {
	height = first - 1
	for at, block := range soundBlocks(records, first) {
		if at > end && !pastDamage {
			break
		}
		height, end = block.Height, at+int(block.size())
	}
	return height, end
}

// soundBlocks yields each block of a volume that passes its checksum, and where it begins.
func soundBlocks(records []byte, first uint64) iter.Seq2[int, Record] {
	return func(yield func(int, Record) bool) {
		for at, end, next := 0, 0, first; at+frameSize <= len(records); at = max(at+1, end) {
			height := binary.BigEndian.Uint64(records[at+frameSize-8:])
			if height < next || height > next+uint64((at-end)/frameSize) {
				continue
			}
			if block, err := readBlock(bytes.NewReader(records[at:]), int64(len(records)-at), height); err == nil {
				if next, end = height+1, at+int(block.size()); !yield(at, block) {
					return
				}
			}
		}
	}
}

// scanPastDamage is scan for blocks that lie behind a damaged one in their volume.
func (r *Reader) scanPastDamage(from uint64, visit func(Record) bool) error {
	first, last := r.volumeOf(from)
	records, _ := r.readVolume(first) // What it cannot read is damaged too.
	for _, block := range soundBlocks(records, first) {
		if block.Height == from {
			if from++; !visit(block) || from > last {
				return nil
			}
		}
	}
	return r.explain(disk.ErrDamaged, first, from)
}

// highestCertified goes by whatever certificates can be read.
func (r *Reader) highestCertified() uint64 {
	if firsts, _ := r.certificates.Heights(); len(firsts) > 0 {
		if all, _, _ := r.readCertificates(firsts[len(firsts)-1]); len(all) > 0 {
			return all[len(all)-1].Height
		}
	}
	return 0
}
