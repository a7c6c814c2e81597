package bridge

import (
	"fmt"
	"strings"
	"syscall/js"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/protocol"
)

// How the browser's storage fails, as when its disk is full.
const (
	NotSaved      protocol.Code = "not_saved"      // the write is known not to have taken effect
	MaybeSaved    protocol.Code = "maybe_saved"    // it failed so late that it may have
	StorageFailed protocol.Code = "storage_failed" // it cannot be read, which says nothing of what was done before
)

// A Database is an IndexedDB database of named lists of records.
type Database struct{ handle js.Value }

// OpenDatabase opens the database with this name, creating it if need be.
func OpenDatabase(name string) (Database, error) {
	handle, err := await(host(), "openDatabase", name)
	return Database{handle}, err
}

// List returns a handle on one list, which every tab of this origin shares.
func (d Database) List(name string) device.Storage {
	return list{d.handle.Call("list", name)}
}

// Encrypted is List for records that are kept under an AES key.
func (d Database) Encrypted(name string, key []byte) device.Storage {
	return list{d.handle.Call("list", name, fromBytes(key))}
}

// Stretch is the browser's PBKDF2 with SHA-256.
func Stretch(passphrase string, salt []byte, rounds int) (key [32]byte, err error) {
	stretched, err := await(host(), "stretch", passphrase, fromBytes(salt), rounds)
	if err == nil {
		js.CopyBytesToGo(key[:], stretched)
	}
	return key, err
}

// Drop deletes the lists whose names start with a prefix. No tab may be using them.
func (d Database) Drop(prefix string) error {
	_, err := await(d.handle, "drop", prefix)
	return writeFailure(err)
}

// KeepOnly deletes every list but these, and those that start with one that ends in a slash. No tab may be using the others.
func (d Database) KeepOnly(lists ...string) error {
	var names []any
	for _, name := range lists {
		names = append(names, name)
	}
	_, err := await(d.handle, "keepOnly", names...)
	return writeFailure(err)
}

// Erase deletes the database. Every tab's handles on it fail from then on.
func (d Database) Erase() error {
	_, err := await(d.handle, "erase")
	return err
}

// list is implemented in web/static/common/database.js.
type list struct{ handle js.Value }

func (l list) Lock() (records [][]byte, changed bool, err error) {
	found, err := await(l.handle, "lock")
	if err != nil {
		return nil, false, readFailure(err)
	} else if found.IsNull() {
		return nil, false, nil
	}
	array := found.Get("records")
	if have, want := array.Length(), found.Get("expected").Int(); have != want {
		l.Unlock()
		return nil, false, fmt.Errorf("%w: the browser can read %d of its %d records", device.ErrCorrupt, have, want)
	}
	for i := range array.Length() {
		records = append(records, toBytes(array.Index(i)))
	}
	return records, true, nil
}

// Stamp implements device.Stamped. A browser cannot tell a copy of all its data, but only a log that is put back.
func (l list) Stamp() int64 {
	if l.handle.Get("wasPutBack").Bool() {
		return -1
	}
	return 0
}

func (l list) Append(record []byte) error {
	return l.write("append", record)
}

func (l list) Replace(record []byte) error {
	return l.write("replace", record)
}

func (l list) write(method string, record []byte) error {
	_, err := await(l.handle, method, fromBytes(record))
	return writeFailure(err)
}

func readFailure(err error) error {
	return protocol.Errorf(StorageFailed, "the browser could not read its storage: %v", err)
}

func writeFailure(err error) error {
	if err == nil {
		return nil
	} else if strings.Contains(err.Error(), string(MaybeSaved)) {
		return protocol.Errorf(MaybeSaved, "the browser's storage failed, but this may have been saved: %v", err)
	}
	return protocol.Errorf(NotSaved, "the browser could not save: %v", err)
}

func (l list) Unlock() { l.handle.Call("unlock") }
