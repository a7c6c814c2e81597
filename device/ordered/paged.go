package ordered

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"sync"

	"ferrowmere.coop/tallyline/protocol"
)

// Pages are durable, numbered strings of bytes, which several handles may share.
type Pages interface {
	// Lock waits until no other handle holds the pages, and returns page 0. That is nil only if there are no pages at all.
	// If Lock fails, the lock is not held.
	Lock() (head []byte, err error)
	// Read returns nil if there is no such page.
	Read(number uint64) ([]byte, error)
	// Write replaces pages, and deletes those that are nil. It does all of that or none, and durably if it succeeds.
	Write(pages map[uint64][]byte) error
	Unlock()
}

const (
	storedPageSize = 16<<10 - 64 // so that a full page still fits four blocks of a disk once it is sealed
	cachedBytes    = 24 << 20    // a handle forgets its pages once it has read or added this much
)

// A head is page 0.
type head struct {
	Format               uint8
	Generation, LastPage uint64
	// A commit that a handle has seen can still be lost, if it was never acknowledged.
	// Mark tells it from the next, which has the same generation.
	Mark [8]byte
}

const format = 1

// Paged returns a store whose rows are a tree in pages. Their numbers say nothing about the rows, so encrypting
// the pages hides the keys too, and their order. A page that is lost is noticed, since its parent names it.
func Paged(pages Pages) Store {
	s := &paged{stored: pages}
	s.tree = tree{pageSize: storedPageSize, pages: map[uint64]*page{}, dirty: map[uint64]*page{}, load: s.load}
	return s
}

type paged struct {
	mu     sync.Mutex
	stored Pages
	tree   tree
	head   []byte // of the pages in tree; nil if they are not to be trusted
	cached int
}

func (s *paged) View(f func(Reader) error) error {
	return s.Update(func(w Writer) error { return f(w) })
}

func (s *paged) Update(f func(Writer) error) (err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	stored, err := s.stored.Lock()
	if err != nil {
		return err
	}
	defer s.stored.Unlock()
	if err := s.begin(stored); err != nil {
		return err
	}
	defer Recover(&err)
	lastPage := s.tree.lastPage
	if err := f(&s.tree); err != nil || len(s.tree.dirty) == 0 {
		return err
	}
	s.count(int(s.tree.lastPage-lastPage) * storedPageSize)
	return s.commit()
}

// begin forgets the pages in memory if another handle has written, or if the last transaction failed.
func (s *paged) begin(stored []byte) error {
	t := &s.tree
	if s.head != nil && bytes.Equal(stored, s.head) && len(t.dirty) == 0 {
		return nil
	}
	clear(t.pages)
	clear(t.dirty)
	s.head, s.cached = nil, 0
	h := head{LastPage: rootPage}
	if len(stored) > 0 && stored[0] > format {
		return protocol.Errorf(protocol.NewerVersion, "a newer version of Tallyline saved these payments; update this one")
	} else if stored != nil {
		if _, err := binary.Decode(stored, binary.BigEndian, &h); err != nil || h.Format != format {
			return fmt.Errorf("%w (the first page cannot be read)", ErrCorrupt)
		}
	}
	s.head, t.generation, t.lastPage = stored, h.Generation, h.LastPage
	return nil
}

func (s *paged) load(number uint64) *page {
	p := s.tree.dirty[number]
	if p == nil && s.tree.generation == 0 {
		p = new(page)
	} else if p == nil {
		b, err := s.stored.Read(number)
		if err != nil {
			Abort(err)
		}
		if p = decodePage(b); p == nil {
			Abort(fmt.Errorf("%w (page %d cannot be read)", ErrCorrupt, number))
		}
		s.count(len(b))
	}
	s.tree.pages[number] = p
	return p
}

func (s *paged) count(size int) {
	if s.cached += size; s.cached > cachedBytes {
		clear(s.tree.pages)
		s.cached = 0
	}
}

func (s *paged) commit() error {
	t := &s.tree
	h := head{Format: format, Generation: t.generation + 1, LastPage: t.lastPage}
	rand.Read(h.Mark[:])
	pages := make(map[uint64][]byte, len(t.dirty)+1)
	pages[0], _ = binary.Append(nil, binary.BigEndian, h) // it has a fixed size
	for number, p := range t.dirty {
		if pages[number] = nil; p != nil {
			pages[number] = p.encode()
		}
	}
	if err := s.stored.Write(pages); err != nil {
		return err
	}
	clear(t.dirty)
	s.head, t.generation = pages[0], h.Generation
	return nil
}
