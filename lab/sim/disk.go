package sim

import (
	"io/fs"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ferrowmere.coop/tallyline/internal/platform/disk"
)

const sectorSize = 512

// A drive is one machine's folder of real files, and a record of how much of it has been synced.
type drive struct {
	dir      string
	syncTime time.Duration
	stalled  time.Time // no sync ends before
	syncing  event
	inodes   map[uint64]*inode
	// held keeps each of those inodes open. Otherwise most file systems would give a removed file's number to a new one.
	held []int
}

// An inode is a file or a folder, as a power cut would leave it at worst.
type inode struct {
	data      []byte
	names     map[string]*inode // nil for a file
	dirtyFrom int64             // the first byte that may differ from data
	// synced records what of the file was synced. It is set only if the image includes unsynced writes.
	synced *inode
}

// inodeOf returns the record of a file. One that is new has nothing synced.
func (d *drive) inodeOf(path string) *inode {
	info := must(os.Stat(path))
	number := inodeNumber(info)
	if d.inodes[number] == nil {
		d.held = append(d.held, must(syscall.Open(path, syscall.O_RDONLY, 0)))
		d.inodes[number] = new(inode)
		if info.IsDir() {
			d.inodes[number].names = map[string]*inode{}
		}
	}
	return d.inodes[number]
}

// size is the memory that the record takes.
func (d *drive) size() (bytes int) {
	for _, n := range d.inodes {
		bytes += cap(n.data)
	}
	return bytes
}

func inodeNumber(info fs.FileInfo) uint64 { return info.Sys().(*syscall.Stat_t).Ino }

func (d *drive) list(dir string) map[string]*inode {
	names := map[string]*inode{}
	entries, _ := os.ReadDir(dir) // A folder that has been removed holds nothing.
	for _, entry := range entries {
		names[entry.Name()] = d.inodeOf(filepath.Join(dir, entry.Name()))
	}
	return names
}

// current returns a copy of all that was written under a path, synced or not.
func current(path string) *inode {
	entries, err := os.ReadDir(path)
	if err != nil {
		return &inode{data: must(os.ReadFile(path))}
	}
	folder := &inode{names: map[string]*inode{}}
	for _, entry := range entries {
		folder.names[entry.Name()] = current(filepath.Join(path, entry.Name()))
	}
	return folder
}

// afterKill returns all that was written, with the record of what was synced: the next process
// can read the rest, and a power cut can still take it.
func (d *drive) afterKill() *inode {
	copies := map[*inode]*inode{}
	var copyOf func(*inode) *inode
	copyOf = func(n *inode) *inode {
		if copies[n] == nil {
			copies[n] = &inode{data: slices.Clone(n.data), names: maps.Clone(n.names)}
			for name, child := range n.names {
				copies[n].names[name] = copyOf(child)
			}
		}
		return copies[n]
	}
	var note func(image *inode, path string) *inode
	note = func(image *inode, path string) *inode {
		image.synced = copyOf(d.inodeOf(path))
		for name, child := range image.names {
			note(child, filepath.Join(path, name))
		}
		return image
	}
	return note(current(d.dir), d.dir)
}

// files returns those under a folder that are not empty, by their paths.
func (n *inode) files(path string) map[string]*inode {
	found := map[string]*inode{}
	if n == nil {
		return found
	}
	if len(n.data) > 0 {
		found[path] = n
	}
	for name, child := range n.names {
		maps.Copy(found, child.files(filepath.Join(path, name)))
	}
	return found
}

// survivors returns what a power cut leaves: all that was synced, and each other name and sector
// with the chance given.
func (d *drive) survivors(r *rand.Rand, chance float64) *inode {
	var visit func(n *inode, path string) *inode
	visit = func(n *inode, path string) *inode {
		if _, err := os.Stat(path); err != nil || d.inodeOf(path) != n {
			path = "" // It has been removed or replaced.
		}
		if n.names == nil {
			written, _ := os.ReadFile(path)
			return &inode{data: tear(r, chance, n.data, written)}
		}
		now, left := d.list(path), &inode{names: map[string]*inode{}}
		names := slices.Sorted(slices.Values(slices.AppendSeq(slices.Collect(maps.Keys(now)), maps.Keys(n.names))))
		for _, name := range slices.Compact(names) {
			child := n.names[name]
			if r.Float64() < chance {
				child = now[name]
			}
			if child != nil {
				left.names[name] = visit(child, filepath.Join(path, name))
			}
		}
		return left
	}
	return visit(d.inodeOf(d.dir), d.dir)
}

