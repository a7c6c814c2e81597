package node

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"ferrowmere.coop/tallyline/internal/api"
	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/protocol"
)

// metrics are what a node tells Prometheus.
type metrics struct {
	registry *prometheus.Registry

	admit, order, verify, apply, save, confirm, total, read stage

	requests, lies *prometheus.CounterVec
	syncs          atomic.Uint64
}

// A stage records how long one step of a sync takes.
type stage struct{ prometheus.Observer }

func (s stage) observe(took time.Duration) { s.Observe(took.Seconds()) }
func (s stage) since(start time.Time)      { s.observe(time.Since(start)) }

func newMetrics(n *Node) *metrics {
	m := &metrics{registry: prometheus.NewRegistry()}
	m.registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	factory := promauto.With(prometheus.WrapRegistererWithPrefix("tallyline_", m.registry))

	stages := factory.NewHistogramVec(prometheus.HistogramOpts{
		Name: "stage_seconds", Buckets: prometheus.ExponentialBuckets(0.00025, 2, 17),
		Help: "Time in each stage: admit, order (since arrival) and total for a command; verify, apply, save and confirm for a block; read for a query.",
	}, []string{"stage"})
	for name, s := range map[string]*stage{
		"admit": &m.admit, "order": &m.order, "verify": &m.verify, "apply": &m.apply,
		"save": &m.save, "confirm": &m.confirm, "total": &m.total, "read": &m.read,
	} {
		s.Observer = stages.WithLabelValues(name)
	}
	m.requests = factory.NewCounterVec(prometheus.CounterOpts{
		Name: "requests_total", Help: "Clients' calls, by how they ended: ok, or the refusal's name.",
	}, []string{"call", "code"})
	m.lies = factory.NewCounterVec(prometheus.CounterOpts{
		Name: "lies_total", Help: "Things from peers that were found false: a vote, an equivocation or gossip in the engine, a command in a block, or a catch_up reply.",
	}, []string{"kind"})
	// So that a dashboard shows none, and not a gap.
	m.lies.WithLabelValues("vote")
	m.requests.WithLabelValues("submit", "ok")
	m.requests.WithLabelValues("submit", string(protocol.Busy))
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "syncs_total", Help: "Syncs applied, through any node."},
		func() float64 { return float64(m.syncs.Load()) })
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "spends_total", Help: "Spends in the ledger."},
		func() float64 { return float64(n.Health().Spends) })
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "archive_damage_total", Help: "Times that a damaged block was met in the archive."},
		func() float64 { return float64(n.store.DamageMet()) })
	addGauges(factory, n)
	m.registry.MustRegister(peerGauges{n})
	return m
}

func addGauges(factory promauto.Factory, n *Node) {
	gauge := func(name, help string, value func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, value)
	}
	reserve := func() (limit, free protocol.Amount) {
		n.books.look(func(l *ledger.Ledger) { limit, free = l.Reserve() })
		return limit, free
	}
	gauge("ready", "1 if the node answers clients and votes, and certificates are coming.", func() float64 { return oneIf(n.Health().State == api.Ready) })
	gauge("voting", "1 if the node votes on the order of blocks.", func() float64 { return oneIf(n.Health().Voting) })
	gauge("quorum_lost", "1 if the node reaches no quorum, or certificates have stopped.", func() float64 {
		state := n.Health().State
		return oneIf(state == api.NoQuorum || state == api.Recovering || state == api.RolledBack)
	})
	gauge("rolled_back", "1 if the node has stopped on proof that confirmed blocks were lost.", func() float64 { return oneIf(n.recovery.RolledBack() != nil) })
	gauge("clock_skew_seconds", "How far this machine's clock is ahead of the median of the committee's.", func() float64 { return n.Health().ClockSkew.Std().Seconds() })
	gauge("ledger_time_seconds", "The last block's time, since 1970.", func() (seconds float64) {
		n.books.look(func(l *ledger.Ledger) { seconds = float64(l.Time().Std().Unix()) })
		return seconds
	})
	gauge("epoch", "The newest committee's epoch.", func() float64 { return float64(n.Roster().Epoch()) })
	gauge("quorum", "How many nodes it takes to confirm.", func() float64 { return float64(n.Roster().Committee().Quorum()) })
	gauge("peers", "Other nodes in reach.", func() float64 { return float64(n.Health().Peers) })
	gauge("applied_height", "The last block applied.", func() float64 { return float64(n.Health().Applied) })
	gauge("certified_height", "The highest certificate held.", func() float64 { return float64(n.Health().Certified) })
	gauge("saved_height", "The last block that is durable in the archive.", func() float64 { return float64(n.store.Height()) })
	gauge("indexed_height", "The last block in the history index.", func() float64 { return float64(n.store.History.Height()) })
	gauge("disk_size_bytes", "The size of the data folder's disk.", func() float64 { size, _ := disk.Space(n.home.DataDir()); return size })
	gauge("disk_free_bytes", "The room left on that disk.", func() float64 { _, free := disk.Space(n.home.DataDir()); return free })
	gauge("backlog", "Commands admitted here and not yet confirmed.", func() float64 { return float64(n.Health().Waiting) })
	gauge("load", "How full the node is. Above 1, new callers wait to be let in.", n.gate.load.Fullness)
	gauge("reserve_limit", "The reserve's limit, in minor units.", func() float64 { limit, _ := reserve(); return float64(limit) })
	gauge("reserve_free", "What the reserve can still advance, in minor units.", func() float64 { _, free := reserve(); return float64(free) })
}

// peerGauges has a series for each other node of the present committee.
type peerGauges struct{ *Node }

var (
	peerUp     = prometheus.NewDesc("tallyline_peer_up", "1 if a link to the peer is connected.", []string{"peer"}, nil)
	peerSilent = prometheus.NewDesc("tallyline_peer_silent", "1 if the peer has not voted on the latest blocks.", []string{"peer"}, nil)
	peerLying  = prometheus.NewDesc("tallyline_peer_lying", "1 if the peer was caught lying in the last hour.", []string{"peer"}, nil)
)

func (peerGauges) Describe(chan<- *prometheus.Desc) {}

func (g peerGauges) Collect(to chan<- prometheus.Metric) {
	health, reached := g.Health(), g.peersWho(g.mesh.Reaches)
	all := g.peersWho(func(peer.ID) bool { return health.State != api.Retired })
	slices.Sort(all)
	for _, name := range slices.Compact(all) {
		for gauge, named := range map[*prometheus.Desc][]string{peerUp: reached, peerSilent: health.Silent, peerLying: health.Liars} {
			to <- prometheus.MustNewConstMetric(gauge, prometheus.GaugeValue, oneIf(slices.Contains(named, name)), name)
		}
	}
}

func oneIf(condition bool) float64 {
	if condition {
		return 1
	}
	return 0
}

func (m *metrics) countRequest(call string, err error) {
	m.requests.WithLabelValues(call, string(cmp.Or(protocol.CodeOf(err), "ok"))).Inc()
}

func (m *metrics) countBlock(applied *ledger.Applied) {
	var syncs uint64
	for _, result := range applied.Results[:len(applied.Block.Commands)] {
		if result.Standing != nil {
			syncs++
		}
	}
	m.syncs.Add(syncs)
}
