// Package storage keeps small values in a device.Storage, durably, and for all the tabs or processes that share it.
package storage

import (
	"bytes"
	"encoding/json"
	"sync"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/protocol"
)

// version is the first byte of a stored Value. Adding a field needs no new version: an older release, as in a tab
// that was left open, refuses a value with a field that it does not know, since it would lose the field in saving.
const version = 1

// A Value keeps one value, as JSON, in a storage that other tabs share.
type Value[T any] struct {
	storage device.Storage

	mu     sync.Mutex
	record []byte // empty until something is saved
	value  *T     // record, decoded; nil if that is still to do
}

// NewValue returns the value that storage holds.
func NewValue[T any](storage device.Storage) *Value[T] { return &Value[T]{storage: storage} }

// Read returns the value, whose maps and slices the caller must not change.
func (s *Value[T]) Read() (value T, err error) {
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

// Edit changes a fresh copy of the value, and saves it unless change fails.
func (s *Value[T]) Edit(change func(*T) error) error {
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
		record := append([]byte{version}, text...)
		if err := s.storage.Replace(record); err != nil {
			return err
		}
		s.record, s.value = record, value
		return nil
	})
}

// Set is Edit for a change that cannot fail.
func (s *Value[T]) Set(change func(*T)) error {
	return s.Edit(func(value *T) error {
		change(value)
		return nil
	})
}

func (s *Value[T]) locked(f func() error) error {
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

func (s *Value[T]) decode() (*T, error) {
	value := new(T)
	if len(s.record) == 0 {
		return value, nil
	}
	strict := json.NewDecoder(bytes.NewReader(s.record[1:]))
	strict.DisallowUnknownFields()
	switch {
	case s.record[0] <= version && strict.Decode(value) == nil && int(strict.InputOffset()) == len(s.record)-1:
		return value, nil
	case s.record[0] > version || json.Unmarshal(s.record[1:], value) == nil:
		return nil, protocol.ErrNewer
	}
	return nil, device.ErrCorrupt
}
