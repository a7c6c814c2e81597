package archive

import (
	"errors"
	"fmt"
	"io/fs"

	"ferrowmere.coop/tallyline/internal/platform/disk"
)

// Inspect finds the damage that reading the blocks from a height on would not meet: in their certificates, and at the very end.
func (r *Reader) Inspect(from uint64) error {
	if err := r.lost(); err != nil {
		return err
	}
	if _, err := r.notedEnd(); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	firsts, err := r.certificates.Heights()
	for i, first := range firsts {
		if i+1 < len(firsts) && firsts[i+1] <= from {
			continue
		}
		if _, whole, err := r.readCertificates(first); err != nil {
			return err
		} else if !whole {
			return fmt.Errorf("%s: %w", r.certificates.Path(first), disk.ErrDamaged)
		}
	}
	return err
}
