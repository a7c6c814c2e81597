package history

import (
	"encoding/binary"
	"fmt"
	"sort"

	"github.com/cockroachdb/pebble/v2"

	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/protocol"
)

const (
	// A page ends with the item that brings it to pageBytes. It is the least that a look-up reads and checks.
	pageBytes = 1 << 10
	// pagesAtOnce bounds one read. So many take about as long to copy as the call itself takes.
	pagesAtOnce = 16
	// writeBytes are written back at a time, so that a generation does not stall the fsyncs that syncs wait for.
	writeBytes = 1 << 20

	// Accounts share a table with their neighbours, 64 to a group, so that a quiet one costs no row of its own.
	groupBits = 6
	placeMask = 1<<groupBits - 1
)

// A group is the accounts whose ids differ only in their last groupBits: their place in it.
type group uint32

func groupOf(account protocol.AccountID) group { return group(account >> groupBits) }

// A rank orders the items of one table: it is an account's place, and then a position counted from the generation's start.
type rank uint64

const rankBits = 40 // of the position

func rankOf(account protocol.AccountID, at position, start uint64) rank {
	return rank(account&placeMask)<<rankBits | rank(at-positionOf(start, 0))
}

// A table lists one group's pages in one generation. Its row has the generation's start (8 bytes), its height (8) and the offset of
// the first page (8). For each page there follow its first item's rank (8), its end (4) and its checksum (4).
type table struct {
	start, last uint64 // The generation has the postings after start, up to last.
	height      uint64 // its last
	offset      int64
	records     []byte
}

const tableHeader, pageRecord = 24, 16

func readTable(key, value []byte) table {
	_, last := splitPairKey(key)
	return tableOf(last, value)
}

func tableOf(last uint64, value []byte) table {
	return table{binary.BigEndian.Uint64(value), last, binary.BigEndian.Uint64(value[8:]), int64(binary.BigEndian.Uint64(value[16:])), value[tableHeader:]}
}

func (t *table) pages() int { return len(t.records) / pageRecord }

func (t *table) first(page int) rank {
	return rank(binary.BigEndian.Uint64(t.records[page*pageRecord:]))
}

// bytesBefore is the size of all the pages before one.
func (t *table) bytesBefore(page int) int {
	if page == 0 {
		return 0
	}
	return int(binary.BigEndian.Uint32(t.records[(page-1)*pageRecord+8:]))
}

// pageOf returns the only page that can have a rank.
func (t *table) pageOf(k rank) int {
	return max(sort.Search(t.pages(), func(page int) bool { return t.first(page) > k })-1, 0)
}

func (t *table) positionOf(k rank) position {
	return position(k&(1<<rankBits-1)) + positionOf(t.start, 0)
}

// A stretch is some pages of a table that have been read, from one on.
type stretch struct {
	*table
	from int
	data []byte
}

// readPages reads the pages from low to high, both included. They are valid until the next call.
func (r *reader) readPages(t *table, low, high int) stretch {
	size := t.bytesBefore(high+1) - t.bytesBefore(low)
	r.buffer = grown(r.buffer, size)
	if n, err := r.x.pages.ReadAt(r.buffer[:size], t.offset+int64(t.bytesBefore(low))); n < size {
		r.check(fmt.Errorf("reading its pages: %w", err))
	}
	return stretch{t, low, r.buffer[:size]}
}

// A page is a series of items, each a varint, which is the step from the last one's rank, and a body.
type page struct {
	rank rank // of the item that was read last
	body body
	rest []byte
}

// open returns one page of a stretch, which is empty if it is damaged.
func (r *reader) open(s stretch, n int) page {
	data := s.data[s.bytesBefore(n)-s.bytesBefore(s.from) : s.bytesBefore(n+1)-s.bytesBefore(s.from)]
	if disk.Checksum(data) != binary.BigEndian.Uint32(s.records[n*pageRecord+12:]) {
		r.check(fmt.Errorf("the page at %d fails its checksum", s.offset+int64(s.bytesBefore(n))))
		return page{}
	}
	return page{rank: s.first(n), rest: data}
}

