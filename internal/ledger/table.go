package ledger

import "slices"

// pageSize is small because after a checkpoint each sync of a crowd copies a page or two, while every block waits.
const pageSize = 32

// A table is a growing array, kept in pages so that forking it is cheap: a
// page is copied when one side first changes it.
type table[I ~uint32, T any] struct {
	pages []*[pageSize]T
	owned []bool
	blank *[pageSize]T // stands for every page that skipTo added, until that is changed
	len   I
}

// at returns a row that the caller must not change.
func (t *table[I, T]) at(i I) *T { return &t.pages[i/pageSize][i%pageSize] }

// edit returns a row to change. It makes stale what at returned before.
func (t *table[I, T]) edit(i I) *T {
	if p := i / pageSize; !t.owned[p] {
		t.own(p)
	}
	return t.at(i)
}

func (t *table[I, T]) own(p I) {
	page := *t.pages[p]
	t.pages[p], t.owned[p] = &page, true
}

func (t *table[I, T]) add(row T) I {
	if t.len%pageSize == 0 {
		t.pages, t.owned = append(t.pages, new([pageSize]T)), append(t.owned, true)
	}
	*t.edit(t.len) = row
	t.len++
	return t.len - 1
}

// skipTo adds zero rows until there are n, and returns how many it added.
func (t *table[I, T]) skipTo(n I) I {
	if n <= t.len {
		return 0
	}
	if t.blank == nil {
		t.blank = new([pageSize]T)
	}
	more, added := int((n-1)/pageSize)+1-len(t.pages), n-t.len
	t.pages, t.owned = append(t.pages, slices.Repeat([]*[pageSize]T{t.blank}, more)...), append(t.owned, make([]bool, more)...)
	t.len = n
	return added
}

// isBlank reports whether a row's whole page is known to be zero. Another node may have a page of zeros there instead.
func (t *table[I, T]) isBlank(i I) bool { return t.pages[i/pageSize] == t.blank }

// stored yields the rows, but for those of blank pages.
func (t *table[I, T]) stored(yield func(I, *T) bool) {
	for p, page := range t.pages {
		for i := I(p) * pageSize; page != t.blank && i < min(I(p+1)*pageSize, t.len); i++ {
			if !yield(i, &page[i%pageSize]) {
				return
			}
		}
	}
}

func (t *table[I, T]) fork() table[I, T] {
	clear(t.owned)
	return table[I, T]{slices.Clone(t.pages), make([]bool, len(t.owned)), t.blank, t.len}
}
