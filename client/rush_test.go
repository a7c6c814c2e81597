package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	. "ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func TestEverySyncReadsAndLeavesItsNewsOutOnlyIfNobodyWaitsAndItsNodeIsCrowdedInARush(t *testing.T) {
	for name, c := range map[string]struct {
		why                 Reason
		rush, crowded, news bool
	}{
		"a quiet day":                {news: true},
		"a rush":                     {rush: true, news: true},
		"a node that feigns a crowd": {crowded: true, news: true},
		"a crowd":                    {rush: true, crowded: true},
		"a timer, in a crowd":        {why: Returning, rush: true, crowded: true},
		"the caller asks":            {why: ForNews, rush: true, crowded: true, news: true},
		"the member asks":            {why: Urgent, rush: true, crowded: true, news: true},
	} {
		for receipts := range 2 {
			n := newNetwork(t)
			payer, shop := n.newMember(10), n.newMember(0)
			if receipt := payer.pay(shop, 7); receipts > 0 {
				fixture.Must(shop.Receive(receipt))
			}
			if payer.sync(); c.rush {
				n.rush()
			}
			n.set(manner{crowded: c.crowded}, all...)
			informed := false
			r := fixture.Must(n.client().Exchange(n.soon(), shop.Device, Plan{Why: c.why, Lines: 5, Informed: func() { informed = true }}))
			require.Equal(t, []any{true, protocol.Amount(7), receipts}, []any{informed, r.Account.Balance, len(r.Paid)}, name)
			require.Equal(t, []bool{c.news, c.news}, []bool{len(r.News) > 0, r.Lines > 0}, name)
		}
	}
}

func TestADeviceThatComesBackByItselfTakesOnePlaceInACrowd(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		payer, crowd := n.newMember(10), &link{usual: 4 * time.Second}
		n.rush()
		c := n.over(crowd, Options{})
		fixture.Must(c.Exchange(n.soon(), payer.Device, Plan{Why: Returning, Refilled: func(Synced) {
			require.EqualValues(t, 1, crowd.dials.Swap(0))
		}}))
		require.EqualValues(t, 1, crowd.dials.Swap(0), "and one for its read")
		fixture.Must(c.Sync(n.soon(), payer.Device, 0))
		require.EqualValues(t, 3, crowd.dials.Load())
	})
}

func TestNewsThatWasLeftOutInACrowdComesWithTheNextSync(t *testing.T) {
	n := newNetwork(t)
	payer, shop := n.newMember(10), n.newMember(0)
	payer.pay(shop, 7)
	payer.sync()
	n.rush()
	for news, m := range []manner{{crowded: true}, {}} {
		n.set(m, all...)
		r := fixture.Must(n.client().Exchange(n.soon(), shop.Device, Plan{Lines: 5}))
		require.Equal(t, []any{true, news}, []any{r.Synced.Rush, len(r.News)})
	}
}

func TestARushDoesNotKeepATillFromHearingOfABar(t *testing.T) {
	n := newNetwork(t)
	shop, cheat := n.newMember(0), n.newMember(100_00)
	fixture.Must(shop.Invoice(0))
	twin, third := cheat.backup(), cheat.backup()
	for i, m := range []member{cheat, twin} {
		m.pay(m, protocol.Amount(1+i))
		_, _ = n.client().Sync(n.soon(), m.Device, 0)
	}
	require.Equal(t, protocol.Forked, cheat.barred())
	n.rush()
	n.set(manner{crowded: true}, all...)
	r := fixture.Must(n.client().Exchange(n.soon(), shop.Device, Plan{Lines: 5}))
	require.True(t, r.Synced.Rush)
	require.Zero(t, r.Lines)
	fixture.WantCode(t, errOf(shop.Receive(third.pay(shop, 50_00))), device.PayerBarred)
}

// A cheat can see to it that a receipt waits: it pays 0.01, and does not sync.
func TestATillWithAReceiptWaitingHearsOfABarInARush(t *testing.T) {
	for name, c := range map[string]struct {
		options Plan
		crowded bool
	}{
		"it comes back for the receipt": {options: Plan{Why: Returning}},
		"its node is crowded":           {crowded: true},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, n *network) {
				shop, cheat := n.newMember(0), n.newMember(100_00)
				payer := n.newMember(1000)
				for range 200 {
					fixture.Must(shop.Receive(payer.pay(shop, 1)))
				}
				n.rush()
				n.set(full, all...)
				require.NotZero(t, fixture.Must(n.client().Exchange(n.soon(), shop.Device, Plan{})).ComeBack)
				twin, third := cheat.backup(), cheat.backup()
				for i, m := range []member{cheat, twin} {
					m.pay(m, protocol.Amount(1+i))
					_, _ = n.client().Sync(n.soon(), m.Device, 0)
				}
				require.Equal(t, protocol.Forked, cheat.barred())
				n.Pass(time.Minute)
				n.rush()
				n.set(manner{crowded: c.crowded, room: full.room}, all...)
				r := fixture.Must(n.client().Exchange(n.soon(), shop.Device, c.options))
				require.True(t, r.Synced.Rush)
				require.Equal(t, []any{protocol.Amount(0), 200}, []any{r.Account.Balance, r.Waiting})
				fixture.WantCode(t, errOf(shop.Receive(third.pay(shop, 50_00))), device.PayerBarred)
			})
		})
	}
}

func TestNotEvenAnEndlessCrowdHidesABarFromATillThatIsPutOff(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		shop, payer, cheat := n.newMember(0), n.newMember(1000), n.newMember(100_00)
		for range 200 {
			fixture.Must(shop.Receive(payer.pay(shop, 1)))
		}
		n.rush()
		n.set(manner{crowded: true, room: full.room}, all...)
		r := fixture.Must(n.client().Exchange(n.soon(), shop.Device, Plan{}))
		twin, third, began := cheat.backup(), cheat.backup(), time.Now()
		for i, m := range []member{cheat, twin} {
			m.pay(m, protocol.Amount(1+i))
			_, _ = n.client().Sync(n.soon(), m.Device, 0)
		}
		require.NoError(t, n.client().Await(n.soon(), r.Appointment))
		fixture.Must(n.client().Exchange(n.soon(), shop.Device, Plan{Keeps: r.Appointment}))
		require.LessOrEqual(t, time.Since(began), 8*time.Second)
		fixture.WantCode(t, errOf(shop.Receive(third.pay(shop, 50_00))), device.PayerBarred)
	})
}
