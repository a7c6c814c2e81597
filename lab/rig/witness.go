package rig

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"ferrowmere.coop/tallyline/lab/report"
	"ferrowmere.coop/tallyline/lab/workload"
	"ferrowmere.coop/tallyline/protocol"
)

// probeTimeout is how long a node gets to answer a witness. Asking a frozen one takes all of it.
const probeTimeout = 300 * time.Millisecond

// countTimeout is how long a node gets to give its counts after a fault, when nothing is waiting for it.
const countTimeout = 10 * time.Second

// A witness gathers evidence that one fault really took effect.
type witness struct {
	rig    *Rig
	fault  *workload.Fault
	zero   time.Time
	before map[string]int64 // the counters as the fault began

	counting sync.WaitGroup
	mu       sync.Mutex
	evidence map[string]int64
}

func (w *witness) seats() (seats []*seat) {
	for _, node := range w.fault.Nodes {
		seats = append(seats, w.rig.seats[node])
	}
	return seats
}

func (w *witness) note(key string, n int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.evidence[key] += n
}

func (w *witness) beginning(ctx context.Context) { w.before = w.counters(ctx) }

// ending looks at the committee while the fault is still in force. In a very
// short one even a healthy node might not answer, so that would show nothing.
func (w *witness) ending(ctx context.Context) {
	silences := func(a workload.Action) bool { return keepsDown(a) || a == workload.Pause || a == workload.Partition }
	if w.fault.To-w.fault.From < probeTimeout || !slices.ContainsFunc(w.fault.Do, silences) {
		return
	}
	heights := w.rig.heights(ctx)
	behind := int64(0)
	for _, node := range w.fault.Nodes {
		if heights[node] < 0 {
			w.note("nodes_not_answering", 1)
		} else {
			behind = max(behind, slices.Max(heights)-heights[node])
		}
	}
	if slices.Contains(w.fault.Do, workload.Partition) {
		w.note("blocks_behind", behind)
	}
}

// counters reads the running counts that bear on this fault.
func (w *witness) counters(ctx context.Context) map[string]int64 {
	counts := map[string]int64{}
	for _, wire := range w.rig.wires {
		if hits(w.fault, wire.from, is(workload.Partition)) != hits(w.fault, wire.to, is(workload.Partition)) {
			counts["sends_blocked"] += wire.Stalls()
		}
	}
	if slices.Contains(w.fault.Do, workload.SlowDisk) {
		for _, s := range w.seats() {
			counts[slowFsyncs] += s.liesSent()[slowFsyncs]
		}
	}
	if !slices.ContainsFunc(w.fault.Do, workload.Action.IsLie) {
		return counts
	}
	for _, s := range w.seats() {
		for kind, n := range s.liesSent() {
			if kind != slowFsyncs {
				counts["lies_sent_"+kind] += n
			}
		}
	}
	var mu sync.Mutex
	_ = w.rig.each(w.rig.honestSeats(), func(s *seat) error {
		rejected := s.liesRejected(ctx)
		mu.Lock()
		defer mu.Unlock()
		for kind, n := range rejected {
			counts["lies_rejected_"+kind] += n
		}
		return nil
	})
	return counts
}

// ended notes, in the background, what was counted during the fault and how long its nodes take to serve again.
func (w *witness) ended(ctx context.Context) {
	w.counting.Go(func() { w.noteCounts(ctx) })
	go w.noteReturn(ctx, time.Now())
}

func (w *witness) noteCounts(ctx context.Context) {
	for key, n := range w.counters(ctx) {
		if n < w.before[key] {
			w.note(key, n) // a restart began the count afresh
		} else if n > w.before[key] {
			w.note(key, n-w.before[key])
		}
	}
}

func (w *witness) noteReturn(ctx context.Context, ended time.Time) {
	if slices.ContainsFunc(w.fault.Do, keepsDown) && w.rig.each(w.seats(), func(s *seat) error {
		node, _ := s.holder()
		return node.WaitReady(ctx)
	}) == nil {
		w.note("ready_after_ms", time.Since(ended).Milliseconds())
	}
}

func (w *witness) testify() report.Fault {
	w.counting.Wait()
	w.mu.Lock()
	defer w.mu.Unlock()
	f := w.fault
	return report.Fault{
		Event: f.Event, Do: f.Do, Nodes: f.Nodes, From: report.Round(f.From), To: report.Round(f.To),
		Evidence: maps.Clone(w.evidence),
	}
}

// heights asks every node for its highest certified height: -1 if it does not say.
func (r *Rig) heights(ctx context.Context) []int64 {
	heights := slices.Repeat([]int64{-1}, len(r.seats))
	_ = r.each(r.seats, func(s *seat) error {
		_, card := s.holder()
		status, _ := r.transport.Status(ctx, card, 0)
		if certificate, err := protocol.DecodeCertificate(status.Certificate); err == nil {
			heights[s.number] = int64(certificate.Outcome.Height)
		}
		return nil
	})
	return heights
}

// liesRejected reads from a node's metrics how many lies of each kind it has turned away.
func (s *seat) liesRejected(ctx context.Context) map[string]int64 {
	ctx, cancel := context.WithTimeout(ctx, countTimeout)
	defer cancel()
	node, _ := s.holder()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, node.AdminURL()+"/metrics", nil)
	if err != nil {
		return nil
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, _ := parser.TextToMetricFamilies(response.Body)
	counts := map[string]int64{}
	for _, metric := range families["tallyline_lies_total"].GetMetric() {
		for _, label := range metric.GetLabel() {
			counts[label.GetValue()] += int64(metric.GetCounter().GetValue())
		}
	}
	return counts
}
