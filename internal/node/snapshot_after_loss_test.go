package node_test

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
)

func TestLong_ANodeThatIsEmptiedJustAfterAnAcceptedLossVotesFromASnapshot(t *testing.T) {
	c := startEagerly(t, 4)
	c.stopTrade()
	c.recover(acceptingLoss)
	c.awaitEpoch(1, 0, 1, 2, 3)
	for i := range 4 {
		checkpoints := disk.Series{FS: disk.OS, Folder: filepath.Join(c.Nodes[i].StoreDir(), "checkpoints"), Suffix: ".state"}
		c.await("a checkpoint of the new epoch, with no trade", func() bool {
			return slices.Max(append(fixture.Must(checkpoints.Heights()), 0)) > c.handoverHeight()
		})
	}
	c.Nodes[0].Kill()
	c.empty(0)
	require.True(t, c.votes(0), "it has fetched every block")
	c.becomeWhole(0)
	c.judge()
}
