package folder

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/rand/v2"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/protocol"
)

// The log file is a header and then records, with big-endian integers:
//
//	header  magic(8) length(8) stamp(8) checksum(4), then zeros
//	record  checksum(4) size(4) bytes(size)
const (
	magic    = "tallyd01"
	markSize = 28
	// headerSize gives the marker, which is rewritten in place, a page to itself.
	headerSize = 4096
	frameSize  = 8
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A marker says how many bytes of records are acknowledged.
type marker struct {
	length int64
	stamp  uint64 // new with every write, so that other handles notice it
}

func newMarker(length int64) marker { return marker{length, rand.Uint64() | 1} }

// Each write raises the stamp by a little, so that the folder's trace can tell a log that has been put back.
// The releases drew every stamp afresh, and so does a marker that is rebuilt. Such a stamp precedes a given one once in 2^32 times.
const stampStep, stampSpan = 1 << 8, 1 << 32

// next returns the marker of the following write.
func (m marker) next(length int64) marker {
	if m == (marker{}) {
		return newMarker(length)
	}
	return marker{length, m.stamp + 1 + rand.Uint64N(stampStep)}
}

// precedes reports whether later writes to this marker's log have given a stamp. Stamps may wrap around.
func (m marker) precedes(stamp uint64) bool { return stamp != m.stamp && stamp-m.stamp < stampSpan }

func (m marker) encode() []byte {
	b := binary.BigEndian.AppendUint64([]byte(magic), uint64(m.length))
	b = binary.BigEndian.AppendUint64(b, m.stamp)
	return binary.BigEndian.AppendUint32(b, crc32.Checksum(b, castagnoli))
}

func decodeMarker(header []byte) (marker, bool) {
	m := marker{int64(binary.BigEndian.Uint64(header[8:])), binary.BigEndian.Uint64(header[16:])}
	return m, m.length > 0 && string(m.encode()) == string(header[:markSize])
}

func frame(record []byte) []byte {
	b := make([]byte, frameSize, frameSize+len(record))
	binary.BigEndian.PutUint32(b[4:], uint32(len(record)))
	b = append(b, record...)
	binary.BigEndian.PutUint32(b, crc32.Checksum(b[4:], castagnoli))
	return b
}

// decodeLog returns the acknowledged records and the marker that covers them.
func decodeLog(header, body []byte) ([][]byte, marker, error) {
	m, ok := decodeMarker(header)
	if string(header[:len(magic)]) > magic && crc32.Checksum(header[:markSize-4], castagnoli) == binary.BigEndian.Uint32(header[markSize-4:]) {
		return nil, marker{}, protocol.ErrNewer // The marker is whole, so its magic is a later one.
	} else if !ok {
		m = newMarker(int64(len(body)))
	}
	if m.length == 0 || m.length > int64(len(body)) {
		return nil, marker{}, fmt.Errorf("%w (its end is missing)", device.ErrCorrupt)
	}
	var records [][]byte
	for rest := body[:m.length]; len(rest) > 0; {
		record, ok := unframe(rest)
		if !ok {
			return nil, marker{}, fmt.Errorf("%w (record %d fails its checksum)", device.ErrCorrupt, len(records)+1)
		}
		records, rest = append(records, record), rest[frameSize+len(record):]
	}
	return records, m, nil
}

func unframe(b []byte) ([]byte, bool) {
	if len(b) < frameSize {
		return nil, false
	}
	end := frameSize + int64(binary.BigEndian.Uint32(b[4:]))
	if end > int64(len(b)) || crc32.Checksum(b[4:end], castagnoli) != binary.BigEndian.Uint32(b) {
		return nil, false
	}
	return b[frameSize:end:end], true
}

// encodeLog returns a whole file with one record, to take the place of that with the last marker.
func encodeLog(record []byte, last marker) ([]byte, marker) {
	framed := frame(record)
	m, header := last.next(int64(len(framed))), make([]byte, headerSize)
	copy(header, m.encode())
	return append(header, framed...), m
}
