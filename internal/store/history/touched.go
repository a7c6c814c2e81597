package history

import "ferrowmere.coop/tallyline/protocol"

// A Mark is a place in the order of all postings. The zero Mark is the start.
type Mark struct{ at progress }

// Height is that of the last block before the mark.
func (m Mark) Height() uint64 { return m.at.Height }

// Mark returns how far the index has come.
func (x *Index) Mark() Mark {
	x.mu.RLock()
	defer x.mu.RUnlock()
	return Mark{x.progress}
}

// Touched visits, perhaps many times, each account whose statement has gained a line between
// two marks. It uses only memory, and reports false if some of those postings are no longer there.
func (x *Index) Touched(from, to Mark, visit func(protocol.AccountID)) (whole bool) {
	if from.at.Postings > to.at.Postings { // The first mark is of a recent index, which this one has replaced.
		return false
	}
	x.mu.RLock()
	generations := []generation{*x.growing}
	if x.ended != nil {
		generations = append(generations, *x.ended)
	}
	x.mu.RUnlock()
	for _, g := range generations {
		for i, end := g.itemsUpTo(from.at.Postings), g.itemsUpTo(to.at.Postings); i < end; i++ {
			visit(g.item(i).account)
		}
	}
	return from.at.Postings == to.at.Postings || generations[len(generations)-1].start <= from.at.Postings
}

// itemsUpTo counts the generation's items, as far as those of a posting.
func (g *generation) itemsUpTo(posting uint64) uint32 {
	if next := max(posting, g.start) - g.start; next < uint64(len(g.postings)) {
		return g.postings[next].first
	}
	return g.count
}
