package blocklog

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ferrowmere.coop/tallyline/internal/platform/disk"
)

var logFileFormat = disk.Format{Magic: "ordering", Version: 1}

// A record is its checksum (4 bytes), its kind (1), its length (4) and its contents.
const (
	recordHeaderSize = 9
	maxRecordSize    = 8 << 20
)

type recordKind byte

const (
	bundleRecord recordKind = iota + 1
	decisionRecord
	roundRecord
	voteRecord
)

// A logFile is one file of the block log. It is written once, from start to end, by one run of the engine.
type logFile struct {
	path    string
	file    vfs.File
	size    int64
	records int
	blocks  int
	needed  int64 // the highest height that anything in it may belong to
	named   bool  // its name is durable
}

// A location is where a record lies.
type location struct {
	file   *logFile
	offset int64
	size   int
}

// createLogFile syncs nothing: the first sync of the file also syncs its folder.
func createLogFile(fsys disk.FS, path string) (*logFile, error) {
	file, err := fsys.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	if _, err := file.WriteAt(logFileFormat.Header(), 0); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &logFile{path: path, file: file, size: disk.HeaderSize}, nil
}

// openLogFile shows each record to visit, up to the first that is torn or damaged. What is lost
// that way was either never promised to anyone, or is fetched again from peers.
func openLogFile(fsys disk.FS, path string, visit func(recordKind, []byte, location)) (*logFile, error) {
	file, err := fsys.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	f := &logFile{path: path, file: file, size: disk.HeaderSize}
	reader := bufio.NewReaderSize(io.NewSectionReader(file, 0, 1<<62), 256<<10)
	for err = logFileFormat.ReadHeader(reader); err == nil; {
		var kind recordKind
		var contents []byte
		if kind, contents, err = readRecord(reader); err == nil {
			visit(kind, contents, f.advance(contents))
		}
	}
	if errors.Is(err, disk.ErrDamaged) {
		err = file.Sync() // A killed process leaves writes that can be read and are not yet safe.
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", path, err), file.Close())
	}
	return f, nil
}

func readRecord(r io.Reader) (recordKind, []byte, error) {
	var header [recordHeaderSize]byte
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return 0, nil, disk.ShortAsDamage(err)
	}
	size := binary.BigEndian.Uint32(header[5:])
	if size > maxRecordSize {
		return 0, nil, disk.ErrDamaged
	}
	record := make([]byte, recordHeaderSize+size)
	copy(record, header[:])
	if _, err := io.ReadFull(r, record[recordHeaderSize:]); err != nil {
		return 0, nil, disk.ShortAsDamage(err)
	}
	if binary.BigEndian.Uint32(record) != disk.Checksum(record[4:]) {
		return 0, nil, disk.ErrDamaged
	}
	return recordKind(record[4]), record[recordHeaderSize:], nil
}

// append writes a record, which is safe only once the file is synced.
func (f *logFile) append(kind recordKind, contents []byte) (location, error) {
	record := make([]byte, 4, recordHeaderSize+len(contents))
	record = binary.BigEndian.AppendUint32(append(record, byte(kind)), uint32(len(contents)))
	record = append(record, contents...)
	binary.BigEndian.PutUint32(record, disk.Checksum(record[4:]))
	if _, err := f.file.WriteAt(record, f.size); err != nil {
		return location{}, err
	}
	return f.advance(contents), nil
}

// sync makes the file's records durable. A new file's name is synced at the same time, so it delays no vote.
func (f *logFile) sync(fsys disk.FS) error {
	if f.named {
		return f.file.SyncData()
	}
	named := make(chan error)
	go func() { named <- disk.SyncFolder(fsys, fsys.PathDir(f.path)) }()
	err := f.file.SyncData()
	f.named = true
	return errors.Join(err, <-named)
}

func (f *logFile) advance(contents []byte) location {
	at := location{f, f.size, recordHeaderSize + len(contents)}
	f.size += int64(at.size)
	f.records++
	return at
}

func (p location) read() ([]byte, error) {
	_, contents, err := readRecord(io.NewSectionReader(p.file.file, p.offset, int64(p.size)))
	return contents, err
}
