package boltfile_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device/ordered"
	"ferrowmere.coop/tallyline/device/ordered/boltfile"
	"ferrowmere.coop/tallyline/device/ordered/orderedtest"
)

func TestTheContract(t *testing.T) {
	for name, check := range orderedtest.Contract {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			path := filepath.Join(t.TempDir(), "rows")
			require.NoError(t, check(boltfile.Open(path), boltfile.Open(path)))
		})
	}
}

const rows = 300

func row(n int) (key, value []byte) {
	return fmt.Appendf(nil, "key%04d", n), fmt.Appendf(nil, "value%040d", n)
}

// filled returns a file whose last commit added one row.
func filled(t testing.TB) (path string, content []byte) {
	path = filepath.Join(t.TempDir(), "rows")
	for _, count := range []int{rows - 1, rows} {
		require.NoError(t, boltfile.Open(path).Update(func(w ordered.Writer) error {
			for n := range count {
				w.Put(row(n))
			}
			return nil
		}))
	}
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return path, content
}

// readAll returns the store's error, and fails the test if it gives a wrong answer.
func readAll(t *testing.T, path string, content []byte) error {
	require.NoError(t, os.WriteFile(path, content, 0o600))
	return boltfile.Open(path).Update(func(w ordered.Writer) error {
		for n := range rows {
			key, value := row(n)
			require.Equal(t, value, w.Get(key))
		}
		return nil
	})
}

func TestADamagedMetaPageLosesNoCommit(t *testing.T) {
	path, whole := filled(t)
	for meta := range 2 {
		content := bytes.Clone(whole)
		content[meta*os.Getpagesize()+40] ^= 1
		require.NoError(t, readAll(t, path, content))
	}
}

func TestDamageIsNeverAWrongOrMissingRow(t *testing.T) {
	path, whole := filled(t)
	random, refused := rand.New(rand.NewPCG(1, 2)), 0
	try := func(content []byte) {
		if err := readAll(t, path, content); err != nil {
			require.ErrorIs(t, err, ordered.ErrCorrupt)
			refused++
		}
	}
	for at := 0; at < len(whole); at += 4096 {
		try(whole[:at])
		content := bytes.Clone(whole)
		clear(content[at : at+4096])
		try(content)
	}
	for range 300 {
		content := bytes.Clone(whole)
		content[random.IntN(len(bytes.TrimRight(whole, "\x00")))] ^= 1 << random.IntN(8)
		try(content)
	}
	require.Greater(t, refused, 50)
}

func BenchmarkATransaction(b *testing.B) {
	path, _ := filled(b)
	s := boltfile.Open(path)
	b.Run("view", func(b *testing.B) {
		for b.Loop() {
			_ = s.View(func(r ordered.Reader) error { r.Get([]byte("key0001")); return nil })
		}
	})
	b.Run("update", func(b *testing.B) {
		for n := rows; b.Loop(); n++ {
			_ = s.Update(func(w ordered.Writer) error { w.Put(row(n)); return nil })
		}
	})
}
