package store

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// The index keeps no copy of a long run in its payer's order, and reads it from the archive.
var storyOfLongRuns = sync.OnceValue(func() *story { return newStory(100, "till-1-eKq3x9TbwB7K/2.50") })

func TestALongRunIsReadBeforeItsBlockIsDurable(t *testing.T) {
	s := storyOfLongRuns()
	store := fixture.Must(s.start(vfs.NewMem()))
	defer store.Close()
	for _, c := range s.chapters {
		require.NoError(t, store.Append(&c.Block, c.Postings))
	}
	require.Zero(t, store.Height())
	require.Equal(t, s.statement(1), fixture.Must(store.History.Statement(t.Context(), &protocol.Query{Height: top, Account: 1})).Entries)
}

func TestALongRunThatIsDamagedInTheArchiveIsRefusedUntilMendedAndTheIndexIsKept(t *testing.T) {
	s, good := storyOfLongRuns(), vfs.NewCrashableMem()
	require.NoError(t, s.run(good, top, ignore))
	require.EqualValues(t, top, fixture.Must(s.audit(good, folder)).Indexed)
	const height = 12
	path := fmt.Sprintf("%s/%s/%012d.blocks", folder, archiveFolder, height)
	q, refused := &protocol.Query{Height: top, Account: s.chapters[height-1].Postings[0].Account}, 0
	for offset, size := 0, len(fixture.Must(disk.Read(good, path))); offset < size; offset += 1 + offset/8 {
		mem := good.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
		store := fixture.Must(s.start(mem))
		flip(t, mem, path, offset)
		page, err := store.History.Statement(t.Context(), q)
		if err != nil {
			refused++
			fixture.WantCode(t, err, protocol.Unavailable)
			require.NoError(t, store.Mend(t.Context(), err, s.fetch))
			page = fixture.Must(store.History.Statement(t.Context(), q))
		}
		require.Equal(t, s.statement(q.Account), page.Entries)
		require.NoError(t, store.Close())
	}
	require.Greater(t, refused, 10)
}
