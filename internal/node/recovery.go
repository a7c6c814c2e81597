package node

import (
	"context"

	"ferrowmere.coop/tallyline/internal/node/catchup"
	"ferrowmere.coop/tallyline/internal/node/recovery"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/protocol"
)

// This file only wires in internal/node/recovery.

func (n *Node) recoveryHost() recovery.Host {
	return recovery.Host{
		Home: n.home, Store: n.store, Mesh: n.mesh, Peers: n.peers, Log: n.log,
		Roster: n.Roster, Tip: n.recoveryTip, Engine: n.engineConfig, Fork: n.books.fork, Running: n.checkRunning,
		Follow: n.follow, Hear: n.hear, HearFromEnough: n.hearFromEnough, Fetch: n.fetchUpTo, Replay: n.replay,
		TakingPart: func() bool { return n.term.Load() != nil },
		Verifier:   func() protocol.Verifier { return n.verifier },
	}
}

func (n *Node) recoveryTip() recovery.Tip {
	t := n.books.tip()
	return recovery.Tip{Point: catchup.Point{Height: t.height, Outcome: t.outcome}, Certified: n.books.certified(), Epoch: t.epoch, LastEpoch: t.lastEpoch}
}

// weigh answers a client that shows a certificate as proof of a rollback.
func (n *Node) weigh(ctx context.Context, evidence *protocol.Certificate) (verdict error) {
	if gone := n.check(ctx, throttle.Ordinary, func() { verdict = n.recovery.Judge(evidence) }); gone != nil {
		return gone
	}
	ctx, cancel := context.WithTimeout(ctx, submitTimeout)
	defer cancel()
	if verdict == recovery.ErrUnjudged {
		verdict = n.recovery.AwaitVerdict(ctx, evidence)
	}
	if verdict == recovery.ErrUnjudged {
		return errCatchingUp
	}
	return verdict
}

// orderEvidence has the committee put such a certificate in a block, once.
func (t *term) orderEvidence() {
	if c := t.recovery.ToOrder(); c != nil && c != t.evidence && t.engine.Submit(c.Evidence(t.roster.Ledger)) == nil {
		t.evidence = c
	}
}
