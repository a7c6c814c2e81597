package history

import (
	"cmp"
	"errors"

	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/internal/store/archive"
	"ferrowmere.coop/tallyline/protocol"
)

// An Archive has the blocks that were added to an index.
type Archive interface {
	ReadPart(archive.Part) ([]byte, error)
}

// An archiveError is no fault of the index. The archive is mended from peers, and the read can then be made again.
type archiveError struct{ error }

func isArchives(err error) bool { return errors.As(err, new(archiveError)) }

var errUnreadable = protocol.Errorf(protocol.Unavailable, "this node cannot read part of its archive; try another")

func (e archiveError) Unwrap() []error { return []error{errUnreadable, e.error} }

// A row is a posting as the database keeps it.
type row struct {
	protocol.Posting
	granted protocol.Time // the first GrantedAt among the run's entries, which most of the others repeat
	part    archive.Part  // where Run.Data is, unless the size is 0 and the row has it
	packed  bool          // the part has it packed
}

func (p *row) walk(c *codec.Codec) {
	codec.Number(c, &p.granted)
	if codec.Number(c, &p.part.Size); p.part.Size > 0 {
		codec.Number(c, &p.part.Height)
		codec.Number(c, &p.part.Offset)
		codec.Number(c, &p.part.Checksum)
		c.Flag(&p.packed)
	}
	if p.More != "" || c.Reading() && len(c.Buffer()) > 0 { // Few rows have it, and none from before version 4.
		codec.Blob(c, &p.More)
	}
}

func (p *row) appendTo(b []byte) []byte {
	c := codec.Writer(p.Append(b))
	p.walk(c)
	return c.Buffer()
}

// readRow decodes a row, whose run points into value.
func readRow(value []byte) (p row, err error) {
	p.Posting, value, err = protocol.ReadPosting(value)
	c := codec.Reader(value)
	p.walk(c)
	return p, cmp.Or(err, c.Err())
}
