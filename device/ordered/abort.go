package ordered

import "fmt"

type aborted struct{ cause error }

// Abort ends the transaction that it is called in, which changes nothing and returns cause.
// It is for a row that cannot be read or decoded.
func Abort(cause error) { panic(aborted{cause}) }

// Recover, deferred by a Store around a transaction's function, turns an Abort into an error.
func Recover(err *error) {
	switch r := recover().(type) {
	case nil:
	case aborted:
		*err = r.cause
	default:
		panic(r)
	}
}

// CheckKey aborts the transaction unless a row may have this key.
func CheckKey(key []byte) {
	if len(key) == 0 || len(key) > MaxKey {
		Abort(fmt.Errorf("a row's key has %d bytes, and must have 1 to %d", len(key), MaxKey))
	}
}
