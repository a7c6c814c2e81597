package node_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/app/local"
	"ferrowmere.coop/tallyline/internal/api"
	"ferrowmere.coop/tallyline/internal/node"
	"ferrowmere.coop/tallyline/internal/node/membership"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/protocol"
)

// handOver has the steward name the next committee.
func (c *committee) handOver(nodes []protocol.Node) {
	c.t.Helper()
	next := &protocol.Committee{Epoch: c.client.Roster().Epoch() + 1, Bylaws: c.client.Roster().Committee().Bylaws, Nodes: nodes}
	_, err := c.client.Order(c.ctx, protocol.Action{Kind: protocol.ChangeCommittee, Committee: next}, c.Steward)
	require.NoError(c.t, err)
	c.awaitSyncs(50)
}

// newcomer starts a node that no committee names yet, with a quirk if one is given.
func (c *committee) newcomer(quirk ...string) protocol.Node {
	c.t.Helper()
	card, err := c.AddNode()
	require.NoError(c.t, err)
	i := len(c.Nodes) - 1
	c.Nodes[i].Env = []string{quirkVariable + "=" + strings.Join(quirk, "")}
	require.NoError(c.t, c.Nodes[i].Start())
	require.NoError(c.t, c.Nodes[i].WaitStarted(c.ctx))
	return card
}

func TestLong_TheCommitteeGrowsFromSevenToTenUnderLoad(t *testing.T) {
	c := startCommittee(t, 7, nil)
	c.trade()
	c.handOver(append(slices.Clone(c.Roster.Charter.Nodes), c.newcomer(), c.newcomer(), c.newcomer()))
	c.dependOn(0, 1, 2)
	c.judge()
}

func TestEveryNodeIsReplacedWhileADeviceIsOffline(t *testing.T) {
	c := startCommittee(t, 4, nil)
	offline := c.enrol()
	require.NoError(t, offline.sync(c.ctx))
	c.trade()

	nodes := slices.Clone(c.Roster.Charter.Nodes)
	nodes[0] = c.newcomer()
	c.handOver(nodes)
	c.handOver([]protocol.Node{nodes[0], c.newcomer(), c.newcomer(), c.newcomer()})
	for i := range 4 {
		c.await("an old node to retire", func() bool { return c.health(i).State == api.Retired })
	}
	require.NoError(t, offline.pay(c.members[1], 5))

	// A restart of everything leaves the handovers to be found on disk.
	c.Kill()
	for _, n := range c.Nodes {
		require.NoError(t, n.Start())
	}
	c.dependOn(4)
	c.judge()
}

func TestLong_ANodeMovesToANewAddressAndOneThatMissedItFollows(t *testing.T) {
	c := startCommittee(t, 7, nil)
	c.trade()
	port, release, err := local.ReservePorts()
	require.NoError(t, err)
	defer release()
	moved, listen := c.Nodes[1], local.ListenAddresses(port, 0)
	nodes := slices.Clone(c.Roster.Charter.Nodes)
	nodes[1].API, nodes[1].Peer = listen.API, listen.Peer

	c.Nodes[0].Kill()
	_, err = c.client.SubmitOrder(c.ctx, c.change(nodes), c.Steward)
	require.ErrorContains(t, err, "does not answer at "+listen.Peer, "before it has moved")
	moved.Stop()
	moved.Config.Listen = listen
	require.NoError(t, moved.SaveConfig())
	require.NoError(t, moved.Start())
	require.NoError(t, moved.WaitStarted(c.ctx))
	c.handOver(nodes)
	moved.Stop() // so that it too must find its new address on its disk
	require.NoError(t, c.Start(c.ctx))
	c.dependOn(2, 3)
	c.judge()
}

