package client_test

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	. "ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/clienttest"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

const aDay = 24 * time.Hour

// villager is newMember, with a device that keeps all that a member's does.
func (n *network) villager(limit protocol.Amount) member {
	return n.newMember(limit).withConfig(func(*device.Config) {})
}

func (m member) withConfig(change func(*device.Config)) member {
	config := device.Config{Roster: m.n.Founding, Now: m.n.Now}
	change(&config)
	m.memory = m.memory.Clone()
	m.Device = fixture.Must(device.Open(m.memory, config))
	return m
}

func (m member) reopened() member { return m.withConfig(func(*device.Config) {}) }

func (m member) pack() []byte { return fixture.Must(Pack(m.Device, "a neighbour")) }

// carry delivers parcels that must all get replies.
func (n *network) carry(parcels ...[]byte) (replies [][]byte) {
	n.t.Helper()
	ctx, cancel := Patiently(n.t.Context(), time.Minute)
	defer cancel()
	for i, d := range n.client().Deliver(ctx, parcels) {
		require.NoError(n.t, d.Err, "parcel %d", i)
		replies = append(replies, d.Reply)
	}
	return replies
}

func (m member) open(reply []byte) Exchanged {
	m.n.t.Helper()
	x, err := Open(m.Device, reply)
	require.NoError(m.n.t, err)
	return x
}

// trip has a device's parcel carried by itself.
func (m member) trip() Exchanged {
	m.n.t.Helper()
	return m.open(m.n.carry(m.pack())[0])
}

func (m member) sell(to member, amount protocol.Amount) device.Received {
	return fixture.Must(m.Receive(to.pay(m, amount)))
}

func (m member) stands() device.Status { return fixture.Must(m.Status()) }

func (m member) offence() protocol.Code { return m.n.Account(m.account()).Devices[0].Barred }

func TestOneTripLetsAStallSpendTheTakingsOfPayersWhoNeverSync(t *testing.T) {
	for rules := 1; rules <= protocol.NewestRules; rules++ {
		n := newNetwork(t)
		n.Committee = ledgertest.Found(ledgertest.Options{Rules: rules})
		stall := n.villager(0)
		for range 3 {
			payer := n.villager(1000)
			stall.sell(payer, 100)
			stall.sell(payer, 50)
		}
		x := stall.trip()
		require.True(t, x.Refilled)
		require.EqualValues(t, []any{protocol.Amount(450), 6, 0, protocol.Amount(450), 6}, []any{x.Synced.Remaining, len(x.Paid), x.Waiting, *x.Synced.Balance, len(x.News)})
		require.False(t, fixture.Must(stall.NeedsName()), "it has its name card")
		stall.pay(n.villager(0), 450)
		require.EqualValues(t, 1, stall.trip().Synced.Confirmed)
		stall.expectBalance(0)
	}
}

func TestAStallThatHasSetNothingCarriesLargeTakings(t *testing.T) {
	n := newNetwork(t)
	stall := n.villager(200_00)
	require.NoError(t, stall.SetWant(device.Automatic))
	stall.sell(n.villager(5000_00), 1000_00)
	require.GreaterOrEqual(t, stall.trip().Synced.Remaining, protocol.Amount(1000_00))
}

func TestAParcelLeavesADeviceAsASyncWould(t *testing.T) {
	type state struct {
		Status  device.Status
		Balance protocol.Amount
		Paid    int
		Lines   int
	}
	var states []state
	for _, carried := range []bool{false, true} {
		n := newNetwork(t)
		stall, payer, employer := n.villager(200), n.villager(1000), n.villager(1000)
		require.NoError(t, stall.SetWant(device.Automatic))
		stall.sell(payer, 300)
		stall.pay(payer, 120)
		employer.pay(stall, 700)
		employer.sync()
		var x Exchanged
		if n.Pass(aDay); carried {
			x = stall.trip()
		} else {
			x = stall.reconnect(PlanSync(stall.Device, Urgent))
		}
		status := stall.stands()
		status.Expires, status.Synced = status.Expires.Round(time.Hour), status.Synced.Round(time.Hour)
		states = append(states, state{status, fixture.Must(stall.LastHeard()).Balance, len(x.Paid), len(x.News)})
	}
	require.Equal(t, states[0], states[1])
	require.EqualValues(t, 880, states[1].Balance)
}

func TestEachOfAVillagesParcelsCountsTheOthersPayments(t *testing.T) {
	n := newNetwork(t)
	worker, employer := n.villager(0), n.villager(1000)
	first := worker.pack()
	employer.pay(worker, 600) // after the worker has packed, and with no receipt
	x := worker.open(n.carry(first, employer.pack())[0])
	require.EqualValues(t, 600, x.Synced.Remaining)
	require.EqualValues(t, 600, x.Account.Balance)
}

