package recovery

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/protocol"
)

// A handover that names a node's order does not show that the node is new to its epoch: the order may have been used, and
// the node may have voted there and lost every trace of that. So a node whose archive is not intact must also have been in
// time. Since it got its present disk, it must have heard that the recovery was still under way, from nodes that could
// complete a nomination under its order:
//
//   - 2f+1 with intact archives. Then f+1 honest nodes had not voted in the next epoch, so it had decided nothing.
//   - If the order accepts a loss, all that it names. The stewards have given up whatever none of those has. That counts only for
//     a handover that accepts a loss too: another order may still win, and would reverse those confirmations and tell nobody.
//
// Each answer signs a number that this process has just drawn, so no disk can bring back an old one, and any peer may pass it on.

// topicUnderway asks about an epoch. A node answers only while it is recovering from that one, and knows no
// handover that ends it. The answer is its signature of a protocol.Underway.
const topicUnderway peer.Topic = "recovery/underway"

// A node that does not answer is also asked through each of the others in turn.
const relayEvery, relayTimeout = time.Second, 10 * time.Second

// timelyPath is the file that says that the node was in time for an epoch's recovery. It lets the node crash meanwhile.
func timelyPath(h *home.Home, epoch uint32) string {
	return filepath.Join(h.RecoveryDir(), strconv.Itoa(int(epoch))+".timely")
}

func wasInTime(h *home.Home, epoch uint32) bool {
	_, err := disk.OS.Stat(timelyPath(h, epoch))
	return err == nil
}

// onlyWithLoss is in that file if fewer than 2f+1 of the nodes that answered were intact. It is otherwise empty.
const onlyWithLoss = "only for a handover that accepts a loss\n"

// wasInTimeFor reports whether the node was in time for the handover that ended an epoch.
func wasInTimeFor(h *home.Home, roster *protocol.Roster, epoch uint32) bool {
	file, err := disk.OS.Stat(timelyPath(h, epoch))
	return err == nil && (file.Size() == 0 || roster.LossAcceptedSince(epoch))
}

// doubtedPath is where that file is put if its step may only have been repeated. It counts for nothing there.
func doubtedPath(h *home.Home, epoch uint32) string { return timelyPath(h, epoch) + ".doubted" }

// heardLock is held by a running node that has heard for itself, and not just found that file on its disk.
// No snapshot brings a lock back.
func heardLock(h *home.Home, epoch uint32) string { return timelyPath(h, epoch) + ".lock" }

// doubtTimely takes that file away if it may have come back with the disk, as the node is given its next order. It has not if
// the operator repeats the step while the node that wrote it still runs. Any other may be a snapshot from during the recovery.
func doubtTimely(h *home.Home, ledger protocol.Hash, earlier *Order, next *Order) error {
	if earlier != nil && !next.Restored {
		return nil
	}
	timely, doubted := timelyPath(h, next.Epoch()), doubtedPath(h, next.Epoch())
	if earlier == nil || !earlier.Restored || earlier.ID(ledger) != next.ID(ledger) {
		return errors.Join(disk.OS.RemoveAll(timely), disk.OS.RemoveAll(doubted), disk.SyncFolder(disk.OS, h.RecoveryDir()))
	}
	if !wasInTime(h, next.Epoch()) {
		return nil
	}
	lock, err := disk.OS.Lock(heardLock(h, next.Epoch()))
	if errors.As(err, new(*fs.PathError)) {
		return err
	} else if err != nil {
		return nil // The node holds it: no other command can, since the orders are locked.
	}
	return errors.Join(disk.OS.Rename(timely, doubted), disk.SyncFolder(disk.OS, h.RecoveryDir()), lock.Close())
}

// Doubted names the file that a repeat of an order has set aside, and its former place. Both are empty if there is none,
// or if the node has heard again since.
func Doubted(h *home.Home, order *protocol.Order) (file, former string) {
	epoch := order.Action.Committee.Epoch - 1
	if _, err := disk.OS.Stat(doubtedPath(h, epoch)); err != nil || wasInTime(h, epoch) {
		return "", ""
	}
	return doubtedPath(h, epoch), timelyPath(h, epoch)
}

// An inquiry asks one node, which may be another than the one that is called.
type inquiry struct {
	protocol.Underway
	of      protocol.PublicKey
	relayed bool
}

func (q *inquiry) walk(c *codec.Codec) {
	codec.Number(c, &q.Epoch)
	c.Fixed(q.Nonce[:])
	c.Fixed(q.of[:])
	c.Flag(&q.relayed)
}

