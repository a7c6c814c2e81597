package protocol

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/base32"
	"slices"
	"strings"
)

// A RecoveryKey is an account's master key, in a form that can be copied from
// paper: TLKEY:<account number>:<fourteen groups of four characters>.
type RecoveryKey struct {
	// Account is Reserve, and left out of the text, until the account is open.
	Account AccountID
	Seed    [ed25519.SeedSize]byte
}

const (
	recoveryPrefix     = "TLKEY"
	recoveryCheckBytes = 3
)

// NewRecoveryKey draws a key at random.
func NewRecoveryKey(account AccountID) RecoveryKey {
	k := RecoveryKey{Account: account}
	rand.Read(k.Seed[:])
	return k
}

// Private returns the signing key.
func (k RecoveryKey) Private() ed25519.PrivateKey { return ed25519.NewKeyFromSeed(k.Seed[:]) }

// Public returns the key that the ledger knows.
func (k RecoveryKey) Public() PublicKey { return PublicKeyOf(k.Private()) }

func (k RecoveryKey) checkedSeed() []byte {
	check := HashOf(k.Seed[:])
	return append(k.Seed[:], check[:recoveryCheckBytes]...)
}

// Text returns the secret as it is written down.
func (k RecoveryKey) Text() string {
	var account string
	if k.Account != Reserve {
		account = k.Account.String()
	}
	groups := slices.Collect(slices.Chunk(base32.StdEncoding.AppendEncode(nil, k.checkedSeed()), 4))
	return recoveryPrefix + ":" + account + ":" + string(bytes.Join(groups, []byte("-")))
}

// ParseRecoveryKey reads what Text wrote, in either case and with any spacing.
func ParseRecoveryKey(text string) (k RecoveryKey, err error) {
	parts := strings.Split(strings.ToUpper(strings.Join(strings.Fields(text), "")), ":")
	if len(parts) != 3 || parts[0] != recoveryPrefix {
		return k, Errorf(BadRecoveryKey, "this is not a recovery key; one starts with %s:", recoveryPrefix)
	}
	if parts[1] != "" {
		if k.Account, err = ParseAccount(parts[1]); err != nil {
			return k, err
		}
	}
	// The alphabet has no 0, 1 or 8, so those can only be misread letters.
	checked, err := base32.StdEncoding.DecodeString(strings.NewReplacer("-", "", "0", "O", "1", "I", "8", "B").Replace(parts[2]))
	copy(k.Seed[:], checked)
	if err != nil || !bytes.Equal(checked, k.checkedSeed()) {
		return RecoveryKey{}, Errorf(BadRecoveryKey, "the recovery key is mistyped; compare it with the paper again")
	}
	return k, nil
}
