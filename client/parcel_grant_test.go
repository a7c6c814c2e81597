package client_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	. "ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func underEachRules(t *testing.T, test func(t *testing.T, newNetwork func() *network)) {
	for rules := 1; rules <= protocol.NewestRules; rules++ {
		t.Run(fmt.Sprint("rules ", rules), func(t *testing.T) {
			test(t, func() *network {
				n := newNetwork(t)
				n.Committee = ledgertest.Found(ledgertest.Options{Rules: rules})
				return n
			})
		})
	}
}

// A device that can still pay cannot give credit back before it is told to. Only then may a delivery leave something for a second, and it says so.
func TestOneDeliveryDoesWhatOneSyncDoesOrSaysWhatIsLeft(t *testing.T) {
	underEachRules(t, func(t *testing.T, newNetwork func() *network) {
		for _, order := range []protocol.Action{
			{Kind: protocol.SetLimit, Amount: 2000}, {Kind: protocol.SetLimit, Amount: 300}, {Kind: protocol.CapDevice, Amount: 300},
			{Kind: protocol.Suspend}, {Kind: protocol.CloseAccount}, {Kind: protocol.ReportLost},
		} {
			for _, c := range []struct {
				wait  time.Duration
				timed bool // by an uptime, without which the device cannot be sure that its grant has expired
			}{{2 * aDay, true}, {2 * aDay, false}, {15 * aDay, true}, {15 * aDay, false}} {
				wait := c.wait
				prepare := func() member {
					m := newNetwork().villager(1000)
					if n := m.n; c.timed {
						m = m.withConfig(func(c *device.Config) {
							c.Uptime = func() device.Uptime { return device.Uptime{Boot: 1, Since: protocol.Period(n.Now().UnixMilli())} }
						})
						m.sync()
					}
					m.pay(m.n.villager(0), 100)
					if order.Account = m.account(); order.Kind == protocol.CapDevice || order.Kind == protocol.ReportLost {
						order.Device = m.Identity().Device
					}
					m.n.Order(order)
					m.n.Pass(wait)
					return m
				}
				synced, carried, name := prepare(), prepare(), fmt.Sprint(order.Kind, " to ", order.Amount, " after ", wait)
				want, x := synced.reconnect(PlanSync(synced.Device, Urgent)).Synced, carried.trip()
				if expired := wait > ledgertest.Lifetime; c.timed || !expired || x.Next == Done {
					require.Equal(t, want.Remaining, x.Synced.Remaining, name)
				}
				if x.Next != Done {
					require.False(t, c.timed && wait > ledgertest.Lifetime, "%s: a grant that has surely expired needs no second trip", name)
					x = carried.trip()
					require.Equal(t, []any{Done, want.Remaining}, []any{x.Next, x.Synced.Remaining}, name)
				}
				require.LessOrEqual(t, carried.n.Account(carried.account()).Escrow, synced.n.Account(synced.account()).Escrow, name)
				if want.Remaining > 0 {
					require.InDelta(t, want.Expires.Sub(synced.n.Now()), x.Synced.Expires.Sub(carried.n.Now()), float64(time.Minute), name)
				}
			}
		}
	})
}

func TestALoweredLimitReachesADeviceThatAlwaysHasAnotherParcelAway(t *testing.T) {
	underEachRules(t, func(t *testing.T, newNetwork func() *network) {
		n := newNetwork()
		m, shop := n.villager(1000), n.villager(0)
		n.Order(protocol.Action{Kind: protocol.SetLimit, Account: m.account(), Amount: 500})
		away := m.pack()
		m.pay(shop, 400)
		for range 6 {
			n.Pass(4 * aDay)
			reply := n.carry(away)[0]
			away = m.pack()
			m.tryInVain()
			require.EqualValues(t, 100, m.open(reply).Synced.Remaining)
		}
	})
}

func TestADelayedParcelTakesNothingFromANewerRefill(t *testing.T) {
	underEachRules(t, func(t *testing.T, newNetwork func() *network) {
		n := newNetwork()
		farm, buyer := n.villager(0), n.villager(5000_00)
		require.NoError(t, farm.SetWant(device.Automatic))
		buyer.pay(farm, 2000_00)
		buyer.sync()
		farm.sync()
		old := farm.pack()
		farm.pay(buyer, 300_00)
		refilled := farm.trip().Synced.Remaining
		require.Greater(t, refilled, protocol.Amount(1000_00))
		require.Equal(t, refilled, farm.open(n.carry(old)[0]).Synced.Remaining)
	})
}

