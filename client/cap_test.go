package client_test

import (
	"context"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	. "ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func TestOneSyncCutsAGrantToANewCapAndRenewsIt(t *testing.T) {
	for name, before := range map[string]func(*network, member){
		"plainly": func(*network, member) {},
		"after a grant that it never heard of": func(n *network, phone member) {
			n.Confirm(fixture.Must(phone.Ask(0)).Command)
			for range 40 { // so that it forgets that request
				fixture.Must(phone.Ask(0))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, n *network) {
				phone, shop := n.newMember(1000), n.newMember(0)
				n.Pass(ledgertest.Lifetime - time.Hour)
				before(n, phone)
				phone.pay(shop, 100)
				phone.rank(protocol.CapDevice, 300)
				synced := phone.sync()
				require.Equal(t, protocol.OK, synced.Refusal)
				require.EqualValues(t, 200, synced.Remaining)
				require.EqualValues(t, 200, n.Account(phone.account()).Escrow)
				n.Pass(ledgertest.Lifetime - time.Hour)
				fixture.Must(shop.Receive(phone.pay(shop, 200)))
				shop.settle(true)
				shop.expectBalance(300)
			})
		})
	}
}

func TestADeviceThatLosesSignalAfterCuttingItsGrantStillPaysWhatItsCapAllows(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		phone, shop := n.newMember(1000), n.newMember(0)
		phone.rank(protocol.CapDevice, 300)
		ctx, cut := context.WithCancel(t.Context())
		defer cut()
		c := New(n.Founding, n, Options{Confirmed: func([]byte, *protocol.Confirmation) {
			if ctx.Err() == nil {
				phone.pay(shop, 100) // while the answer is on its way
			}
			cut()
		}})
		require.EqualValues(t, 200, fixture.Must(c.Sync(ctx, phone.Device, 0)).Remaining)
		fixture.Must(shop.Receive(phone.pay(shop, 200)))
		shop.settle(true)
		shop.expectBalance(300)
		require.Equal(t, protocol.CapReached, phone.sync().Refusal)
		require.Zero(t, n.Account(phone.account()).Escrow)
	})
}

func TestAFetchWithinANewCapSucceeds(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		phone := n.newMember(1000)
		phone.rank(protocol.CapDevice, 300)
		synced := fixture.Must(n.client().Fetch(n.soon(), phone.Device, 250))
		require.Equal(t, protocol.OK, synced.Refusal)
		require.EqualValues(t, 300, synced.Remaining)
	})
}

// The second request of a sync that cuts a grant is refused outright, as it is when the device is over its budget.
func TestASyncThatCutsAGrantAndThenFailsTellsWhatTheDeviceHas(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		phone := n.newMember(1000)
		phone.rank(protocol.CapDevice, 300)
		r, err := n.client().Exchange(n.soon(), phone.Device, Plan{Refilled: func(Synced) { n.set(refusing(protocol.UnknownDevice), all...) }})
		require.Error(t, err)
		require.True(t, r.Refilled)
		require.EqualValues(t, 300, r.Synced.Remaining)
	})
}

// A payee's hand-in gets in ahead of the request that carries the release, which is then stale.
func TestASyncThatCutsAGrantRenewsItThoughAHandInOvertakesIt(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		phone, shop := n.newMember(1000), n.newMember(0)
		n.Pass(ledgertest.Lifetime - time.Hour)
		phone.rank(protocol.CapDevice, 300)
		requests := 0
		c := New(n.Founding, scripted{network: n, submit: func(_ protocol.Node, _ []byte, send func() (Reply, error)) (Reply, error) {
			if requests++; requests == 2 {
				fixture.Must(shop.Receive(phone.pay(shop, 100)))
				shop.settle(true)
			}
			return send()
		}}, Options{})
		synced := fixture.Must(c.Sync(n.soon(), phone.Device, 0))
		require.Equal(t, protocol.OK, synced.Refusal)
		require.EqualValues(t, 200, n.Account(phone.account()).Escrow)
		n.Pass(ledgertest.Lifetime - time.Hour)
		fixture.Must(shop.Receive(phone.pay(shop, 200)))
	})
}

