// Package health tells operators how a node is doing: its state, its gauges, and log lines when they change.
package health

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"ferrowmere.coop/tallyline/internal/api"
	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/node/confirm"
	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/internal/node/membership"
	"ferrowmere.coop/tallyline/internal/node/metrics"
	"ferrowmere.coop/tallyline/internal/node/mirror"
	"ferrowmere.coop/tallyline/internal/node/pipeline"
	"ferrowmere.coop/tallyline/internal/node/query"
	"ferrowmere.coop/tallyline/internal/node/recovery"
	"ferrowmere.coop/tallyline/internal/node/rejoin"
	"ferrowmere.coop/tallyline/internal/node/replica"
	"ferrowmere.coop/tallyline/internal/node/webcert"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/protocol"
)

const (
	// linkPatience is how long a starting node has to reach its peers before it says that it cannot.
	linkPatience = 5 * time.Second
	// watchEvery is how often the monitor looks at the node.
	watchEvery = 500 * time.Millisecond
	// blockPatience is how long a certificate may be overdue.
	blockPatience = 5 * time.Second
)

// A Monitor observes a node's parts, and changes none of them.
type Monitor struct {
	Home     *home.Home
	Mesh     *peer.Mesh
	Replica  *replica.Replica
	Members  *membership.Membership
	Pipeline *pipeline.Pipeline
	Recovery *recovery.Recovery
	Rejoiner *rejoin.Rejoiner
	Mirrors  *mirror.Watcher
	Load     *throttle.Load
	Metrics  *metrics.Metrics
	Lies     *metrics.Lies
	Web      *webcert.Keeper
	Log      *slog.Logger
	Waiting  *rate.Sometimes // keeps a long wait from filling the log
	Started  time.Time
	Build    string

	trials   trials
	stalled  atomic.Bool // no certificate has come for too long
	uncalled atomic.Bool // it has voted for too long without its peers' links, which a start or a handover makes anew
}

// stallAfter is how long a committee may certify nothing. A heartbeat may be late by as long again, or 10 s.
func stallAfter(committee *protocol.Committee) time.Duration {
	return pipeline.Heartbeat(committee) + min(pipeline.Heartbeat(committee), 10*time.Second) + blockPatience
}

// Health returns what the node says of itself.
func (m *Monitor) Health() api.Health {
	roster := m.Members.Roster()
	applied, loaded := m.Replica.Progress()
	health := api.Health{
		State: api.CatchingUp, Key: m.Home.PublicKey(), Epoch: roster.Epoch(), Build: m.Build, Rules: protocol.NewestRules, WebCertificate: m.Web.Health(),
		Applied: applied, Certified: m.Replica.Certified(),
		Syncs: m.Metrics.Syncs.Load(), Intact: m.Recovery.Intact(), Indexing: m.Replica.Store.Reindexing(),
		Snapshot: (*api.Snapshot)(m.Rejoiner.Transfer()), Lacking: m.Replica.Store.Lacking(), Damaged: m.Replica.Store.IsDamaged(),
		LacksHandover: loaded && m.Replica.Tip().Epoch < roster.Epoch(),
	}
	if health.Indexing {
		health.Indexed, health.HasRecent = m.Replica.Store.History.Height(), loaded && m.Rejoiner.HasRecentHistory()
	}
	m.Replica.Look(func(l *ledger.Ledger) { health.Spends = l.SpendCount() })
	if m.Members.Retired() {
		health.State = api.Retired
		return health
	}
	health.Liars = m.Members.PeersWho(m.Lies.Lately)
	if time.Since(m.Started) > linkPatience || m.Pipeline.TakingPart() {
		health.Unreachable = m.Members.PeersWho(func(id peer.ID) bool { return !m.Mesh.Reaches(id) })
	}
	if session, err := m.Pipeline.Serving(); err == nil {
		status := session.Status()
		health.Waiting, health.Peers, health.Voting = session.Backlog(), status.Peers, status.Voting
		health.Silent = m.Members.PeersWho(func(id peer.ID) bool { return slices.Contains(status.Silent, id) })
		health.ClockSkew = protocol.PeriodOf(status.Skew)
	}
	if m.workingSession() != nil {
		confirming, failing := m.trials.verdict(time.Now())
		if health.Unconfirmed = failing; confirming && m.isCalledByQuorum() {
			health.State = api.Ready
		} else if failing || m.uncalled.Load() {
			health.State = api.NoQuorum
		}
	}
	if health.Frozen = m.Recovery.Report(); health.Frozen != nil {
		health.Frozen.Mirrors = m.Mirrors.Heights()
	}
	if m.Recovery.RolledBack() != nil {
		health.State = api.RolledBack
	} else if health.Frozen != nil {
		health.State = api.Recovering
	} else if !m.Members.Outside() && m.lacksQuorum(len(health.Unreachable)) {
		health.State = api.NoQuorum
	}
	return health
}

