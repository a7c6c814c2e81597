package e2e

import (
	"strings"
	"testing"
	"time"

	"ferrowmere.coop/tallyline/app/local"
	"ferrowmere.coop/tallyline/protocol"
)

// A charter drafted with a wrong clock puts the ledger's time where nodes with wrong clocks would.
func TestLong_ALedgerThatIsAYearAheadTakesOrdersAndExpiresGrants(t *testing.T) {
	w := ownWorld(t, local.Spec{Nodes: 4, GrantLifetime: 8 * time.Second, Amend: func(charter *protocol.Charter) {
		charter.Founded = protocol.TimeOf(time.Now().AddDate(1, 0, 0))
	}})
	farm := w.member("farm", "100.00", "phone")
	w.do("account limit CHARTER --account %s 500 --draft raise.json", farm)
	w.do("order sign STEWARD raise.json")
	w.do("order submit CHARTER raise.json")
	w.equal("the limit", w.do("balance --device phone").Limit, 500_00)

	w.eventually("the grant to expire", func() bool { return strings.Contains(w.text("balance --device phone"), "held since") })
	w.eventually("a new grant", func() bool { return w.do("sync --device phone --want 10.00").Remaining > 0 })
	w.eventually("word of the slow clock", func() bool {
		return strings.Contains(w.text("sync --device phone"), "hours behind the committee's; put it right")
	})
	w.eventually("a warning", func() bool {
		out, _ := w.program("tallyline-node status --charter %s", w.CharterFile()).Output()
		return strings.Contains(string(out), "days ahead of this machine's clock")
	})
}
