package ordered

import "slices"

// ListedPages are Pages that can say which there are.
type ListedPages interface {
	Pages
	Numbers() ([]uint64, error)
	// ReadPair is Read for two pages.
	ReadPair(a, b uint64) ([2][]byte, error)
}

// A Successor is a store that takes the place of the second release's table, which had one copy, in another form.
type Successor interface {
	Twinned
	// OldTable copies into memory all that can be read of that table, and says whether that is all of it.
	OldTable() (rows Store, whole bool, err error)
	// SetOldTableAside sees to it that using the store leaves that table as it is.
	SetOldTableAside() error
	// DropOldTable is for when the store has all its rows.
	DropOldTable() error
}

// TwinIn returns a Twin that keeps both copies in one set of pages, as a browser does, so that one write commits both.
func TwinIn(pages ListedPages) Successor {
	return struct {
		Twinned
		shared
	}{Twin(shared{pages}), shared{pages}}
}

// shared gives each copy a range of numbers. The old table lies below those.
type shared struct{ Pages ListedPages }

// copyRange is above every number of that release, and three such ranges fit a number in JavaScript.
// The wallet's pages.js picks a page's object store by it.
const copyRange = 1 << 50

func firstOf(copy int) uint64 { return uint64(copy+1) * copyRange }

// Lock implements Copies.
func (s shared) Lock() error {
	_, err := s.Pages.Lock()
	return err
}

// Unlock implements Copies.
func (s shared) Unlock() { s.Pages.Unlock() }

// Read implements Copies.
func (s shared) Read(copy int, number uint64) ([]byte, error) {
	return s.Pages.Read(firstOf(copy) + number)
}

// ReadBoth implements Copies.
func (s shared) ReadBoth(number uint64) (pages [2][]byte, failed [2]error) {
	pages, err := s.Pages.ReadPair(firstOf(0)+number, firstOf(1)+number)
	if err != nil { // the fault may lie with only one
		for copy := range pages {
			pages[copy], failed[copy] = s.Read(copy, number)
		}
	}
	return pages, failed
}

// Write implements Copies.
func (s shared) Write(changes [2]map[uint64][]byte) error { return s.writeOver(nil, changes) }

// Replace implements Copies.
func (s shared) Replace(pages map[uint64][]byte) error {
	old, err := s.between(firstOf(0), firstOf(2))
	if err != nil {
		return err
	}
	return s.writeOver(old, [2]map[uint64][]byte{pages, pages})
}

// Scraps implements Copies.
func (s shared) Scraps(visit func([]byte)) error {
	numbers, err := s.between(firstOf(0), firstOf(2))
	if err != nil {
		return err
	}
	for _, number := range numbers {
		b, err := s.Pages.Read(number)
		if err != nil {
			return err
		}
		visit(b)
	}
	return nil
}

// writeOver deletes some pages and makes some changes, in one write.
func (s shared) writeOver(old []uint64, changes [2]map[uint64][]byte) error {
	all := map[uint64][]byte{0: {format + 1}} // Every write must have a page 0. The second release refuses this one as too new.
	for _, number := range old {
		all[number] = nil
	}
	for copy, pages := range changes {
		for number, page := range pages {
			all[firstOf(copy)+number] = page
		}
	}
	return s.Pages.Write(all)
}

// Clear implements Copies. It keeps nothing, since nobody could look at it.
func (s shared) Clear(copy int, _ bool) error { return s.drop(firstOf(copy), firstOf(copy+1)) }

func (s shared) between(from, to uint64) ([]uint64, error) {
	numbers, err := s.Pages.Numbers()
	return slices.DeleteFunc(numbers, func(n uint64) bool { return n < from || n >= to }), err
}

func (s shared) drop(from, to uint64) error {
	numbers, err := s.between(from, to)
	if err != nil || len(numbers) == 0 {
		return err
	}
	return s.writeOver(numbers, [2]map[uint64][]byte{})
}

func (s shared) OldTable() (rows Store, whole bool, err error) {
	if err := s.Lock(); err != nil {
		return nil, false, err
	}
	defer s.Unlock()
	numbers, err := s.between(rootPage, copyRange)
	if rows, whole = Memory(), true; err != nil || len(numbers) == 0 {
		return rows, whole, err
	}
	seen := map[uint64]bool{}
	var copyFrom func(number uint64, to Writer)
	copyFrom = func(number uint64, to Writer) {
		if seen[number] {
			return
		}
		seen[number] = true
		b, err := s.Pages.Read(number)
		if err != nil {
			Abort(err)
		}
		p := decodePage(b)
		if p == nil {
			whole = false
			return
		}
		for i := range p.rows {
			if key, value, _ := p.row(i); p.branch {
				copyFrom(p.child(i), to)
			} else if whole || to.Get(key) == nil {
				to.Put(key, value)
			}
		}
	}
	err = rows.Update(func(w Writer) error {
		if copyFrom(rootPage, w); !whole { // the damage may have cut the way to other pages
			for _, number := range slices.Backward(numbers) {
				copyFrom(number, w)
			}
		}
		return nil
	})
	return rows, whole, err
}

func (s shared) SetOldTableAside() error { return nil }

func (s shared) DropOldTable() error {
	if err := s.Lock(); err != nil {
		return err
	}
	defer s.Unlock()
	return s.drop(rootPage, copyRange)
}
