package device

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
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

func TestWhatADeviceKnewCountsOnlyUntilALossIsAccepted(t *testing.T) {
	c, payer, shop := newPair(t)
	hear := func(stopped protocol.Stopped) {
		shop.stored = 0 // so that the record is added to, and not rewritten
		update := &protocol.Update{Account: protocol.AccountView{Time: protocol.TimeOf(c.Now())}, Stopped: stopped}
		require.NoError(t, shop.Apply(shop.Roster().Epoch(), update, false, func(*sales.Table) {}))
	}
	expect := func(want ...bool) {
		t.Helper()
		shop.restart()
		require.Equal(t, want, []bool{shop.knowsStopped(), shop.atHome(), shop.newest() > 0})
	}
	hear(protocol.Stopped{Barred: []protocol.DeviceID{payer.Identity().Device}})
	require.NoError(t, errOf(shop.FoundOn(0, c.Account(shop.Account))))
	expect(true, true, true)

	next := c.Roster().Committee().Next()
	next.Nodes = fixture.Committee(next.Epoch, 7).Nodes
	c.Order(protocol.Action{Kind: protocol.Recover, Committee: next, Archives: []int{0, 1, 2, 3, 4, 5, 6}})
	require.NoError(t, shop.Learn(c.Roster()))
	expect(false, false, false)
	hear(protocol.Stopped{})
	expect(true, false, false)
	require.Empty(t, shop.stall.stopped)
}
