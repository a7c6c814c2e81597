package recovery

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"ferrowmere.coop/tallyline/internal/node/catchup"
	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/internal/store"
	"ferrowmere.coop/tallyline/protocol"
)

var (
	orderFormat    = disk.Format{Magic: "TLYrecov", Version: 1}
	rollbackFormat = disk.Format{Magic: "TLYrollb", Version: 1}
	historyFormat  = disk.Format{Magic: "TLYtail", Version: 1}
)

// ErrHandoverLost is the one disaster that no recovery mends.
var ErrHandoverLost = errors.New("all the nodes were put back to before a change of committee, and the ledger cannot go on: see \"If a handover is lost\" in the runbook")

// An Order is the stewards' order to recover, as an operator gave it to a node.
type Order struct {
	*protocol.Order
	// Restored is the operator's word that the node's disk has been put back to an earlier
	// state, which the node cannot tell by itself.
	Restored bool
}

// Epoch is the one that the order ends.
func (o *Order) Epoch() uint32 { return o.Action.Committee.Epoch - 1 }

// isDisowned reports whether a roster shows that the stewards of the order's epoch have not signed it. If the roster
// ends before that epoch, the signers may be stewards who are yet to come, unless they are ones who have gone.
func (o *Order) isDisowned(roster *protocol.Roster) bool {
	if roster.Epoch() >= o.Epoch() {
		return !roster.CommitteeOf(o.Epoch()).Authorize(o.Order)
	}
	for epoch := range roster.Epoch() {
		if roster.CommitteeOf(epoch).Authorize(o.Order) {
			return !roster.Committee().Authorize(o.Order)
		}
	}
	return false
}

const orderSuffix, rollbackFile = ".order", "rollback"

// orders has a file for each epoch, so that a node which is finishing one recovery cannot
// clear away the order that its operator is giving it for the next.
func orders(h *home.Home) disk.Series {
	return disk.Series{FS: disk.OS, Folder: h.RecoveryDir(), Suffix: orderSuffix}
}

func historyPath(h *home.Home, last protocol.Hash) string {
	return filepath.Join(h.RecoveryDir(), last.ShortHash().String()+".blocks")
}

// Begin gives a node, running or not, the stewards' order. There is no way back: the node takes no
// more part in the epoch that the order ends. It can be repeated, with this order or another.
// The roster should be the newest that can be had, since it says who the stewards are.
func Begin(h *home.Home, roster *protocol.Roster, order *protocol.Order, restored bool) error {
	if err := order.Check(roster.Ledger); err != nil {
		return err
	}
	if later, err := catchup.Follow(roster, [][]byte{order.Action.Handover}); err == nil {
		roster = later
	}
	switch a := order.Action; {
	case a.Kind != protocol.Recover || a.Committee.Epoch == 0:
		return protocol.Errorf(protocol.NotAllowed, "this is not an order to recover; the stewards draft one with `tallyline committee recover`")
	case restored && roster.Outlived(order) && roster.CommitteeOf(a.Committee.Epoch-1).Authorize(order):
		// It can start nothing, whomever it names. But the node must learn that its disk is old.
	case !roster.Committee().Authorize(order) && roster.Epoch() < a.Committee.Epoch-1:
		return protocol.Errorf(protocol.NotAllowed, "the node knows the stewards only up to epoch %d, so it cannot check an order that ends epoch %d; "+
			"start the other nodes, and this one too unless its disk was put back, and then give it the order again", roster.Epoch(), a.Committee.Epoch-1)
	case !roster.Committee().Authorize(order):
		return protocol.Errorf(protocol.NotAllowed, "too few of the stewards of epoch %d have signed the order; pass it on for `tallyline order sign`, "+
			"or if the stewards have changed since, start a node that knows it", roster.Epoch())
	case a.Committee.Index(h.PublicKey()) < 0:
		return protocol.Errorf(protocol.NotAllowed, "the order does not name the node in %s", h.Dir)
	}
	ctx, cancel := context.WithTimeout(context.Background(), lockPatience)
	defer cancel()
	return withOrdersLocked(ctx, h, func() error {
		// No disk is put back under a running node, so there a used order is only a repeat.
		if again, err := HasUsed(h, roster.Ledger, order); err != nil || again && store.IsOpen(h.StoreDir()) {
			return err
		}
		return saveOrder(h, roster.Ledger, order, restored)
	})
}

// withOrdersLocked keeps an order from being written while the node deletes it and notes it as used. It would be
// left on the disk, where it looks like one that was given to a snapshot.
func withOrdersLocked(ctx context.Context, h *home.Home, do func() error) error {
	if err := disk.MakeFolder(disk.OS, h.RecoveryDir()); err != nil {
		return err
	}
	lock, err := awaitLock(ctx, h.RecoveryDir()+".lock")
	if err != nil {
		return err
	}
	return errors.Join(do(), lock.Close())
}

func awaitLock(ctx context.Context, path string) (io.Closer, error) {
	for {
		if lock, err := disk.OS.Lock(path); err == nil || errors.As(err, new(*fs.PathError)) {
			return lock, err
		}
		if err := throttle.Sleep(ctx, retryEvery); err != nil {
			return nil, fmt.Errorf("another process is busy with this node's order to recover; try again: %w", err)
		}
	}
}

