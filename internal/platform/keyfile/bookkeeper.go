package keyfile

import (
	"crypto/ed25519"
	"encoding/pem"

	"ferrowmere.coop/tallyline/protocol"
)

// A Bookkeeper's key reads one account, which its file names.
type Bookkeeper struct {
	Account protocol.AccountID
	Key     ed25519.PrivateKey
}

const bookkeeperKind Kind = "BOOKKEEPER"

// NewBookkeeper draws a key for an account.
func NewBookkeeper(account protocol.AccountID) Bookkeeper {
	_, key, _ := ed25519.GenerateKey(nil) // crypto/rand does not fail
	return Bookkeeper{account, key}
}

// Text returns the key's file.
func (b Bookkeeper) Text() []byte {
	return pem.EncodeToMemory(&pem.Block{Type: bookkeeperKind.blockType(), Headers: map[string]string{"Account": b.Account.String()}, Bytes: b.Key.Seed()})
}

// ParseBookkeeper undoes Text.
func ParseBookkeeper(path string, data []byte) (b Bookkeeper, err error) {
	if b.Key, err = Parse(path, data, bookkeeperKind); err == nil {
		block, _ := pem.Decode(data)
		b.Account, err = protocol.ParseAccount(block.Headers["Account"])
	}
	return b, err
}

// ReadBookkeeper loads such a file.
func ReadBookkeeper(path string) (Bookkeeper, error) {
	data, err := Load(path)
	if err != nil {
		return Bookkeeper{}, err
	}
	return ParseBookkeeper(path, data)
}
