package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
)

func TestATillThatLosesItsHistoryKeepsItsOwnSalesAndTakesNoneOfTheOldTills(t *testing.T) {
	n := newNetwork(t)
	old, customer := n.openCounters(1000_00, 1)[0], n.newMember(1000_00)
	earlier := customer.pay(old.member, 7_00)
	theirs := old.show(earlier)
	n.Pass(time.Minute)
	till := old.successor()
	till.visit()
	n.Pass(time.Minute)
	customer.sync()
	own := till.show(customer.pay(till.member, 10_00))
	require.Len(t, till.visit().Settled.Paid, 1)

	for range 20 { // its record is rewritten on the way
		n.Pass(time.Minute)
		till.visit()
	}
	till.memory.Rows = nil
	config := n.config()
	config.Light = false
	till.Device = fixture.Must(device.Open(till.memory.Clone(), config))
	require.Equal(t, device.RestoredCopy, till.show(customer.pay(till.member, 1_00)).Why, "it has no history to check that against")
	n.Pass(time.Minute)
	till.visit()

	require.NoError(t, errOf(till.Pay(device.Refunding(own.Received))))
	n.Pass(time.Minute)
	customer.sync()
	require.True(t, calledGood(till.show(customer.pay(till.member, 5_00))))
	fixture.WantCode(t, errOf(till.Pay(device.Refunding(theirs.Received))), device.NotItsRefund)
	require.False(t, calledGood(till.show(earlier)))
}

func TestATillKeepsItsTurnThoughItsDiskFailsAsItReadsItsAccount(t *testing.T) {
	n := newNetwork(t)
	till, customer, disk := n.openCounters(1000_00, 1)[0], n.newMember(1000_00), new(fuse)
	d, view := fixture.Must(device.Open(failing{till.memory.Clone(), disk}, n.config())), n.Account(till.account())
	disk.left.Store(1)
	require.ErrorIs(t, d.KeepAccount(view), errDisk)
	require.True(t, calledGood(till.show(customer.pay(till.member, 5_00))))
}
