package node

import (
	"cmp"
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"ferrowmere.coop/tallyline/internal/catchup"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/recovery"
	"ferrowmere.coop/tallyline/internal/sleep"
	"ferrowmere.coop/tallyline/internal/throttle"
	"ferrowmere.coop/tallyline/protocol"
)

// If all nodes are put back to snapshots of their disks, none of them can tell. A device can: it
// holds a certificate from the history that was lost. Among its signers is an honest node, so a
// certificate that contradicts a certified one proves that the committee has decided two
// histories. So does one that was signed before a block no higher than its own was made, and a block
// that has the certificate in it shows that. No f liars can make either proof, and a node that only
// lags has nothing to contradict.
//
// A node that has seen the proof takes no more part until the stewards accept the loss, and passes the proof on.

// topicRollback carries a certificate that has stopped its sender.
const topicRollback peer.Topic = "rollback"

var errNoConflict = protocol.Errorf(protocol.NoConflict, "that certificate does not contradict this node's archive")

// rolledBack says why the node has stopped, or is nil if it has not.
func (n *Node) rolledBack() error {
	proof := n.rollback.Load()
	if proof == nil || writtenOff(n.Roster(), proof) {
		return nil
	}
	return protocol.Errorf(protocol.RolledBack, "the committee has stopped: it confirmed a block %d at %s that its history no longer has, "+
		"so its disks were put back to an earlier state; payments wait until the stewards have ordered a recovery", proof.Outcome.Height, proof.Outcome.Time.Std().Format(time.DateTime+" MST"))
}

// stayStopped waits, if the node has stopped, until the loss is accepted.
func (n *Node) stayStopped(ctx context.Context) (err error) {
	for err == nil && n.rolledBack() != nil {
		_, err = n.hear(ctx, n.Roster(), func(catchup.News) bool { return n.rolledBack() == nil })
	}
	return err
}

// weigh answers a client that shows a certificate, once the node has got far enough to judge it.
func (n *Node) weigh(ctx context.Context, evidence *protocol.Certificate) error {
	var verdict error
	if gone := n.check(ctx, throttle.Ordinary, func() { verdict = n.judge(evidence) }); gone != nil {
		return gone
	}
	if verdict != errCatchingUp {
		return verdict
	}
	ctx, cancel := context.WithTimeout(ctx, submitTimeout)
	defer cancel()
	for range every(ctx, retryEvery) {
		if known, _ := n.compare(evidence.Outcome); known || n.rolledBack() != nil {
			return n.judge(evidence)
		}
	}
	return errCatchingUp
}

// writtenOff reports whether the stewards have accepted a loss since a certificate was signed.
func writtenOff(roster *protocol.Roster, c *protocol.Certificate) bool {
	return roster.LossAcceptedSince(c.Outcome.Epoch)
}

// binds checks that a certificate is one that the ledger must still have. A node that has left may
// have given up its key, so more than f of the signers must be in the present committee.
func binds(roster *protocol.Roster, c *protocol.Certificate) error {
	if err := roster.VerifyVotes(c); err != nil {
		return err
	}
	if !roster.StillSeated(c) || writtenOff(roster, c) {
		return errNoConflict
	}
	return nil
}

// judge stops the node if a certificate contradicts its archive. If it cannot tell yet, it keeps
// the highest such certificate, to be ordered and judged again, and gives errCatchingUp.
func (n *Node) judge(evidence *protocol.Certificate) error {
	if err := n.rolledBack(); err != nil {
		return err
	}
	if err := binds(n.Roster(), evidence); err != nil {
		return err
	}
	known, conflict := n.compare(evidence.Outcome)
	for !known {
		if kept := n.unjudged.Load(); kept != nil && kept.Outcome.Height >= evidence.Outcome.Height || n.unjudged.CompareAndSwap(kept, evidence) {
			return errCatchingUp
		}
	}
	if conflict {
		n.stop(evidence)
	}
	return cmp.Or(n.rolledBack(), errNoConflict)
}

func (n *Node) stop(proof *protocol.Certificate) {
	if earlier := n.rollback.Load(); n.rolledBack() == nil && n.rollback.CompareAndSwap(earlier, proof) {
		if err := recovery.SaveRollback(n.home, proof); err != nil {
			n.log.Error("cannot save the proof of a rollback; do not restart this node", "error", err)
		}
	}
}

// compare holds an outcome against the handovers and the certified blocks. The others say
// nothing: a recovery may have left them out.
func (n *Node) compare(o protocol.Outcome) (known, conflict bool) {
	if n.Roster().OutOfOffice(o) {
		return true, true
	} else if n.books.certified() < o.Height {
		return false, false
	}
	raw, err := n.store.Block(o.Height)
	if err != nil {
		return false, false
	}
	block, err := protocol.DecodeBlock(raw)
	if err != nil {
		return false, false
	}
	return true, block.Epoch != o.Epoch || block.Time != o.Time || block.Results != o.Results
}

// orderEvidence has the committee put a certificate in a block, once, if it is from beyond the node's last.
func (t *term) orderEvidence() {
	c := t.unjudged.Load()
	if c != nil && c != t.evidence && c.Outcome.Height > t.books.tip().height && t.engine.Submit(c.Evidence(t.roster.Ledger)) == nil {
		t.evidence = c
	}
}

// judgeOrdered stops the node if a block holds a certificate for its own height or a later one.
func (t *term) judgeOrdered(evidence *protocol.Certificate, height uint64) {
	if o := evidence.Outcome; o.Epoch == t.roster.Epoch() && o.Height >= height && binds(t.roster, evidence) == nil {
		t.stop(evidence)
	}
}

// spreadRollback tells the operator and the peers of the proof that has stopped the node, and hears theirs.
func (n *Node) spreadRollback(ctx context.Context) error {
	var stopped sync.Map // by peer, the proof that this node could not yet judge
	n.mesh.Handle(topicRollback, func(from peer.ID, message []byte) {
		if evidence, err := protocol.DecodeCertificate(message); err == nil && n.judge(evidence) == errCatchingUp {
			stopped.Store(protocol.PublicKey(from), evidence)
			if n.enoughHaveStopped(&stopped) {
				n.stop(evidence)
			}
		}
		sleep.For(ctx, retryEvery)
	})
	reminder := rate.Sometimes{Interval: time.Minute}
	for range every(ctx, watchEvery) {
		if kept := n.unjudged.Load(); kept != nil && n.judge(kept) != errCatchingUp {
			n.unjudged.CompareAndSwap(kept, nil)
		}
		if reason := n.rolledBack(); reason != nil {
			reminder.Do(func() { n.log.Error("stopped", "reason", reason) })
			n.mesh.Broadcast(topicRollback, n.rollback.Load().Encode())
		}
	}
	return ctx.Err()
}

// enoughHaveStopped reports whether f+1 nodes say so. One of them is honest, and too few are left to order the proof again.
func (n *Node) enoughHaveStopped(proofs *sync.Map) bool {
	roster, count := n.Roster(), 0
	for _, node := range roster.Committee().Nodes {
		if proof, ok := proofs.Load(node.Key); ok && !writtenOff(roster, proof.(*protocol.Certificate)) {
			count++
		}
	}
	return count > roster.Committee().F()
}
