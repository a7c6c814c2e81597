package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
)

// docs/storage.md tells an operator to remove the newest archive file if it has a bad sector.
func TestAnArchiveWithoutItsNewestFileIsNotIntact(t *testing.T) {
	mem, s := vfs.NewMem(), theStory()
	store := fixture.Must(s.start(mem))
	require.NoError(t, store.MarkIntact())
	require.NoError(t, s.tell(store, top, ignore))
	require.NoError(t, store.Close())
	volumes := disk.Series{FS: mem, Folder: folder + "/archive", Suffix: ".blocks"}
	firsts := fixture.Must(volumes.Heights())
	require.NoError(t, mem.Remove(volumes.Path(firsts[len(firsts)-1])))

	store = fixture.Must(s.start(mem))
	defer store.Close()
	require.Less(t, store.Height(), uint64(top))
	require.False(t, store.Intact(), "it has %d of the %d blocks that it signed for", store.Height(), top)
}