// The ledger passes over a request that is older than a payment which it has.
func TestAStallThatPaysAfterPackingStillSpendsItsTakings(t *testing.T) {
	n := newNetwork(t)
	var stalls []member
	for range 6 {
		stalls = append(stalls, n.villager(100))
		stalls[len(stalls)-1].sell(n.villager(1000), 500)
	}
	var parcels [][]byte
	for i, stall := range stalls {
		if n.Pass(time.Minute); i > 0 {
			stall.sell(stalls[i-1], 10)
		}
		parcels = append(parcels, stall.pack())
	}
	slices.Reverse(parcels)
	slices.Reverse(stalls)
	for i, reply := range n.carry(parcels...) {
		x := stalls[i].open(reply)
		require.Equal(t, protocol.OK, x.Synced.Refusal)
		require.Equal(t, 100+n.Account(stalls[i].account()).Balance, x.Synced.Remaining, "stall %d", i)
		require.GreaterOrEqual(t, x.Synced.Remaining, protocol.Amount(590))
	}
}

func TestAGrantIsRenewedEvenIfWrongClocksMisorderTheParcels(t *testing.T) {
	n := newNetwork(t)
	payer := n.villager(1000)
	stall := n.villager(0).withConfig(func(c *device.Config) { c.Now = func() time.Time { return n.Now().Add(-30 * time.Minute) } })
	payer.sell(n.villager(100), 100)
	n.Pass(10 * aDay)
	parcel := payer.pack()
	stall.sell(payer, 10)
	x := payer.open(n.carry(parcel, stall.pack())[0])
	require.Equal(t, protocol.OK, x.Synced.Refusal)
	require.WithinDuration(t, n.Now().Add(14*aDay), x.Synced.Expires, time.Minute)
}

func TestBeforeVersion5AParcelThatALaterPaymentHasOvertakenSaysSoAndCostsNothing(t *testing.T) {
	n := newNetwork(t)
	n.Committee = ledgertest.Found(ledgertest.Options{Rules: 4})
	payer, shop := n.villager(1000), n.villager(0)
	parcel := payer.pack()
	shop.sell(payer, 10)
	shop.settle(true)
	x := payer.open(n.carry(parcel)[0])
	require.Equal(t, []any{protocol.StaleRequest, Overtaken}, []any{x.Synced.Refusal, x.Next})
	require.EqualValues(t, []any{protocol.Amount(990), uint64(1)}, []any{x.Synced.Remaining, x.Synced.Confirmed})
	require.Equal(t, protocol.OK, payer.trip().Synced.Refusal)
}

func TestAParcelWinsARefillThoughALaterPaymentHasOvertakenIt(t *testing.T) {
	n := newNetwork(t)
	stall, ferry := n.villager(10), n.villager(0)
	stall.sell(n.villager(1000), 500)
	parcel := stall.pack()
	ferry.sell(stall, 10)
	ferry.settle(true)
	if x := stall.open(n.carry(parcel)[0]); x.Synced.Remaining != 500 {
		t.Errorf("the parcel won no refill: %v", x.Synced.Refusal)
	}
}

func TestFailedSyncsAndFetchesDoNotUndoAParcelsRefill(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		stall := n.villager(10)
		stall.sell(n.villager(1000), 500)
		parcel := stall.pack()
		n.set(dead, all...)
		for range 9 {
			stall = stall.reopened()
			fixture.WantCode(t, errOf(n.client().Sync(n.soon(), stall.Device, 0)), protocol.Unavailable)
			fixture.WantCode(t, errOf(n.client().Fetch(n.soon(), stall.Device, 200)), protocol.Unavailable)
		}
		n.set(manner{}, all...)
		require.EqualValues(t, 510, stall.open(n.carry(parcel)[0]).Synced.Remaining)
		require.EqualValues(t, 510, stall.reopened().stands().Remaining)
		require.True(t, fixture.Must(stall.WithdrawFetch()), "once the reply has come, a failed fetch is taken back again")
	})
}

func TestAGrantsLifeCountsFromPackingWhateverTheClock(t *testing.T) {
	for _, ticks := range []bool{false, true} {
		for _, wrongBy := range []time.Duration{0, 400 * aDay, -400 * aDay} {
			t.Run(fmt.Sprint(ticks, wrongBy), func(t *testing.T) {
				n := newNetwork(t)
				booted, key := n.Now(), ledgertest.NewKey()
				account, id := n.Open(1000, key)
				m := n.newDevice(device.Identity{Key: key, Account: account, Device: id}).withConfig(func(c *device.Config) {
					c.Now = func() time.Time { return n.Now().Add(wrongBy) }
					if ticks {
						c.Uptime = func() device.Uptime { return device.Uptime{Boot: 1, Since: protocol.PeriodOf(n.Now().Sub(booted))} }
					}
				})
				m.sync()
				for range 8 { // far longer than one grant lasts
					packed, parcel := n.Now(), m.pack()
					n.Pass(2 * aDay)
					reply := n.carry(parcel)[0]
					n.Pass(3 * aDay)
					x := m.open(reply)
					require.WithinDuration(t, packed.Add(wrongBy+14*aDay), x.Synced.Expires, time.Minute)
					require.WithinDuration(t, n.Now(), m.LedgerTime().Std(), time.Minute, "an old reply must not set its idea of the date back")
					require.WithinDuration(t, n.Now().Add(wrongBy-3*aDay), x.Synced.Synced, time.Minute)
					require.Equal(t, wrongBy != 0, x.Synced.DateDisputed)
				}
				n.Pass(9*aDay - time.Hour)
				require.False(t, m.stands().Expired)
				n.Pass(2 * time.Hour)
				require.True(t, m.stands().Expired)
			})
		}
	}
}

