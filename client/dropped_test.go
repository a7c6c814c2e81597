package client_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	. "ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/clienttest"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func TestADeviceWhoseEnrolmentWasLostStopsKeepsWhatItHoldsAndCanBeRetired(t *testing.T) {
	for _, reused := range []bool{false, true} {
		w := newBackedUp(t)
		shop := w.open(100_00)
		w.taken.Store(true)
		pat, unaware := w.open(100_00), w.open(100_00)
		shop.sellsTo(pat, 1_00)
		pat.sellsTo(shop, 2_00)
		late := fixture.Must(shop.Pay(device.Bill{To: pat.number(), Amount: 3_00})).Receipt

		w.acceptLoss()
		heir := shop
		if reused {
			heir = w.open(100_00)
		}
		fixture.WantCode(t, pat.refresh(), device.Stranded)
		pat.Device = fixture.Must(device.Open(pat.memory.Clone(), device.Config{Roster: w.live.Founding, Now: w.live.Now}))
		_, err := pat.Pay(device.Bill{To: shop.number(), Amount: 1})
		fixture.WantCode(t, err, device.Stranded)
		_, err = pat.Invoice(1)
		fixture.WantCode(t, err, device.Stranded)
		require.Equal(t, device.Pending, fixture.Must(pat.Receive(late)).Progress)

		c := New(w.live.Founding, clienttest.Nodes{Committee: w.live}, Options{})
		fixture.WantCode(t, c.Retire(t.Context(), pat.Device), ReceiptsWaiting)
		require.Equal(t, 2, fixture.Must(c.RetireAnyway(t.Context(), pat.Device)))
		require.Len(t, fixture.Must(pat.Payments()), 1)
		require.Len(t, fixture.Must(pat.Unsettled()), 2)
		require.NoError(t, c.Retire(t.Context(), unaware.Device))
		require.NoError(t, heir.refresh())
		require.Zero(t, fixture.Must(heir.Status()).Stopped)
	}
}

// deniers are nodes of which some do not know any device. Those that are not liars show an old certificate, and the rest are down.
type deniers struct {
	clienttest.Nodes
	liars, behind int
	old           protocol.Certificate
}

func (n deniers) Submit(ctx context.Context, node protocol.Node, command []byte, epoch uint32) (Reply, error) {
	n.Down = protocol.Unavailable.Err()
	if n.Committee.Roster().Committee().Index(node.Key) < n.liars+n.behind {
		n.Down = protocol.UnknownDevice.Err()
	}
	return n.Nodes.Submit(ctx, node, command, epoch)
}

func (n deniers) Status(ctx context.Context, node protocol.Node, epoch uint32) (Status, error) {
	if n.Committee.Roster().Committee().Index(node.Key) >= n.liars {
		n.Show = &n.old
	}
	return n.Nodes.Status(ctx, node, epoch)
}

func TestLiarsAndNodesThatAreBehindALossCannotStopADevice(t *testing.T) {
	for behind := range 6 {
		synctest.Test(t, func(t *testing.T) {
			w := newBackedUp(t)
			w.open(0)
			old := w.backup.Latest()
			pat := w.open(100_00)
			w.taken.Store(true)
			w.acceptLoss()

			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			_, err := New(w.live.Roster(), deniers{clienttest.Nodes{Committee: w.live}, 2, behind, old}, Options{}).Sync(ctx, pat.Device, 0)
			fixture.WantCode(t, err, protocol.Unavailable)
			require.NoError(t, pat.refresh())
			fixture.Must(pat.Pay(device.Bill{To: protocol.Reserve, Amount: 1}))
		})
	}
}

// addAgain opens an account with a lost device's key.
func (d keptDevice) addAgain() { d.world.live.Open(100_00, d.Identity().Key) }

func TestADroppedDeviceGoesOnOnceItsOrderIsGivenAgain(t *testing.T) {
	for _, retiresFirst := range []bool{false, true} {
		w := newBackedUp(t)
		shop := w.open(100_00)
		w.taken.Store(true)
		pat := w.open(100_00)
		old := fixture.Must(w.live.Submit(fixture.Must(pat.Report()).Command))
		fixture.Must(pat.Pay(device.Bill{To: shop.number(), Amount: 2_00}))
		w.acceptLoss()
		fixture.WantCode(t, pat.refresh(), device.Stranded)
		_, err := pat.Adopt(old) // an answer from before the loss shows nothing
		require.Equal(t, device.ErrDropped, err)

		pat.addAgain()
		c := New(w.live.Founding, clienttest.Nodes{Committee: w.live}, Options{})
		if retiresFirst {
			fixture.WantCode(t, c.Retire(t.Context(), pat.Device), protocol.Ahead)
		}
		require.NoError(t, pat.refresh())
		require.EqualValues(t, 2_00, shop.balance())
		require.Empty(t, fixture.Must(pat.Notices()))
		require.Equal(t, device.Saved, shop.sellsTo(pat, 1_00).Progress)
		require.NoError(t, c.Retire(t.Context(), pat.Device))
		require.EqualValues(t, 3_00, shop.balance())
	}
}

func TestADeviceThatIsAddedAgainToAnotherAccountAsksForNoPayment(t *testing.T) {
	for _, syncsFirst := range []bool{false, true} {
		w := newBackedUp(t)
		w.open(100_00)
		w.taken.Store(true)
		pat := w.open(100_00)
		w.acceptLoss()
		if syncsFirst {
			fixture.WantCode(t, pat.refresh(), device.Stranded)
		}
		w.live.Open(100_00) // it takes the number of the account, and none of a device
		pat.addAgain()
		fixture.WantCode(t, pat.refresh(), device.Stranded)
		_, err := pat.Invoice(1)
		fixture.WantCode(t, err, device.Stranded)
	}
}

