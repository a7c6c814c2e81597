package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
)

// The reply to an old parcel tells of a grant that a later one has won, whose own reply is lost. See bug 3730.
func TestAnOldParcelsReplyDoesNotBringAGrantsEndForward(t *testing.T) {
	for _, delay := range []time.Duration{5 * aDay, 20 * aDay} {
		n := newNetwork(t)
		m := n.villager(1000)
		old := m.pack()
		n.Pass(delay)
		before := m.trip().Synced.Status
		n.Pass(aDay)
		packed := n.Now()
		n.carry(m.pack())
		for range 4 { // A wallet with no signal goes on trying, and forgets its earlier requests.
			fixture.Must(m.Ask(0))
		}
		n.Pass(aDay)
		m.open(n.carry(old)[0])
		after := m.reopened().stands()
		require.Equal(t, before.Remaining, after.Remaining)
		require.WithinRange(t, after.Expires, before.Expires, packed.Add(14*aDay+time.Minute))
	}
}

// The answer has one digest for all the receipts that a parcel asked about, though some may have settled long ago. See bug 3731.
func TestAReplySettlesItsReceiptsThoughOthersOfItsParcelSettledWeeksAgo(t *testing.T) {
	n := newNetwork(t)
	stall, payer := n.villager(0), n.villager(1000)
	stall.sell(payer, 1)
	first := n.carry(stall.pack())[0]
	stall.sell(payer, 2)
	second := stall.pack()
	require.Len(t, stall.open(first).Paid, 1)
	n.Pass(20 * aDay)
	x := stall.open(n.carry(second)[0])
	require.Equal(t, []int{1, 0}, []int{len(x.Paid), x.Waiting})
}

// A grant that is dated by the ledger starts later than the packing of a parcel that is still on its way. See bug 3812.
func TestAParcelsOwnReplyDoesNotEndAGrantThatTheLedgerDated(t *testing.T) {
	n := newNetwork(t)
	m := n.villager(1000)
	old, first, second := m.pack(), m.pack(), m.pack()
	m.tryInVain()
	n.Pass(10 * aDay)
	won := n.Now()
	n.carry(first)
	m.open(n.carry(old)[0])
	reply := n.carry(second)[0]
	n.Pass(5 * aDay)
	require.EqualValues(t, 1000, m.stands().Remaining)
	m.open(reply)
	after := m.reopened().stands()
	require.EqualValues(t, 1000, after.Remaining)
	require.WithinDuration(t, won.Add(14*aDay), after.Expires, time.Minute)
}
