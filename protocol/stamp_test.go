package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	. "ferrowmere.coop/tallyline/protocol"
)

func TestOnlyAnAcceptedLossTakesAFactOffThePath(t *testing.T) {
	for _, loss := range []bool{false, true} {
		roster, err := coop.Roster.Follow(*confirm(Result{Committee: fixture.Committee(1, 7), LossAccepted: loss}, Outcome{Height: 9}, 1))
		require.NoError(t, err)
		require.Equal(t, !loss, roster.OnPath(Stamp{Height: 5}))
		require.True(t, roster.OnPath(roster.Stamp(10)))
		require.False(t, roster.OnPath(Stamp{Epoch: 2, Height: 20}), "nothing is known of that epoch")
	}
}
