package history

import (
	"flag"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/internal/store/archive"
	"ferrowmere.coop/tallyline/protocol"
)

var (
	benchSpends     = flag.Int("spends", 20_000_000, "how many spends each benchmark indexes")
	benchGeneration = flag.Int("generation", DefaultGeneration, "items in a generation")
	benchSeed       = flag.Uint64("seed", 1, "seeds the benchmarks' traffic")
)

const vendor protocol.AccountID = 1

// traffic makes runs like those of workloads/burst.json: a few payees get much, and most get little.
type traffic struct {
	rng         *rand.Rand
	accounts    int
	runLength   int
	vendorShare float64
	skew        float64
	tips        map[protocol.DeviceID]uint64
}

func newTraffic(seed uint64, accounts, runLength int) *traffic {
	return &traffic{rng: rand.New(rand.NewPCG(seed, 0)), accounts: accounts, runLength: runLength, skew: 3, tips: map[protocol.DeviceID]uint64{}}
}

func (t *traffic) block(height uint64, runs int) []protocol.Posting {
	postings := make([]protocol.Posting, runs)
	entries := make([]protocol.Entry, t.runLength)
	for i := range postings {
		for j := range entries {
			to := 1 + protocol.AccountID(float64(t.accounts)*math.Pow(t.rng.Float64(), t.skew))
			if t.rng.Float64() < t.vendorShare {
				to = vendor
			}
			entries[j] = protocol.Entry{To: to, Amount: protocol.Amount(1 + 400*math.Pow(t.rng.Float64(), 2)), Time: 1_799_700_000 + 500*int64(j)}
			if t.rng.IntN(2) == 0 { // A payment is typed, or answers a till's request.
				entries[j].GrantedAt = 1_799_600_000_000
			} else {
				entries[j].Ref = "till-123456-" + strconv.FormatUint(1<<62|t.rng.Uint64()>>2, 36)[:11] + "/2.50"
			}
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
	a, archived := archiveOf(b, disk.OS, b.TempDir(), blocks)
	x, err := Open(disk.OS, dir, a, *benchGeneration, slog.New(slog.DiscardHandler))
	require.NoError(b, err)
	start, startCPU := time.Now(), cpuTime(b)
	for i, postings := range blocks {
		require.NoError(b, x.Add(archived[i], postings))
	}
	require.NoError(b, x.Flush())
	b.ReportMetric(spends/time.Since(start).Seconds(), "spends/s")
	for x.db.Metrics().Compact.NumInProgress > 0 {
		time.Sleep(10 * time.Millisecond)
	}
	b.ReportMetric(float64(cpuTime(b)-startCPU)/spends, "cpu-ns/spend")
	written := x.db.Metrics().Total()
	b.ReportMetric(float64(uint64(x.written)+written.TableBytesFlushed+written.TableBytesCompacted+written.BlobBytesFlushed+written.BlobBytesCompacted)/spends, "written-B/spend")
	require.NoError(b, x.Close())
	b.ReportMetric(float64(folderSize(b, dir))/spends, "disk-B/spend")

	start = time.Now()
	x, err = Open(disk.OS, dir, a, *benchGeneration, slog.New(slog.DiscardHandler))
	require.NoError(b, err)
	defer x.Close()
	b.ReportMetric(time.Since(start).Seconds()*1000, "open-ms")
	b.ReportMetric(firstPageMillis(b, x, top, vendor), "vendor-page-ms")
	b.ReportMetric(firstPageMillis(b, x, top, 2_000), "member-page-ms")
	b.ReportMetric(0, "ns/op")
}

func archiveOf(t testing.TB, fsys disk.FS, dir string, blocks [][]protocol.Posting) (a *archive.Archive, archived []*protocol.Block) {
	a, err := archive.Open(fsys, dir, archive.DefaultVolumeSize, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(func() { a.Close() })
	for i, postings := range blocks {
		archived = append(archived, blockOf(uint64(i+1), postings, false))
		require.NoError(t, a.Append(archive.Record{Height: uint64(i + 1), Data: archived[i].Encode()}))
	}
	_, err = a.Sync()
	require.NoError(t, err)
	return a, archived
}

// A burst is an index of long runs, with the receipts that some payees hold: a quarter of their sales, as one device of four does.
type burst struct {
	*Index
	top      uint64
	receipts map[protocol.AccountID][]protocol.SpendID
}

func newBurst(t testing.TB, fsys disk.FS, dir string, spends, generation int, asks func(protocol.AccountID) bool) *burst {
	traffic, blocks := newTraffic(*benchSeed, spends/2000, 500), make([][]protocol.Posting, spends/10_000)
	b := &burst{top: uint64(len(blocks)), receipts: map[protocol.AccountID][]protocol.SpendID{}}
	traffic.skew = 1.6
	for i := range blocks {
		blocks[i] = traffic.block(uint64(i+1), 20)
		for _, p := range blocks[i] {
			for seq, e := range p.Run.All() {
				if asks(e.To) && e.To != p.Account && seq%4 == 0 && len(b.receipts[e.To]) < protocol.MaxUpdateSpends {
					b.receipts[e.To] = append(b.receipts[e.To], protocol.SpendID{Device: p.Run.Device, Seq: seq})
				}
			}
		}
	}
	for _, ids := range b.receipts {
		slices.SortStableFunc(ids, func(a, b protocol.SpendID) int { return int(a.Device) - int(b.Device) })
	}
	a, archived := archiveOf(t, fsys, dir+"/archive", blocks)
	var err error
	b.Index, err = Open(fsys, dir+folder, a, generation, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(func() { b.Close() })
	for i, postings := range blocks {
		require.NoError(t, b.Add(archived[i], postings))
	}
	require.NoError(t, b.Flush())
	return b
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
