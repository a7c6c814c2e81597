package history

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"sort"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"ferrowmere.coop/tallyline/internal/store/archive"
	"ferrowmere.coop/tallyline/protocol"
)

// A reader serves one query. It keeps its first error, and what it returns after that counts for nothing.
type reader struct {
	x       *Index
	now     progress
	reach   // as of its start. It must pass over any rows that are prepended meanwhile.
	err     error
	rows    map[byte]*pebble.Iterator // by the kind of row
	room    *Room
	shelves []shelf // as of inMemory
	chains  []chain // likewise
	*scratch
}

// scratch is the memory that a query needs only while it runs, which is far more than its answer.
type scratch struct {
	buffer   []byte
	found    []found     // in the buffer
	heads    [batch]head // of some items; a height of 0 means that one is not in memory
	lines    []protocol.Line
	places   []int32 // in the query, sorted by spend
	sales    []want
	searches []search
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

// read calls use once the index has reached a height.
func (x *Index) read(ctx context.Context, height uint64, use func(*reader)) error {
	return x.at(ctx, height, func(now progress) error { return x.browse(now, use) })
}

func (x *Index) browse(now progress, use func(*reader)) error {
	r := &reader{x: x, now: now, rows: map[byte]*pebble.Iterator{}, room: new(Room), scratch: scratches.Get().(*scratch)}
	defer scratches.Put(r.scratch)
	x.mu.RLock()
	r.reach = x.reach
	x.mu.RUnlock()
	use(r)
	for _, rows := range r.rows {
		r.check(rows.Close())
	}
	return r.err
}

func (r *reader) check(err error) (ok bool) {
	r.err = cmp.Or(r.err, err)
	return r.err == nil
}

// move moves the iterator for a kind of row, and returns the row that it comes to, if its key has the
// prefix. That is valid until the next move among that kind. An iterator sees the rows as of its first move.
func (r *reader) move(prefix []byte, to func(*pebble.Iterator) bool) (key, value []byte, ok bool) {
	rows, err := r.rows[prefix[0]], error(nil)
	if rows == nil {
		if rows, err = r.x.db.NewIter(&pebble.IterOptions{LowerBound: []byte{prefix[0]}, UpperBound: []byte{prefix[0] + 1}}); err != nil {
			return nil, nil, r.check(err)
		}
		r.rows[prefix[0]] = rows
	}
	if !to(rows) || !bytes.HasPrefix(rows.Key(), prefix) {
		r.check(rows.Error())
		return nil, nil, false
	}
	value, err = rows.ValueAndErr()
	return rows.Key(), value, r.check(err)
}

// seek moves to the first row from a key on, if that shares so many of its bytes.
func (r *reader) seek(from []byte, shared int) (key, value []byte, ok bool) {
	return r.move(from[:shared], func(rows *pebble.Iterator) bool { return rows.SeekGE(from) })
}

// each visits the rows of one kind, from a key on.
func (r *reader) each(from []byte, visit func(key, value []byte)) {
	for key, value, ok := r.seek(from, 1); ok; key, value, ok = r.move(from[:1], (*pebble.Iterator).Next) {
		visit(key, value)
	}
}

// row returns that of a posting which must exist. It is valid until the next call.
func (r *reader) row(number uint64) row {
	return r.rowAfter(func(rows *pebble.Iterator) bool { return rows.SeekGE(postingKey(number)) }, number)
}

// rowAfter is row, for a caller that knows a shorter step to it.
func (r *reader) rowAfter(step func(*pebble.Iterator) bool, number uint64) row {
	_, value, ok := r.move(postingKey(number), step)
	if !ok {
		r.check(fmt.Errorf("posting %d is missing", number))
		return row{}
	}
	p, err := readRow(value)
	r.check(err)
	return p
}

// posting is row, with a long run's entries fetched from the archive. The entries last as long as the room.
func (r *reader) posting(number uint64) protocol.Posting { return r.withEntries(r.row(number)) }

func (r *reader) withEntries(p row) protocol.Posting {
	if p.part.Size > 0 && r.err == nil {
		if p.Run.Data, r.err = r.x.archive.ReadPart(p.part); r.err != nil && r.err != archive.ErrOtherPart {
			r.err = archiveError{r.err}
		} else if r.err == nil && p.packed {
			p.Run.Data, r.err = protocol.UnpackEntries(r.room.spare(protocol.UnpackedSize(p.Run.Data, p.Run.Count)), p.Run.Data, p.Run.Count)
			r.room.keep(p.Run.Data)
		}
	} else {
		p.Run.Data = r.room.clone(p.Run.Data)
	}
	return p.Posting
}

func (r *reader) head(number uint64) (h head) {
	r.x.mu.RLock()
	kept := r.x.heads.numbered(number)
	if kept != nil {
		h = *kept
	}
	r.x.mu.RUnlock()
	if kept == nil {
		h = new(r.row(number)).head()
	}
	return h
}

// lastAt returns the number of the last posting up to a height.
func (r *reader) lastAt(height uint64) uint64 {
	return r.lastUnless(func(h head) bool { return h.height > height })
}

// lastUnless returns the number of the last posting that is not too late, or that of the floor if all above it are.
func (r *reader) lastUnless(tooLate func(head) bool) uint64 {
	floor := r.Floor.Postings
	return floor + uint64(sort.Search(int(r.now.Postings-floor), func(before int) bool { return tooLate(r.head(floor + uint64(before) + 1)) }))
}

// runFrom returns the number of a device's first run that ends at a spend or later, or 0.
func (r *reader) runFrom(id protocol.SpendID) uint64 {
	_, value, _ := r.seek(runKey(id.Device, id.Seq), pairPrefix)
	if number, _ := binary.Uvarint(value); number > r.Floor.Postings {
		return number
	}
	return 0
}

// inMemory returns an account's view of the generations that are not on disk yet, oldest first. Call it before
// any table is read: the tables then have all the postings up to the first one's start.
func (r *reader) inMemory(account protocol.AccountID) (chains []chain) {
	r.x.mu.RLock()
	defer r.x.mu.RUnlock()
	if r.shelves = r.x.shelves; r.x.ended != nil {
		chains = append(chains, r.x.ended.chainOf(account))
	}
	r.chains = append(chains, r.x.growing.chainOf(account))
	return r.chains
}