func TestAReplyThatOutlivesItsGrantBringsNoCreditAndTheNextDoes(t *testing.T) {
	n := newNetwork(t)
	m := n.villager(1000)
	reply := n.carry(m.pack())[0]
	n.Pass(40 * aDay)
	x := m.open(reply)
	require.True(t, x.Synced.Expired)
	require.Zero(t, x.Synced.Remaining)
	require.EqualValues(t, 1000, m.trip().Synced.Remaining)
}

func TestALateReplyNeverReplacesNewerKnowledge(t *testing.T) {
	n := newNetwork(t)
	m, other := n.villager(1000), n.villager(1000)
	m.sell(other, 5)
	n.Order(protocol.Action{Kind: protocol.Suspend, Account: m.account()})
	old := n.carry(m.pack())[0]
	n.Order(protocol.Action{Kind: protocol.Reinstate, Account: m.account()})
	n.Pass(aDay)
	m.pay(other, 300)
	m.reconnect(PlanSync(m.Device, Urgent))
	m.pay(other, 200)
	status, heard, statement := m.stands(), fixture.Must(m.LastHeard()), fixture.Must(m.Statement())

	x := m.open(old)
	require.Equal(t, Exchanged{Refilled: true, Synced: Synced{Status: status}}, x)
	require.Equal(t, heard, fixture.Must(m.LastHeard()))
	require.Equal(t, statement, fixture.Must(m.Statement()))
}

func TestAReplyOpenedTwiceBringsNoSpentCreditBack(t *testing.T) {
	n := newNetwork(t)
	m, other := n.villager(0), n.villager(1000)
	m.sell(other, 400)
	parcel := m.pack()
	first, second := n.carry(parcel)[0], n.carry(parcel)[0]
	require.Len(t, m.open(first).Paid, 1)
	m.pay(other, 400)
	for _, reply := range [][]byte{first, second, n.carry(parcel)[0], first} {
		x := m.open(reply)
		require.Zero(t, x.Synced.Remaining)
		require.Empty(t, x.Paid, "a receipt is reported once")
	}
}

func TestAnOverlappingParcelSettlesTheReceiptsThatTheFirstDidNotHave(t *testing.T) {
	n := newNetwork(t)
	stall, payer := n.villager(0), n.villager(1000)
	stall.sell(payer, 1)
	first := stall.pack()
	stall.sell(payer, 2)
	second := stall.pack()
	stall.sell(payer, 4)
	require.Len(t, stall.open(n.carry(first)[0]).Paid, 1)
	x := stall.open(n.carry(second)[0])
	require.EqualValues(t, []any{1, protocol.Amount(2), 1}, []any{len(x.Paid), x.Paid[0].Amount, x.Waiting})
}

func TestAParcelWinsNothingOnceItsDeviceHasSurrendered(t *testing.T) {
	n := newNetwork(t)
	m := n.villager(1000)
	early, late := n.carry(m.pack())[0], m.pack()
	fixture.Must(n.client().Surrender(n.soon(), m.Device))
	require.Zero(t, m.open(early).Synced.Remaining)
	require.Zero(t, m.open(n.carry(late)[0]).Synced.Remaining)
	require.Zero(t, n.Account(m.account()).Escrow)
}

func TestASurrenderGoesByParcelAndTheDevicesSiblingHasTheCreditOnTheSameTrip(t *testing.T) {
	n := newNetwork(t)
	a, b := n.newSiblings(1000)
	require.EqualValues(t, 1000, a.sync().Remaining+b.sync().Remaining)
	require.NoError(t, a.SetWant(0))
	require.NoError(t, a.Surrender())
	require.EqualValues(t, 1000, b.open(n.carry(b.pack(), a.pack())[0]).Synced.Remaining)
}

func TestTheCommitteeMayChangeWhileAParcelIsAway(t *testing.T) {
	n := newNetwork(t)
	stall, payer := n.villager(0), n.villager(1000)
	stall.sell(payer, 100)
	parcel := stall.pack()
	n.HandOver()
	n.HandOver()
	reply := n.carry(parcel)[0]
	x := stall.open(reply)
	require.EqualValues(t, []any{protocol.Amount(100), 1, uint32(2)}, []any{x.Synced.Remaining, len(x.Paid), stall.Roster().Epoch()})

	// A committee that the device knows to have left office is believed only for what it confirmed in office.
	stall.sell(payer, 50)
	reply = n.carry(stall.pack())[0]
	n.HandOver()
	require.NoError(t, stall.Learn(n.Roster()))
	x = stall.open(reply)
	require.EqualValues(t, 150, x.Synced.Remaining)
	require.Nil(t, x.Account)
	require.Len(t, stall.trip().Paid, 1)
}

