// Package ordered is a store of rows in the order of their keys, with transactions.
//
// A device keeps its sales, bills and history in one. [Memory] is for tests and the lab. A folder and a browser use [Twin],
// which is [Paged] over two checksummed copies. Package orderedtest holds them all to one contract.
package ordered

import (
	"bytes"
	"iter"

	"ferrowmere.coop/tallyline/protocol"
)

// MaxKey is the length of the longest key. No key is empty.
const MaxKey = 512

// ErrCorrupt says that rows which were saved cannot be read. Its code is that of a damaged log.
var ErrCorrupt error = protocol.Errorf("corrupt_log", "this device's records of payments are damaged; add a new device in its place")

// MaybeSaved is the code of a commit that failed so late that it may have taken effect.
const MaybeSaved protocol.Code = "maybe_saved"

// A Store is safe for concurrent use, and several handles (processes, browser tabs) may share its rows.
//
//   - Transactions take turns, and each sees all that were committed before it. They do not nest.
//     Keep them short, and never hold one across the network.
//   - When Update returns nil, its changes survive a power cut. If f fails or panics, nothing has changed.
//     If the commit fails, the changes are there whole or not at all.
//   - A read that fails never looks like a missing row. It ends f at once, running its deferred calls as a panic does,
//     and View or Update returns the cause.
type Store interface {
	View(f func(Reader) error) error
	// Update writes nothing to a disk unless f changes a row.
	Update(f func(Writer) error) error
}

// A Reader reads within one transaction. What it returns must not be changed, nor used after the transaction.
type Reader interface {
	// Get returns nil if there is no such row. An empty value is not nil.
	Get(key []byte) []byte
	// Ascend yields the keys and values of the rows with from <= key < to. A nil bound is open.
	// The loop may write, and then goes on from the last key that it was given.
	Ascend(from, to []byte) iter.Seq2[[]byte, []byte]
	// Descend yields the same rows as Ascend, last first.
	Descend(from, to []byte) iter.Seq2[[]byte, []byte]
	// Generation counts the transactions before this one that changed a row.
	// Noted elsewhere, it shows whether the store has gone back in time.
	Generation() uint64
}

// A Writer also changes rows, and reads its own changes. It copies what it is given.
type Writer interface {
	Reader
	// Put adds or replaces a row. Putting the value that is there already is no change.
	Put(key, value []byte)
	Delete(key []byte)
}

// CopyOf returns the transaction that adds all the rows of another store.
func CopyOf(other Store) func(Writer) error {
	return func(w Writer) error {
		return other.View(func(r Reader) error {
			for key, value := range r.Ascend(nil, nil) {
				w.Put(key, value)
			}
			return nil
		})
	}
}

// Prefix returns the bounds of the keys that begin with prefix, as in r.Ascend(Prefix(p)).
func Prefix(prefix []byte) (from, to []byte) {
	for i := len(prefix) - 1; i >= 0; i-- {
		if prefix[i] != 0xff {
			to = bytes.Clone(prefix[:i+1])
			to[i]++
			break
		}
	}
	return prefix, to
}
