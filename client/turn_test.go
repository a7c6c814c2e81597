package client_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	. "ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/clienttest"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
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

func TestADeviceTakesNoTypedPaymentWhileItsRetirementCanStillLand(t *testing.T) {
	for _, lands := range []bool{true, false} {
		n := newNetwork(t)
		tills, customer := n.openCounters(1000_00, 2), n.newMember(1000_00)
		old, next := tills[0], tills[1]
		var held atomic.Pointer[[]byte]
		ctx, giveUp := context.WithCancel(n.soon())
		nodes := clienttest.Nodes{Committee: n.Committee, Link: func(_ context.Context, _ protocol.Node, message []byte, deliver func()) error {
			if command, err := protocol.DecodeCommand(n.Founding.Ledger, message); err == nil && command.Order != nil {
				held.Store(&message)
				giveUp()
				return context.Canceled
			}
			deliver()
			return nil
		}}
		require.Error(t, New(n.Founding, nodes, Options{Patience: time.Hour}).Retire(ctx, old.Device))
		giveUp()
		n.Pass(OrderLife.Std() - time.Hour)
		old.visit()
		if lands {
			require.Equal(t, protocol.OK, n.Confirm(*held.Load()).Result.Code)
		} else {
			n.Pass(2 * time.Hour)
			old.visit()
		}
		next.visit()
		n.Pass(time.Minute)
		customer.sync()
		receipt := customer.pay(old.member, 25_00)
		require.Equal(t, []bool{!lands, lands}, []bool{calledGood(old.show(receipt)), calledGood(next.show(receipt))})
	}
}
