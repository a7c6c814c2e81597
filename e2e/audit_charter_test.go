package e2e

import (
	"os"
	"testing"

	"ferrowmere.coop/tallyline/app/local"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
)

// After any change of committee or bylaws, commands keep charter.json.handovers beside the charter, as the runbook asks.
func TestAnAuditPassesWithACharterThatHasItsHandovers(t *testing.T) {
	w := ownWorld(t, local.Spec{Nodes: 4})
	w.write("charter.json", string(fixture.Must(os.ReadFile(w.CharterFile()))))
	w.do("secret change STEWARD --timeout 100s")
	w.awaitAllVoting()
	w.Stop()
	w.operate(0, "tallyline-node audit --dir %s --charter charter.json", w.Nodes[0].Dir) // a copy with no handovers
	w.operate(0, "tallyline-node audit --dir %s --charter %s", w.Nodes[0].Dir, w.CharterFile())
}

// Every command that takes --charter keeps the handovers beside it. A sound copy must pass the audit by such a charter too.
func TestAnAuditPassesByACharterThatHasItsHandovers(t *testing.T) {
	w := ownWorld(t, local.Spec{Nodes: 4})
	w.write("charter.json", string(fixture.Must(os.ReadFile(w.CharterFile()))))
	w.do("secret change STEWARD")
	w.do("committee show --charter charter.json") // step 5 of "Change the committee"
	w.member("farm", "100.00", "phone")
	w.awaitAllVoting()
	w.Stop()
	w.operate(0, "tallyline-node backup --dir %s --to copy --no-key", w.Nodes[0].Dir)
	w.operate(0, "tallyline-node audit --dir copy")
	w.operate(0, "tallyline-node audit --dir copy --charter charter.json")
}
