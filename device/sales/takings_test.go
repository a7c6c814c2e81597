package sales

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device/ordered"
	"ferrowmere.coop/tallyline/device/ordered/orderedtest"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/protocol"
)

func TestTotalsInWhichAnEarlierReleaseCountedWagesAreMadeAfresh(t *testing.T) {
	store, c := ordered.Paged(new(orderedtest.Pages)), Context{Standpoint: Standpoint{Roster: ledgertest.New(t).Founding}, Account: 1, Device: 1}
	edit := func(work func(*Table)) {
		require.NoError(t, store.Update(func(w ordered.Writer) error {
			table := Open(w, c)
			defer table.Close()
			work(table)
			return nil
		}))
	}
	edit(func(table *Table) {
		for i, ref := range []string{"wages", "@till1"} {
			table.add(&Sale{Kind: protocol.MovedBySpend, SpendID: protocol.SpendID{Device: 2, Seq: uint64(i + 1)}, From: 2, Entry: protocol.Entry{To: 1, Amount: 5_00, Ref: ref}, Marks: Listed})
		}
		table.write(keyOf(theTotals, 0), (&Takings{Confirmed: 10_00, Sales: 2}).walk)
		table.recounted = false
	})
	edit(func(table *Table) {
		var total Takings
		table.read(keyOf(theTotals, 0), total.walk)
		require.Equal(t, Takings{Confirmed: 5_00, Sales: 1}, total)
	})
}
