package device

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func TestADeviceTimesEachGrantByTheLifetimeThatItWasWonUnder(t *testing.T) {
	for _, next := range []time.Duration{day, 3 * lifetime} {
		c, payer, _ := newPair(t)
		offer := fixture.Must(payer.Ask(0))
		c.Confirm(offer.Command) // and the answer is lost
		c.Amend(func(b *protocol.Bylaws) { b.GrantLifetime = protocol.PeriodOf(next) })
		require.NoError(t, payer.Learn(c.Roster()))
		fixture.Must(payer.Adopt(c.Confirm(offer.Command)))

		for _, lasts := range []time.Duration{lifetime, next} {
			c.Pass(lasts - time.Minute)
			payer.restart()
			payer.expectRemaining(1000)
			c.Pass(2 * time.Minute)
			payer.expectRemaining(0)
			payer.sync()
		}
	}
}

func TestReceiptsUnderEverySecretSettle(t *testing.T) {
	c, _, shop := newPair(t)
	for range 3 {
		payer := newAccount(t, c, 1000, 1)[0]
		require.NoError(t, payer.Learn(c.Roster()))
		payer.sync()
		c.HandOver()
		require.NoError(t, payer.Learn(c.Roster())) // as from another's receipt
		payer.pay(payer, 1)                         // so that the tail is needed
		shop.expectReceive(payer.pay(shop, 10).Receipt, protocol.OK)
	}
	for _, receipt := range fixture.Must(shop.Unsettled()) {
		fixture.WantCode(t, c.Confirm(fixture.Must(shop.HandIn(receipt))).Result.Code.Err(), protocol.OK)
	}
	shop.expectBalance(30)
}
