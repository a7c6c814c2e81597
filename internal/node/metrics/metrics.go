// Package metrics counts and times what a node does, and records the lies that it catches its peers in.
package metrics

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/protocol"
)

// Metrics are the counts and timings that a node shows to Prometheus.
type Metrics struct {
	Registry *prometheus.Registry

	Admit, Consensus, Verify, Apply, Save, Confirm, Total, Read Stage

	Syncs          atomic.Uint64
	PutOff         prometheus.Counter
	requests, lies *prometheus.CounterVec
}

// A Stage records how long one step of a sync takes.
type Stage struct{ histogram prometheus.Observer }

// Observe records one duration.
func (s Stage) Observe(took time.Duration) { s.histogram.Observe(took.Seconds()) }

// Since records the time since start.
func (s Stage) Since(start time.Time) { s.Observe(time.Since(start)) }

// New registers the counters and histograms. The gauges are in package health.
func New() *Metrics {
	m := &Metrics{Registry: prometheus.NewRegistry()}
	m.Registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	factory := m.Factory()

	stages := factory.NewHistogramVec(prometheus.HistogramOpts{
		Name: "stage_seconds", Buckets: prometheus.ExponentialBuckets(0.00025, 2, 17),
		Help: "Time in each stage: admit, consensus (since arrival) and total for a command; verify, apply, save and confirm for a block; read for a query.",
	}, []string{"stage"})
	for name, s := range map[string]*Stage{
		"admit": &m.Admit, "consensus": &m.Consensus, "verify": &m.Verify, "apply": &m.Apply,
		"save": &m.Save, "confirm": &m.Confirm, "total": &m.Total, "read": &m.Read,
	} {
		s.histogram = stages.WithLabelValues(name)
	}
	m.requests = factory.NewCounterVec(prometheus.CounterOpts{
		Name: "requests_total", Help: "Clients' calls, by how they ended: ok, or the refusal's name.",
	}, []string{"call", "code"})
	m.lies = factory.NewCounterVec(prometheus.CounterOpts{
		Name: "lies_total", Help: "Things from peers that were found false: a vote, an equivocation or gossip in the engine, a command in a block, or a catch_up reply.",
	}, []string{"kind"})
	m.PutOff = factory.NewCounter(prometheus.CounterOpts{Name: "put_off_total", Help: "Answers that told a payee to come back later, for want of room for its hand-ins."})
	// So that a dashboard shows none, and not a gap.
	m.lies.WithLabelValues("vote")
	m.requests.WithLabelValues("submit", "ok")
	m.requests.WithLabelValues("submit", string(protocol.Busy))
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "syncs_total", Help: "Syncs applied, through any node."},
		func() float64 { return float64(m.Syncs.Load()) })
	return m
}

// CountRequest counts a client's call by how it ended.
func (m *Metrics) CountRequest(call string, err error) {
	m.requests.WithLabelValues(call, string(cmp.Or(protocol.CodeOf(err), "ok"))).Inc()
}

// CountBlock counts the syncs in a block.
func (m *Metrics) CountBlock(applied *ledger.Applied) {
	var syncs uint64
	for _, result := range applied.Results[:len(applied.Block.Commands)] {
		if result.Standing != nil {
			syncs++
		}
	}
	m.Syncs.Add(syncs)
}

// Factory registers metrics under the project's prefix.
func (m *Metrics) Factory() promauto.Factory {
	return promauto.With(prometheus.WrapRegistererWithPrefix("tallyline_", m.Registry))
}
