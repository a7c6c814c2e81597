package store

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// lostAt is where these tests' store loses its index. It has checkpoints at 7 and 14.
const lostAt = 16

// longStory is theStory, and then empty blocks enough to overflow the tail.
var longStory = sync.OnceValue(func() *story {
	s, l := &story{Coop: theStory().Coop}, ledger.New(theStory().Charter)
	for _, c := range theStory().chapters {
		s.apply(l, c.Block.Commands...)
	}
	for l.Height() < 4*maxTail {
		s.apply(l)
	}
	return s
})

func lostIndex(t *testing.T) *vfs.MemFS {
	mem := vfs.NewCrashableMem()
	require.NoError(t, theStory().run(mem, lostAt, ignore))
	flip(t, mem, folder+"/history/SEAL", 3)
	return mem
}

func (s *story) source() Source {
	return Source{Charter: s.Charter, Verifiers: s.Verifiers, Fetch: s.fetch}
}

// loadOnly starts a store but for its index, and counts the blocks that were replayed.
func (s *story) loadOnly(t *testing.T, fsys disk.FS) (store *Store, replayed int) {
	store = fixture.Must(Open(folder, Options{FS: fsys, Log: slog.New(slog.DiscardHandler), VolumeSize: 1000, Generation: 10}))
	from := s.source()
	from.Replayed = func(*ledger.Ledger, *ledger.Applied) { replayed++ }
	fixture.Must(store.Load(t.Context(), from))
	return store, replayed
}

func TestALostIndexIsNotWaitedFor(t *testing.T) {
	s, mem := theStory(), lostIndex(t)
	store, replayed := s.loadOnly(t, mem)
	require.Equal(t, lostAt-14, replayed)
	require.NoError(t, s.tell(store, top, ignore))
	require.True(t, store.Reindexing())
	require.Zero(t, store.History.Height())

	require.NoError(t, store.Reindex(t.Context(), s.source()))
	require.NoError(t, s.read(t, store))
	require.EqualValues(t, top, fixture.Must(s.audit(mem.CrashClone(vfs.CrashCloneCfg{}), folder)).Indexed, "after a power cut")
	require.NoError(t, store.Close())
}

// The blocks come once Reindex has begun, and are not durable, so it cannot read them.
func TestTheIndexMissesNoBlockThatComesWhileItIsBuilt(t *testing.T) {
	s := longStory()
	for _, more := range []int{0, 1, maxTail - 1, maxTail, maxTail + 1, 2 * maxTail} {
		store, _ := s.loadOnly(t, lostIndex(t))
		from := s.source()
		arrive := sync.OnceFunc(func() {
			for _, c := range s.chapters[lostAt:][:more] {
				_ = store.Append(&c.Block, c.Postings) // A failure ends the store.
			}
		})
		from.Verifiers = func(epoch uint32) (protocol.Verifier, error) { arrive(); return s.Verifiers(epoch) }
		require.NoError(t, store.Reindex(t.Context(), from))
		require.EqualValues(t, lostAt+more, store.History.Height())
		fixture.Must(store.Sync())
		require.NoError(t, s.tell(store, max(top, store.Height()+1), ignore))
		require.NoError(t, theStory().read(t, store))
		require.NoError(t, store.Close())
	}
}

func TestAPowerCutAtEveryWriteWhileTheIndexIsBuiltLosesNothing(t *testing.T) {
	var (
		s, mem, rng = theStory(), lostIndex(t), rand.New(rand.NewPCG(4, 4))
		promised    atomic.Uint64
		mu          sync.Mutex
		cuts        = map[*vfs.MemFS]uint64{}
	)
	promised.Store(lostAt)
	store, _ := s.loadOnly(t, errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		if height := promised.Load(); changes(op) {
			cuts[mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * rng.IntN(3), RNG: rng})] = height
		}
		return nil
	})))
	require.True(t, store.Reindexing())
	from, told := s.source(), make(chan error, 1)
	from.Verifiers = func(epoch uint32) (protocol.Verifier, error) {
		if epoch == 1 && promised.Load() == lostAt { // A checkpoint is saved with half an index.
			err := errors.Join(store.History.Await(t.Context(), handover), s.tell(store, 21, promised.Store))
			go func() { told <- errors.Join(err, s.tell(store, top, promised.Store)) }()
		}
		return s.Verifiers(epoch)
	}
	require.NoError(t, store.Reindex(t.Context(), from))
	require.NoError(t, errors.Join(<-told, s.read(t, store), store.Close()))
	t.Logf("%d power cuts", len(cuts))
	for cut, height := range cuts {
		s.reopen(t, cut, height)
	}
}

func TestBuildingTheIndexWaitsForPeersToBringABlockAndAHandover(t *testing.T) {
	s, mem := theStory(), lostIndex(t)
	flip(t, mem, folder+"/archive/000000000001.blocks", 50)
	store, _ := s.loadOnly(t, mem)
	defer store.Close()
	var fetched, asked atomic.Bool
	require.NoError(t, store.Reindex(t.Context(), Source{
		Charter: s.Charter,
		Fetch: func(ctx context.Context, height uint64) ([][]byte, error) {
			if !fetched.Swap(true) {
				return nil, errors.New("no peer answers")
			}
			return s.fetch(ctx, height)
		},
		Verifiers: func(epoch uint32) (protocol.Verifier, error) {
			if epoch == 1 && !asked.Swap(true) {
				return s.Roster.BlockVerifier(epoch)
			}
			return s.Verifiers(epoch)
		},
	}))
	require.NoError(t, s.tell(store, top, ignore))
	require.NoError(t, s.read(t, store))
}

func TestWithoutTheIndexBlocksThatLostTheirCertificateAreReplayed(t *testing.T) {
	s, mem := theStory(), lostIndex(t)
	for _, name := range fixture.Must(mem.List(folder + "/archive")) {
		if strings.HasSuffix(name, ".certificates") {
			require.NoError(t, mem.Remove(folder+"/archive/"+name))
		}
	}
	store, replayed := s.loadOnly(t, mem)
	defer store.Close()
	require.Equal(t, lostAt, replayed)
}
