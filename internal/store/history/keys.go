package history

import (
	"encoding/binary"

	"ferrowmere.coop/tallyline/protocol"
)

const (
	tableRows   = 'a'
	sheetRows   = 'b'
	runRows     = 'd'
	postingRows = 'p'
)

var reachKey, progressKey = []byte{'f'}, []byte{'z'}

func tableKey(g group, last uint64) []byte {
	return pairKey(tableRows, uint32(g), last)
}

func runKey(device protocol.DeviceID, last uint64) []byte {
	return pairKey(runRows, uint32(device), last)
}

// pairPrefix is the length of what the keys of one group, or of one device, share.
const pairPrefix = 5

func pairKey(rows byte, id uint32, n uint64) []byte {
	key := append(make([]byte, 0, 13), rows)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(key, id), n)
}

func splitPairKey(key []byte) (id uint32, n uint64) {
	return binary.BigEndian.Uint32(key[1:]), binary.BigEndian.Uint64(key[5:])
}

// sheetPrefix is the length of what the keys of one sheet share.
const sheetPrefix = 9

func sheetKey(after uint64, page uint32) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64([]byte{sheetRows}, after), page)
}

func splitSheetKey(key []byte) (after uint64, page uint32) {
	return binary.BigEndian.Uint64(key[1:]), binary.BigEndian.Uint32(key[sheetPrefix:])
}

func postingKey(number uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, 9), postingRows), number)
}
