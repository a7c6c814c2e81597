package health

import (
	"encoding/json"
	"math"
	"net/http"
	"net/http/pprof"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"ferrowmere.coop/tallyline/internal/api"
	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/internal/node/membership"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/protocol"
)

// AdminServer shows the operator the node's health, metrics and profiles. It may be called only once.
func (m *Monitor) AdminServer() *http.Server {
	m.addGauges()
	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { m.report(w, func(api.Health) bool { return true }) })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Get("for") == "syncs" {
			m.report(w, api.Health.Serves)
		} else { // Scripts take the next node down on this answer, so it waits for all history.
			m.report(w, api.Health.HasAllHistory)
		}
	})
	mux.Handle("GET /metrics", promhttp.HandlerFor(m.Metrics.Registry, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	return &http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second}
}

func (m *Monitor) report(w http.ResponseWriter, isGood func(api.Health) bool) {
	health := m.Health()
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set(home.KeyHeader, m.Home.PublicKey().String())
	if !isGood(health) {
		w.WriteHeader(http.StatusServiceUnavailable)
	}
	_ = json.NewEncoder(w).Encode(health) // fails only if the caller has gone
}

// addGauges registers the metrics that are read from the node when Prometheus asks.
func (m *Monitor) addGauges() {
	factory := m.Metrics.Factory()
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "spends_total", Help: "Spends in the ledger."},
		func() float64 { return float64(m.Health().Spends) })
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "archive_damage_total", Help: "Times that a damaged block was met in the archive."},
		func() float64 { return float64(m.Replica.Store.DamageMet()) })
	factory.NewGauge(prometheus.GaugeOpts{Name: "build_rules", Help: "The newest version of the rules that this node's build supports.",
		ConstLabels: prometheus.Labels{"build": m.Build}}).Set(protocol.NewestRules)
	m.Metrics.Registry.MustRegister(peerGauges{m.Health, m.Members, m.Mesh}, newWebGauges(m.Members.Roster))
	gauge := func(name, help string, value func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, value)
	}
	reserve := func() (limit, free protocol.Amount) {
		m.Replica.Look(func(l *ledger.Ledger) { limit, free = l.Reserve() })
		return limit, free
	}
	gauge("ready", "1 if the node answers clients and votes, and its trial commands are confirmed.", func() float64 { return oneIf(m.Health().State == api.Ready) })
	gauge("serving", "1 if the node is ready, and has the history that devices' syncs need.", func() float64 { return oneIf(m.Health().Serves()) })
	gauge("indexing", "1 if the node does not have all history, since its index is being built.", func() float64 { return oneIf(m.Replica.Store.Reindexing()) })
	gauge("voting", "1 if the node votes in consensus.", func() float64 { return oneIf(m.Health().Voting) })
	gauge("quorum_lost", "1 if the node reaches no quorum, or nothing is confirmed in time.", func() float64 {
		state := m.Health().State
		return oneIf(state == api.NoQuorum || state == api.Recovering || state == api.RolledBack)
	})
	gauge("outside_committee", "1 if the node has retired, or has yet to be given a seat.", func() float64 { return oneIf(m.Members.Outside()) })
	gauge("rolled_back", "1 if the node has stopped on proof that confirmed blocks were lost.", func() float64 { return oneIf(m.Recovery.RolledBack() != nil) })
	gauge("clock_skew_seconds", "How far this machine's clock is ahead of the median of the committee's.", func() float64 { return m.Health().ClockSkew.Std().Seconds() })
	gauge("ledger_time_seconds", "The last block's time, since 1970.", func() (seconds float64) {
		m.Replica.Look(func(l *ledger.Ledger) { seconds = float64(l.Time().Std().Unix()) })
		return seconds
	})
	gauge("epoch", "The newest committee's epoch.", func() float64 { return float64(m.Members.Roster().Epoch()) })
	gauge("rules", "The version of the rules in force.", func() float64 { return float64(m.Members.Roster().Committee().Rules) })
	gauge("quorum", "How many nodes it takes to confirm.", func() float64 { return float64(m.Members.Roster().Committee().Quorum()) })
	gauge("peers", "Other nodes in reach.", func() float64 { return float64(m.Health().Peers) })
	gauge("applied_height", "The last block applied.", func() float64 { return float64(m.Health().Applied) })
	gauge("certified_height", "The highest certificate held.", func() float64 { return float64(m.Health().Certified) })
	gauge("saved_height", "The last block that is durable in the archive.", func() float64 { return float64(m.Replica.Store.Height()) })
	gauge("indexed_height", "The last block in the history index.", func() float64 { return float64(m.Replica.Store.History.Height()) })
	gauge("history_after_seconds", "The time, since 1970, after which the node has all history. It is 0 if nothing is lacking.", func() float64 { return float64(m.Replica.Store.Index().After() / 1000) })
	gauge("lacking_blocks", "Blocks that a snapshot has skipped, and that have yet to be fetched.", func() float64 { return float64(m.Replica.Store.Lacking()) })
	gauge("disk_size_bytes", "The size of the data folder's disk.", func() float64 { size, _ := disk.Space(m.Home.DataDir()); return size })
	gauge("disk_free_bytes", "The room left on that disk.", func() float64 { _, free := disk.Space(m.Home.DataDir()); return free })
	gauge("backlog", "Commands admitted here and not yet confirmed.", func() float64 { return float64(m.Health().Waiting) })
	gauge("load", "How full the node is. Above 1, new callers wait to be let in.", m.Load.Fullness)
	gauge("seated", "Devices that wait at the node for news.", func() float64 { return float64(m.Pipeline.Gate.Watchers.Seated()) })
	gauge("reserve_limit", "The reserve's limit, in minor units.", func() float64 { limit, _ := reserve(); return float64(limit) })
	gauge("reserve_free", "What the reserve can still advance, in minor units.", func() float64 { _, free := reserve(); return float64(free) })
	gauge("web_certificate_overdue", "1 if the certificate for browsers is missing, or should have been renewed.", func() float64 { return oneIf(m.Web != nil && m.Web.Health().Overdue) })
	gauge("web_certificate_expiry_seconds", "When that certificate expires, since 1970, or infinity if the node needs none.", func() float64 {
		if m.Web == nil {
			return math.Inf(1)
		}
		return float64(m.Web.Health().Expires / 1000)
	})
}

// peerGauges has a series for each other node of the present committee.
type peerGauges struct {
	health  func() api.Health
	members *membership.Membership
	mesh    *peer.Mesh
}

var (
	peerUp     = prometheus.NewDesc("tallyline_peer_up", "1 if a link to the peer is connected.", []string{"peer"}, nil)
	peerSilent = prometheus.NewDesc("tallyline_peer_silent", "1 if the peer has not voted on the latest blocks.", []string{"peer"}, nil)
	peerLying  = prometheus.NewDesc("tallyline_peer_lying", "1 if the peer was caught lying in the last hour.", []string{"peer"}, nil)
)

func (peerGauges) Describe(chan<- *prometheus.Desc) {}

func (g peerGauges) Collect(to chan<- prometheus.Metric) {
	health, reached := g.health(), g.members.PeersWho(g.mesh.Reaches)
	all := g.members.PeersWho(func(peer.ID) bool { return !g.members.Outside() })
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