// Two emptied nodes have the archive, and have yet to vote. Among four they would sit out blocks that nobody could make.
func TestLong_ACommitteeShrinksOnlyOnceAllThatStayAreVoting(t *testing.T) {
	c := startCommittee(t, 7, nil)
	m := c.enrol()
	for _, n := range c.Nodes[:2] {
		require.NoError(t, n.Wipe())
		n.Env = []string{quirkVariable + "=joins consensus on cue"}
		require.NoError(t, n.Start())
		require.NoError(t, n.WaitStarted(c.ctx))
	}
	four := c.Roster.Charter.Nodes[:4]
	c.await("a refusal that names both", func() bool { // On a busy machine, they may be behind at first.
		order := c.change(four).SubmittedBy(c.Roster.Ledger, c.Steward, protocol.TimeOf(time.Now().Add(time.Minute)))
		_, err := c.client.Submit(c.ctx, protocol.Command{Order: order}.Encode(c.Roster.Ledger))
		require.Error(t, err, "the change was cleared")
		return strings.Count(err.Error(), "is not voting yet") == 2 && protocol.CodeOf(err) == protocol.NodeCatchingUp
	})

	c.cue(0, "join")
	c.cue(1, "join")
	_, err := c.client.SubmitOrder(c.ctx, c.change(four), c.Steward)
	require.NoError(t, err)
	c.awaitEpoch(1, 0, 1, 2, 3)
	require.NoError(t, m.sync(c.ctx))
}

// change returns the steward's order for the next change of committee.
func (c *committee) change(nodes []protocol.Node) *protocol.Order {
	next := &protocol.Committee{Epoch: c.client.Roster().Epoch() + 1, Bylaws: c.client.Roster().Committee().Bylaws, Nodes: nodes}
	order := protocol.NewOrder(protocol.Action{Kind: protocol.ChangeCommittee, Committee: next}, protocol.TimeOf(time.Now().Add(time.Hour)))
	order.Sign(c.Roster.Ledger, c.Steward)
	return order
}

func TestLong_AChangeToNodesThatCouldNotCarryOnIsRefusedWithTheReasons(t *testing.T) {
	c := startCommittee(t, 4, nil)
	c.trade()
	nodes := []protocol.Node{c.newcomer(), c.newcomer(), c.newcomer(), c.newcomer()}
	c.Nodes[4].Kill()
	nodes[1].API = "127.0.0.1:1"
	nodes[2].SealSecret = nodes[0].SealSecret
	require.NoError(t, c.Nodes[7].Wipe())
	require.NoError(t, c.Nodes[7].Start())
	require.NoError(t, c.Nodes[7].WaitStarted(c.ctx))
	c.await("a refusal with every reason", func() bool { // On a busy machine, the second may be behind at first.
		_, err := c.client.SubmitOrder(c.ctx, c.change(nodes), c.Steward)
		require.Equal(t, protocol.NodeNotReady, protocol.CodeOf(err))
		reasons := []string{"does not answer at " + nodes[0].Peer, "does not answer devices at 127.0.0.1:1", "cannot open the secret", "has lost its data"}
		return !slices.ContainsFunc(reasons, func(reason string) bool { return !strings.Contains(err.Error(), reason) })
	})
	nodes[1].API = nodes[0].Peer
	_, err := c.client.SubmitOrder(c.ctx, c.change(nodes), c.Steward)
	require.ErrorContains(t, err, "is there twice")
	c.awaitSyncs(50)
	c.judge()
	require.Zero(t, c.client.Roster().Epoch())
}

// sequenceOnCue makes a liar that has whatever is in its cue sequenced, with no check.
func sequenceOnCue(config *node.Config) {
	config.Parts.Engine.Flood = func() [][]byte {
		command := cue(config.Home.Dir)
		if command == "" || os.Remove(filepath.Join(config.Home.Dir, cueFile)) != nil {
			return nil
		}
		return [][]byte{[]byte(command), []byte("rubbish, to show when it has been ordered")}
	}
}

