package history

import (
	"encoding/binary"
	"fmt"
	"strings"

	sstblock "github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// When a block fails its checksum, Pebble looks for the flipped bit by summing the block up to 327,680 times, and cannot be
// interrupted. A busy group's row makes a block of megabytes, which would take minutes. So long blocks are checked before Pebble sees them.

// longBlock is the longest block that is left to Pebble, whose search then takes about a tenth of a second. Every longer read of
// a table is of one whole block.
const longBlock = 8 << 10

func (w watchedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := w.FS.Open(name, options...)
	if err != nil || !strings.HasSuffix(name, ".sst") {
		return file, err
	}
	return watchedTable{file, name, w.db}, nil
}

type watchedTable struct {
	vfs.File
	name string
	db   *database
}

func (w watchedTable) ReadAt(data []byte, offset int64) (int, error) {
	n, err := w.File.ReadAt(data, offset)
	if n < len(data) || n <= longBlock {
		return n, err
	}
	end, summer := n-sstblock.TrailerLen, sstblock.Checksummer{Type: sstblock.ChecksumTypeCRC32c}
	if summer.Checksum(data[:end], data[end]) != binary.LittleEndian.Uint32(data[end+1:]) {
		return 0, w.db.fail(fmt.Errorf("the block at %d of %s fails its checksum", offset, w.name))
	}
	return n, err
}
