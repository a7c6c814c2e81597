package device

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// news returns the notices that the device has after a restart.
func (p *phone) news() []Notice {
	p.restart()
	return fixture.Must(p.Notices())
}

func TestBadNewsIsKeptUntilItIsSeen(t *testing.T) {
	c, payer, shop := newPair(t)
	payer.recent = 1
	payer.restart()
	received := fixture.Must(shop.Receive(payer.pay(shop, 5).Receipt))
	received.Progress, received.Why = Refused, protocol.Forked
	shop.settle(received.Progress, received)
	require.Equal(t, []Notice{{ReceiptRefused, protocol.Forked, 5, payer.Account, received.SpendID}}, shop.news())

	fixture.Must(payer.Pay(Bill{To: 99, Amount: 7}))
	for range 20 { // the spend itself is dropped, and the storage compacted
		payer.sync()
		payer.pay(shop, 1)
	}
	c.Order(protocol.Action{Kind: protocol.ReportLost, Account: payer.Account, Device: payer.Identity().Device})
	payer.sync()
	bounce := Notice{PaymentRefused, Bounced, 7, 99, protocol.SpendID{Device: payer.Identity().Device, Seq: 2}}
	stop := Notice{Kind: DeviceStopped, Why: protocol.Lost, Amount: 975}
	require.Equal(t, []Notice{bounce, stop}, payer.news())
	for _, seen := range []Notice{bounce, bounce} {
		require.NoError(t, payer.Seen([]Notice{seen}))
		require.Equal(t, []Notice{stop}, payer.news())
	}
	require.NoError(t, payer.Seen([]Notice{stop}))
	payer.sync()
	require.Empty(t, payer.news())
}

func TestEveryFallOfAGrantIsToldAndNoneIsLostToANoticeThatWasOnTheScreen(t *testing.T) {
	c, p, _ := newPair(t)
	p.giveBack(900)
	onScreen := p.news()
	p.giveBack(870)
	require.Equal(t, []Notice{{Kind: GaveBack, Amount: 130}}, p.news())
	require.NoError(t, p.Seen(onScreen))
	require.Equal(t, []Notice{{Kind: GaveBack, Amount: 30}}, p.news())

	c.Order(protocol.Action{Kind: protocol.SetLimit, Account: p.Account, Amount: 10})
	c.Pass(lifetime + day)
	p.sync()
	require.Equal(t, []Notice{{Kind: GaveBack, Why: protocol.Held, Amount: 900}}, p.news())
}
