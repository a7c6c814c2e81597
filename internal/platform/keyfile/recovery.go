package keyfile

import (
	"fmt"

	"ferrowmere.coop/tallyline/protocol"
)

// WriteRecovery saves a recovery key in a new file, as it is written on paper.
func WriteRecovery(path string, key protocol.RecoveryKey) error {
	return Create(path, []byte(key.Text()+"\n"))
}

// NumberRecovery adds the account's number to a recovery key that was saved
// before its account was opened.
func NumberRecovery(path string, account protocol.AccountID) error {
	key, err := ReadRecovery(path)
	if err != nil {
		return err
	}
	key.Account = account
	return Replace(path, []byte(key.Text()+"\n"))
}

// ReadRecovery loads a recovery key.
func ReadRecovery(path string) (protocol.RecoveryKey, error) {
	text, err := Load(path)
	if err != nil {
		return protocol.RecoveryKey{}, err
	}
	key, err := protocol.ParseRecoveryKey(string(text))
	if err != nil {
		return key, fmt.Errorf("%s: %w", path, err)
	}
	return key, nil
}
