package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	. "ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
)

func TestATillThatLosesItsHistoryKeepsItsOwnSalesAndTakesNoneOfTheOldTills(t *testing.T) {
	n := newNetwork(t)
	old, customer := n.openCounters(1000_00, 1)[0], n.newMember(1000_00)
	earlier := customer.pay(old.member, 7_00)
	theirs := old.show(earlier)
	n.Pass(time.Minute)
	till := n.addCounter(old.account(), old.Identity().Device)
	till.visit()
	n.Pass(time.Minute)
	customer.sync()
	own := till.show(customer.pay(till.member, 10_00))
	require.Len(t, till.visit().Settled.Paid, 1)

	for range 20 { // its record is rewritten on the way
		n.Pass(time.Minute)
		till.visit()
	}
	till.lists = new(stall)
	till.history = till.lists.openHistory()
	config := n.config()
	config.Recent, config.History = 100, till.history
	till.Device = fixture.Must(device.Open(till.memory.Clone(), config))
	require.Equal(t, device.WrongTill, till.show(customer.pay(till.member, 1_00)).Why, "it has no history to check that against")
	n.Pass(time.Minute)
	till.visit()

	require.NoError(t, errOf(till.Pay(own.Refunding())))
	require.True(t, calledGood(till.show(customer.pay(till.member, 5_00))))
	fixture.WantCode(t, errOf(till.Pay(theirs.Refunding())), device.NotItsRefund)
	require.False(t, calledGood(till.show(earlier)))
}

func TestATillTakesNoTurnFromAnotherDevicesHistory(t *testing.T) {
	n := newNetwork(t)
	old, customer := n.openCounters(1000_00, 1)[0], n.newMember(1000_00)
	earlier := customer.pay(old.member, 7_00)
	theirs := old.show(earlier)
	old.visit()
	n.Pass(time.Minute)
	till := n.addCounter(old.account(), old.Identity().Device)
	till.visit()

	till.history = old.history
	config := n.config()
	config.Recent, config.History = 100, till.history
	till.Device = fixture.Must(device.Open(till.memory.Clone(), config))
	require.Error(t, errOf(till.Pay(theirs.Refunding())))
	require.False(t, calledGood(till.show(earlier)))

	n.Pass(time.Minute)
	till.visit()
	customer.sync()
	fixture.WantCode(t, errOf(till.Pay(theirs.Refunding())), device.NotItsRefund)
	require.True(t, calledGood(till.show(customer.pay(till.member, 5_00))))
}

func TestATillKeepsItsTurnThoughItsDiskFailsAsItReadsItsAccount(t *testing.T) {
	n := newNetwork(t)
	till, customer, disk := n.openCounters(1000_00, 1)[0], n.newMember(1000_00), new(fuse)
	d, view := fixture.Must(device.Open(failing{till.memory.Clone(), disk}, n.config())), n.Account(till.account())
	disk.left.Store(1)
	require.ErrorIs(t, till.history.KeepAccount(view, d), errDisk)
	require.True(t, calledGood(till.show(customer.pay(till.member, 5_00))))
}

func TestADeviceBesideAnothersHistoryStillKnowsWhatTheAccountHasPaid(t *testing.T) {
	n := newNetwork(t)
	old, shop := n.openCounters(1000_00, 1)[0], n.openCounters(0, 1)[0]
	bill := fixture.Must(device.ParseInvoice(n.Founding.Ledger, fixture.Must(shop.Invoice(3_00))))
	fixture.Must(old.Pay(bill))
	old.visit()
	till := n.addCounter(old.account(), old.Identity().Device)
	till.visit()
	config := n.config()
	config.Recent, config.History = 100, old.history
	moved := fixture.Must(device.Open(till.memory.Clone(), config))
	fixture.WantCode(t, errOf(moved.Pay(bill)), device.AlreadyPaid)

	noSignal, cancel := context.WithCancel(t.Context())
	cancel()
	n.set(dead, all...)
	require.Error(t, errOf(n.client().Refresh(noSignal, moved, old.history, ReconnectOptions{})))
	fixture.WantCode(t, errOf(moved.Pay(bill)), device.AlreadyPaid)
}
