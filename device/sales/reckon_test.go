package sales

import (
	"iter"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device/ordered"
	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// Earlier releases put no mark on a till's refund of its own bill. They stored how much of it was no discount.
func TestADiscountThatAnEarlierReleaseStoredStaysOne(t *testing.T) {
	const ref = "till-1-abcdefgh"
	context := Context{Standpoint: Standpoint{Roster: fixture.New("Test", 4).Roster}, Account: 1, Device: 1, Log: noLog{}}
	require.NoError(t, ordered.Memory().Update(func(store ordered.Writer) error {
		table := Open(store, context)
		add := func(device protocol.DeviceID, seq uint64, e protocol.Entry) {
			table.add(&Sale{Kind: protocol.MovedBySpend, SpendID: protocol.SpendID{Device: device, Seq: seq}, From: protocol.AccountID(device), Entry: e, Marks: Listed})
		}
		refund := func(seq uint64, amount protocol.Amount, mark string) {
			add(1, seq, protocol.Entry{To: 2, Amount: amount, Ref: mark, Refund: protocol.SpendID{Device: 2, Seq: 1}})
		}
		add(2, 1, protocol.Entry{To: 1, Amount: 6_00, Ref: ref})
		add(2, 2, protocol.Entry{To: 1, Amount: 4_00, Ref: ref})
		refund(1, 1_00, "")
		b := &Issued{Ref: ref, Asked: 10_00, Payments: []Transfer{{ID: "2:1", From: new(protocol.AccountID(2)), Amount: 6_00, Refunded: 1_00, agreed: 1_00}}}
		due := func() protocol.Amount {
			var stored Issued
			decode(codec.Append(nil, b.walk), stored.walk)
			b = table.reckon(stored)
			return b.Due
		}
		require.Zero(t, due())
		refund(2, 50, protocol.OfAPaidBill)
		require.Zero(t, due(), "a new discount adds to it")
		refund(3, 2_00, protocol.OfASale)
		require.EqualValues(t, 2_00, due())
		require.EqualValues(t, 2_00, due())
		return nil
	}))
}

type noLog struct{ Log }

func (noLog) Entries(uint64, string) iter.Seq2[uint64, *protocol.Entry] {
	return func(func(uint64, *protocol.Entry) bool) {}
}
