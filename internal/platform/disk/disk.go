// Package disk writes files that survive a power cut, and that say so when they are damaged or too new.
//
// The durability contract of everything built on it: bytes are safe once their file has been synced,
// and a name is safe once its folder has been synced. A power cut may keep any part of the rest.
package disk

import (
	"bufio"
	"errors"
	"io"
	"io/fs"
	"math"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// FS is a file system. Tests pass one that they can crash, fill or break.
type FS = vfs.FS

// OS is the machine's own file system.
var OS FS = vfs.Default

// unfinished ends the name of a file that Replace has not yet put in place.
const unfinished = ".unfinished"

// Replace puts what write produces at path. After a crash, path has all of it or is as it was.
func Replace(fsys FS, path string, write func(io.Writer) error) error {
	draft := path + unfinished
	if err := writeAndSync(fsys, draft, write); err != nil {
		_ = fsys.Remove(draft) // It may be what filled the disk; if it stays, Prepare removes it.
		return err
	}
	if err := fsys.Rename(draft, path); err != nil {
		return err
	}
	return SyncFolder(fsys, fsys.PathDir(path))
}

func writeAndSync(fsys FS, path string, write func(io.Writer) error) error {
	file, err := fsys.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// Writing back as we go keeps one large file from stalling the fsyncs that syncs wait for.
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: 1 << 20})
	buffer := bufio.NewWriterSize(file, 64<<10)
	if err = write(buffer); err == nil {
		err = buffer.Flush()
	}
	if err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

// Read returns all of a file or, with an error, as much as it could read.
func Read(fsys FS, path string) ([]byte, error) {
	file, err := fsys.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	data := make([]byte, info.Size())
	n, err := io.ReadFull(file, data)
	return data[:n], err
}

// Space returns the bytes in all, and those free, on the disk that holds a folder; or NaNs.
func Space(folder string) (size, free float64) {
	usage, err := OS.GetDiskUsage(folder)
	if err != nil {
		return math.NaN(), math.NaN()
	}
	return float64(usage.TotalBytes), float64(usage.AvailBytes)
}

// SyncFolder makes the names in a folder durable.
func SyncFolder(fsys FS, path string) error {
	folder, err := fsys.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}

// MakeFolder durably creates a private folder, and its parents.
func MakeFolder(fsys FS, path string) error {
	parent := fsys.PathDir(path)
	if _, err := fsys.Stat(parent); errors.Is(err, fs.ErrNotExist) && parent != path {
		if err := MakeFolder(fsys, parent); err != nil {
			return err
		}
	}
	if err := fsys.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return SyncFolder(fsys, parent)
}

// Prepare makes a folder if need be, and removes what a crash in Replace left in it.
func Prepare(fsys FS, path string) error {
	if err := MakeFolder(fsys, path); err != nil {
		return err
	}
	names, err := fsys.List(path)
	for _, name := range names {
		if strings.HasSuffix(name, unfinished) {
			err = errors.Join(err, fsys.Remove(fsys.PathJoin(path, name)))
		}
	}
	return err
}
