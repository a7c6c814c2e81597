package ordered

import (
	"slices"
	"sync"
)

// Memory returns an empty store that lasts as long as the process. A row takes about 16 bytes beyond its key and value.
func Memory() Store {
	return &memory{tree: tree{pages: map[uint64]*page{rootPage: {}}, pageSize: 2048, lastPage: rootPage}}
}

// A memory changes its tree in place, and puts the old rows back if the transaction fails.
type memory struct {
	mu sync.Mutex
	tree
	undo *undo
}

type undo struct {
	keys []byte
	rows []oldRow
}

type oldRow struct{ key, value []byte } // the value is nil if there was no row

// undos are shared, since a process may hold very many stores, of which few are in use at once.
var undos = sync.Pool{New: func() any { return new(undo) }}

func (m *memory) View(f func(Reader) error) (err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	defer Recover(&err)
	return f(m)
}

func (m *memory) Update(f func(Writer) error) (err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.undo = undos.Get().(*undo)
	done := false
	defer func() { m.finish(done) }()
	defer Recover(&err)
	err = f(m)
	done = err == nil
	return err
}

func (m *memory) finish(done bool) {
	u := m.undo
	if !done {
		for _, row := range slices.Backward(u.rows) {
			if row.value == nil {
				m.delete(row.key)
			} else {
				m.put(row.key, row.value)
			}
		}
	} else if len(u.rows) > 0 {
		m.generation++
	}
	clear(u.rows)
	m.undo, u.keys, u.rows = nil, u.keys[:0], u.rows[:0]
	undos.Put(u)
}

func (m *memory) Put(key, value []byte) {
	changes := m.changes
	if old := m.put(key, value); m.changes != changes {
		m.undo.note(key, old)
	}
}

func (m *memory) Delete(key []byte) {
	if old := m.delete(key); old != nil {
		m.undo.note(key, old)
	}
}

func (u *undo) note(key, old []byte) {
	u.keys = append(u.keys, key...)
	u.rows = append(u.rows, oldRow{u.keys[len(u.keys)-len(key):], old})
}
