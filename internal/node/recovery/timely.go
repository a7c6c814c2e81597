package recovery

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"path/filepath"
	"slices"
	"strconv"
	"sync"

	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/internal/store"
	"ferrowmere.coop/tallyline/protocol"
)

// A handover that names a node's order does not show that the node is new to its epoch: the order may have been used, and
// the node may have voted there and lost every trace of that. So a node whose archive is not intact must also have been in
// time. Since it got its present disk, it must have heard that the recovery was still under way, from nodes that could
// complete a nomination under its order:
//
//   - 2f+1 with intact archives. Then f+1 honest nodes had not voted in the next epoch, so it had decided nothing.
//   - If the order accepts a loss, all that it names. The stewards have given up whatever none of those has.
//
// Each answer comes over a link that this process has made, so no disk can bring back an old one.

// topicUnderway asks about an epoch. A node answers only while it is recovering from that one, and knows no
// handover that ends it. The answer is 1 if its archive is intact, and otherwise 0.
const topicUnderway peer.Topic = "recovery/underway"

// timelyPath is the file that says that the node was in time for an epoch's recovery. It lets the node crash meanwhile.
func timelyPath(h *home.Home, epoch uint32) string {
	return filepath.Join(h.RecoveryDir(), strconv.Itoa(int(epoch))+".timely")
}

func wasInTime(h *home.Home, epoch uint32) bool {
	_, err := disk.OS.Stat(timelyPath(h, epoch))
	return err == nil
}

// doubtTimely removes that file if it may have come back with the disk, as the node is given its next order. It has not if
// the operator only repeats the step while the node runs. But a stopped node may be a snapshot from during the recovery.
func doubtTimely(h *home.Home, ledger protocol.Hash, earlier *Order, next *Order) error {
	if !wasInTime(h, next.Epoch()) || earlier != nil && !next.Restored {
		return nil
	}
	if earlier != nil && earlier.Restored && earlier.ID(ledger) == next.ID(ledger) && store.IsOpen(h.StoreDir()) {
		return nil
	}
	return errors.Join(disk.OS.RemoveAll(timelyPath(h, next.Epoch())), disk.SyncFolder(disk.OS, h.RecoveryDir()))
}

func (r *Recovery) answerUnderway(_ context.Context, _ peer.ID, request []byte) ([]byte, error) {
	intact := r.Intact() // First, since a handover that accepts a loss can change it.
	if len(request) != 4 || binary.BigEndian.Uint32(request) != r.order.Epoch() || !r.Underway() {
		return nil, errors.New("this node is not recovering from that epoch")
	} else if intact {
		return []byte{1}, nil
	}
	return []byte{0}, nil
}

// checkInTime closes r.inTime once the node is known to be in time. It gives up when ctx ends.
func (r *Recovery) checkInTime(ctx context.Context) error {
	if !wasInTime(r.host.Home, r.order.Epoch()) {
		if !r.hearUnderway(ctx) {
			return nil
		}
		if err := disk.Replace(disk.OS, timelyPath(r.host.Home, r.order.Epoch()), func(io.Writer) error { return nil }); err != nil {
			return err
		}
		r.host.Log.Info("this node is in time for the recovery")
	}
	close(r.inTime)
	return nil
}

// hearUnderway reports whether enough nodes said that the recovery is under way, before ctx ended.
func (r *Recovery) hearUnderway(ctx context.Context) bool {
	for r.host.Roster().Epoch() < r.order.Epoch() {
		if throttle.Sleep(ctx, retryEvery) != nil {
			return false
		}
	}
	committee, named := r.host.Roster().CommitteeOf(r.order.Epoch()), r.order.Action.Archives
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	heard := make(chan string, len(committee.Nodes))
	for place, node := range committee.Nodes {
		if len(named) > 0 && !slices.Contains(named, place) {
			continue
		}
		asking.Go(func() {
			for range throttle.Every(ctx, askEvery) {
				if intact, err := r.askUnderway(ctx, node); err == nil && (intact || len(named) > 0) {
					heard <- node.Name
					return
				}
			}
		})
	}
	for range max(len(named), committee.Quorum()) {
		select {
		case name := <-heard:
			r.host.Log.Info("a node that counts is recovering too", "name", name)
		case <-ctx.Done():
			return false
		}
	}
	return true
}

func (r *Recovery) askUnderway(ctx context.Context, node protocol.Node) (intact bool, err error) {
	if peer.ID(node.Key) == r.host.Mesh.Self() {
		return r.Intact(), nil
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	answer, err := r.host.Mesh.Call(ctx, peer.ID(node.Key), topicUnderway, binary.BigEndian.AppendUint32(nil, r.order.Epoch()))
	return slices.Equal(answer, []byte{1}), err
}
