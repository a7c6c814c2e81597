package node_test

import (
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/app/local"
	"ferrowmere.coop/tallyline/internal/api"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func (c *committee) isReady(i int) bool {
	response, err := http.Get(c.Nodes[i].AdminURL() + "/readyz")
	if err != nil {
		return false
	}
	response.Body.Close()
	return response.StatusCode == http.StatusOK
}

func TestLong_WipingNodesInPairsAsSoonAsTheyAreReadyStopsNothing(t *testing.T) {
	c := startCommittee(t, 7, nil)
	wipeAll := func() {
		for first := 0; first < len(c.Nodes); first += 2 {
			pair := []int{first, (first + 1) % len(c.Nodes)}
			for _, i := range pair {
				require.NoError(t, c.Nodes[i].Wipe())
			}
			for _, i := range pair {
				require.NoError(t, c.Nodes[i].Start())
			}
			c.await("the pair to be ready", func() bool { return c.isReady(pair[0]) && c.isReady(pair[1]) })
		}
	}
	wipeAll() // An idle committee takes longest to decide the heights that a node sits out.
	c.trade()
	wipeAll()
	c.awaitSyncs(50)
	c.judge()
}

func TestLong_ALostQuorumIsReportedAndLoggedAlsoAfterARestart(t *testing.T) {
	c := startCommittee(t, 4, nil)
	c.Nodes[2].Kill()
	c.Nodes[3].Pause()
	c.await("the log to say so", func() bool { return c.logged(0, "lost the quorum") })
	require.False(t, c.isReady(0))

	c.Nodes[1].Stop()
	require.NoError(t, c.Nodes[1].Start())
	c.await("the restarted node to say so", func() bool { return c.health(1).State == api.NoQuorum })
	names := c.Roster.Charter.Nodes
	c.await("it to name the missing", func() bool {
		return strings.Join(c.health(1).Unreachable, " ") == names[2].Name+" "+names[3].Name
	})

	c.Nodes[3].Resume()
	c.await("the log to say so", func() bool { return c.logged(0, "regained the quorum") })
}

// The nodes reach each other, but wait for the blocks of an earlier epoch, which none of them has (bug 2483).
func TestLong_NodesThatCanNeverTakePartReportALostQuorum(t *testing.T) {
	c := startCommitteeOf(t, local.Spec{Nodes: 4, Amend: func(h *protocol.Charter) { h.GrantLifetime = protocol.PeriodOf(time.Minute) }}, nil) // for a short heartbeat
	c.recover(keepingAll)
	c.awaitEpoch(1, 0, 1, 2, 3)
	handovers := fixture.Must(os.ReadFile(c.Nodes[0].HandoversFile()))
	c.rebuild(0, 1, 2, 3)
	for _, n := range c.Nodes { // as when a mirror tells them
		require.NoError(t, os.MkdirAll(n.DataDir(), 0o700))
		require.NoError(t, os.WriteFile(n.HandoversFile(), handovers, 0o600))
	}
	c.start(0, 1, 2, 3)
	for i := range c.Nodes {
		c.await("a node to raise the alarm", func() bool {
			return c.metric(i, "tallyline_quorum_lost") == 1 && len(c.health(i).Unreachable) == 0
		})
		require.False(t, c.logged(i, "taking part"))
	}
}

func TestLong_AResumedNodeIsNotReadyUntilItHasCaughtUp(t *testing.T) {
	c := startCommittee(t, 4, nil)
	c.trade()
	for range 3 {
		c.Nodes[3].Pause()
		time.Sleep(2 * time.Second) // too short for its links to end
		c.awaitSyncs(50)
		missed := c.health(0).Certified
		time.AfterFunc(50*time.Millisecond, func() { c.Nodes[3].Resume() }) // so that the first question is waiting for it
		var health api.Health
		c.await("it to be ready", func() bool { health = c.health(3); return health.State == api.Ready })
		require.GreaterOrEqual(t, health.Certified, missed)
	}
	c.judge()
}

// awaitUnconfirmed waits until nodes say that syncs are not confirmed, and checks that blocks are certified all the same.
func (c *committee) awaitUnconfirmed(nodes ...int) {
	for _, i := range nodes {
		c.await("a node to say that nothing is confirmed", func() bool { h := c.health(i); return h.Unconfirmed && h.State == api.NoQuorum })
	}
	height := c.health(0).Certified
	c.await("another block", func() bool { return c.health(0).Certified > height })
	for _, i := range nodes {
		require.False(c.t, c.isReady(i))
	}
}

func TestLong_NodesWhoseDisksAreTooSlowForASyncAreNotReady(t *testing.T) {
	c := startCommittee(t, 4, map[int]string{2: "saves slowly on cue", 3: "saves slowly on cue"})
	c.trade()
	c.cue(2, "slow")
	c.cue(3, "slow")
	c.awaitUnconfirmed(0, 1, 2, 3)
	c.cue(2, "")
	c.cue(3, "")
	c.await("all to be ready", func() bool { return c.isReady(0) && c.isReady(1) && c.isReady(2) && c.isReady(3) })
	c.judge()
}

// Node 2's clock is the slow one, and it is not behind the ledger.
func TestLong_NoNodeIsReadyWhileASlowClockKeepsCommandsOut(t *testing.T) {
	c := startCommittee(t, 4, nil)
	c.Stop()
	for i := range 2 {
		c.Nodes[i].Env = []string{quirkVariable + "=70 s fast"}
	}
	c.start(0, 1, 2)
	c.await("a trial to fail", func() bool {
		require.False(t, c.isReady(0) || c.isReady(1) || c.isReady(2))
		return c.health(0).Unconfirmed
	})
	c.awaitUnconfirmed(0, 1, 2)
	c.Nodes[3].Env = c.Nodes[0].Env
	c.revive(3)
	c.await("the others to be ready", func() bool { return c.isReady(0) && c.isReady(1) })
}

func TestANodeWhoseClockIsOffSaysSoAndOnlyThatNode(t *testing.T) {
	c := startCommittee(t, 4, map[int]string{1: "an hour fast"})
	c.trade()
	c.await("the log to say so", func() bool { return c.logged(1, "clock is off") })
	require.InDelta(t, 3600, c.metric(1, "tallyline_clock_skew_seconds"), 600)
	c.await("the others to be content", func() bool { return !c.health(0).ClockIsOff() })
	c.judge()
}

func TestALiarIsNamedWithoutFillingTheLog(t *testing.T) {
	c := startCommittee(t, 4, map[int]string{3: "garbled votes"})
	c.trade()
	c.await("many lies", func() bool { return c.metric(0, `tallyline_lies_total{kind="vote"}`) > 20 })
	liar := c.Roster.Charter.Nodes[3].Name
	require.Equal(t, []string{liar}, c.health(0).Liars)
	require.Equal(t, 1, c.metric(0, `tallyline_peer_lying{peer="`+liar+`"}`))
	require.InDelta(t, 2, strings.Count(c.log(0), "peer="+liar+" kind=vote"), 1) // one a minute
}

// The node lacks its last handover and its peers are down, so it stays in the middle of replaying its own archive.
func TestLong_ANodeThatReplaysItsArchiveShowsItsHeightAndDoesNotDespair(t *testing.T) {
	c := startCommittee(t, 4, nil)
	m := c.enrol()
	c.recover(keepingAll)
	c.awaitEpoch(1, 0, 1, 2, 3)
	handovers := fixture.Must(os.ReadFile(c.Nodes[0].HandoversFile()))
	c.recover(keepingAll)
	c.awaitEpoch(2, 0, 1, 2, 3)
	require.NoError(t, m.sync(c.ctx))
	c.await("a block of the last epoch", func() bool { return c.health(0).Certified >= m.device.Certificate().Outcome.Height })
	c.Stop()
	require.NoError(t, os.WriteFile(c.Nodes[0].HandoversFile(), handovers, 0o600))
	require.NoError(t, os.Remove(c.Nodes[0].LogFile()))

	c.start(0)
	c.await("the replay to wait", func() bool { return c.logged(0, "waiting to replay blocks") })
	assert.False(t, comesTrueWithin(13*time.Second, func() bool { return c.logged(0, "the ledger cannot go on") }), "it has all the blocks")
	c.await("its height", func() bool { return c.health(0).Applied > 0 })
	require.False(t, c.logged(0, "replayed the archive"))
}