func (p *page) next() bool {
	if len(p.rest) == 0 {
		return false
	}
	step, n := codec.Uvarint(p.rest)
	p.rank, p.body = p.rank+rank(step), bodyAt(p.rest[n:])
	p.rest = p.rest[n+len(p.body):]
	return true
}

// A pageWriter appends a generation to the file of pages, and its tables to a batch. It keeps its first error.
type pageWriter struct {
	x     *Index
	batch *pebble.Batch
	shelf shelf
	start uint64
	end   progress
	err   error

	unwritten   []byte
	page        int // where the open page begins in unwritten
	first, rank rank
	group       group
	table       []byte
	size        int // of the table's finished pages
}

func (x *Index) writeGeneration(g *generation, at progress) (err error) {
	batch := x.db.NewBatch()
	defer batch.Close()
	var tables shelf
	if g.count > 0 {
		sheet, err := x.beginSheet(g, at)
		if err != nil {
			return err
		}
		if tables, err = x.writePages(batch, g, at, sheet); err != nil {
			return err
		}
		if sheet != nil {
			x.addSheet(batch, sheet)
		}
	}
	setRow(batch, progressKey, saved{at, x.written, x.sheetDebt})
	if err = batch.Commit(pebble.NoSync); err == nil && g.count > 0 {
		x.shelve(tables)
	}
	return err
}

// writePages makes a generation's pages durable, and adds its tables to a batch. It shows each item to sheet, unless that is nil.
func (x *Index) writePages(batch *pebble.Batch, g *generation, end progress, sheet *reckoning) (shelf, error) {
	w := &pageWriter{x: x, batch: batch, shelf: shelf{start: g.start, last: end.Postings, above: g.above}, start: g.start, end: end}
	g.sorted(func(account protocol.AccountID, at position, b body) {
		if w.add(account, at, b); sheet != nil {
			sheet.add(account, at, b)
		}
	})
	w.endTable()
	if w.write(); w.err == nil {
		w.err = x.pages.SyncData()
	}
	return w.shelf, w.err
}

func (w *pageWriter) add(account protocol.AccountID, at position, b body) {
	if groupOf(account) != w.group {
		w.endTable()
		w.group = groupOf(account)
	}
	k := rankOf(account, at, w.start)
	if len(w.unwritten) == w.page {
		w.first, w.rank = k, k
	}
	w.unwritten, w.rank = append(binary.AppendUvarint(w.unwritten, uint64(k-w.rank)), b...), k
	if len(w.unwritten)-w.page >= pageBytes {
		w.endPage()
	}
}

func (w *pageWriter) endPage() {
	data := w.unwritten[w.page:]
	if len(data) == 0 {
		return
	}
	if len(w.table) == 0 {
		w.table = binary.BigEndian.AppendUint64(w.table, w.start)
		w.table = binary.BigEndian.AppendUint64(w.table, w.end.Height)
		w.table = binary.BigEndian.AppendUint64(w.table, uint64(w.x.written)+uint64(w.page))
	}
	w.size, w.page = w.size+len(data), len(w.unwritten)
	w.table = binary.BigEndian.AppendUint64(w.table, uint64(w.first))
	w.table = binary.BigEndian.AppendUint32(w.table, uint32(w.size))
	w.table = binary.BigEndian.AppendUint32(w.table, disk.Checksum(data))
	if len(w.unwritten) >= writeBytes {
		if w.write(); w.err == nil {
			_, w.err = w.x.pages.SyncTo(w.x.written)
		}
	}
}

func (w *pageWriter) endTable() {
	if w.endPage(); len(w.table) > 0 {
		_ = w.batch.Set(tableKey(w.group, w.end.Postings), w.table, nil)
		w.shelf.add(w.group, w.table)
	}
	w.table, w.size = w.table[:0], 0
}

func (w *pageWriter) write() {
	if w.err == nil {
		_, w.err = w.x.pages.WriteAt(w.unwritten, w.x.written)
	}
	w.x.written += int64(len(w.unwritten))
	w.unwritten, w.page = w.unwritten[:0], 0
}
