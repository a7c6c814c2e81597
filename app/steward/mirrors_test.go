package steward

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// All seven nodes are empty, and so level at once. The first few say that they reach a mirror which has no more than they do.
func TestTwoLiarsCannotHaveADraftGiveUpAMirrorsBlocks(t *testing.T) {
	draft := func(reaching int, othersSay map[string]*uint64) error {
		a := Archives{Roster: fixture.New("test", 7).Roster}
		for place, node := range a.Roster.Committee().Nodes {
			frozen := &protocol.Frozen{Bases: []protocol.Base{{}}, Mirrors: othersSay}
			if place < reaching {
				frozen.Mirrors = map[string]*uint64{"vault:7404": new(uint64)}
			}
			a.reports = append(a.reports, report{Frozen: frozen, place: place, node: node})
		}
		_, err := a.plan(Terms{AcceptLoss: true})
		return err
	}
	outOfReach := map[string]*uint64{"vault:7404": nil}
	require.ErrorContains(t, draft(2, outOfReach), "vault:7404")
	require.ErrorContains(t, draft(2, nil), "vault:7404", "the honest nodes' backups are older than the mirror")
	require.NoError(t, draft(3, outOfReach))
}