func TestParcelsMendWhatAnAcceptedLossHasTaken(t *testing.T) {
	w := newBackedUp(t)
	shop, payer := w.open(0), w.open(1000)
	w.taken.Store(true)
	carry := func(parcel []byte) []byte {
		d := New(w.live.Founding, clienttest.Nodes{Committee: w.live}, Options{}).Deliver(t.Context(), [][]byte{parcel})[0]
		require.NoError(t, d.Err)
		return d.Reply
	}
	fixture.Must(payer.Spend(device.Bill{To: shop.number(), Amount: 300}))
	require.NoError(t, payer.refresh())
	lost, away := carry(fixture.Must(Pack(payer.Device, ""))), fixture.Must(Pack(payer.Device, ""))
	w.acceptLoss()

	x, err := Open(payer.Device, carry(away))
	fixture.WantCode(t, err, protocol.Ahead)
	require.Nil(t, x.Account, "its question was about the history that is lost")
	fixture.WantCode(t, errOf(Open(payer.Device, lost)), protocol.Unavailable)
	require.EqualValues(t, 700, fixture.Must(payer.Status()).Remaining, "the ledger has kept its earlier grant")
	x = fixture.Must(Open(payer.Device, carry(fixture.Must(Pack(payer.Device, "")))))
	require.EqualValues(t, []protocol.Amount{700, -300, 300}, []protocol.Amount{x.Synced.Remaining, x.Account.Balance, shop.balance()})
}

func TestALongLogAndLongReceiptsGoInOneTrip(t *testing.T) {
	n := newNetwork(t)
	payer, absent, stall := n.villager(10_000), n.villager(10_000), n.villager(0)
	payer.spendOften(stall, 2*protocol.MaxSegmentEntries+10, "")
	absent.spendOften(payer, 2*protocol.StretchEntries+10, "")
	stall.sell(absent, 7)
	replies := n.carry(payer.pack(), stall.pack())
	require.EqualValues(t, 2*protocol.MaxSegmentEntries+10, payer.open(replies[0]).Synced.Confirmed)
	x := stall.open(replies[1])
	require.Len(t, x.Paid, 1)
	require.EqualValues(t, 2*protocol.MaxSegmentEntries+17, x.Synced.Remaining)
}

func TestReceiptsThatDoNotFitGoWithTheNextParcel(t *testing.T) {
	n := newNetwork(t)
	stall, sink, rng := n.villager(0), n.villager(0), newRandom()
	const payers = 20
	for range payers {
		payer := n.newMember(10_000)
		for range 400 {
			fixture.Must(payer.Spend(device.Bill{To: sink.account(), Amount: 1, Ref: fmt.Sprintf("%016x%016x", rng.Uint64(), rng.Uint64())}))
		}
		stall.sell(payer, 10)
	}
	x := stall.trip()
	require.True(t, 0 < len(x.Paid) && len(x.Paid) < payers, "%d were paid", len(x.Paid))
	for trips := 1; x.Waiting > 0; trips++ {
		require.Less(t, trips, 4)
		x = stall.trip()
	}
	require.EqualValues(t, 10*payers, x.Synced.Remaining)
}

func TestACheatIsBarredOnTheFirstTripAndItsReceiptRefusedOnTheSecond(t *testing.T) {
	for _, later := range []int{0, 3} { // payments that take the ledger's tip past the fork
		n := newNetwork(t)
		first, second, honest, cheat := n.villager(0), n.villager(0), n.villager(1000), n.villager(100)
		twin := cheat.reopened()
		first.sell(cheat, 90)
		for range later {
			first.sell(cheat, 1)
		}
		second.sell(twin, 100)
		second.sell(honest, 7)
		replies := n.carry(first.pack(), second.pack())
		require.Len(t, first.open(replies[0]).Paid, 1+later)
		x := second.open(replies[1])
		require.Equal(t, protocol.Forked, cheat.offence())
		require.EqualValues(t, []any{1, 1, protocol.Amount(7)}, []any{len(x.Paid), x.Waiting, x.Synced.Remaining})
		require.Equal(t, sales.NeedsCloserLook, fixture.Must(second.Unsettled())[0].Waits)

		x = second.trip()
		require.Len(t, x.Refused, 1)
		require.Equal(t, protocol.Forked, x.Refused[0].Why)
		require.Zero(t, x.Waiting)
	}
}

// An update has one digest for all that was paid, which a fork to the same payee spoils.
func TestAForkToTheSamePayeeHoldsUpHonestReceiptsForOneTrip(t *testing.T) {
	n := newNetwork(t)
	stall, honest, cheat := n.villager(0), n.villager(1000), n.villager(100)
	stall.sell(cheat.reopened(), 100)
	cheat.pay(stall, 1)
	cheat.sync()
	for range 30 {
		stall.sell(honest, 2)
	}
	x := stall.trip()
	require.EqualValues(t, 61, x.Synced.Remaining)
	paid := len(x.Paid)
	x = stall.trip()
	require.Equal(t, 30, paid+len(x.Paid))
	require.Len(t, append(x.Refused, stall.trip().Refused...), 1)
}

