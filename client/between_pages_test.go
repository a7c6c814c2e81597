package client_test

import (
	"testing"
	"time"

	. "ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/internal/testkit/knownbug"
	"ferrowmere.coop/tallyline/protocol"
)

func TestAReceiptThatIsConfirmedBetweenTwoPagesOfAReadIsNotCountedTwice(t *testing.T) {
	if knownbug.Shown(t, 4364, "the shop shows 0.17, and has earned 0.10") {
		return
	}
	simulate(t, func(t *testing.T, n *network) {
		o := newOutage(n, false)
		c, pages := o.client(), 0
		_, _ = Plan{Lines: 5}.Run(o.shop.Device, time.Now(), func(r Request) Answer {
			if len(r.Query.HandIns) > 0 { // Signal is lost.
				return Answer{At: time.Now(), Err: protocol.Unavailable.Err()}
			} else if len(r.Query.Spends) > 0 {
				if pages++; pages == 2 {
					n.Confirm(fixture.Must(o.payer.Report()).Command)
				}
			}
			a := c.Send(t.Context(), r)
			a.Step = 4 // one receipt to a page, in the place of thousands
			return a
		})
		if shown := o.shown(); shown != 10 {
			t.Errorf("the shop shows %s, and has earned 0.10", shown)
		}
	})
}
