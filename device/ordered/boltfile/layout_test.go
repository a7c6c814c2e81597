package boltfile_test

import (
	"encoding/binary"
	"errors"
	"iter"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device/ordered"
	"ferrowmere.coop/tallyline/device/ordered/boltfile"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
)

// The tree grows, shrinks to nothing and grows again, with long keys and rows of many pages. Each new handle checks its layout.
func TestASoundFileIsNeverCalledDamaged(t *testing.T) {
	for seed := range uint64(6) {
		path, dice, undo := filepath.Join(t.TempDir(), "rows"), rand.New(rand.NewPCG(seed, 0)), errors.New("undo")
		key := func(n int) []byte {
			return append(binary.BigEndian.AppendUint16(nil, uint16(n)), make([]byte, n%5*120)...)
		}
		for step := range 40 {
			err := boltfile.Open(path).Update(func(w ordered.Writer) error {
				from, count, size := dice.IntN(1000), 1<<dice.IntN(11), 1<<dice.IntN(15)
				switch dice.IntN(8) {
				case 0:
					from, count = 0, 4000
					fallthrough
				case 1, 2, 3:
					for k := range w.Ascend(key(from), key(from+count)) {
						if size < 128 || dice.IntN(20) > 0 {
							w.Delete(k)
						}
					}
				default:
					for range count {
						w.Put(key(from+dice.IntN(2*count)), make([]byte, dice.IntN(size)))
					}
				}
				if step%7 == 0 {
					return undo
				}
				return nil
			})
			require.True(t, err == nil || err == undo, "seed %d, step %d: %v", seed, step, err)
		}
	}
}

func TestAWrongCountInALargeFilesOldPageHidesNoRow(t *testing.T) {
	const rows, countInHead = 2000, 10
	path, pageSize := filepath.Join(t.TempDir(), "rows"), os.Getpagesize()
	key := func(n int) []byte { return binary.BigEndian.AppendUint16(nil, uint16(n)) }
	require.NoError(t, boltfile.Open(path).Update(func(w ordered.Writer) error {
		for n := range rows {
			w.Put(key(n), make([]byte, pageSize/10))
		}
		return nil
	}))
	sound := fixture.Must(os.ReadFile(path))
	count := func(all iter.Seq2[[]byte, []byte]) (n int) {
		for range all {
			n++
		}
		return n
	}
	for name, find := range map[string]func(ordered.Reader) int{
		"upwards":   func(r ordered.Reader) int { return count(r.Ascend(nil, nil)) },
		"downwards": func(r ordered.Reader) int { return count(r.Descend(nil, nil)) },
		"by key": func(r ordered.Reader) (found int) {
			for n := range rows {
				found += min(1, len(r.Get(key(n))))
			}
			return found
		},
	} {
		for page := 2; page < 12; page++ {
			for _, claimed := range []uint16{0, 1} {
				content := slices.Clone(sound)
				binary.NativeEndian.PutUint16(content[page*pageSize+countInHead:], claimed)
				require.NoError(t, os.WriteFile(path, content, 0o600))
				var found int
				if err := boltfile.Open(path).View(func(r ordered.Reader) error { found = find(r); return nil }); err != nil {
					require.ErrorIs(t, err, ordered.ErrCorrupt)
				} else {
					require.Equal(t, rows, found, "%s, where page %d claims %d rows", name, page, claimed)
				}
			}
		}
	}
}
