package storage

import (
	"encoding/json"
	"maps"
	"sync"

	"ferrowmere.coop/tallyline/device"
)

// maxRecords is how many changes a Map appends before it writes itself out as one record.
const maxRecords = 200

// A Map keeps texts by key. Unlike a Value, it writes only what has changed, so it can grow large.
type Map struct {
	storage device.Storage

	mu      sync.Mutex
	entries map[string]string // nil until it is read, and after a failure to read it
	records int
}

// NewMap returns the map that storage holds.
func NewMap(storage device.Storage) *Map { return &Map{storage: storage} }

// Read returns all of the entries, which the caller must not change.
func (m *Map) Read() (entries map[string]string, err error) {
	err = m.locked(func() error {
		entries = m.entries
		return nil
	})
	return entries, err
}

// Set saves some entries. It writes nothing if the map has them already.
func (m *Map) Set(changes map[string]string) error {
	return m.locked(func() error {
		changes := maps.Clone(changes)
		maps.DeleteFunc(changes, func(key, text string) bool { return m.entries[key] == text })
		if len(changes) == 0 {
			return nil
		}
		entries, write, records := maps.Clone(m.entries), m.storage.Append, m.records+1
		if maps.Copy(entries, changes); records > maxRecords {
			changes, write, records = entries, m.storage.Replace, 1
		}
		record, _ := json.Marshal(changes) // strings always marshal
		if err := write(record); err != nil {
			return err
		}
		m.entries, m.records = entries, records
		return nil
	})
}

func (m *Map) locked(f func() error) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	records, changed, err := m.storage.Lock()
	if err != nil {
		return err
	}
	defer m.storage.Unlock()
	if changed {
		m.entries, m.records = decodeEntries(records), len(records)
	}
	if m.entries == nil {
		return device.ErrCorrupt
	}
	return f()
}

// decodeEntries returns nil if a record is garbled.
func decodeEntries(records [][]byte) map[string]string {
	entries := map[string]string{}
	for _, record := range records {
		if json.Unmarshal(record, &entries) != nil {
			return nil
		}
	}
	return entries
}
