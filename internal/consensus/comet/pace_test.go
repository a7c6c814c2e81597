package comet

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/consensus/signer"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/tempo"
)

var proposalPatience, votePatience, lateAfter = tempo.Least.Proposal, tempo.Least.Vote, tempo.Least.Late

func TestOnlySilentProposersAreSkippedAndNeverMoreThanF(t *testing.T) {
	ring := []peer.ID{{0}, {1}, {2}, {3}, {4}, {5}, {6}}
	passed := func(p *pacer, rounds ...int32) (ids []byte) {
		for _, round := range rounds {
			if p.expect(8, round); p.timing.TimeoutPropose == 0 {
				ids = append(ids, p.proposer(8, round)[0])
			}
		}
		return ids
	}
	firstLap := []int32{0, 1, 2, 3, 4, 5, 6}

	p := newPacer(ring, 1, ring[0], time.Second)
	for _, id := range ring[1:6] {
		p.heard(id, 6)
	}
	p.decided(6, 0)
	time.Sleep(2 * lateAfter)
	p.heard(ring[6], 6)
	if got := passed(p, firstLap...); !slices.Equal(got, []byte{6}) {
		t.Errorf("with one node late, %v are skipped", got)
	}

	p.decided(7, 0)
	time.Sleep(2 * lateAfter)
	if got := passed(p, firstLap...); len(got) != 2 || !slices.Contains(got, 6) {
		t.Errorf("with all silent, %v are skipped", got)
	}
	if got := passed(p, 7, 8, 9, 10, 11, 12, 13); got != nil {
		t.Errorf("in the second lap, %v are skipped", got)
	}
}

func TestTimeoutsStayGrownOnlyWhileTheyAreNeeded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, height := newPacer(make([]peer.ID, 7), 1, peer.ID{}, time.Second), int64(0)
		decide := func(round int32, trip time.Duration) time.Duration {
			height++
			p.voted(signer.Ballot{At: signer.Position{Height: height, Round: round, Step: signer.Prevote}})
			time.Sleep(2 * trip)
			p.decided(height, round)
			return p.timing.TimeoutPropose
		}
		lap := func(rounds ...int32) (timeout time.Duration) {
			for _, round := range rounds {
				timeout = decide(round, 40*time.Millisecond)
			}
			return timeout
		}
		for range 20 {
			require.Equal(t, proposalPatience, lap(6, 6, 0, 0, 0, 0, 0), "what liars waste shows nothing about the network")
			require.False(t, p.stuck(4))
		}
		for range 4 {
			lap(2, 1, 0, 3, 2, 1, 0) // Only the liars' blocks are decided, and those quickly.
		}
		require.Greater(t, p.timing.TimeoutPropose, 2*time.Second)
		require.True(t, p.stuck(1), "voters must stop asking for fairness")
		lap(make([]int32, maxBackoff)...)
		decide(8, time.Second)
		for range 20 {
			require.Greater(t, decide(0, time.Second), 2*time.Second)
		}
		p.voted(signer.Ballot{At: signer.Position{Height: height + 1, Step: signer.Precommit}})
		require.Equal(t, votePatience, p.timing.TimeoutPrecommit, "all nodes must end a round together")
		for range maxBackoff {
			decide(0, 40*time.Millisecond)
		}
		require.Equal(t, proposalPatience, p.timing.TimeoutPropose)
		require.Greater(t, p.extra(1000), p.extra(999), "they grow without end")
	})
}

func TestTimeoutsStartAsLongAsTheFirstCallsShowThemToBeNeeded(t *testing.T) {
	first := func(roundTrip time.Duration) time.Duration {
		p := newPacer(make([]peer.ID, 7), 1, peer.ID{}, time.Second)
		p.fitTo(3 * roundTrip)
		return p.timing.TimeoutPropose
	}
	require.Equal(t, proposalPatience, first(160*time.Millisecond))
	require.Greater(t, first(2400*time.Millisecond), 2400*time.Millisecond)
	require.Equal(t, proposalPatience+growth(maxBackoff), first(time.Hour))
}

func TestAProposerThatWasCaughtLyingIsSkipped(t *testing.T) {
	ring := []peer.ID{{0}, {1}, {2}, {3}}
	p := newPacer(ring, 1, ring[0], time.Second)
	p.caught = func(id peer.ID) bool { return id == ring[2] }
	for round := range int32(8) {
		p.expect(1, round)
		require.Equal(t, round == 2, p.skipping, "round %d", round)
	}
}

func TestALiarIsPassedOverAtOnceAndBeforeANodeThatMissedOneTurn(t *testing.T) {
	ring := []peer.ID{{0}, {1}, {2}, {3}}
	p := newPacer(ring, 1, ring[0], time.Second)
	p.caught = func(id peer.ID) bool { return id == ring[2] }
	p.skip(ring[1])
	require.Equal(t, ring[2:3], p.laggards())
	require.True(t, p.isAbsent(ring[2]))
	require.False(t, p.isAbsent(ring[1]))
}

func TestAProposerThatIsAlwaysJustInTimeIsSkippedForLongerAndLonger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ring := []peer.ID{{0}, {1}, {2}, {3}}
		p, height := newPacer(ring, 1, ring[0], time.Second), int64(0)
		// waited plays some laps, and adds up the waits for the last node's proposals.
		waited := func(laps int, takes func(lap int) time.Duration) (total time.Duration) {
			for lap := range laps {
				height += int64(len(ring))
				if p.expect(height, 0); !p.skipping {
					p.awaitProposal(turn{height, 0})
					time.Sleep(takes(lap))
					p.proposed(turn{height, 0})
					total += takes(lap)
				}
				time.Sleep(200 * time.Millisecond)
			}
			return total
		}
		late := proposalPatience - time.Millisecond
		seldom := func(lap int) time.Duration { return late * time.Duration(1-min(lap%10, 1)) }
		require.Equal(t, 10*late, waited(100, seldom), "a node that is late now and then keeps its turns")
		require.LessOrEqual(t, waited(1500, func(int) time.Duration { return late }), 7*late)
		time.Sleep(tempo.Least.Skip << mostStrikes)
		require.Equal(t, 100*time.Millisecond, waited(100, func(int) time.Duration { return time.Millisecond }))
	})
}

func TestAProposerWhoseLinkHasEndedIsSkippedUntilItVotes(t *testing.T) {
	ring := []peer.ID{{0}, {1}, {2}, {3}}
	p := newPacer(ring, 1, ring[0], time.Second)
	p.lost(ring[2])
	require.Equal(t, ring[2:3], p.laggards())
	p.heard(ring[2], 1)
	require.Empty(t, p.laggards())
}
