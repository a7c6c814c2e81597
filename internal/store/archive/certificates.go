package archive

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"syscall"

	"ferrowmere.coop/tallyline/internal/platform/disk"
)

// Certificates lie in a small file beside their blocks' volume. They come later than the blocks, and
// differ from node to node in who voted. Any later certificate proves the same blocks, so one that is
// damaged is simply passed over.
var certificatesFormat = disk.Format{Magic: "TLYcerts", Version: 1}

// AddCertificates durably keeps certificates, lowest first, of blocks that are already durable. It passes over those in a gap.
func (a *Archive) AddCertificates(certificates ...Record) error {
	for len(certificates) > 0 {
		if a.lacks(certificates[0].Height) != nil {
			certificates = certificates[1:]
			continue
		}
		first, last := a.volumeOf(certificates[0].Height)
		n, _ := slices.BinarySearchFunc(certificates, Record{Height: last + 1}, byHeight)
		if n == 0 {
			return fmt.Errorf("a certificate for block %d, which is not in the archive yet", certificates[0].Height)
		}
		if err := a.rewriteCertificates(first, certificates[:n]); err != nil {
			return err
		}
		certificates = certificates[n:]
	}
	return nil
}

// ReplaceCertificate durably keeps a certificate, and in the same step drops a lower one that it makes needless, if
// that is of the same volume.
func (a *Archive) ReplaceCertificate(needless uint64, c Record) error {
	if needless >= c.Height || c.Height > a.Height() {
		return a.AddCertificates(c)
	}
	return a.rewriteCertificates(a.VolumeStart(c.Height), []Record{c}, needless)
}

func byHeight(a, b Record) int { return cmp.Compare(a.Height, b.Height) }

// dropLaterCertificates drops those of blocks that the archive has lost, given its newest volume.
// A recovery may put other blocks at their heights.
func (a *Archive) dropLaterCertificates(newest uint64) error {
	firsts, err := a.certificates.Heights()
	for _, first := range firsts {
		if first == newest {
			err = errors.Join(err, a.rewriteCertificates(first, nil))
		} else if first > newest {
			err = errors.Join(err, a.volumes.FS.Remove(a.certificates.Path(first)), disk.SyncFolder(a.volumes.FS, a.volumes.Folder))
		}
	}
	return err
}

// rewriteCertificates adds to a volume's certificates, and drops those that are damaged, needless or have no block.
func (a *Archive) rewriteCertificates(first uint64, more []Record, needless ...uint64) error {
	a.certifying.Lock()
	defer a.certifying.Unlock()
	all, whole, err := a.readCertificates(first)
	if err != nil {
		return err
	}
	if n, _ := slices.BinarySearchFunc(all, Record{Height: a.Height() + 1}, byHeight); n < len(all) {
		all, whole = all[:n], false
	}
	had := len(all)
	for _, c := range more {
		if at, known := slices.BinarySearchFunc(all, c, byHeight); !known {
			all = slices.Insert(all, at, c)
		}
	}
	if whole && len(all) == had {
		return nil
	}
	contents := certificatesFormat.Header()
	for _, c := range all {
		if !slices.Contains(needless, c.Height) {
			contents = c.appendTo(contents)
		}
	}
	return disk.Replace(a.volumes.FS, a.certificates.Path(first), writeAll(contents))
}

// Certificates returns those kept for a height and for the later blocks of its volume, lowest
// first, and the first height after that volume.
func (r *Reader) Certificates(from uint64) (certificates []Record, next uint64, err error) {
	first, last := r.volumeOf(from)
	all, _, err := r.readCertificates(first)
	return slices.DeleteFunc(all, func(c Record) bool { return c.Height < from || c.Height > last }), last + 1, err
}

// LastCertificate returns the highest one kept, or the zero Record if there is none.
func (r *Reader) LastCertificate() (Record, error) { return r.CertificateUpTo(r.Height()) }

// CertificateUpTo returns the highest one kept that is not above a height, or the zero Record.
func (r *Reader) CertificateUpTo(height uint64) (Record, error) {
	for height > 0 {
		first, _ := r.volumeOf(height)
		all, _, err := r.Certificates(first)
		if err != nil {
			return Record{}, err
		}
		if n, _ := slices.BinarySearchFunc(all, Record{Height: height + 1}, byHeight); n > 0 {
			return all[n-1], nil
		}
		height = first - 1
	}
	return Record{}, nil
}

// readCertificates returns a volume's intact certificates, and whether that is all of them.
func (r *Reader) readCertificates(first uint64) (all []Record, whole bool, err error) {
	path := r.certificates.Path(first)
	data, err := disk.Read(r.certificates.FS, path)
	badSector := errors.Is(err, syscall.EIO) && first < r.VolumeStart(r.Height()) // Only later certificates can stand for these.
	if errors.Is(err, fs.ErrNotExist) {
		return nil, true, nil
	} else if err != nil && !badSector {
		return nil, false, err
	}
	if err = certificatesFormat.ReadHeader(bytes.NewReader(data)); errors.Is(err, disk.ErrTooNew) {
		return nil, false, fmt.Errorf("%s: %w", path, err)
	}
	whole = err == nil && !badSector
	for offset := int64(disk.HeaderSize); offset < int64(len(data)); {
		if c, err := readRecord(bytes.NewReader(data[offset:]), int64(len(data))-offset); err == nil {
			all, offset = append(all, c), offset+c.size()
		} else {
			whole, offset = false, offset+1 // Look for the next intact one.
		}
	}
	return all, whole, nil
}
