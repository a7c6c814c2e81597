package history

import (
	"cmp"
	"iter"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// An update needs one table of each generation since its device last synced. So those of the latest generations stay
// in memory, where each costs a tenth of a seek in the database.
const (
	maxShelves = 64
	// shelfBytesPerItem sizes them all by the generation: 64 MiB by default, or about 40 full generations.
	shelfBytesPerItem = 16
)

// A shelf has all the tables of one generation.
type shelf struct {
	start, last uint64 // as in a table
	above       uint64 // the last height before it
	places      []shelfPlace
	rows        []byte
}

type shelfPlace struct {
	group     group
	from, end uint32 // in rows
}

func (s *shelf) add(g group, row []byte) {
	s.places = append(s.places, shelfPlace{g, uint32(len(s.rows)), uint32(len(s.rows) + len(row))})
	s.rows = append(s.rows, row...)
}

func (s *shelf) table(g group) (table, bool) {
	i, ok := int(g), true // In a rush every group has a table.
	if i >= len(s.places) || s.places[i].group != g {
		i, ok = slices.BinarySearchFunc(s.places, g, func(p shelfPlace, g group) int { return cmp.Compare(p.group, g) })
	}
	if !ok {
		return table{}, false
	}
	return tableOf(s.last, s.rows[s.places[i].from:s.places[i].end]), true
}

// shelve keeps the tables of the generation that has just been written, and forgets the oldest that do not fit.
func (x *Index) shelve(s shelf) {
	s.places, s.rows = slices.Clone(s.places), slices.Clone(s.rows)
	x.mu.Lock()
	defer x.mu.Unlock()
	all := append(slices.Clone(x.shelves), s)
	first := len(all)
	for room := x.generation * shelfBytesPerItem; first > max(len(all)-maxShelves, 0); first-- {
		if room -= len(all[first-1].rows) + 12*len(all[first-1].places); room < 0 {
			break
		}
	}
	x.shelves = slices.Delete(all, 0, first)
}

// tableFrom returns a group's table in the first generation that has one, and that ends at a posting or later.
func (r *reader) tableFrom(g group, number uint64) (table, bool) {
	if len(r.shelves) == 0 || number <= r.shelves[0].start {
		key, value, ok := r.seek(tableKey(g, number), pairPrefix)
		if !ok {
			return table{}, false
		}
		return readTable(key, value), true
	}
	for i := range r.shelves {
		if s := &r.shelves[i]; s.last >= number {
			if t, ok := s.table(g); ok {
				return t, true
			}
		}
	}
	return table{}, false
}

// tablesBefore yields a walk's tables in the generations that end at its high or before, newest first.
// It opens the database only if the walk goes further back than the shelves.
func (r *reader) tablesBefore(w walk) iter.Seq[table] {
	return func(yield func(table) bool) {
		g, number := groupOf(w.account), w.high+1
		for i := len(r.shelves) - 1; i >= 0; i-- {
			if s := &r.shelves[i]; s.last < number {
				if t, ok := s.table(g); ok && !yield(t) || s.start < w.low || s.above <= w.since {
					return
				}
				number = s.last
			}
		}
		above := tableKey(g, number)
		for step := func(rows *pebble.Iterator) bool { return rows.SeekLT(above) }; ; step = (*pebble.Iterator).Prev {
			if key, value, ok := r.move(above[:pairPrefix], step); !ok || !yield(readTable(key, value)) {
				return
			}
		}
	}
}
