package store

import (
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/store/archive"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// A quiet ledger makes a block every 30 s, and keeps a certificate every minute, all in one file. One peer's request of
// eight bytes must not have a node read that file thousands of times: nothing interrupts it, not even the node's stopping.
func TestOneRunOfAQuietLedgerReadsItsCertificatesOnlyAFewTimes(t *testing.T) {
	const days = 3
	var opened atomic.Int64
	counting := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpOpen && strings.HasSuffix(op.Path, ".certificates") {
			opened.Add(1)
		}
		return nil
	}))
	coop := fixture.New("quiet", 7)
	l, store := ledger.New(coop.Charter), fixture.Must(Open(folder, Options{FS: counting, Log: slog.New(slog.DiscardHandler)}))
	defer store.Close()
	var kept []archive.Record
	for l.Height() < days*24*60*2 {
		applied := l.Apply(l.Height()+1, fixture.Founded+protocol.Time(l.Height()*30_000), nil)
		require.NoError(t, store.Append(&applied.Block, nil))
		if l.Height()%2 == 0 {
			certificate := protocol.Certificate{Outcome: applied.Outcome, Votes: make([]protocol.Vote, 5)}
			kept = append(kept, archive.Record{Height: l.Height(), Data: certificate.Encode()})
		}
	}
	fixture.Must(store.Sync())
	require.NoError(t, store.archive.AddCertificates(kept...))

	opened.Store(0)
	_, blocks, err := store.RunTo(t.Context(), coop.Ledger, l.Height(), 15<<20)
	require.NoError(t, err)
	require.Len(t, blocks, int(l.Height()))
	require.Less(t, opened.Load(), int64(100), "times that a file of %d KB was read", len(kept)*len(kept[0].Data)>>10)
}

// A node that fetched its archive after an accepted loss has no certificates for the blocks before it.
func TestServingAStretchWithNoCertificatesBackwardsReadsItOnlyAFewTimes(t *testing.T) {
	var opened atomic.Int64
	counting := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpOpen && strings.HasSuffix(op.Path, ".blocks") {
			opened.Add(1)
		}
		return nil
	}))
	const volumeSize = 2 << 10
	coop := fixture.New("bare", 7)
	l, store := ledger.New(coop.Charter), fixture.Must(Open(folder, Options{FS: counting, VolumeSize: volumeSize, Log: slog.New(slog.DiscardHandler)}))
	defer store.Close()
	hashes := []protocol.Hash{coop.Ledger}
	for l.Height() < 4000 {
		applied := l.Apply(l.Height()+1, fixture.Founded, nil)
		require.NoError(t, store.Append(&applied.Block, nil))
		fixture.Must(store.Sync())
		hashes = append(hashes, applied.Outcome.Hash(coop.Ledger))
	}
	volumes := len(fixture.Must(counting.List(counting.PathJoin(folder, archiveFolder))))
	require.Greater(t, volumes, 50)

	opened.Store(0)
	for last := l.Height(); last > 0; {
		previous, blocks, err := store.RunTo(t.Context(), coop.Ledger, last, volumeSize)
		require.NoError(t, err)
		require.NotEmpty(t, blocks)
		last -= uint64(len(blocks))
		require.Equal(t, hashes[last], previous)
	}
	require.Less(t, opened.Load(), int64(10*volumes), "times that one of %d files was opened", volumes)
}
