package ledger_test

import (
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"runtime/metrics"
	"testing"

	p "ferrowmere.coop/tallyline/protocol"
)

// BenchmarkAFederation times what grows with the ledger and not with its load, for 3 million accounts.
func BenchmarkAFederation(b *testing.B) {
	w := newWorld(b)
	openings := make([]p.Opening, p.MaxOpenings)
	for n := 0; n < 3_000_000; n += len(openings) {
		for i := range openings {
			openings[i] = p.Opening{Name: fmt.Sprint("member ", n+i), Limit: 1000, Devices: make([]p.Enrolment, 1+i%2)}
			for k := range openings[i].Devices {
				binary.BigEndian.PutUint64(openings[i].Devices[k].Key[:], rand.Uint64())
			}
		}
		order := coop.OrderAfter(w.Point(), p.Action{Kind: p.OpenAccounts, Openings: openings}, w.now+1000)
		equal(b, w.Apply(w.Height()+1, w.now, verify(b, [][]byte{order})).Results[0].Code, p.OK) // w.order would check every account each time.
	}
	b.Run("a collection", func(b *testing.B) {
		samples := []metrics.Sample{{Name: "/cpu/classes/gc/total:cpu-seconds"}, {Name: "/gc/heap/live:bytes"}}
		runtime.GC()
		metrics.Read(samples)
		before := samples[0].Value.Float64()
		for b.Loop() {
			runtime.GC()
		}
		metrics.Read(samples)
		b.ReportMetric(1000*(samples[0].Value.Float64()-before)/float64(b.N), "cpu-ms/op")
		b.ReportMetric(float64(samples[1].Value.Uint64()>>20), "live-MiB")
	})
	b.Run("a checkpoint", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			if _, err := w.Snapshot().WriteTo(io.Discard); err != nil {
				b.Fatal(err)
			}
		}
	})
}
