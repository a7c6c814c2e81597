package archive

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"ferrowmere.coop/tallyline/internal/platform/disk"
)

// Inspect finds, in an archive that nobody is writing, the damage that reading its blocks would not
// meet: in the certificates, and at the very end.
func Inspect(fsys disk.FS, folder string) error { return InspectFrom(fsys, folder, 0) }

// InspectFrom is Inspect, but reads no certificates of the volumes before the one that has a height.
func InspectFrom(fsys disk.FS, folder string, height uint64) error {
	return inspect(fsys, folder, height, true)
}

// InspectEnd is Inspect, but finds only what costs blocks, and a last block that is cut short is such.
func InspectEnd(fsys disk.FS, folder string) error { return inspect(fsys, folder, 0, false) }

func inspect(fsys disk.FS, folder string, from uint64, certificates bool) error {
	r := new(Reader)
	_, tail, err := r.load(fsys, folder)
	if err != nil {
		return err
	}
	if !cutShort(tail, r.height+1) || !certificates && len(tail) > 0 {
		return &DamageError{Path: r.volumes.Path(r.firsts[len(r.firsts)-1]), Height: r.height + 1}
	}
	if err := r.lost(); err != nil {
		return err
	}
	firsts, err := r.certificates.Heights()
	for i, first := range firsts {
		if i+1 < len(firsts) && firsts[i+1] <= from {
			continue
		}
		all, whole, err := r.readCertificates(first)
		switch {
		case err != nil && certificates:
			return err
		case !whole && certificates:
			return fmt.Errorf("%s: %w", r.certificates.Path(first), disk.ErrDamaged)
		case len(all) > 0 && all[len(all)-1].Height > r.height:
			return fmt.Errorf("the blocks after %d were certified, and are gone: %w", r.height, disk.ErrDamaged)
		}
	}
	return err
}

// cutShort reports whether tail is what a kill leaves: the front of one block's record, or nothing.
func cutShort(tail []byte, height uint64) bool {
	if len(tail) < frameSize {
		return true
	}
	followed := bytes.Contains(tail, binary.BigEndian.AppendUint64(nil, height+1))
	return int64(binary.BigEndian.Uint32(tail[4:])) > int64(len(tail)-frameSize) && !followed
}
