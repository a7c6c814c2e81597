package bridge

import (
	"syscall/js"

	"ferrowmere.coop/tallyline/device/ordered"
)

// OpenWithRows is OpenDatabase for a database that also has Rows. Release 1.0.0 can no longer use it, even in a tab that is open.
func OpenWithRows(name string) (Database, error) {
	handle, err := await(host(), "openDatabase", name, 2)
	return Database{handle}, writeFailure(err)
}

// Rows returns a handle on the database's ordered store, which is kept under an AES key.
func (d Database) Rows(key []byte) ordered.Store {
	return ordered.TwinIn(pages{d.handle.Call("pages", fromBytes(key))})
}

// pages are implemented in web/static/common/pages.js.
type pages struct{ handle js.Value }

func (p pages) Lock() ([]byte, error) { return pageOf(await(p.handle, "lock")) }

func (p pages) Read(number uint64) ([]byte, error) { return pageOf(await(p.handle, "read", number)) }

func (p pages) ReadPair(a, b uint64) (pair [2][]byte, _ error) {
	array, err := await(p.handle, "readEach", a, b)
	if err != nil {
		return pair, readFailure(err)
	}
	for i := range pair {
		pair[i], _ = pageOf(array.Index(i), nil)
	}
	return pair, nil
}

func (p pages) Numbers() (numbers []uint64, _ error) {
	array, err := await(p.handle, "numbers")
	if err != nil {
		return nil, readFailure(err)
	}
	for i := range array.Length() {
		numbers = append(numbers, uint64(array.Index(i).Float()))
	}
	return numbers, nil
}

func pageOf(array js.Value, err error) ([]byte, error) {
	if err != nil {
		return nil, readFailure(err)
	} else if array.IsNull() {
		return nil, nil
	}
	return toBytes(array), nil
}

func (p pages) Write(changed map[uint64][]byte) error {
	all := js.Global().Get("Map").New()
	for number, page := range changed {
		if page == nil {
			all.Call("set", number, nil)
		} else {
			all.Call("set", number, fromBytes(page))
		}
	}
	_, err := await(p.handle, "write", all)
	return writeFailure(err)
}

func (p pages) Unlock() { p.handle.Call("unlock") }
