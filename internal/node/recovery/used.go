package recovery

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"

	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/protocol"
)

// An orderSet is a folder with an empty file for each order, named by the id that a handover would give it.
type orderSet string

// replaced has the orders that the node was given for the recovery under way, before the one that it has now.
func replaced(h *home.Home) orderSet { return orderSet(filepath.Join(h.RecoveryDir(), "replaced")) }

// used has the orders of the recoveries that the node has been through. It outlasts the data.
func used(h *home.Home) orderSet { return orderSet(h.UsedOrdersDir()) }

func (s orderSet) add(ids ...protocol.ShortHash) error {
	err := disk.MakeFolder(disk.OS, string(s))
	for _, id := range ids {
		err = errors.Join(err, disk.Replace(disk.OS, filepath.Join(string(s), hex.EncodeToString(id[:])), func(io.Writer) error { return nil }))
	}
	return err
}

func (s orderSet) list() (ids []protocol.ShortHash, err error) {
	names, err := disk.OS.List(string(s))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, name := range names {
		if id, err := hex.DecodeString(name); err == nil && len(id) == len(protocol.ShortHash{}) {
			ids = append(ids, protocol.ShortHash(id))
		}
	}
	return ids, err
}

func (s orderSet) clear() error {
	return errors.Join(disk.OS.RemoveAll(string(s)), disk.SyncFolder(disk.OS, filepath.Dir(string(s))))
}

// HasUsed reports whether a node has been through the recovery of an order, and so may have voted in its epoch.
func HasUsed(h *home.Home, ledger protocol.Hash, order *protocol.Order) (bool, error) {
	ids, err := used(h).list()
	return slices.Contains(ids, order.ID(ledger).ShortHash()), err
}

// NoteVoting records that the node votes in a roster's newest epoch. If an order began that epoch, it has
// then been used, though this node may never have been given it.
func (r *Recovery) NoteVoting(roster *protocol.Roster) error {
	if id := roster.BeginningOrder(); id != (protocol.ShortHash{}) {
		return used(r.host.Home).add(id)
	}
	return nil
}

// readGiven notes the orders that the node has been given for this recovery, and has not used before.
func (r *Recovery) readGiven() error {
	given, err := replaced(r.host.Home).list()
	old, usedErr := used(r.host.Home).list()
	r.given = slices.DeleteFunc(append(given, r.order.ID(r.host.Roster().Ledger).ShortHash()),
		func(id protocol.ShortHash) bool { return slices.Contains(old, id) })
	return errors.Join(err, usedErr)
}

// isOwnEpoch reports whether the recovery under way began the present epoch, by any of its orders.
func (r *Recovery) isOwnEpoch() bool {
	roster := r.host.Roster()
	return roster.Epoch() == r.order.Epoch()+1 && slices.Contains(r.given, roster.BeginningOrder())
}

// dropIfRepeated drops a used order that comes while the node takes part. No disk is put back under a running
// node, so its operator has repeated the step just as the recovery ended.
func (r *Recovery) dropIfRepeated(given *Order) (bool, error) {
	if given == nil || !r.host.TakingPart() {
		return false, nil
	}
	if again, err := HasUsed(r.host.Home, r.host.Roster().Ledger, given.Order); !again {
		return false, err
	}
	return true, errors.Join(disk.OS.Remove(OrderFile(r.host.Home, given.Order)), disk.SyncFolder(disk.OS, r.host.Home.RecoveryDir()))
}

// dropIfUsed drops an order that the node has been through before, and starts it over.
// A disk that does not know of that order's handover is old, whatever the operator says.
func (r *Recovery) dropIfUsed() error {
	if again, err := HasUsed(r.host.Home, r.host.Roster().Ledger, r.order.Order); !again {
		return err
	}
	r.host.Log.Warn("the order to recover has been used before; if data has been lost since, the stewards must draft another", "order_for_epoch", r.order.Epoch()+1)
	if r.order.Restored || r.Underway() {
		if err := r.distrust(); err != nil {
			return err
		}
	}
	return cmp.Or(end(r.host.Home, r.order.Epoch()), fmt.Errorf("%w: it has dropped an order to recover that it had used", ErrStartOver))
}