func TestLong_ALiarCanNeitherCarryOutNorUseUpAChangeThatIsNotCleared(t *testing.T) {
	c := startCommittee(t, 4, map[int]string{3: "orders a bare change"})
	c.trade()
	order := c.change(append(slices.Clone(c.Roster.Charter.Nodes[:3]), c.newcomer()))
	withOne := *order
	withOne.Clearances = []protocol.Clearance{*order.Clear(c.Roster.Ledger, c.Nodes[3].Key, order.Expires)}
	c.cue(3, string(protocol.Command{Order: &withOne}.Encode(c.Roster.Ledger)))
	c.await("it to be sequenced", func() bool { return c.metric(0, `tallyline_lies_total{kind="command"}`) > 0 })
	c.await("its sender to be named", func() bool {
		return slices.ContainsFunc([]int{0, 1, 2}, func(i int) bool { return slices.Equal(c.health(i).Liars, []string{"node3"}) })
	})
	c.awaitSyncs(50)
	require.Zero(t, c.health(0).Epoch)

	_, err := c.client.SubmitOrder(c.ctx, order, c.Steward)
	require.NoError(t, err)
	c.dependOn(0)
	c.judge()
}

func TestLong_NobodyButAStewardCanTryARefusedChangeAgainLater(t *testing.T) {
	c := startCommittee(t, 4, nil)
	c.trade()
	order := c.change(append(slices.Clone(c.Roster.Charter.Nodes[:3]), c.newcomer()))
	c.Nodes[4].Kill()
	_, err := c.client.SubmitOrder(c.ctx, order, c.Steward)
	require.Equal(t, protocol.NodeNotReady, protocol.CodeOf(err))
	require.NoError(t, c.Nodes[4].Start())
	require.NoError(t, c.Nodes[4].WaitStarted(c.ctx))

	lapsed := order.SubmittedBy(c.Roster.Ledger, c.Steward, c.Roster.Charter.Founded)
	for _, again := range []*protocol.Order{order, lapsed, order.SubmittedBy(c.Roster.Ledger, c.Nodes[3].Key, order.Expires)} {
		_, err = c.client.SubmitOrder(c.ctx, again)
		require.Equal(t, protocol.NotAllowed, protocol.CodeOf(err))
	}
	stretched := order.SubmittedBy(c.Roster.Ledger, c.Steward, c.Roster.Charter.Founded)
	stretched.Submitted[0].Until = order.Expires
	_, err = c.submit(0, protocol.Command{Order: stretched}.Encode(c.Roster.Ledger))
	require.Equal(t, protocol.BadSignature, protocol.CodeOf(err))

	_, err = c.client.SubmitOrder(c.ctx, order, c.Steward)
	require.NoError(t, err)
	c.judge()
}

// sendNoProbes makes a node that cannot reach a newcomer.
func sendNoProbes(config *node.Config) {
	config.Parts.Intercept = func(_ peer.ID, topic peer.Topic, message []byte) ([]byte, time.Duration) {
		if topic == membership.TopicProbe && len(message) > 8 {
			return nil, 0
		}
		return message, 0
	}
}

func TestLong_NodesSayWhyAChangeIsStuckWhenOneCannotReachTheNewcomerAndTwoAreSilent(t *testing.T) {
	c := startCommittee(t, 7, map[int]string{0: "sends no probes", 5: "hoards certificates", 6: "hoards certificates"})
	c.cue(5, "veto")
	c.cue(6, "veto")
	nodes := slices.Clone(c.Roster.Charter.Nodes)
	nodes[4] = c.newcomer()
	order := c.change(nodes)
	_, err := c.submit(1, protocol.Command{Order: order.SubmittedBy(c.Roster.Ledger, c.Steward, order.Expires)}.Encode(c.Roster.Ledger))
	require.Equal(t, protocol.NotCleared, protocol.CodeOf(err))
	for _, words := range []string{nodes[0].Name + " says", "does not answer at " + nodes[4].Peer, nodes[5].Name + " has not", nodes[6].Name + " has not"} {
		require.ErrorContains(t, err, words)
	}
}
