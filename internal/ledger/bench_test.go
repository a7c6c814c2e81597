package ledger_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	p "ferrowmere.coop/tallyline/protocol"
)

// BenchmarkApply times the one stage of a burst that cannot run in parallel.
func BenchmarkApply(b *testing.B) { applyBurst(b, p.Levy{}, p.Levy{}) }

// BenchmarkApplyWithDues has every sync pay monthly dues and a share of its sales, during a round of collection.
func BenchmarkApplyWithDues(b *testing.B) {
	applyBurst(b, p.Levy{Share: 150}, p.Levy{Monthly: 100, Share: 150})
}

// BenchmarkApplyAtANewRate is the worst case: the share has only just changed, and the round has reached no payee.
func BenchmarkApplyAtANewRate(b *testing.B) {
	applyBurst(b, p.Levy{}, p.Levy{Monthly: 100, Share: 150})
}

func applyBurst(b *testing.B, before, levy p.Levy) {
	const accounts, syncs, spends = 300_000, 2000, 500
	w := newWorld(b)
	w.order(p.Action{Kind: p.SetLevy, Levy: before})
	var burst [][]byte
	for range syncs {
		d := w.open(1e6, 1).phones[0]
		d.sync(0)
		for range spends {
			d.Add(fixture.Spend(p.AccountID(accounts*math.Pow(rand.Float64(), 3)), 1+rand.N[p.Amount](400)))
		}
		burst = append(burst, d.request(0))
	}
	w.openMany(accounts, 0)
	w.order(p.Action{Kind: p.SetLevy, Levy: levy})
	if levy.Monthly > 0 {
		w.order(p.Action{Kind: p.ChargeDues, Amount: levy.Monthly})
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

// BenchmarkApplyOverlaps has each log come twice, first its half and then whole, as when two nodes are handed it at once.
func BenchmarkApplyOverlaps(b *testing.B) {
	const syncs, spends = 200, 500
	w := newWorld(b)
	var burst [][]byte
	for range syncs {
		d := w.open(1e6, 1).phones[0]
		d.sync(0)
		for n := range spends {
			if d.Add(fixture.Spend(1, 1)); n == spends/2 || n == spends-1 {
				burst = append(burst, d.request(0))
			}
		}
	}
	verified := verify(b, burst)
	for b.Loop() {
		l := w.Clone()
		l.Apply(l.Height()+1, w.now, verified)
		equal(b, l.SpendCount(), syncs*spends)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*syncs*spends), "ns/spend")
}

// BenchmarkUpdate times the ledger's part of an update about 500 receipts, at a height some syncs ago.
func BenchmarkUpdate(b *testing.B) {
	const syncs, spends, perBlock = 4000, 500, 100
	w := newWorld(b)
	var phones []*phone
	for range syncs {
		phones = append(phones, w.open(1e6, 1).phones[0])
	}
	var commands [][]byte
	q := &p.Query{Account: 7}
	for _, d := range phones {
		d.sync(0)
		for range spends {
			d.Add(fixture.Spend(p.AccountID(1+rand.N(syncs)), 1))
		}
		commands = append(commands, d.request(0))
	}
	for _, i := range rand.Perm(syncs)[:spends] {
		q.Spends = append(q.Spends, p.SpendID{Device: phones[i].Device, Seq: 1})
	}
	for block := range slices.Chunk(verify(b, commands), perBlock) {
		w.Apply(w.Height()+1, w.now, block)
	}
	for _, behind := range []uint64{0, 1000, 4000} {
		b.Run(fmt.Sprint(behind, " behind"), func(b *testing.B) {
			q.Height = w.Height() - behind/perBlock
			for b.Loop() {
				if err := w.Update(q, new(p.View)); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

// BenchmarkColdUpdate is the same with 200 lines of news, where the rows are too many for the processor's cache.
func BenchmarkColdUpdate(b *testing.B) {
	const accounts = 300_000
	w := newWorld(b)
	w.openMany(accounts, 3)
	q := &p.Query{Account: 7, Height: w.Height(), Spends: make([]p.SpendID, 500)}
	view := &p.View{Statement: &p.Statement{Entries: make([]p.Line, 200)}}
	for b.Loop() {
		for i := range q.Spends {
			q.Spends[i].Device = 1 + rand.N[p.DeviceID](3*accounts)
			view.Statement.Entries[i%200] = p.Line{Kind: p.MovedBySpend, From: 1 + rand.N[p.AccountID](accounts), Height: w.Height() + 1}
		}
		if view.Spends = nil; w.Update(q, view) != nil || w.NameParties(q, view) != nil || len(view.Update().Encode()) == 0 {
			b.Fatal("no update")
		}
	}
}

// BenchmarkSmallSyncs takes a block of short logs through the stages that every node runs, but for their signatures.
func BenchmarkSmallSyncs(b *testing.B) {
	w := newWorld(b)
	var commands [][]byte
	for range 500 {
		d := w.open(1e6, 2).phones[0]
		d.sync(0)
		d.Add(fixture.Spend(1, 1), fixture.Spend(2, 1))
		commands = append(commands, d.request(0))
	}
	b.ReportAllocs()
	for b.Loop() {
		w.Clone().Apply(w.Height()+1, w.now, coop.Verifier.ForArchive().VerifyAll(commands))
	}
}
