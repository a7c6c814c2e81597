package history

import (
	"cmp"
	"context"
	"slices"
	"sort"

	"ferrowmere.coop/tallyline/protocol"
)

// A search is for one spend, however often a query names it.
type search struct {
	protocol.SpendID
	low, high int32  // its places in the query, as a range of scratch.places
	number    uint64 // of its run
	head      head
}

// A want is a spend's position, and then the index of its search, so that wants sort as plain numbers.
type want uint64

const (
	searchBits = 13
	_          = uint(1<<searchBits - protocol.MaxUpdateSpends)
)

func (w want) at() position { return position(w >> searchBits) }

// upTo splits sorted wants after those in the postings up to a number.
func upTo(wants []want, number uint64) (these, rest []want) {
	n := sort.Search(len(wants), func(i int) bool { return wants[i].at().number() > number })
	return wants[:n], wants[n:]
}

// A telling is the work on one query's spends.
type telling struct {
	*reader
	q      *protocol.Query
	views  []protocol.SpendView
	told   []protocol.Line // which the views point into
	missed bool            // some spend is in no run that the index has
}

// Tell fills in the Line and Bounced of those of q's spends that the ledger has found confirmed. If it fails with ErrLacking,
// it has still filled in all that the index has.
//
// Only a confirmed spend takes time to look up. So each is looked up once, or a stranger could name it thousands of times, and time the answer.
func (x *Index) Tell(ctx context.Context, q *protocol.Query, views []protocol.SpendView) error {
	return x.TellIn(ctx, q, views, new(Room))
}

// TellIn is Tell for a caller that lends the room which the views will point into.
func (x *Index) TellIn(ctx context.Context, q *protocol.Query, views []protocol.SpendView, room *Room) error {
	room.told = slices.Grow(room.told[:0], len(q.Spends))
	err := x.read(ctx, q.Height, func(r *reader) {
		r.room = room
		t := &telling{reader: r, q: q, views: views, told: room.told}
		t.listSearches()
		own, sales := t.findRuns()
		t.tellSales(ctx, sales)
		t.tellOwn(ctx, own)
		t.need(!t.missed || t.isWhole())
	})
	return cmp.Or(err, ctx.Err())
}

// MarkRecent sets Confirmed in those views whose spends were confirmed by a height, in their device's latest run.
// It uses only the memory that Tell will need anyway, and so costs far less than asking the ledger.
func (x *Index) MarkRecent(height uint64, views []protocol.SpendView) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	var numbers [batch]uint64
	var heads [batch]head
	for views := range slices.Chunk(views, batch) { // Each loop is short, so that its misses of the cache overlap.
		for i := range views {
			numbers[i] = x.heads.latest.get(views[i].Device % deviceBuckets)
		}
		for i := range views {
			if h := x.heads.numbered(numbers[i]); h != nil {
				heads[i] = *h
			}
		}
		for i := range views {
			views[i].Confirmed = heads[i].has(views[i].SpendID) && heads[i].height <= height
		}
	}
}

func (t *telling) listSearches() {
	ids := t.q.Spends
	t.places, t.searches = slices.Grow(t.places[:0], len(ids))[:len(ids)], t.searches[:0]
	for i := range t.places {
		t.places[i] = int32(i)
	}
	slices.SortFunc(t.places, func(a, b int32) int {
		return cmp.Or(cmp.Compare(ids[a].Device, ids[b].Device), cmp.Compare(ids[a].Seq, ids[b].Seq))
	})
	for low, high := 0, 0; low < len(ids); low = high {
		id := ids[t.places[low]]
		for high < len(ids) && ids[t.places[high]] == id {
			high++
		}
		if t.views[t.places[low]].Confirmed {
			t.searches = append(t.searches, search{SpendID: id, low: int32(low), high: int32(high)})
		}
	}
}

