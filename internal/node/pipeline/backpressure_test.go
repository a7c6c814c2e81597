package pipeline

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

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
