package keyfile_test

import (
	"crypto/ed25519"
	"encoding/pem"
	"os"
	"path/filepath"
	"testing"

	"ferrowmere.coop/tallyline/internal/platform/keyfile"
)

func written(t *testing.T) (string, ed25519.PrivateKey) {
	t.Helper()
	_, key, _ := ed25519.GenerateKey(nil)
	path := filepath.Join(t.TempDir(), "keys", "steward.key")
	if err := keyfile.Write(path, keyfile.Steward, key); err != nil {
		t.Fatal(err)
	}
	return path, key
}

func TestKeyIsPrivateToItsUser(t *testing.T) {
	path, _ := written(t)
	if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 {
		t.Fatalf("got %v, %v; want mode 0600", info, err)
	}
}

func TestKeyIsNeverOverwritten(t *testing.T) {
	path, key := written(t)
	_, other, _ := ed25519.GenerateKey(nil)
	if keyfile.Write(path, keyfile.Steward, other) == nil {
		t.Error("a second key was written to the same path")
	}
	if got, err := keyfile.Read(path, keyfile.Steward); err != nil || !got.Equal(key) {
		t.Errorf("the first key is gone: %v", err)
	}
}

func TestKeyOfAnotherKindIsRefused(t *testing.T) {
	path, _ := written(t)
	if _, err := keyfile.Read(path, keyfile.Node); err == nil {
		t.Error("a steward's key was read as a node's")
	}
}

func FuzzParse(f *testing.F) {
	f.Add(pem.EncodeToMemory(&pem.Block{Type: "TALLYLINE STEWARD KEY", Bytes: make([]byte, ed25519.SeedSize)}))
	f.Fuzz(func(t *testing.T, text []byte) {
		if key, err := keyfile.Parse("the file", text, keyfile.Steward); err == nil && len(key) != ed25519.PrivateKeySize {
			t.Errorf("a key of %d bytes", len(key))
		}
	})
}
