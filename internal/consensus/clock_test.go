package consensus

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/peer"
)

const year = 365 * 24 * time.Hour

// startWithClocks starts a committee, and returns a way to set the first so many clocks wrong and the rest right.
func startWithClocks(t *testing.T, wrong int, by time.Duration) (c *committee, set func(wrong int, by time.Duration)) {
	c = newCommittee(t, 7)
	offsets := make([]atomic.Int64, len(c.nodes))
	set = func(wrong int, by time.Duration) {
		for i := range offsets {
			if i == wrong {
				by = 0
			}
			offsets[i].Store(int64(by))
		}
	}
	for i, n := range c.nodes {
		n.config.Parts.Clock = func() time.Time { return time.Now().Add(time.Duration(offsets[i].Load())) }
	}
	set(wrong, by)
	start(c.nodes...)
	return c, set
}

// lead orders a few blocks, and returns how far the last one's time is ahead of the true time.
func lead(nodes ...*node) time.Duration {
	orderMany(3, nodes...)
	return time.Until(order(nodes...).Time)
}

func TestAMinorityOfWrongClocksIsWarnedAndMovesNoBlock(t *testing.T) {
	c, set := startWithClocks(t, 3, year)
	for _, by := range []time.Duration{year, -year, year} {
		set(3, by)
		require.Less(t, lead(c.nodes...).Abs(), time.Hour)
		c.await("just the wrong clocks are known to be", func() bool {
			order(c.nodes...)
			for i, n := range c.nodes {
				if skew := n.engine.Status().Skew.Round(year); i < 3 && skew != by || i >= 3 && skew != 0 {
					return false
				}
			}
			return true
		})
	}
	set(4, year)
	stop(c.nodes[5:]...) // so that four of each block's five votes have a wrong clock behind them
	require.Less(t, lead(c.nodes[:5]...).Abs(), time.Hour)
}

func TestTimeThatHasJumpedAheadRunsOnAfterTheClocksArePutRight(t *testing.T) {
	c, set := startWithClocks(t, 7, year)
	require.Equal(t, year, lead(c.nodes...).Round(year))
	set(0, 0)
	for range 2 {
		require.Equal(t, year, lead(c.nodes...).Round(year))
		before := order(c.nodes...).Time
		time.Sleep(time.Second)
		orderMany(2, c.nodes...)
		require.Greater(t, order(c.nodes...).Time.Sub(before), 900*time.Millisecond)
		stop(c.nodes...)
		start(c.nodes...)
	}
}

func TestTimeThatIsFarBehindHoldsUpNoCommandAndThenCatchesUp(t *testing.T) {
	c := newCommittee(t, 4)
	c.chain.Start = time.Now().Add(-year)
	var slow atomic.Bool
	slow.Store(true)
	for _, n := range c.nodes[:2] {
		n.config.Parts.Clock = func() time.Time {
			if slow.Load() {
				return time.Now().Add(-year)
			}
			return time.Now()
		}
		n.config.Parts.Propose = func([][]byte) ([][]byte, bool) { return nil, true } // so the others must
	}
	start(c.nodes...)
	require.Equal(t, -year, lead(c.nodes...).Round(year))
	slow.Store(false)
	require.Less(t, lead(c.nodes...).Abs(), time.Hour)
}

// A node that restarts repeats its last vote, with the time that the vote had before.
func TestAPowerCutInMidRoundHasNoCommandJudgedByTheTimeBeforeIt(t *testing.T) {
	const outage = 72 * time.Hour
	c, set := startWithClocks(t, 0, 0)
	for cuts := range time.Duration(3) {
		orderMany(2, c.nodes...)
		for _, n := range c.nodes {
			n.setIntercept(dropVotes)
		}
		must(t, c.nodes[0].engine.Submit([]byte("in flight")))
		c.await("all have prevoted in vain", func() bool {
			return !slices.ContainsFunc(c.nodes, func(n *node) bool { return !n.votedAt(n.engine.Status().Height + 1) })
		})
		stop(c.nodes...)
		for _, n := range c.nodes {
			n.setIntercept(nil)
		}
		set(7, (cuts+1)*outage)
		start(c.nodes...)
		require.Equal(t, (cuts+1)*outage, time.Until(order(c.nodes...).Time).Round(time.Hour))
	}
}

// The liar says that no time has passed. Until the fourth node is back, nothing shows whose clocks are wrong.
func TestALiarCannotHaveCommandsJudgedByAnOldTimeWhileANodeIsAway(t *testing.T) {
	const outage = 72 * time.Hour
	c := newCommittee(t, 4)
	c.chain.Start = time.Now().Add(-outage)
	honest, liar, away := c.nodes[0], c.nodes[2], c.nodes[3]
	liar.config.Parts.Clock = func() time.Time { return time.Now().Add(-outage) }
	start(c.nodes[:3]...)
	must(t, honest.engine.Submit([]byte("early")))
	c.await("each node has had turns to propose", func() bool { return honest.height() > 8 || c.blockOf("early").Height > 0 })
	start(away)
	c.await("the command is ordered", func() bool { return c.blockOf("early").Height > 0 })
	require.Less(t, time.Since(c.blockOf("early").Time), time.Hour)
}

// blockOf returns the block that has a command, or none.
func (c *committee) blockOf(command string) Block {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.blocks[c.ordered[command]]
}

func dropVotes(_ peer.ID, topic peer.Topic, message []byte) ([]byte, time.Duration) {
	if len(votesIn(topic, message)) > 0 {
		return nil, 0
	}
	return message, 0
}
