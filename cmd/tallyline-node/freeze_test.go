package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/node/membership"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
)

func TestFreezeSaysWhetherANodeIsStillFrozenAfterItsEpochHasEnded(t *testing.T) {
	node, handOver := nodeWithHandovers(t)
	frozen := func() bool {
		return fixture.Must(freeze(t.Context(), node, fixture.Must(membership.LoadRoster(node)), 0)).(freezing).Frozen
	}
	require.True(t, frozen())
	handOver() // which is no recovery
	require.True(t, frozen())
	fixture.Must(thaw(node, fixture.Must(membership.LoadRoster(node))))
	require.False(t, frozen())
}
