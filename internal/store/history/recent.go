package history

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/protocol"
)

// A recent index begins at a checkpoint, and not at the first block. It grows forward like any other, and backward by
// excerpts from other nodes' indexes. Each read gives just the answer that a whole index would, or else ErrLacking.

// ErrLacking refuses a read whose answer may depend on postings that the index does not have.
var ErrLacking = protocol.Errorf(protocol.Unavailable, "this node does not have history that old yet; try another")

// baseNumber is what a recent index calls the last posting up to its base, since no checkpoint says how many there have
// been. It is the middle of the numbers that fit in a want.
const baseNumber = 1 << (64 - searchBits - slotBits - 1)

// A reach is how far back an index goes. The zero reach is that of an index which began at the first block.
type reach struct {
	Base uint64 // the height at which it began
	// It has every posting with a number above Floor.Postings, and so all those of the blocks above Floor.Height.
	Floor progress
	After protocol.Time // It has all that were confirmed after this.
	// Shift is how much its numbers exceed those of a whole index, which cursors hold. It is 0 until the first excerpt.
	Shift uint64
}

func (r reach) knowsNumbers() bool { return r.Base == 0 || r.Shift > 0 }

func (r reach) isWhole() bool { return r.Floor.Postings == r.Shift }

// BeginAfter makes an index that is empty a recent one, whose first block will be the one after a height.
func (x *Index) BeginAfter(height uint64) error {
	x.mu.Lock()
	defer x.mu.Unlock()
	at := progress{height, baseNumber}
	x.progress, x.growing, x.reach = at, generationAfter(at), reach{Base: height, Floor: at, After: math.MaxInt64}
	x.added.Store(height)
	batch := x.db.NewBatch()
	defer batch.Close()
	setRow(batch, reachKey, x.reach)
	setRow(batch, progressKey, saved{Progress: at})
	return x.judge(batch.Commit(pebble.NoSync))
}

// After returns the time after which the index has every posting. That is 0 if it has them all.
func (x *Index) After() protocol.Time {
	x.mu.RLock()
	defer x.mu.RUnlock()
	return x.reach.After
}

// Wanted returns the arguments of the Excerpt that Prepend takes next.
func (x *Index) Wanted() (height, upTo uint64) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	if !x.reach.knowsNumbers() {
		return x.reach.Base, math.MaxUint64
	}
	return x.reach.Base, x.reach.Floor.Postings - x.reach.Shift
}

// Excerpt returns the last of the postings that are at or below both a height and a number. It ends with the one that
// brings it to size bytes, or with the ledger's first. It is the same on every node: the number of its newest posting, as a
// varint, and then the postings, newest first, as appendWhole writes them.
func (x *Index) Excerpt(ctx context.Context, height, upTo uint64, size int) (excerpt []byte, err error) {
	err = x.read(ctx, height, func(r *reader) {
		if !r.need(r.knowsNumbers() && height >= r.Floor.Height) {
			return
		}
		number := min(r.lastAt(height)-r.Shift, upTo)
		excerpt, number = binary.AppendUvarint(nil, number), number+r.Shift
		first := postingKey(number)
		step := func(rows *pebble.Iterator) bool { return rows.SeekGE(first) }
		for ; number > r.Shift && len(excerpt) < size && r.need(number > r.Floor.Postings); number-- {
			p := r.rowAfter(step, number)
			excerpt, step = appendWhole(excerpt, r.withEntries(p)), (*pebble.Iterator).Prev
			r.room.Clear()
		}
	})
	return excerpt, err
}

// appendWhole adds what the journal's form of a transfer leaves out, since a statement shows that too.
func appendWhole(b []byte, p protocol.Posting) []byte {
	c := codec.Writer(p.Append(b))
	if p.Run.Device == 0 {
		codec.Blob(c, &p.More)
	}
	return c.Buffer()
}

// readWhole undoes appendWhole.
func readWhole(b []byte) (p protocol.Posting, rest []byte, err error) {
	p, rest, err = protocol.ReadPosting(b)
	c := codec.Reader(rest)
	if p.Run.Device == 0 {
		codec.Blob(c, &p.More)
	}
	return p, c.Buffer(), cmp.Or(err, c.Err())
}

// Prepend adds the excerpt that Wanted has named, which must be known to be true. It is for one goroutine at a time.
//
// The excerpt becomes a generation. Its rows, its tables and the new reach are one batch, so a crash leaves all or none.
func (x *Index) Prepend(excerpt []byte) error {
	last, b, err := readExcerpt(excerpt)
	if err != nil {
		return err
	}
	b.prepare()
	return x.at(context.Background(), 0, func(progress) error {
		select {
		case x.writing <- struct{}{}:
		case <-x.db.alive.Done():
			return x.Err()
		}
		err := x.writeBelow(last, b)
		if err == nil { // Otherwise the token is kept, as in endGeneration.
			<-x.writing
		}
		return err
	})
}

func readExcerpt(excerpt []byte) (last uint64, b *block, err error) {
	last, size := binary.Uvarint(excerpt)
	if size <= 0 || last >= baseNumber {
		return 0, nil, errors.New("an excerpt of the index has no number")
	}
	b = new(block)
	for rest := excerpt[size:]; len(rest) > 0; {
		var p protocol.Posting
		if p, rest, err = readWhole(rest); err != nil {
			return 0, nil, err
		}
		b.postings = append(b.postings, p)
	}
	if slices.Reverse(b.postings); uint64(len(b.postings)) > last || len(b.postings) == 0 && last > 0 {
		return 0, nil, fmt.Errorf("an excerpt of the index has %d postings up to number %d", len(b.postings), last)
	}
	return last, b, nil
}

// writeBelow needs the token for writing.
func (x *Index) writeBelow(last uint64, b *block) error {
	x.mu.RLock()
	next, ended := x.reach, progress{x.growing.above, x.growing.start}
	x.mu.RUnlock()
	top := next.Floor
	if !next.knowsNumbers() {
		next.Shift = baseNumber - last
	} else if last+next.Shift != top.Postings {
		return fmt.Errorf("an excerpt up to posting %d came where one up to %d should have", last, top.Postings-next.Shift)
	}
	if next.Floor.Postings -= uint64(len(b.postings)); next.isWhole() {
		next.Floor.Height, next.After = 0, 0
	} else { // The oldest block may have come only in part.
		next.Floor.Height, next.After = b.postings[0].Height, b.postings[0].Time
	}
	g := generationAfter(next.Floor)
	for i := range b.prepared {
		g.add(&b.prepared[i])
	}
	batch := x.db.NewBatch()
	defer batch.Close()
	setRows(batch, g.start, b)
	if _, err := x.writePages(batch, g, top, nil); err != nil {
		return err
	}
	setRow(batch, reachKey, next)
	setRow(batch, progressKey, saved{ended, x.written, x.sheetDebt})
	if err := batch.Commit(pebble.NoSync); err != nil {
		return err
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	x.reach = next
	return nil
}

// need fails the read with ErrLacking unless the index has enough for it, and reports whether the read may go on.
func (r *reader) need(enough bool) bool {
	if !enough {
		r.check(ErrLacking)
	}
	return r.err == nil
}