func TestARivalIsReportedByParcel(t *testing.T) {
	n := newNetwork(t)
	stall, cheat := n.villager(0), n.villager(100)
	twin := cheat.reopened()
	stall.sell(cheat, 100)
	require.Error(t, errOf(stall.Receive(twin.pay(stall, 99))))
	require.Len(t, fixture.Must(stall.Rivals()), 1)
	require.Len(t, stall.trip().Paid, 1)
	require.Equal(t, protocol.Forked, cheat.offence())
	require.Empty(t, fixture.Must(stall.Rivals()))
}

func TestAReceiptThatCouldNotBeCheckedSettlesInOneTrip(t *testing.T) {
	n := newNetwork(t)
	stall := n.villager(0)
	var payers []member
	for range 12 {
		payers = append(payers, n.villager(1000))
	}
	for range protocol.MaxReceiptHandovers + 1 {
		n.HandOver()
	}
	for _, payer := range payers {
		payer.sync()
		require.True(t, stall.sell(payer, 10).Unproven())
	}
	x := stall.trip()
	require.EqualValues(t, []any{12, protocol.Amount(120)}, []any{len(x.Paid), x.Synced.Remaining})
}

func TestALostDeviceStopsLearnsNothingAndStillSettlesItsReceipts(t *testing.T) {
	n := newNetwork(t)
	m := n.villager(1000)
	m.sell(n.villager(1000), 40)
	n.Order(protocol.Action{Kind: protocol.ReportLost, Account: m.account(), Device: m.Identity().Device})
	x := m.trip()
	require.Equal(t, []any{protocol.Lost, protocol.Lost, protocol.Amount(0)}, []any{x.Synced.Stopped, x.Synced.Refusal, x.Synced.Remaining})
	require.Nil(t, x.Account)
	require.Nil(t, x.Synced.Balance)
	m.expectBalance(40)
	require.Len(t, m.trip().Paid, 1)
}

func TestARestoredBackupThatOpensItsOriginalsReplyStops(t *testing.T) {
	n := newNetwork(t)
	m, other := n.villager(1000), n.villager(0)
	backup := m.reopened()
	m.pay(other, 300)
	reply := n.carry(m.pack())[0]
	fixture.WantCode(t, errOf(Open(backup.Device, reply)), device.RestoredCopy)
	require.Zero(t, backup.stands().Remaining)
	require.EqualValues(t, 700, m.open(reply).Synced.Remaining)
}

func TestAReplyCutsAGrantThatTheAccountNoLongerAllows(t *testing.T) {
	n := newNetwork(t)
	m := n.villager(1000)
	n.Order(protocol.Action{Kind: protocol.Suspend, Account: m.account()})
	n.Order(protocol.Action{Kind: protocol.SetLimit, Account: m.account(), Amount: 100})
	x := m.trip()
	require.Equal(t, []any{protocol.Suspended, protocol.Amount(100)}, []any{x.Synced.Refusal, x.Synced.Remaining})
	m.trip()
	require.EqualValues(t, 100, n.Account(m.account()).Escrow)
}

func TestACarrierReadsOnlyTheCover(t *testing.T) {
	n := newNetwork(t)
	m, other := n.villager(1000), n.villager(1000)
	fixture.Must(m.Spend(device.Bill{To: other.account(), Amount: 1, Ref: "medicine"}))
	m.sell(other, 5)
	parcel := fixture.Must(Pack(m.Device, "Añá's stall"))
	reply := n.carry(parcel)[0]
	sent, back := fixture.Must(Describe(n.Founding, parcel)), fixture.Must(Describe(n.Founding, reply))
	require.Equal(t, []any{"Añá's stall", false, true, sent.ID}, []any{back.Label, sent.Reply, back.Reply, back.ID})
	for _, secret := range [][]byte{[]byte("medicine"), []byte("balance"), m.Identity().Key[32:], other.Identity().Key[32:]} {
		require.False(t, bytes.Contains(parcel, secret) || bytes.Contains(reply, secret), "%q", secret)
	}
	fixture.WantCode(t, errOf(Open(other.Device, reply)), protocol.NotYours)
	require.NotEqual(t, sent.ID, fixture.Must(Describe(n.Founding, m.pack())).ID)
}

func TestReplayingAParcelShowsNothingOfTheAccount(t *testing.T) {
	n := newNetwork(t)
	m, employer := n.villager(0), n.villager(1_000_000)
	parcel, rng := m.pack(), newRandom()
	size := len(n.carry(parcel)[0])
	for _, payments := range []int{0, 1, 10, 300} {
		for range payments {
			fixture.Must(employer.Spend(device.Bill{To: m.account(), Amount: protocol.Amount(1 + rng.IntN(1000)), Ref: fmt.Sprint(rng.Uint64())}))
		}
		employer.sync()
		n.Pass(2 * time.Hour)
		require.Len(t, n.carry(parcel)[0], size, "after %d payments", payments)
	}
	x := m.open(n.carry(parcel)[0])
	require.Equal(t, n.Account(m.account()).Balance, x.Account.Balance)
	require.Empty(t, x.News)
	require.Len(t, m.trip().News, NewestLines, "the next parcel brings what was left out")
}

