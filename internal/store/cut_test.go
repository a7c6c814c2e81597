package store

import (
	"io"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// fork is the height up to which the two histories of these tests are one.
const fork = 5

// rivalStory returns a history that leaves theStory after the fork, as a recovery's does: it has a handover there, and then empty blocks.
func rivalStory() *story {
	old := theStory()
	s, l := &story{Coop: old.Coop}, ledger.New(old.Charter)
	for _, c := range old.chapters[:fork] {
		s.apply(l, c.Block.Commands...)
	}
	s.apply(l, s.Order(protocol.Action{Kind: protocol.Recover, Committee: fixture.Committee(1, 4)}, 0))
	for l.Height() < top {
		s.apply(l)
	}
	return s
}

func truncate(t *testing.T, fsys disk.FS, path string, size int) {
	data := fixture.Must(disk.Read(fsys, path))
	require.NoError(t, disk.Replace(fsys, path, func(w io.Writer) error { _, err := w.Write(data[:size]); return err }))
}

// cutBack returns a disk that had theStory's first nine blocks, until its file was cut within the block after the fork.
// It has then been given the rival history.
func cutBack(t *testing.T) (*vfs.MemFS, *story) {
	mem, old, rival := vfs.NewMem(), theStory(), rivalStory()
	store := fixture.Must(Open(folder, Options{FS: mem, Log: slog.New(slog.DiscardHandler)}))
	require.NoError(t, old.tell(store, fork, ignore))
	path := folder + "/archive/000000000001.blocks"
	good := fixture.Must(mem.Stat(path)).Size()
	require.NoError(t, old.tell(store, 9, ignore)) // with a checkpoint at 7
	require.NoError(t, store.Close())
	truncate(t, mem, path, int(good)+20)

	store = fixture.Must(Open(folder, Options{FS: mem, Log: slog.New(slog.DiscardHandler)}))
	fixture.Must(store.Load(t.Context(), Source{Charter: old.Charter, Verifiers: old.Verifiers}))
	require.EqualValues(t, fork, store.Height())
	for _, c := range rival.chapters[fork:] {
		require.NoError(t, store.Append(&c.Block, c.Postings))
		require.NoError(t, store.Certify(&c.certificate, c.Committee != nil))
	}
	require.NoError(t, store.Close())
	return mem, rival
}

func TestACheckpointOfBlocksThatWereCutOffIsNeverLoaded(t *testing.T) {
	mem, rival := cutBack(t)
	store, err := rival.start(mem)
	require.NoError(t, err, "the node cannot start")
	require.NoError(t, store.Close())
}

func TestTheIndexForgetsBlocksThatWereCutOff(t *testing.T) {
	mem, rival := cutBack(t)
	require.NoError(t, mem.RemoveAll(folder+"/checkpoints"))
	store := fixture.Must(rival.start(mem))
	defer store.Close()
	for account := range protocol.AccountID(members + 1) {
		page := fixture.Must(store.History.Statement(t.Context(), &protocol.Query{Height: top, Account: account}))
		if got, want := len(page.Entries), len(rival.statement(account)); got != want {
			t.Errorf("account %d has %d lines, and should have %d", account, got, want)
		}
	}
	// A node looks this up for any segment that ends below its device's tip.
	lost := theStory().chapters[7].Postings[0].Run
	if run := fixture.Must(store.History.Run(t.Context(), top, protocol.SpendID{Device: lost.Device, Seq: lost.First})); run != nil {
		require.NotPanics(t, func() { _, _ = store.Command(run) })
	}
}

func TestCertificatesOfBlocksThatWereCutOffAreNeverServed(t *testing.T) {
	mem, rival := cutBack(t)
	store := fixture.Must(Open(folder, Options{FS: mem, Log: slog.New(slog.DiscardHandler)}))
	defer store.Close()
	for from := uint64(1); from <= top; from++ {
		span := fixture.Must(store.Span(from, 1<<20))
		if o := span.Certificate.Outcome; o != rival.chapters[o.Height-1].Outcome {
			t.Fatalf("the span from block %d ends in the other history's certificate for block %d", from, o.Height)
		}
	}
}
