package history

const sparsePage = 1 << 10

// A sparse is an array by the number of an account or a device. An accepted loss leaves millions of those vacant, and they take no memory.
type sparse[I ~uint32, T any] struct{ pages []*[sparsePage]T }

func (s *sparse[I, T]) get(i I) (value T) {
	if n := int(i / sparsePage); n < len(s.pages) && s.pages[n] != nil {
		return s.pages[n][i%sparsePage]
	}
	return value
}

func (s *sparse[I, T]) edit(i I) *T {
	n := int(i / sparsePage)
	if n >= len(s.pages) || s.pages[n] == nil {
		s.pages = grown(s.pages, n+1)
		s.pages[n] = new([sparsePage]T)
	}
	return &s.pages[n][i%sparsePage]
}

// from yields the values from a number on, in order, but for pages that were never edited.
func (s *sparse[I, T]) from(first I) func(yield func(I, *T) bool) {
	return func(yield func(I, *T) bool) {
		for n := int(first / sparsePage); n < len(s.pages); n++ {
			for i := 0; s.pages[n] != nil && i < sparsePage; i++ {
				if id := I(n*sparsePage + i); id >= first && !yield(id, &s.pages[n][i]) {
					return
				}
			}
		}
	}
}