func TestADroppedDeviceThatIsAddedAgainUnderAnotherNumberStaysStoppedAndKeepsItsPayments(t *testing.T) {
	w := newBackedUp(t)
	shop := w.open(100_00)
	w.taken.Store(true)
	pat := w.open(100_00)
	fixture.Must(pat.Pay(device.Bill{To: shop.number(), Amount: 2_00}))
	w.acceptLoss()
	w.live.Order(protocol.Action{Kind: protocol.AddDevice, Account: shop.number(), Key: fixture.Public("it takes the device's number")})
	pat.addAgain()

	fixture.WantCode(t, pat.refresh(), device.Stranded)
	_, err := pat.Pay(device.Bill{To: shop.number(), Amount: 1})
	fixture.WantCode(t, err, device.Stranded)
	require.Len(t, fixture.Must(pat.Payments()), 1)
	require.Zero(t, shop.balance())
	added := w.live.Account(pat.number()).Devices[0]
	require.NotEqual(t, pat.Identity().Device, added.Device)
	require.Zero(t, added.Escrow)
}

func TestADroppedDeviceSaysOfEveryReceiptThatItCannotSettleIt(t *testing.T) {
	w := newBackedUp(t)
	tom := w.open(100_00)
	w.taken.Store(true)
	ana := w.open(100_00)
	require.NoError(t, tom.refresh())
	require.Equal(t, device.Saved, ana.sellsTo(tom, 6_00).Progress)
	w.acceptLoss()
	w.open(0) // it gets Ana's number
	require.NoError(t, tom.refresh())
	elsewhere := fixture.Must(tom.Pay(device.Bill{To: ana.number(), Amount: 1_00, Ref: withTill("", 99)})).Receipt
	fixture.WantCode(t, ana.refresh(), device.Stranded)

	require.Equal(t, device.Stranded, fixture.Must(ana.Receive(elsewhere)).Why)
	kept := fixture.Must(ana.Receipts())
	require.Len(t, kept, 2)
	for _, r := range kept {
		fixture.WantCode(t, r.Doubt(), device.Stranded)
	}
}

func TestADeviceThatRetiredWhileDroppedSetsNothingAsideOnceItIsAddedAgain(t *testing.T) {
	w := newBackedUp(t)
	shop := w.open(100_00)
	w.taken.Store(true)
	pat := w.open(100_00)
	fixture.Must(pat.Pay(device.Bill{To: shop.number(), Amount: 2_00}))
	w.acceptLoss()
	require.NoError(t, New(w.live.Founding, clienttest.Nodes{Committee: w.live}, Options{}).Retire(t.Context(), pat.Device))
	pat.addAgain()
	for range 2 {
		require.NoError(t, pat.refresh())
		require.EqualValues(t, 2_00, shop.balance())
		require.Zero(t, w.live.Account(pat.number()).Devices[0].Escrow)
		require.Equal(t, protocol.Lost, fixture.Must(pat.Status()).Stopped)
	}
}

func TestATillThatIsAddedAgainUnderAnotherNumberHandsInItsReceipts(t *testing.T) {
	w := newBackedUp(t)
	payer := w.open(100_00)
	w.taken.Store(true)
	till := w.open(100_00)
	require.NoError(t, payer.refresh())
	till.sellsTo(payer, 7_00)
	w.acceptLoss()
	w.live.Order(protocol.Action{Kind: protocol.AddDevice, Account: payer.number(), Key: fixture.Public("it takes the device's number")})
	till.addAgain()
	fixture.WantCode(t, till.refresh(), device.Stranded)
	_, _ = New(till.Roster(), clienttest.Nodes{Committee: w.live}, Options{}).Exchange(t.Context(), till.Device, Plan{Why: Urgent, ReceiptsOnly: true})
	if till.balance() != 7_00 {
		t.Error("the sale is not paid")
	}
	require.Equal(t, device.Confirmed, fixture.Must(till.Receipts())[0].Progress)
	_, err := till.Invoice(1)
	fixture.WantCode(t, err, device.Stranded)
	require.NoError(t, till.client().Retire(t.Context(), till.Device))
}

func TestALostPayersReceiptHoldsUpNothingAtATillThatIsAddedAgainUnderAnotherNumber(t *testing.T) {
	for _, synced := range []bool{true, false} {
		w := newBackedUp(t)
		payer := w.open(100_00)
		w.taken.Store(true)
		till, gone := w.open(100_00), w.open(100_00)
		require.NoError(t, payer.refresh())
		till.sellsTo(payer, 7_00)
		till.sellsTo(gone, 3_00)
		w.acceptLoss()
		w.live.Order(protocol.Action{Kind: protocol.AddDevice, Account: payer.number(), Key: fixture.Public("it takes the till's number")})
		till.addAgain()
		if synced {
			fixture.WantCode(t, till.refresh(), device.Stranded)
		}

		fixture.WantCode(t, till.client().Retire(t.Context(), till.Device), ReceiptsWaiting)
		require.EqualValues(t, 7_00, till.balance())
		require.Equal(t, 1, fixture.Must(till.client().RetireAnyway(t.Context(), till.Device)))
	}
}
