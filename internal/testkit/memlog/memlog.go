// Package memlog gives tests a small block log in memory, with blocks and bundles to put in it.
package memlog

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"ferrowmere.coop/tallyline/internal/consensus/blocklog"
	"ferrowmere.coop/tallyline/internal/consensus/bundle"
	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/internal/platform/disk"
)

func Open(t *testing.T, fsys disk.FS) *blocklog.Log {
	t.Helper()
	if err := disk.MakeFolder(fsys, "/chain"); err != nil {
		t.Fatal(err)
	}
	w, err := blocklog.Open(fsys, "/chain", Small, Decode)
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func BundleOf(commands, size int) *bundle.Bundle { return BundleIn(0, commands, size) }

func BundleIn(lane, commands, size int) *bundle.Bundle {
	b, _ := bundle.New(lane, slices.Repeat([][]byte{make([]byte, size)}, commands))
	return b
}

var Small = blocklog.Limits{Files: 3, Bytes: 1 << 20, Blocks: 4, Records: 1000}

// A plainBlock is only a height and some digests.
type plainBlock struct {
	height int64
	names  []bundle.Digest
}

func (b plainBlock) Height() int64            { return b.height }
func (b plainBlock) Time() time.Time          { return time.Time{} }
func (b plainBlock) Digests() []bundle.Digest { return b.names }

func (b plainBlock) Encode() []byte {
	return append(binary.BigEndian.AppendUint64(nil, uint64(b.height)), codec.Pack(bundle.EncodeDigests(b.names))...)
}

// BlockOf makes a block that a log from Open can read back.
func BlockOf(height int64, bundles ...*bundle.Bundle) blocklog.Block {
	block := plainBlock{height: height}
	for _, b := range bundles {
		block.names = append(block.names, b.Digest)
	}
	return block
}

// Decode is the inverse of the Encode of BlockOf's blocks.
func Decode(data []byte) (blocklog.Block, error) {
	items, _ := codec.Unpack(data[8:], len(data))
	names, _ := bundle.DecodeDigests(items)
	return plainBlock{int64(binary.BigEndian.Uint64(data)), names}, nil
}
