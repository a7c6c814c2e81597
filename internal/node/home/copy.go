package home

import (
	"errors"
	"io"
	"io/fs"
	"os"

	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/internal/platform/keyfile"
	"ferrowmere.coop/tallyline/protocol"
)

// CopyTo gives another folder this node's key, configuration, card, charter and
// handovers. The folder must be new, or an earlier copy that has never been run.
func (h *Home) CopyTo(dir string) (*Home, error) {
	target := &Home{Dir: dir, Config: h.Config, Key: h.Key}
	if err := target.placeKey(); err != nil {
		return nil, err
	}
	if err := errors.Join(disk.MakeFolder(disk.OS, target.DataDir()), target.SaveConfig()); err != nil {
		return nil, err
	}
	if err := copyFile(h.CharterFile(), target.CharterFile()); err != nil {
		return nil, err
	}
	if err := copyFile(h.CardFile(), target.CardFile()); err != nil && !errors.Is(err, fs.ErrNotExist) { // A node runs without one.
		return nil, err
	}
	return target, h.CopyHandoversTo(target)
}

// CopyPublicTo gives another folder only the charter and the handovers. The folder must not have a node's key.
func (h *Home) CopyPublicTo(dir string) (*Home, error) {
	target := At(dir)
	if _, err := os.Stat(target.keyFile()); err == nil {
		return nil, protocol.Errorf("file_exists", "%s has a node's secret key; choose a new folder", dir)
	}
	if err := disk.MakeFolder(disk.OS, target.DataDir()); err != nil {
		return nil, err
	}
	return target, errors.Join(copyFile(h.CharterFile(), target.CharterFile()), h.CopyHandoversTo(target))
}

// CopyHandoversTo gives a copy of the folder the handovers that this node has now.
func (h *Home) CopyHandoversTo(target *Home) error {
	if err := copyFile(h.HandoversFile(), target.HandoversFile()); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// placeKey writes the key into the folder, unless the folder is another node's or is in service.
func (h *Home) placeKey() error {
	key, err := keyfile.Read(h.keyFile(), keyfile.Node)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return keyfile.Write(h.keyFile(), keyfile.Node, h.Key)
	case err != nil:
		return err
	case !key.Equal(h.Key):
		return protocol.Errorf("file_exists", "%s belongs to another node; choose a new folder", h.Dir)
	}
	if _, err := os.Stat(h.EngineDir()); err == nil {
		return protocol.Errorf("file_exists", "a node has run in %s, so nothing is copied over it; choose a new folder", h.Dir)
	}
	return nil
}

func copyFile(from, to string) error {
	data, err := os.ReadFile(from)
	if err != nil {
		return err
	}
	return disk.Replace(disk.OS, to, func(w io.Writer) error {
		_, err := w.Write(data)
		return err
	})
}
