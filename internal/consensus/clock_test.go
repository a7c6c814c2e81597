package consensus_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/testkit/committee"
	"ferrowmere.coop/tallyline/internal/testkit/knownbug"
)

const year = 365 * 24 * time.Hour

// startWithClocks starts a committee, and returns a way to set the first so many clocks wrong and the rest right.
func startWithClocks(t *testing.T, wrong int, by time.Duration) (c *committee.Committee, set func(wrong int, by time.Duration)) {
	c = committee.New(t, 7)
	offsets := make([]atomic.Int64, len(c.Nodes))
	set = func(wrong int, by time.Duration) {
		for i := range offsets {
			if i == wrong {
				by = 0
			}
			offsets[i].Store(int64(by))
		}
	}
	for i, n := range c.Nodes {
		n.Config.Parts.Clock = func() time.Time { return time.Now().Add(time.Duration(offsets[i].Load())) }
	}
	set(wrong, by)
	committee.Start(c.Nodes...)
	return c, set
}

// lead sequences a few blocks, and returns how far the last one's time is ahead of the true time.
func lead(nodes ...*committee.Node) time.Duration {
	committee.SequenceMany(3, nodes...)
	return time.Until(committee.Sequence(nodes...).Time)
}

func TestAMinorityOfWrongClocksIsWarnedAndMovesNoBlock(t *testing.T) {
	c, set := startWithClocks(t, 3, year)
	for _, by := range []time.Duration{year, -year, year} {
		set(3, by)
		require.Less(t, lead(c.Nodes...).Abs(), time.Hour)
		c.Await("just the wrong clocks are known to be", func() bool {
			committee.Sequence(c.Nodes...)
			for i, n := range c.Nodes {
				if skew := n.Engine.Status().Skew.Round(year); i < 3 && skew != by || i >= 3 && skew != 0 {
					return false
				}
			}
			return true
		})
	}
	set(4, year)
	committee.Stop(c.Nodes[5:]...) // so that four of each block's five votes have a wrong clock behind them
	require.Less(t, lead(c.Nodes[:5]...).Abs(), time.Hour)
}

func TestTimeThatHasJumpedAheadRunsOnAfterTheClocksArePutRight(t *testing.T) {
	c, set := startWithClocks(t, 7, year)
	require.Equal(t, year, lead(c.Nodes...).Round(year))
	set(0, 0)
	for range 2 {
		require.Equal(t, year, lead(c.Nodes...).Round(year))
		before := committee.Sequence(c.Nodes...).Time
		time.Sleep(time.Second)
		committee.SequenceMany(2, c.Nodes...)
		require.Greater(t, committee.Sequence(c.Nodes...).Time.Sub(before), 900*time.Millisecond)
		committee.Stop(c.Nodes...)
		committee.Start(c.Nodes...)
	}
}

// Nodes that stay up count an outage as the ledger's time, and nodes that restart cannot. Here those are the median.
func TestLong_ALedgerThatIsAheadGoesOnAfterAnOutageThatOnlySomeNodesSaw(t *testing.T) {
	c := committee.New(t, 7)
	c.Chain.Start = time.Now().Add(time.Hour)
	committee.Start(c.Nodes...)
	committee.SequenceMany(3, c.Nodes...)
	committee.Stop(c.Nodes[2:]...)
	time.Sleep(70 * time.Second) // more than a voter ever lets a block's time be old
	committee.Start(c.Nodes[2:5]...)
	require.Equal(t, time.Hour, lead(c.Nodes[:5]...).Round(time.Hour))
}

func TestTimeThatIsFarBehindHoldsUpNoCommandAndThenCatchesUp(t *testing.T) {
	c := committee.New(t, 4)
	c.Chain.Start = time.Now().Add(-year)
	var slow atomic.Bool
	slow.Store(true)
	for _, n := range c.Nodes[:2] {
		n.Config.Parts.Clock = func() time.Time {
			if slow.Load() {
				return time.Now().Add(-year)
			}
			return time.Now()
		}
		n.Config.Parts.Propose = func([][]byte) ([][]byte, bool) { return nil, true } // so the others must
	}
	committee.Start(c.Nodes...)
	require.Equal(t, -year, lead(c.Nodes...).Round(year))
	slow.Store(false)
	require.Less(t, lead(c.Nodes...).Abs(), time.Hour)
}

// A node that restarts repeats its last vote, with the time that the vote had before.
func TestAPowerCutInMidRoundHasNoCommandJudgedByTheTimeBeforeIt(t *testing.T) {
	const outage = 72 * time.Hour
	c, set := startWithClocks(t, 0, 0)
	for cuts := range time.Duration(3) {
		committee.SequenceMany(2, c.Nodes...)
		for _, n := range c.Nodes {
			n.SetIntercept(dropVotes)
		}
		require.NoError(t, c.Nodes[0].Engine.Submit([]byte("in flight")))
		c.Await("all have prevoted in vain", func() bool {
			return !slices.ContainsFunc(c.Nodes, func(n *committee.Node) bool { return !n.VotedAt(n.Engine.Status().Height + 1) })
		})
		committee.Stop(c.Nodes...)
		for _, n := range c.Nodes {
			n.SetIntercept(nil)
		}
		set(7, (cuts+1)*outage)
		committee.Start(c.Nodes...)
		require.Equal(t, (cuts+1)*outage, time.Until(committee.Sequence(c.Nodes...).Time).Round(time.Hour))
	}
}

