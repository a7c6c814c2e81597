package keyfile_test

import (
	"crypto/ed25519"
	"encoding/pem"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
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

// synced lists the files that are synced from now on, and for a folder, the names that are in it then.
func synced(t *testing.T) *[]string {
	var seen []string
	sync := keyfile.Sync
	t.Cleanup(func() { keyfile.Sync = sync })
	keyfile.Sync = func(f *os.File) error {
		entries, err := os.ReadDir(f.Name())
		if err != nil {
			seen = append(seen, "a file")
		}
		for _, e := range entries {
			seen = append(seen, e.Name())
		}
		return sync(f)
	}
	return &seen
}

func TestAKeyOutlastsAPowerCutUnderNoNameButItsOwn(t *testing.T) {
	seen := synced(t)
	written(t)
	if !slices.Equal(*seen, []string{"keys", "a file", "steward.key"}) {
		t.Errorf("synced: %q", *seen)
	}
}

func TestAStreamedFileIsDurableOrElseRemoved(t *testing.T) {
	seen, path := synced(t), filepath.Join(t.TempDir(), "books")
	if err := keyfile.Stream(path, func(io.Writer) error { return io.ErrUnexpectedEOF }); err == nil {
		t.Error("the failure was hidden")
	}
	if err := keyfile.Stream(path, func(io.Writer) error { return nil }); err != nil || !slices.Equal(*seen, []string{"a file", "books"}) {
		t.Errorf("synced: %q, %v", *seen, err)
	}
	if err := keyfile.Stream(path, nil); !errors.Is(err, fs.ErrExist) {
		t.Errorf("over a file that exists: %v", err)
	}
}

func TestAStreamedFileHasItsNameOnlyOnceItIsWhole(t *testing.T) {
	path := filepath.Join(t.TempDir(), strings.Repeat("b", 250))
	err := keyfile.Stream(path, func(io.Writer) error {
		if _, err := os.Stat(path); err == nil {
			t.Error("a kill now would leave part of it under its name")
		}
		return os.WriteFile(path, []byte("another's"), 0o600)
	})
	left, _ := filepath.Glob(filepath.Join(filepath.Dir(path), "*"))
	if text, _ := os.ReadFile(path); !errors.Is(err, fs.ErrExist) || string(text) != "another's" || len(left) != 1 {
		t.Errorf("a file that came meanwhile has %q, beside %q: %v", text, left, err)
	}
}

func TestALargeFileIsSyncedAsItIsWritten(t *testing.T) {
	syncs := synced(t)
	err := keyfile.Stream(filepath.Join(t.TempDir(), "books"), func(w io.Writer) (err error) {
		for i := 0; i < 8 && err == nil; i++ {
			_, err = w.Write(make([]byte, 1<<20))
		}
		if len(*syncs) != 4 {
			t.Errorf("8 MiB were written with %d syncs", len(*syncs))
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}
