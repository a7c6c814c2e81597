package folder

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"

	"ferrowmere.coop/tallyline/device/ordered"
)

var errDead = errors.New("the process is dead")

// fakeDisk remembers what was synced apart from what was only written, and
// fails every change after a set number of them.
type fakeDisk struct {
	names, syncedNames map[string]*inode
	changesLeft        int // negative: no limit
	room               int // for the bytes of all its files; 0: no limit

	traces []string // every name that a trace has had
}

type inode struct{ data, synced []byte }

func newFakeDisk() *fakeDisk {
	return &fakeDisk{names: map[string]*inode{}, syncedNames: map[string]*inode{}, changesLeft: -1}
}

// open returns a new handle, as a new process would have.
func (d *fakeDisk) open() *Storage { return &Storage{disk: d, lock: noLock{}, store: ordered.Memory()} }

type noLock struct{}

func (noLock) Lock() error   { return nil }
func (noLock) Unlock() error { return nil }

func (d *fakeDisk) change(do func()) error {
	if d.changesLeft == 0 {
		return errDead
	}
	d.changesLeft--
	do()
	return nil
}

// cutPower keeps what was synced, and a random part of what was not: nothing,
// everything, or any mixture of old bytes, new bytes and rubbish.
func (d *fakeDisk) cutPower(rng *rand.Rand) {
	names := d.syncedNames
	if rng.IntN(2) == 0 {
		names = d.names
	}
	d.names = map[string]*inode{}
	for _, name := range []string{logName, nextName, TableName, TwinName, TableName + unfinished, TwinName + unfinished} {
		if n := names[name]; n != nil {
			left := [][]byte{n.synced, n.data, n.torn(rng)}[rng.IntN(3)]
			d.names[name] = &inode{bytes.Clone(left), bytes.Clone(left)}
		}
	}
	for name, n := range names {
		if strings.Contains(name, setAside) { // nothing writes to it
			d.names[name] = &inode{bytes.Clone(n.synced), bytes.Clone(n.synced)}
		}
	}
	for _, name := range d.traces {
		if names[name] != nil {
			d.names[name] = &inode{}
		}
	}
	d.syncedNames, d.changesLeft = maps.Clone(d.names), -1
}

func (n *inode) torn(rng *rand.Rand) []byte {
	short, long := min(len(n.data), len(n.synced)), max(len(n.data), len(n.synced))
	left := make([]byte, short+rng.IntN(long-short+1))
	copy(left, n.synced)
	for i := range min(len(left), len(n.data)) {
		if i >= len(n.synced) || n.data[i] != n.synced[i] {
			left[i] = []byte{left[i], n.data[i], n.data[i], byte(rng.Uint32())}[rng.IntN(4)]
		}
	}
	return left
}

func (d *fakeDisk) Open(name string) (file, error) {
	if d.names[name] == nil {
		return nil, fs.ErrNotExist
	}
	return &fakeFile{disk: d, inode: d.names[name]}, nil
}

func (d *fakeDisk) Create(name string) (file, error) {
	n := &inode{}
	return &fakeFile{disk: d, inode: n}, d.change(func() { d.link(name, n) })
}

func (d *fakeDisk) Remove(name string) error { return d.change(func() { delete(d.names, name) }) }

func (d *fakeDisk) Rename(from, to string) error {
	if d.names[from] == nil {
		return fs.ErrNotExist
	}
	return d.change(func() { d.link(to, d.names[from]); delete(d.names, from) })
}

func (d *fakeDisk) link(name string, n *inode) {
	if d.names[name] = n; strings.HasPrefix(name, "written-") {
		d.traces = append(d.traces, name)
	}
}

func (d *fakeDisk) Names() ([]string, error) { return slices.Sorted(maps.Keys(d.names)), nil }

func (d *fakeDisk) Sync() error { return d.change(func() { d.syncedNames = maps.Clone(d.names) }) }

type fakeFile struct {
	disk *fakeDisk
	*inode
	offset int
}

func (f *fakeFile) Read(p []byte) (int, error) {
	if f.offset >= len(f.data) {
		return 0, io.EOF
	}
	n := copy(p, f.data[f.offset:])
	f.offset += n
	return n, nil
}

func (f *fakeFile) ReadAt(p []byte, at int64) (int, error) {
	return bytes.NewReader(f.data).ReadAt(p, at)
}

func (f *fakeFile) resize(size int) {
	f.data = append(f.data, make([]byte, max(0, size-len(f.data)))...)[:size]
}

func (f *fakeFile) WriteAt(p []byte, offset int64) (int, error) {
	end := f.disk.room + len(f.data)
	for _, n := range f.disk.names {
		end -= len(n.data)
	}
	if f.disk.room > 0 && int(offset)+len(p) > end {
		f.resize(end)
		return 0, errors.New("no space left")
	}
	return len(p), f.disk.change(func() {
		f.resize(max(len(f.data), int(offset)+len(p)))
		copy(f.data[offset:], p)
	})
}

func (f *fakeFile) Truncate(size int64) error { return f.disk.change(func() { f.resize(int(size)) }) }
func (f *fakeFile) Sync() error               { return f.disk.change(func() { f.synced = bytes.Clone(f.data) }) }
func (f *fakeFile) Close() error              { return nil }
