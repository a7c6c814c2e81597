package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	. "ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/protocol"
)

// tillWithTypedReceipts returns one that has 40 receipts. Half of their payers have synced.
func (n *network) tillWithTypedReceipts(forStaff bool) counter {
	account, _ := n.Open(0)
	key := ledgertest.NewKey()
	added := n.Order(NewDevice{ReceiveOnly: forStaff}.Action(account, protocol.PublicKeyOf(key)))
	till := n.newCounter(device.Identity{Key: key, Account: account, Device: added.Device})
	till.visit()
	for i := range 40 {
		customer := n.newMember(100)
		if till.sell(customer, 1); i%2 == 0 {
			customer.sync()
		}
	}
	return till
}

func TestAStaffTillSettlesTypedReceiptsInOneSyncAndHandsInOnlyThoseThatAreMissing(t *testing.T) {
	x := newNetwork(t).tillWithTypedReceipts(true).visit()
	require.Len(t, x.Paid, 40)
	require.LessOrEqual(t, x.HandedIn, 20)
}

func TestAStaffTillSettlesTypedReceiptsWithOneParcel(t *testing.T) {
	x := newNetwork(t).tillWithTypedReceipts(true).trip()
	require.Len(t, x.Paid, 40)
	require.Zero(t, x.Waiting)
}

func TestALostDeviceSettlesManyReceiptsWithOneParcel(t *testing.T) {
	n := newNetwork(t)
	till := n.tillWithTypedReceipts(false)
	n.Order(protocol.Action{Kind: protocol.ReportLost, Account: till.account(), Device: till.Identity().Device})
	till.trip() // It learns that it is lost.
	require.Len(t, till.trip().Paid, 40)
}
