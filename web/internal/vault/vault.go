// Package vault keeps the key that encrypts all of a wallet's records, and seals it when the member sets a lock.
//
// The records are encrypted from the first, so a lock rewrites none of them, and no old copy of the device's key
// lies in the browser's files. A browser keeps what is overwritten until it tidies up, so each version of the
// keyring has a database of its own, and is deleted with it. One durable write of the index moves to the next.
//
// The keyring and the records are thus in different files, and a browser could lose one without the other. So the
// index, which is kept with the records, also has the key, sealed to the account's recovery sheet.
package vault

import (
	"cmp"
	"crypto/rand"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/oasisprotocol/curve25519-voi/primitives/x25519"

	"ferrowmere.coop/tallyline/client/storage"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/protocol"
)

// The vault's refusals.
const (
	WrongSecret  protocol.Code = "wrong_secret"
	TooManyTries protocol.Code = "too_many_tries"
)

const (
	freeTries = 5
	firstWait = 30 * time.Second // it doubles with each further wrong try
	rounds    = 600_000          // of PBKDF2 with SHA-256
)

// A Database holds one version of the keyring.
type Database interface {
	List(name string) device.Storage
	Erase() error
}

// Config is what a vault needs from the browser.
type Config struct {
	Index    device.Storage
	Database func(version int) (Database, error)
	// Stretch is PBKDF2 with SHA-256, which the browser does far faster than Go.
	Stretch func(passphrase string, salt []byte, rounds int) ([32]byte, error)
	Now     func() time.Time
}

type index struct {
	Version  int           `json:"version"` // of the keyring; 0 until there is one
	Failures int           `json:"failures,omitzero"`
	Failed   protocol.Time `json:"failed,omitzero"` // when the last wrong secret was tried
	Spare    spare         `json:"spare,omitzero"`
}

// A spare is the key, sealed to the account's recovery key.
type spare struct {
	Recovery protocol.PublicKey `json:"recovery"`
	Check    protocol.PublicKey `json:"check"` // tells the right key from any other
	Sealed   []byte             `json:"sealed"`
}

// A Lock is what the member must show. The zero Lock is none.
type Lock struct {
	Kind    string `json:"kind"`             // pin, passphrase or passkey; or sheet, once the keyring is lost
	Passkey []byte `json:"passkey,omitzero"` // its credential's id
}

// A keyring has the key in clear, or else sealed to the lock.
type keyring struct {
	Clear  []byte `json:"clear,omitzero"`
	Purged string `json:"purged,omitzero"` // see Vault.Purged

	Lock   Lock               `json:"lock,omitzero"`
	Salt   []byte             `json:"salt,omitzero"`
	Rounds int                `json:"rounds,omitzero"`
	Check  protocol.PublicKey `json:"check,omitzero"`
	ByLock []byte             `json:"by_lock,omitzero"`
	Hidden []byte             `json:"hidden,omitzero"` // in place of Purged, encrypted under the key
}

// A Secret sets a lock, or opens one. The zero Secret stands for no lock.
type Secret struct {
	Passphrase string // or PIN
	Passkey    []byte // a credential's id
	PRF        []byte // what that passkey gave
	Sheet      string // the recovery key, which only opens
}

// A Vault is one tab's handle on the keyring. It is safe for concurrent use.
type Vault struct {
	config      Config
	index       *storage.Value[index]
	seen        atomic.Pointer[keyring] // as this tab last read or wrote it
	key         atomic.Pointer[protocol.BoxSecret]
	seenVersion atomic.Int64
}

// Open opens a vault, first making a key if it has none.
func Open(config Config) (*Vault, error) {
	v := &Vault{config: config, index: storage.NewValue[index](config.Index)}
	if err := v.change(func(ring *keyring) (bool, error) {
		if ring.Clear != nil || ring.Lock.Kind != "" {
			return false, nil
		}
		key := protocol.NewBoxSecret()
		ring.Clear = key[:]
		return true, nil
	}); err != nil {
		return nil, err
	}
	// A crash in a change may have left a key in clear, on either side.
	err := v.index.Edit(func(i *index) error { return cmp.Or(v.erase(i.Version-1), v.erase(i.Version+1), errUnchanged) })
	if ring := v.seen.Load(); ring.Clear != nil {
		v.key.Store((*protocol.BoxSecret)(ring.Clear))
	} else if err != errUnchanged { // with no lock, a full disk must not keep the wallet shut
		return nil, err
	}
	return v, nil
}

// Key returns the key of the wallet's records, or nil until the vault is unlocked.
func (v *Vault) Key() []byte {
	if key := v.key.Load(); key != nil {
		return key[:]
	}
	return nil
}

// Lock returns the lock as this tab last saw it.
func (v *Vault) Lock() Lock { return v.seen.Load().Lock }

// Refresh takes in a lock that another tab has set.
func (v *Vault) Refresh() error {
	if i, err := v.index.Read(); err != nil || int64(i.Version) == v.seenVersion.Load() {
		return err
	}
	return v.change(func(*keyring) (bool, error) { return false, nil })
}

