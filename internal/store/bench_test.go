package store

import (
	"flag"
	"io"
	"io/fs"
	"log/slog"
	"math"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

var benchBlocks = flag.Uint64("blocks", 1_000_000, "how many one-sync blocks to store; a year has 160 million")

// BenchmarkEveryday shows how a store's disk and memory grow, at a far quicker pace than a committee
// could. Its syncs are of the real size but not signed, and its checkpoints are empty.
// Run it with -benchtime 1x -v, and with CGO_ENABLED=0 so that Pebble's memory is counted.
func BenchmarkEveryday(b *testing.B) {
	dir, rng := b.TempDir(), rand.New(rand.NewPCG(1, 1))
	options := Options{Log: slog.New(slog.DiscardHandler)}
	store, err := Open(dir, options)
	require.NoError(b, err)
	tips := make([]uint64, 900_001)
	for height := uint64(1); height <= *benchBlocks; height++ {
		block, postings := everydayBlock(height, rng, tips)
		require.NoError(b, store.Append(block, postings))
		require.NoError(b, store.Certify(&protocol.Certificate{Outcome: protocol.Outcome{Height: height}, Votes: make([]protocol.Vote, 5)}, false))
		if height%25_000 == 0 {
			require.NoError(b, store.SaveCheckpoint(height, func(io.Writer) error { return nil }))
		}
		if height%(*benchBlocks/8) == 0 {
			b.Logf("%9d blocks: archive %.0f and index %.0f bytes a block, %d MiB of live memory", height,
				sizeOf(b, dir, archiveFolder)/float64(height), sizeOf(b, dir, indexFolder)/float64(height), liveMemory()>>20)
		}
	}
	require.NoError(b, store.Close())
	start := time.Now()
	store, err = Open(dir, options)
	require.NoError(b, err)
	b.ReportMetric(time.Since(start).Seconds()*1000, "open-ms")
	require.NoError(b, store.Close())
}

func everydayBlock(height uint64, rng *rand.Rand, tips []uint64) (*protocol.Block, []protocol.Posting) {
	const accounts = 300_000
	device, now := 1+rng.IntN(len(tips)-1), fixture.Founded+protocol.Time(200*height)
	entries := make([]protocol.Entry, 1+rng.IntN(2))
	for i := range entries {
		entries[i] = protocol.Entry{
			To: 1 + protocol.AccountID(accounts*math.Pow(rng.Float64(), 3)), Amount: 1 + protocol.Amount(rng.IntN(5000)), Time: now.Std().Unix() - rng.Int64N(86400),
		}
	}
	run := protocol.NewSegment(protocol.DeviceID(device), tips[device]+1, protocol.Hash{}, entries)
	tips[device] = run.Last()
	command := protocol.Command{Sync: &protocol.Sync{Segment: run, Request: protocol.Request{Number: run.First}}}.Encode(protocol.Hash{})
	return &protocol.Block{Height: height, Time: now, Results: protocol.Hash{1}, Commands: [][]byte{command}},
		[]protocol.Posting{{Height: height, Time: now, Account: protocol.AccountID(device+2) / 3, Run: run, Accounts: accounts + 1}}
}

func sizeOf(b *testing.B, dir, part string) (size float64) {
	require.NoError(b, filepath.Walk(filepath.Join(dir, part), func(_ string, info fs.FileInfo, err error) error {
		if err == nil { // A compaction may have removed the file.
			size += float64(info.Size())
		}
		return nil
	}))
	return size
}

func liveMemory() uint64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return stats.HeapAlloc
}
