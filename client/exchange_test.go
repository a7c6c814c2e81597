package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	. "ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func TestAnExchangeRefillsThenInformsAndSaysWhenToComeBack(t *testing.T) {
	n := newNetwork(t)
	prompt, late, shop := n.newMember(1000), n.newMember(1000), n.newMember(0)
	fixture.Must(shop.Receive(prompt.pay(shop, 1)))
	fixture.Must(shop.Receive(late.pay(shop, 20)))
	prompt.sync()
	n.rush()
	n.set(full, all...)

	var moments []string
	options := Plan{
		Refilled: func(Synced) { moments = append(moments, "refilled") },
		Informed: func() {
			moments = append(moments, "informed")
			require.LessOrEqual(t, fixture.Must(shop.Status()).Waiting, 1)
		},
	}
	r := fixture.Must(n.client().Exchange(n.soon(), shop.Device, options))
	require.Equal(t, []string{"refilled", "informed"}, moments)
	require.EqualValues(t, 1, r.Account.Balance)
	require.Positive(t, r.ComeBack)

	late.sync()
	r = fixture.Must(n.client().Exchange(n.soon(), shop.Device, options))
	require.EqualValues(t, 21, r.Account.Balance)
	require.Zero(t, r.ComeBack)
}

func TestAnExchangeRefillsAgainOnlyForIncomeThatItHandedIn(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		payer, shop := n.newMember(1000), n.newMember(0)
		fixture.Must(shop.Receive(payer.pay(shop, 20)))
		require.NoError(t, shop.SetWant(20))
		for _, want := range []int{2, 1} {
			n.count()
			r := fixture.Must(n.client().Exchange(n.soon(), shop.Device, Plan{Why: Urgent}))
			_, submits := n.count()
			require.Equal(t, []any{want, protocol.Amount(20), 0}, []any{submits, r.Synced.Remaining, len(r.News)})
		}
	})
}

func TestTheNewsIsTheNewestLinesThatTheCallerLacks(t *testing.T) {
	n := newNetwork(t)
	payer, shop := n.newMember(1000), n.newMember(0)
	tills := []member{shop.backup()} // each has the statement up to one payment more
	for amount := range protocol.Amount(3) {
		payer.pay(shop, amount+1)
		payer.sync()
		fixture.Must(n.client().Exchange(n.soon(), shop.Device, Plan{Lines: 2, ReceiptsOnly: true}))
		tills = append(tills, shop.backup())
	}
	for has, want := range map[int][]protocol.Amount{0: {3, 2}, 2: {3}, 3: nil} {
		var got []protocol.Amount
		for _, line := range fixture.Must(n.client().Exchange(n.soon(), tills[has].Device, Plan{Lines: 2})).News {
			got = append(got, line.Amount)
		}
		require.Equal(t, want, got)
	}
}

func TestADeviceThatHasStoppedStillSettlesItsReceiptsWhenItReconnects(t *testing.T) {
	for want, stop := range map[protocol.Code]func(member){
		protocol.OK: func(shop member) { shop.rank(protocol.ReportLost, 0) },
		"restored_copy": func(shop member) {
			original := shop.backup()
			original.pay(original, 1)
			original.sync()
		},
	} {
		n := newNetwork(t)
		payer, shop := n.newMember(1000), n.newMember(10)
		fixture.Must(shop.Receive(payer.pay(shop, 20)))
		stop(shop)
		r, err := n.client().Exchange(n.soon(), shop.Device, Plan{Why: Urgent})
		fixture.WantCode(t, err, want)
		require.Len(t, r.Settled.Paid, 1)
	}
}

// steps runs a plan, and returns the kinds of its requests. before is called ahead of each, and may hold it back with an error.
func (m member) steps(plan Plan, now time.Time, before func() error) (kinds []RequestKind, r Exchanged, err error) {
	c := m.n.client()
	r, err = plan.Run(m.Device, now, func(request Request) Answer {
		a := Answer{Err: before()}
		if kinds = append(kinds, request.Kind); a.Err == nil {
			a = c.Send(m.n.soon(), request)
		}
		a.At = now
		return a
	})
	return kinds, r, err
}

func TestAnExchangePlansOnlyTheRequestsThatItNeeds(t *testing.T) {
	n := newNetwork(t)
	payer, shop := n.newMember(1000), n.newMember(0)
	expect := func(plan Plan, want ...RequestKind) Exchanged {
		t.Helper()
		kinds, r, err := shop.steps(plan, n.Now(), func() error { return nil })
		require.NoError(t, err)
		require.Equal(t, want, kinds)
		return r
	}
	expect(PlanSync(shop.Device, Routine), Offer, Query, Query) // the last is for its name card
	expect(PlanSync(shop.Device, Routine), Offer, Query)
	expect(Plan{ReceiptsOnly: true})

	fixture.Must(shop.Receive(payer.pay(shop, 20)))
	expect(PlanSync(shop.Device, Routine), Offer, Query, Query, Offer, Query) // it hands in, and is refilled from that income

	payer.pay(shop, 1)
	payer.sync()
	require.Len(t, expect(Plan{ReceiptsOnly: true, Lines: 5}, Query).News, 1)
	require.EqualValues(t, 21, fixture.Must(shop.LastHeard()).Balance)
}

func TestAnExchangeGoesByItsCallersClock(t *testing.T) {
	n := newNetwork(t)
	shop := n.newMember(10)
	fixture.Must(shop.Receive(n.newMember(10).pay(shop, 1)))
	n.rush()
	n.set(full, all...)
	plan := Plan{Keeps: shop.reconnect(Plan{}).Appointment}
	for later, refills := range map[time.Duration]bool{time.Minute: false, time.Hour: true} {
		kinds, _, err := shop.backup().steps(plan, time.Now().Add(later), protocol.Unavailable.Err)
		fixture.WantCode(t, err, protocol.Unavailable)
		require.Equal(t, refills, kinds[0] == Offer)
	}
}

func TestAReceiptIsEitherArrivingOrInTheBalanceBetweenAnyTwoRequests(t *testing.T) {
	n := newNetwork(t)
	shop, early, late := n.newMember(0), n.newMember(1000), n.newMember(1000)
	fixture.Must(shop.Receive(early.pay(shop, 1)))
	fixture.Must(shop.Receive(late.pay(shop, 20)))
	early.sync()
	_, r, err := shop.steps(PlanSync(shop.Device, Routine), n.Now(), func() error {
		return shop.Table(func(table *sales.Table) error {
			require.EqualValues(t, 21, table.Arriving+table.LastHeard().Balance)
			return nil
		})
	})
	require.NoError(t, err)
	require.Len(t, r.Paid, 2)
}
