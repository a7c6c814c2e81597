package orderedtest

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"sync"
)

// Pages are ordered.Pages in memory, which count their use and can be made to fail. The zero value is empty.
type Pages struct {
	mu            sync.Mutex
	Stored        map[uint64][]byte
	Reads, Writes int // of pages
	// Fail, if set, is asked before each "read" and "write", and again once that is "written".
	Fail func(step string) error
}

func (p *Pages) fail(step string) error {
	if p.Fail == nil {
		return nil
	}
	return p.Fail(step)
}

// Lock implements ordered.Pages.
func (p *Pages) Lock() ([]byte, error) {
	p.mu.Lock()
	return p.Stored[0], nil
}

// Unlock implements ordered.Pages.
func (p *Pages) Unlock() { p.mu.Unlock() }

// Read implements ordered.Pages.
func (p *Pages) Read(number uint64) ([]byte, error) {
	p.Reads++
	return bytes.Clone(p.Stored[number]), p.fail("read")
}

// ReadPair implements ordered.ListedPages.
func (p *Pages) ReadPair(a, b uint64) ([2][]byte, error) {
	first, errA := p.Read(a)
	second, errB := p.Read(b)
	return [2][]byte{first, second}, cmp.Or(errA, errB)
}

// Numbers implements ordered.ListedPages.
func (p *Pages) Numbers() ([]uint64, error) {
	return slices.Sorted(maps.Keys(p.Stored)), p.fail("read")
}

// Write implements ordered.Pages.
func (p *Pages) Write(pages map[uint64][]byte) error {
	if err := p.fail("write"); err != nil {
		return err
	}
	if p.Stored == nil {
		p.Stored = map[uint64][]byte{}
	}
	for number, page := range pages {
		if p.Stored[number] = page; page == nil {
			delete(p.Stored, number)
		}
	}
	p.Writes += len(pages)
	return p.fail("written")
}