// findRuns returns the positions of the spends that were confirmed by the query's height: the account's own, and the others.
func (t *telling) findRuns() (own, sales []want) {
	t.x.mu.RLock()
	t.x.heads.find(t.searches)
	t.x.mu.RUnlock()
	t.sales = slices.Grow(t.sales[:0], len(t.searches))
	sales = t.sales
	for i := range t.searches {
		s := &t.searches[i]
		if s.number == 0 {
			if i > 0 && t.searches[i-1].head.has(s.SpendID) {
				s.number, s.head = t.searches[i-1].number, t.searches[i-1].head
			} else if s.number = t.runFrom(s.SpendID); s.number > 0 {
				s.head = t.head(s.number)
			}
		}
		t.missed = t.missed || !s.head.has(s.SpendID) && s.Seq > 0 // Entry 0 counts as confirmed, and is in no run.
		if !s.head.has(s.SpendID) || s.head.height > t.q.Height {
			continue
		}
		if w := want(positionOf(s.number, s.Seq-s.head.first+1))<<searchBits | want(i); s.head.account == t.q.Account {
			own = append(own, w)
		} else {
			sales = append(sales, w)
		}
	}
	slices.Sort(own)
	slices.Sort(sales)
	return own, sales
}

// tellSales looks among the account's items. A spend that is not there did not name the account, which is told nothing of it.
func (t *telling) tellSales(ctx context.Context, wants []want) {
	for _, c := range slices.Backward(t.inMemory(t.q.Account)) {
		var later []want
		wants, later = upTo(wants, c.start)
		c.find(t.q.Account, later, t.tellBody)
	}
	for len(wants) > 0 && ctx.Err() == nil {
		table, ok := t.tableFrom(groupOf(t.q.Account), wants[0].at().number())
		if !ok {
			return
		}
		var these []want
		_, wants = upTo(wants, table.start)
		these, wants = upTo(wants, table.last)
		t.tellTable(&table, these)
	}
}

func (t *telling) tellTable(table *table, wants []want) {
	rank := func(w want) rank { return rankOf(t.q.Account, w.at(), table.start) }
	var s stretch
	var p page
	opened, read := -1, -1 // the last page of each
	for _, w := range wants {
		k := rank(w)
		if opened < 0 || opened+1 < table.pages() && table.first(opened+1) <= k {
			if opened = table.pageOf(k); opened > read {
				read = min(opened+pagesAtOnce-1, table.pageOf(rank(wants[len(wants)-1])))
				s = t.readPages(table, opened, read)
			}
			p = t.open(s, opened)
			p.next()
		}
		for p.rank < k && p.next() {
		}
		if p.rank == k {
			t.tellBody(w, p.body)
		}
	}
}

// tellOwn reads each of the account's own runs once, as far as the last spend that is wanted of it.
func (t *telling) tellOwn(ctx context.Context, wants []want) {
	var at position
	var data []byte
	var e protocol.Entry
	for _, w := range wants {
		if number := w.at().number(); number != at.number() {
			if ctx.Err() != nil {
				return
			}
			at, data, e = positionOf(number, 0), t.posting(number).Run.Data, protocol.Entry{}
		}
		for at++; at < w.at() && t.err == nil; at++ {
			data, t.err = protocol.PeekEntry(data, &e)
		}
		if t.err == nil {
			data, t.err = protocol.ReadEntry(data, &e)
			t.tell(t.searchOf(w), &e)
		}
	}
}

func (t *telling) searchOf(w want) *search { return &t.searches[w&(1<<searchBits-1)] }

func (t *telling) tellBody(w want, b body) {
	s := t.searchOf(w)
	t.tell(s, new(t.entry(b, &s.head, t.q.Account)))
}

// tell fills in the views of a spend that the account made or that names it. Where the query has a hash, it must be e's.
func (t *telling) tell(s *search, e *protocol.Entry) {
	var hash protocol.ShortHash
	if len(t.q.ShortHashes) > 0 {
		hash = e.ShortHash()
	}
	for _, i := range t.places[s.low:s.high] {
		if len(t.q.ShortHashes) > 0 && t.q.ShortHashes[i] != hash {
			continue
		} else if t.views[i].Bounced = s.head.bounces(e.To); t.views[i].Bounced {
			continue
		}
		t.told = t.told[:len(t.told)+1]
		t.views[i].Line = &t.told[len(t.told)-1]
		s.head.describe(t.views[i].Line, s.Seq, e)
	}
}

// Run returns the run that had confirmed an entry by a height, or nil if none had. It lacks its entries.
func (x *Index) Run(ctx context.Context, height uint64, id protocol.SpendID) (run *protocol.Posting, err error) {
	err = x.read(ctx, height, func(r *reader) {
		if number := r.runFrom(id); number > 0 {
			if p := r.row(number).Posting; r.err == nil && p.Height <= height && p.Run.First <= id.Seq {
				p.Run.Data, run = nil, &p
			}
		}
		r.need(run != nil || r.isWhole())
	})
	return run, err
}
