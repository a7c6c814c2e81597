package e2e

import (
	"context"
	"fmt"
	"testing"
	"time"

	"ferrowmere.coop/tallyline/app/local"
)

// Several of the runbook's remedies are to empty data/. That also removes the handovers, and the charter's nodes may be gone.
func TestANodeWithAnEmptyDataFolderComesBackAfterTheChartersNodesHaveGone(t *testing.T) {
	w := ownWorld(t, local.Spec{Nodes: 4})
	var change string
	for _, old := range w.Roster.Charter.Nodes {
		w.newNode(old.Name)
		change += fmt.Sprintf(" --remove %s --add %[1]s", old.Name)
	}
	w.do("committee change STEWARD%s", change)
	w.waitReady(w.Nodes[4:])
	for _, old := range w.Nodes[:4] {
		old.Kill()
	}
	w.check(w.Nodes[4].Wipe())
	w.check(w.Nodes[4].Start())
	ctx, cancel := context.WithTimeout(w.Context(), 30*time.Second)
	defer cancel()
	w.check(w.Nodes[4].WaitReady(ctx))
}
