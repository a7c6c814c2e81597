package device

// Storage is a durable list of records, which holds all that a device knows.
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
// It does not use one handle from two goroutines at once.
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

// A Shelved Storage has more lists beside its own, for what a device must keep but seldom reads.
// A device whose storage has none keeps all that in its record, and so in memory.
type Shelved interface {
	// Shelf returns a new handle on the list with a name. A device asks for one, and uses it, only while its own list is locked.
	Shelf(name string) Storage
}
