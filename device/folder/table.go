package folder

import (
	"errors"
	"fmt"
	"io/fs"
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

// discard deletes a file, if there is one, or keeps it under another name.
func discard(d disk, name string, keep bool) (err error) {
	if keep || d.Remove(name) != nil { // a folder may be in its place
		err = d.Rename(name, fmt.Sprintf("%s.damaged-%d", name, time.Now().UnixNano()))
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return d.Sync()
}
