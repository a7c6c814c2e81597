package protocol_test

import (
	"testing"
	"time"

	"ferrowmere.coop/tallyline/internal/testkit/knownbug"
	"ferrowmere.coop/tallyline/protocol"
)

// Release 4.0.0 refuses a reply that leaves out news within an hour of the standing's expiry less its lifetime.
func TestTheFirstReplyToAnOvertakenParcelHasItsNewsAfterTheLifetimeIsShortened(t *testing.T) {
	if knownbug.Shown(t, 4258, "may leave out its news") {
		return
	}
	now, week := protocol.TimeOf(time.Now()), protocol.PeriodOf(7*24*time.Hour)
	reply := protocol.Reply{Time: now}
	reply.Ticket.Request, reply.Sync.Outcome.Time = 2, now
	reply.Sync.Result = protocol.Result{Code: protocol.StaleRequest, Standing: &protocol.Standing{Request: 2, Granted: 1, Expires: now.Add(2 * week), Lifetime: week}}
	if reply.MayOmitNews() {
		t.Error("the reply may leave out its news")
	}
}
