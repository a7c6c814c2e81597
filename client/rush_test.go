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

func TestInARushASyncReadsOnlyWhatCannotWait(t *testing.T) {
	for name, c := range map[string]struct {
		options          Plan
		calm, receipt    bool
		paused, asked    bool
		reads, informing bool
	}{
		"no receipts":           {informing: true},
		"no rush":               {calm: true, reads: true, informing: true},
		"the member asks":       {options: Plan{Why: Urgent}, reads: true, informing: true},
		"the caller asks":       {options: Plan{Why: ForNews}, reads: true, informing: true},
		"told no balance":       {paused: true, reads: true, informing: true},
		"a receipt":             {receipt: true, reads: true, informing: true},
		"back for it":           {options: Plan{Why: Returning}, receipt: true, asked: true, reads: true, informing: true},
		"back, and yet to ask":  {options: Plan{Why: Returning}, receipt: true, reads: true, informing: true},
		"back after the rush":   {options: Plan{Why: Returning}, receipt: true, calm: true, reads: true, informing: true},
		"back with none to ask": {options: Plan{Why: Returning}, informing: true},
	} {
		n := newNetwork(t)
		payer, shop := n.newMember(10), n.newMember(0)
		if receipt := payer.pay(shop, 7); c.receipt {
			fixture.Must(shop.Receive(receipt))
		}
		if payer.sync(); c.paused {
			shop.rank(protocol.Pause, 0)
		}
		fixture.Must(shop.Defer(c.asked))
		if n.Pass(time.Minute); !c.calm {
			n.rush()
		}
		informed := false
		c.options.Informed, c.options.Lines = func() { informed = true }, 5
		r := fixture.Must(n.client().Exchange(n.soon(), shop.Device, c.options))
		require.Equal(t, []bool{c.reads, c.informing}, []bool{r.Account != nil, informed}, name)
		require.Equal(t, c.reads && (c.calm || c.paused || c.options.Why >= ForNews), len(r.News) > 0, name)
		if !c.reads {
			require.EqualValues(t, 7, *r.Synced.Balance, name)
		}
	}
}

func TestAPayeeBacksOffAtRandomWhileARushLastsAndHandsInAfterAnHour(t *testing.T) {
	n := newNetwork(t)
	payer, shop := n.newMember(10), n.newMember(0)
	fixture.Must(shop.Receive(payer.pay(shop, 1)))
	reconnect := func(returning bool, random func(int64) int64) Exchanged {
		return fixture.Must(New(n.Founding, n, Options{Random: random}).Exchange(n.soon(), shop.Device, Plan{Why: map[bool]Reason{true: Returning}[returning]}))
	}
	lowest, highest := func(int64) int64 { return 0 }, func(n int64) int64 { return n - 1 }
	for i, c := range []struct{ pass, least, most time.Duration }{{0, 42, 70}, {80, 48, 80}, {160, 60, 100}, {3320, 60, 100}} {
		n.Pass(c.pass * time.Second)
		n.rush()
		require.InDelta(t, int(c.least), reconnect(i > 0, lowest).ComeBack.Seconds(), 0.5)
		require.InDelta(t, int(c.most), reconnect(i > 0, highest).ComeBack.Seconds(), 0.5)
	}
	n.Pass(time.Minute)
	n.rush()
	r := reconnect(true, lowest)
	require.Len(t, r.Settled.Paid, 1)
	require.Zero(t, r.ComeBack)
}

func TestADeviceThatComesBackByItselfTakesOnePlaceInACrowd(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		payer, crowd := n.newMember(10), &link{usual: 4 * time.Second}
		n.rush()
		c := n.over(crowd, Options{})
		fixture.Must(c.Exchange(n.soon(), payer.Device, Plan{Why: Returning}))
		require.EqualValues(t, 1, crowd.dials.Swap(0))
		fixture.Must(c.Sync(n.soon(), payer.Device, 0))
		require.EqualValues(t, 3, crowd.dials.Load())
	})
}

func TestNewsThatWasLeftOutComesIfTheRushEndsDuringTheSync(t *testing.T) {
	n := newNetwork(t)
	payer, shop := n.newMember(10), n.newMember(0)
	fixture.Must(shop.Receive(payer.pay(shop, 7)))
	payer.sync()
	n.rush()
	r := fixture.Must(n.client().Exchange(n.soon(), shop.Device, Plan{Lines: 5, Refilled: func(Synced) { n.Pass(time.Minute) }}))
	_, submits := n.count()
	require.Equal(t, []int{1, 1, 1}, []int{len(r.Paid), len(r.News), submits})
}

func TestNotEvenAnEndlessRushKeepsADeviceFromReading(t *testing.T) {
	n := newNetwork(t)
	payer, shop := n.newMember(10), n.newMember(0)
	payer.pay(shop, 7)
	payer.sync()
	n.rush()
	reads := 0
	for range 32 {
		r := fixture.Must(n.client().Exchange(n.soon(), shop.Device, Plan{Lines: 5}))
		require.True(t, r.Synced.Rush)
		if reads += len(r.News); len(r.News) > 0 {
			payer.pay(shop, 1) // news for the next read
			payer.sync()
		}
	}
	require.Equal(t, 2, reads)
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
				require.NotZero(t, fixture.Must(n.client().Exchange(n.soon(), shop.Device, Plan{})).ComeBack)
				twin, third := cheat.backup(), cheat.backup()
				for i, m := range []member{cheat, twin} {
					m.pay(m, protocol.Amount(1+i))
					_, _ = n.client().Sync(n.soon(), m.Device, 0)
				}
				require.Equal(t, protocol.Forked, cheat.barred())
				n.Pass(time.Minute)
				n.rush()
				n.set(manner{crowded: c.crowded}, all...)
				n.busy.Store(c.crowded)
				r := fixture.Must(n.client().Exchange(n.soon(), shop.Device, c.options))
				require.True(t, r.Synced.Rush)
				require.Equal(t, c.crowded, r.Account == nil, "a balance may count receipts that the till has not asked about")
				fixture.WantCode(t, errOf(shop.Receive(third.pay(shop, 50_00))), device.PayerBarred)
			})
		})
	}
}

func TestNotEvenAnEndlessCrowdHidesABarFromATillInLine(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		shop, payer, cheat := n.newMember(0), n.newMember(1000), n.newMember(100_00)
		for range 200 {
			fixture.Must(shop.Receive(payer.pay(shop, 1)))
		}
		n.rush()
		n.set(manner{crowded: true}, all...)
		n.busy.Store(true)
		r := fixture.Must(n.client().Exchange(n.soon(), shop.Device, Plan{}))
		twin, third, began := cheat.backup(), cheat.backup(), time.Now()
		for i, m := range []member{cheat, twin} {
			m.pay(m, protocol.Amount(1+i))
			_, _ = n.client().Sync(n.soon(), m.Device, 0)
		}
		require.NoError(t, n.client().Await(n.soon(), r.Appointment))
		fixture.Must(n.client().Exchange(n.soon(), shop.Device, Plan{Keeps: r.Appointment}))
		require.Less(t, time.Since(began), 70*time.Second)
		fixture.WantCode(t, errOf(shop.Receive(third.pay(shop, 50_00))), device.PayerBarred)
	})
}
