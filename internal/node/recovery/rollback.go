package recovery

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/protocol"
)

// If all nodes are put back to snapshots of their disks, none of them can tell. A device can, because it holds a
// certificate from the history that was rolled back. That certificate proves the rollback if it contradicts a block
// that is certified here. If it is from beyond this node's height, the node submits it to consensus: should it land in
// a block at or below its own height, that height has been decided twice. Every certificate has an honest signer, so f
// Byzantine nodes cannot forge either proof. A node that only lags behind has nothing to contradict.
//
// A node that has seen the proof passes it on, and is frozen until the stewards accept the loss.

// topicRollback carries a certificate that has stopped its sender.
const topicRollback peer.Topic = "rollback"

// ErrUnjudged means that the node has not got far enough to judge a certificate.
var ErrUnjudged = errors.New("this node cannot judge that certificate yet")

var errNoConflict = protocol.Errorf(protocol.NoConflict, "that certificate does not contradict this node's archive")

// RolledBack says why the node has stopped, or is nil if it has not.
func (r *Recovery) RolledBack() error {
	proof := r.proof.Load()
	if proof == nil || writtenOff(r.host.Roster(), proof) {
		return nil
	}
	return protocol.Errorf(protocol.RolledBack, "the committee has stopped: it confirmed a block %d at %s that its history no longer has, "+
		"so its disks were put back to an earlier state; payments wait until the stewards have ordered a recovery", proof.Outcome.Height, proof.Outcome.Time.Std().Format(time.DateTime+" MST"))
}

// AwaitVerdict judges a certificate once the node has got far enough, or gives ErrUnjudged when ctx ends.
func (r *Recovery) AwaitVerdict(ctx context.Context, evidence *protocol.Certificate) error {
	for throttle.Sleep(ctx, retryEvery) == nil {
		if known, _ := r.Compare(evidence.Outcome); known || r.RolledBack() != nil {
			return r.Judge(evidence)
		}
	}
	return ErrUnjudged
}

// writtenOff reports whether the stewards have accepted a loss since a certificate was signed.
func writtenOff(roster *protocol.Roster, c *protocol.Certificate) bool {
	return roster.LossAcceptedSince(c.Outcome.Epoch)
}

// binds checks that a certificate is for a block that the ledger must still have. A node that has left may have given
// its key away, so more than f of the signers must be in the present committee.
func binds(roster *protocol.Roster, c *protocol.Certificate) error {
	if err := roster.VerifyVotes(c); err != nil {
		return err
	}
	if !roster.StillSeated(c) || writtenOff(roster, c) {
		return errNoConflict
	}
	return nil
}

// Judge stops the node if a certificate contradicts its archive. If it cannot tell yet, it keeps
// the highest such certificate, to be sequenced and judged again, and gives ErrUnjudged.
func (r *Recovery) Judge(evidence *protocol.Certificate) error {
	if err := r.RolledBack(); err != nil {
		return err
	}
	if err := binds(r.host.Roster(), evidence); err != nil {
		return err
	}
	known, conflict := r.Compare(evidence.Outcome)
	for !known {
		if kept := r.unjudged.Load(); kept != nil && kept.Outcome.Height >= evidence.Outcome.Height || r.unjudged.CompareAndSwap(kept, evidence) {
			return ErrUnjudged
		}
	}
	if conflict {
		r.stop(evidence)
	}
	return cmp.Or(r.RolledBack(), errNoConflict)
}

func (r *Recovery) stop(proof *protocol.Certificate) {
	if earlier := r.proof.Load(); r.RolledBack() == nil && r.proof.CompareAndSwap(earlier, proof) {
		if err := saveProof(r.host.Home, proof); err != nil {
			r.host.Log.Error("cannot save the proof of a rollback; do not restart this node", "error", err)
		}
	}
}

// Compare checks an outcome against the handovers and the certified blocks. It ignores uncertified blocks, which a
// recovery may have left out.
func (r *Recovery) Compare(o protocol.Outcome) (known, conflict bool) {
	if r.host.Roster().OutOfOffice(o) {
		return true, true
	} else if r.host.Tip().Certified < o.Height {
		return false, false
	}
	raw, err := r.host.Store.Block(o.Height)
	if err != nil {
		return false, false
	}
	block, err := protocol.DecodeBlock(raw)
	if err != nil {
		return false, false
	}
	if block.Epoch != o.Epoch || block.Time != o.Time || block.Results != o.Results || block.Roll != o.Roll {
		return true, true
	}
	// The histories may still have parted earlier, which only the link tells. If that cannot be worked out, it proves nothing.
	own, ok := r.host.Store.OutcomeAt(r.host.Roster().Ledger, o.Height, peer.MaxMessage)
	return true, ok && own != o
}

// ToSequence returns a certificate from beyond the node's last block that should go to consensus, or nil.
func (r *Recovery) ToSequence() *protocol.Certificate {
	if c := r.unjudged.Load(); c != nil && c.Outcome.Height > r.host.Tip().Height {
		return c
	}
	return nil
}

// JudgeSequenced stops the node if a block of a roster's newest epoch holds a certificate for its own height or a later one.
func (r *Recovery) JudgeSequenced(roster *protocol.Roster, evidence *protocol.Certificate, height uint64) {
	if o := evidence.Outcome; o.Epoch == roster.Epoch() && o.Height >= height && binds(roster, evidence) == nil {
		r.stop(evidence)
	}
}

// Spread tells the operator and the peers of the proof that has stopped the node, and listens for the peers' proofs.
func (r *Recovery) Spread(ctx context.Context) error {
	var stopped sync.Map // by peer, the proof that this node could not yet judge
	r.host.Mesh.Handle(topicRollback, func(from peer.ID, message []byte) {
		if evidence, err := protocol.DecodeCertificate(message); err == nil && r.Judge(evidence) == ErrUnjudged {
			stopped.Store(protocol.PublicKey(from), evidence)
			if r.enoughHaveStopped(&stopped) {
				r.stop(evidence)
			}
		}
		throttle.Sleep(ctx, retryEvery)
	})
	reminder := rate.Sometimes{Interval: time.Minute}
	for ; ctx.Err() == nil; throttle.Sleep(ctx, watchEvery) {
		if kept := r.unjudged.Load(); kept != nil && r.Judge(kept) != ErrUnjudged {
			r.unjudged.CompareAndSwap(kept, nil)
		}
		if reason := r.RolledBack(); reason != nil {
			reminder.Do(func() { r.host.Log.Error("stopped", "reason", reason) })
			r.host.Mesh.Broadcast(topicRollback, r.proof.Load().Encode())
		}
	}
	return ctx.Err()
}

// enoughHaveStopped reports whether f+1 peers have sent proofs that this node still cannot judge. One of those peers
// is honest, and with them stopped, too few nodes are left to sequence the proof again.
func (r *Recovery) enoughHaveStopped(proofs *sync.Map) bool {
	roster, count := r.host.Roster(), 0
	for _, node := range roster.Committee().Nodes {
		if proof, ok := proofs.Load(node.Key); ok && r.Judge(proof.(*protocol.Certificate)) == ErrUnjudged {
			count++
		}
	}
	return count > roster.Committee().F()
}
