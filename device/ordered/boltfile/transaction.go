package boltfile

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"iter"
	"os"
	"slices"

	bolt "go.etcd.io/bbolt"

	"ferrowmere.coop/tallyline/device/ordered"
)

// A transaction is an ordered.Writer, with the file that was opened for it.
type transaction struct {
	file    *os.File
	db      *bolt.DB
	tx      *bolt.Tx
	rows    *bolt.Bucket
	changes int
	reached *leaves
}

func (t *transaction) close() {
	if t.tx != nil {
		_ = t.tx.Rollback() // it may be committed
	}
	if t.db != nil {
		_ = t.db.Close() // all that was written has been synced
	} else if t.file != nil { // opening may have panicked, with the file locked and mapped
		unlock(t.file)
		_ = t.file.Close()
	}
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksum(key, value []byte) uint32 {
	return crc32.Update(crc32.Update(uint32(len(key)), castagnoli, key), castagnoli, value)
}

// checked returns a row without its checksum. Like bbolt, it panics at damage.
func checked(key, stored []byte) (_, value []byte) {
	if key == nil {
		return nil, nil
	}
	end := len(stored) - crc32.Size
	if end < 0 || binary.BigEndian.Uint32(stored[end:]) != checksum(key, stored[:end]) {
		panic("a row fails its checksum")
	}
	return key, stored[:end:end]
}

// A cursor is at a row, or at none if its key is nil.
type cursor struct {
	*bolt.Cursor
	key, value []byte
}

// seek returns a cursor at the first row whose key is not below key, or with back at the row before that. A nil key is past the end.
// It checks the rows on both sides, since a row whose key is damaged would otherwise look missing.
func (t *transaction) seek(key []byte, back bool) cursor {
	defer abortOnPanic()
	after, before := cursor{Cursor: t.rows.Cursor()}, cursor{Cursor: t.rows.Cursor()}
	if key != nil {
		t.checkLeaves(key, key, 0)
		if after.key, after.value = checked(after.Seek(key)); !back && after.key != nil && bytes.Equal(after.key, key) {
			return after
		}
	}
	if after.key != nil {
		before.key, _ = before.Seek(key)
		before.back()
	} else if first, _ := before.First(); first != nil {
		before.key, before.value = checked(before.Last())
	}
	if key != nil && (before.key != nil && bytes.Compare(before.key, key) >= 0 || after.key != nil && bytes.Compare(after.key, key) < 0) {
		panic("rows are out of order")
	}
	if t.checkLeaves(before.key, after.key, 0); back {
		return before
	}
	return after
}

// back passes over the pages that this transaction has emptied, at each of which Prev returns no row.
func (c *cursor) back() {
	from := c.key
	if c.key, c.value = checked(c.Prev()); c.key != nil {
		return
	}
	for first, _ := c.Bucket().Cursor().First(); c.key == nil && bytes.Compare(first, from) < 0; {
		c.key, c.value = checked(c.Prev())
	}
}

func (t *transaction) step(c *cursor, back bool) {
	defer abortOnPanic()
	if from := c.key; back {
		c.back()
		t.checkLeaves(c.key, from, 0)
	} else {
		c.key, c.value = checked(c.Next())
		t.checkLeaves(from, c.key, 0)
	}
}

func (t *transaction) Generation() uint64 { return t.rows.Sequence() }

func (t *transaction) Get(key []byte) []byte {
	if c := t.seek(key, false); bytes.Equal(c.key, key) {
		return c.value
	}
	return nil
}

func (t *transaction) Ascend(from, to []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for c := t.seek(append([]byte{}, from...), false); c.key != nil && (to == nil || bytes.Compare(c.key, to) < 0); {
			if changes := t.changes; !yield(c.key, c.value) {
				return
			} else if t.changes == changes {
				t.step(&c, false)
			} else {
				c = t.seek(append(slices.Clip(c.key), 0), false)
			}
		}
	}
}

func (t *transaction) Descend(from, to []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for c := t.seek(to, true); c.key != nil && bytes.Compare(c.key, from) >= 0; {
			if changes := t.changes; !yield(c.key, c.value) {
				return
			} else if t.changes == changes {
				t.step(&c, true)
			} else {
				c = t.seek(c.key, true)
			}
		}
	}
}

func (t *transaction) Put(key, value []byte) {
	ordered.CheckKey(key)
	if old := t.Get(key); old == nil || !bytes.Equal(old, value) {
		stored := append(make([]byte, 0, len(value)+crc32.Size), value...)
		t.change(func() error { return t.rows.Put(key, binary.BigEndian.AppendUint32(stored, checksum(key, value))) })
	}
}

func (t *transaction) Delete(key []byte) {
	if t.Get(key) != nil {
		t.change(func() error {
			t.checkLeaves(key, key, 1) // bbolt may join the leaf to the next
			return t.rows.Delete(key)
		})
	}
}

func (t *transaction) change(write func() error) {
	t.changes++
	if err := func() error { defer abortOnPanic(); return write() }(); err != nil {
		ordered.Abort(err)
	}
}
