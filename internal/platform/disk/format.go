package disk

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
)

var (
	// ErrDamaged means that a file does not hold what was written to it.
	ErrDamaged = errors.New("damaged on disk")
	// ErrOtherFormat is the ErrDamaged of a Derived file that is intact, but of another version.
	ErrOtherFormat = fmt.Errorf("another build's format, which counts as %w", ErrDamaged)
	// ErrTooNew means that a file is intact, but in a format that only a later release knows.
	ErrTooNew = errors.New("written by a newer tallyline-node; upgrade this one")
)

const (
	// HeaderSize is the length of every file's header: magic (8), version (4), checksum (4).
	HeaderSize   = 16
	checksumSize = 4
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Checksum is the CRC-32C that guards all of a node's own files.
func Checksum(data []byte) uint32 { return crc32.Checksum(data, castagnoli) }

// A Format is one kind of file, in the newest version that this release knows.
type Format struct {
	Magic   string // at most 8 bytes
	Version uint32
	// Derived says that the file can be made again. One of any other version then counts as damaged.
	Derived bool
}

// Header is how a file of this format begins. It has a checksum of its own, so that a flipped bit
// is never taken for a newer version, nor a newer version for damage that should be cleared away.
func (f Format) Header() []byte {
	header := make([]byte, 8, HeaderSize)
	copy(header, f.Magic)
	header = binary.BigEndian.AppendUint32(header, f.Version)
	return binary.BigEndian.AppendUint32(header, Checksum(header))
}

// ReadHeader consumes a header. It fails with ErrTooNew or ErrDamaged unless the header is f's.
func (f Format) ReadHeader(r io.Reader) error {
	header := make([]byte, HeaderSize)
	if _, err := io.ReadFull(r, header); err != nil {
		return ShortAsDamage(err)
	}
	found := Format{Magic: f.Magic, Version: binary.BigEndian.Uint32(header[8:])}
	switch {
	case string(found.Header()) != string(header):
		return ErrDamaged
	case found.Version != f.Version && f.Derived:
		return ErrOtherFormat
	case found.Version > f.Version:
		return fmt.Errorf("format %d, not %d: %w", found.Version, f.Version, ErrTooNew)
	}
	return nil
}

// ShortAsDamage reports a file that ends too soon as damaged, and passes other errors on.
func ShortAsDamage(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return ErrDamaged
	}
	return err
}

// Save durably replaces the file at path with a header, what write produces, and its checksum.
func (f Format) Save(fsys FS, path string, write func(io.Writer) error) error {
	return Replace(fsys, path, func(w io.Writer) error {
		if _, err := w.Write(f.Header()); err != nil {
			return err
		}
		sum := crc32.New(castagnoli)
		if err := write(io.MultiWriter(sum, w)); err != nil {
			return err
		}
		_, err := w.Write(sum.Sum(nil))
		return err
	})
}

// Load checks all of a file that Save wrote, and only then shows its contents to read.
func (f Format) Load(fsys FS, path string, read func(io.Reader) error) error {
	file, err := fsys.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	size := info.Size() - HeaderSize - checksumSize
	if err := f.check(io.NewSectionReader(file, 0, info.Size()), size); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return read(bufio.NewReaderSize(io.NewSectionReader(file, HeaderSize, size), 64<<10))
}

func (f Format) check(r io.Reader, size int64) error {
	if err := f.ReadHeader(r); err != nil {
		return err
	}
	sum := crc32.New(castagnoli)
	if _, err := io.CopyN(sum, r, size); err != nil {
		return ShortAsDamage(err)
	}
	var saved uint32
	if err := binary.Read(r, binary.BigEndian, &saved); err != nil {
		return ShortAsDamage(err)
	}
	if saved != sum.Sum32() {
		return ErrDamaged
	}
	return nil
}

// WriteFile is Save for contents that are already in memory.
func (f Format) WriteFile(fsys FS, path string, data []byte) error {
	return f.Save(fsys, path, func(w io.Writer) error {
		_, err := w.Write(data)
		return err
	})
}

// ReadFile is Load for contents that fit in memory.
func (f Format) ReadFile(fsys FS, path string) (data []byte, err error) {
	err = f.Load(fsys, path, func(r io.Reader) error {
		data, err = io.ReadAll(r)
		return err
	})
	return data, err
}
