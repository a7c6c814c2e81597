package client_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	. "ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/clienttest"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/internal/testkit/knownbug"
	"ferrowmere.coop/tallyline/protocol"
)

func TestATillThatIsRetiredAgainAfterALossHandsInItsLostSales(t *testing.T) {
	w := newBackedUp(t)
	shop, payer := w.open(0), w.open(100_00)
	w.taken.Store(true)
	shop.sellsTo(payer, 40_00)
	require.NoError(t, shop.client().Retire(t.Context(), shop.Device))
	w.acceptLoss()
	require.NoError(t, shop.client().Retire(t.Context(), shop.Device))
	require.EqualValues(t, 40_00, shop.balance())
}

// payFromALostGrant has a phone pay 70.00 of a limit and a grant that the backup lacks.
func payFromALostGrant(t *testing.T) (shop, phone keptDevice, raiseLimit func()) {
	w := newBackedUp(t)
	shop, phone = w.open(0), w.open(10_00)
	w.taken.Store(true)
	raiseLimit = func() {
		w.live.Order(protocol.Action{Kind: protocol.SetLimit, Account: phone.number(), Amount: 100_00})
	}
	raiseLimit()
	require.NoError(t, phone.refresh())
	fixture.Must(phone.Pay(device.Bill{To: shop.number(), Amount: 70_00}))
	return shop, phone, raiseLimit
}

func TestAPhoneThatIsRetiredAgainAfterALossHasItsPaymentsConfirmedFirst(t *testing.T) {
	for _, short := range []bool{false, true} {
		shop, phone, raiseLimit := payFromALostGrant(t)
		require.NoError(t, phone.client().Retire(t.Context(), phone.Device))
		phone.world.acceptLoss()
		if short {
			fixture.WantCode(t, phone.client().Retire(t.Context(), phone.Device), protocol.Ahead)
		}
		raiseLimit()
		require.NoError(t, phone.client().Retire(t.Context(), phone.Device))
		require.EqualValues(t, 70_00, shop.balance())
		require.True(t, phone.world.live.Account(phone.number()).Devices[0].Lost)
	}
}

// lossAfterASync goes over to the backup once a sync has been answered.
type lossAfterASync struct {
	mu sync.Mutex
	clienttest.Nodes
	lose func()
	w    *backedUp
}

func (l *lossAfterASync) Status(ctx context.Context, node protocol.Node, epoch uint32) (Status, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.lose != nil && l.Committee.Account(1).Balance > 0 {
		l.lose()
		l.lose = nil
	}
	return clienttest.Nodes{Committee: l.w.live}.Status(ctx, node, epoch)
}

func (l *lossAfterASync) Submit(ctx context.Context, node protocol.Node, command []byte, epoch uint32) (Reply, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return clienttest.Nodes{Committee: l.w.live}.Submit(ctx, node, command, epoch)
}

func TestARetirementThatALossOvertakesStrandsNoPayment(t *testing.T) {
	shop, phone, raiseLimit := payFromALostGrant(t)
	w := phone.world
	nodes := &lossAfterASync{Nodes: clienttest.Nodes{Committee: w.live}, lose: w.acceptLoss, w: w}
	_ = New(phone.Roster(), nodes, Options{Patience: time.Hour}).Retire(t.Context(), phone.Device)
	require.True(t, w.live.Roster().LossAcceptedSince(0))
	raiseLimit()
	_ = phone.refresh()
	require.EqualValues(t, 70_00, shop.balance())
}

func TestACopyThatSettlesAfterALossIsToldWhatItIsBeforeItCanStopItsOriginal(t *testing.T) {
	w := newBackedUp(t)
	till, payer := w.open(100_00), w.open(100_00)
	w.taken.Store(true)
	till.sellsTo(payer, 7_00)
	image := fixture.Must(device.Open(till.memory.Clone(), device.Config{Roster: w.live.Founding, Now: func() time.Time { return w.live.Now() }, Light: true}))
	w.acceptLoss()
	require.NoError(t, till.refresh())
	fixture.Must(till.Pay(device.Bill{To: payer.number(), Amount: 2_00}))
	require.NoError(t, till.refresh())

	fixture.WantCode(t, till.client().Retire(t.Context(), image), device.RestoredCopy)
	require.False(t, w.live.Account(till.number()).Devices[0].Lost)
}

