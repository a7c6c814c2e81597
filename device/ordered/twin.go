package ordered

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"sync/atomic"
)

// Copies are two sets of numbered pages, 0 and 1, which several handles may share. Nothing that they return is trusted.
type Copies interface {
	// Lock waits until no other handle holds them. If it fails, the lock is not held.
	Lock() error
	// Read returns nil if there is no such page. It fails with ErrCorrupt only if trying again cannot help.
	Read(copy int, number uint64) ([]byte, error)
	// ReadBoth is Read for each copy. In a browser it takes little longer than one.
	ReadBoth(number uint64) ([2][]byte, [2]error)
	// Write replaces pages, and deletes those that are nil. It changes each copy wholly or not at all, and both durably
	// if it succeeds. If it fails once either may have changed, the code is MaybeSaved.
	Write(changes [2]map[uint64][]byte) error
	// Clear empties one copy, however damaged. With keep, it sets aside what was there, if it can.
	Clear(copy int, keep bool) error
	// Replace is Write for pages that are to be all that each copy has. Until it has taken effect, Scraps finds what it did before.
	Replace(pages map[uint64][]byte) error
	// Scraps passes on all that may begin with a page, in either copy or set aside, however damaged. visit must not keep it.
	Scraps(visit func([]byte)) error
	Unlock()
}

// A Twinned store keeps every page twice, and acknowledges a change only once both copies have it.
//
// Page 0 of each copy is an index, with the checksums of all other pages. So a page that is damaged, missing or out of date is
// never believed. One rule says what the store holds: the owner's newest commit whose pages are all there, in one copy or the other.
// If that is older than the owner expects, or there is none, transactions fail with ErrCorrupt and leave both copies as they are.
type Twinned interface {
	Store
	// Expect says whose store it is, and the last commit that its owner has noted elsewhere.
	Expect(Mark)
	// Mark returns that of the commit which the last transaction made or read.
	Mark() Mark
	// Check reads every page of both copies, and mends what it can.
	Check() error
	// Remains copies into memory the rows that can still be read, of which some may be out of date. It says which table they are from.
	Remains() (rows Store, table uint32, err error)
	// Restart begins the table that is expected, with some rows, in one commit. It sets aside what was there, if it can.
	Restart(rows Store) error
	// Erase deletes both copies, and gives back the room that they took.
	Erase() error
}

// Twin returns the store that two copies hold.
func Twin(copies Copies) Twinned {
	pages := &twinPages{copies: copies}
	pages.expected.Store(new(Mark))
	pages.reached.Store(new(Mark))
	return twin{Paged(pages), pages}
}

type twin struct {
	Store
	pages *twinPages
}

func (s twin) Expect(m Mark) { s.pages.expected.Store(&m) }
func (s twin) Mark() Mark    { return *s.pages.reached.Load() }

func (s twin) Check() error {
	t := s.pages
	if _, err := t.Lock(); err != nil {
		return err
	}
	defer t.Unlock()
	if t.alone {
		return t.copyAgain()
	}
	return cmp.Or(t.mend(0), t.mend(1))
}

func (s twin) Restart(rows Store) error { return Paged(noPages{s.pages}).Update(CopyOf(rows)) }

// noPages are those of a Twin that is taken to be empty.
type noPages struct{ *twinPages }

func (n noPages) Lock() ([]byte, error) {
	err := n.copies.Lock()
	if err == nil {
		n.beginEmpty()
	}
	return nil, err
}

func (s twin) Erase() error {
	copies := s.pages.copies
	if err := copies.Lock(); err != nil {
		return err
	}
	defer copies.Unlock()
	return cmp.Or(copies.Clear(0, false), copies.Clear(1, false))
}

const (
	// scrubbed is how many pages are checked after each commit, in rotation, so that damage does not gather in those that nobody reads.
	scrubbed = 2
	// mendStep is how many pages are written at once in mending a copy.
	mendStep = 512
)

// twinPages implements Pages.
type twinPages struct {
	copies            Copies
	expected, reached atomic.Pointer[Mark]

	index  *index
	newest int // a copy that has that index
	// alone says that the other does not, and has not been made again. foreign says that it may hold rows of its own.
	alone, foreign bool
	checked        *index // the last for which pages were scrubbed, or a copy was to be made again
}

func (t *twinPages) Lock() ([]byte, error) {
	if err := t.copies.Lock(); err != nil {
		return nil, err
	}
	if err := t.begin(); err != nil {
		t.checked = nil
		t.copies.Unlock()
		return nil, err
	}
	return t.index.head, nil
}

func (t *twinPages) Unlock() {
	t.reached.Store(new(t.index.Mark))
	t.copies.Unlock()
}

func (t *twinPages) beginEmpty() {
	t.index, t.alone = &index{Mark: Mark{Table: t.expected.Load().Table}}, false
}

func (t *twinPages) begin() error {
	var found [2]*index
	stored, failed := t.copies.ReadBoth(0)
	for c, b := range stored {
		if failed[c] == nil && b != nil {
			found[c], failed[c] = t.ownIndex(b)
		}
	}
	expected := *t.expected.Load()
	if found == [2]*index{} && expected.Commits == 0 {
		t.beginEmpty()
		return eitherFailure(failed)
	}
	newer := 1
	if found[1] == nil || found[0] != nil && found[0].Compare(found[1].Mark) > 0 {
		newer = 0
	}
	for _, c := range []int{newer, 1 - newer} {
		if found[c] == nil || found[c].Compare(expected) < 0 {
			break
		} else if err := t.adopt(c, found, failed[1-c]); !errors.Is(err, ErrCorrupt) || !t.alone {
			return err
		}
	}
	return cmp.Or(eitherFailure(failed), errBehind)
}

