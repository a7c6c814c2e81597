package steward

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// The two holders of a handover are left out, and the first few of the other five have fetched the blocks before it.
func TestADraftWaitsForTheBlocksBeforeAHandover(t *testing.T) {
	own, before := protocol.Base{Height: 13}, protocol.Base{Height: 48}
	draft := func(fetched int) (protocol.Base, error) {
		a := Archives{Roster: fixture.New("test", 7).Roster}
		for place, node := range a.Roster.Committee().Nodes[:5] {
			frozen := &protocol.Frozen{Bases: []protocol.Base{own}}
			if place < fetched {
				frozen.Bases, frozen.BeforeHandovers = append(frozen.Bases, before), []protocol.Base{before}
			}
			a.reports = append(a.reports, report{Frozen: frozen, place: place, node: node})
		}
		return a.commonBase(true)
	}
	require.Equal(t, own, fixture.Must(draft(2)), "two may be lying")
	for _, fetched := range []int{3, 4} {
		_, err := draft(fetched)
		require.Equal(t, protocol.Unavailable, protocol.CodeOf(err))
		require.ErrorContains(t, err, "has not fetched block 48")
	}
	require.Equal(t, before, fixture.Must(draft(5)))
}
