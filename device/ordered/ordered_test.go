package ordered_test

import (
	"encoding/binary"
	"errors"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device/ordered"
	"ferrowmere.coop/tallyline/device/ordered/orderedtest"
)

func TestTheContract(t *testing.T) {
	for name, check := range orderedtest.Contract {
		t.Run("memory/"+name, func(t *testing.T) {
			s := ordered.Memory()
			require.NoError(t, check(s, s))
		})
		t.Run("twin/"+name, func(t *testing.T) {
			pages := new(orderedtest.Pages)
			require.NoError(t, check(ordered.TwinIn(pages), ordered.TwinIn(pages)))
		})
		t.Run("paged/"+name, func(t *testing.T) {
			pages := new(orderedtest.Pages)
			require.NoError(t, check(ordered.Paged(pages), ordered.Paged(pages)))
		})
	}
}

const saleBytes = 9 + 100 + 9 + 9

// keys returns a rising key for a sale, and a scattered one for its index.
func keys(n int) (row, index []byte) {
	return binary.BigEndian.AppendUint64([]byte{'a'}, uint64(n)), binary.BigEndian.AppendUint64([]byte{'i'}, uint64(n)*0x9e3779b97f4a7c15)
}

func sell(s ordered.Store, from, to int) error {
	return s.Update(func(w ordered.Writer) error {
		for n := from; n < to; n++ {
			row, index := keys(n)
			w.Put(row, make([]byte, 100))
			w.Put(index, row)
		}
		return nil
	})
}

func count(s ordered.Store) (n int, err error) {
	err = s.View(func(r ordered.Reader) error {
		for range r.Ascend(nil, nil) {
			n++
		}
		return nil
	})
	return n, err
}

func TestMemoryIsCompact(t *testing.T) {
	heap := func() int {
		var m runtime.MemStats
		runtime.GC()
		runtime.GC() // which empties the pools
		runtime.ReadMemStats(&m)
		return int(m.HeapAlloc)
	}
	const sales = 250
	before, stores := heap(), make([]ordered.Store, 400)
	for i := range stores {
		stores[i] = ordered.Memory()
		for n := range sales {
			require.NoError(t, sell(stores[i], n, n+1))
		}
	}
	extra := ((heap()-before)/len(stores)/sales - saleBytes) / 2
	runtime.KeepAlive(stores)
	t.Logf("%d bytes a row, beyond its key and value", extra)
	require.Less(t, extra, 20)
}

func TestAWindowOfRowsStaysLevelAndASaleTouchesFewPages(t *testing.T) {
	const day, window = 4000, 14
	pages := new(orderedtest.Pages)
	s, full := ordered.Paged(pages), 0
	for d := range 4 * window {
		require.NoError(t, sell(s, d*day, (d+1)*day))
		require.NoError(t, s.Update(func(w ordered.Writer) error {
			for n := (d - window) * day; n >= 0 && n < (d-window+1)*day; n++ {
				if row, index := keys(n); n%100 != 0 { // a few are never settled
					w.Delete(row)
					w.Delete(index)
				}
			}
			return nil
		}))
		if d == window {
			full = len(pages.Stored)
		}
	}
	require.Less(t, len(pages.Stored), full*5/4)

	pages.Reads, pages.Writes = 0, 0
	require.NoError(t, sell(ordered.Paged(pages), 4*window*day, 4*window*day+1))
	require.LessOrEqual(t, pages.Reads, 5)
	require.LessOrEqual(t, pages.Writes, 5)
}

func TestATransactionMayOutgrowTheCache(t *testing.T) {
	const rows = 4000
	pages := new(orderedtest.Pages)
	for round := range 2 {
		require.NoError(t, ordered.Paged(pages).Update(func(w ordered.Writer) error {
			for n := range rows {
				_, key := keys(round*rows + n)
				w.Put(key, make([]byte, 15_000-round*14_000))
			}
			return nil
		}))
	}
	n, err := count(ordered.Paged(pages))
	require.NoError(t, err)
	require.Equal(t, 2*rows, n)
}

func TestALostOrDamagedPageIsNeverTakenForMissingRows(t *testing.T) {
	pages := new(orderedtest.Pages)
	require.NoError(t, sell(ordered.Paged(pages), 0, 1000))
	for number, whole := range pages.Stored {
		for _, damaged := range [][]byte{{}, whole[:len(whole)-1]} {
			pages.Stored[number] = damaged
			_, err := count(ordered.Paged(pages))
			require.ErrorIs(t, err, ordered.ErrCorrupt)
		}
		pages.Stored[number] = whole
	}
}

func TestAfterAFailureAHandleReadsWhatIsStored(t *testing.T) {
	broken := errors.New("broken")
	for step, sales := range map[string]int{"read": 1000, "write": 1000, "written": 2000} {
		pages := new(orderedtest.Pages)
		require.NoError(t, sell(ordered.Paged(pages), 0, 1000))
		s := ordered.Paged(pages)
		pages.Fail = func(at string) error {
			if at == step && pages.Reads > 2 {
				return broken
			}
			return nil
		}
		require.ErrorIs(t, sell(s, 1000, 2000), broken, step)
		pages.Fail = nil
		n, err := count(s)
		require.NoError(t, err)
		require.Equal(t, 2*sales, n, step)
	}
}

func BenchmarkASaleInMemory(b *testing.B) {
	var s ordered.Store
	for n := 0; b.Loop(); n++ {
		if n%500 == 0 {
			s = ordered.Memory()
		}
		_ = sell(s, n, n+1)
	}
}
