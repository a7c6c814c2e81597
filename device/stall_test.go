package device

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/protocol"
)

func TestATillRemembersAStoppedDeviceForOneLifetime(t *testing.T) {
	c, payer, shop := newPair(t)
	heard := protocol.TimeOf(c.Now())
	require.NoError(t, shop.KeepStopped(shop.Roster().Epoch(), heard, protocol.Stopped{Barred: []protocol.DeviceID{payer.Identity().Device}}))
	require.NoError(t, shop.KeepStopped(shop.Roster().Epoch(), heard.Add(shop.lifetime()), protocol.Stopped{}))
	shop.expectReceive(payer.pay(shop, 1).Receipt, PayerBarred)
	require.NoError(t, shop.KeepStopped(shop.Roster().Epoch(), heard.Add(protocol.PeriodOf(lifetime+day)), protocol.Stopped{}))
	require.Empty(t, shop.stall.stopped)
}
