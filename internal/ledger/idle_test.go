package ledger_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/ledger"
	p "ferrowmere.coop/tallyline/protocol"
)

// Blocks come as fast as the pause lets them, except where a liar proposes, who does not wait.
func TestIdleBlocksStayWithinWhatOneAccountLeavesOfThePlannedGrowth(t *testing.T) {
	const planned, oneAccount, certificates, frame = 1585, 1300, 30, 16 // bytes; all but the last in a second
	for _, liarsAmongSeven := range []uint64{0, 2} {
		w := newWorld(t)
		w.open(0, 0)
		expired := verify(t, [][]byte{coop.Order(p.Action{Kind: p.DismissClerk}, 1)})
		flood := func(d time.Duration) (bytes int) {
			for end := w.now.Add(p.PeriodOf(d)); w.now < end; {
				if w.now += 25; w.Height()%7 >= liarsAmongSeven {
					w.now = w.now.Add(p.PeriodOf(w.Pause(ledger.IdleGrace)))
				}
				bytes += frame + len(w.Apply(w.Height()+1, w.now, expired).Block.Encode())
			}
			return bytes
		}
		burst := flood(3 * time.Minute)
		require.Zero(t, w.Pause(ledger.IdleGrace), "a short flood slows nobody")
		require.Less(t, burst+flood(7*time.Minute), 1<<20)
		require.Less(t, flood(10*time.Minute)/600, planned-oneAccount-certificates)

		pause := w.Pause(ledger.IdleGrace)
		w.restart()
		require.Equal(t, pause, w.Pause(ledger.IdleGrace), "a node that restarts keeps step")
		w.Apply(w.Height()+1, w.now.Add(p.PeriodOf(40*time.Second)), nil)
		require.Zero(t, w.Pause(ledger.IdleGrace), "the pause ends soon after the flood")
	}
}

func TestBlocksThatKeepACommandCauseNoPause(t *testing.T) {
	w := newWorld(t)
	for range 10 {
		w.open(0, 0)
	}
	require.Zero(t, w.Pause(0))
}
