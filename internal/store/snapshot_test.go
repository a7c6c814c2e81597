package store

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/internal/store/archive"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// snapshotAt is the story's last checkpoint.
const snapshotAt = 21

// donor returns a store that has the whole story, and its last checkpoint as f+1 nodes have signed it.
func (s *story) donor(t *testing.T, fsys disk.FS) (*Store, *protocol.Snapshot) {
	store := fixture.Must(s.start(fsys))
	t.Cleanup(func() { store.Close() })
	require.NoError(t, s.tell(store, top, ignore))
	m := fixture.Must(store.Manifest(t.Context(), s.Ledger, snapshotAt))
	snapshot := m.Vouch(s.newest(), fixture.NodeKey(1, 0))
	snapshot.Votes = append(snapshot.Votes, m.Vouch(s.newest(), fixture.NodeKey(1, 1)).Votes...)
	return store, snapshot
}

func (s *story) newest() *protocol.Roster { return fixture.Must(s.Roster.Follow(s.handovers...)) }

func (s *story) blocks(first, last uint64) (blocks []*protocol.Block) {
	for _, c := range s.chapters[first-1 : last] {
		blocks = append(blocks, &c.Block)
	}
	return blocks
}

func openOnly(fsys disk.FS, folder string) *Store {
	return fixture.Must(Open(folder, Options{FS: fsys, Log: slog.New(slog.DiscardHandler), VolumeSize: 1000, Generation: 10}))
}

// skip has a store take a snapshot as a node does, unless it has it already.
func (s *story) skip(t *testing.T, fsys disk.FS, donor *Store, snapshot *protocol.Snapshot) {
	store := openOnly(fsys, folder)
	defer func() { require.NoError(t, store.Close()) }()
	if slices.Contains(fixture.Must(store.Checkpoints()), snapshotAt) {
		return
	}
	incoming := fixture.Must(store.Receive(&snapshot.Manifest))
	for _, i := range incoming.Missing {
		require.NoError(t, incoming.Put(i, fixture.Must(donor.Piece(&snapshot.Manifest, i, protocol.PublicKey{}))))
	}
	require.NoError(t, incoming.Close())
	require.NoError(t, store.Extend(snapshot.Previous, s.blocks(snapshotAt, snapshotAt+1), &s.chapters[snapshotAt].certificate))
	require.NoError(t, store.Adopt(t.Context(), s.Ledger, snapshot))
}

// fill gives a store its history, five blocks at a time.
func (s *story) fill(t *testing.T, store *Store) {
	for store.Lacking() > 0 {
		gap := store.Gaps()[0]
		require.EqualValues(t, s.chapters[gap.Last-1].Outcome.Hash(s.Ledger), gap.Anchor)
		first, previous := max(gap.First+4, gap.Last)-4, s.Ledger
		if first > 1 {
			previous = s.chapters[first-2].Outcome.Hash(s.Ledger)
		}
		var certificates []*protocol.Certificate
		if first <= handover && handover <= gap.Last {
			certificates = append(certificates, &s.chapters[handover-1].certificate)
		}
		require.NoError(t, store.Fill(previous, s.blocks(first, gap.Last), certificates))
	}
}

// finish loads a store that has taken the snapshot, and takes it to the end of the story and back to its beginning.
func (s *story) finish(t *testing.T, fsys disk.FS) {
	store, replayed := s.loadOnly(t, fsys)
	require.EqualValues(t, store.Height()-snapshotAt, replayed)
	require.NoError(t, s.tell(store, top, ignore))
	s.fill(t, store)
	require.NoError(t, store.Reindex(t.Context(), s.source()))
	require.NoError(t, errors.Join(s.read(t, store), store.Close()))
	require.EqualValues(t, top, fixture.Must(s.audit(fsys, folder)).Indexed)
}

func TestLong_APowerCutAtEveryWriteOfASnapshotAndItsHistoryLosesNothing(t *testing.T) {
	s := theStory()
	donor, snapshot := s.donor(t, vfs.NewMem())
	for _, had := range []uint64{0, 8} {
		var (
			mem, rng = vfs.NewCrashableMem(), rand.New(rand.NewPCG(5, had))
			mu       sync.Mutex
			cuts     []*vfs.MemFS
		)
		require.NoError(t, s.run(mem, had, ignore))
		cutting := errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if mu.Lock(); changes(op) && !strings.Contains(op.Path, indexFolder) {
				cuts = append(cuts, mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * rng.IntN(3), RNG: rng}))
			}
			mu.Unlock()
			return nil
		}))
		s.skip(t, cutting, donor, snapshot)
		s.finish(t, cutting)
		t.Logf("%d power cuts", len(cuts))
		for _, cut := range cuts {
			store := openOnly(cut, folder)
			for height := range had {
				fixture.Must(store.Block(height + 1))
			}
			require.NoError(t, store.Close())
			s.skip(t, cut, donor, snapshot)
			s.finish(t, cut)
		}
	}
}

