package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	. "ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// twin is a copy of a device's record, with a history of its own.
func (d keptDevice) twin() keptDevice {
	w := d.world
	c := keptDevice{world: w, memory: d.memory.Clone()}
	c.Device = fixture.Must(device.Open(c.memory, device.Config{Roster: w.live.Founding, Now: w.live.Now, Recent: 100}))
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
