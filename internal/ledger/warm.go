package ledger

import "runtime"

// warmBatch is how many rows are fetched from memory together. They fit in the processor's nearest cache.
const warmBatch = 64

// warm reads a field of the rows that the first warmBatch of some items name, and whether those rows have earlier versions. Nearly
// every row that a query names misses the processor's cache. In loops this short the misses overlap, and the real work then finds them there.
func warm[I ~uint32, T, Item any](t *table[I, T], past *versions[I, T], items []Item, idOf func(*Item) I, field func(*T) uint64) {
	var rows [warmBatch]*T
	var sum uint64
	for i := range min(len(items), warmBatch) {
		if id := idOf(&items[i]); id < t.len {
			rows[i] = t.at(id)
			if page := int(id / newestPage); past != nil && page < len(past.newest) && past.newest[page] != nil {
				sum += past.newest[page][id%newestPage]
			}
		}
	}
	for _, row := range &rows {
		if row != nil {
			sum += field(row)
		}
	}
	runtime.KeepAlive(sum)
}

func firstByte(s *string) uint64 {
	if *s == "" {
		return 0
	}
	return uint64((*s)[0])
}
