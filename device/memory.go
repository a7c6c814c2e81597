package device

import (
	"bytes"
	"slices"
	"sync"

	"ferrowmere.coop/tallyline/device/ordered"
	"ferrowmere.coop/tallyline/device/sales"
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

	Rows  ordered.Store // made when it is first needed
	Bills [][]byte      // their copies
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

// CopyBills implements BillKeeper.
func (m *Memory) CopyBills(c sales.Copies) error {
	m.Bills = append(m.Bills, c.Bills...)
	return nil
}

// BillCopies implements BillKeeper.
func (m *Memory) BillCopies() [][]byte { return m.Bills }

// Clone returns an independent copy of what has been written so far.
func (m *Memory) Clone() *Memory {
	m.mu.Lock()
	defer m.mu.Unlock()
	clone := &Memory{list: bytes.Clone(m.list), Bills: slices.Clone(m.Bills)}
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
	next := &Memory{list: bytes.Clone(m.list), Rows: m.Rows, Bills: m.Bills}
	m.Rows = nil
	return next
}