func (r *Recovery) answerUnderway(ctx context.Context, _ peer.ID, request []byte) ([]byte, error) {
	var q inquiry
	if err := codec.Decode(request, q.walk); err != nil {
		return nil, err
	}
	if peer.ID(q.of) != r.host.Mesh.Self() {
		if q.relayed {
			return nil, errors.New("a question is passed on only once")
		}
		ctx, cancel := context.WithTimeout(ctx, relayTimeout)
		defer cancel()
		q.relayed = true
		answer, err := r.host.Mesh.Call(ctx, peer.ID(q.of), topicUnderway, codec.Append(nil, q.walk))
		if err != nil || len(answer) != len(protocol.Signature{}) {
			return nil, errors.New("that node has not said that it is recovering")
		}
		return answer, nil
	}
	q.Intact = r.Intact() // First, since a handover that accepts a loss can change it.
	if q.Epoch != r.order.Epoch() || !r.Underway() {
		return nil, errors.New("this node is not recovering from that epoch")
	}
	signature := q.Sign(r.host.Roster().Ledger, r.host.Home.Key)
	return signature[:], nil
}

// noteInTime records that this node has just heard that it is in time, and whether from 2f+1 intact nodes.
func (r *Recovery) noteInTime(ctx context.Context, fromIntact bool) error {
	lock, err := awaitLock(ctx, heardLock(r.host.Home, r.order.Epoch()))
	if err != nil {
		return err
	}
	r.heard = lock
	if fromIntact || !wasInTime(r.host.Home, r.order.Epoch()) { // What it heard under an earlier order still holds.
		if err := disk.Replace(disk.OS, timelyPath(r.host.Home, r.order.Epoch()), func(w io.Writer) (err error) {
			if !fromIntact {
				_, err = io.WriteString(w, onlyWithLoss)
			}
			return err
		}); err != nil {
			return err
		}
	}
	r.host.Log.Info("this node is in time for the recovery")
	return nil
}

// hearUnderway reports whether enough nodes said that the recovery is under way, before ctx ended, and whether 2f+1 of them were intact.
func (r *Recovery) hearUnderway(ctx context.Context) (enough, fromIntact bool) {
	for r.host.Roster().Epoch() < r.order.Epoch() {
		if throttle.Sleep(ctx, retryEvery) != nil {
			return false, false
		}
	}
	committee, named := r.host.Roster().CommitteeOf(r.order.Epoch()), r.order.Action.Archives
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	heard, awaited := make(chan answer, len(committee.Nodes)), []string{}
	for place, node := range committee.Nodes {
		if len(named) > 0 && !slices.Contains(named, place) {
			continue
		}
		awaited = append(awaited, node.Name)
		ctx, done := context.WithCancel(ctx)
		var once sync.Once
		ask := func(via protocol.Node, timeout time.Duration) {
			if intact, err := r.askUnderway(ctx, node, via, timeout); err == nil && (intact || len(named) > 0) {
				once.Do(func() { heard <- answer{node.Name, intact}; done() })
			}
		}
		asking.Go(func() {
			for range throttle.Every(ctx, askEvery) {
				ask(node, callTimeout)
			}
		})
		asking.Go(func() { // The recovery's votes need no link between every two nodes, so neither may this.
			for via := place + 1; throttle.Sleep(ctx, relayEvery) == nil; via++ {
				ask(committee.Nodes[via%len(committee.Nodes)], 2*relayTimeout)
			}
		})
	}
	intact, enough := r.awaitAnswers(ctx, heard, awaited, max(len(named), committee.Quorum()))
	return enough, intact >= committee.Quorum()
}

// An answer is a node's word that it is recovering.
type answer struct {
	name   string
	intact bool
}

// awaitAnswers waits for so many of the awaited nodes to answer, and counts those that are intact.
func (r *Recovery) awaitAnswers(ctx context.Context, heard <-chan answer, awaited []string, left int) (intact int, enough bool) {
	reminder := time.NewTicker(10 * time.Second)
	defer reminder.Stop()
	for left > 0 {
		select {
		case a := <-heard:
			left, awaited = left-1, slices.DeleteFunc(awaited, func(n string) bool { return n == a.name })
			if a.intact {
				intact++
			}
			r.host.Log.Info("a node that counts is recovering too", "name", a.name)
		case <-reminder.C:
			r.host.Log.Info("waiting to hear that more nodes are recovering", "needed", left, "of", awaited)
		case <-ctx.Done():
			return intact, false
		}
	}
	return intact, true
}

func (r *Recovery) askUnderway(ctx context.Context, node, via protocol.Node, timeout time.Duration) (intact bool, err error) {
	if peer.ID(node.Key) == r.host.Mesh.Self() {
		return r.Intact(), nil
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	q := inquiry{Underway: protocol.Underway{Epoch: r.order.Epoch()}, of: node.Key}
	rand.Read(q.Nonce[:])
	answer, err := r.host.Mesh.Call(ctx, peer.ID(via.Key), topicUnderway, codec.Append(nil, q.walk))
	if err != nil {
		return false, err
	}
	for _, q.Intact = range []bool{true, false} {
		if len(answer) == len(protocol.Signature{}) && q.SignedBy(r.host.Roster().Ledger, node.Key, protocol.Signature(answer)) {
			return q.Intact, nil
		}
	}
	return false, errors.New("the answer is not that node's")
}
