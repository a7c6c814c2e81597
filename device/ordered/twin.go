package ordered

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
)

// Copies are two sets of numbered pages, 0 and 1, which several handles may share. Nothing that they return is trusted.
type Copies interface {
	// Lock waits until no other handle holds them. If it fails, the lock is not held.
	Lock() error
	// Read returns nil if there is no such page. It fails with ErrCorrupt only if trying again cannot help.
	Read(copy int, number uint64) ([]byte, error)
	// Write replaces pages, and deletes those that are nil. It changes each copy wholly or not at all, and both durably
	// if it succeeds. If it fails once either may have changed, the code is MaybeSaved.
	Write(changes [2]map[uint64][]byte) error
	// Clear empties one copy, however damaged. With keep, it leaves what was there for a person to look at, if it can.
	Clear(copy int, keep bool) error
	Unlock()
}

// An Erasable store can start afresh, even if it is damaged.
type Erasable interface {
	Store
	// Erase deletes every row. Unless it is to keep them for a person to look at, it gives back the room that they took.
	Erase(keep bool) error
}

// Twin returns a store that keeps every page twice, and acknowledges a change only once both copies have it.
//
// Page 0 of each copy is an index, with the checksums of all other pages. So a page that is damaged, missing or out of date is
// never believed. It is written again from the other copy. The store fails with ErrCorrupt only if neither has it.
func Twin(copies Copies) Erasable {
	pages := &twinPages{copies: copies}
	return twin{Paged(pages), copies}
}

type twin struct {
	Store
	copies Copies
}

func (s twin) Erase(keep bool) error {
	if err := s.copies.Lock(); err != nil {
		return err
	}
	defer s.copies.Unlock()
	return cmp.Or(s.copies.Clear(0, keep), s.copies.Clear(1, keep))
}

const (
	// scrubbed is how many pages are checked after each commit, in rotation, so that damage does not gather in those that nobody reads.
	scrubbed = 2
	// mendStep is how many pages are written at once in mending a copy.
	mendStep = 512
)

// twinPages implements Pages.
type twinPages struct {
	copies Copies
	index  *index
	newest int // a copy that has that index
	// alone says that the other does not, and could not be made again. foreign says that it may hold rows of its own.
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

func (t *twinPages) Unlock() { t.copies.Unlock() }

func (t *twinPages) begin() error {
	var found [2]*index
	var failed [2]error
	for c := range found {
		found[c], failed[c] = t.readIndex(c)
	}
	if found[0] == nil && found[1] == nil {
		t.index, t.alone = newIndex(), false
		return eitherFailure(failed)
	}
	related := found[0] == nil || found[1] == nil || found[0].table == found[1].table
	if t.newest = 1; found[1] == nil || found[0] != nil && related && found[0].commits > found[1].commits {
		t.newest = 0
	}
	other, wasAlone := 1-t.newest, t.alone
	t.index, t.foreign = found[t.newest], !related || isPassing(failed[other])
	t.alone = found[other] == nil || !bytes.Equal(found[other].encoded, t.index.encoded)
	if t.checked == t.index && t.alone == wasAlone {
		return nil
	}
	if t.checked = t.index; !t.alone {
		return t.scrub()
	} else if err := t.copyAgain(); !isPassing(err) { // one copy will do for reading, as on a full disk
		return err
	}
	return nil
}

// readIndex returns nil if a copy has none.
func (t *twinPages) readIndex(copy int) (*index, error) {
	b, err := t.copies.Read(copy, 0)
	if err != nil || b == nil {
		return nil, err
	} else if t.index != nil && len(b) > 0 && bytes.Equal(b, t.index.encoded) {
		return t.index, nil
	}
	return decodeIndex(b)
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
		next := (t.index.commits*scrubbed + uint64(i)) % uint64(len(t.index.pages))
		if _, err := t.Read(t.index.pages[next].number); err != nil {
			return err
		}
	}
	return nil
}

// Read checks both copies. Damage to one page is a reason to check all the others.
func (t *twinPages) Read(number uint64) (page []byte, _ error) {
	var failed [2]error
	for c := range failed {
		if b, err := t.readFrom(c, number); err == nil {
			page = b
		} else {
			failed[c] = err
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
	return page, nil
}

func (t *twinPages) readFrom(copy int, number uint64) ([]byte, error) {
	page, err := t.copies.Read(copy, number)
	if err == nil && !t.index.vouchesFor(number, page) {
		return nil, fmt.Errorf("%w (page %d cannot be read)", ErrCorrupt, number)
	}
	return page, err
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
			pages[p.number] = page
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
	err := t.writeTo(other, map[uint64][]byte{0: t.index.encoded})
	t.alone = err != nil
	return err
}

func (t *twinPages) Write(pages map[uint64][]byte) (err error) {
	if t.index.commits == 0 { // they may have pages whose indexes are gone
		err = cmp.Or(t.copies.Clear(0, true), t.copies.Clear(1, true))
	} else if t.alone {
		err = t.copyAgain()
	}
	if err != nil {
		return err
	}
	next, pages := t.index.after(pages), maps.Clone(pages)
	pages[0] = next.encoded
	if err := t.copies.Write([2]map[uint64][]byte{pages, pages}); err != nil {
		return err
	}
	t.index = next
	return nil
}