// resealed makes the checksum fit, as a carrier that means harm would.
func resealed(raw []byte) []byte {
	body := raw[:len(raw)-4]
	sum := protocol.HashOf(body)
	return append(slices.Clone(body), sum[:4]...)
}

func TestACarrierCanChangeNoByte(t *testing.T) {
	n := newNetwork(t)
	m := n.villager(0)
	m.sell(n.villager(1000), 40)
	parcel := m.pack()
	flipped := func(raw []byte) (all [][]byte) {
		for i := range len(raw) - 4 {
			if changed := slices.Clone(raw); i < 64 || i%13 == 0 {
				changed[i] ^= 1
				fixture.WantCode(t, errOf(Describe(n.Founding, changed)), protocol.Malformed)
				all = append(all, resealed(changed))
			}
		}
		return all
	}
	for i, d := range n.client().Deliver(n.soon(), flipped(parcel)) {
		require.Error(t, d.Err, "change %d", i)
		require.NotEqual(t, protocol.Unavailable, protocol.CodeOf(d.Err), "change %d: %v", i, d.Err)
	}
	reply, before := n.carry(parcel)[0], m.stands()
	for i, changed := range flipped(reply) {
		require.Error(t, errOf(Open(m.Device, changed)), "change %d", i)
	}
	require.Equal(t, before, m.stands())
	require.EqualValues(t, 40, m.open(reply).Synced.Remaining)
}

func TestABadParcelGetsAClearErrorAndHoldsUpNoOther(t *testing.T) {
	n := newNetwork(t)
	m := n.villager(1000)
	good := m.pack()
	elsewhere := fixture.Must(device.Create(new(device.Memory), device.Config{Roster: fixture.New("Another", 4).Roster}, m.Identity()))
	stranger := n.newDevice(device.Identity{Key: ledgertest.NewKey(), Account: m.account(), Device: m.Identity().Device})
	parcels := [][]byte{nil, good[:len(good)/2], make([]byte, protocol.MaxParcelBytes+1), fixture.Must(Pack(elsewhere, "")), stranger.pack(), n.carry(good)[0], good}
	want := []protocol.Code{protocol.Malformed, protocol.Malformed, protocol.TooLarge, protocol.WrongLedger, protocol.UnknownDevice, protocol.Malformed, protocol.OK}
	for i, d := range n.client().Deliver(n.soon(), parcels) {
		fixture.WantCode(t, d.Err, want[i])
		require.Equal(t, d.Err == nil, d.Reply != nil)
	}
	require.ErrorContains(t, errOf(Open(m.Device, good)), "must first be delivered")
	for _, label := range []string{strings.Repeat("x", protocol.MaxLabelBytes+1), "two\nlines", "\x1b[2J", "\xff"} {
		fixture.WantCode(t, errOf(Pack(m.Device, label)), protocol.Malformed)
	}
}

// A depotAt changes what nodes say to deliveries.
type depotAt struct {
	*network
	say func(ctx context.Context, node int, d *protocol.Delivery, honest func() ([]byte, error)) ([]byte, error)
}

func (a depotAt) Read(ctx context.Context, node protocol.Node, raw []byte) ([]byte, error) {
	d := fixture.Must(protocol.DecodeDelivery(a.Founding.Ledger, raw))
	return a.say(ctx, a.Roster().Committee().Index(node.Key), d, func() ([]byte, error) { return a.network.Read(ctx, node, raw) })
}

func (a depotAt) deliver(parcels ...[]byte) []Delivered {
	ctx, cancel := Patiently(a.t.Context(), 30*time.Second)
	defer cancel()
	return New(a.Founding, a, Options{Random: a.random, First: a.Roster().Committee().Nodes[0]}).Deliver(ctx, parcels)
}