// Caps change, the device pays at any moment, and requests and answers are lost, late and repeated.
func TestAnHonestDeviceComesThroughAnyChangesOfItsCap(t *testing.T) {
	for seed := range uint64(10) {
		simulate(t, func(t *testing.T, n *network) {
			r, phone, shop := rand.New(rand.NewPCG(seed, 0)), n.newMember(10_000), n.newMember(0)
			var requests [][]byte
			var answers []*protocol.Confirmation
			var paid protocol.Amount
			late := func(n int) int { return n - 1 - r.IntN(min(n, 1+r.IntN(4))) }
			for range 40 {
				switch step := r.IntN(12); {
				case step == 0:
					phone.rank(protocol.CapDevice, protocol.Amount(r.IntN(1500)))
				case step == 1:
					n.Pass(time.Duration(r.IntN(30)) * time.Hour)
				case step == 2:
					requests = append(requests, fixture.Must(phone.AskToPay(protocol.Amount(1+r.IntN(1500)))).Command)
				case step < 5:
					requests = append(requests, fixture.Must(phone.Ask(0)).Command)
				case step < 7 && len(requests) > 0:
					answers = append(answers, n.Confirm(requests[late(len(requests))]))
				case step < 9 && len(answers) > 0:
					fixture.Must(phone.Adopt(answers[late(len(answers))]))
				case step == 9:
					shop.settle(true)
				default:
					if status, amount := fixture.Must(phone.Status()), protocol.Amount(1+r.IntN(200)); amount <= status.Remaining && !status.Expired {
						fixture.Must(shop.Receive(phone.pay(shop, amount)))
						paid += amount
					}
				}
			}
			phone.rank(protocol.CapDevice, paid+100)
			synced := phone.sync()
			require.Equal(t, protocol.OK, synced.Refusal, "seed %d", seed)
			require.True(t, synced.Remaining > 0 && synced.Remaining <= paid+100, "seed %d: %+v", seed, synced)
			require.Equal(t, synced.Remaining, n.Account(phone.account()).Escrow, "seed %d", seed)
			require.Equal(t, paid, n.Account(shop.account()).Balance, "seed %d", seed)
		})
	}
}

// A fetch renews a grant, so it must obey what a sync would.
func TestAFetchCutsAGrantToItsCapAndItsLimitAndNoFurther(t *testing.T) {
	for _, rules := range []int{4, protocol.NewestRules} {
		for limit, want := range map[protocol.Amount]protocol.Amount{100: 100, 200: 200, 1000: 300} {
			n := newNetwork(t)
			n.Committee = ledgertest.Found(ledgertest.Options{Rules: rules})
			phone, shop := n.newMember(1000), n.newMember(0)
			phone.rank(protocol.CapDevice, 300)
			n.Order(protocol.Action{Kind: protocol.SetLimit, Account: phone.account(), Amount: limit})
			require.Equal(t, want, fixture.Must(n.client().Fetch(n.soon(), phone.Device, 150)).Remaining)
			fixture.Must(shop.Receive(phone.pay(shop, want)))
			require.Zero(t, phone.sync().Remaining)
			require.Zero(t, n.Account(phone.account()).Escrow)
			shop.expectBalance(want)
		}
	}
}

func TestADeviceThatOnlyReadsOfANewCapCutsItsGrant(t *testing.T) {
	n := newNetwork(t)
	shop := n.openCounters(1000, 1)[0]
	for _, limit := range []protocol.Amount{3, 0} {
		n.Order(protocol.Action{Kind: protocol.CapDevice, Account: shop.account(), Device: shop.Identity().Device, Amount: limit})
		read := func() { fixture.Must(n.client().Exchange(n.soon(), shop.Device, Plan{ReceiptsOnly: true, Lines: 10})) }
		read()
		require.Equal(t, limit, fixture.Must(shop.Status()).Remaining)
		height := n.Height()
		read()
		require.Equal(t, height, n.Height(), "it syncs only once")
	}
}
