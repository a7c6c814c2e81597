package node_test

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/node/membership"
	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/internal/store/archive"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// archiveFiles lists a node's files of blocks, oldest first.
func (c *committee) archiveFiles(i int) []string {
	return fixture.Must(filepath.Glob(filepath.Join(c.Nodes[i].StoreDir(), "archive", "*.blocks")))
}

// beginArchiveFile restarts a node with a new file for its next blocks, as if it had filled the last.
func (c *committee) beginArchiveFile(i int) {
	c.Nodes[i].Stop()
	a := fixture.Must(archive.Open(disk.OS, filepath.Join(c.Nodes[i].StoreDir(), "archive"), archive.DefaultVolumeSize, slog.Default()))
	require.NoError(c.t, errors.Join(a.Mend(c.ctx, a.Height(), nil), a.Close())) // Nothing is damaged, so it only ends the file.
	c.revive(i)
}

// padArchive has the steward open accounts, which adds about 230 KB to the archive with each order.
func (c *committee) padArchive(orders int) {
	c.t.Helper()
	name := strings.Repeat("n", protocol.MaxNameBytes)
	opening := protocol.Opening{Name: name, Limit: 100, Recovery: fixture.Public("paper")}
	for i := range protocol.MaxDevices {
		opening.Devices = append(opening.Devices, protocol.Enrolment{Name: name, Key: fixture.Public(fmt.Sprint("device ", i))})
	}
	action := protocol.Action{Kind: protocol.OpenAccounts}
	for range protocol.MaxOpenings {
		action.Openings = append(action.Openings, opening)
	}
	for range orders {
		_, err := c.client.Order(c.ctx, action, c.Steward)
		require.NoError(c.t, err)
		c.step("an order that pads the archive")
	}
}

// A payment is confirmed by nodes 0, 1 and 2 and by two liars, who then deny it. Node 0's newest archive file has a
// bad sector, and its operator removes it, as docs/storage.md says. A recovery that accepts no loss must keep the payment.
func TestLong_ARecoveryKeepsAConfirmationAfterTheNewestArchiveFileIsRemoved(t *testing.T) {
	c := startCommittee(t, 7, nil)
	payer, shop := c.enrol(), c.enrol()
	require.NoError(t, payer.sync(c.ctx))
	c.await("node 0 to have the sync", func() bool { return c.health(0).Certified >= payer.device.Certificate().Outcome.Height })
	c.beginArchiveFile(0)
	require.Len(t, c.archiveFiles(0), 2)
	c.Nodes[3].Stop()
	c.Nodes[4].Stop()
	denied := c.health(5).Applied
	for range 5 {
		require.NoError(t, payer.pay(shop, 7))
		require.NoError(t, payer.sync(c.ctx))
	}
	confirmed := payer.device.Certificate().Outcome.Height
	c.Stop()
	c.forget(5, denied)
	c.forget(6, denied)
	require.NoError(t, os.Remove(c.archiveFiles(0)[1]))

	c.freeze(0, 1, 2, 3, 4, 5, 6)
	c.start(0, 3, 4, 5, 6)
	c.awaitLevel(0)
	c.cannotDraft("have been wiped or put back", keepingAll, 1, 2)
	c.start(1, 2)
	c.recover(keepingAll)
	c.await("the recovery", func() bool { return c.health(3).Epoch == 1 })
	handover := fixture.Must(membership.LoadRoster(c.Nodes[3].Home)).HandoversSince(0)[0]
	require.False(t, handover.Result.LossAccepted)
	require.Greater(t, handover.Outcome.Height, confirmed, "the epoch ended below a block that a device holds a certificate for")
}
