package history

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/protocol"
)

// BenchmarkUpdate measures the index's part of a payee's update in workloads/reconnect.json: about 500 receipts
// from different payers, and 200 lines of news. Before each cold one, the page cache forgets all the node's files.
func BenchmarkUpdate(b *testing.B) {
	dir := b.TempDir()
	x := newBurst(b, disk.OS, dir, *benchSpends, *benchGeneration, func(to protocol.AccountID) bool { return to%4 == 0 })
	payees, asked := slices.Collect(maps.Keys(x.receipts)), 0
	next := func() *protocol.Query {
		asked++
		payee := payees[asked%len(payees)]
		return &protocol.Query{Height: x.top, Account: payee, Spends: x.receipts[payee], Newest: true, Limit: 200}
	}
	receipts := func(q *protocol.Query) error { return x.Tell(b.Context(), q, confirmed(q.Spends)) }
	news := func(q *protocol.Query) error {
		_, err := x.Statement(b.Context(), q)
		return err
	}
	measure := func(name string, before func(), read func(*protocol.Query) error) {
		b.Run(name, func(b *testing.B) {
			var cpu, took time.Duration
			for b.Loop() {
				before()
				startCPU, start := cpuTime(b), time.Now()
				require.NoError(b, read(next()))
				took += time.Since(start)
				cpu += cpuTime(b) - startCPU
			}
			b.ReportMetric(float64(took)/float64(b.N), "ns/op")
			b.ReportMetric(float64(cpu.Microseconds())/float64(b.N), "cpu-µs/op")
		})
	}
	for range 200 {
		require.NoError(b, receipts(next()))
	}
	runtime.GC()
	measure("receipts", func() {}, receipts)
	measure("news", func() {}, news)
	measure("page", func() {}, func(q *protocol.Query) error { // as a wallet fetches to fill a gap
		q.Limit = protocol.MaxPage
		page, err := x.Statement(b.Context(), q)
		q.Body(&protocol.View{Statement: page})
		return err
	})
	measure("cold-receipts", func() { forgetPages(b, dir) }, receipts)
	measure("cold-news", func() { forgetPages(b, dir) }, news)
}

func forgetPages(b *testing.B, dir string) {
	paths, err := filepath.Glob(filepath.Join(dir, "*", "*"))
	require.NoError(b, err)
	for _, path := range paths {
		if file, err := os.Open(path); err == nil { // Pebble may have removed it.
			require.NoError(b, errors.Join(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close()))
		}
	}
}
