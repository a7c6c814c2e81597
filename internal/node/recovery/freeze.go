package recovery

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ferrowmere.coop/tallyline/internal/consensus"
	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/protocol"
)

var (
	freezeFormat   = disk.Format{Magic: "TLYfreez", Version: 1}
	restoredFormat = disk.Format{Magic: "TLYputbk", Version: 1}
	orderFormat    = disk.Format{Magic: "TLYrecov", Version: 1}
)

func freezePath(h *home.Home) string   { return filepath.Join(h.RecoveryDir(), "freeze") }
func restoredPath(h *home.Home) string { return filepath.Join(h.RecoveryDir(), "restored") }

// Freeze keeps a node, running or not, out of consensus until a recovery has ended an epoch, or a later one.
func Freeze(h *home.Home, epoch uint32) error {
	return write(h, freezeFormat, freezePath(h), binary.BigEndian.AppendUint32(nil, epoch))
}

// Thaw undoes Freeze, unless the node is bound by an order to end the roster's epoch.
func Thaw(h *home.Home, roster *protocol.Roster) (bound bool, err error) {
	pledged, err := readPledge(h)
	if bound = pledged != nil && pledged.epoch >= roster.Epoch(); bound || err != nil {
		return bound, err
	}
	return false, remove(h, freezePath(h))
}

// recoveredSince reports whether a recovery has ended an epoch, or a later one.
func recoveredSince(roster *protocol.Roster, epoch uint32) bool {
	return slices.ContainsFunc(roster.HandoversSince(epoch), func(h protocol.Confirmation) bool { return h.Result.Command != protocol.ShortHash{} })
}

// topicFreeze asks any node, even one with no seat yet, for the epoch in which its operator has frozen it.
const topicFreeze peer.Topic = "frozen/epoch"

// freezePatience is how long a node has to answer that. The order's sender is waiting.
const freezePatience = answerPatience - time.Second

// answerFreeze lets a handover that may hide a loss be finished. So a node with no seat no longer vouches for its
// archive, and the next recovery must accept that loss.
func (r *Recovery) answerFreeze(context.Context, peer.ID, []byte) ([]byte, error) {
	epoch := r.frozenIn.Load()
	if epoch == nil {
		return nil, errors.New("it is not frozen")
	} else if r.host.Roster().Committee().Index(r.host.Home.PublicKey()) < 0 {
		if err := r.host.Store.UnmarkIntact(); err != nil {
			return nil, err
		}
	}
	return binary.BigEndian.AppendUint32(nil, *epoch), nil
}

// countFrozen counts the nodes that say that they will confirm nothing until this epoch, or a later one, has been recovered.
func (s *sitting) countFrozen(nodes []protocol.Node) int {
	ctx, cancel := context.WithTimeout(context.Background(), freezePatience)
	defer cancel()
	var frozen atomic.Int64
	var asking sync.WaitGroup
	for _, node := range nodes {
		asking.Go(func() {
			address := cmp.Or(s.host.Home.Config.Dial[node.Peer], node.Peer)
			reply, err := s.host.Mesh.CallAt(ctx, peer.ID(node.Key), address, topicFreeze, []byte{0})
			if err == nil && len(reply) == 4 && binary.BigEndian.Uint32(reply) >= s.roster.Epoch() {
				frozen.Add(1)
			}
		})
	}
	asking.Wait()
	return int(frozen.Load())
}

// WatchForFreeze notices when the operator freezes or thaws the node.
func (r *Recovery) WatchForFreeze(ctx context.Context) error {
	for throttle.Sleep(ctx, watchEvery) == nil {
		if err := r.readFreeze(); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (r *Recovery) readFreeze() error {
	epoch, err := frozenIn(r.host.Home)
	if err == nil {
		r.frozenIn.Store(epoch)
	}
	return err
}

// frozenIn returns the epoch that Freeze was given, or nil.
func frozenIn(h *home.Home) (*uint32, error) {
	data, err := freezeFormat.ReadFile(disk.OS, freezePath(h))
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, disk.ErrDamaged) { // Only a pledge is needed for safety.
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return new(binary.BigEndian.Uint32(data)), nil
}

// FreezeHolds reports whether a node's operator has frozen it, and no recovery has come since.
func FreezeHolds(h *home.Home, roster *protocol.Roster) (bool, error) {
	epoch, err := frozenIn(h)
	return epoch != nil && !recoveredSince(roster, *epoch), err
}

// Restored tells a stopped node that its disk has been put back to an earlier state. From its next start it counts as
// an empty one does: it sits out the blocks in flight, and its archive is not intact until it has voted again.
func Restored(h *home.Home) error { return write(h, restoredFormat, restoredPath(h), nil) }

// heedRestored carries out what Restored has noted.
func (r *Recovery) heedRestored() error {
	path := restoredPath(r.host.Home)
	if _, err := disk.OS.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := r.distrust(); err != nil {
		return err
	}
	return remove(r.host.Home, path)
}

// distrust gives up all on the disk that vouches for the node. What binds it stays.
func (r *Recovery) distrust() error {
	err := errors.Join(consensus.Distrust(r.host.Home.EngineDir(), r.host.Mesh.Self()), r.host.Store.UnmarkIntact())
	if pledged := r.pledge.Load(); pledged != nil {
		err = errors.Join(err, r.savePledge(pledge{epoch: pledged.epoch, endorsed: pledged.endorsed, signed: pledged.signed}))
	}
	return err
}

// convertOrders takes over the orders to recover that release 1 left in the folder. A node that had one had promised
// to confirm nothing more in that epoch, which is now a pledge.
func (r *Recovery) convertOrders() error {
	h := r.host.Home
	orders := disk.Series{FS: disk.OS, Folder: h.RecoveryDir(), Suffix: ".order"}
	epochs, err := orders.Heights()
	if errors.Is(err, fs.ErrNotExist) || err == nil && len(epochs) == 0 {
		return nil
	} else if err != nil {
		return err
	}
	epoch := slices.Max(epochs)
	data, err := orderFormat.ReadFile(disk.OS, orders.Path(epoch))
	if err != nil && !errors.Is(err, disk.ErrDamaged) {
		return err
	}
	// Its first byte says that the disk was put back. If that recovery had got as far as its engine, the node may have
	// signed a handover that it has no record of.
	_, noEngine := disk.OS.Stat(filepath.Join(h.RecoveryDir(), "engine"))
	if err != nil || data[0] == 1 || noEngine == nil && epoch >= uint64(r.host.Roster().Epoch()) {
		if err := r.distrust(); err != nil {
			return err
		}
	}
	err = r.savePledge(pledge{epoch: uint32(epoch)})
	for _, epoch := range epochs {
		if err == nil {
			err = remove(h, orders.Path(epoch))
		}
	}
	if err != nil {
		return err
	}
	return sweep(h, "engine", ".offer")
}
