package history

import (
	"slices"

	"ferrowmere.coop/tallyline/protocol"
)

// A walk goes through one account's items, in the postings numbered from low to high, both included.
type walk struct {
	account   protocol.AccountID
	low, high uint64
	backward  bool
	since     uint64 // Going backward, it leaves out the generations that end at this height or below.
	visit     func(position, body, *head) (more bool)
}

// take follows a walk over the generations on disk and those in memory, and reports whether it came to the end.
func (r *reader) take(w walk) bool {
	chains, older := r.inMemory(w.account), w
	oldest := chains[0]
	older.high = min(w.high, oldest.start)
	stops := func(c chain) bool { return !r.takeChain(w, &c) }
	if w.backward {
		slices.Reverse(chains)
		return !slices.ContainsFunc(chains, stops) && (oldest.above <= w.since || r.takeBackward(older, oldest.start))
	}
	return r.takeForward(older) && !slices.ContainsFunc(chains, stops)
}

func (r *reader) takeForward(w walk) bool {
	for w.low <= w.high {
		t, ok := r.tableFrom(groupOf(w.account), w.low)
		if !ok {
			break
		} else if !r.takeTable(w, &t) {
			return false
		}
		w.low = t.last + 1
	}
	return true
}

// takeBackward is given the posting at which the generations on disk end.
func (r *reader) takeBackward(w walk, end uint64) bool {
	if w.high < w.low {
		return true
	} else if w.high < end { // It may begin in the middle of one.
		if t, ok := r.tableFrom(groupOf(w.account), w.high+1); ok && t.height > w.since && !r.takeTable(w, &t) {
			return false
		}
	}
	for t := range r.tablesBefore(w) {
		if t.height <= w.since {
			break
		} else if !r.takeTable(w, &t) {
			return false
		}
	}
	return true
}

// takenTogether is small, since a walk backward often wants only the newest few.
const takenTogether = 16

// takeChain visits a walk's items in a chain, and reports whether the walk should go on.
func (r *reader) takeChain(w walk, c *chain) bool {
	var room [takenTogether]uint32
	indexes := room[:0]
	for next := c.from; next > 0; next = c.item(next - 1).earlier {
		number := c.start + uint64(c.item(next-1).posting) + 1
		if number < w.low {
			break
		} else if number > w.high {
			continue
		} else if indexes = append(indexes, next-1); w.backward && len(indexes) == takenTogether {
			if !r.visitChain(w, c, indexes) {
				return false
			}
			indexes = indexes[:0]
		}
	}
	if !w.backward {
		slices.Reverse(indexes)
	}
	return r.visitChain(w, c, indexes)
}

func (r *reader) visitChain(w walk, c *chain, indexes []uint32) bool {
	var items [takenTogether]found
	for some := range slices.Chunk(indexes, takenTogether) {
		for n, i := range some { // a short loop, whose misses of the cache overlap
			items[n].at, items[n].body = c.read(i)
		}
		if !r.visit(w, items[:len(some)]) {
			return false
		}
	}
	return true
}

// takeTable visits a walk's items in one table, and reports whether the walk should go on.
func (r *reader) takeTable(w walk, t *table) bool {
	if w.low, w.high = max(w.low, t.start+1), min(w.high, t.last); w.low > w.high {
		return true
	}
	low, high := rankOf(w.account, positionOf(w.low, 0), t.start), rankOf(w.account, positionOf(w.high+1, 0)-1, t.start)
	for first, last := t.pageOf(low), t.pageOf(high); first <= last; {
		from, to := first, min(last, first+pagesAtOnce-1)
		if w.backward {
			from, to = max(first, last-pagesAtOnce+1), last
			last = from - 1
		} else {
			first = to + 1
		}
		s := r.readPages(t, from, to)
		r.found = r.found[:0]
		for n := from; n <= to; n++ {
			for p := r.open(s, n); p.next() && p.rank <= high; {
				if p.rank >= low {
					r.found = append(r.found, found{t.positionOf(p.rank), p.body})
				}
			}
		}
		if w.backward {
			slices.Reverse(r.found)
		}
		for some := range slices.Chunk(r.found, batch) {
			if !r.visit(w, some) {
				return false
			}
		}
		if r.err != nil {
			return false
		}
	}
	return true
}

type found struct {
	at   position
	body body
}

// visit visits up to a batch of items, and reports whether the walk should go on. It fetches
// their heads from memory together, so that the misses of the processor's cache overlap.
func (r *reader) visit(w walk, some []found) bool {
	r.x.mu.RLock()
	for i := range some {
		if h := r.x.heads.numbered(some[i].at.number()); h != nil {
			r.heads[i] = *h
		} else {
			r.heads[i].height = 0
		}
	}
	r.x.mu.RUnlock()
	for i, f := range some {
		switch h := &r.heads[i]; {
		case h.height > 0:
		case i > 0 && some[i-1].at.number() == f.at.number():
			*h = r.heads[i-1]
		default:
			*h = r.head(f.at.number())
		}
		if r.err != nil || !w.visit(f.at, f.body, &r.heads[i]) {
			return false
		}
	}
	return true
}
