package history

import (
	"context"
	"encoding/binary"
	"math"
	"slices"

	"ferrowmere.coop/tallyline/protocol"
)

// journalPageBytes leaves room in an answer for base64, and for the posting that overfills the page.
const journalPageBytes = 2 << 20

// nearBlocks is how far back a statement's height can be before a search is quicker than passing over the account's later postings.
const nearBlocks = 32

// A cursor is where a page begins: a posting's number, and how many of its lines earlier pages had.
type cursor struct {
	Posting uint64
	Lines   uint32
}

func (c cursor) encode() []byte {
	b, _ := binary.Append(nil, binary.BigEndian, c)
	return b
}

// decodeCursor returns the zero cursor for the first page.
func decodeCursor(b []byte) (c cursor, err error) {
	if len(b) == 0 {
		return c, nil
	}
	if n, _ := binary.Decode(b, binary.BigEndian, &c); n != len(b) || c.Posting == 0 || c.Posting > math.MaxInt64 {
		return c, protocol.Errorf(protocol.Malformed, "that is not a cursor; pass the previous page's, or none")
	}
	return c, nil
}

// Statement answers a QueryStatement. Like every read, it waits until q.Height has been indexed,
// and its answer is the same on every node.
func (x *Index) Statement(ctx context.Context, q *protocol.Query) (*protocol.Statement, error) {
	return x.StatementIn(ctx, q, new(Room))
}

// StatementIn is Statement for a caller that lends a room. The page lasts until the next is made there.
func (x *Index) StatementIn(ctx context.Context, q *protocol.Query, room *Room) (*protocol.Statement, error) {
	top, place := q.Height, q.Cursor
	height, atHeight := protocol.HeightOfCursor(place)
	when, atTime := protocol.TimeOfCursor(place)
	if atHeight || atTime {
		place = nil
	}
	if atHeight && q.Newest {
		top = min(top, height)
	}
	from, err := decodeCursor(place)
	if err != nil {
		return nil, err
	}
	page := &protocol.Statement{Entries: slices.Grow(room.page[:0], 1)}
	err = x.read(ctx, q.Height, func(r *reader) {
		if from.Posting > 0 && r.need(r.knowsNumbers()) {
			from.Posting += r.Shift
		}
		within := walk{account: q.Account, low: 1, high: r.now.Postings, backward: q.Newest, since: q.Since}
		if q.Newest && r.now.Height > top+nearBlocks {
			within.high = r.lastAt(top)
		}
		switch {
		case from.Posting > 0 && q.Newest:
			within.high = min(within.high, from.Posting)
		case from.Posting > 0:
			within.low = from.Posting
		case atTime && q.Newest:
			within.high = min(within.high, r.lastBefore(when))
		case atTime:
			within.low = r.lastBefore(when) + 1
		case height > 0 && !q.Newest:
			within.low = r.lastAt(height-1) + 1
		}
		// A search that ends at the floor might have gone further. Going backward, the floor matters only if the page does not fill.
		if !r.need(q.Newest || r.isWhole() || within.low > r.Floor.Postings+1 || height > r.Floor.Height) {
			return
		}
		within.low, r.room = max(within.low, r.Floor.Postings+1), room
		r.statement(within, func(number, height uint64, lines func() []protocol.Line) bool {
			switch {
			case q.Newest && height <= q.Since:
				return false
			case height > top:
				return q.Newest
			case number == from.Posting:
				return r.fill(page, q, lines(), from)
			}
			return r.fill(page, q, lines(), cursor{Posting: number})
		})
		r.need(!q.Newest || page.Next != nil || q.Since >= r.Floor.Height)
		room.page = page.Entries
	})
	if err != nil {
		return nil, err
	}
	return page, nil
}

