// Package home is a node's folder: its key, its configuration, the charter,
// and the data that it can always fetch again from its peers.
//
//	node.key      the one secret, from which all the node's keys derive
//	config.json   where it listens
//	card.json     its name, public keys and addresses
//	charter.json  the ledger's founding charter
//	peers.json    the committee that it last took part in
//	proxies.pem   the certificate that it shows to its proxies, if it has any
//	data/         everything else
package home

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"

	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/internal/platform/keyfile"
	"ferrowmere.coop/tallyline/protocol"
)

// KeyHeader names the node in the replies of its admin port.
const KeyHeader = "Tallyline-Node"

// Config is what an operator may set. The rest is in the charter.
type Config struct {
	Listen Listen `json:"listen"`
	// WebCertificate is for Listen.Web.
	WebCertificate WebCertificate `json:"web_certificate,omitzero"`
	// TrustedProxies may call Listen.Proxy, and are believed about who their callers are. A proxy takes handshakes off the
	// node (journal/proxies.md). There is none by default, since it is one more machine to keep. Add some if the node is short of CPU.
	TrustedProxies []Network `json:"trusted_proxies,omitempty"`
	// Dial maps a peer's address in the charter to the one to use instead,
	// such as a private network's or a tunnel's.
	// It is empty since the charter's addresses usually serve. Set it if this node cannot reach
	// one.
	Dial map[string]string `json:"dial,omitempty"`
	// Seeds are present nodes to ask for the handovers, by key and peer
	// address. A new node needs them once the charter's own
	// nodes have all left or moved.
	// It is empty since the charter and peers.json usually name enough nodes, and a seed goes stale
	// (journal/bugs/126-wiped-node-knows-nobody.md, journal/bugs/109-status-says-two-to-spare.md).
	Seeds map[protocol.PublicKey]string `json:"seeds,omitempty"`
	// Mirrors may fetch the archive, by key and address. With one, losing every node's disk costs about a second of blocks
	// (journal/mirrors.md). It is empty since a mirror sees every payment. Name each one that the stewards have approved.
	Mirrors map[protocol.PublicKey]string `json:"mirrors,omitempty"`
}

// Listen is where a node listens, each as host:port.
type Listen struct {
	API   string `json:"api"`             // devices, over TLS pinned to the node's key
	Web   string `json:"web,omitempty"`   // browsers
	Proxy string `json:"proxy,omitempty"` // the operator's proxies, which browsers call instead
	Peer  string `json:"peer"`            // the other nodes
	Admin string `json:"admin"`           // health, metrics and profiles; keep it private
}

// CannotListen is the error of an address that is taken, or not this machine's.
const CannotListen protocol.Code = "cannot_listen"

// A Home is an opened folder.
type Home struct {
	Dir    string
	Config Config
	// Key signs outcomes and answers, and is the node's identity in TLS.
	Key ed25519.PrivateKey
}

// Init makes a folder with a new key, or finishes one that an earlier call left with no card. It never replaces a key.
func Init(dir string, config Config) (*Home, error) {
	dir, err := filepath.Abs(dir)
	if err == nil {
		err = keyfile.MakeFolder(dir)
	}
	if err != nil {
		return nil, err
	}
	lock := flock.New(dir, flock.SetFlag(os.O_RDONLY)) // Two runs at once could leave one's key with the other's flag.
	if err := lock.Lock(); err != nil {
		return nil, err
	}
	defer lock.Unlock()
	h := &Home{Dir: dir, Config: config}
	if !h.HasKey() {
		err = h.makeKey()
	} else if h.Key, err = keyfile.Read(h.keyFile(), keyfile.Node); err != nil || !h.isUnfinished() {
		err = keyfile.Exists(h.keyFile())
	}
	if err != nil {
		return nil, err
	}
	return h, h.SaveConfig()
}

// makeKey writes the flag first, since nothing else tells a new key from one that has voted and been copied in.
func (h *Home) makeKey() error {
	_, h.Key, _ = ed25519.GenerateKey(nil) // crypto/rand does not fail
	if err := disk.MakeFolder(disk.OS, h.DataDir()); err != nil {
		return err
	} else if err := WriteJSON(h.newFlag(), h.newWords()); err != nil {
		return err
	}
	return keyfile.Write(h.keyFile(), keyfile.Node, h.Key)
}

// isUnfinished reports whether the key was made here, and has no card, has joined no ledger and has never run.
func (h *Home) isUnfinished() bool {
	flag, _ := os.ReadFile(h.newFlag()) // One that cannot be read vouches for nothing.
	_, card := os.Lstat(h.CardFile())
	_, charter := os.Lstat(h.CharterFile())
	return bytes.Contains(flag, []byte(h.newWords())) && errors.Is(card, fs.ErrNotExist) && errors.Is(charter, fs.ErrNotExist)
}

