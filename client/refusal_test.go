package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	. "ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/folder"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/internal/testkit/knownbug"
	"ferrowmere.coop/tallyline/protocol"
)

// twin is a copy of a device's record, with a history of its own.
func (d keptDevice) twin() keptDevice {
	w := d.world
	c := keptDevice{world: w, memory: d.memory.Clone(), history: OpenHistory(folder.History(w.t.TempDir()))}
	c.Device = fixture.Must(device.Open(c.memory, device.Config{Roster: w.live.Founding, Now: w.live.Now, Recent: 100, History: c.history}))
	return c
}

// wantFirstPayment checks a device's first payment and its notice, also after a restart.
func (d keptDevice) wantFirstPayment(progress device.Progress, why protocol.Code) {
	t := d.world.t
	t.Helper()
	for _, d := range []keptDevice{d, d.twin()} {
		p := fixture.Must(d.Payments())[0]
		require.Equal(t, []any{progress, why}, []any{p.Progress, p.Why})
		var got, want []protocol.Code
		for _, n := range fixture.Must(d.Notices()) {
			if n.Kind == device.PaymentRefused && n.Spend.Seq == p.Seq {
				got = append(got, n.Why)
			}
		}
		if progress == device.Refused {
			want = append(want, why)
		}
		require.Equal(t, want, got, "its notices")
	}
}

// displacedSale has a copy's payment confirmed under the number of a sale of 10.00, before or after the last backup.
func displacedSale(t *testing.T, inBackup bool) (w *backedUp, shop, phone keptDevice) {
	w = newBackedUp(t)
	shop, friend, phone := w.open(0), w.open(0), w.open(100_00)
	w.taken.Store(!inBackup)
	twin := phone.twin()
	shop.sellsTo(phone, 10_00)
	fixture.Must(twin.Spend(device.Bill{To: friend.number(), Amount: 1_00}))
	require.NoError(t, twin.refresh())
	w.taken.Store(true)
	return w, shop, phone
}

func TestAPaymentIsNoLongerRefusedOnceALossHasGivenItsNumberBack(t *testing.T) {
	for _, tillFirst := range []bool{true, false} {
		w, shop, phone := displacedSale(t, false)
		fixture.WantCode(t, phone.refresh(), device.RestoredCopy)
		phone.wantFirstPayment(device.Refused, device.RestoredCopy)
		w.acceptLoss()
		if tillFirst {
			require.NoError(t, shop.refresh())
		}
		for range 2 {
			_ = phone.refresh() // It stays stopped.
		}
		require.EqualValues(t, 10_00, shop.balance())
		phone.wantFirstPayment(device.Confirmed, protocol.OK)
	}
}

func TestARefusalStandsIfALossLeavesItsCause(t *testing.T) {
	w, shop, phone := displacedSale(t, true)
	fixture.WantCode(t, phone.refresh(), device.RestoredCopy)
	w.acceptLoss()
	fixture.WantCode(t, phone.refresh(), device.RestoredCopy)
	require.Zero(t, shop.balance())
	phone.wantFirstPayment(device.Refused, device.RestoredCopy)

	w = newBackedUp(t)
	phone = w.open(100_00)
	fixture.Must(phone.Spend(device.Bill{To: phone.number() + 9, Amount: 10_00}))
	require.NoError(t, phone.refresh())
	w.taken.Store(true)
	w.acceptLoss()
	require.NoError(t, phone.refresh())
	phone.wantFirstPayment(device.Refused, device.Bounced)
}

func TestTheNoticeOfABounceGoesOnceThePaymentIsPaidAfterALoss(t *testing.T) {
	w := newBackedUp(t)
	phone := w.open(100_00)
	w.taken.Store(true)
	fixture.Must(phone.Spend(device.Bill{To: phone.number() + 1, Amount: 10_00}))
	require.NoError(t, phone.refresh())
	phone.wantFirstPayment(device.Refused, device.Bounced)
	w.acceptLoss()
	newcomer := w.open(0)
	for range 2 {
		require.NoError(t, phone.refresh())
	}
	require.EqualValues(t, 10_00, newcomer.balance())
	phone.wantFirstPayment(device.Confirmed, protocol.OK)
}

func TestATillNoLongerRefusesASaleThatIsPaidAfterALoss(t *testing.T) {
	if knownbug.Shown(t, 877, `the till has the money, and calls the sale refused`) {
		return
	}
	w, shop, phone := displacedSale(t, false)
	require.NoError(t, shop.refresh())
	require.Equal(t, device.Refused, fixture.Must(shop.Receipts())[0].Progress)
	w.acceptLoss()
	for range 2 {
		require.NoError(t, phone.refresh())
		require.NoError(t, shop.refresh())
	}
	require.EqualValues(t, 10_00, shop.balance())
	if said := fixture.Must(shop.Receipts())[0].Progress; said != device.Confirmed {
		t.Errorf("the till has the money, and calls the sale %s", said)
	}
}

