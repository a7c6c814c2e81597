// Package wire frames the lists of byte strings that the consensus sends to peers and writes to disk.
package wire

import (
	"encoding/binary"
)

// EncodeList puts each item after its length.
func EncodeList(items ...[]byte) []byte {
	size := 0
	for _, item := range items {
		size += 4 + len(item)
	}
	data := make([]byte, 0, size)
	for _, item := range items {
		data = append(binary.BigEndian.AppendUint32(data, uint32(len(item))), item...)
	}
	return data
}

// DecodeList returns slices of data, at most limit of them.
func DecodeList(data []byte, limit int) (items [][]byte, ok bool) {
	for len(data) > 0 {
		if len(data) < 4 || len(items) == limit {
			return nil, false
		}
		size, rest := uint64(binary.BigEndian.Uint32(data)), data[4:]
		if size > uint64(len(rest)) {
			return nil, false
		}
		items, data = append(items, rest[:size:size]), rest[size:]
	}
	return items, true
}
