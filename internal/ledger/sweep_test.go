package ledger

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/protocol"
)

func TestASweepLeavesTheOrdersIndexedAsARestartWould(t *testing.T) {
	l := New(new(protocol.Charter))
	for i, expires := range []protocol.Time{3, 1, 1, 3, 2, 2} { // Each order is given twice.
		l.rememberOrder(doneOrder{id: protocol.Hash{byte(i / 2)}, expires: expires * protocol.Time(sweepEvery), by: Signer{Account: protocol.AccountID(i % 2)}})
	}
	for _, left := range []int{6, 4, 2, 0} {
		l.now = l.now.Add(sweepEvery)
		l.forgetOrders()
		require.Len(t, l.orders, left)
		require.Equal(t, l.Clone().orderIndex, l.orderIndex)
		require.Equal(t, l.Clone().ordersBy, l.ordersBy)
	}
}

// BenchmarkSweep forgets an hour's share of a day's 300,000 orders.
func BenchmarkSweep(b *testing.B) {
	day := New(new(protocol.Charter))
	for i := range uint32(300_000) {
		done := doneOrder{expires: protocol.Time(sweepEvery) * protocol.Time(i%24), by: Signer{Account: protocol.AccountID(i)}}
		binary.BigEndian.PutUint32(done.id[:], i)
		day.rememberOrder(done)
	}
	for day.now = 1; b.Loop(); {
		b.StopTimer()
		l := day.Clone()
		b.StartTimer()
		l.forgetOrders()
	}
}
