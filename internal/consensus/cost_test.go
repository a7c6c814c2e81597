package consensus_test

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/consensus/blocklog"
	"ferrowmere.coop/tallyline/internal/consensus/comet"
	"ferrowmere.coop/tallyline/internal/consensus/signer"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/internal/tempo"
	"ferrowmere.coop/tallyline/internal/testkit/committee"
	"ferrowmere.coop/tallyline/internal/testkit/slowdisk"
)

func TestABlockCostsTheEngineFourFsyncs(t *testing.T) {
	const blocks = 40
	c := committee.New(t, 1) // which proposes every block, and never needs a second round
	n, slow := c.Nodes[0], slowdisk.Wrap(disk.OS)
	n.Config.Parts.Disk = slow
	committee.Start(n)
	first := committee.Sequence(n).Height
	slow.SetDelay(time.Nanosecond)
	committee.SequenceMany(blocks, n)
	require.InDelta(t, 4, float64(slow.Delayed())/float64(n.Height()-first), 0.2)
}

func TestLong_OnlySlowDisksThatAQuorumNeedsLengthenTheTimeouts(t *testing.T) {
	const delay = 400 * time.Millisecond
	c := committee.New(t, 4)
	quick := c.Nodes[0]
	quick.Config.Tempo = new(tempo.Meter)
	spare, needed := slowdisk.Wrap(disk.OS), slowdisk.Wrap(disk.OS)
	c.Nodes[2].Config.Parts.Disk, c.Nodes[3].Config.Parts.Disk = needed, spare
	committee.Start(c.Nodes...)
	committee.Sequence(c.Nodes...)
	spare.SetDelay(delay)
	committee.SequenceMany(5, c.Nodes[:3]...)
	step := func() time.Duration {
		committee.Sequence(quick)
		return quick.Config.Tempo.Limits().Step
	}
	c.Await("it finds its quorum quick", func() bool { return step() < delay/2 })
	needed.SetDelay(delay)
	c.Await("it finds its quorum slow", func() bool { return step() > delay*3/4 })
	require.Greater(t, quick.Config.Tempo.Limits().Proposal, 2*delay)
	spare.SetDelay(0)
	needed.SetDelay(0)
}

// A block is delivered before its decision is synced, so a power cut can leave it in every archive and in no log.
func TestABlockThatAPowerCutTookFromEveryLogIsDecidedAgain(t *testing.T) {
	c := committee.New(t, 4)
	alive := c.Nodes[:3]
	logDir := func(n *committee.Node) string { return filepath.Join(n.Config.Dir, "000000000000.chain") }
	for _, n := range alive {
		fsys := vfs.NewCrashableMem()
		require.NoError(t, errors.Join(signer.Begin(fsys, n.Config.Dir, n.ID(), 0), disk.MakeFolder(fsys, logDir(n))))
		n.Config.Parts.Disk, n.Config.Heartbeat = fsys, time.Hour
	}
	afterACut := func(n *committee.Node) (*vfs.MemFS, *blocklog.Log) {
		fsys := n.Config.Parts.Disk.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
		log, err := comet.OpenLog(fsys, logDir(n), blocklog.DefaultLimits)
		require.NoError(t, err)
		return fsys, log
	}
	committee.Start(alive...)
	committee.Sequence(alive...)
	last := committee.Sequence(alive...)
	height := int64(last.Height)
	decided := alive[0].Engine.Voter().Blocks.At(height)
	for _, n := range alive {
		fsys, log := afterACut(n)
		require.Nil(t, log.At(height), "the decision was synced, so this shows nothing")
		n.Stop()
		n.Config.Parts.Disk = fsys
	}
	committee.Start(alive[0])
	briefly, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	require.Error(t, alive[0].Engine.Secure(briefly, last.Height), "its outcome may not be signed yet")

	committee.Start(alive[1:]...)
	next := committee.Sequence(alive...)
	require.NoError(t, alive[0].Engine.Secure(t.Context(), next.Height))
	_, log := afterACut(alive[0])
	require.Equal(t, decided.Digests(), log.At(height).Digests())
	require.Equal(t, last.Time, log.At(height).Time())
	require.NotNil(t, log.At(int64(next.Height)))
}

func TestVotesArePassedOnOnlyToAPeerThatHasStalled(t *testing.T) {
	const blocks = 3
	c := committee.New(t, 4)
	var mu sync.Mutex
	var copies atomic.Int64
	sent := map[string]bool{}
	for _, n := range c.Nodes {
		slow := slowdisk.Wrap(disk.OS) // CometBFT looks for votes to pass on more often than this.
		slow.SetDelay(50 * time.Millisecond)
		n.Config.Parts.Disk = slow
		n.SetIntercept(func(to peer.ID, topic peer.Topic, message []byte) ([]byte, time.Duration) {
			mu.Lock()
			defer mu.Unlock()
			for _, vote := range committee.VotesIn(topic, message) {
				key := fmt.Sprint(to, vote.Signature)
				if sent[key] {
					copies.Add(1)
				}
				sent[key] = true
			}
			return message, 0
		})
	}
	committee.Start(c.Nodes...)
	// A busy machine does stall nodes, so this looks for enough blocks with no copy, and not for a run of them.
	quiet := 0
	c.Await("blocks are decided with each vote sent once", func() bool {
		copies.Store(0)
		if committee.Sequence(c.Nodes...); copies.Load() == 0 {
			quiet++
		}
		return quiet == blocks
	})
}
