package wallet

import (
	"encoding/json"
	"sync"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/protocol"
)

// shelfVersion is the first byte of what a shelf holds. Adding a field needs no new version.
const shelfVersion = 1

// A shelf keeps one value, as JSON, in a storage that other tabs share.
type shelf[T any] struct {
	storage device.Storage

	mu     sync.Mutex
	record []byte // empty until something is saved
	value  *T     // record, decoded; nil if that is still to do
}

// read returns the value, whose maps and slices the caller must not change.
func (s *shelf[T]) read() (value T, err error) {
	err = s.locked(func() (err error) {
		if s.value == nil {
			if s.value, err = s.decode(); err != nil {
				return err
			}
		}
		value = *s.value
		return nil
	})
	return value, err
}

// edit changes a fresh copy of the value, and saves it unless change fails.
func (s *shelf[T]) edit(change func(*T) error) error {
	return s.locked(func() error {
		value, err := s.decode()
		if err != nil {
			return err
		}
		if err := change(value); err != nil {
			return err
		}
		text, err := json.Marshal(value)
		if err != nil {
			return err
		}
		record := append([]byte{shelfVersion}, text...)
		if err := s.storage.Replace(record); err != nil {
			return err
		}
		s.record, s.value = record, value
		return nil
	})
}

// set is edit for a change that cannot fail.
func (s *shelf[T]) set(change func(*T)) error {
	return s.edit(func(value *T) error {
		change(value)
		return nil
	})
}

func (s *shelf[T]) locked(f func() error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	records, changed, err := s.storage.Lock()
	if err != nil {
		return err
	}
	defer s.storage.Unlock()
	if changed {
		if s.record, s.value = nil, nil; len(records) > 0 {
			s.record = records[0]
		}
	}
	return f()
}

func (s *shelf[T]) decode() (*T, error) {
	value := new(T)
	switch {
	case len(s.record) == 0:
	case s.record[0] > shelfVersion:
		return nil, protocol.Errorf(protocol.NewerVersion, "a newer wallet has written here; reload the page")
	case json.Unmarshal(s.record[1:], value) != nil:
		return nil, device.ErrCorrupt
	}
	return value, nil
}