// A clock that is fast by less than the trip takes looks right. It must not cost the grant that much.
func TestAFastClockTakesNothingFromAGrantThatAnotherParcelsReplyBrings(t *testing.T) {
	n := newNetwork(t)
	m := n.villager(1000).withConfig(func(c *device.Config) { c.Now = func() time.Time { return n.Now().Add(10 * aDay) } })
	m.sync()
	old := m.pack()
	n.Pass(12 * aDay)
	packed := n.Now()
	n.carry(m.pack())
	m.tryInVain()
	require.WithinDuration(t, packed.Add(10*aDay+14*aDay), m.open(n.carry(old)[0]).Synced.Expires, time.Minute)
}

func TestALongReceiptGetsThroughInSeveralParcels(t *testing.T) {
	n := newNetwork(t)
	firm, stall, sink, rng := n.newMember(100_000), n.villager(0), n.villager(0), newRandom()
	for range 12_000 {
		fixture.Must(firm.Spend(device.Bill{To: sink.account(), Amount: 1, Ref: fmt.Sprintf("%016x%016x", rng.Uint64(), rng.Uint64())}))
	}
	stall.sell(firm, 100)
	stall.sell(n.villager(100), 7)
	x := stall.trip()
	require.Equal(t, []int{1, 1}, []int{len(x.Paid), x.Waiting}, "it holds up no other")
	for trips := 1; x.Waiting > 0; trips++ {
		require.Less(t, trips, 5)
		stall = stall.reopened()
		x = stall.trip()
	}
	require.EqualValues(t, 107, x.Synced.Remaining)
}

func TestTillsCallReceiptsGoodUntilAGrantEnds(t *testing.T) {
	n := newNetwork(t)
	synced, carried, till := n.villager(1000), n.villager(1000), n.villager(0)
	n.Amend(func(b *protocol.Bylaws) { b.GrantLifetime = protocol.PeriodOf(3 * aDay) })
	newcomer := n.villager(1000)
	synced.sync()
	carried.trip()
	n.Pass(13 * aDay)
	till.reconnect(PlanSync(till.Device, Urgent))
	require.True(t, newcomer.stands().Expired)
	for _, payer := range []member{synced, carried} {
		require.Equal(t, device.Saved, till.sell(payer, 10).Progress)
	}
	n.Pass(2 * aDay)
	require.True(t, synced.stands().Expired && carried.stands().Expired)
}

// Once it has been replayed for an hour, a parcel must not show that its account is being paid.
func TestAReplayedParcelHasHadItsTurnThoughItsGrantKeepsAnEarlierExpiry(t *testing.T) {
	n := newNetwork(t)
	m := n.villager(1000)
	n.Amend(func(b *protocol.Bylaws) { b.GrantLifetime = protocol.PeriodOf(3 * aDay) })
	parcel := m.pack()
	for _, want := range []bool{false, true} {
		ledger := n.Founding.Ledger
		reply := fixture.Must(fixture.Must(protocol.DecodeEnvelope(ledger, n.carry(parcel)[0])).OpenReply(ledger, m.Identity().Key))
		require.Equal(t, want, reply.MayOmitNews())
		n.Pass(2 * time.Hour)
		n.Heartbeat()
	}
}

// Before version 5, the parcel in between renews the whole escrow, and a fetch of just that much is met by another renewal.
func TestAFetchOfJustTheEscrowDoesNotUndoALoweredLimit(t *testing.T) {
	underEachRules(t, func(t *testing.T, newNetwork func() *network) {
		n := newNetwork()
		m := n.villager(1000)
		escrow := m.stands().Remaining
		n.Order(protocol.Action{Kind: protocol.SetLimit, Account: m.account(), Amount: 50})
		reply, next := n.carry(m.pack())[0], m.pack()
		m.open(reply)
		n.carry(next)
		require.EqualValues(t, 50, fixture.Must(n.client().Fetch(n.soon(), m.Device, escrow)).Remaining)
		require.EqualValues(t, 50, n.Account(m.account()).Escrow)
	})
}

func TestAPayerWhoHasJustSyncedIsWithinTermsAfterTheLifetimeIsShortened(t *testing.T) {
	underEachRules(t, func(t *testing.T, newNetwork func() *network) {
		n := newNetwork()
		payer, shop := n.villager(1000), n.villager(0)
		n.Amend(func(b *protocol.Bylaws) { b.GrantLifetime = protocol.PeriodOf(3 * aDay) })
		for range 2 {
			n.Pass(time.Hour)
			payer.sync()
			_, err := payer.Pay(device.Bill{To: shop.account(), Amount: 20, Terms: device.Terms{Most: 5}})
			require.NoError(t, err)
		}
		n.Pass(13 * aDay)
		require.False(t, payer.stands().Expired)
		n.Pass(aDay)
		require.True(t, payer.stands().Expired)
	})
}
