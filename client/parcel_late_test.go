package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device"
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

// Whichever reply brings a grant, it counts from the packing of the parcel that won it. See bug 3812.
func TestNoReplyBringsAGrantsEndForward(t *testing.T) {
	n := newNetwork(t)
	m := n.villager(1000)
	var parcels [][]byte
	var packed []time.Time
	for range 3 {
		n.Pass(aDay)
		packed, parcels = append(packed, n.Now()), append(parcels, m.pack())
	}
	m.tryInVain()
	n.Pass(7 * aDay)
	n.carry(parcels[1])
	require.WithinDuration(t, packed[1].Add(14*aDay), m.reopened().open(n.carry(parcels[0])[0]).Synced.Expires, time.Minute)
	m.open(n.carry(parcels[0])[0])
	reply := n.carry(parcels[2])[0]
	n.Pass(5 * aDay)
	require.EqualValues(t, 1000, m.stands().Remaining)
	m.open(reply)
	after := m.reopened().stands()
	require.EqualValues(t, 1000, after.Remaining)
	require.WithinDuration(t, packed[2].Add(14*aDay), after.Expires, time.Minute)
}

// lag has the device take in an answer long after it was given, so that its estimate of the ledger's time is behind by as much.
func (m member) lag(by time.Duration) {
	answer := m.n.Confirm(fixture.Must(m.Ask(0)).Command)
	m.n.Pass(by)
	fixture.Must(m.Adopt(answer))
}

// See bug 3980.
func TestAForgottenRequestsGrantEndsWithTheLedgersThoughTheDevicesEstimateLags(t *testing.T) {
	for _, lag := range []time.Duration{2 * time.Hour, 3 * aDay} {
		for _, ahead := range []time.Duration{0, 30 * time.Second} {
			n := newNetwork(t)
			m := n.villager(1000).withConfig(func(c *device.Config) { c.Now = func() time.Time { return n.Now().Add(ahead) } })
			n.Pass(time.Minute)
			m.lag(lag)
			old, newer := m.pack(), m.pack()
			m.tryInVain()
			won := n.Now()
			n.carry(newer)
			reply := n.carry(old)[0]
			n.Pass(5 * aDay)
			require.WithinDuration(t, won.Add(14*aDay), m.open(reply).Synced.Expires, time.Minute)
		}
	}
}
