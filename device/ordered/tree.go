package ordered

import (
	"bytes"
	"iter"
)

const rootPage = 1

// A tree is a B+ tree of numbered pages. It is the Writer of both Memory and Paged.
type tree struct {
	pages      map[uint64]*page
	pageSize   int32
	lastPage   uint64 // numbers are never used again
	generation uint64
	changes    int // counts the writes, so that a loop can tell when to find its place again

	// A tree whose pages are stored elsewhere has these.
	load  func(number uint64) *page
	dirty map[uint64]*page // a page that was freed is nil
}

func (t *tree) Generation() uint64 { return t.generation }

func (t *tree) page(number uint64) *page {
	if p := t.pages[number]; p != nil {
		return p
	}
	return t.load(number)
}

func (t *tree) changed(number uint64, p *page) {
	if t.dirty != nil {
		t.pages[number], t.dirty[number] = p, p
	}
}

func (t *tree) add(p *page) uint64 {
	t.lastPage++
	t.pages[t.lastPage] = p
	t.changed(t.lastPage, p)
	return t.lastPage
}

func (t *tree) free(number uint64) {
	t.changed(number, nil)
	delete(t.pages, number)
}

func (t *tree) Get(key []byte) []byte {
	p := t.page(rootPage)
	for p.branch {
		p = t.page(p.child(p.holder(key)))
	}
	i, found := p.search(key)
	if !found {
		return nil
	}
	_, value, _ := p.row(i)
	return value
}

func (t *tree) Put(key, value []byte) { t.put(key, value) }

// put returns the value that the row had.
func (t *tree) put(key, value []byte) (old []byte) {
	CheckKey(key)
	root := t.page(rootPage)
	old, right := t.putUnder(rootPage, root, key, value)
	if right != nil {
		left := *root
		*root = page{branch: true}
		root.adopt(0, nil, t.add(&left))
		root.adopt(1, right.key(0), t.add(right))
	}
	return old
}

// putUnder also returns the right half of p, if it had to be split.
func (t *tree) putUnder(number uint64, p *page, key, value []byte) (old []byte, right *page) {
	var i int
	if p.branch {
		i = p.holder(key) + 1
		child := p.child(i - 1)
		if old, right = t.putUnder(child, t.page(child), key, value); right == nil {
			return old, nil
		}
		p.adopt(i, right.key(0), t.add(right))
	} else {
		var found bool
		if i, found = p.search(key); found {
			if _, old, _ = p.row(i); bytes.Equal(old, value) {
				return old, nil
			}
			p.remove(i)
		}
		p.insert(i, key, value)
		t.changes++
	}
	t.changed(number, p)
	last := len(p.rows) - 1
	rising := i == last || i == int(p.next)
	p.next = int32(i + 1)
	switch {
	case p.live <= t.pageSize || last == 0:
		return old, nil
	case rising: // a run of rising keys leaves full pages behind it
		return old, p.split(min(i+1, last))
	}
	return old, p.split(p.middle())
}

func (t *tree) Delete(key []byte) { t.delete(key) }

// delete returns the value that the row had.
func (t *tree) delete(key []byte) (old []byte) {
	root := t.page(rootPage)
	old = t.deleteUnder(rootPage, root, key)
	for root.branch && len(root.rows) == 1 {
		only := root.child(0)
		*root = *t.page(only)
		t.free(only)
		t.changed(rootPage, root)
	}
	return old
}

func (t *tree) deleteUnder(number uint64, p *page, key []byte) (old []byte) {
	if !p.branch {
		if i, found := p.search(key); found {
			_, old, _ = p.row(i)
			p.remove(i)
			if int(p.live) < cap(p.data)/4 {
				p.pack(0)
			}
			t.changes++
			t.changed(number, p)
		}
		return old
	}
	i := p.holder(key)
	child := t.page(p.child(i))
	if old = t.deleteUnder(p.child(i), child, key); old == nil || child.live >= t.pageSize/3 {
		return old
	}
	if len(child.rows) == 0 || i > 0 && t.merge(p.child(i-1), p.key(i), child) {
		t.free(p.child(i))
		p.remove(i)
		t.changed(number, p)
	}
	return old
}

// merge copies the rows of a page, whose keys begin at lowest, to the page on its left, if they fit there.
func (t *tree) merge(number uint64, lowest []byte, right *page) bool {
	left := t.page(number)
	if left.live+right.live > t.pageSize {
		return false
	}
	for i := range right.rows {
		key, value, _ := right.row(i)
		if i == 0 && right.branch {
			key = lowest
		}
		left.insert(len(left.rows), key, value)
	}
	t.changed(number, left)
	return true
}

func (t *tree) Ascend(from, to []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) { t.scan(scan{from: from, to: to, step: 1}, yield) }
}

func (t *tree) Descend(from, to []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) { t.scan(scan{from: from, to: to, step: -1}, yield) }
}

// A scan is what is left of a loop over rows.
type scan struct {
	from, to []byte
	step     int
	past     bool // the row at from has been yielded
	again    bool // the loop has written, so the walk must start from the root
}

func (t *tree) scan(s scan, yield func(key, value []byte) bool) {
	for s.again = true; s.again; {
		s.again = false
		t.walk(t.page(rootPage), &s, yield)
	}
}

// walk reports whether the scan goes on in the next page.
func (t *tree) walk(p *page, s *scan, yield func(key, value []byte) bool) bool {
	first, found := p.search(s.from)
	if p.branch && !found {
		first--
	} else if !p.branch && found && s.past {
		first++
	}
	end := len(p.rows)
	if s.to != nil {
		end, _ = p.search(s.to)
	}
	i := first
	if s.step < 0 {
		i = end - 1
	}
	for changes := t.changes; first <= i && i < end; i += s.step {
		if p.branch {
			if !t.walk(t.page(p.child(i)), s, yield) {
				return false
			}
			continue
		}
		key, value, _ := p.row(i)
		if !yield(key, value) {
			return false
		}
		if s.again = t.changes != changes; s.again {
			if s.step < 0 {
				s.to = key
			} else {
				s.from, s.past = key, true
			}
			return false
		}
	}
	return true
}
