package device

import (
	"bytes"
	"encoding/binary"
	"sync"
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
}

// Lock implements Storage.
func (m *Memory) Lock() ([][]byte, bool, error) {
	m.mu.Lock()
	if m.loaded {
		return nil, false, nil
	}
	m.loaded = true
	var records [][]byte
	for rest := m.list; len(rest) > 0; {
		size, n := binary.Uvarint(rest)
		end := n + int(size)
		records, rest = append(records, rest[n:end:end]), rest[end:]
	}
	return records, true, nil
}

// Append implements Storage.
func (m *Memory) Append(record []byte) error {
	m.list = append(binary.AppendUvarint(m.list, uint64(len(record))), record...)
	return nil
}

// Replace implements Storage.
func (m *Memory) Replace(record []byte) error {
	m.list = nil
	return m.Append(record)
}

// Unlock implements Storage.
func (m *Memory) Unlock() { m.mu.Unlock() }

// Clone returns an independent copy of what has been written so far.
func (m *Memory) Clone() *Memory {
	m.mu.Lock()
	defer m.mu.Unlock()
	return &Memory{list: bytes.Clone(m.list)}
}

// Bytes returns a copy of what has been written so far, to compare or measure.
func (m *Memory) Bytes() []byte { return m.Clone().list }
