package protocol

import (
	"crypto/sha256"
	"encoding"
	"encoding/binary"
	"hash"
	"sync"

	"ferrowmere.coop/tallyline/internal/platform/codec"
)

// Chain returns the head of a log whose head was head before e was added.
//
// The head before the first entry is any value that the device likes. It should
// be secret: then nobody can learn entries by guessing them against a ShortHead.
func Chain(head Hash, e *Entry) Hash {
	var buf [128]byte
	return sha256.Sum256(AppendEntry(append(buf[:0], head[:]...), e, 0))
}

// ShortHead lets a device recognise its own head in a Standing, which payees
// see too, without giving the head away.
func ShortHead(head Hash) ShortHash {
	return HashOf(purpose("head").tagged(head, func(*codec.Codec) {})).ShortHash()
}

// A chain is Chain for many entries in a row. Sum256 spends a third of its time on the padding of so short a
// message. A chain pads in place, and the hash is then the first part of the hasher's saved state.
type chain struct {
	hasher  hash.Hash
	saver   encoding.BinaryAppender
	message []byte // the head, with room for an entry and the padding
	state   []byte
}

var padding = [sha256.BlockSize]byte{0x80}

// chains are used again, since making one takes as long as hashing a short log.
var chains = sync.Pool{New: func() any {
	hasher := sha256.New()
	return &chain{hasher, hasher.(encoding.BinaryAppender), make([]byte, sha256.Size, 2*sha256.BlockSize), make([]byte, 0, 128)}
}}

func newChain(head Hash) *chain {
	c := chains.Get().(*chain)
	copy(c.message, head[:])
	return c
}

func (c *chain) head() Hash { return Hash(c.message) }

// add takes an entry as a segment has it. Standing alone, it differs only in having its time in place of a step.
func (c *chain) add(encoded []byte, time int64) {
	_, head := codec.Uvarint(encoded)
	_, step := codec.Uvarint(encoded[head:])
	b := append(binary.AppendVarint(append(c.message, encoded[:head]...), time), encoded[head+step:]...)
	size := len(b)
	b = append(b, padding[:1+(-size-9)&(sha256.BlockSize-1)]...)
	c.hasher.Reset()
	c.hasher.Write(binary.BigEndian.AppendUint64(b, uint64(8*size)))
	state, _ := c.saver.AppendBinary(c.state) // it never fails
	copy(c.message, state[len("sha\x03"):])
}
