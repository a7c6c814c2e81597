package wallet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/clienttest"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/member"
	"ferrowmere.coop/tallyline/protocol"
)

func TestAPayersWrongDateMovesNoSaleOutOfTheDaysTakings(t *testing.T) {
	for _, wrong := range []time.Duration{0, 20 * day, -400 * day, -3 * day} {
		for _, noticed := range []bool{false, true} {
			n, ctx := newTown(t), t.Context()
			sheet := n.account()
			till, office := n.join(sheet), n.join(sheet)
			id := device.Identity{Key: ledgertest.NewKey()}
			id.Account, id.Device = n.Open(100_00, id.Key)
			payer := fixture.Must(device.Create(new(device.Memory), device.Config{Roster: n.Founding, Now: func() time.Time { return n.Now().Add(wrong) }, Light: true}, id))
			link := client.New(n.Founding, clienttest.Nodes{Committee: n.Committee}, client.Options{})
			fixture.Must(link.Sync(ctx, payer, 0))
			today := Day{n.Now().Add(-time.Hour).UnixMilli(), n.Now().Add(time.Hour).UnixMilli()}
			takings := func(p *phone) int { return int(fixture.Must(p.Takings(ctx, today)).Total) }

			request := till.ask("3")
			receipt := fixture.Must(payer.Pay(fixture.Must(device.ParseInvoice(n.Founding.Ledger, request.Text)))).Receipt
			if noticed {
				fixture.Must(link.Sync(ctx, payer, 0))
				till.sync()
				till.notice(request)
			} else {
				till.take(receipt, request)
				require.Equal(t, 3_00, takings(till), wrong)
				n.Pass(2 * day) // the stall has no signal until then
				till.sync()
			}
			require.Equal(t, 3_00, takings(till), wrong)

			// Elsewhere, a date that is a few days slow looks like a payment that waited for signal.
			if office.sync(); wrong == 0 || noticed && wrong != -3*day {
				require.Equal(t, 3_00, takings(office), wrong)
			}
		}
	}
}

func TestASaleWhosePayersDateIsAheadIsInOneDaysTakings(t *testing.T) {
	n, ctx := newTown(t), t.Context()
	till := n.member()
	id := device.Identity{Key: ledgertest.NewKey()}
	id.Account, id.Device = n.Open(100_00, id.Key)
	payer := fixture.Must(device.Create(new(device.Memory), device.Config{Roster: n.Founding, Now: func() time.Time { return n.Now().Add(day) }, Light: true}, id))
	link := client.New(n.Founding, clienttest.Nodes{Committee: n.Committee}, client.Options{})
	fixture.Must(link.Sync(ctx, payer, 0))
	receipt := fixture.Must(payer.Pay(fixture.Must(device.ParseInvoice(n.Founding.Ledger, till.ask("3").Text)))).Receipt
	fixture.Must(link.Sync(ctx, payer, 0))
	till.sync()
	till.take(receipt, nil)
	sales := func(from time.Time) int {
		return len(find(till.Wallet, member.Search{From: protocol.TimeOf(from), To: protocol.TimeOf(from.Add(day)), Trade: true}))
	}
	require.Equal(t, 1, sales(n.Now().Add(-day/2)))
	require.Zero(t, sales(n.Now().Add(day/2)))
}

func TestASaleThatIsConfirmedLateStaysInTheDayOnWhichItWasTaken(t *testing.T) {
	n := newTown(t)
	till, payer := n.member(), n.member()
	today := func() Day { return Day{n.Now().Add(-time.Hour).UnixMilli(), n.Now().Add(time.Hour).UnixMilli()} }
	taken := today()
	till.take(payer.pay(till.ask("3"), 0), nil)
	n.Pass(2*n.Founding.Committee().GrantLifetime.Std() + day)
	require.Equal(t, device.Confirmed, till.sync().Payments[0].Status)
	require.EqualValues(t, 3_00, fixture.Must(till.Takings(t.Context(), taken)).Total)
	require.Zero(t, fixture.Must(till.Takings(t.Context(), today())).Total)
}