func TestTwoLyingNodesCanNeitherFalsifyAReplyNorSpoilATrip(t *testing.T) {
	type forgery struct {
		change   func(p *protocol.Parcel, r, old *protocol.Reply)
		harmless bool // it is true, so a device that is given it may take it
	}
	for name, lie := range map[string]forgery{
		"a larger grant":       {change: func(_ *protocol.Parcel, r, _ *protocol.Reply) { r.Sync.Result.Standing.Allowance += 1000 }},
		"another balance":      {change: func(_ *protocol.Parcel, r, _ *protocol.Reply) { r.Answers[0].Answer[20] ^= 1 }},
		"no update":            {change: func(_ *protocol.Parcel, r, _ *protocol.Reply) { r.Answers[0].Answer = nil }},
		"no news":              {change: func(_ *protocol.Parcel, r, _ *protocol.Reply) { r.NoNews = true }},
		"another question":     {change: func(_ *protocol.Parcel, r, _ *protocol.Reply) { r.Ticket.Questions[0].StoppedSince++ }},
		"a later date":         {change: func(_ *protocol.Parcel, r, _ *protocol.Reply) { r.Ticket.Note[5]++ }},
		"an earlier sync":      {change: func(_ *protocol.Parcel, r, old *protocol.Reply) { r.Sync = old.Sync }},
		"an earlier verdict":   {change: func(_ *protocol.Parcel, r, old *protocol.Reply) { r.Verdicts = append(r.Verdicts, old.Sync) }},
		"another's reply":      {change: func(_ *protocol.Parcel, r, old *protocol.Reply) { *r = *old }},
		"a false handover":     {change: func(_ *protocol.Parcel, r, old *protocol.Reply) { r.Handovers = append(r.Handovers, old.Sync) }},
		"one too long to scan": {change: func(p *protocol.Parcel, _, _ *protocol.Reply) { p.Room = 100 << 10 }, harmless: true},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, n *network) {
				stall, ledger := n.villager(0), n.Founding.Ledger
				envelope := func(raw []byte) *protocol.Envelope { return fixture.Must(protocol.DecodeEnvelope(ledger, raw)) }
				old := fixture.Must(envelope(n.carry(stall.pack())[0]).OpenReply(ledger, stall.Identity().Key))
				stall.sell(n.villager(1000), 400)
				forged := make(chan []byte, 100)
				got := depotAt{n, func(_ context.Context, node int, d *protocol.Delivery, honest func() ([]byte, error)) ([]byte, error) {
					p := fixture.Must(n.OpenParcel(&d.Envelope))
					if node > 1 {
						return honest()
					} else if d.Step != protocol.StepReply {
						require.Empty(t, p.Third, "it could spend the last request early")
						return []byte(protocol.StepDone), nil
					}
					truth, err := honest()
					if err != nil { // Another node has answered first.
						return nil, err
					}
					r := fixture.Must(p.OpenReply(ledger, envelope(truth)))
					lie.change(p, r, old)
					raw, _ := p.SealReply(ledger, r)
					forged <- raw
					return raw, nil
				}}
				parcel := stall.pack()
				var reply []byte
				for tries := 0; len(forged) == 0; tries++ { // until a liar is asked first
					require.Less(t, tries, 100)
					d := got.deliver(parcel)[0]
					require.NoError(t, d.Err)
					reply = d.Reply
				}
				if before := stall.stands(); !lie.harmless {
					fixture.WantCode(t, errOf(Open(stall.Device, <-forged)), protocol.BadProof)
					require.Equal(t, before, stall.stands())
				}
				x := stall.open(reply)
				require.EqualValues(t, []any{protocol.Amount(400), 1}, []any{x.Synced.Remaining, len(x.Paid)})
				require.Less(t, len(reply), 4<<10)
			})
		})
	}
}

func TestALiarCannotPassOffTheReplyOfAnEarlierTrip(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		m, employer := n.villager(0), n.villager(1000)
		parcel := m.pack()
		old := n.carry(parcel)[0]
		employer.pay(m, 5)
		employer.sync()
		n.Pass(aDay)
		liars := depotAt{n, func(_ context.Context, node int, d *protocol.Delivery, honest func() ([]byte, error)) ([]byte, error) {
			if node > 1 {
				return honest()
			} else if d.Step == protocol.StepReply {
				return old, nil
			}
			return []byte(protocol.StepDone), nil
		}}
		for range 20 {
			require.EqualValues(t, 5, m.open(liars.deliver(parcel)[0].Reply).Account.Balance)
		}
	})
}

func TestTwoFaultyNodesOfAnyKindDoNotStopATrip(t *testing.T) {
	for name, fault := range map[string]manner{
		"dead": dead, "silent": silent, "idle": {idle: true}, "refusing": refusing(protocol.UnknownDevice), "crying forgery": refusing(protocol.BadSignature),
		"rich": {view: func(v *protocol.View) { v.Account = &protocol.AccountView{Balance: 1e6} }},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, n *network) {
				var stalls []member
				var parcels [][]byte
				for i := range 10 {
					stalls = append(stalls, n.villager(0))
					stalls[i].sell(n.villager(100), 60)
					parcels = append(parcels, stalls[i].pack())
				}
				n.set(fault, 5, 6)
				for i, reply := range n.carry(parcels...) {
					x := stalls[i].open(reply)
					require.Equal(t, []protocol.Amount{60, 60}, []protocol.Amount{x.Synced.Remaining, x.Account.Balance})
				}
			})
		})
	}
}

func TestParcelsThatNodesKeepWaitingHoldUpNoOther(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		var parcels [][]byte
		for _, label := range []string{"stuck", "stuck", "stuck", "fine"} {
			m := n.villager(0)
			m.sell(n.villager(100), 60)
			parcels = append(parcels, fixture.Must(Pack(m.Device, label)))
		}
		results := depotAt{n, func(_ context.Context, _ int, d *protocol.Delivery, honest func() ([]byte, error)) ([]byte, error) {
			if d.Label == "stuck" && d.Step == protocol.StepHandIn {
				return nil, protocol.Busy.Err()
			}
			return honest()
		}}.deliver(parcels...)
		fixture.WantCode(t, results[0].Err, protocol.Unavailable)
		require.NoError(t, results[3].Err)
	})
}

