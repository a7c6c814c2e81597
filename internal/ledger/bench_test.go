package ledger_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"ferrowmere.coop/tallyline/internal/fixture"
	p "ferrowmere.coop/tallyline/protocol"
)

// BenchmarkApply times the one stage of a burst that cannot run in parallel.
func BenchmarkApply(b *testing.B) {
	const accounts, syncs, spends = 300_000, 2000, 500
	w := newWorld(b)
	var burst [][]byte
	for range syncs {
		d := w.open(1e6, 1).phones[0]
		d.sync(0)
		for range spends {
			d.Add(fixture.Spend(p.AccountID(accounts*math.Pow(rand.Float64(), 3)), 1+rand.N[p.Amount](400)))
		}
		burst = append(burst, d.request(0))
	}
	for range accounts / p.MaxOpenings {
		w.order(p.Action{Kind: p.OpenAccounts, Openings: make([]p.Opening, p.MaxOpenings)})
	}
	verified := verify(b, burst)
	for b.Loop() {
		l := w.Clone()
		for block := range slices.Chunk(verified, 100) {
			l.Apply(l.Height()+1, w.now, block)
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*syncs*spends), "ns/spend")
}
