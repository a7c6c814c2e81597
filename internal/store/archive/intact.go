package archive

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ferrowmere.coop/tallyline/internal/platform/disk"
)

// An archive is intact if it holds every block whose outcome its node has ever signed. One that was
// wiped, or made from a backup, is not, however much it has fetched since: a device may hold a
// certificate that no peer has. The flag lies among the volumes, so that it is lost with them, and
// no backup copies it.
//
// The flag holds the highest height that Sync has promised, since nothing in the volumes tells a torn write from
// the loss of their end. It has two slots, each in a page of its own and written in turn, so a power cut spares one.
var intactFormat = disk.Format{Magic: "TLYwhole", Version: 1}

const (
	slots    = 2
	slotSize = 4096
)

func slotOffset(slot int) int64 { return disk.HeaderSize + int64(slot)*slotSize }

func (r *Reader) flagPath() string { return r.volumes.FS.PathJoin(r.volumes.Folder, "INTACT") }

// readFlag finds what was promised. Without a flag that can be read, nothing is known to have been.
func (r *Reader) readFlag() error {
	data, err := disk.Read(r.volumes.FS, r.flagPath())
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EIO) {
		return nil
	} else if err != nil {
		return err
	}
	if err := intactFormat.ReadHeader(bytes.NewReader(data)); errors.Is(err, disk.ErrTooNew) {
		return fmt.Errorf("%s: %w", r.flagPath(), err)
	}
	for slot := range slots {
		rest := data[min(slotOffset(slot), int64(len(data))):]
		if mark, err := readRecord(bytes.NewReader(rest), int64(len(rest))); err == nil {
			r.flagged, r.promised = true, max(r.promised, mark.Height)
		}
	}
	return nil
}

func (r *Reader) writeFlag(height uint64) error {
	mark := Record{Height: height}.appendTo(nil)
	return disk.Replace(r.volumes.FS, r.flagPath(), writeAll(intactFormat.Header(), mark, make([]byte, slotSize-len(mark)), mark))
}

// Intact reports whether the archive is marked as intact.
func (a *Archive) Intact() bool { return a.intact.Load() }

// MarkIntact durably marks the archive as intact.
func (a *Archive) MarkIntact() error {
	if a.Intact() {
		return nil
	}
	return a.write(a.raiseFlag)
}

// UnmarkIntact durably removes that mark.
func (a *Archive) UnmarkIntact() error {
	return a.write(func() error {
		flag := a.flag
		if flag == nil {
			return nil
		}
		a.flag = nil
		a.intact.Store(false)
		return errors.Join(flag.Close(), a.removeFlag())
	})
}

func (a *Archive) raiseFlag() (err error) {
	if a.Intact() {
		return nil
	}
	if err := a.writeFlag(a.Height()); err != nil {
		return err
	}
	a.flag, err = a.volumes.FS.OpenReadWrite(a.flagPath(), vfs.WriteCategoryUnspecified)
	a.intact.Store(err == nil)
	return err
}

// promise notes a height whose block is durable, before the node can sign for it.
func (a *Archive) promise(height uint64) error {
	if !a.Intact() {
		return nil
	}
	a.slot = (a.slot + 1) % slots
	if _, err := a.flag.WriteAt(Record{Height: height}.appendTo(nil), slotOffset(a.slot)); err != nil {
		return err
	}
	return a.flag.SyncData()
}

// renewFlag keeps the flag of an archive that has just been opened, unless blocks that it promised are gone.
func (a *Archive) renewFlag() error {
	if err := a.lost(); err != nil && a.flagged {
		a.log.Warn("the archive is not intact until this node has voted again", "reason", err)
	} else if a.flagged {
		return a.raiseFlag()
	}
	return a.removeFlag()
}

func (a *Archive) removeFlag() error {
	if err := a.volumes.FS.Remove(a.flagPath()); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return disk.SyncFolder(a.volumes.FS, a.volumes.Folder)
}
