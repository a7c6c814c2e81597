package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// After an accepted loss, version 1 of the rules lets the stewards honour beyond a known grant. Its blocks must always replay so.

func lostPhoneUnderVersion1(t *testing.T) *lostPhone {
	first := ledgertest.Options{Rules: 1}
	x := lostPhoneIn(&backedUp{t: t, live: ledgertest.Found(first), backup: ledgertest.Found(first)})
	x.sync(x.phone)
	return x
}

func TestVersion1HonoursALostGrantWithinTheLimit(t *testing.T) {
	x := lostPhoneUnderVersion1(t)
	x.shop.sellsTo(x.phone, 70_00)
	x.acceptLoss()
	x.report()
	x.sync(x.shop)
	require.Zero(t, x.shop.balance(), "nobody has honoured it")

	require.Equal(t, protocol.NotOwed, x.honour(1, 70_01))
	require.Equal(t, protocol.OK, x.honour(1, 70_00))
	x.sync(x.shop)
	require.Zero(t, x.shop.balance(), "it is beyond the limit")
	x.raiseLimit()
	x.sync(x.shop)
	x.wantBalances(70_00, 0, 0)
}

func TestVersion1HonoursALostGrantOnlyForTheStewardsAndNeverForABarredDevice(t *testing.T) {
	x, sheet := lostPhoneUnderVersion1(t), ledgertest.NewKey()
	thief := x.image()
	x.shop.sellsTo(x.phone, 70_00)
	x.friend.sellsTo(thief, 70_00)
	x.lose()
	x.live.Order(protocol.Action{Kind: protocol.ReplaceRecovery, Account: x.phone.number(), Key: protocol.PublicKeyOf(sheet)})
	x.report()
	x.sync(x.friend)
	require.EqualValues(t, 70_00, x.live.Account(x.phone.number()).Devices[0].Owed)

	honour := protocol.Action{Kind: protocol.Honour, Account: x.phone.number(), Device: x.phone.Identity().Device, Amount: 70_00, First: 1}
	_, err := x.phone.client().Order(t.Context(), honour, sheet)
	fixture.WantCode(t, err, protocol.NotOwed)
	x.sync(x.shop) // which proves the fork
	require.Equal(t, protocol.NotOwed, x.honour(1, 70_00))
}

func TestVersion1HonoursAPaymentWhoseReceiptNobodySawWithTheSalesAfterIt(t *testing.T) {
	x := lostPhoneUnderVersion1(t)
	fixture.Must(x.phone.Pay(device.Bill{To: x.mill.number(), Amount: 15_00})) // more than the grant in the backup
	x.shop.sellsTo(x.phone, 70_00)
	x.lose()
	x.report()
	x.sync(x.shop)
	first := x.live.Account(x.phone.number()).Devices[0]
	require.Equal(t, protocol.OK, x.honour(first.Tip+1, first.Owed))
	x.sync(x.shop)
	x.wantBalances(70_00, 15_00, 0)
}

// A receipt from the second grant lies behind a gap until the first is paid.
func TestVersion1HonoursTwoLostGrantsOneAtATime(t *testing.T) {
	x := lostPhoneUnderVersion1(t)
	x.shop.sellsTo(x.phone, 40_00)
	x.sync(x.phone)
	x.mill.sellsTo(x.phone, 30_00)
	x.lose()
	x.report()
	x.sync(x.shop, x.mill)
	require.Equal(t, protocol.NotOwed, x.honour(1, 70_00))
	require.Equal(t, protocol.OK, x.honour(1, 40_00))
	x.sync(x.shop, x.mill)
	require.Equal(t, protocol.OK, x.honour(2, 30_00))
	x.sync(x.mill)
	x.wantBalances(40_00, 30_00, 0)
}
