package node_test

import (
	"context"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/app/steward"
	"ferrowmere.coop/tallyline/internal/node/membership"
	"ferrowmere.coop/tallyline/internal/node/mirror"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
)

func TestLong_ANewMirrorFollowsThoughItsCharterCameWithALostHandover(t *testing.T) {
	c := startCommittee(t, 4, nil)
	m := c.startMirror()
	require.NoError(t, m.stop())
	c.enrol()
	rollBack := c.snapshot()
	fixture.Must(c.client.SubmitOrder(c.ctx, c.change(c.Roster.Charter.Nodes), c.Steward))
	c.awaitEpoch(1, 0, 1, 2, 3)
	lost := c.newestRoster()
	rollBack()
	c.client = c.fresh() // The old one would expose the rollback.
	c.await("the ledger to pass the lost handover", func() bool {
		c.enrol()
		return c.health(0).Certified > lost.HandoversSince(0)[0].Outcome.Height
	})
	c.freeze(0, 1, 2, 3)
	action, _, err := steward.PlanRecovery(c.ctx, c.transport, c.Roster, steward.Terms{AcceptLoss: true, WithoutMirrors: true})
	require.NoError(t, err)
	c.carryOut(c.signedOrder(action))
	c.awaitEpoch(1, 0, 1, 2, 3)

	for range 2 { // The second time, it starts with the true block in the lost one's place.
		c.enrol()
		height := c.health(0).Certified
		ctx, cancel := context.WithCancel(c.ctx)
		ended := make(chan error, 1)
		go func() { ended <- mirror.Run(ctx, m.Home, lost, m.address, slog.New(slog.DiscardHandler)) }()
		c.await("the mirror", func() bool { return len(ended) > 0 || m.certified() >= height })
		cancel()
		require.NoError(t, <-ended)
	}
	require.NotEqual(t, lost.EpochID(1), fixture.Must(membership.LoadRoster(m.Home)).EpochID(1))
}
