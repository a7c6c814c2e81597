package client_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	. "ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
)

// Short segments can use only the device's own budget, and the log's end needs that too. See bug 4021.
func TestAVeryLongLogIsConfirmedToItsEndOnALineThatAsksForShortSteps(t *testing.T) {
	const payments = 60_000
	n := newNetwork(t)
	payer, payee := n.newMember(payments), n.newMember(0)
	fixture.Must(n.client().Sync(t.Context(), payer.Device, payments))
	for i := range payments {
		fixture.Must(payer.Spend(device.Bill{To: payee.Identity().Account, Amount: 1, Ref: fmt.Sprintf("wages for the week of the year: hand %05d", i)}))
	}
	c, short := n.client(), 0
	r, err := Plan{}.Run(payer.Device, time.Now(), func(r Request) Answer {
		a := c.Send(t.Context(), r)
		if a.Step = 16 << 10; r.Kind == Offer && len(r.Command) <= a.Step {
			short++
		}
		return a
	})
	require.NoError(t, err)
	require.EqualValues(t, payments, r.Synced.Confirmed)
	require.Greater(t, short, 80, "most of its own budget should still go in short steps")
}
