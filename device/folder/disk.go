package folder

import (
	"errors"
	"io"
	"os"
	"path/filepath"
)

// A disk is one folder of a file system. Tests supply one that loses power.
type disk interface {
	Open(name string) (file, error)
	// Create opens an empty file that only its owner can read: it will hold a key.
	Create(name string) (file, error)
	Rename(from, to string) error
	Remove(name string) error
	Names() ([]string, error)
	// Sync makes the folder's names durable.
	Sync() error
}

type file interface {
	io.ReadCloser
	io.ReaderAt
	io.WriterAt
	Truncate(size int64) error
	Sync() error
}

type osDisk string

func (d osDisk) path(name string) string { return filepath.Join(string(d), name) }

func (d osDisk) Open(name string) (file, error) { return os.OpenFile(d.path(name), os.O_RDWR, 0) }

func (d osDisk) Create(name string) (file, error) {
	return os.OpenFile(d.path(name), os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600)
}

func (d osDisk) Rename(from, to string) error { return os.Rename(d.path(from), d.path(to)) }

func (d osDisk) Remove(name string) error { return os.Remove(d.path(name)) }

func (d osDisk) Names() ([]string, error) {
	dir, err := os.Open(string(d))
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	return dir.Readdirnames(0)
}

func (d osDisk) Sync() error {
	dir, err := os.Open(string(d))
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