// statement visits each posting of a walk, with a function that returns the account's lines of it in the ledger's order.
func (r *reader) statement(w walk, visit func(number, height uint64, lines func() []protocol.Line) (more bool)) {
	var (
		number uint64
		h      head
		whole  bool // The account made the posting, or it is a transfer.
	)
	linesOf := func() []protocol.Line {
		if whole {
			r.lines = r.linesOf(number, &h, w.account, r.lines)
		} else if w.backward {
			slices.Reverse(r.lines)
		}
		return r.lines
	}
	w.visit = func(at position, b body, its *head) bool {
		if at.number() != number {
			if number > 0 && !visit(number, h.height, linesOf) {
				return false
			}
			number, h, r.lines = at.number(), *its, r.lines[:0]
			whole = h.account == w.account || h.device == 0
		}
		if !whole && !h.bounces(w.account) && r.err == nil { // An account does not see what bounced before it was opened.
			e := r.entry(b, &h, w.account)
			r.lines = append(r.lines, protocol.Line{})
			h.describe(&r.lines[len(r.lines)-1], h.seqOf(at), &e)
		}
		return r.err == nil
	}
	if r.take(w) && number > 0 && r.err == nil {
		visit(number, h.height, linesOf)
	}
}

// linesOf appends the lines of a posting that are in an account's statement.
func (r *reader) linesOf(number uint64, h *head, account protocol.AccountID, lines []protocol.Line) []protocol.Line {
	if more, ok := r.recentRun(number, h, lines); ok {
		return more
	}
	p := r.posting(number)
	lines = slices.Grow(lines, p.Run.Count)
	for line := range p.PeekLines() {
		if p.Shows(&line, account) {
			lines = append(lines, line)
		}
	}
	return lines
}

// recentRun appends the lines of a run from its items, if they are in memory and none has bounced. A sync's news
// begins with the run that it has just brought, which would otherwise cost a seek, and a read of the archive.
func (r *reader) recentRun(number uint64, h *head, lines []protocol.Line) (_ []protocol.Line, ok bool) {
	in := slices.IndexFunc(r.chains, func(c chain) bool { return number-c.start-1 < uint64(len(c.postings)) })
	if in < 0 || h.device == 0 {
		return nil, false
	}
	g := &r.chains[in]
	lines = slices.Grow(lines, int(h.count))
	for i, n := g.postings[number-g.start-1].first+1, uint64(0); n < uint64(h.count); i, n = i+1, n+1 {
		to := g.item(i).account
		if h.bounces(to) {
			return nil, false
		}
		_, b := g.read(i)
		lines = lines[:len(lines)+1]
		h.describe(&lines[len(lines)-1], h.first+n, new(r.entry(b, h, to)))
	}
	return lines, true
}

// fill adds a posting's lines to a page, from a cursor on, and reports whether all of them fitted.
func (r *reader) fill(page *protocol.Statement, q *protocol.Query, lines []protocol.Line, at cursor) bool {
	if q.Newest {
		slices.Reverse(lines)
	}
	for ; int(at.Lines) < len(lines); at.Lines++ {
		if len(page.Entries) == q.PageSize() {
			r.need(r.knowsNumbers())
			page.Next = cursor{at.Posting - r.Shift, at.Lines}.encode()
			return false
		}
		page.Entries = append(page.Entries, lines[at.Lines])
	}
	return true
}

// Journal answers a QueryJournal.
func (x *Index) Journal(ctx context.Context, q *protocol.Query) (*protocol.Journal, error) {
	from, err := decodeCursor(q.Cursor)
	lowest, byHeight := protocol.HeightOfCursor(q.Cursor)
	if err != nil && !byHeight {
		return nil, err
	}
	page := &protocol.Journal{Postings: []byte{}}
	err = x.read(ctx, q.Height, func(r *reader) {
		if !r.need(r.Base == 0) {
			return
		} else if lowest > 0 {
			from.Posting = r.lastAt(lowest-1) + 1
		}
		for number := max(from.Posting, 1); number <= r.now.Postings; number++ {
			p := r.posting(number)
			if r.err != nil || p.Height > q.Height {
				break
			} else if len(page.Postings) >= journalPageBytes {
				page.Next = cursor{Posting: number}.encode()
				break
			}
			page.Postings = p.Append(page.Postings)
		}
	})
	if err != nil {
		return nil, err
	}
	return page, nil
}
