package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	. "ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func TestAReconnectRefillsThenInformsAndSaysWhenToComeBack(t *testing.T) {
	n := newNetwork(t)
	prompt, late, shop := n.newMember(1000), n.newMember(1000), n.newMember(0)
	fixture.Must(shop.Receive(prompt.pay(shop, 1)))
	fixture.Must(shop.Receive(late.pay(shop, 20)))
	prompt.sync()
	n.rush()

	var moments []string
	options := ReconnectOptions{
		Refilled: func(Synced) { moments = append(moments, "refilled") },
		Informed: func() {
			moments = append(moments, "informed")
			require.LessOrEqual(t, fixture.Must(shop.Status()).Waiting, 1)
		},
	}
	r := fixture.Must(n.client().Reconnect(n.soon(), shop.Device, options))
	require.Equal(t, []string{"refilled", "informed"}, moments)
	require.EqualValues(t, 1, r.Account.Balance)
	require.Positive(t, r.ComeBack)

	late.sync()
	r = fixture.Must(n.client().Reconnect(n.soon(), shop.Device, options))
	require.EqualValues(t, 21, r.Account.Balance)
	require.Zero(t, r.ComeBack)
}

func TestAReconnectRefillsAgainOnlyForIncomeThatItHandedIn(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		payer, shop := n.newMember(1000), n.newMember(0)
		fixture.Must(shop.Receive(payer.pay(shop, 20)))
		for _, want := range []int{2, 1} {
			n.count()
			r := fixture.Must(n.client().Reconnect(n.soon(), shop.Device, ReconnectOptions{Want: 20, HandIn: true}))
			_, submits := n.count()
			require.Equal(t, []any{want, protocol.Amount(20), 0}, []any{submits, r.Synced.Remaining, len(r.News)})
		}
	})
}

func TestTheNewsIsTheNewestLinesThatTheCallerLacks(t *testing.T) {
	n := newNetwork(t)
	payer, shop := n.newMember(1000), n.newMember(0)
	var heights []uint64
	for amount := range protocol.Amount(3) {
		payer.pay(shop, amount+1)
		payer.sync()
		heights = append(heights, n.Height())
	}
	for since, want := range map[uint64][]protocol.Amount{0: {3, 2}, heights[1]: {3}, heights[2]: nil} {
		var got []protocol.Amount
		c := n.client()
		for _, line := range fixture.Must(c.Reconnect(n.soon(), shop.Device, ReconnectOptions{MaxNews: 2, Since: since})).News {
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
		r, err := n.client().Reconnect(n.soon(), shop.Device, ReconnectOptions{HandIn: true})
		fixture.WantCode(t, err, want)
		require.Len(t, r.Settled.Paid, 1)
	}
}