// skipped returns a disk that had 8 blocks, and has just taken the snapshot.
func skipped(t *testing.T) *vfs.MemFS {
	s, mem := theStory(), vfs.NewCrashableMem()
	donor, snapshot := s.donor(t, vfs.NewMem())
	require.NoError(t, s.run(mem, 8, ignore))
	s.skip(t, mem, donor, snapshot)
	return mem
}

func TestAStoreWithAGapServesWhatItHasAndRefusesTheRest(t *testing.T) {
	s, mem := theStory(), skipped(t)
	_, err := s.audit(mem, folder)
	require.ErrorIs(t, err, archive.ErrLacking)
	height, err := Copy(t.Context(), mem, folder, "/backup", nil)
	require.ErrorIs(t, err, archive.ErrLacking)
	require.EqualValues(t, 8, height)

	store, _ := s.loadOnly(t, mem)
	defer store.Close()
	require.True(t, store.Reindexing())
	require.EqualValues(t, snapshotAt-1-8, store.Lacking())
	for height := uint64(1); height <= store.Height(); height++ {
		hash, err := store.HashAt(t.Context(), s.Ledger, height)
		if _, unread := store.Block(height); 8 < height && height < snapshotAt {
			require.ErrorIs(t, err, archive.ErrLacking)
			require.ErrorIs(t, unread, archive.ErrLacking)
		} else {
			require.Equal(t, s.chapters[height-1].Outcome.Hash(s.Ledger), hash)
		}
		fixture.Must(store.archive.Check(height)) // A gap is no damage.
	}
}

func TestAGapThatLosesItsFileIsMendedAndOneThatLosesAllAboveItIsGone(t *testing.T) {
	s, mem := theStory(), skipped(t)
	flip(t, mem, folder+"/archive/000000000021.gap", 20)
	s.reopen(t, mem, snapshotAt)

	mem = skipped(t)
	truncate(t, mem, folder+"/archive/000000000021.blocks", 40)
	s.reopen(t, mem, 8)
}

func TestWithNoCheckpointAboveAGapLoadingWaitsForTheHistory(t *testing.T) {
	s, mem := theStory(), skipped(t)
	flip(t, mem, folder+"/checkpoints/000000000021.state", 40)
	store, from := openOnly(mem, folder), s.source()
	defer store.Close()
	from.Replayed = func(l *ledger.Ledger, _ *ledger.Applied) {
		if l.Height() == 8 {
			time.AfterFunc(10*time.Millisecond, func() { s.fill(t, store) })
		}
	}
	require.Equal(t, store.Height(), fixture.Must(store.Load(t.Context(), from)).Height())
}

// countReplays returns a source that notes the epochs whose blocks are replayed, and calls at as it comes to each.
func (s *story) countReplays(epochs *[]uint32, at func(uint32)) Source {
	from := s.source()
	from.Verifiers = func(epoch uint32) (protocol.Verifier, error) {
		*epochs = append(*epochs, epoch)
		at(epoch)
		return s.Verifiers(epoch)
	}
	return from
}

func TestAnIndexThatIsStoppedHalfBuiltGoesOnFromThere(t *testing.T) {
	s, mem := theStory(), lostIndex(t)
	store, _ := s.loadOnly(t, mem)
	require.NoError(t, s.tell(store, top, ignore))
	ctx, stop := context.WithCancel(t.Context())
	var epochs []uint32
	require.ErrorIs(t, store.Reindex(ctx, s.countReplays(&epochs, func(epoch uint32) {
		if epoch == 1 && store.History.Await(ctx, handover) == nil {
			stop()
		}
	})), context.Canceled)
	require.NoError(t, store.Close())

	store, _ = s.loadOnly(t, mem)
	defer store.Close()
	require.NoError(t, store.Reindex(t.Context(), s.countReplays(&epochs, func(uint32) {})))
	require.Equal(t, []uint32{0, 1, 1}, epochs)
	require.NoError(t, s.read(t, store))
}