// workingSession returns the node's session if it answers clients, votes and reaches a quorum, or else nil.
func (m *Monitor) workingSession() *pipeline.Session {
	session, err := m.Pipeline.Reading()
	if err != nil || !session.HasVoted() || session.QuorumInReach() != nil {
		return nil
	}
	return session
}

// isCalledByQuorum reports whether enough peers can send this node their signatures. Without them it can vote, but not answer.
func (m *Monitor) isCalledByQuorum() bool {
	callers := m.Members.PeersWho(func(id peer.ID) bool {
		return m.Mesh.IsCalledBy(id, confirm.TopicVote) && m.Mesh.IsCalledBy(id, query.TopicCosigned)
	})
	return len(callers)+1 >= m.Members.Roster().Committee().Quorum()
}

func (m *Monitor) lacksQuorum(unreachable int) bool {
	committee := m.Members.Roster().Committee()
	return m.stalled.Load() || len(committee.Nodes)-unreachable < committee.Quorum() && time.Since(m.Started) > linkPatience
}

// Run sends the trials, notices when certificates stop coming, and logs what changes in the node's health.
func (m *Monitor) Run(ctx context.Context) error {
	var trying sync.WaitGroup
	defer trying.Wait()
	trying.Go(func() { m.sendTrials(ctx) })
	log := newHealthLog(m.Log)
	var certified uint64
	applied, grew, called, progressed, tookPart := m.Replica.Tip(), time.Now(), time.Now(), time.Now(), false
	for range throttle.Every(ctx, watchEvery) {
		_, loaded := m.Replica.Progress() // Until then it is reading its own disk, and asks no peer for blocks.
		tip := m.Replica.Tip()
		waitsForPeers := loaded && m.Rejoiner.Transfer() == nil && tip == applied && m.Members.Seated()
		if !waitsForPeers || tip.Epoch >= m.Members.Roster().Epoch() {
			applied, grew = tip, time.Now()
		} else if time.Since(grew) > blockPatience {
			m.Waiting.Do(func() {
				m.Log.Warn("no peer serves the last blocks of an earlier committee; start the nodes that have them", "height", tip.Height, "if_none_has", recovery.ErrHandoverLost)
			})
		}
		// Until the node first takes part, every step towards that counts as progress, and not only a certificate.
		takingPart := m.Pipeline.TakingPart()
		if height := m.Replica.Certified(); height != certified || !tookPart && (takingPart || !waitsForPeers) {
			certified, progressed, tookPart = height, time.Now(), tookPart || takingPart
		}
		m.stalled.Store(time.Since(progressed) > stallAfter(m.Members.Roster().Committee()))
		if session, err := m.Pipeline.Serving(); err != nil || !session.HasVoted() || m.isCalledByQuorum() {
			called = time.Now()
		}
		m.uncalled.Store(time.Since(called) > linkPatience)
		log.note(m.Health(), time.Now())
	}
	return ctx.Err()
}
