package consensus

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cometbft/cometbft/types"

	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/platform/disk"
)

// decisionOf is well formed, though nobody signed it.
func decisionOf(height int64, bundles ...*bundle) *decision {
	var txs []types.Tx
	for _, b := range bundles {
		txs = append(txs, b.digest[:])
	}
	block := types.MakeBlock(height, txs, &types.Commit{}, nil)
	block.ProposerAddress, block.ValidatorsHash = make([]byte, 20), make([]byte, 32)
	parts, _ := block.MakePartSet(types.BlockPartSizeBytes)
	id := types.BlockID{Hash: block.Hash(), PartSetHeader: parts.Header()}
	return &decision{block, parts, &types.Commit{Height: height, BlockID: id, Signatures: []types.CommitSig{types.NewCommitSigAbsent()}}}
}

func must(t testing.TB, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func TestWhatWasVotedForOrDecidedSurvivesAPowerCut(t *testing.T) {
	fsys := vfs.NewCrashableMem()
	w := memoryWindow(t, fsys)
	for height := int64(1); height <= 20; height++ {
		b := bundleOf(3, 5000)
		must(t, w.store(b))
		if ok, err := w.secure([]digest{b.digest}); !ok {
			t.Fatalf("the bundle was not secured: %v", err)
		}
		if after := memoryWindow(t, fsys.CrashClone(vfs.CrashCloneCfg{})); !bytes.Equal(after.bundle(b.digest), b.data) {
			t.Fatalf("a bundle voted for at height %d is lost", height)
		}
		must(t, w.save(decisionOf(height, b)))
		if base, top := memoryWindow(t, fsys.CrashClone(vfs.CrashCloneCfg{})).span(); base != 1 || top != height {
			t.Fatalf("after block %d, the window holds %d to %d", height, base, top)
		}
	}
}

func TestPruningKeepsEveryBlockNotYetReleasedWithItsBundles(t *testing.T) {
	w := memoryWindow(t, vfs.NewMem())
	early := bundleOf(1, 100) // It arrives long before the block that names it.
	must(t, w.store(early))
	for height := int64(1); height <= 60; height++ {
		b := bundleOf(1, 100)
		if height == 30 {
			b = early
		}
		must(t, w.store(b), w.save(decisionOf(height, b)))
	}
	must(t, w.prune(29))
	for height := int64(30); height <= 60; height++ {
		if d := w.at(height); d == nil || w.bundle(d.digests()[0]) == nil {
			t.Fatalf("block %d was pruned before it was released", height)
		}
	}
	must(t, w.prune(60))
	files, _ := w.files.Heights()
	if most := smallWindow.files * smallWindow.blocks; len(files) != smallWindow.files || len(w.bundles) > most || len(w.ordered) > most || w.latest() == nil {
		t.Errorf("%d files, %d bundles and %d digests are left", len(files), len(w.bundles), len(w.ordered))
	}
}

func TestAWindowFromANewerReleaseIsRefused(t *testing.T) {
	fsys := vfs.NewMem()
	w := memoryWindow(t, fsys)
	newer := disk.Format{Magic: logFileFormat.Magic, Version: logFileFormat.Version + 1}
	must(t, newer.WriteFile(fsys, w.files.Path(9), nil))
	if _, err := openWindow(fsys, "/chain", smallWindow); !errors.Is(err, disk.ErrTooNew) {
		t.Errorf("got %v, want %v", err, disk.ErrTooNew)
	}
}

func FuzzWhatPeersSendNeverPanics(f *testing.F) {
	b := bundleOf(2, 10)
	f.Add(b.data)
	f.Add(decisionOf(2, b).encode())
	genesis, _ := Chain{First: 1, Start: time.Unix(1, 0), Nodes: []peer.ID{{1}}}.genesis()
	f.Fuzz(func(t *testing.T, data []byte) {
		if b, ok := decodeBundle(data); ok && !b.load.within(maxBundle) {
			t.Errorf("a bundle holds %+v", b.load)
		}
		if d, err := decodeDecision(data); err == nil && d.verify(genesis) == nil {
			t.Error("a block that nobody signed was believed")
		}
	})
}
