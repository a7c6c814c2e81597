package client

import (
	"context"
	"testing"
	"time"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/fixture"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/protocol"
)

func TestOneSyncHandsOverALogOfAnyLength(t *testing.T) {
	n := newNetwork(t)
	payer, shop := n.newMember(5000), n.newMember(0)
	for range 4000 {
		fixture.Must(payer.Spend(device.Bill{To: shop.account(), Amount: 1}))
	}
	if synced := payer.sync(); synced.Confirmed != 4000 || synced.Remaining != 1000 {
		t.Fatalf("%+v", synced)
	}
	shop.expectBalance(4000)
}

func TestOneSyncReplacesAGrantThatTheLedgerHolds(t *testing.T) {
	n := newNetwork(t)
	payer, stopped := n.newMember(1000), n.Now()
	payer.Device = fixture.Must(device.Open(payer.memory.Clone(), device.Config{Roster: n.Founding, Now: func() time.Time { return stopped }}))
	n.Pass(2 * ledgertest.Lifetime)
	if synced := payer.sync(); synced.Refusal != protocol.OK || synced.Remaining != 1000 || n.Account(payer.account()).Held != 0 {
		t.Fatalf("%+v", synced)
	}
}

func TestOneSyncReplacesAGrantThatExpiredOnItsWay(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		payer := n.newMember(1000)
		n.set(manner{confirm: func(*protocol.Confirmation) {
			n.Pass(ledgertest.Lifetime)
			n.set(manner{}, all...)
		}}, all...)
		if synced := payer.sync(); synced.Remaining != 1000 {
			t.Fatalf("%+v", synced)
		}
	})
}

func TestARefusedRefillStillConfirmsTheLog(t *testing.T) {
	n := newNetwork(t)
	payer, shop := n.newMember(1000), n.newMember(0)
	payer.pay(shop, 10)
	fixture.Must(n.client().Order(n.soon(), protocol.Action{Kind: protocol.Pause, Account: payer.account()}, payer.Identity().Key))
	if synced := payer.sync(); synced.Refusal != protocol.Paused || synced.Confirmed != 1 || synced.Remaining != 990 {
		t.Fatalf("%+v", synced)
	}
}

func TestASurrenderFreesAllOfTheGrant(t *testing.T) {
	n := newNetwork(t)
	payer, shop := n.newMember(1000), n.newMember(0)
	payer.pay(shop, 10)
	for range 2 {
		if synced := fixture.Must(n.client().Surrender(n.soon(), payer.Device)); synced.Confirmed != 2 || synced.Remaining != 0 {
			t.Fatalf("%+v", synced)
		}
	}
	if a := n.Account(payer.account()); a.Free != 990 {
		t.Fatalf("%+v", a)
	}
}

func TestANewSiblingGetsCreditAfterOneSyncOfTheDeviceThatHasItAll(t *testing.T) {
	n := newNetwork(t)
	first := n.newMember(1000)
	second := n.newDevice(device.Identity{Key: ledgertest.NewKey()})
	fixture.WantCode(t, n.client().Enrol(n.soon(), second.Device, first.account(), "Tablet", n.Stewards...), protocol.OK)
	if synced := second.sync(); synced.Refusal != protocol.NoCredit {
		t.Fatalf("%+v", synced)
	}
	if kept, got := first.sync().Remaining, second.sync().Remaining; kept == 0 || got == 0 || kept+got > 1000 {
		t.Fatalf("the first kept %d, and the second got %d", kept, got)
	}
}

func TestAnEnrolmentThatWasCutOffCanBeRepeated(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		account, _ := n.Open(1000)
		phone, c := n.newDevice(device.Identity{Key: ledgertest.NewKey()}), n.client()
		ctx, cut := context.WithCancel(t.Context())
		n.set(manner{confirm: func(f *protocol.Confirmation) { f.Votes = nil; cut() }}, all...)
		fixture.WantCode(t, c.Enrol(ctx, phone.Device, account, "Phone", n.Stewards...), protocol.Unavailable)
		n.set(manner{}, all...)
		n.Pass(ledgertest.Lifetime) // so that the time which the client last saw is useless
		fixture.WantCode(t, c.Enrol(n.soon(), phone.Device, account, "Phone", n.Stewards...), protocol.OK)
		if phone.sync().Remaining != 1000 || len(n.Account(account).Devices) != 1 {
			t.Fatalf("%+v", n.Account(account))
		}
	})
}

func TestARestoredCopyIsToldWhatToDo(t *testing.T) {
	n := newNetwork(t)
	payer := n.newMember(1000)
	restored := payer.backup()
	payer.pay(payer, 1)
	payer.sync()
	_, err := n.client().Sync(n.soon(), restored.Device, 0)
	fixture.WantCode(t, err, device.RestoredCopy)
}

func TestABackupThatMissedOnlyRequestsCarriesOn(t *testing.T) {
	n := newNetwork(t)
	payer := n.newMember(1000)
	restored := payer.backup()
	for range 9 {
		payer.sync()
	}
	if synced := restored.sync(); synced.Refusal != protocol.OK {
		t.Fatalf("%+v", synced)
	}
}
