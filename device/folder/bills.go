package folder

import (
	"errors"
	"os"
	"path/filepath"

	"ferrowmere.coop/tallyline/device/sales"
)

// BillsName is the file with the copies of bills. It is only frames, each of which is found again after any that are torn or damaged.
const BillsName = "bills"

// CopyBills implements device.BillKeeper.
func (s *Storage) CopyBills(c sales.Copies) (err error) {
	f, err := os.OpenFile(filepath.Join(s.dir, BillsName), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, f.Close()) }()
	if info, err := f.Stat(); err != nil || info.Size() == 0 {
		if err := s.disk.Sync(); err != nil {
			return err
		}
	}
	var frames []byte
	for _, bill := range c.Bills {
		frames = append(frames, frame(bill)...)
	}
	if _, err := f.Write(frames); err != nil || !c.Vital {
		return err
	}
	return f.Sync()
}

// BillCopies implements device.BillKeeper.
func (s *Storage) BillCopies() (copies [][]byte) {
	rest, _ := os.ReadFile(filepath.Join(s.dir, BillsName)) // the device must go on paying even without them
	for len(rest) > frameSize {
		skip := 1
		if bill, ok := unframe(rest[:min(len(rest), frameSize+sales.MaxCopy)]); ok {
			copies, skip = append(copies, bill), frameSize+len(bill)
		}
		rest = rest[skip:]
	}
	return copies
}
