package device

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/protocol"
)

func TestATillRemembersAStoppedDeviceForOneLifetime(t *testing.T) {
	c, payer, shop := newPair(t)
	heard := protocol.TimeOf(c.Now())
	hear := func(at protocol.Time, stopped protocol.Stopped) {
		update := &protocol.Update{Account: protocol.AccountView{Time: at}, Stopped: stopped}
		require.NoError(t, shop.Apply(shop.Roster().Epoch(), update, false, func(*sales.Table) {}))
	}
	hear(heard, protocol.Stopped{Barred: []protocol.DeviceID{payer.Identity().Device}})
	hear(heard.Add(shop.lifetime()), protocol.Stopped{})
	shop.expectReceive(payer.pay(shop, 1).Receipt, PayerBarred)
	hear(heard.Add(protocol.PeriodOf(lifetime+day)), protocol.Stopped{})
	require.Empty(t, shop.stall.stopped)
}
