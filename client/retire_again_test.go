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
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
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