func TestWhatALostPhonePaidFromALostGrantCanBeHonouredWithinTheLimit(t *testing.T) {
	w := newBackedUp(t)
	shop, phone := w.open(0), w.open(10_00)
	w.taken.Store(true)
	order := func(kind protocol.ActionKind, amount protocol.Amount) protocol.Code {
		action := protocol.Action{Kind: kind, Account: phone.number(), Amount: amount}
		if kind != protocol.SetLimit {
			action.Device = phone.Identity().Device
		}
		if kind == protocol.Honour {
			action.First = 1
		}
		return w.live.Try(action).Code
	}
	require.Zero(t, order(protocol.SetLimit, 100_00))
	require.NoError(t, phone.refresh())
	shop.sellsTo(phone, 70_00)
	w.acceptLoss()
	require.Zero(t, order(protocol.ReportLost, 0))
	require.NoError(t, shop.refresh())
	require.Zero(t, shop.balance(), "nobody has honoured it")

	require.Equal(t, protocol.NotOwed, order(protocol.Honour, 70_01))
	require.Zero(t, order(protocol.Honour, 70_00))
	require.NoError(t, shop.refresh())
	require.Zero(t, shop.balance(), "it is beyond the limit")
	require.Zero(t, order(protocol.SetLimit, 100_00))
	require.NoError(t, shop.refresh())
	require.EqualValues(t, 70_00, shop.balance())
}

func TestOnlyTheStewardsHonourBeyondAKnownGrantAndNeverForABarredDevice(t *testing.T) {
	w := newBackedUp(t)
	shop, friend, phone := w.open(0), w.open(0), w.open(10_00)
	w.taken.Store(true)
	raiseLimit := protocol.Action{Kind: protocol.SetLimit, Account: phone.number(), Amount: 100_00}
	w.live.Order(raiseLimit)
	require.NoError(t, phone.refresh())
	thief := fixture.Must(device.Open(phone.memory.Clone(), device.Config{Roster: w.live.Founding, Now: w.live.Now, Light: true}))
	shop.sellsTo(phone, 70_00)
	stolen := fixture.Must(thief.Pay(device.Bill{To: friend.number(), Amount: 70_00})).Receipt
	w.acceptLoss()
	sheet, honour := ledgertest.NewKey(), protocol.Action{Kind: protocol.Honour, Account: phone.number(), Device: phone.Identity().Device, Amount: 70_00, First: 1}
	w.live.Order(raiseLimit)
	w.live.Order(protocol.Action{Kind: protocol.ReplaceRecovery, Account: phone.number(), Key: protocol.PublicKeyOf(sheet)})
	w.live.Order(protocol.Action{Kind: protocol.ReportLost, Account: phone.number(), Device: honour.Device})
	fixture.Must(friend.Receive(stolen))
	require.NoError(t, friend.refresh())
	require.EqualValues(t, 70_00, w.live.Account(phone.number()).Devices[0].Owed)

	_, err := phone.client().Order(t.Context(), honour, sheet)
	fixture.WantCode(t, err, protocol.NotOwed)
	require.NoError(t, shop.refresh()) // which proves the fork
	require.Equal(t, protocol.NotOwed, w.live.Try(honour).Code)
}

func TestAThiefsForkDoesNotStopTheHonourOfWhatWaitedFirst(t *testing.T) {
	if knownbug.Shown(t, 994, `the shop cannot be paid`) {
		return
	}
	w := newBackedUp(t)
	shop, friend, phone := w.open(0), w.open(0), w.open(10_00)
	w.taken.Store(true)
	raiseLimit := protocol.Action{Kind: protocol.SetLimit, Account: phone.number(), Amount: 100_00}
	w.live.Order(raiseLimit)
	require.NoError(t, phone.refresh())
	thief := fixture.Must(device.Open(phone.memory.Clone(), device.Config{Roster: w.live.Founding, Now: w.live.Now, Light: true}))
	shop.sellsTo(phone, 70_00)
	fixture.Must(friend.Receive(fixture.Must(thief.Pay(device.Bill{To: friend.number(), Amount: 70_00})).Receipt))
	w.acceptLoss()
	w.live.Order(raiseLimit)
	w.live.Order(protocol.Action{Kind: protocol.ReportLost, Account: phone.number(), Device: phone.Identity().Device})
	require.NoError(t, shop.refresh())
	require.NoError(t, friend.refresh())
	w.live.Try(protocol.Action{Kind: protocol.Honour, Account: phone.number(), Device: phone.Identity().Device, Amount: 70_00, First: 1})
	require.NoError(t, shop.refresh())
	if shop.balance() != 70_00 {
		t.Error("the shop cannot be paid")
	}
}
