package disk

import (
	"errors"
	"io"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

var note = Format{Magic: "note", Version: 1}

func TestAPowerCutLeavesTheOldFileOrTheNew(t *testing.T) {
	mem := vfs.NewCrashableMem()
	require.NoError(t, MakeFolder(mem, "/a/b"))
	require.NoError(t, note.WriteFile(mem, "/a/b/note", []byte("old")))
	afterCut := func() string {
		data, err := note.ReadFile(mem.CrashClone(vfs.CrashCloneCfg{}), "/a/b/note")
		require.NoError(t, err)
		return string(data)
	}
	cutBeforeEachStep := errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if got := afterCut(); got != "old" && got != "new" {
			t.Errorf("a cut before %v left %q", op, got)
		}
		return nil
	}))
	require.NoError(t, note.WriteFile(cutBeforeEachStep, "/a/b/note", []byte("new")))
	if got := afterCut(); got != "new" {
		t.Errorf("a cut after WriteFile returned left %q", got)
	}
}

func TestEveryFlippedBitAndEveryTruncationIsDamage(t *testing.T) {
	mem := vfs.NewMem()
	require.NoError(t, note.WriteFile(mem, "note", []byte("contents")))
	good, err := Read(mem, "note")
	require.NoError(t, err)
	for bit := range 8 * len(good) {
		flipped := slices.Clone(good)
		flipped[bit/8] ^= 1 << (bit % 8)
		for _, bad := range [][]byte{flipped, good[:bit/8]} {
			require.NoError(t, Replace(mem, "note", func(w io.Writer) error { _, err := w.Write(bad); return err }))
			if _, err := note.ReadFile(mem, "note"); !errors.Is(err, ErrDamaged) {
				t.Fatalf("reading %x: %v, want damage", bad, err)
			}
		}
	}
}

func TestANewerFormatIsRefused(t *testing.T) {
	mem := vfs.NewMem()
	require.NoError(t, Format{Magic: "note", Version: 2}.WriteFile(mem, "note", nil))
	if _, err := note.ReadFile(mem, "note"); !errors.Is(err, ErrTooNew) {
		t.Fatalf("got %v, want ErrTooNew", err)
	}
}
