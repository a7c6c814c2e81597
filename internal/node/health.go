package node

import (
	"context"
	"slices"
	"time"

	"ferrowmere.coop/tallyline/internal/api"
	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/node/recovery"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/protocol"
)

const (
	// linkPatience is how long a starting node has to reach its peers before it says that it cannot.
	linkPatience = 5 * time.Second
	// blockPatience is how long a certificate may be overdue.
	blockPatience = 5 * time.Second
)

// heartbeat is how often an idle committee makes a block.
func heartbeat(charter *protocol.Charter) time.Duration {
	return min(30*time.Second, charter.GrantLifetime.Std()/20)
}

// stallAfter is how long a committee may certify nothing. A heartbeat may be late by as long again, or 10 s.
func stallAfter(charter *protocol.Charter) time.Duration {
	return heartbeat(charter) + min(heartbeat(charter), 10*time.Second) + blockPatience
}

// Health returns what the node says of itself.
func (n *Node) Health() api.Health {
	roster := n.Roster()
	health := api.Health{
		State: api.CatchingUp, Epoch: roster.Epoch(),
		Applied: n.books.tip().height, Certified: n.books.certified(),
		Syncs: n.metrics.syncs.Load(), Intact: n.recovery.Intact(),
	}
	n.books.look(func(l *ledger.Ledger) { health.Spends = l.SpendCount() })
	if n.retired() {
		health.State = api.Retired
		return health
	}
	health.Liars = n.peersWho(n.lies.lately)
	if time.Since(n.started) > linkPatience || n.term.Load() != nil {
		health.Unreachable = n.peersWho(func(id peer.ID) bool { return !n.mesh.Reaches(id) })
	}
	if t, err := n.serving(); err == nil {
		status := t.engine.Status()
		health.Waiting, health.Peers, health.Voting = t.desk.backlog(), status.Peers, status.Voting
		health.Silent = n.peersWho(func(id peer.ID) bool { return slices.Contains(status.Silent, id) })
		health.ClockSkew = protocol.PeriodOf(status.Skew)
		if t.hasVoted() && t.quorumInReach() == nil {
			health.State = api.Ready
		}
	}
	if n.recovery.Underway() {
		health.State = api.Recovering
	} else if n.recovery.RolledBack() != nil {
		health.State = api.RolledBack
	} else if n.lacksQuorum(len(health.Unreachable)) {
		health.State = api.NoQuorum
	}
	return health
}

func (n *Node) lacksQuorum(unreachable int) bool {
	committee := n.Roster().Committee()
	return n.stalled.Load() || len(committee.Nodes)-unreachable < committee.Quorum() && time.Since(n.started) > linkPatience
}

// hasVoted reports whether the node votes, in a committee that has since certified a block. Peers
// in reach prove nothing: they may be sitting out, or unable to agree with this node.
func (t *term) hasVoted() bool { return t.engine.Status().Voting && t.books.certified() > t.floor }

// peersWho names the other nodes of the committee for which something holds.
func (n *Node) peersWho(holds func(peer.ID) bool) (names []string) {
	for _, node := range n.Roster().Committee().Nodes {
		if node.Key != n.key && holds(peer.ID(node.Key)) {
			names = append(names, node.Name)
		}
	}
	return names
}

// monitor notices when certificates stop coming, and logs what changes in the node's health. It sends nothing.
func (n *Node) monitor(ctx context.Context) error {
	log := newHealthLog(n.log)
	var certified uint64
	var progressed time.Time // zero until the node first takes part, since it may have an archive to replay
	applied, grew := n.books.tip(), time.Now()
	for range every(ctx, watchEvery) {
		if tip := n.books.tip(); tip != applied || tip.epoch >= n.Roster().Epoch() || !n.seated() {
			applied, grew = tip, time.Now()
		} else if time.Since(grew) > blockPatience {
			n.waiting.Do(func() {
				n.log.Warn("no peer serves the last blocks of an earlier committee; start the nodes that have them", "height", tip.height, "if_none_has", recovery.ErrHandoverLost)
			})
		}
		if height := n.books.certified(); progressed.IsZero() && n.term.Load() != nil || !progressed.IsZero() && height != certified {
			certified, progressed = height, time.Now()
		}
		n.stalled.Store(!progressed.IsZero() && time.Since(progressed) > stallAfter(n.Roster().Charter))
		log.note(n.Health(), time.Now())
	}
	return ctx.Err()
}
