package home

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/internal/platform/keyfile"
	"ferrowmere.coop/tallyline/protocol"
)

// CopyTo gives another folder this node's key, configuration, card and charter. The folder must be
// new, or an earlier copy that has never been run. Nothing is written unless all of it can be read.
// An earlier copy keeps its settings until CopySettingsTo, since its archive may yet refuse this node's.
func (h *Home) CopyTo(dir string) (*Home, error) {
	target := &Home{Dir: dir, Config: h.Config, Key: h.Key}
	charter, err := h.charterFor(target)
	if err != nil {
		return nil, err
	}
	if _, err := h.readCard(); err != nil {
		return nil, err
	}
	if err := target.placeKey(); err != nil {
		return nil, err
	}
	err = target.placeCharter(charter)
	if _, missing := os.Stat(target.configFile()); err == nil && missing != nil {
		err = h.CopySettingsTo(target)
	}
	return target, err
}

// CopySettingsTo replaces the configuration and the card in a folder that CopyTo has returned.
func (h *Home) CopySettingsTo(target *Home) error {
	card, err := h.readCard()
	if err == nil && card != nil {
		err = WriteJSON(target.CardFile(), card)
	}
	if err != nil {
		return err
	}
	return WriteJSON(target.configFile(), h.Config)
}

// readCard returns nil if there is no card, since a node runs without one.
func (h *Home) readCard() (*protocol.Node, error) {
	var card protocol.Node
	err := ReadJSON(h.CardFile(), &card)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err == nil && (card.Key != h.PublicKey() || card.BoxKey != h.BoxSecret().Public()) {
		err = protocol.Errorf("bad_config", "%s does not have this node's keys", h.CardFile())
	}
	if err != nil {
		return nil, fmt.Errorf("%w; mend that file, or remove it", err)
	}
	return &card, nil
}

// CopyPublicTo gives another folder only the charter. The folder must not have a node's key.
func (h *Home) CopyPublicTo(dir string) (*Home, error) {
	target := At(dir)
	if _, err := os.Stat(target.keyFile()); err == nil {
		return nil, protocol.Errorf("file_exists", "%s has a node's secret key; choose a new folder", dir)
	}
	charter, err := h.charterFor(target)
	if err != nil {
		return nil, err
	}
	return target, target.placeCharter(charter)
}

// charterFor returns the text of the charter, unless it is damaged or the other folder is another ledger's.
func (h *Home) charterFor(target *Home) ([]byte, error) {
	text, err := os.ReadFile(h.CharterFile())
	if err != nil {
		return nil, err
	}
	ours, err := protocol.ParseCharter(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", h.CharterFile(), err)
	}
	return text, target.checkLedger(ours.Ledger)
}

func (h *Home) checkLedger(ledger protocol.Hash) error {
	if own, err := h.Roster(); err == nil && own.Ledger != ledger {
		return protocol.Errorf("file_exists", "%s has another ledger's charter; choose a new folder", h.Dir)
	}
	return nil
}

func (h *Home) placeCharter(text []byte) error {
	if err := disk.MakeFolder(disk.OS, h.DataDir()); err != nil {
		return err
	}
	return disk.Replace(disk.OS, h.CharterFile(), func(w io.Writer) error {
		_, err := w.Write(text)
		return err
	})
}

// placeKey writes the key into the folder, unless the folder is another node's or is in service.
func (h *Home) placeKey() error {
	key, err := keyfile.Read(h.keyFile(), keyfile.Node)
	hasKey := err == nil
	if !hasKey && !errors.Is(err, fs.ErrNotExist) {
		return err
	} else if hasKey && !key.Equal(h.Key) {
		return protocol.Errorf("file_exists", "%s belongs to another node; choose a new folder", h.Dir)
	}
	if _, err := os.Stat(h.EngineDir()); err == nil {
		return protocol.Errorf("file_exists", "a node has run in %s, so nothing is copied over it; choose a new folder", h.Dir)
	}
	// Whatever init left here, the node that is copied may have voted.
	if err := h.IfNew(func() error { return nil }); err != nil || hasKey {
		return err
	}
	return keyfile.Write(h.keyFile(), keyfile.Node, h.Key)
}
