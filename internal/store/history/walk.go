package history

import (
	"runtime"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"ferrowmere.coop/tallyline/protocol"
)

// A walk goes through one account's items, in the postings numbered from low to high, both included.
type walk struct {
	account   protocol.AccountID
	low, high uint64
	backward  bool
	since     uint64 // Going backward, it leaves out the generations that end at this height or below.
	visit     func(position, body) (more bool)
}

// take follows a walk over the generations on disk and those in memory, and reports whether it came to the end.
func (r *reader) take(w walk) bool {
	chains, older := r.inMemory(w.account), w
	oldest := chains[0]
	older.high = min(w.high, oldest.start)
	stops := func(c chain) bool { return !c.take(w) }
	if w.backward {
		slices.Reverse(chains)
		return !slices.ContainsFunc(chains, stops) && (oldest.above <= w.since || r.takeBackward(older))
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

func (r *reader) takeBackward(w walk) bool {
	if t, ok := r.tableFrom(groupOf(w.account), w.high); ok && t.height > w.since && !r.takeTable(w, &t) {
		return false
	}
	above := tableKey(groupOf(w.account), w.high)
	for step := func(rows *pebble.Iterator) bool { return rows.SeekLT(above) }; ; step = (*pebble.Iterator).Prev {
		key, value, ok := r.move(above[:pairPrefix], step)
		if !ok {
			return true
		} else if t := readTable(key, value); t.height <= w.since {
			return true
		} else if !r.takeTable(w, &t) {
			return false
		}
	}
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
			if r.warmHeads(some); r.err != nil || slices.ContainsFunc(some, func(f found) bool { return !w.visit(f.at, f.body) }) {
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

// warmHeads fetches the heads of some items from memory together, so that their misses of the processor's cache overlap.
func (r *reader) warmHeads(some []found) {
	r.x.mu.RLock()
	defer r.x.mu.RUnlock()
	var sum uint64
	for i := range some {
		if h := r.x.heads.numbered(some[i].at.number()); h != nil {
			sum += h.first + h.earlier // its two ends
		}
	}
	runtime.KeepAlive(sum)
}
