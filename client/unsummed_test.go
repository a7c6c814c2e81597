package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	. "ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// A dying storage takes some writes, and then no more.
type dying struct {
	*device.Memory
	writes *int
}

func (d dying) Append(record []byte) error {
	if *d.writes--; *d.writes < 0 {
		return errDisk
	}
	return d.Memory.Append(record)
}

func TestAPartNeverPassesForTheWholeSaleThoughTheTillsDiskFills(t *testing.T) {
	doubted := 0
	for _, amount := range []protocol.Amount{5_00, 50_00} {
		for room := range 4 {
			w := newBackedUp(t)
			shop, payer := w.open(0), w.open(500_00)
			asked := fixture.Must(ReadRequest(payer.Device, fixture.Must(shop.Invoice(50_00))))
			receipt := fixture.Must(payer.Pay(device.Bill{To: shop.number(), Amount: amount, Ref: asked.Ref})).Receipt
			config := device.Config{Roster: w.live.Founding, Now: w.live.Now, Recent: 100, History: shop.history}
			till := fixture.Must(device.Open(dying{shop.memory.Clone(), &room}, config))

			switch r, err := Receive(till, shop.history, receipt, asked.Ref, 50_00); {
			case err != nil:
				require.ErrorIs(t, err, errDisk)
			case amount == 50_00:
				require.NoError(t, r.Doubt())
			case r.NeedsSum():
				require.EqualValues(t, 45_00, r.Bill.Due)
			default:
				require.Equal(t, device.NotAddedUp, protocol.CodeOf(r.Doubt()), "5.00 passes for 50.00")
				doubted++
			}
		}
	}
	require.NotZero(t, doubted)
}

func TestTheRestOfABillNeverPassesForTheWholeSaleThoughTheTillsDiskFills(t *testing.T) {
	doubted := 0
	for room := range 4 {
		w := newBackedUp(t)
		shop, payer := w.open(0), w.open(500_00)
		pay := func(ref string, amount protocol.Amount) string {
			return fixture.Must(payer.Pay(device.Bill{To: shop.number(), Amount: amount, Ref: ref})).Receipt
		}
		whole := fixture.Must(ReadRequest(payer.Device, fixture.Must(shop.Invoice(50_00)))).Ref
		first := fixture.Must(Receive(shop.Device, shop.history, pay(whole, 49_00), whole, 50_00))
		rest := fixture.Must(ReadRequest(payer.Device, first.Bill.Rest)).Ref
		config := device.Config{Roster: w.live.Founding, Now: w.live.Now, Recent: 100, History: shop.history}
		till := fixture.Must(device.Open(dying{shop.memory.Clone(), &room}, config))

		if r, err := Receive(till, shop.history, pay(rest, 1_00), rest, 1_00); err == nil && !r.NeedsSum() {
			require.Equal(t, device.NotAddedUp, protocol.CodeOf(r.Doubt()), "nothing is said of the other 49.00")
			doubted++
		}
	}
	require.NotZero(t, doubted)
}
