// Package bundle defines the batches in which commands travel between nodes, and the limits on their sizes.
package bundle

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"

	"ferrowmere.coop/tallyline/internal/platform/codec"
)

// A Digest names a bundle.
type Digest [sha256.Size]byte

func EncodeDigests(names []Digest) [][]byte {
	items := make([][]byte, len(names))
	for i := range names {
		items[i] = names[i][:]
	}
	return items
}

func DecodeDigests[T ~[]byte](items []T) (names []Digest, ok bool) {
	for _, item := range items {
		if len(item) != len(Digest{}) {
			return nil, false
		}
		names = append(names, Digest(item))
	}
	return names, true
}

// A Bundle is the commands that one node received within a moment. It goes straight to every other
// node, and only its digest goes through the consensus.
type Bundle struct {
	Digest Digest
	Data   []byte
	Label
}

// A Label is what there is to know about a bundle without reading it.
type Label struct {
	Lane int // the index in the chain of the node that made it, as the bundle itself says
	Load Load
}

// Each bundle begins with a salt: two bytes for its lane, and six random ones. So a command that is submitted again
// gets a new digest, and is sequenced and answered again.
const saltSize = 8

// New bundles commands under a fresh salt. It reports false if they are over Max.
func New(lane int, commands [][]byte) (*Bundle, bool) {
	salt := make([]byte, saltSize)
	rand.Read(salt)
	binary.BigEndian.PutUint16(salt, uint16(lane))
	return Decode(codec.Pack(append([][]byte{salt}, commands...)))
}

// Decode reports false if data is malformed or over Max.
func Decode(data []byte) (*Bundle, bool) {
	commands, ok := Commands(data)
	if !ok {
		return nil, false
	}
	lane := int(binary.BigEndian.Uint16(data[1:])) // after the salt's length
	return &Bundle{sha256.Sum256(data), data, Label{lane, LoadOf(commands...).Plus(Load{Bundles: 1})}}, true
}

// Commands returns the commands in an encoded bundle, as slices of data.
func Commands(data []byte) ([][]byte, bool) {
	items, err := codec.Unpack(data, 1+Max.Commands)
	if err != nil || len(items) == 0 || len(items[0]) != saltSize {
		return nil, false
	}
	// A command that weighs more than a bundle travels alone.
	if load := LoadOf(items[1:]...); load.Bytes > Max.Bytes || load.Commands > Max.Commands && len(items) > 2 {
		return nil, false
	}
	return items[1:], true
}

// Pack puts commands into as few bundles as will hold them.
func Pack(lane int, commands [][]byte) (bundles []*Bundle) {
	for len(commands) > 0 {
		count, size := 1, LoadOf(commands[0])
		for ; count < len(commands); count++ {
			if size = size.Plus(LoadOf(commands[count])); !size.Within(Max) {
				break
			}
		}
		if b, ok := New(lane, commands[:count]); ok {
			bundles = append(bundles, b)
		}
		commands = commands[count:]
	}
	return bundles
}
