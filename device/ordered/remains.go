package ordered

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
)

// Remains needs no branch of the tree, since each leaf says what it is.
func (s twin) Remains() (rows Store, table uint32, err error) {
	found, err := s.pages.scraps()
	if err != nil {
		return nil, 0, err
	}
	rows = Memory()
	err = rows.Update(func(w Writer) error {
		for _, sealed := range bestOf(found) {
			p := decodePage(sealed.content())
			for i := 0; p != nil && !p.branch && i < len(p.rows); i++ {
				key, value, _ := p.row(i)
				w.Put(key, value)
			}
		}
		return nil
	})
	if len(found) > 0 {
		table = found[0].Table
	}
	return rows, table, err
}

// scraps returns every version of every page that is left of the owner's latest table, oldest first.
func (t *twinPages) scraps() (found []*sealedPage, _ error) {
	if err := t.copies.Lock(); err != nil {
		return nil, err
	}
	defer t.copies.Unlock()
	expected, seen := t.expected.Load(), map[pageSum]bool{}
	err := t.copies.Scraps(func(b []byte) {
		if !expected.owns(b) {
			return
		}
		p := unseal(b)
		if p == nil || seen[pageSum{p.Number, p.sum()}] || len(found) > 0 && p.Table < found[0].Table {
			return
		} else if len(found) > 0 && p.Table > found[0].Table {
			found = nil
		}
		p.stored, seen[pageSum{p.Number, p.sum()}] = bytes.Clone(p.stored), true
		found = append(found, p)
	})
	slices.SortStableFunc(found, oldestFirst)
	return found, err
}

func oldestFirst(a, b *sealedPage) int {
	return cmp.Or(a.Compare(b.Mark), cmp.Compare(a.Number, b.Number))
}

// bestOf picks one version of each page, oldest first: the newest, unless the newest index knows better.
func bestOf(found []*sealedPage) []*sealedPage {
	newest := new(index)
	for _, p := range found {
		newest = cmp.Or(indexIn(p), newest)
	}
	best, exact := map[uint64]*sealedPage{}, map[uint64]bool{}
	for _, p := range found {
		inUse, same := newest.lists(p)
		if p.Number != 0 && p.Compare(newest.Mark) > 0 || inUse && !exact[p.Number] {
			best[p.Number], exact[p.Number] = p, same
		}
	}
	return slices.SortedFunc(maps.Values(best), oldestFirst)
}
