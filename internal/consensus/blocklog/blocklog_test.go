package blocklog_test

import (
	"bytes"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/consensus/blocklog"
	"ferrowmere.coop/tallyline/internal/consensus/bundle"
	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/internal/testkit/memlog"
)

func TestWhatWasVotedForOrDecidedSurvivesAPowerCut(t *testing.T) {
	fsys := vfs.NewCrashableMem()
	l := memlog.Open(t, fsys)
	for height := int64(1); height <= 20; height++ {
		b := memlog.BundleOf(3, 5000)
		require.NoError(t, l.Store(b))
		if ok, err := l.Keep([]bundle.Digest{b.Digest}); !ok {
			t.Fatalf("the bundle was not kept: %v", err)
		}
		require.NoError(t, l.SaveVote([]byte("prevote")))
		if after := memlog.Open(t, fsys.CrashClone(vfs.CrashCloneCfg{})); !bytes.Equal(after.Bundle(b.Digest), b.Data) {
			t.Fatalf("a bundle voted for at height %d is lost", height)
		}
		require.NoError(t, l.Save(memlog.BlockOf(height, b)))
		if base, top := memlog.Open(t, fsys.CrashClone(vfs.CrashCloneCfg{})).Span(); base != 1 || top != height {
			t.Fatalf("after block %d, the block log holds %d to %d", height, base, top)
		}
	}
}

func TestPruningKeepsEveryBlockNotYetReleasedWithItsBundles(t *testing.T) {
	l := memlog.Open(t, vfs.NewMem())
	early := memlog.BundleOf(1, 100) // It arrives long before the block that names it.
	require.NoError(t, l.Store(early))
	for height := int64(1); height <= 60; height++ {
		b := memlog.BundleOf(1, 100)
		if height == 30 {
			b = early
		}
		require.NoError(t, errors.Join(l.Store(b), l.Save(memlog.BlockOf(height, b))))
	}
	require.NoError(t, l.Prune(29))
	for height := int64(30); height <= 60; height++ {
		if d := l.At(height); d == nil || l.Bundle(d.Digests()[0]) == nil {
			t.Fatalf("block %d was pruned before it was released", height)
		}
	}
	require.NoError(t, l.Prune(60))
	files, _ := l.Series().Heights()
	if most := memlog.Small.Files * memlog.Small.Blocks; len(files) != memlog.Small.Files || l.BundleCount() > most || l.DigestCount() > most || l.At(60) == nil {
		t.Errorf("%d files, %d bundles and %d digests are left", len(files), l.BundleCount(), l.DigestCount())
	}
}

func TestABlockLogFromANewerReleaseIsRefused(t *testing.T) {
	fsys := vfs.NewMem()
	l := memlog.Open(t, fsys)
	newer := disk.Format{Magic: blocklog.LogFileFormat.Magic, Version: blocklog.LogFileFormat.Version + 1}
	require.NoError(t, newer.WriteFile(fsys, l.Series().Path(9), nil))
	if _, err := blocklog.Open(fsys, "/chain", memlog.Small, memlog.Decode); !errors.Is(err, disk.ErrTooNew) {
		t.Errorf("got %v, want %v", err, disk.ErrTooNew)
	}
}

// Nothing is pruned until a block is delivered, and an engine may be started any number of times before that.
func TestRunsThatWriteNothingLeaveNoFiles(t *testing.T) {
	fsys := vfs.NewCrashableMem()
	l, decided, votedFor := memlog.Open(t, fsys), memlog.BundleOf(1, 100), memlog.BundleOf(2, 100)
	restart := func() {
		for range 20 {
			require.NoError(t, l.Close())
			l = memlog.Open(t, fsys)
		}
	}
	require.NoError(t, errors.Join(l.Store(decided), l.Save(memlog.BlockOf(1, decided))))
	restart()
	require.NoError(t, l.Store(votedFor))
	restart()
	require.NoError(t, l.AddRound([]byte("locked")))
	restart()
	files, err := l.Series().Heights()
	require.NoError(t, err)
	require.Len(t, files, 4, "three runs wrote something, and one is under way")

	l = memlog.Open(t, fsys.CrashClone(vfs.CrashCloneCfg{}))
	require.NotNil(t, l.At(1))
	require.Equal(t, decided.Data, l.Bundle(decided.Digest))
	require.Equal(t, votedFor.Data, l.Bundle(votedFor.Digest))
	require.Equal(t, [][]byte{[]byte("locked")}, l.RoundStates())
}

// A node that only follows the others may prune many files without voting.
func TestTheLastVoteOutlivesItsFile(t *testing.T) {
	fsys := vfs.NewCrashableMem()
	l := memlog.Open(t, fsys)
	require.NoError(t, l.SaveVote([]byte("long ago")))
	for height := int64(1); height <= 60; height++ {
		require.NoError(t, errors.Join(l.Add(memlog.BlockOf(height)), l.Prune(height), disk.SyncFolder(fsys, "/chain")))
		require.Equal(t, []byte("long ago"), memlog.Open(t, fsys.CrashClone(vfs.CrashCloneCfg{})).LastVote())
	}
	require.Nil(t, l.At(1))
}

func TestAVoteIsNeverDurableWithoutTheBlockBefore(t *testing.T) {
	fsys := vfs.NewCrashableMem()
	l := memlog.Open(t, fsys)
	for height := int64(1); height <= 20; height++ {
		require.NoError(t, l.Add(memlog.BlockOf(height)))
		if height%3 == 0 {
			require.NoError(t, l.SaveVote([]byte{byte(height)}))
			base, top := memlog.Open(t, fsys.CrashClone(vfs.CrashCloneCfg{})).Span()
			require.Equal(t, [2]int64{1, height}, [2]int64{base, top})
		}
	}
}
