package node_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/app/local"
	"ferrowmere.coop/tallyline/internal/api"
	"ferrowmere.coop/tallyline/internal/node/catchup"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/protocol"
)

// files lists a node's files of one kind that hold something.
func files(t *testing.T, n *local.Node, pattern string) (paths []string) {
	all, err := filepath.Glob(filepath.Join(n.StoreDir(), pattern))
	require.NoError(t, err)
	for _, path := range all {
		if info, err := os.Stat(path); err == nil && info.Size() > 100 {
			paths = append(paths, path)
		}
	}
	return paths
}

// spoil rewrites each of a node's files of one kind.
func spoil(t *testing.T, n *local.Node, pattern string, change func([]byte) []byte) {
	t.Helper()
	paths := files(t, n, pattern)
	if len(paths) == 0 {
		t.Fatalf("the node has no %s to spoil", pattern)
	}
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, change(data), 0o600))
	}
}

func flipABit(data []byte) []byte {
	data[len(data)/3] ^= 0x10
	return data
}

func (c *committee) awaitCheckpoint(i int) {
	c.t.Helper()
	c.await("a checkpoint", func() bool { return len(files(c.t, c.Nodes[i], "checkpoints/*.state")) > 0 })
}

func TestLong_ABadDiskHealsUnderLoadWhileTwoPeersServeFalseHistory(t *testing.T) {
	c := startCommittee(t, 7, map[int]string{5: "false history", 6: "false history"})
	c.trade()
	victim, old := c.Nodes[0], filepath.Join(t.TempDir(), "old")
	victim.Kill()
	require.NoError(t, os.CopyFS(old, os.DirFS(victim.DataDir())))
	c.revive(0)

	for _, fault := range []struct {
		name   string
		damage func()
	}{
		{"torn archive", func() { spoil(t, victim, "archive/*.blocks", func(b []byte) []byte { return b[:len(b)/2] }) }},
		{"flipped bit in the checkpoints", func() { spoil(t, victim, "checkpoints/*.state", flipABit) }},
		{"flipped bit in the index", func() { spoil(t, victim, "history/*.sst", flipABit) }},
		{"flipped bit in the archive, and no checkpoint", func() {
			spoil(t, victim, "archive/*.blocks", flipABit)
			require.NoError(t, os.RemoveAll(filepath.Join(victim.StoreDir(), "checkpoints")))
		}},
		{"old copy", func() {
			require.NoError(t, victim.Wipe())
			require.NoError(t, os.CopyFS(victim.DataDir(), os.DirFS(old)))
		}},
		{"empty disk", func() { require.NoError(t, victim.Wipe()) }},
	} {
		t.Log(fault.name)
		c.awaitCheckpoint(0)
		victim.Kill()
		fault.damage()
		c.awaitSyncs(50)
		confirmed := c.health(1).Certified
		c.revive(0)
		if got := c.health(0).Certified; got < confirmed {
			t.Fatalf("%s: it answers at height %d, though %d was confirmed before it started", fault.name, got, confirmed)
		}
	}
	if c.metric(0, `tallyline_lies_total{kind="catch_up"}`) == 0 {
		t.Error("the liars' lies never reached the node")
	}
	c.dependOn(5, 6)
	c.judge()
}

func askForNoBlocks(_ peer.ID, topic peer.Topic, message []byte) ([]byte, time.Duration) {
	if topic == catchup.TopicSpan || topic == catchup.TopicRun || topic == catchup.TopicBlock {
		return nil, 0
	}
	return message, 0
}

func TestAnEmptyNodeAnswersNothingWithoutTheArchiveAndCarriesOnIfInterrupted(t *testing.T) {
	c := startCommittee(t, 7, map[int]string{5: "false history", 6: "false history"})
	c.trade()
	c.awaitCheckpoint(1)
	joiner := c.Nodes[0]
	require.NoError(t, joiner.Wipe())
	joiner.Env = []string{quirkVariable + "=gets no blocks"}
	require.NoError(t, joiner.Start())
	c.await("it to ask for blocks", func() bool {
		log := c.log(0)
		return strings.LastIndex(log, "catching up") > strings.LastIndex(log, "taking part")
	})
	statement := protocol.Query{Kind: protocol.QueryStatement, Account: 1, Height: c.health(1).Certified}
	_, err := c.transport.Read(c.ctx, c.Roster.Charter.Nodes[0], c.query(0, c.Steward, statement))
	require.Equal(t, protocol.Unavailable, protocol.CodeOf(err))
	require.False(t, c.health(0).Voting)

	joiner.Kill()
	joiner.Env = nil
	c.revive(0)
	c.dependOn(5, 6)
	c.judge()
}

func TestAllSevenKilledAtOnceComeBackWithEveryConfirmation(t *testing.T) {
	c := startCommittee(t, 7, nil)
	c.trade()
	for range 3 {
		c.Kill()
		require.NoError(t, c.Start(c.ctx))
		c.awaitSyncs(50)
	}
	c.judge()
}

