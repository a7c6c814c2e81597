package sales

import (
	"iter"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device/ordered"
	"ferrowmere.coop/tallyline/device/ordered/orderedtest"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/protocol"
)

type emptyLog struct{ Log }

func (emptyLog) Entries(uint64, string) iter.Seq2[uint64, *protocol.Entry] {
	return func(func(uint64, *protocol.Entry) bool) {}
}

func TestTotalsInWhichAnEarlierReleaseCountedWagesAreMadeAfresh(t *testing.T) {
	store, c := ordered.Paged(new(orderedtest.Pages)), Context{Standpoint: Standpoint{Roster: ledgertest.New(t).Founding}, Account: 1, Device: 1, Log: emptyLog{}}
	edit := func(work func(*Table)) {
		require.NoError(t, store.Update(func(w ordered.Writer) error {
			table := Open(w, c)
			defer table.Close()
			work(table)
			return nil
		}))
	}
	generation := func() (n uint64) {
		require.NoError(t, store.View(func(r ordered.Reader) error { n = r.Generation(); return nil }))
		return n
	}
	edit(func(table *Table) {
		for i, ref := range []string{"wages", "@till1"} {
			table.add(&Sale{Kind: protocol.MovedBySpend, SpendID: protocol.SpendID{Device: 2, Seq: uint64(i + 1)}, From: 2, Entry: protocol.Entry{To: 1, Amount: 5_00, Ref: ref}, Marks: Listed})
		}
		table.write(keyOf(theTotals, 0), (&Takings{Confirmed: 10_00, Sales: 2}).walk)
	})
	require.NoError(t, store.Update(func(w ordered.Writer) error {
		table := Open(w, c)
		table.recounted = false
		table.write([]byte{theHead}, table.head.walk)
		return nil
	}))
	before := generation()
	edit(func(table *Table) {
		require.Equal(t, Takings{Total: 5_00, Confirmed: 5_00, Sales: 1}, table.Takings(0, 1<<40))
	})
	require.Equal(t, before, generation(), "reading must write nothing, since the disk may be full")
	edit(func(table *Table) { table.Version++ })
	edit(func(table *Table) {
		var total Takings
		table.read(keyOf(theTotals, 0), total.walk)
		require.Equal(t, Takings{Confirmed: 5_00, Sales: 1}, total)
	})
}
