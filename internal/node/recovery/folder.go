package recovery

import (
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"ferrowmere.coop/tallyline/internal/node/catchup"
	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/protocol"
)

var (
	pledgeFormat   = disk.Format{Magic: "TLYpledg", Version: 1}
	rollbackFormat = disk.Format{Magic: "TLYrollb", Version: 1}
	historyFormat  = disk.Format{Magic: "TLYtail", Version: 1}
)

const historySuffix, tailSuffix = ".blocks", ".tail"

func pledgePath(h *home.Home) string   { return filepath.Join(h.RecoveryDir(), "pledge") }
func rollbackPath(h *home.Home) string { return filepath.Join(h.RecoveryDir(), "rollback") }

// historyPath has the blocks that lead from the archive to a handover which the node has endorsed or signed.
func historyPath(h *home.Home, last protocol.Hash) string {
	return filepath.Join(h.RecoveryDir(), last.ShortHash().String()+historySuffix)
}

// tailPath has those that lead to the end of a peer's archive. It lasts for one sitting.
func tailPath(h *home.Home, last protocol.Hash) string {
	return filepath.Join(h.RecoveryDir(), last.ShortHash().String()+tailSuffix)
}

func write(h *home.Home, format disk.Format, path string, data []byte) error {
	if err := disk.MakeFolder(disk.OS, h.RecoveryDir()); err != nil {
		return err
	}
	return format.WriteFile(disk.OS, path, data)
}

// remove durably deletes a file, if it is there.
func remove(h *home.Home, path string) error {
	if err := disk.OS.Remove(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return disk.SyncFolder(disk.OS, h.RecoveryDir())
}

// sweep deletes whatever in the folder has one of some words in its name.
func sweep(h *home.Home, words ...string) error {
	names, err := disk.OS.List(h.RecoveryDir())
	for _, name := range names {
		if slices.ContainsFunc(words, func(word string) bool { return strings.Contains(name, word) }) {
			err = errors.Join(err, disk.OS.RemoveAll(filepath.Join(h.RecoveryDir(), name)))
		}
	}
	return err
}

// A pledge is all that a node has done towards ending one epoch. A node that has one stays frozen until that epoch is over.
type pledge struct {
	epoch uint32
	// named has the ids of the orders that named a ticket of this node's.
	named []protocol.ShortHash
	// endorsed is the last motion that it endorsed, and signed the last whose handover it signed. Either may be nil.
	endorsed, signed *protocol.Motion
}

// maxNamed is far more orders than stewards sign for one recovery. The oldest are forgotten.
const maxNamed = 256

func (p *pledge) walk(c *codec.Codec) {
	codec.Number(c, &p.epoch)
	codec.List(c, &p.named, maxNamed, func(id *protocol.ShortHash, c *codec.Codec) { c.Fixed(id[:]) })
	codec.Optional(c, &p.endorsed, (*protocol.Motion).Walk)
	codec.Optional(c, &p.signed, (*protocol.Motion).Walk)
}

// promised returns the order below which the node signs nothing, or nil.
func (p *pledge) promised() *protocol.Order {
	if m := higher(p.endorsed, p.signed); m != nil {
		return &m.Order
	}
	return nil
}

// higher returns whichever of two motions has the higher rank, or the first. Either may be nil.
func higher(m, n *protocol.Motion) *protocol.Motion {
	if m == nil || n != nil && n.Order.CompareRank(&m.Order) > 0 {
		return n
	}
	return m
}

// pledgeFor returns a copy of the node's pledge for an epoch, which is empty if it has made none.
func (r *Recovery) pledgeFor(epoch uint32) pledge {
	if p := r.pledge.Load(); p != nil && p.epoch == epoch {
		return *p
	}
	return pledge{epoch: epoch}
}

func (r *Recovery) savePledge(p pledge) error {
	err := write(r.host.Home, pledgeFormat, pledgePath(r.host.Home), codec.Append(nil, p.walk))
	if err == nil {
		r.pledge.Store(&p)
	}
	return err
}

func readPledge(h *home.Home) (*pledge, error) {
	data, err := pledgeFormat.ReadFile(disk.OS, pledgePath(h))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	p := new(pledge)
	return p, codec.Decode(data, p.walk)
}

// loadPledge treats a damaged pledge as a lost disk: the node no longer knows what it has signed.
func (r *Recovery) loadPledge() error {
	p, err := readPledge(r.host.Home)
	if !errors.Is(err, disk.ErrDamaged) {
		r.pledge.Store(p)
		return err
	}
	r.host.Log.Warn("the record of a recovery is damaged, so this node's archive no longer counts as intact", "error", err)
	if err := r.distrust(); err != nil {
		return err
	}
	return remove(r.host.Home, pledgePath(r.host.Home))
}

// dropPledge clears away a recovery that is over. The proof of a rollback stays: only an accepted loss voids that.
func (r *Recovery) dropPledge() error {
	r.pledge.Store(nil)
	return errors.Join(sweep(r.host.Home, historySuffix, tailSuffix), remove(r.host.Home, pledgePath(r.host.Home)))
}

// saveProof keeps a certificate that contradicts the node's archive.
func saveProof(h *home.Home, proof *protocol.Certificate) error {
	return write(h, rollbackFormat, rollbackPath(h), proof.Encode())
}

// loadProof returns that certificate, or nil.
func loadProof(h *home.Home) (*protocol.Certificate, error) {
	data, err := rollbackFormat.ReadFile(disk.OS, rollbackPath(h))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return protocol.DecodeCertificate(data)
}

// saveBlocks writes the encoded blocks that produce passes to keep, each after its length. It writes no file if produce fails.
func saveBlocks(path string, produce func(keep func([]byte) error) error) error {
	return historyFormat.Save(disk.OS, path, func(w io.Writer) error {
		return produce(func(raw []byte) error {
			_, err := w.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(raw))), raw...))
			return err
		})
	})
}

// readBlocks shows visit the saved blocks above a height, one at a time.
func readBlocks(path string, above uint64, visit func(*protocol.Block) error) error {
	return historyFormat.Load(disk.OS, path, func(r io.Reader) error {
		for {
			var size uint32
			if err := binary.Read(r, binary.BigEndian, &size); err == io.EOF {
				return nil
			} else if err != nil {
				return err
			}
			raw := make([]byte, size) // The file's checksum vouches for it.
			if _, err := io.ReadFull(r, raw); err != nil {
				return err
			}
			block, err := protocol.DecodeBlock(raw)
			if err == nil && block.Height > above {
				err = visit(block)
			}
			if err != nil {
				return err
			}
		}
	})
}

// hasHistory reports whether the node has kept the blocks that lead from the end of its archive to an outcome, as it
// has if it endorsed them. Otherwise it must fetch them from those that did.
func hasHistory(h *home.Home, ledger protocol.Hash, from catchup.Point, last protocol.Hash) bool {
	previous := from.Outcome
	err := readBlocks(historyPath(h, last), from.Height, func(block *protocol.Block) error {
		previous = block.OutcomeHash(ledger, previous)
		return nil
	})
	return err == nil && previous == last
}
