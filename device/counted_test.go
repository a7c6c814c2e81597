package device

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/protocol"
)

func TestCountedPartsTakeOneEntryForEachPayerAndBillUntilTheirReceiptsExpire(t *testing.T) {
	shop := newSale(t).shop
	part := func(ref string, seq uint64) Received {
		return Received{SpendID: protocol.SpendID{Device: 9, Seq: seq}, Entry: protocol.Entry{Ref: ref}}
	}
	var sum Collected
	for seq := range uint64(1000) {
		sum.Unshown = append(sum.Unshown, part("till-1-A/5.00", 2+seq))
	}
	before, err := shop.Count(&sum)
	require.NoError(t, err)
	require.False(t, before)
	require.NoError(t, shop.do(func() error { shop.rewrite = true; shop.noteCore(); return nil }))
	shop.restart()
	in := shop.inbox

	require.Len(t, in.counted, 1)
	require.True(t, in.hasCounted(part("till-1-A/4.00", 2)) && in.hasCounted(part("till-1-A", 1001)))
	require.False(t, in.hasCounted(part("till-1-A", 1)) || in.hasCounted(part("till-1-A", 1002)) || in.hasCounted(part("till-1-B", 5)))
	expiry := shop.roster.LastExpiry(shop.ledgerTime())
	in.forgetOld(expiry-1, nil)
	require.Len(t, in.counted, 1)
	in.forgetOld(expiry, nil)
	require.Empty(t, in.counted)
	require.Zero(t, in.size)
}
