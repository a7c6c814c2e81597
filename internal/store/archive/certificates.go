package archive

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"ferrowmere.coop/tallyline/internal/disk"
)

// Certificates lie in a small file beside their blocks' volume. They come later than the blocks, and
// differ from node to node in who voted. Any later certificate proves the same blocks, so one that is
// damaged is simply passed over.
var certificatesFormat = disk.Format{Magic: "TLYcerts", Version: 1}

// AddCertificate durably keeps the certificate of a block that is already durable.
func (a *Archive) AddCertificate(certificate Record) error {
	a.certifying.Lock()
	defer a.certifying.Unlock()
	first, last := a.volumeOf(certificate.Height)
	if certificate.Height > last {
		return fmt.Errorf("a certificate for block %d, which is not in the archive yet", certificate.Height)
	}
	all, err := a.readCertificates(first)
	if err != nil {
		return err
	}
	at, known := slices.BinarySearchFunc(all, certificate, func(a, b Record) int { return cmp.Compare(a.Height, b.Height) })
	if known {
		return nil
	}
	contents := certificatesFormat.Header()
	for _, c := range slices.Insert(all, at, certificate) {
		contents = c.appendTo(contents)
	}
	return disk.Replace(a.volumes.FS, a.certificates.Path(first), writeAll(contents))
}

// Certificates returns those kept for a height and for the later blocks of its volume, lowest
// first, and the first height after that volume.
func (r *Reader) Certificates(from uint64) (certificates []Record, next uint64, err error) {
	first, last := r.volumeOf(from)
	all, err := r.readCertificates(first)
	return slices.DeleteFunc(all, func(c Record) bool { return c.Height < from || c.Height > last }), last + 1, err
}

// LastCertificate returns the highest one kept, or the zero Record if there is none.
func (r *Reader) LastCertificate() (Record, error) {
	for height := r.Height(); height > 0; {
		first, _ := r.volumeOf(height)
		all, _, err := r.Certificates(first)
		if err != nil {
			return Record{}, err
		}
		if len(all) > 0 {
			return all[len(all)-1], nil
		}
		height = first - 1
	}
	return Record{}, nil
}

func (r *Reader) readCertificates(first uint64) ([]Record, error) {
	path := r.certificates.Path(first)
	data, err := disk.Read(r.certificates.FS, path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if err := certificatesFormat.ReadHeader(bytes.NewReader(data)); errors.Is(err, disk.ErrTooNew) {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	var all []Record
	for offset := int64(disk.HeaderSize); offset < int64(len(data)); {
		c, err := readRecord(bytes.NewReader(data[offset:]), int64(len(data))-offset)
		if err != nil {
			offset++ // Look for the next intact one.
			continue
		}
		all, offset = append(all, c), offset+c.size()
	}
	return all, nil
}