func TestLong_ANodeThatCannotHearFromItsPeersAnswersNoClient(t *testing.T) {
	c := startCommittee(t, 4, nil)
	m := c.enrol()
	c.Kill()
	require.NoError(t, c.Nodes[0].Start())
	require.NoError(t, c.Nodes[1].Start())
	c.await("the node to give up on its first try", func() bool {
		return strings.Contains(c.log(0)[strings.LastIndex(c.log(0), "replayed the archive"):], "waiting to hear") &&
			c.health(0).State != "" && c.health(1).State != ""
	})
	node := c.Roster.Charter.Nodes[0]
	_, submitErr := c.submit(0, c.signSync(m.Key, m.Device, 1))
	_, statusErr := c.transport.Status(c.ctx, node, 0)
	_, readErr := c.transport.Read(c.ctx, node, c.query(0, m.Key, protocol.Query{Kind: protocol.QueryAccount, Account: m.Account, Height: 1}))
	for _, err := range []error{submitErr, statusErr, readErr} {
		if protocol.CodeOf(err) != protocol.Unavailable {
			t.Errorf("with one of three peers up, it said: %v", err)
		}
	}
	require.NoError(t, c.Nodes[2].Start())
	c.judge()
}

func TestLong_APausedNodeCatchesUpAndIsCountedOnAgain(t *testing.T) {
	c := startCommittee(t, 4, nil)
	c.trade()
	c.Nodes[0].Pause()
	from := c.health(1).Certified
	c.await("the others to move on", func() bool { return c.health(1).Certified > from+150 })
	c.Nodes[0].Resume()
	c.dependOn(1)
	c.judge()
}

// Joining waits for the paused node, and meanwhile the other five make more blocks than a node may be behind by.
// The quirk draws that wait out to five seconds, so that a busy machine makes enough blocks too.
func TestLong_ARestartedNodeRejoinsABusyCommitteeWhileAnotherIsSilent(t *testing.T) {
	c := startCommittee(t, 7, map[int]string{5: "is slow to ask where it stands"})
	c.trade()
	c.Nodes[6].Pause()
	c.Nodes[5].Kill()
	c.awaitSyncs(200)
	c.revive(5)
	c.dependOn(4)
	c.Nodes[6].Kill()
	c.judge()
}

// The node gets past the height at which it asked, and then takes blocks more slowly than the others make them.
func TestLong_ANodeThatHasJoinedAndIsFarBehindIsNotReady(t *testing.T) {
	c := startCommittee(t, 4, map[int]string{0: "is slow to ask and to fetch"})
	c.trade()
	c.Nodes[0].Kill()
	c.awaitSyncs(50)
	c.start(0)
	for end := time.Now().Add(30 * time.Second); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
		if others, own := c.health(1).Certified, c.health(0); own.State == api.Ready {
			require.Less(t, others, own.Applied+3*catchup.NewsEvery, "it is ready at %d, and the others are at %d", own.Applied, others)
			return
		}
	}
}

func TestLong_AFailingDiskStopsTheNodeAndLosesNothing(t *testing.T) {
	for quirk, why := range map[string]string{
		"disk fills": "no space left", "fsync fails": "input/output error", "a vote cannot be saved": "input/output error",
	} {
		t.Run(quirk, func(t *testing.T) {
			c := startCommittee(t, 4, map[int]string{0: quirk})
			c.trade()
			c.await("the node to stop", func() bool { return c.Nodes[0].PID() == 0 })
			if _, last, _ := strings.Cut(c.log(0), "stopped:"); !strings.Contains(last, why) {
				t.Errorf("it stopped with %q", last)
			}
			c.Nodes[0].Env = nil
			c.revive(0)
			c.dependOn(1)
			c.judge()
		})
	}
}

func TestLong_ANodeWhoseHistoryIsNotTheCommitteesStops(t *testing.T) {
	// The same four nodes, from the same first day, live two different lives.
	c := startCommittee(t, 4, nil)
	c.Stop()
	firstDay := t.TempDir()
	require.NoError(t, os.CopyFS(firstDay, os.DirFS(filepath.Join(c.Dir, "nodes"))))
	require.NoError(t, c.Start(c.ctx))
	c.enrol()
	c.await("node 0 to hold that block", func() bool {
		return c.health(0).Certified == c.health(1).Certified && c.health(0).Certified >= c.health(2).Certified
	})
	c.Stop()
	for _, n := range c.Nodes[1:] {
		require.NoError(t, n.Wipe())
		require.NoError(t, os.CopyFS(n.DataDir(), os.DirFS(filepath.Join(firstDay, filepath.Base(n.Dir), "data"))))
		require.NoError(t, n.Start())
	}
	c.trade()

	require.NoError(t, c.Nodes[0].Start())
	c.await("the node to stop", func() bool {
		if c.health(0).State == api.Ready {
			t.Fatal("it answers clients")
		}
		return c.Nodes[0].PID() == 0
	})
	if !strings.Contains(c.log(0), "certified another outcome") {
		t.Error("it stopped for another reason")
	}
}
