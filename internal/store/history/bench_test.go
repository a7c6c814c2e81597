package history

import (
	"flag"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/protocol"
)

var (
	benchSpends     = flag.Int("spends", 20_000_000, "how many spends each benchmark indexes")
	benchGeneration = flag.Int("generation", DefaultGeneration, "list items in a generation; 1 writes the lists with every block")
	benchSeed       = flag.Uint64("seed", 1, "seeds the benchmarks' traffic")
)

const vendor protocol.AccountID = 1

// traffic makes runs like those of workloads/burst.json: a few payees get much, and most get little.
type traffic struct {
	rng         *rand.Rand
	accounts    int
	runLength   int
	vendorShare float64
	tips        map[protocol.DeviceID]uint64
}

func newTraffic(seed uint64, accounts, runLength int) *traffic {
	return &traffic{rng: rand.New(rand.NewPCG(seed, 0)), accounts: accounts, runLength: runLength, tips: map[protocol.DeviceID]uint64{}}
}

func (t *traffic) block(height uint64, runs int) []protocol.Posting {
	postings := make([]protocol.Posting, runs)
	entries := make([]protocol.Entry, t.runLength)
	for i := range postings {
		for j := range entries {
			to := 1 + protocol.AccountID(float64(t.accounts)*math.Pow(t.rng.Float64(), 3))
			if t.rng.Float64() < t.vendorShare {
				to = vendor
			}
			entries[j] = protocol.Entry{To: to, Amount: protocol.Amount(1 + 400*math.Pow(t.rng.Float64(), 2)), Time: 1_800_000_000}
		}
		device := protocol.DeviceID(3 + t.rng.IntN(3*t.accounts))
		postings[i] = protocol.Posting{
			Height: height, Time: 1_800_000_000_000, Account: protocol.AccountID(device / 3), Command: i,
			Accounts: protocol.AccountID(t.accounts + 1), Run: protocol.NewSegment(device, t.tips[device]+1, protocol.Hash{}, entries),
		}
		t.tips[device] += uint64(t.runLength)
	}
	return postings
}

// BenchmarkIndex measures the index alone, on a real disk. Run it with -benchtime 1x.
func BenchmarkIndex(b *testing.B) {
	for _, shape := range []struct {
		name                    string
		runLength, runsPerBlock int
		vendorShare, scale      float64
	}{
		{"burst", 500, 100, 0, 1},
		{"vendor", 500, 100, 0.5, 1},
		{"everyday", 2, 1, 0, 0.1},
	} {
		b.Run(shape.name, func(b *testing.B) {
			t := newTraffic(*benchSeed, 300_000, shape.runLength)
			t.vendorShare = shape.vendorShare
			blocks := make([][]protocol.Posting, int(float64(*benchSpends)*shape.scale)/shape.runLength/shape.runsPerBlock)
			for i := range blocks {
				blocks[i] = t.block(uint64(i+1), shape.runsPerBlock)
			}
			measureIndex(b, blocks, float64(len(blocks)*shape.runsPerBlock*shape.runLength))
		})
	}
}

func measureIndex(b *testing.B, blocks [][]protocol.Posting, spends float64) {
	dir, top := b.TempDir(), uint64(len(blocks))
	x, err := Open(disk.OS, dir, *benchGeneration, slog.New(slog.DiscardHandler))
	require.NoError(b, err)
	start, startCPU := time.Now(), cpuTime(b)
	for i, postings := range blocks {
		require.NoError(b, x.Add(uint64(i+1), postings))
	}
	require.NoError(b, x.Flush())
	b.ReportMetric(spends/time.Since(start).Seconds(), "spends/s")
	for x.db.Metrics().Compact.NumInProgress > 0 {
		time.Sleep(10 * time.Millisecond)
	}
	b.ReportMetric(float64(cpuTime(b)-startCPU)/spends, "cpu-ns/spend")
	written := x.db.Metrics().Total()
	b.ReportMetric(float64(written.TableBytesFlushed+written.TableBytesCompacted+written.BlobBytesFlushed+written.BlobBytesCompacted)/spends, "written-B/spend")
	require.NoError(b, x.Close())
	b.ReportMetric(float64(folderSize(b, dir))/spends, "disk-B/spend")

	start = time.Now()
	x, err = Open(disk.OS, dir, *benchGeneration, slog.New(slog.DiscardHandler))
	require.NoError(b, err)
	defer x.Close()
	b.ReportMetric(time.Since(start).Seconds()*1000, "open-ms")
	b.ReportMetric(firstPageMillis(b, x, top, vendor), "vendor-page-ms")
	b.ReportMetric(firstPageMillis(b, x, top, 2_000), "member-page-ms")
	b.ReportMetric(0, "ns/op")
}

// BenchmarkUpdate measures the index's part of a payee's update: 500 receipts from different payers, and 200 lines of news.
func BenchmarkUpdate(b *testing.B) {
	x, err := Open(disk.OS, b.TempDir(), DefaultGeneration, slog.New(slog.DiscardHandler))
	require.NoError(b, err)
	defer x.Close()
	t, top := newTraffic(*benchSeed, 50_000, 500), uint64(*benchSpends/50_000)
	var payers []protocol.DeviceID
	for height := range top {
		postings := t.block(height+1, 100)
		require.NoError(b, x.Add(height+1, postings))
		for _, p := range postings {
			payers = append(payers, p.Run.Device)
		}
	}
	require.NoError(b, x.Flush())
	tell := func() {
		q, views := &protocol.Query{Height: top, Account: vendor}, make([]protocol.SpendView, 500)
		for i := range views {
			q.Spends = append(q.Spends, protocol.SpendID{Device: payers[t.rng.IntN(len(payers))], Seq: 1 + t.rng.Uint64N(500)})
			views[i] = protocol.SpendView{SpendID: q.Spends[i], Confirmed: true}
		}
		require.NoError(b, x.Tell(b.Context(), q, views))
	}
	news := func() {
		_, err := x.Statement(b.Context(), &protocol.Query{Height: top, Account: protocol.AccountID(1 + t.rng.IntN(10_000)), Newest: true, Limit: 200})
		require.NoError(b, err)
	}
	for range len(payers) / 50 { // until nearly every run has been asked about
		tell()
	}
	for name, read := range map[string]func(){"receipts": tell, "news": news} {
		b.Run(name, func(b *testing.B) {
			start := cpuTime(b)
			for b.Loop() {
				read()
			}
			b.ReportMetric(float64((cpuTime(b)-start).Microseconds())/float64(b.N), "cpu-µs/op")
		})
	}
}

// firstPageMillis times a full first page, oldest first and newest first, and reports the slower.
func firstPageMillis(b *testing.B, x *Index, height uint64, account protocol.AccountID) float64 {
	var took []float64
	for _, newest := range []bool{true, false} {
		start := time.Now()
		_, err := x.Statement(b.Context(), &protocol.Query{Height: height - 1, Account: account, Newest: newest})
		require.NoError(b, err)
		took = append(took, time.Since(start).Seconds()*1000)
	}
	return slices.Max(took)
}

func cpuTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func folderSize(b *testing.B, dir string) (size int64) {
	files, err := os.ReadDir(dir)
	require.NoError(b, err)
	for _, file := range files {
		info, err := file.Info()
		require.NoError(b, err)
		size += info.Size()
	}
	return size
}
