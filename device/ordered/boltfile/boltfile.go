// Package boltfile keeps an ordered.Store in one file, with bbolt.
//
// It adds four things to bbolt. The file is open only during a transaction, so that several programs can share it.
// Each row has a checksum, and the layout of the pages is checked. And each change is committed twice: bbolt goes back one commit, without a word,
// if its newest meta page is damaged, and then finds the same rows.
//
// bbolt splits no page until it commits, so a transaction should add no more than about 10,000 rows with scattered keys.
package boltfile

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime/debug"
	"sync"
	"syscall"
	"time"

	"github.com/gofrs/flock"
	bolt "go.etcd.io/bbolt"

	"ferrowmere.coop/tallyline/device/ordered"
	"ferrowmere.coop/tallyline/protocol"
)

// Open returns the store in the file at path, which its first transaction makes. The folder must exist by then.
func Open(path string) ordered.Store { return &file{path: path, lock: flock.New(path + ".lock")} }

type file struct {
	path string
	mu   sync.Mutex
	lock *flock.Flock // bbolt has a lock too, but waits for it by polling
	safe int          // the last commit that this handle knows to be on the disk
}

var bucket = []byte("rows")

func (s *file) View(f func(ordered.Reader) error) error {
	return s.run(false, func(w ordered.Writer) error { return f(w) })
}

func (s *file) Update(f func(ordered.Writer) error) error { return s.run(true, f) }

func (s *file) run(writes bool, f func(ordered.Writer) error) (err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.lock.Lock(); err != nil {
		return fmt.Errorf("locking the device's payments: %w", err)
	}
	defer s.lock.Unlock()
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true)) // the file is mapped, and may have been cut short
	defer ordered.Recover(&err)

	var t transaction
	defer t.close()
	if err := s.begin(&t, writes); err != nil {
		return err
	}
	if err := f(&t); err != nil || t.changes == 0 {
		return err
	}
	return s.commit(&t)
}

func (s *file) begin(t *transaction, writes bool) (err error) {
	defer abortOnPanic()
	if info, err := os.Stat(s.path); errors.Is(err, fs.ErrNotExist) {
		if err := s.create(); err != nil {
			return err
		}
	} else if err == nil && info.Size() == 0 { // bbolt would start afresh
		return damaged("the file is empty")
	} else if err == nil && info.IsDir() {
		return damaged("a folder is in the file's place")
	}
	keepFile := func(name string, flag int, mode os.FileMode) (_ *os.File, err error) {
		t.file, err = os.OpenFile(name, flag, mode)
		return t.file, err
	}
	if t.db, err = bolt.Open(s.path, 0o600, &bolt.Options{ReadOnly: !writes, OpenFile: keepFile}); err != nil {
		if _, ofTheSystem := errors.AsType[syscall.Errno](err); ofTheSystem {
			return err
		}
		return damaged(err)
	}
	t.db.AllocSize = 1 << 20
	if t.tx, err = t.db.Begin(writes); err != nil {
		return err
	}
	if t.rows = t.tx.Bucket(bucket); t.rows == nil {
		return damaged("its table is missing")
	}
	t.rows.FillPercent = 0.9 // the large rows have rising keys
	last := t.tx.ID()
	if writes {
		last--
	}
	if last != s.safe { // its writer may have died before syncing it
		if err := t.file.Sync(); err != nil {
			return err
		}
		t.checkLayout(last)
		s.safe = last
	}
	return nil
}

// create works under another name, since a file that was half made would look damaged.
func (s *file) create() error {
	fresh := s.path + ".next"
	if err := os.WriteFile(fresh, nil, 0o600); err != nil {
		return err
	}
	db, err := bolt.Open(fresh, 0o600, nil)
	if err != nil {
		return err
	}
	err = db.Update(func(tx *bolt.Tx) error {
		_, err := tx.CreateBucket(bucket)
		return err
	})
	if err := errors.Join(err, commitAgain(db), db.Close()); err != nil {
		return err
	}
	return s.moveIn(fresh)
}

// Replace implements ordered.Replaceable. It keeps the damaged file under another name.
func (s *file) Replace(with ordered.Store) error {
	fresh := s.path + ".mended"
	defer os.Remove(fresh + ".lock")
	if err := errors.Join(os.RemoveAll(fresh), Open(fresh).Update(ordered.CopyOf(with))); err != nil {
		return err
	}
	keep := os.Link // which not every file system can
	if info, err := os.Stat(s.path); err == nil && info.IsDir() {
		keep = os.Rename
	}
	_ = keep(s.path, fmt.Sprintf("%s.damaged-%d", s.path, time.Now().Unix()))
	return s.moveIn(fresh)
}

// Erase implements ordered.Replaceable. It works on a full disk.
func (s *file) Erase() error {
	if err := os.Remove(s.path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (s *file) moveIn(fresh string) error {
	if err := os.Rename(fresh, s.path); err != nil {
		return err
	}
	dir, err := os.Open(filepath.Dir(s.path))
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

func (s *file) commit(t *transaction) error {
	defer abortOnPanic()
	if err := t.rows.SetSequence(t.Generation() + 1); err != nil {
		return err
	}
	id := t.tx.ID()
	err := t.tx.Commit()
	if err == nil {
		err = commitAgain(t.db)
	} else if before(t.db, id) {
		return err
	}
	if err != nil {
		return fmt.Errorf("%w (%w)", protocol.Errorf(ordered.MaybeSaved, "the disk failed, but this may have been saved all the same; run the same command again"), err)
	}
	s.safe = id + 1
	return nil
}

func commitAgain(db *bolt.DB) error { return db.Update(func(*bolt.Tx) error { return nil }) }

// before reports whether a commit failed before it wrote its meta page.
func before(db *bolt.DB, id int) (early bool) {
	_ = db.View(func(tx *bolt.Tx) error { // if this fails too, nothing is known
		early = tx.ID() < id
		return nil
	})
	return early
}

func damaged(how any) error { return fmt.Errorf("%w (%v)", ordered.ErrCorrupt, how) }

// abortOnPanic is deferred around calls to bbolt, which panics at a damaged page.
func abortOnPanic() {
	if cause := recover(); cause != nil {
		ordered.Abort(damaged(cause))
	}
}
