package store

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/store/history"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

const recentPath = folder + "/" + indexFolder + "/" + recentFolder

// goBack takes a store's recent index back by a few postings.
func (s *story) goBack(t *testing.T, store, donor *Store) {
	height, upTo := store.Index().Wanted()
	excerpt := fixture.Must(donor.Excerpt(t.Context(), s.Ledger, height, upTo, 150))
	require.Equal(t, fixture.Must(store.HashAt(t.Context(), s.Ledger, height)), excerpt.Outcome)
	require.NoError(t, store.Prepend(excerpt.Postings))
}

// newsSince returns the lowest height since which the store tells every account's news. It fails the test on a wrong answer.
func (s *story) newsSince(t *testing.T, store *Store) uint64 {
	t.Helper()
	for since := uint64(top); ; since-- {
		for account := range protocol.AccountID(members + 1) {
			page, err := store.Index().Statement(t.Context(), &protocol.Query{Height: top, Account: account, Newest: true, Since: since})
			if err == history.ErrLacking {
				return since + 1
			}
			require.NoError(t, err)
			want := slices.DeleteFunc(s.statement(account), func(l protocol.Line) bool { return l.Height <= since })
			slices.Reverse(want)
			require.True(t, slices.Equal(want, page.Entries), "the news of account %d since height %d", account, since)
		}
		if since == 0 {
			return 0
		}
	}
}

func TestAStoreWithAGapTellsRecentNewsAndGoesOnAfterAStop(t *testing.T) {
	s, mem := theStory(), skipped(t)
	donor, _ := s.donor(t, vfs.NewMem())
	store, _ := s.loadOnly(t, mem)
	require.NoError(t, s.tell(store, top, ignore))
	require.EqualValues(t, snapshotAt, s.newsSince(t, store))
	s.goBack(t, store, donor)
	reached := s.newsSince(t, store)
	require.Less(t, reached, uint64(snapshotAt))
	require.NoError(t, store.Close())

	store, _ = s.loadOnly(t, mem)
	defer store.Close()
	require.Equal(t, reached, s.newsSince(t, store))
	s.fill(t, store)
	require.NoError(t, store.Reindex(t.Context(), s.source()))
	require.Zero(t, s.newsSince(t, store))
	require.NoError(t, store.Prepend([]byte("an excerpt that was on its way")))
	_, err := mem.Stat(recentPath)
	require.Error(t, err, "the recent index is left on the disk")
}

// withRecentIndex returns a disk that has lost its whole index, and whose recent one goes from before height 14 to the story's end.
func withRecentIndex(t *testing.T) *vfs.MemFS {
	s, mem := theStory(), lostIndex(t)
	donor, _ := s.donor(t, vfs.NewMem())
	store, _ := s.loadOnly(t, mem)
	s.goBack(t, store, donor)
	require.NoError(t, errors.Join(s.tell(store, top, ignore), store.Close()))
	return mem
}

func TestARecentIndexThatMayBeWrongIsBegunAgain(t *testing.T) {
	s := theStory()
	for name, spoil := range map[string]func(*vfs.MemFS){
		"it is damaged":          func(mem *vfs.MemFS) { flip(t, mem, recentPath+"/SEAL", 3) },
		"a recovery cuts blocks": func(mem *vfs.MemFS) { require.NoError(t, history.Discard(mem, folder+"/"+indexFolder)) },
		"the archive loses its end": func(mem *vfs.MemFS) {
			volumes := slices.DeleteFunc(fixture.Must(mem.List(folder+"/archive")), func(name string) bool { return !strings.HasSuffix(name, ".blocks") })
			truncate(t, mem, folder+"/archive/"+slices.Max(volumes), 40)
		},
	} {
		mem := withRecentIndex(t)
		spoil(mem)
		store, replayed := s.loadOnly(t, mem)
		checkpoint := store.Height() - uint64(replayed)
		require.NoError(t, s.tell(store, top, ignore))
		require.Equal(t, checkpoint, s.newsSince(t, store), name)
		require.NoError(t, store.Close())
	}
}

func TestLong_APowerCutAtEveryWriteOfARecentIndexGivesNoWrongNews(t *testing.T) {
	var (
		s, mem, rng = theStory(), lostIndex(t), rand.New(rand.NewPCG(6, 8))
		donor, _    = s.donor(t, vfs.NewMem())
		mu          sync.Mutex
		cuts        []*vfs.MemFS
	)
	serve := func(store *Store) {
		for height := store.Height(); height < top || store.Index().After() > 0; height = min(height+2, top) {
			if store.Index().After() > 0 {
				s.goBack(t, store, donor)
			}
			require.NoError(t, s.tell(store, min(height+2, top), ignore))
		}
		require.Zero(t, s.newsSince(t, store))
		require.NoError(t, store.Reindex(t.Context(), s.source()))
		require.NoError(t, errors.Join(s.read(t, store), store.Close()))
	}
	store, _ := s.loadOnly(t, errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		if changes(op) {
			cuts = append(cuts, mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * rng.IntN(3), RNG: rng}))
		}
		return nil
	})))
	serve(store)
	t.Logf("%d power cuts", len(cuts))
	for _, cut := range cuts {
		store, _ := s.loadOnly(t, cut)
		serve(store)
	}
}