func (h *Home) newWords() string { return h.PublicKey().String() + " has never voted" }

// IfNew calls first unless the node has run before. An empty data folder is not
// a new node: its former self may have voted.
func (h *Home) IfNew(first func() error) error {
	text, err := os.ReadFile(h.newFlag())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	// It says nothing of another key that has been copied in since.
	if bytes.Contains(text, []byte(h.newWords())) {
		if err := first(); err != nil {
			return err
		}
	}
	return errors.Join(os.Remove(h.newFlag()), disk.SyncFolder(disk.OS, h.DataDir()))
}

// Open reads a folder's key and configuration.
func Open(dir string) (*Home, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	h := &Home{Dir: dir}
	if h.Key, err = keyfile.Read(h.keyFile(), keyfile.Node); err != nil {
		return nil, fmt.Errorf("%s is not a node's folder (`tallyline-node init` makes one): %w", dir, err)
	}
	return h, ReadJSON(h.configFile(), &h.Config)
}

// At names the files of a folder that need have no key or configuration, such as an auditor's copy.
func At(dir string) *Home { return &Home{Dir: dir} }

func (h *Home) newFlag() string    { return filepath.Join(h.DataDir(), "new") }
func (h *Home) keyFile() string    { return filepath.Join(h.Dir, "node.key") }
func (h *Home) configFile() string { return filepath.Join(h.Dir, "config.json") }

// CharterFile is where the charter belongs.
func (h *Home) CharterFile() string { return filepath.Join(h.Dir, "charter.json") }

// CardFile has the node's name, public keys and addresses, as its operator first gave them.
func (h *Home) CardFile() string { return filepath.Join(h.Dir, "card.json") }

// PeersFile names the committee that the node last took part in. It is not kept with
// the data, since a node that is wiped needs somebody to ask for the handovers.
func (h *Home) PeersFile() string { return filepath.Join(h.Dir, "peers.json") }

// ACMEDir holds the web certificates that an authority has issued. It rations
// them, so they are not kept with the data, which may be wiped.
func (h *Home) ACMEDir() string { return filepath.Join(h.Dir, "acme") }

// DataDir holds all that the node writes while it runs.
func (h *Home) DataDir() string { return filepath.Join(h.Dir, "data") }

// StoreDir holds the archive, the checkpoints and the history index.
func (h *Home) StoreDir() string { return filepath.Join(h.DataDir(), "store") }

// EngineDir holds the consensus engine's recent blocks and its last vote.
func (h *Home) EngineDir() string { return filepath.Join(h.DataDir(), "engine") }

// RecoveryDir holds what the node must remember while it is stopped for a recovery.
func (h *Home) RecoveryDir() string { return filepath.Join(h.DataDir(), "recovery") }

// HandoversFile holds the handovers that the node has learnt of.
func (h *Home) HandoversFile() string { return filepath.Join(h.DataDir(), "handovers") }

// SaveConfig writes Config.
func (h *Home) SaveConfig() error { return WriteJSON(h.configFile(), h.Config) }

// Roster reads and checks the charter.
func (h *Home) Roster() (*protocol.Roster, error) {
	text, err := os.ReadFile(h.CharterFile())
	if err != nil {
		return nil, fmt.Errorf("give the node the stewards' charter with `tallyline-node join`: %w", err)
	}
	return protocol.ParseCharter(text)
}

// PublicKey is the node's name in a committee.
func (h *Home) PublicKey() protocol.PublicKey { return protocol.PublicKeyOf(h.Key) }

// BoxSecret opens what a committee wraps for this node.
func (h *Home) BoxSecret() protocol.BoxSecret {
	return sha256.Sum256(append([]byte("tallyline box key/"), h.Key.Seed()...))
}

// Card returns the public keys by which a committee names this node. The
// caller adds the addresses at which others reach it.
func (h *Home) Card(name string) protocol.Node {
	return protocol.Node{Name: name, Key: h.PublicKey(), BoxKey: h.BoxSecret().Public()}
}

// ReadJSON reads a file that people may have edited, so a mistyped key is an error.
func ReadJSON(path string, v any) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(v); err != nil {
		return protocol.Errorf("bad_config", "%s: %v", path, err)
	}
	return nil
}

// WriteJSON durably replaces a public file with v, indented for people to read.
func WriteJSON(path string, v any) error {
	text, err := json.MarshalIndent(v, "", "  ")
	if err != nil {
		return err
	}
	return disk.Replace(disk.OS, path, func(w io.Writer) error {
		_, err := w.Write(append(text, '\n'))
		return err
	})
}
