package device

import (
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// A reference has 32 bytes for the till's number, what is due and the round.
func TestLong_TheRestOfABillCanBePaidWhateverTheTillsNumber(t *testing.T) {
	for _, earlier := range []int{0, 1_000_000} {
		t.Run(fmt.Sprint(earlier, " earlier devices"), func(t *testing.T) {
			c := ledgertest.New(t)
			for n := 0; n < earlier; {
				openings := make([]protocol.Opening, protocol.MaxOpenings)
				for i := range openings {
					openings[i].Name = "Member"
					for range protocol.MaxDevices {
						n++
						openings[i].Devices = append(openings[i].Devices, protocol.Enrolment{Key: protocol.PublicKey(protocol.HashOf(binary.AppendUvarint(nil, uint64(n))))})
					}
				}
				c.Order(protocol.Action{Kind: protocol.OpenAccounts, Openings: openings})
			}
			shop, payer := newAccount(t, c, 10_000_00, 1)[0], newAccount(t, c, 10_000_00, 1)[0]
			for _, p := range []*phone{shop, payer} {
				require.NoError(t, p.SetWant(5000_00))
				p.sync()
			}
			request := fixture.Must(shop.Invoice(1200_00))
			ref := shop.read(request).Ref
			for range 3 { // The payer pays a wrong amount, and the shop gives it back.
				part := fixture.Must(shop.Receive(fixture.Must(payer.payPart(request, 12_00)).Receipt))
				fixture.Must(shop.Pay(Refunding(part)))
				got := fixture.Must(shop.Collect(ref, 1200_00))
				require.EqualValues(t, 1200_00, got.Due)
				request = got.Rest
			}
			_, err := payer.payPart(request, 1200_00)
			require.NoError(t, err)
		})
	}
}

func TestTheRestOfABillCanBePaidInAnyRound(t *testing.T) {
	c := ledgertest.New(t)
	shop, payer := newAccount(t, c, 10_000_00, 1)[0], newAccount(t, c, 10_000_00, 1)[0]
	shop.sync()
	payer.sync()
	request := fixture.Must(shop.Invoice(1200_00))
	first := sales.FirstRef(shop.read(request).Ref)
	for round := range 40 {
		part := fixture.Must(shop.Receive(fixture.Must(payer.payPart(request, 12_00)).Receipt))
		fixture.Must(shop.Pay(Refunding(part)))
		got := fixture.Must(shop.Collect(part.Ref, 1200_00))
		require.EqualValues(t, 1200_00, got.Due)
		require.Equal(t, round < 35, got.Ref == first, "it is a new bill only when there is no room")
		request = got.Rest
	}
	require.NoError(t, errOf(payer.payPart(request, 1200_00)))
}

func TestAReferenceIsDatedByTheLedgerWhateverTheTillsClockSays(t *testing.T) {
	c, _, shop := newPair(t)
	shop.sync()
	shop.offset = 400 * day
	since := sales.BilledSince(shop.read(fixture.Must(shop.Invoice(1))).Ref)
	require.LessOrEqual(t, since, c.Now().Unix())
	require.Greater(t, since, c.Now().Unix()-20*60)
	for _, ref := range []string{"", "Fare", "till-7-QX4M2AB7K/1.00", "till-7-éééééé", "bill-7-eKq3x9TbwB7K"} {
		require.Zero(t, sales.BilledSince(ref), ref)
	}
}