// The liar says that no time has passed. Until the fourth node is back, nothing shows whose clocks are wrong.
func TestALiarCannotHaveCommandsJudgedByAnOldTimeWhileANodeIsAway(t *testing.T) {
	const outage = 72 * time.Hour
	c := committee.New(t, 4)
	c.Chain.Start = time.Now().Add(-outage)
	honest, liar, away := c.Nodes[0], c.Nodes[2], c.Nodes[3]
	liar.Config.Parts.Clock = func() time.Time { return time.Now().Add(-outage) }
	committee.Start(c.Nodes[:3]...)
	require.NoError(t, honest.Engine.Submit([]byte("early")))
	c.Await("each node has had turns to propose", func() bool { return honest.Height() > 8 || c.BlockOf("early").Height > 0 })
	committee.Start(away)
	c.Await("the command is sequenced", func() bool { return c.BlockOf("early").Height > 0 })
	require.Less(t, time.Since(c.BlockOf("early").Time), time.Hour)
}

func TestALyingProposerCannotHaveACommandJudgedByATimeJustOverAMinuteOld(t *testing.T) {
	c := committee.New(t, 4)
	c.Chain.Start = time.Now().Add(-time.Minute - time.Second)
	var lied atomic.Bool
	for _, n := range c.Nodes {
		n.Config.Heartbeat = 30 * time.Second // as in a real committee
		n.Config.Parts.Propose = func([][]byte) ([][]byte, bool) {
			return [][]byte{[]byte("smuggled")}, !lied.Swap(true) // Whoever proposes first is the liar.
		}
	}
	committee.Start(c.Nodes...)
	committee.Sequence(c.Nodes...)
	require.True(t, lied.Load())
	require.Zero(t, c.BlockOf("smuggled").Height, "a command was judged by a time over a minute old")
}

func dropVotes(_ peer.ID, topic peer.Topic, message []byte) ([]byte, time.Duration) {
	if len(committee.VotesIn(topic, message)) > 0 {
		return nil, 0
	}
	return message, 0
}

// While a machine is suspended, its wall clock goes on and its monotonic clock does not. What it last heard of its peers'
// clocks is then old, and must not make a block from before the pause count as fresh.
func TestNoCommandIsJudgedByTheTimeBeforeAllMachinesWereSuspended(t *testing.T) {
	const suspended = 72 * time.Hour
	c, set := startWithClocks(t, 0, 0)
	committee.SequenceMany(3, c.Nodes...)
	time.Sleep(time.Second)
	set(7, suspended)
	require.Equal(t, suspended, time.Until(committee.Sequence(c.Nodes...).Time).Round(time.Hour))
}

// Five honest nodes come back from an outage, and one has a clock that is ten minutes slow.
func sequenceWithOneSlowClock(t *testing.T, outage time.Duration) {
	c := committee.New(t, 7)
	c.Chain.Start = time.Now().Add(-outage)
	c.Nodes[0].Config.Parts.Clock = func() time.Time { return time.Now().Add(-10 * time.Minute) }
	committee.Start(c.Nodes[:5]...)
	require.NoError(t, c.Nodes[1].Engine.Submit([]byte("waiting")))
	began := time.Now()
	for height := range uint64(5*7 + 1) { // until each node has had five turns
		c.Await("the command is sequenced, or another block is", func() bool { return c.BlockOf("waiting").Height > 0 || c.Nodes[1].Height() > height })
	}
	if block := c.BlockOf("waiting"); block.Height == 0 {
		t.Errorf("%d blocks were decided, all empty", c.Nodes[1].Height())
	} else {
		t.Logf("the command took %v", time.Since(began))
		require.Less(t, time.Since(began), committee.Patience)
		require.Less(t, time.Since(block.Time).Abs(), 2*time.Minute)
	}
}

func TestLong_OneSlowClockAmongFiveNodesHoldsUpNoCommand(t *testing.T) {
	sequenceWithOneSlowClock(t, 5*time.Minute)
}

func TestLong_OneSlowClockThatIsNotBehindTheLedgerHoldsUpNoCommand(t *testing.T) {
	if knownbug.Shown(t, 141, "blocks were decided, all empty") {
		return
	}
	sequenceWithOneSlowClock(t, 30*time.Minute)
}

// To the nodes this is the test above, but here the one clock is right.
func TestFourFastClocksAmongFiveNodesMoveNoBlock(t *testing.T) {
	c := committee.New(t, 7)
	c.Chain.Start = time.Now().Add(-20 * time.Minute)
	for _, n := range c.Nodes[1:5] {
		n.Config.Parts.Clock = func() time.Time { return time.Now().Add(year) }
	}
	committee.Start(c.Nodes[:5]...)
	committee.AwaitHeight(2*7+1, c.Nodes[0])
	c.Mu.Lock()
	defer c.Mu.Unlock()
	require.Less(t, time.Until(c.Blocks[2*7].Time), time.Minute)
}
