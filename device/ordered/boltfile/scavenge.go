package boltfile

import (
	"bufio"
	"encoding/binary"
	"hash/crc32"
	"io"
	"os"

	"ferrowmere.coop/tallyline/device/ordered"
)

// Scavenge implements ordered.Scavenger. It takes each page for a leaf, whatever its head or the tree says, and believes only checksums.
func (s *file) Scavenge(visit func(key, value []byte)) error {
	const leastPage = 4096
	f, err := os.Open(s.path)
	if err != nil {
		return err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return err
	}
	size := info.Size()
	for page := int64(0); page < size; page += leastPage {
		elements := bufio.NewReader(io.NewSectionReader(f, page+headSize, size))
		for at, misses := page+headSize, 0; misses < 2; at += elementSize { // one miss may be the damage, but two are the end
			var e struct{ Flags, Offset, Key, Value uint32 }
			if misses++; binary.Read(elements, binary.NativeEndian, &e) != nil || e.Key == 0 || e.Key > ordered.MaxKey || e.Value < crc32.Size ||
				at+int64(e.Offset)+int64(e.Key)+int64(e.Value) > size {
				continue
			}
			row := make([]byte, int64(e.Key)+int64(e.Value))
			_, err := f.ReadAt(row, at+int64(e.Offset))
			if end := len(row) - crc32.Size; err == nil && binary.BigEndian.Uint32(row[end:]) == checksum(row[:e.Key], row[e.Key:end]) {
				misses = 0
				visit(row[:e.Key], row[e.Key:end])
			}
		}
	}
	return nil
}