func tear(r *rand.Rand, chance float64, synced, written []byte) []byte {
	left := slices.Clone(synced)
	for from := 0; from < len(written); from += sectorSize {
		if sector := written[from:min(from+sectorSize, len(written))]; r.Float64() < chance {
			left = append(left, make([]byte, max(from+len(sector)-len(left), 0))...)
			copy(left[from:], sector)
		}
	}
	return left
}

// restore makes the drive hold an image and nothing else.
func (d *drive) restore(image *inode) {
	check(os.RemoveAll(d.dir))
	for _, descriptor := range d.held {
		check(syscall.Close(descriptor))
	}
	d.inodes, d.held = map[uint64]*inode{}, nil
	d.write(d.dir, image)
}

func (d *drive) write(path string, image *inode) *inode {
	if image.names == nil {
		check(os.WriteFile(path, image.data, 0o600))
	} else {
		check(os.Mkdir(path, 0o700))
	}
	n := d.inodeOf(path)
	n.data, n.dirtyFrom = slices.Clone(image.data), math.MaxInt64
	for _, name := range slices.Sorted(maps.Keys(image.names)) {
		n.names[name] = d.write(filepath.Join(path, name), image.names[name])
	}
	if image.synced != nil {
		d.inodes[inodeNumber(must(os.Stat(path)))] = image.synced
	}
	return n
}

// drives is the file system of all machines. It stands in for disk.OS.
type drives struct {
	disk.FS
	all []*drive
}

func (s *drives) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := s.FS.Create(path, category)
	return s.track(path, file, err)
}

func (s *drives) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := s.FS.OpenReadWrite(path, category, options...)
	return s.track(path, file, err)
}

func (s *drives) OpenDir(path string) (vfs.File, error) {
	file, err := s.FS.OpenDir(path)
	return s.track(path, file, err)
}

func (s *drives) track(path string, opened vfs.File, err error) (vfs.File, error) {
	i := slices.IndexFunc(s.all, func(d *drive) bool { return strings.HasPrefix(path+"/", d.dir+"/") })
	if err != nil || i < 0 {
		return opened, err
	}
	return &file{File: opened, drive: s.all[i], path: path, inode: s.all[i].inodeOf(path)}, nil
}

type file struct {
	vfs.File
	drive  *drive
	path   string
	inode  *inode
	offset int64
}

func (f *file) Write(p []byte) (int, error) {
	f.inode.dirtyFrom = min(f.inode.dirtyFrom, f.offset)
	f.offset += int64(len(p))
	return f.File.Write(p)
}

func (f *file) WriteAt(p []byte, offset int64) (int, error) {
	f.inode.dirtyFrom = min(f.inode.dirtyFrom, offset)
	return f.File.WriteAt(p, offset)
}

// Sync takes time, and covers only what was written before it began.
func (f *file) Sync() error {
	n, wait := f.inode, func() {
		f.drive.syncing.fire()
		time.Sleep(max(time.Until(f.drive.stalled), 0) + f.drive.syncTime)
	}
	if n.names != nil {
		names := f.drive.list(f.path)
		wait()
		n.names = names
		return nil
	}
	from := min(n.dirtyFrom, int64(len(n.data)))
	n.dirtyFrom = math.MaxInt64
	tail := make([]byte, must(f.Stat()).Size()-from)
	_, err := f.ReadAt(tail, from)
	wait()
	n.data = append(n.data[:from], tail...)
	return err
}

func (f *file) SyncData() error          { return f.Sync() }
func (*file) SyncTo(int64) (bool, error) { return false, nil }