func TestASnapshotGoesOnWithThePiecesThatAreWhole(t *testing.T) {
	mem, data := vfs.NewMem(), make([]byte, 3*protocol.PieceSize+5)
	rand.NewChaCha8([32]byte{}).Read(data)
	pieces, m := slices.Collect(slices.Chunk(data, protocol.PieceSize)), &protocol.Manifest{Outcome: protocol.Outcome{Height: 9}, Size: int64(len(data))}
	for _, piece := range pieces {
		m.Pieces = append(m.Pieces, protocol.HashOf(piece))
	}
	store := openOnly(mem, folder)
	defer store.Close()
	receive := func(indexes ...int) (missing []int) {
		incoming := fixture.Must(store.Receive(m))
		for _, i := range indexes {
			require.NoError(t, incoming.Put(i, pieces[i]))
		}
		require.NoError(t, incoming.Close())
		return incoming.Missing
	}
	require.Equal(t, []int{0, 1, 2, 3}, receive(3, 0, 2))
	flip(t, mem, folder+"/checkpoints/000000000009.incoming", 2*protocol.PieceSize)
	require.Equal(t, []int{1, 2}, receive(1, 2))
	require.Empty(t, receive())
}

func TestEachPeerCanKeepOneCheckpointFromBeingPruned(t *testing.T) {
	s := longStory()
	store, snapshot := s.donor(t, vfs.NewMem())
	fixture.Must(store.Piece(&snapshot.Manifest, 0, protocol.PublicKey{1}))
	require.NoError(t, s.tell(store, 42, ignore))
	require.Equal(t, []uint64{snapshotAt, 35, 42}, fixture.Must(store.Checkpoints()))
	fixture.Must(store.Piece(fixture.Must(store.Manifest(t.Context(), s.Ledger, 35)), 0, protocol.PublicKey{1}))
	require.NoError(t, s.tell(store, 56, ignore))
	require.Equal(t, []uint64{35, 49, 56}, fixture.Must(store.Checkpoints()))
}

func TestADamagedCheckpointIsNeitherSignedNorServed(t *testing.T) {
	s, mem := theStory(), vfs.NewMem()
	store, snapshot := s.donor(t, mem)
	flip(t, mem, folder+"/checkpoints/000000000014.state", 40)
	flip(t, mem, folder+"/checkpoints/000000000021.state", 40)
	_, err := store.Manifest(t.Context(), s.Ledger, 14)
	require.ErrorIs(t, err, disk.ErrDamaged)
	_, err = store.Piece(&snapshot.Manifest, 0, protocol.PublicKey{})
	require.ErrorIs(t, err, disk.ErrDamaged)
}

func TestACopyStartsFromTheNewestCheckpointThatItCanTrust(t *testing.T) {
	s, mem := theStory(), vfs.NewMem()
	store, snapshot := s.donor(t, mem)
	startOf := func(to string, roster *protocol.Roster) (height uint64) {
		fixture.Must(Copy(t.Context(), mem, folder, to, nil))
		told, copied, from := fixture.Must(CopyCheckpoint(mem, folder, to, roster)), openOnly(mem, to), s.source()
		defer copied.Close()
		from.Restored = func(restored uint64) { height = restored }
		require.Equal(t, digestOf(s.chapters[top-1].state), digestOf(fixture.Must(copied.Load(t.Context(), from)).Snapshot()))
		require.Equal(t, told, height)
		return height
	}
	require.EqualValues(t, snapshotAt, startOf("/own", nil))
	require.Zero(t, startOf("/unsigned", s.newest()))
	require.NoError(t, store.KeepSignatures(snapshot.Vouch(s.newest(), fixture.NodeKey(1, 0))))
	require.Zero(t, startOf("/signed by one", s.newest()))
	require.NoError(t, store.KeepSignatures(snapshot))
	require.EqualValues(t, snapshotAt, startOf("/signed", s.newest()))

	require.NoError(t, vfs.Copy(mem, store.checkpoints.Path(14), store.checkpoints.Path(snapshotAt)))
	require.Zero(t, startOf("/forged", s.newest()))
	flip(t, mem, store.checkpoints.Path(snapshotAt), 40)
	require.EqualValues(t, 14, startOf("/damaged", nil))
}
