package device

import "ferrowmere.coop/tallyline/device/ordered"

// Storage is a durable list of records, which holds a device's key, log and grant.
// Several handles (processes, browser tabs) may share one list.
//
// The durability contract, on which "saved" and "never forks" both rest:
//
//   - When Append or Replace returns nil, the change survives a power cut.
//   - When either fails or is interrupted, the change is there whole or not at
//     all, and the next Lock reports the list as changed.
//   - Lock returns only records that are durable, and never fewer than were
//     acknowledged. If it cannot, it fails with ErrCorrupt.
//   - Between Lock and Unlock, no other handle reads or writes.
//
// A device holds the lock for one local operation, never across the network.
// It does not use one handle from two goroutines at once, and after a failed write it writes nothing until the next Lock.
type Storage interface {
	// Lock waits for exclusive use of the list. The first time, and whenever
	// the list is not as this handle left it, changed is true and records is
	// the whole list. If Lock fails, the lock is not held.
	Lock() (records [][]byte, changed bool, err error)
	// Append adds a record to the end of the list. It must not keep the slice.
	Append(record []byte) error
	// Replace makes record the only one in the list. It must not keep the slice.
	Replace(record []byte) error
	// Unlock ends the exclusive use.
	Unlock()
}

// A Stamped Storage can tell a copy of itself from the original.
type Stamped interface {
	// Stamp returns a number that writes leave as it is, and that a copy does not share, or 0 if it cannot tell.
	Stamp() int64
}

// A StampReader is a Stamped Storage whose stamp may fail to be read. The operation then fails, and writes nothing.
type StampReader interface {
	// Stamp is as in Stamped. After a failure, the next Lock reports the list as changed.
	Stamp() (int64, error)
}

// A Home is all that a device stores.
type Home interface {
	Storage
	// Store returns the store of the device's table. The device uses it only while its list is locked.
	Store() ordered.Store
}

// An Upgradable Home may have the further lists of the first format, which the device moves into its table.
// They are "account", "statement", "names", "notes" and "dates", and others whose names start so or with "shelf-".
type Upgradable interface {
	// OldList returns the records of one, or none if there is no such list.
	OldList(name string) ([][]byte, error)
	// DropOldLists deletes them all, if it can. It is called whenever a device that needs them no more is opened.
	DropOldLists()
}
