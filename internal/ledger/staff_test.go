package ledger_test

import (
	"testing"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	p "ferrowmere.coop/tallyline/protocol"
)

func TestAReceiveOnlyDeviceNeverPaysAndCanOnlyRetire(t *testing.T) {
	w := newWorld(t)
	shop, ada := w.open(1000, 0), w.open(0, 0)
	till := &phone{Log: &fixture.Log{Coop: coop, Key: fixture.Key("till")}, w: w}
	till.Device = w.order(p.Action{Kind: p.AddDevice, Account: shop.id, Key: p.PublicKeyOf(till.Key), ReceiveOnly: true}, shop.recovery).Device
	w.restart()
	action := p.Action{Kind: p.CapDevice, Account: shop.id, Device: till.Device, Amount: 500}
	equal(t, w.order(action, shop.recovery).Code, p.OK)
	equal(t, till.sync(100), p.ReceiveOnly)
	equal(t, till.grant.Allowance, 0)

	// A tampered one claims a grant that the ledger might have lost.
	till.pay(ada, 10)
	till.send(till.Sync(1, 1, p.Request{Number: 2, Basis: p.Basis{Allowance: 10}}))
	view := w.view(shop.id)
	equal(t, view.Balance-view.Escrow, 0)
	equal(t, view.Devices[0].ReceiveOnly && !view.Devices[0].Main, true)

	for _, action.Kind = range []p.ActionKind{p.Pause, p.SetMain} {
		equal(t, w.order(action, till.Key).Code, p.NotAllowed)
	}
	equal(t, w.order(action, shop.recovery).Code, p.ReceiveOnly)
	action.Kind = p.ReportLost
	equal(t, w.order(action, till.Key).Code, p.OK)
}
