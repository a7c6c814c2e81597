package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// A mishap is a phone that was backed up, paid a stall 600 of its 1,000 with no signal, and fell in the river.
type mishap struct {
	*network
	stall, restored member
}

func newMishap(t *testing.T) mishap {
	n := newNetwork(t)
	stall, phone := n.newMember(1000), n.newMember(1000)
	restored := phone.backup()
	fixture.Must(stall.Receive(phone.pay(stall, 600)))
	return mishap{n, stall, restored}
}

func (m mishap) orderOn(kind protocol.ActionKind, amount protocol.Amount) {
	action := protocol.Action{Kind: kind, Account: m.restored.account(), Amount: amount}
	if kind != protocol.SetLimit {
		action.Device = m.restored.Identity().Device
	}
	if kind == protocol.Honour {
		action.First = m.payer().Tip + 1
	}
	m.Order(action)
}

func (m mishap) addSibling(want protocol.Amount) member {
	key := ledgertest.NewKey()
	added := m.Order(protocol.Action{Kind: protocol.AddDevice, Account: m.restored.account(), Key: protocol.PublicKeyOf(key)})
	sibling := m.newDevice(device.Identity{Key: key, Account: m.restored.account(), Device: added.Device})
	fixture.Must(m.client().Sync(m.soon(), sibling.Device, want))
	return sibling
}

func (m mishap) payer() protocol.DeviceView { return m.Account(m.restored.account()).Devices[0] }

func TestABackupThatGivesItsGrantUpVoidsNoReceiptOfItsOriginal(t *testing.T) {
	for name, giveUp := range map[string]func(mishap){
		"to a sibling":     func(m mishap) { m.addSibling(200); fixture.Must(m.client().Sync(m.soon(), m.restored.Device, 100)) },
		"as it is lost":    func(m mishap) { m.orderOn(protocol.ReportLost, 0); m.restored.sync() },
		"by surrendering":  func(m mishap) { fixture.Must(m.client().Surrender(m.soon(), m.restored.Device)) },
		"by being retired": func(m mishap) { require.NoError(t, m.client().Retire(m.soon(), m.restored.Device)) },
		"as it is held": func(m mishap) {
			m.orderOn(protocol.SetLimit, 700)
			m.Pass(ledgertest.Lifetime + time.Hour)
			fixture.Must(m.client().Sync(m.soon(), m.restored.Device, 100))
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMishap(t)
			giveUp(m)
			require.Less(t, m.payer().Escrow, protocol.Amount(600))
			if m.Pass(3 * ledgertest.Lifetime); m.payer().Lost { // so nobody can tell the receipt from a thief's
				require.Equal(t, 1, m.stall.settle(true).Waiting)
				m.orderOn(protocol.Honour, m.payer().Owed)
			}
			require.Len(t, m.stall.settle(true).Paid, 1)
			require.Equal(t, protocol.OK, m.payer().Barred)
		})
	}
}

func TestAReceiptWhoseCreditWasSpentElsewhereWaitsAndIsPaidFirst(t *testing.T) {
	m := newMishap(t)
	fixture.Must(m.client().Surrender(m.soon(), m.restored.Device))
	sibling := m.addSibling(1000)
	sibling.pay(m.stall, 1000)
	sibling.sync()
	require.Equal(t, 1, m.stall.settle(true).Waiting)
	require.EqualValues(t, -1000, m.Account(sibling.account()).Balance)

	m.stall.pay(sibling, 700)
	m.stall.sync()
	require.EqualValues(t, 100, sibling.sync().Remaining)
	require.Len(t, m.stall.settle(true).Paid, 1)
	require.Equal(t, protocol.OK, m.payer().Barred)
}

func TestACopyIsToldWhatItIsBeforeItCanStopItsOriginalAndCanThenRetire(t *testing.T) {
	for name, c := range map[string]struct {
		original, copy protocol.Amount // what each pays
		escrow         protocol.Amount
	}{"it lacks a request": {0, 0, 0}, "it lacks a payment": {1, 0, 999}, "it has forked": {1, 2, 999}} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t)
			stall, phone := n.newMember(0), n.newMember(1000)
			stale := phone.backup()
			for m, amount := range map[member]protocol.Amount{phone: c.original, stale: c.copy} {
				if amount > 0 {
					m.pay(stall, amount)
				}
			}
			phone.sync()
			fixture.WantCode(t, n.client().Retire(n.soon(), stale.Device), device.RestoredCopy)
			fixture.WantCode(t, errOf(n.client().Sync(n.soon(), stale.Device, 0)), device.RestoredCopy)
			require.False(t, n.Account(phone.account()).Devices[0].Lost)
			for range 2 {
				require.NoError(t, n.client().Retire(n.soon(), stale.Device))
			}
			view := n.Account(phone.account())
			require.Equal(t, []any{true, c.escrow}, []any{view.Devices[0].Lost, view.Escrow})
		})
	}
}

func TestACopyIsToldWhatItIsThoughAReceiptKeepsItFromRetiring(t *testing.T) {
	n := newNetwork(t)
	stall, phone := n.newMember(0), n.newMember(1000)
	stale := phone.backup()
	phone.pay(stall, 1)
	phone.sync()
	fixture.Must(stale.Receive(n.outrun().pay(stale, 600)))
	fixture.WantCode(t, n.client().Retire(n.soon(), stale.Device), device.RestoredCopy)
	require.Equal(t, device.RestoredCopy, fixture.Must(stale.Status()).Stopped)
	fixture.WantCode(t, n.client().Retire(n.soon(), stale.Device), client.ReceiptsWaiting)
	require.False(t, n.Account(phone.account()).Devices[0].Lost)
	require.Equal(t, 1, fixture.Must(n.client().RetireAnyway(n.soon(), stale.Device)))
}
