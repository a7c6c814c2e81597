package device

import (
	"bytes"
	"sync"

	"ferrowmere.coop/tallyline/device/ordered"
	"ferrowmere.coop/tallyline/internal/platform/codec"
)

// Memory is a Home for simulated devices. Its zero value is empty and ready.
//
// Every write is durable at once, so a crash loses only what the Device had
// not written: to simulate one, drop the Device and Open a Clone. A Clone kept
// for later is a backup. One Memory serves one Device.
type Memory struct {
	mu     sync.Mutex
	list   []byte // records, each after its length: a slice of slices would triple the size
	loaded bool

	Rows ordered.Store // made when it is first needed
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

// Store implements Home.
func (m *Memory) Store() ordered.Store {
	if m.Rows == nil {
		m.Rows = ordered.Memory()
	}
	return m.Rows
}

// Clone returns an independent copy of what has been written so far.
func (m *Memory) Clone() *Memory {
	m.mu.Lock()
	defer m.mu.Unlock()
	clone := &Memory{list: bytes.Clone(m.list)}
	_ = clone.Store().Update(ordered.CopyOf(m.Store()))
	return clone
}

// Bytes returns a copy of what has been written so far to its list, to compare or measure.
func (m *Memory) Bytes() []byte {
	m.mu.Lock()
	defer m.mu.Unlock()
	return bytes.Clone(m.list)
}

// Restart is a cheaper Clone, for when the original is used no more.
func (m *Memory) Restart() *Memory {
	m.mu.Lock()
	defer m.mu.Unlock()
	next := &Memory{list: bytes.Clone(m.list), Rows: m.Rows}
	m.Rows = nil
	return next
}
