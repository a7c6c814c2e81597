package device

import (
	"bytes"
	"maps"
	"sync"

	"ferrowmere.coop/tallyline/internal/platform/codec"
)

// Memory is a Storage for simulated devices. Its zero value is empty and ready.
//
// Every write is durable at once, so a crash loses only what the Device had
// not written: to simulate one, drop the Device and Open a Clone. A Clone kept
// for later is a backup. One Memory serves one Device.
type Memory struct {
	mu     sync.Mutex
	list   []byte // records, each after its length: a slice of slices would triple the size
	loaded bool
	shelf  map[string]*Memory
}

// Lock implements Storage.
func (m *Memory) Lock() ([][]byte, bool, error) {
	m.mu.Lock()
	if m.loaded {
		return nil, false, nil
	}
	m.loaded = true
	records, _ := codec.Unpack(m.list, len(m.list)) // only Append has written it
	return records, true, nil
}

// Append implements Storage.
func (m *Memory) Append(record []byte) error {
	c := codec.Writer(m.list)
	c.Bytes(&record, len(record))
	m.list = c.Buffer()
	return nil
}

// Replace implements Storage.
func (m *Memory) Replace(record []byte) error {
	m.list = nil
	return m.Append(record)
}

// Unlock implements Storage.
func (m *Memory) Unlock() { m.mu.Unlock() }

// Shelf implements Shelved.
func (m *Memory) Shelf(name string) Storage {
	if m.shelf == nil {
		m.shelf = map[string]*Memory{}
	}
	if m.shelf[name] == nil {
		m.shelf[name] = new(Memory)
	}
	m.shelf[name].loaded = false
	return m.shelf[name]
}

// Clone returns an independent copy of what has been written so far.
func (m *Memory) Clone() *Memory {
	m.mu.Lock()
	defer m.mu.Unlock()
	clone := &Memory{list: bytes.Clone(m.list), shelf: maps.Clone(m.shelf)}
	for name, list := range m.shelf {
		clone.shelf[name] = list.Clone()
	}
	return clone
}

// Bytes returns a copy of what has been written so far to its own list, to compare or measure.
func (m *Memory) Bytes() []byte { return m.Clone().list }
