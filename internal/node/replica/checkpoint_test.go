package replica

import (
	"errors"
	"log/slog"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/internal/store"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
)

var coop = fixture.New("replica", 4)

// load opens a replica that saves a checkpoint after every hundred empty blocks, and returns the height that it began from.
func load(t *testing.T, fsys disk.FS) (r *Replica, from uint64) {
	log := slog.New(slog.DiscardHandler)
	r = New(coop.Charter, fixture.Must(store.Open("/store", store.Options{FS: fsys, Log: log})), 100, log)
	require.NoError(t, r.Load(t.Context(), store.Source{Charter: coop.Charter, Verifiers: coop.Verifiers, Restored: func(height uint64) { from = height }}))
	return r, from
}

// run takes a replica to a height, and returns its newest checkpoint.
func run(t *testing.T, fsys disk.FS, height uint64) uint64 {
	r, _ := load(t, fsys)
	var last *ledger.Applied
	for r.Height() < height {
		last = fixture.Must(r.Apply(r.Height()+1, coop.Charter.Founded, nil))
	}
	require.NoError(t, errors.Join(r.Certify(new(coop.Certify(last.Outcome, 3))), r.Close()))
	return slices.Max(fixture.Must(r.Store.Checkpoints()))
}

func TestCheckpointsFallAtTheSameHeightsWheneverANodeRestarts(t *testing.T) {
	restarted := vfs.NewMem()
	for _, height := range []uint64{130, 199, 345, 420} {
		require.Equal(t, run(t, vfs.NewMem(), height), run(t, restarted, height))
	}
}

func TestAReplayOfTheWholeArchiveIsNotMadeTwice(t *testing.T) {
	mem := vfs.NewMem()
	run(t, mem, 450)
	require.NoError(t, mem.RemoveAll("/store/checkpoints"))
	for _, resumes := range []bool{false, true} {
		r, from := load(t, mem)
		require.NoError(t, r.Close())
		require.Equal(t, resumes, from > 0)
	}
}
