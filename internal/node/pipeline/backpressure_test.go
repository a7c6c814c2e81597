package pipeline

import (
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/tempo"
	"ferrowmere.coop/tallyline/protocol"
)

var submitTimeout, maxLead, leadPatience = tempo.Least.Submit, tempo.Least.Lead, tempo.Least.LeadPatience

func TestABlockThatWasHeldWaitsForCertificatesToReachIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const height = 100 + maxAhead + 1
		require.True(t, (&backpressure{height: height}).isOver(101), "within the bound nothing waits")

		h := &backpressure{height: height}
		for certified := uint64(100); certified < height-1; certified++ {
			require.False(t, h.isOver(certified), "a slow node is still catching up at %d", certified)
			time.Sleep(submitTimeout / 2)
		}
		require.True(t, h.isOver(height-1))

		h = &backpressure{height: height}
		require.False(t, h.isOver(100))
		time.Sleep(time.Hour)
		require.False(t, h.isOver(100), "no wait lifts the bound")
		require.False(t, h.isOver(101))
		time.Sleep(submitTimeout)
		require.True(t, h.isOver(101), "peers that have restarted may never show the rest")
	})
}

func TestALateCertificateHoldsTheNextBlockButNeverForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var l lead
		require.True(t, l.allows(1, 0))
		time.Sleep(maxLead)
		require.True(t, l.allows(9, 0), "nothing is late yet")
		time.Sleep(time.Millisecond)
		for certified := range uint64(9) {
			require.False(t, l.allows(10, certified), "a slow node is still catching up at %d", certified)
			time.Sleep(time.Second)
		}
		require.True(t, l.allows(10, 9))

		time.Sleep(leadPatience)
		require.False(t, l.allows(40, 9))
		time.Sleep(time.Millisecond)
		require.True(t, l.allows(40, 9), "peers that have restarted may never show the rest")

		for certified := range uint64(submitTimeout / time.Second) {
			time.Sleep(time.Second + time.Millisecond)
			require.Equal(t, certified == 14, l.allows(70, 10+certified), "liars cannot draw the wait out with a trickle")
		}
	})
}

// A block is ready every 20 ms, and the node whose vote is needed takes 60 ms for each.
func TestQuickBlocksDoNotLeaveASlowerNodeFarBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var l lead
		height, certified := uint64(101), uint64(100)
		for tick := range 3000 {
			if time.Sleep(20 * time.Millisecond); tick%3 == 0 {
				certified = min(certified+1, height-1)
			}
			if l.allows(height, certified) {
				height++
			}
			require.LessOrEqual(t, height-1-certified, uint64(2*lateAfter+2))
		}
		require.Greater(t, certified, uint64(1000), "the slower node was kept waiting")
	})
}

func TestNoBatchHasMuchMoreThanOneCoresShareOfABlock(t *testing.T) {
	const costly = 32 << 10
	commands := append(slices.Repeat([][]byte{make([]byte, costly)}, 248), make([][]byte, 2048)...)
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(8))
	sizes := inBatches(commands, func(batch [][]byte) []int {
		return slices.Repeat([]int{len(slices.Concat(batch...))}, len(batch))
	})
	require.LessOrEqual(t, slices.Max(sizes), protocol.MaxBlockBytes/8+costly)
}
