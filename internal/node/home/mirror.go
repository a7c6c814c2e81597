package home

import (
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"ferrowmere.coop/tallyline/internal/platform/keyfile"
	"ferrowmere.coop/tallyline/protocol"
)

// HasKey reports whether the folder has a node's key. A mirror's has none, and nor has an auditor's copy.
func (h *Home) HasKey() bool {
	_, err := os.Stat(h.keyFile())
	return !errors.Is(err, fs.ErrNotExist)
}

// OpenMirror opens a mirror's folder, or makes one of a new folder or an auditor's copy. Its key is in mirror.key, and
// only says who is calling: no committee has it.
func OpenMirror(dir string, roster *protocol.Roster) (*Home, error) {
	h, keyFile := At(dir), filepath.Join(dir, "mirror.key")
	if h.HasKey() {
		return nil, protocol.Errorf("file_exists", "%s has a node's secret key; choose a new folder", dir)
	}
	if err := h.checkLedger(roster.Ledger); err != nil {
		return nil, err
	}
	charter, err := json.MarshalIndent(roster.Charter, "", "  ")
	if err == nil {
		err = h.placeCharter(charter)
	}
	if err != nil {
		return nil, err
	}
	if h.Key, err = keyfile.Read(keyFile, keyfile.Mirror); errors.Is(err, fs.ErrNotExist) {
		_, h.Key, _ = ed25519.GenerateKey(nil) // crypto/rand does not fail
		err = keyfile.Write(keyFile, keyfile.Mirror, h.Key)
	}
	return h, err
}

// RestoreTo gives this folder's charter to a node that still has its key and configuration, and has lost its data.
func (h *Home) RestoreTo(dir string) (*Home, error) {
	charter, err := h.charterFor(At(dir))
	if err != nil {
		return nil, err
	} else if !At(dir).HasKey() {
		return nil, protocol.Errorf("bad_key_file", "neither %s nor %s has a node's key; first restore that node's own backup, however old, or put its node.key and config.json in %[2]s", h.Dir, dir)
	}
	target, err := Open(dir)
	if err == nil {
		err = target.placeKey()
	}
	if err != nil {
		return nil, err
	}
	return target, target.placeCharter(charter)
}
