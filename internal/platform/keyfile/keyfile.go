// Package keyfile keeps secret keys in files that only their user can read.
package keyfile

import (
	"crypto/ed25519"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"

	"ferrowmere.coop/tallyline/protocol"
)

// A Kind says what a key is for, so that one is never used as another.
type Kind string

// The kinds of key file.
const (
	Steward Kind = "STEWARD"
	Node    Kind = "NODE"
	Mirror  Kind = "MIRROR"
)

func (k Kind) blockType() string { return "TALLYLINE " + string(k) + " KEY" }

// Write saves a signing key in a new file.
func Write(path string, kind Kind, key ed25519.PrivateKey) error {
	return Create(path, pem.EncodeToMemory(&pem.Block{Type: kind.blockType(), Bytes: key.Seed()}))
}

// Read loads a signing key of the given kind.
func Read(path string, kind Kind) (ed25519.PrivateKey, error) {
	data, err := Load(path)
	if err != nil {
		return nil, err
	}
	return Parse(path, data, kind)
}

// Parse is Read for a file that the caller has loaded.
func Parse(path string, data []byte, kind Kind) (ed25519.PrivateKey, error) {
	block, _ := pem.Decode(data)
	if block == nil || block.Type != kind.blockType() || len(block.Bytes) != ed25519.SeedSize {
		return nil, protocol.Errorf("bad_key_file", "%s does not hold a %s; check the path", path, kind.blockType())
	}
	return ed25519.NewKeyFromSeed(block.Bytes), nil
}

// Create durably writes a secret to a new file. It never replaces one, since
// an overwritten key cannot be had again; and a crash leaves all or nothing.
func Create(path string, secret []byte) error { return publish(path, secret, os.Link) }

// Exists is the refusal to replace the secret at path.
func Exists(path string) error {
	return protocol.Errorf("file_exists", "%s exists, and is never overwritten; choose another path", path)
}

// Replace durably puts private text at path. A crash leaves all of it, or what was there.
func Replace(path string, text []byte) error { return publish(path, text, os.Rename) }

// publish writes secret beside path, and has move give it its name.
func publish(path string, secret []byte, move func(from, to string) error) error {
	dir := filepath.Dir(path)
	if err := MakeFolder(dir); err != nil {
		return err
	}
	temp, err := os.CreateTemp(dir, ".key-*") // mode 0600
	if err != nil {
		return err
	}
	defer os.Remove(temp.Name())
	_, err = temp.Write(secret)
	if err := errors.Join(err, Sync(temp), temp.Close()); err != nil {
		return err
	}
	if err := move(temp.Name(), path); errors.Is(err, fs.ErrExist) {
		return Exists(path)
	} else if err != nil {
		return err
	}
	_ = os.Remove(temp.Name()) // before the sync, or a power cut would bring back a hidden copy
	return SyncName(path)
}

// Stream durably writes private text of any length to a new file, which gets its name only once it is whole.
// A kill leaves the part under a name that says so. It renames and does not link, which some removable disks cannot.
func Stream(path string, write func(io.Writer) error) error {
	isFree := func() error {
		if _, err := os.Lstat(path); err == nil {
			return &fs.PathError{Op: "create", Path: path, Err: fs.ErrExist}
		}
		return nil
	}
	if err := isFree(); err != nil {
		return err
	}
	part, err := os.CreateTemp(filepath.Dir(path), "tallyline-*.unfinished") // mode 0600
	if err != nil {
		return err
	}
	defer os.Remove(part.Name())
	if err = write(&steadyFile{file: part}); err == nil {
		err = Sync(part)
	}
	if err := errors.Join(err, part.Close(), isFree()); err != nil {
		return err
	}
	if err := os.Rename(part.Name(), path); err != nil {
		return err
	}
	if err := SyncName(path); err != nil {
		return errors.Join(err, os.Remove(path)) // so that it can be run again
	}
	return nil
}

// syncEvery is how many bytes a steadyFile lets gather.
const syncEvery = 2 << 20

// A steadyFile syncs as it goes. One sync of a large file would hold up those of any node that shares the disk (journal/walks.md).
type steadyFile struct {
	file     *os.File
	unsynced int
}

func (s *steadyFile) Write(data []byte) (int, error) {
	n, err := s.file.Write(data)
	if s.unsynced += n; err == nil && s.unsynced >= syncEvery {
		s.unsynced, err = 0, Sync(s.file)
	}
	return n, err
}

// MakeFolder makes a private folder, with any above it that are missing, so that each outlasts a power cut.
func MakeFolder(path string) error {
	path = filepath.Clean(path)
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) || filepath.Dir(path) == path {
		return err
	} else if err := MakeFolder(filepath.Dir(path)); err != nil {
		return err
	} else if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return SyncName(path)
}

// SyncName makes a file's name outlast a power cut.
func SyncName(path string) error {
	folder, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(Sync(folder), folder.Close())
}

// Sync is a variable so that tests can watch it, and make it fail.
var Sync = (*os.File).Sync

// Load reads a secret, with a warning if other users can read it too.
func Load(path string) ([]byte, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, fmt.Errorf("reading a key: %w", err)
	}
	if info.Mode().Perm()&0o077 != 0 && runtime.GOOS != "windows" {
		slog.Warn("other users can read this key; chmod 600 it", "file", path)
	}
	return os.ReadFile(path)
}
