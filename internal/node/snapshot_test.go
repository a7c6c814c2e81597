package node_test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/api"
	"ferrowmere.coop/tallyline/internal/node"
	"ferrowmere.coop/tallyline/internal/node/catchup"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/internal/store"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

const (
	eager = "takes snapshots eagerly"
	// withoutHistory is eager, and asks for no history until it is given a cue.
	withoutHistory = "fetches history on cue"
)

func takeSnapshots(config *node.Config, quirk string) {
	config.Parts.EagerSnapshots = true
	config.Parts.Intercept = func(to peer.ID, topic peer.Topic, message []byte) ([]byte, time.Duration) {
		switch isQuestion := len(message) == 16; {
		case !isQuestion || quirk != withoutHistory:
		case topic == catchup.TopicHistory && slices.Contains([]string{"", recentOnly}, cue(config.Home.Dir)):
			return make([]byte, 16), 0
		case topic == catchup.TopicExcerptDigest && cue(config.Home.Dir) == "":
			return askForNoExcerpt(to, topic, message)
		}
		return message, 0
	}
}

// startEagerly starts a committee whose nodes offer snapshots, and trades until they have some.
func startEagerly(t *testing.T, nodes int) *committee {
	quirks := map[int]string{}
	for i := range nodes {
		quirks[i] = eager
	}
	c := startCommittee(t, nodes, quirks)
	c.trade()
	c.awaitHeight("more blocks than a node just fetches", 2*catchup.NewsEvery+1, func() uint64 { return c.health(0).Certified })
	for i := range nodes {
		c.awaitCheckpoint(i)
	}
	return c
}

// empty wipes a node, and starts it so that it fetches no history until it is given a cue.
func (c *committee) empty(i int) {
	require.NoError(c.t, c.Nodes[i].Wipe())
	c.Nodes[i].Env = []string{quirkVariable + "=" + withoutHistory}
	c.start(i)
}

// votes waits until a node is ready, and reports whether it then lacks history.
func (c *committee) votes(i int) (lacksHistory bool) {
	c.t.Helper()
	c.await("a node to vote", func() bool { return c.health(i).State == api.Ready })
	return c.health(i).Lacking > 0
}

func (c *committee) becomeWhole(nodes ...int) {
	for _, i := range nodes {
		c.cue(i, "now")
		c.awaitReady(i)
		require.True(c.t, c.health(i).IsWhole())
	}
}

func (c *committee) auditStopped(i int) {
	c.Nodes[i].Stop()
	roster := c.client.Roster()
	fixture.Must(store.Audit(c.ctx, disk.OS, c.Nodes[i].StoreDir(), roster, roster.BlockVerifier, store.Scope{}))
}

func TestLong_AnEmptiedNodeVotesFromASnapshotAndAnswersForHistoryOnlyOnceItHasIt(t *testing.T) {
	c := startEagerly(t, 4)
	c.handOver(append(slices.Clone(c.Roster.Charter.Nodes[:3]), c.newcomer(eager)))
	c.becomeWhole(4)
	c.awaitSyncs(2 * checkpointWork)
	c.empty(0)
	require.True(t, c.votes(0))
	c.dependOn(1)
	read := func(kind protocol.QueryKind) error {
		q := protocol.Query{Kind: kind, Account: c.members[0].Account, Height: c.health(0).Certified}
		_, err := c.transport.Read(c.ctx, c.Roster.Charter.Nodes[0], c.query(0, c.Steward, q))
		return err
	}
	fixture.WantCode(t, read(protocol.QueryStatement), protocol.Unavailable)
	require.False(t, c.isReady(0), "a script would take the next node down")

	// With its checkpoints gone, it has no way across the gap but another snapshot.
	c.revive(1)
	c.Nodes[0].Kill()
	require.NoError(t, os.RemoveAll(filepath.Join(c.Nodes[0].StoreDir(), "checkpoints")))
	c.start(0)
	require.True(t, c.votes(0))
	c.becomeWhole(0)
	c.dependOn(2)
	c.judge()
	c.auditStopped(0)
}

func TestLong_ANodeThatIsFarBehindKeepsItsBlocksAndItsIndexAcrossASnapshot(t *testing.T) {
	c := startEagerly(t, 4)
	c.Nodes[0].Kill()
	certified := func() uint64 { return c.health(1).Certified }
	c.awaitHeight("a certificate to be kept in between", certified()+300, certified)
	c.padArchive(80) // more than one span
	c.awaitSyncs(2 * checkpointWork)
	c.Nodes[0].Env = []string{quirkVariable + "=" + withoutHistory}
	c.start(0)
	require.True(t, c.votes(0))
	require.NotZero(t, c.health(0).Indexed)
	c.becomeWhole(0)
	c.await("the index", func() bool { return c.logged(0, "indexed the archive") })
	require.NotContains(t, c.log(0), " from=0 ")
	c.dependOn(1)
	c.judge()
	c.auditStopped(0)
}

func TestLong_NeitherOperatorsNorStewardsCanLeaveTooFewWholeArchives(t *testing.T) {
	c := startEagerly(t, 4)
	for i, skips := range []bool{true, true, false} {
		c.empty(i)
		require.Equal(t, skips, c.votes(i), "node %d", i)
	}
	nodes := append(slices.Clone(c.Roster.Charter.Nodes[:3]), c.newcomer(eager))
	c.await("a refusal", func() bool {
		ctx, cancel := context.WithTimeout(c.ctx, 10*time.Second) // A steward's tool waits for nodes that are catching up.
		defer cancel()
		_, err := c.client.SubmitOrder(ctx, c.change(nodes), c.Steward)
		require.Error(t, err)
		return strings.Count(err.Error(), "fetching its history") >= 2
	})
	c.becomeWhole(0)
	c.handOver(nodes)
	c.becomeWhole(1, 4)
	c.judge()
}

func TestLong_ACommitteeRecoversWithNodesThatLackHistory(t *testing.T) {
	c := startEagerly(t, 4)
	c.Kill()
	c.start(2, 3)
	c.empty(0)
	c.empty(1)
	c.await("their snapshots", func() bool { return min(c.health(0).Lacking, c.health(1).Lacking) > 0 })
	c.recover(acceptingLoss)
	require.True(t, c.votes(0) && c.votes(1))
	c.freeze(0, 1, 2, 3)
	c.cannotDraft("intact", keepingAll)
	c.cue(0, "now")
	c.await("a frozen node's history", func() bool { return c.health(0).IsWhole() })
	c.recover(keepingAll)
	c.becomeWhole(0, 1)
	c.dependOn(3)
	c.judge()
	c.auditStopped(0)
}
