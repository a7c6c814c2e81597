package ledger

import "slices"

// pageSize is small because after a checkpoint each sync of a crowd copies a page or two, while every block waits.
const pageSize = 32

// A table is a growing array, kept in pages so that forking it is cheap: a
// page is copied when one side first changes it.
type table[I ~uint32, T any] struct {
	pages []*[pageSize]T
	owned []bool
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

func (t *table[I, T]) fork() table[I, T] {
	clear(t.owned)
	return table[I, T]{slices.Clone(t.pages), make([]bool, len(t.owned)), t.len}
}
