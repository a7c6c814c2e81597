package ledger

import (
	"io"

	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/protocol"
)

// A Packing says when a ledger keeps its accounts and devices encoded, which takes two fifths of the memory, and more time.
// Such a ledger is for one goroutine's replay beside the node's own ledger. It has no Snapshot, no Clone, and no earlier heights.
type Packing struct {
	Above uint32 // rows; a smaller table is left as it is
	Open  int    // about how many of a table's pages are decoded at a time
}

// New is the package's New, for a packed ledger.
func (p Packing) New(charter *protocol.Charter) *Ledger {
	l := New(charter)
	p.applyTo(&l.state)
	l.past = noPast()
	return l
}

// Restore is the package's Restore, for a packed ledger.
func (p Packing) Restore(charter *protocol.Charter, r io.Reader) (*Ledger, error) {
	s := state{id: charter.ID()}
	p.applyTo(&s)
	l, err := s.restore(r)
	if err == nil {
		l.past = noPast()
	}
	return l, err
}

func (p Packing) applyTo(s *state) {
	s.accounts.pack(p, (*account).walk)
	s.devices.pack(p, (*device).walk)
}

func (t *table[I, T]) pack(p Packing, walk func(*T, *codec.Codec)) {
	t.packer, t.unpacker = &packer[T]{Packing: p, walk: walk}, (*table[I, T]).unpack
}

// holdPages says whether a block is being applied. Its rules hold on to rows that they are changing, so no page may be packed meanwhile.
func (s *state) holdPages(held bool) {
	if s.accounts.packer != nil {
		s.accounts.packer.held, s.devices.packer.held = held, held
		s.accounts.packIfDue(true)
		s.devices.packIfDue(true)
	}
}

// A packer has the pages that are nil on a table's shelves.
type packer[T any] struct {
	Packing
	walk   func(*T, *codec.Codec)
	pages  blobs // one is out of date if the table has that page and owns it
	opened int   // pages decoded or added, since all were last packed
	held   bool
	spare  []*[pageSize]T // to decode into, since collecting them would take longer than all the rest
}

// unpack decodes a row's page.
func (t *table[I, T]) unpack(i I) *[pageSize]T {
	t.makeRoom()
	page, c := t.packer.emptyPage(), codec.Reader(t.packer.pages.get(uint32(i/pageSize)))
	for row := range page {
		t.packer.walk(&page[row], c)
	}
	if c.Err() != nil {
		panic("ledger: a packed page does not decode: " + c.Err().Error())
	}
	t.shelves[i/shelfSize].pages[i/pageSize%shelfPages] = page
	return page
}

func (k *packer[T]) emptyPage() *[pageSize]T {
	if len(k.spare) == 0 {
		return new([pageSize]T)
	}
	page := k.spare[len(k.spare)-1]
	k.spare = k.spare[:len(k.spare)-1]
	clear(page[:])
	return page
}

// makeRoom comes before a page is decoded or added.
func (t *table[I, T]) makeRoom() {
	if t.packer != nil {
		t.packIfDue(false)
		t.packer.opened++
	}
}

// packIfDue lets go of all the pages, and encodes those that have changed. Unless they are to be used again,
// a row that was got before can still be read.
func (t *table[I, T]) packIfDue(reuse bool) {
	k := t.packer
	if k.held || k.opened < k.Open || uint32(t.len) <= k.Above {
		return
	}
	k.opened = 0
	c := codec.Writer(nil)
	for n, s := range t.shelves {
		for p, page := range &s.pages {
			if page == nil || page == t.blank.pages[0] {
				continue
			}
			if s.pages[p] = nil; s.owned[p/64]&(1<<(p%64)) != 0 {
				c.SetBuffer(c.Buffer()[:0])
				for row := range page {
					k.walk(&page[row], c)
				}
				k.pages.set(uint32(n*shelfPages+p), c.Buffer())
			}
			if reuse && len(k.spare) <= 2*k.Open {
				k.spare = append(k.spare, page)
			}
		}
		clear(s.owned[:])
	}
}
