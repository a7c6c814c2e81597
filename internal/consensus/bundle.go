package consensus

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
)

// A digest names a bundle.
type digest [sha256.Size]byte

func encodeDigests(names []digest) [][]byte {
	items := make([][]byte, len(names))
	for i := range names {
		items[i] = names[i][:]
	}
	return items
}

func decodeDigests[T ~[]byte](items []T) (names []digest, ok bool) {
	for _, item := range items {
		if len(item) != len(digest{}) {
			return nil, false
		}
		names = append(names, digest(item))
	}
	return names, true
}

// A bundle is the commands that one node received within a moment. It goes straight to every other
// node, and only its digest goes through the consensus.
type bundle struct {
	digest digest
	data   []byte
	label
}

// A label is what there is to know about a bundle without reading it.
type label struct {
	lane int // the place in the chain of the node that made it, by its own word
	load load
}

// A salt opens each bundle: its lane in two bytes, and random ones, so that a command sent again is
// ordered, and answered, again.
const saltSize = 8

func newBundle(lane int, commands [][]byte) (*bundle, bool) {
	salt := make([]byte, saltSize)
	rand.Read(salt)
	binary.BigEndian.PutUint16(salt, uint16(lane))
	return decodeBundle(encodeList(append([][]byte{salt}, commands...)...))
}

func decodeBundle(data []byte) (*bundle, bool) {
	commands, ok := bundleCommands(data)
	if !ok {
		return nil, false
	}
	lane := int(binary.BigEndian.Uint16(data[4:])) // after the salt's length
	return &bundle{sha256.Sum256(data), data, label{lane, loadOf(commands...).plus(load{bundles: 1})}}, true
}

func bundleCommands(data []byte) ([][]byte, bool) {
	items, ok := decodeList(data, 1+maxBundle.commands)
	if !ok || len(items) == 0 || len(items[0]) != saltSize || !loadOf(items[1:]...).within(maxBundle) {
		return nil, false
	}
	return items[1:], true
}

// bundleAll packs commands into as few bundles as will hold them.
func bundleAll(lane int, commands [][]byte) (bundles []*bundle) {
	for len(commands) > 0 {
		count, size := 1, loadOf(commands[0])
		for ; count < len(commands); count++ {
			if size = size.plus(loadOf(commands[count])); !size.within(maxBundle) {
				break
			}
		}
		if b, ok := newBundle(lane, commands[:count]); ok {
			bundles = append(bundles, b)
		}
		commands = commands[count:]
	}
	return bundles
}

// encodeList puts each item after its length.
func encodeList(items ...[]byte) []byte {
	data := make([]byte, 0, loadOf(items...).bytes+4*len(items))
	for _, item := range items {
		data = append(binary.BigEndian.AppendUint32(data, uint32(len(item))), item...)
	}
	return data
}

// decodeList returns slices of data, at most limit of them.
func decodeList(data []byte, limit int) (items [][]byte, ok bool) {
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