func TestACopyDoesNotRefuseAPaymentThatTheOtherCopyMadeToo(t *testing.T) {
	if knownbug.Shown(t, 878, `the mill has the money, and the copy calls the payment refused`) {
		return
	}
	w := newBackedUp(t)
	shop, mill, phone := w.open(0), w.open(0), w.open(100_00)
	twin := phone.twin()
	for i, d := range []keptDevice{phone, twin} {
		fixture.Must(d.Spend(device.Bill{To: shop.number(), Amount: protocol.Amount(1 + i)}))
		fixture.Must(d.Spend(device.Bill{To: mill.number(), Amount: 30_00}))
	}
	require.Equal(t, fixture.Must(twin.Payments())[1].Entry, fixture.Must(phone.Payments())[1].Entry)
	require.NoError(t, twin.refresh())
	fixture.WantCode(t, phone.refresh(), device.RestoredCopy)
	require.EqualValues(t, 30_00, mill.balance())
	if said := fixture.Must(phone.Payments())[1].Progress; said != device.Confirmed {
		t.Errorf("the mill has the money, and the copy calls the payment %s", said)
	}
}

func TestACopySaysThatAPaymentBouncedOnlyIfThatVeryPaymentDid(t *testing.T) {
	w := newBackedUp(t)
	shop, phone := w.open(0), w.open(100_00)
	earlier := phone.twin()
	fixture.Must(earlier.Spend(device.Bill{To: phone.number() + 9, Amount: 4_00}))
	fixture.Must(phone.Spend(device.Bill{To: phone.number() + 9, Amount: 5_00}))
	later := phone.twin()
	shop.sellsTo(phone, 1_00)
	require.NoError(t, phone.refresh())
	for why, d := range map[protocol.Code]keptDevice{device.Bounced: later, device.RestoredCopy: earlier} {
		fixture.WantCode(t, d.refresh(), device.RestoredCopy)
		d.wantFirstPayment(device.Refused, why)
		_, err := d.Receipt(1)
		fixture.WantCode(t, err, device.RestoredCopy)
	}
}

func TestACopyMakesNoReceiptForARefusedPaymentThatALossHasPutInDoubt(t *testing.T) {
	w, _, phone := displacedSale(t, true)
	fixture.WantCode(t, phone.refresh(), device.RestoredCopy)
	w.acceptLoss()
	require.NoError(t, phone.Learn(w.live.Roster())) // as from a read
	_, err := phone.Receipt(1)
	fixture.WantCode(t, err, device.RestoredCopy)
}

func TestRetiringTakesBackTheRefusalOfAPaymentThatItHandsOver(t *testing.T) {
	w, shop, phone := displacedSale(t, false)
	fixture.WantCode(t, phone.refresh(), device.RestoredCopy)
	w.acceptLoss()
	require.NoError(t, phone.client().Retire(t.Context(), phone.Device))
	require.EqualValues(t, 10_00, shop.balance())
	phone.wantFirstPayment(device.Confirmed, protocol.OK)
}

func TestRetiringTakesBackARefusalThoughTheLossTookTheGrantToo(t *testing.T) {
	w := newBackedUp(t)
	shop, friend, phone := w.open(0), w.open(0), w.open(100_00)
	w.taken.Store(true)
	require.NoError(t, phone.refresh())
	twin := phone.twin()
	shop.sellsTo(phone, 10_00)
	fixture.Must(twin.Spend(device.Bill{To: friend.number(), Amount: 1_00}))
	require.NoError(t, twin.refresh())
	fixture.WantCode(t, phone.refresh(), device.RestoredCopy)
	w.acceptLoss()
	require.NoError(t, phone.client().Retire(t.Context(), phone.Device))
	require.EqualValues(t, 10_00, shop.balance())
	phone.wantFirstPayment(device.Confirmed, protocol.OK)
}

func TestRetiringTakesBackARefusalThoughItStopsAtAReceiptThatWaits(t *testing.T) {
	w := newBackedUp(t)
	shop, friend, phone, payer := w.open(0), w.open(0), w.open(100_00), w.open(100_00)
	w.taken.Store(true)
	require.NoError(t, phone.refresh())
	fixture.Must(payer.Spend(device.Bill{To: friend.number(), Amount: 1_00}))
	require.NoError(t, payer.refresh())
	phone.sellsTo(payer, 5_00) // which lies behind a gap after the loss
	twin := phone.twin()
	shop.sellsTo(phone, 10_00)
	fixture.Must(twin.Spend(device.Bill{To: friend.number(), Amount: 1_00}))
	require.NoError(t, twin.refresh())
	fixture.WantCode(t, phone.refresh(), device.RestoredCopy)
	w.acceptLoss()
	fixture.WantCode(t, phone.client().Retire(t.Context(), phone.Device), ReceiptsWaiting)
	require.EqualValues(t, 10_00, shop.balance())
	phone.wantFirstPayment(device.Confirmed, protocol.OK)
}
