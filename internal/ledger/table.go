package ledger

import "slices"

const (
	// pageSize is small because while a checkpoint is written, each sync of a crowd copies a page of several tables.
	pageSize   = 8
	shelfPages = 512
	shelfSize  = shelfPages * pageSize
)

// A table is a growing array, kept in pages on shelves so that forking it is cheap: a
// page and its shelf are copied when one side first changes them. Rows that were never changed take no memory.
type table[I ~uint32, T any] struct {
	shelves []*shelf[T]
	owned   []bool
	blank   *shelf[T] // stands for every shelf that was never changed, and its one page for every such page
	len     I

	// These are nil unless the ledger is packed.
	packer   *packer[T]
	unpacker func(*table[I, T], I) *[pageSize]T
}

type shelf[T any] struct {
	owned [shelfPages / 64]uint64 // a bit for each page, which counts only for the table that owns the shelf
	pages [shelfPages]*[pageSize]T
}

// at returns a row that the caller must not change.
func (t *table[I, T]) at(i I) *T { return &t.page(i, t.unpacker)[i%pageSize] }

// page takes the unpacker as a parameter, since the compiler would not inline at if it called a method or a field.
func (t *table[I, T]) page(i I, unpack func(*table[I, T], I) *[pageSize]T) (page *[pageSize]T) {
	if page = t.shelves[i/shelfSize].pages[i/pageSize%shelfPages]; page != nil {
		return page
	}
	return unpack(t, i)
}

// edit returns a row to change. It makes stale what at returned before.
func (t *table[I, T]) edit(i I) *T {
	n, p := i/shelfSize, i/pageSize%shelfPages
	if !t.owned[n] {
		t.shelves[n], t.owned[n] = &shelf[T]{pages: t.shelves[n].pages}, true
	}
	s := t.shelves[n]
	if bit := uint64(1) << (p % 64); s.owned[p/64]&bit == 0 {
		if page := t.page(i, t.unpacker); t.packer == nil || page == t.blank.pages[0] { // A packed table shares no other.
			s.pages[p] = new(*page)
		}
		s.owned[p/64] |= bit
	}
	return &s.pages[p][i%pageSize]
}

func (t *table[I, T]) add(row T) I {
	if t.len%pageSize == 0 {
		t.makeRoom()
	}
	t.skipTo(t.len + 1)
	*t.edit(t.len - 1) = row
	return t.len - 1
}

// skipTo adds zero rows until there are n, and returns how many it added.
func (t *table[I, T]) skipTo(n I) I {
	if t.blank == nil {
		t.blank = &shelf[T]{pages: [shelfPages]*[pageSize]T(slices.Repeat([]*[pageSize]T{{}}, shelfPages))}
	}
	for uint64(len(t.shelves))*shelfSize < uint64(n) {
		t.shelves, t.owned = append(t.shelves, t.blank), append(t.owned, false)
	}
	added := max(n, t.len) - t.len
	t.len += added
	return added
}

// isBlank reports whether a row's whole page is known to be zero. Another node may have a page of zeros there instead.
func (t *table[I, T]) isBlank(i I) bool {
	return t.shelves[i/shelfSize].pages[i/pageSize%shelfPages] == t.blank.pages[0]
}

// pastBlank returns the end of the blank shelf or page that a row is in, or else the row itself.
func (t *table[I, T]) pastBlank(i I) I {
	switch {
	case !t.isBlank(i):
		return i
	case t.shelves[i/shelfSize] == t.blank:
		return i - i%shelfSize + shelfSize
	}
	return i - i%pageSize + pageSize
}

// stored yields the rows, but for those of blank pages.
func (t *table[I, T]) stored(yield func(I, *T) bool) {
	for i := I(0); i < t.len; i++ {
		if next := t.pastBlank(i); next > i {
			i = next - 1
		} else if !yield(i, t.at(i)) {
			return
		}
	}
}

func (t *table[I, T]) fork() table[I, T] {
	if t.packer != nil {
		panic("ledger: a packed table cannot be forked")
	}
	clear(t.owned)
	return table[I, T]{shelves: slices.Clone(t.shelves), owned: make([]bool, len(t.owned)), blank: t.blank, len: t.len}
}