var (
	errBehind   = fmt.Errorf("%w (neither copy has all that was saved)", ErrCorrupt)
	errNoIndex  = fmt.Errorf("%w (their index cannot be read)", ErrCorrupt)
	errAnothers = fmt.Errorf("%w (they do not belong with its log)", ErrCorrupt)
)

// adopt goes on from one copy's index. If the other has another, it fails with ErrCorrupt unless every page is there.
func (t *twinPages) adopt(copy int, found [2]*index, othersFailure error) error {
	own, other, wasAlone := found[copy], found[1-copy], t.alone
	t.index, t.newest, t.alone = own, copy, other == nil || !bytes.Equal(other.stored, own.stored)
	t.foreign = othersFailure == errAnothers || other != nil && (other.Table != own.Table || other.Commits >= own.Commits)
	if isPassing(othersFailure) { // that copy may be sound, so only Write and Check replace it
		t.checked = nil
		return nil
	} else if t.checked == t.index && t.alone == wasAlone {
		return nil
	}
	if t.checked = t.index; !t.alone {
		return t.scrub()
	} else if err := t.copyAgain(); !isPassing(err) { // one copy will do for reading, as on a full disk
		return err
	}
	return nil
}

func (t *twinPages) ownIndex(b []byte) (*index, error) {
	x := t.index
	if x == nil || len(b) == 0 || !bytes.Equal(b, x.stored) {
		x = indexIn(unseal(b))
	}
	if x == nil {
		return nil, errNoIndex
	} else if !t.expected.Load().owns(b) {
		return nil, errAnothers
	}
	return x, nil
}

func isPassing(err error) bool { return err != nil && !errors.Is(err, ErrCorrupt) }

// eitherFailure is not ErrCorrupt while one copy may yet be read.
func eitherFailure(failed [2]error) error {
	if isPassing(failed[1]) {
		return failed[1]
	}
	return cmp.Or(failed[0], failed[1])
}

func (t *twinPages) scrub() error {
	for i := range min(scrubbed, len(t.index.pages)) {
		next := (t.index.Commits*scrubbed + uint64(i)) % uint64(len(t.index.pages))
		if _, err := t.Read(t.index.pages[next].number); err != nil {
			return err
		}
	}
	return nil
}

// Read checks both copies. Damage to one page is a reason to check all the others.
func (t *twinPages) Read(number uint64) ([]byte, error) {
	var page *sealedPage
	stored, failed := t.copies.ReadBoth(number)
	for c, b := range stored {
		found, err := t.verify(number, b)
		if failed[c] = cmp.Or(failed[c], err); failed[c] == nil {
			page = found
		}
	}
	if page == nil {
		return nil, eitherFailure(failed)
	}
	for c := range failed {
		if failed[c] == nil || t.alone {
			continue
		} else if err := t.mend(c); errors.Is(err, ErrCorrupt) { // after any other failure, a later read tries again
			return nil, err
		}
	}
	return page.content(), nil
}

func (t *twinPages) readFrom(copy int, number uint64) (*sealedPage, error) {
	b, err := t.copies.Read(copy, number)
	if err != nil {
		return nil, err
	}
	return t.verify(number, b)
}

func (t *twinPages) verify(number uint64, b []byte) (*sealedPage, error) {
	if page := unseal(b); page != nil && page.Number == number {
		if _, same := t.index.lists(page); same {
			return page, nil
		}
	}
	return nil, fmt.Errorf("%w (page %d cannot be read)", ErrCorrupt, number)
}

// mend gives a copy each page that it lacks.
func (t *twinPages) mend(copy int) error {
	pages := map[uint64][]byte{}
	for i, p := range t.index.pages {
		if _, lack := t.readFrom(copy, p.number); lack != nil {
			page, err := t.readFrom(1-copy, p.number)
			if err != nil {
				return eitherFailure([2]error{lack, err})
			}
			pages[p.number] = page.stored
		}
		if len(pages) == mendStep || len(pages) > 0 && i == len(t.index.pages)-1 {
			if err := t.writeTo(copy, pages); err != nil {
				return err
			}
			clear(pages)
		}
	}
	return nil
}

func (t *twinPages) writeTo(copy int, pages map[uint64][]byte) error {
	var changes [2]map[uint64][]byte
	changes[copy] = pages
	return t.copies.Write(changes)
}

// copyAgain makes the other copy from the newest. Its index comes last, so it counts for nothing until it is whole.
func (t *twinPages) copyAgain() error {
	other := 1 - t.newest
	if err := t.mend(t.newest); err != nil { // while the other may still have what that lacks
		return err
	} else if err := t.copies.Clear(other, t.foreign); err != nil {
		return err
	}
	t.foreign = false
	if err := t.mend(other); err != nil {
		_ = t.copies.Clear(other, false) // the device needs the room, to go on paying
		return err
	}
	err := t.writeTo(other, map[uint64][]byte{0: t.index.stored})
	t.alone = err != nil
	return err
}

func (t *twinPages) Write(pages map[uint64][]byte) (err error) {
	if t.alone {
		if err := t.copyAgain(); err != nil {
			return err
		}
	}
	next, sealed := t.index.after(cmp.Or(t.expected.Load().Owner, t.index.Owner), pages)
	if t.index.Commits == 0 {
		err = t.copies.Replace(sealed)
	} else {
		err = t.copies.Write([2]map[uint64][]byte{sealed, sealed})
	}
	if err == nil {
		t.index = next
	}
	return err
}
