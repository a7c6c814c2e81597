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
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

var (
	benchBlocks  = flag.Uint64("blocks", 1_000_000, "how many blocks to store; a year has 160 million")
	benchMembers = flag.Int("members", 300_000, "members, with three devices each; a block has one sync for each 300,000")
)

// BenchmarkEveryday shows how a store's disk and memory grow, at a far quicker pace than a committee
// could. Its syncs are of the real size but not signed, and its checkpoints are empty.
// Run it with -benchtime 1x -v, and with CGO_ENABLED=0 so that Pebble's memory is counted.
func BenchmarkEveryday(b *testing.B) {
	dir, rng := b.TempDir(), rand.New(rand.NewPCG(1, 1))
	options := Options{Log: slog.New(slog.DiscardHandler)}
	store, err := Open(dir, options)
	require.NoError(b, err)
	tips := make([]uint64, 3**benchMembers+1)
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

func everydayBlock(height uint64, rng *rand.Rand, tips []uint64) (block *protocol.Block, postings []protocol.Posting) {
	block = &protocol.Block{Height: height, Time: fixture.Founded + protocol.Time(200*height), Results: protocol.Hash{1}}
	for range max(*benchMembers/300_000, 1) {
		postings = append(postings, addEverydaySync(block, rng, tips))
	}
	return block, postings
}

func addEverydaySync(block *protocol.Block, rng *rand.Rand, tips []uint64) protocol.Posting {
	accounts, device, now := float64(*benchMembers), 1+rng.IntN(len(tips)-1), block.Time
	entries := make([]protocol.Entry, 1+rng.IntN(2))
	for i := range entries {
		entries[i] = protocol.Entry{
			To: 1 + protocol.AccountID(accounts*math.Pow(rng.Float64(), 3)), Amount: 1 + protocol.Amount(rng.IntN(5000)), Time: now.Std().Unix() - rng.Int64N(86400),
		}
		if rng.IntN(2) == 0 { // A payment is typed, or answers a till's request.
			entries[i].GrantedAt = fixture.Founded
		} else {
			entries[i].Ref = "till-123456-eKq3x9TbwB7/2.50"
		}
	}
	run := protocol.NewSegment(protocol.DeviceID(device), tips[device]+1, protocol.Hash{}, entries)
	tips[device] = run.Last()
	command := protocol.Command{Sync: &protocol.Sync{Segment: run, Request: protocol.Request{Number: run.First}}}.Encode(protocol.Hash{})
	block.Commands = append(block.Commands, command)
	return protocol.Posting{
		Height: block.Height, Time: now, Account: protocol.AccountID(device+2) / 3, Run: run, Command: len(block.Commands) - 1, Accounts: protocol.AccountID(accounts) + 1,
	}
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

// BenchmarkReplayEveryday times what a node with an empty disk does with each block that it fetches:
// it decodes, applies, archives and indexes it. Run it with -benchtime 1x.
func BenchmarkReplayEveryday(b *testing.B) {
	coop := fixture.New("Bench", 7)
	blocks, l := everydayLedger(b, coop)
	store, err := Open(b.TempDir(), Options{Log: slog.New(slog.DiscardHandler)})
	require.NoError(b, err)
	defer store.Close()
	replayed := ledger.New(coop.Charter)
	replay := func(encoded [][]byte) {
		require.NoError(b, Replay(b.Context(), replayed, protocol.Verifiers(coop.Verifiers).ForArchive(), func(yield func(*protocol.Block, error) bool) {
			for i := 0; i < len(encoded) && yield(protocol.DecodeBlock(encoded[i])); i++ {
			}
		}, func(applied *ledger.Applied) error { return store.Append(&applied.Block, applied.Postings) }))
		require.NoError(b, store.SaveCheckpoint(replayed.Height(), func(io.Writer) error { return nil }))
	}
	everyday := len(blocks) - int(*benchBlocks)
	replay(blocks[:everyday])
	b.ResetTimer()
	replay(blocks[everyday:])
	b.ReportMetric(float64(*benchBlocks)/b.Elapsed().Seconds(), "blocks/s")
	require.Equal(b, l.OutcomeHash(), replayed.OutcomeHash())
}

// everydayLedger opens 300,000 accounts, gives each device a grant, and then makes blocks of one sync with one spend.
func everydayLedger(b *testing.B, coop *fixture.Coop) (blocks [][]byte, l *ledger.Ledger) {
	const accounts = 300_000
	l, rng, key := ledger.New(coop.Charter), rand.New(rand.NewPCG(1, 1)), fixture.Key("every device")
	apply := func(commands ...[]byte) {
		applied := l.Apply(l.Height()+1, fixture.Founded+protocol.Time(200*l.Height()), coop.Verifier.ForArchive().VerifyAll(commands))
		require.Len(b, applied.Block.Commands, len(commands))
		blocks = append(blocks, applied.Block.Encode())
	}
	opening := protocol.Opening{Name: "Member", Limit: 1e6, Devices: []protocol.Enrolment{{Key: protocol.PublicKeyOf(key)}}}
	logs := make([]fixture.Log, accounts)
	for first := 0; first < accounts; first += protocol.MaxOpenings {
		apply(coop.Order(protocol.Action{Kind: protocol.OpenAccounts, Openings: slices.Repeat([]protocol.Opening{opening}, protocol.MaxOpenings)}, fixture.Founded+1e9))
		var syncs [][]byte
		for i := first; i < first+protocol.MaxOpenings; i++ {
			logs[i] = fixture.Log{Coop: coop, Device: protocol.DeviceID(i + 1), Key: key}
			syncs = append(syncs, logs[i].Sync(1, 0, protocol.Request{Number: 1, Demand: protocol.Demand{Need: 1}}))
		}
		apply(syncs...)
	}
	for n := range *benchBlocks {
		log := &logs[rng.IntN(accounts)]
		log.Add(fixture.Spend(1+protocol.AccountID(accounts*math.Pow(rng.Float64(), 3)), 1+protocol.Amount(rng.IntN(50))))
		apply(log.Sync(log.Last(), log.Last(), protocol.Request{Number: n + 2, Demand: protocol.Demand{Need: 1}}))
	}
	require.Equal(b, *benchBlocks, l.SpendCount())
	return blocks, l
}
