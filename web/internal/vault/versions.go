package vault

import (
	"bytes"
	"cmp"
	"crypto/aes"
	"crypto/cipher"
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
		if err := v.erase(i.Version - 1); err != nil { // a crash may have left it, and nothing would look so far back again
			return err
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
	if version <= 0 {
		return nil
	}
	database, err := v.config.Database(version)
	if err != nil {
		return err
	}
	return database.Erase()
}

// Purged returns a storage of one record, whose database is deleted when it is replaced. The vault must be unlocked.
// Its Lock keeps no other tab out, but Replace fails if one has written since.
func (v *Vault) Purged() device.Storage { return &purged{vault: v} }

type purged struct {
	vault  *Vault
	locked bool
	seen   []byte // as Lock found it
}

func (p *purged) Lock() (records [][]byte, changed bool, err error) {
	err = p.vault.change(func(ring *keyring) (_ bool, err error) {
		p.seen, err = ring.record(p.vault.Key())
		return false, err
	})
	p.locked = err == nil
	return [][]byte{p.seen}, true, err
}

func (p *purged) Replace(record []byte) error {
	return p.vault.change(func(ring *keyring) (bool, error) {
		if kept, err := ring.record(p.vault.Key()); err != nil || p.locked && !bytes.Equal(kept, p.seen) {
			return false, cmp.Or(err, errors.New("another tab has changed the recovery key; try again"))
		}
		ring.keep(p.vault.Key(), record)
		p.seen = record
		return true, nil
	})
}

func (*purged) Append([]byte) error { return errors.ErrUnsupported }

func (p *purged) Unlock() { p.locked = false }

// keep encrypts the purged record, unless the key lies in clear beside it.
func (r *keyring) keep(key, record []byte) {
	if r.Clear != nil {
		r.Purged = string(record)
	} else {
		r.Hidden = cipherOf(key).Seal(nil, nil, record, nil)
	}
}

func (r *keyring) record(key []byte) ([]byte, error) {
	if r.Hidden == nil {
		return []byte(r.Purged), nil
	}
	return cipherOf(key).Open(nil, nil, r.Hidden, nil)
}

func cipherOf(key []byte) cipher.AEAD {
	block, _ := aes.NewCipher(key) // it has 32 bytes
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	return aead
}