func saveOrder(h *home.Home, ledger protocol.Hash, order *protocol.Order, restored bool) error {
	earlier, _ := loadOrder(h, ledger)
	if err := doubtTimely(h, ledger, earlier, &Order{order, restored}); err != nil {
		return err
	}
	if earlier != nil && earlier.Epoch() < order.Action.Committee.Epoch {
		if err := setAside(h, ledger, earlier, order, restored); err != nil {
			return err
		}
		restored = restored || earlier.Restored // A node that still has an order has not voted since it was given.
	} else if earlier != nil {
		return protocol.Errorf(protocol.BadCommittee, "the node already has an order for a later epoch; if that epoch has not begun, remove %s", orders(h).Path(uint64(earlier.Epoch())))
	}
	data := []byte{0}
	if restored {
		data[0] = 1
	}
	return orderFormat.WriteFile(disk.OS, OrderFile(h, order), append(data, protocol.Command{Order: order}.Encode(ledger)...))
}

// setAside remembers an order that another is to replace, since either may end the recovery. But if the operator
// says that the disk is old, the orders on it may have come back with it, from an earlier disaster, unless that is a repeat.
func setAside(h *home.Home, ledger protocol.Hash, earlier *Order, next *protocol.Order, restored bool) error {
	if restored && (!earlier.Restored || earlier.ID(ledger) != next.ID(ledger)) {
		return replaced(h).clear()
	}
	if earlier.ID(ledger) == next.ID(ledger) || earlier.Epoch()+1 != next.Action.Committee.Epoch {
		return nil
	}
	return replaced(h).add(earlier.ID(ledger).ShortHash())
}

// OrderFile is where Begin puts an order.
func OrderFile(h *home.Home, order *protocol.Order) string {
	return orders(h).Path(uint64(order.Action.Committee.Epoch - 1))
}

// loadOrder returns the order for the latest epoch that a node has been given, or nil.
func loadOrder(h *home.Home, ledger protocol.Hash) (*Order, error) {
	epochs, err := orders(h).Heights()
	if errors.Is(err, fs.ErrNotExist) || err == nil && len(epochs) == 0 {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	data, err := orderFormat.ReadFile(disk.OS, orders(h).Path(slices.Max(epochs)))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if errors.Is(err, disk.ErrDamaged) { // The node may have left its epoch, so it cannot go on without the order.
		return nil, fmt.Errorf("%w; give the node the order to recover again, with --restored if it had that", err)
	} else if err != nil {
		return nil, err
	}
	command, err := protocol.DecodeCommand(ledger, data[1:])
	if err != nil {
		return nil, err
	}
	return &Order{Order: command.Order, Restored: data[0] == 1}, nil
}

// end deletes the files of an epoch's finished recovery. The orders go first, since the other files are ignored
// without them. The proof of a rollback stays: only a handover that accepts the loss can void it.
func end(h *home.Home, epoch uint32) error {
	epochs, err := orders(h).Heights()
	for _, e := range epochs {
		if e <= uint64(epoch) {
			err = errors.Join(err, disk.OS.Remove(orders(h).Path(e)))
		}
	}
	if err := errors.Join(err, disk.SyncFolder(disk.OS, h.RecoveryDir())); err != nil {
		return err
	}
	names, err := disk.OS.List(h.RecoveryDir())
	for _, name := range names {
		if !strings.Contains(name, orderSuffix) && !strings.Contains(name, rollbackFile) { // Contains also spares a file that is still being written.
			err = errors.Join(err, disk.OS.RemoveAll(filepath.Join(h.RecoveryDir(), name)))
		}
	}
	return err
}

func rollbackPath(h *home.Home) string { return filepath.Join(h.RecoveryDir(), rollbackFile) }

// saveProof keeps a certificate that contradicts the node's archive.
func saveProof(h *home.Home, proof *protocol.Certificate) error {
	if err := disk.MakeFolder(disk.OS, h.RecoveryDir()); err != nil {
		return err
	}
	return rollbackFormat.WriteFile(disk.OS, rollbackPath(h), proof.Encode())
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

// draftPath is where the blocks of a node's offer lie while they are checked.
func draftPath(h *home.Home, from peer.ID) string {
	return filepath.Join(h.RecoveryDir(), hex.EncodeToString(from[:])+".offer")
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

// keepHistory keeps a draft as the blocks that lead from the node's archive to an outcome.
func keepHistory(h *home.Home, last protocol.Hash, draft string) error {
	if err := disk.OS.Rename(draft, historyPath(h, last)); err != nil {
		return err
	}
	return disk.SyncFolder(disk.OS, h.RecoveryDir())
}

// readHistory shows visit the kept blocks above a height that lead to an outcome, one at a time.
func readHistory(h *home.Home, last protocol.Hash, above uint64, visit func(*protocol.Block) error) error {
	return historyFormat.Load(disk.OS, historyPath(h, last), func(r io.Reader) error {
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
// has if it voted for them. Otherwise it must fetch them from those that did.
func hasHistory(h *home.Home, ledger protocol.Hash, from catchup.Point, last protocol.Hash) bool {
	previous := from.Outcome
	err := readHistory(h, last, from.Height, func(block *protocol.Block) error {
		previous = block.OutcomeHash(ledger, previous)
		return nil
	})
	return err == nil && previous == last
}
