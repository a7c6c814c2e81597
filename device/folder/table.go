package folder

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"
	"syscall"
	"time"
)

// The files with the two copies of the table of sales. Either is made again from the other.
const (
	TableName = "sales.db"
	TwinName  = "sales.twin"
)

// tableFiles implements ordered.Copies. It has no lock, since a device uses it only under the folder's.
type tableFiles [2]*pageFile

func newTableFiles(d disk) tableFiles {
	return tableFiles{{disk: d, name: TableName}, {disk: d, name: TwinName}}
}

func (t tableFiles) Lock() error {
	for _, f := range t {
		f.open()
	}
	return nil
}

func (t tableFiles) Unlock() {
	for _, f := range t {
		f.close()
	}
}

func (t tableFiles) Read(copy int, number uint64) ([]byte, error) { return t[copy].read(number) }

func (t tableFiles) ReadBoth(number uint64) (pages [2][]byte, failed [2]error) {
	for copy, f := range t {
		pages[copy], failed[copy] = f.read(number)
	}
	return pages, failed
}

// Write prepares both files before it commits either, so that a full disk changes neither.
// It commits one at a time, so that a power cut can tear only one pointer.
func (t tableFiles) Write(changes [2]map[uint64][]byte) (err error) {
	defer func() {
		if err != nil { // go on from what is in the folder
			t.Unlock()
			_ = t.Lock()
		}
	}()
	var changed []*pageFile
	var layouts []layout
	for i, f := range t {
		if len(changes[i]) == 0 {
			continue
		}
		next, err := f.prepare(changes[i])
		if changed, layouts = append(changed, f), append(layouts, next); err != nil {
			for _, f := range changed {
				f.abandon()
			}
			return err
		}
	}
	for i, f := range changed {
		if err := f.commit(layouts[i]); err != nil {
			return unsure(err)
		}
	}
	return nil
}

func (t tableFiles) Clear(copy int, keep bool) error {
	f := t[copy]
	f.close()
	defer f.open()
	return discard(f.disk, f.name, keep)
}

func (t tableFiles) Replace(pages map[uint64][]byte) error {
	if err := cmp.Or(t.Clear(0, true), t.Clear(1, true)); err != nil {
		return err
	}
	return t.Write([2]map[uint64][]byte{pages, pages})
}

// Scraps needs neither a file's pointer nor its directory, since each page begins a block.
func (t tableFiles) Scraps(visit func([]byte)) error {
	disk := t[0].disk
	names, err := disk.Names()
	if err != nil {
		return err
	}
	for _, name := range slices.Sorted(slices.Values(names)) {
		original, _, aside := strings.Cut(name, setAside)
		if original != TableName && original != TwinName {
			continue
		}
		b, err := readFile(disk, name)
		if err != nil && !aside && !errors.Is(err, syscall.EISDIR) { // one may have been set aside because it cannot be read
			return err
		}
		for at := 0; at < len(b); at += blockSize {
			visit(b[at:])
		}
	}
	return nil
}

func readFile(d disk, name string) ([]byte, error) {
	f, err := d.Open(name)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return io.ReadAll(f)
}

// setAside comes between the name that a file had and the time at which it was set aside.
const setAside = ".damaged-"

// discard deletes a file, if there is one, or keeps it under another name.
func discard(d disk, name string, keep bool) (err error) {
	if !keep {
		err = d.Remove(name)
	}
	if keep || errors.Is(err, fs.ErrExist) { // a folder that is not empty may be in its place
		err = d.Rename(name, fmt.Sprint(name, setAside, time.Now().UnixNano()))
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return d.Sync()
}
