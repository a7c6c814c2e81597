package protocol

import (
	"math/bits"

	"ferrowmere.coop/tallyline/internal/platform/codec"
)

// A Block is one height as the archive keeps it: just enough to arrive at the
// same outcome again. Commands that changed nothing are left out, so rubbish
// and replays take no room on disk.
//
// In the notation of docs/protocol.md, where a root of zeros is left out:
//
//	block = n version, n epoch, n height, n time, opt([32] results root), opt([32] idle), [8] roll,
//	        list(bytes) kept commands, list([32]) tail keys
//
// The results of the kept commands, with the handover last, make one [Tree], and those of the others make a second,
// whose root is idle. The results root is H(0x01, first root, idle), or the root of whichever tree is not empty, or zeros.
// There is a [TailKey] for each kept hand-in, and each hand-in inside a kept accusation.
//
// The outcome's link is the first 24 bytes of H(T("link", previous outcome's hash, idle, list([32]) tail keys, the H of
// each kept command)). Before height 1, the ledger's id stands for the previous hash, and its first 8 bytes for the roll.
// A block that opens an account, adds a device or resumes the ledger after a loss makes a new roll: the first 8 bytes of
// the hash that its outcome would have with a roll of zeros.
type Block struct {
	Epoch    uint32
	Height   uint64
	Time     Time
	Results  Hash      // as in the outcome
	Roll     Roll      // likewise
	Idle     Hash      // the root over the results of the commands left out; zero if none
	Commands [][]byte  // those that changed the ledger, in order
	TailKeys []TailKey // of the sealed tails in those commands, in order
}

// Outcome returns the block's outcome, given the previous outcome's hash. It
// needs no ledger, so a run of blocks can be checked against a later
// certificate before any of them is applied.
func (b *Block) Outcome(ledger, previous Hash) Outcome {
	hashes := make([]Hash, len(b.Commands))
	for i, raw := range b.Commands {
		hashes[i] = HashOf(raw)
	}
	return Outcome{b.Epoch, b.Height, b.Time, b.Results, Link(ledger, previous, b.Idle, b.TailKeys, hashes), b.Roll}
}

// OutcomeHash returns the hash of the block's outcome, given the previous one's.
func (b *Block) OutcomeHash(ledger, previous Hash) Hash {
	outcome := b.Outcome(ledger, previous)
	return outcome.Hash(ledger)
}

func (b *Block) walk(c *codec.Codec) {
	walkVersion(c)
	codec.Number(c, &b.Epoch)
	codec.Number(c, &b.Height)
	codec.Number(c, &b.Time)
	walkRoot(c, &b.Results)
	walkRoot(c, &b.Idle)
	c.Fixed(b.Roll[:])
	size := 0
	codec.List(c, &b.Commands, MaxBlockCommands, func(raw *[]byte, c *codec.Codec) {
		c.Bytes(raw, MaxCommandBytes)
		size += len(*raw)
	})
	c.Require(size <= MaxBlockBytes, "the block is too large")
	codec.List(c, &b.TailKeys, maxTailKeys, (*TailKey).walk)
}

// maxTailKeys allows for a block of accusations, each of two hand-ins.
const maxTailKeys = 2 * MaxBlockCommands

func (k *TailKey) walk(c *codec.Codec) { c.Fixed(k[:]) }

// root walks a hash that is often zero.
func walkRoot(c *codec.Codec, h *Hash) {
	present := *h != Hash{}
	if c.Flag(&present); present {
		c.Fixed(h[:])
		c.Require(*h != Hash{}, "an empty root is written out")
	}
}

// Encode returns the block's bytes.
func (b *Block) Encode() []byte {
	size := 136 + len(b.TailKeys)*len(TailKey{})
	for _, raw := range b.Commands {
		size += len(raw) + 3
	}
	return codec.Append(make([]byte, 0, size), b.walk)
}

// Offsets says where each command begins in the block's bytes.
func (b *Block) Offsets() []int {
	sizeOf := func(number int) int { return (bits.Len(uint(number)|1) + 6) / 7 }
	bare, offsets := *b, make([]int, len(b.Commands))
	bare.Commands, bare.TailKeys = nil, nil
	end := len(bare.Encode()) - 2*sizeOf(0) + sizeOf(len(b.Commands))
	for i, raw := range b.Commands {
		offsets[i] = end + sizeOf(len(raw))
		end = offsets[i] + len(raw)
	}
	return offsets
}

// DecodeBlock reads a block. Its commands point into raw.
func DecodeBlock(raw []byte) (*Block, error) { return decodeAs(raw, (*Block).walk) }
