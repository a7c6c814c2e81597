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
