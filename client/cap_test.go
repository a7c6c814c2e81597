package client_test

import (
	"context"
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
