package vault

import (
	"cmp"
	"errors"

	"ferrowmere.coop/tallyline/client/storage"
	"ferrowmere.coop/tallyline/device"
)

var errUnchanged = errors.New("unchanged")

// change saves the keyring as a new version if edit says that it has changed, and then erases the old one.
// Until the index is written the old version is the keyring, and from then on the new one is.
func (v *Vault) change(edit func(*keyring) (changed bool, err error)) error {
	var old int
	var ring keyring
	err := v.index.Edit(func(i *index) error {
		current, err := v.read(i)
		if err != nil {
			return err
		}
		ring = *current
		if changed, err := edit(&ring); err != nil || !changed {
			return cmp.Or(err, errUnchanged)
		}
		old, *i = i.Version, index{Version: i.Version + 1, Spare: i.Spare}
		return v.write(i.Version, ring)
	})
	if err == errUnchanged {
		return nil
	} else if err != nil {
		return err
	}
	v.seen.Store(&ring)
	return v.erase(old)
}

// read must be called with the index held, or another tab could erase that version.
func (v *Vault) read(i *index) (ring *keyring, err error) {
	if ring = new(keyring); i.Version == 0 {
		return ring, nil
	}
	database, err := v.config.Database(i.Version)
	if err != nil {
		return nil, err
	}
	*ring, err = storage.NewValue[keyring](database.List("keyring")).Read()
	if err == nil && len(ring.Clear) != len(ring.Check) && (ring.Clear != nil || ring.Lock.Kind == "") {
		err = device.ErrCorrupt
	}
	if errors.Is(err, device.ErrCorrupt) && i.Spare.Sealed != nil {
		*ring = keyring{Lock: Lock{Kind: "sheet"}}
	} else if err != nil {
		return nil, err
	}
	v.seen.Store(ring)
	v.seenVersion.Store(int64(i.Version))
	return ring, nil
}

func (v *Vault) write(version int, ring keyring) error {
	if err := v.erase(version); err != nil { // an earlier try may have left one
		return err
	}
	database, err := v.config.Database(version)
	if err != nil {
		return err
	}
	return storage.NewValue[keyring](database.List("keyring")).Set(func(r *keyring) { *r = ring })
}

// erase deletes a version's database, and with it the file that held the keyring; see journal/keys.md.
func (v *Vault) erase(version int) error {
	if version == 0 {
		return nil
	}
	database, err := v.config.Database(version)
	if err != nil {
		return err
	}
	return database.Erase()
}

// Purged returns a storage of one record, whose database is deleted when it is replaced.
// It is not encrypted, it is emptied when the lock changes, and its Lock keeps no other tab out.
func (v *Vault) Purged() device.Storage { return purged{v} }

type purged struct{ *Vault }

func (p purged) Lock() (records [][]byte, changed bool, err error) {
	err = p.change(func(ring *keyring) (bool, error) {
		records = [][]byte{[]byte(ring.Purged)}
		return false, nil
	})
	return records, true, err
}

func (p purged) Replace(record []byte) error {
	return p.change(func(ring *keyring) (bool, error) {
		ring.Purged = string(record)
		return true, nil
	})
}

func (purged) Append([]byte) error { return errors.ErrUnsupported }

func (purged) Unlock() {}