func TestACarrierWithNoSignalGivesUpInTimeAndKeepsItsParcels(t *testing.T) {
	for _, nodes := range []manner{dead, silent, refusing(protocol.Malformed)} { // the last are of an earlier release
		simulate(t, func(t *testing.T, n *network) {
			parcels := slices.Repeat([][]byte{n.villager(0).pack()}, 200)
			n.set(nodes, all...)
			ctx, cancel := Patiently(t.Context(), 30*time.Second)
			defer cancel()
			began := time.Now()
			for _, d := range n.client().Deliver(ctx, parcels) {
				fixture.WantCode(t, d.Err, protocol.Unavailable)
			}
			require.LessOrEqual(t, time.Since(began), 31*time.Second)
		})
	}
}

// Whatever carriers do, no device can pay more than the ledger holds for it, nobody is barred, and in the end every payment is made once.
func TestCarriersMayLoseDelayRepeatAndReorder(t *testing.T) {
	for seed := range uint64(8) {
		n, rng := newNetwork(t), rand.New(rand.NewPCG(seed, 67))
		village, owed := make([]member, 4), make([]protocol.Amount, 4)
		for i := range village {
			village[i] = n.villager(300)
		}
		type item struct {
			whose int
			raw   []byte
		}
		var parcels, replies []item
		recent := func(list []item) item { return list[len(list)-1-rng.IntN(min(len(list), 1+rng.IntN(30)))] }
		for range 200 {
			i, j := rng.IntN(4), rng.IntN(4)
			switch m, turn := village[i], rng.IntN(20); {
			case turn < 6 && i != j && m.stands().Remaining > 0:
				amount := 1 + protocol.Amount(rng.Int64N(int64(m.stands().Remaining)))
				village[j].sell(m, amount)
				owed[i], owed[j] = owed[i]-amount, owed[j]+amount
			case turn < 9:
				parcels = append(parcels, item{i, m.pack()})
			case turn < 12 && len(parcels) > 0:
				a, b := recent(parcels), recent(parcels)
				got := n.carry(a.raw, b.raw)
				replies = append(replies, item{a.whose, got[0]}, item{b.whose, got[1]})
			case turn < 16 && len(replies) > 0:
				r := recent(replies)
				before := fixture.Must(village[r.whose].LastHeard()).Account
				village[r.whose].open(r.raw)
				if before != nil {
					require.GreaterOrEqual(t, fixture.Must(village[r.whose].LastHeard()).Account.Height, before.Height)
				}
			case turn == 16:
				m.reconnect(PlanSync(m.Device, Urgent))
			case turn == 17 && rng.IntN(2) == 0:
				require.NoError(t, m.Surrender())
			case turn == 17:
				require.NoError(t, m.Withdraw())
			case turn == 18:
				village[i] = m.reopened()
			default:
				n.Pass(time.Duration(rng.Int64N(int64(3 * aDay))))
			}
			for i, m := range village {
				view, status := n.Account(m.account()), m.stands()
				unconfirmed := protocol.Amount(0)
				for _, p := range fixture.Must(m.Payments()) {
					if p.Seq > view.Devices[0].Tip {
						unconfirmed += p.Amount
					}
				}
				require.LessOrEqual(t, status.Remaining+unconfirmed, view.Escrow, "seed %d, device %d", seed, i)
				require.Equal(t, []protocol.Code{protocol.OK, protocol.OK}, []protocol.Code{m.offence(), status.Stopped})
				if status.Remaining > 0 {
					require.False(t, status.Expires.After(view.Devices[0].Expires.Std().Add(time.Second)), "seed %d: the grant outlasts the ledger's", seed)
				}
			}
		}
		for i, reply := range n.carry(village[0].pack(), village[1].pack(), village[2].pack(), village[3].pack()) {
			x := village[i].open(reply)
			require.Equal(t, []any{owed[i], 300 + owed[i], 0}, []any{x.Account.Balance, x.Synced.Remaining, x.Waiting}, "seed %d, device %d", seed, i)
		}
	}
}

// A parcel is scanned as QR codes, so its size is time at a stall.
func TestParcelsAndRepliesAreSmall(t *testing.T) {
	for _, c := range []struct{ paid, payers, each, parcel, reply int }{
		{0, 0, 0, 800, 2000}, {10, 0, 0, 900, 2300}, {5, 5, 2, 2100, 2500}, {10, 50, 4, 14_000, 7500},
	} {
		n, rng := newNetwork(t), newRandom()
		m, shop := n.villager(1000_00), n.villager(0)
		m.trip()
		for range c.paid {
			n.Pass(time.Hour)
			m.pay(shop, protocol.Amount(1+rng.IntN(5000)))
		}
		for range c.payers {
			payer := n.newMember(1000_00)
			for range c.each {
				n.Pass(time.Duration(rng.IntN(600)) * time.Second)
				m.sell(payer, protocol.Amount(1+rng.IntN(5000)))
			}
		}
		parcel := m.pack()
		reply := n.carry(parcel)[0]
		t.Logf("%d payments, and %d receipts from each of %d payers: a parcel of %d bytes, and a reply of %d", c.paid, c.each, c.payers, len(parcel), len(reply))
		require.LessOrEqual(t, len(parcel), c.parcel)
		require.LessOrEqual(t, len(reply), c.reply)
	}
}