// Unlock gives this tab the key. A wrong secret is counted durably before it is reported, and
// makes the next try wait, but erases nothing. The recovery sheet never has to wait.
func (v *Vault) Unlock(s Secret) error {
	var key protocol.BoxSecret
	var refusal error
	err := v.index.Edit(func(i *index) error {
		now, wait := v.config.Now(), firstWait<<min(max(i.Failures-freeTries, 0), 12)
		if s.Passphrase != "" && i.Failures >= freeTries && now.Sub(i.Failed.Std()).Abs() < wait {
			return protocol.Errorf(TooManyTries, "too many wrong tries; wait, or use the recovery sheet")
		}
		if s.Sheet != "" {
			key, refusal = i.Spare.open(s.Sheet)
		} else if ring, err := v.read(i); err != nil {
			return err
		} else {
			key, refusal = v.unseal(ring, s)
		}
		if refusal == nil {
			i.Failures = 0
		} else if s.Passphrase != "" {
			i.Failures, i.Failed = i.Failures+1, protocol.TimeOf(now)
		}
		return nil
	})
	if err := cmp.Or(err, refusal); err != nil {
		return err
	}
	v.key.Store(&key)
	return nil
}

func (v *Vault) unseal(ring *keyring, s Secret) (key protocol.BoxSecret, err error) {
	if ring.Clear != nil { // another tab has taken the lock off
		return protocol.BoxSecret(ring.Clear), nil
	}
	opener, err := v.opener(ring, s)
	if err != nil {
		return key, err
	}
	if key, err = opener.Unwrap(ring.ByLock, ring.Check); err != nil {
		return key, protocol.Errorf(WrongSecret, "that does not open the wallet")
	}
	return key, nil
}

func (s spare) open(sheet string) (key protocol.BoxSecret, err error) {
	recovery, err := protocol.ParseRecoveryKey(sheet)
	if err != nil {
		return key, err
	}
	opener := protocol.BoxSecret(x25519.EdPrivateKeyToX25519([]byte(recovery.Private())))
	if key, err = opener.Unwrap(s.Sealed, s.Check); err != nil {
		return key, protocol.NotAllowed.Err()
	}
	return key, nil
}

// opener turns a secret into the X25519 key that the wallet's key is sealed to.
func (v *Vault) opener(ring *keyring, s Secret) (protocol.BoxSecret, error) {
	if s.PRF != nil {
		return protocol.BoxSecret(protocol.HashOf(slices.Concat(ring.Salt, s.PRF))), nil
	}
	return v.config.Stretch(s.Passphrase, ring.Salt, ring.Rounds)
}

// SetLock sets, changes or removes the lock of a vault that is unlocked. The account's recovery key can open it too.
func (v *Vault) SetLock(s Secret, recovery protocol.PublicKey) error {
	if err := v.Follow(recovery); err != nil {
		return err
	}
	key := v.key.Load()
	return v.change(func(ring *keyring) (bool, error) {
		record, err := ring.record(key[:])
		if err != nil {
			return false, err
		}
		*ring = keyring{Lock: s.lock(), Salt: []byte(rand.Text()), Rounds: rounds, Check: key.Public()}
		if ring.Lock.Kind == "" {
			*ring = keyring{Clear: key[:], Purged: string(record)}
			return true, nil
		}
		ring.keep(key[:], record)
		opener, err := v.opener(ring, s)
		if err == nil {
			ring.ByLock, err = key.Wrap(opener.Public())
		}
		return true, err
	})
}

func (s Secret) lock() Lock {
	switch {
	case s.PRF != nil:
		return Lock{Kind: "passkey", Passkey: s.Passkey}
	case s.Passphrase == "":
		return Lock{}
	case strings.Trim(s.Passphrase, "0123456789") == "":
		return Lock{Kind: "pin"}
	}
	return Lock{Kind: "passphrase"}
}

// Follow lets the account's present recovery key open the vault, in place of one that has been replaced.
// The zero key says that the account has none just now, and leaves the last.
func (v *Vault) Follow(recovery protocol.PublicKey) error {
	if i, err := v.index.Read(); err != nil || i.Spare.Recovery == recovery || recovery == (protocol.PublicKey{}) {
		return err
	}
	public, ok := x25519.EdPublicKeyToX25519(recovery[:])
	if !ok {
		return protocol.Errorf(protocol.BadRecoveryKey, "the account's recovery key is not a key")
	}
	key := v.key.Load()
	sealed, err := key.Wrap(protocol.PublicKey(public))
	if err != nil {
		return err
	}
	return v.index.Set(func(i *index) { i.Spare = spare{recovery, key.Public(), sealed} })
}

// Erase deletes the keyring, after the records that hold the index.
func (v *Vault) Erase(records func() error) error {
	i, err := v.index.Read()
	if err == nil {
		err = records()
	}
	if err != nil {
		return err
	}
	return v.erase(i.Version)
}
