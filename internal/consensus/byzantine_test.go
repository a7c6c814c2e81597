package consensus_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"ferrowmere.coop/tallyline/internal/consensus/bundle"
	"ferrowmere.coop/tallyline/internal/consensus/mempool"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/testkit/committee"
	"ferrowmere.coop/tallyline/protocol"
)

func scramble(_ peer.ID, _ peer.Topic, message []byte) ([]byte, time.Duration) {
	if len(message) > 0 && rand.N(4) == 0 {
		message = bytes.Clone(message)
		message[rand.N(len(message))] ^= byte(1 + rand.N(255))
	}
	return message, 0
}

func TestLong_HonestCommandsAreSequencedWhateverTwoLiarsDo(t *testing.T) {
	rubbish := slices.Repeat([][]byte{[]byte("rubbish")}, protocol.MaxBlockCommands)
	for name, lie := range map[string]func(*committee.Node){
		"propose empty blocks": func(n *committee.Node) { committee.AlwaysPropose(n, nil) },
		"propose rubbish":      func(n *committee.Node) { committee.AlwaysPropose(n, rubbish) },
		"propose too much":     func(n *committee.Node) { committee.AlwaysPropose(n, slices.Concat(rubbish, rubbish[:1])) },
		"flood": func(n *committee.Node) {
			n.Config.Parts.Flood = func() [][]byte { return rubbish[:2*bundle.Max.Commands] }
		},
		"propose bundles that they keep back": func(n *committee.Node) {
			committee.AlwaysPropose(n, rubbish[:1])
			n.SetIntercept(func(_ peer.ID, topic peer.Topic, message []byte) ([]byte, time.Duration) {
				if topic == mempool.FetchTopic {
					return nil, 0
				}
				return message, 0
			})
		},
		"scramble their messages": func(n *committee.Node) { n.SetIntercept(scramble) },
		"hold their messages": func(n *committee.Node) {
			n.SetIntercept(func(_ peer.ID, _ peer.Topic, m []byte) ([]byte, time.Duration) { return m, 250 * time.Millisecond })
		},
		"say that it is next year": func(n *committee.Node) {
			n.Config.Parts.VoteTime = func(t time.Time) time.Time { return t.AddDate(1, 0, 0) }
		},
		"say that it is last year": func(n *committee.Node) {
			n.Config.Parts.VoteTime = func(t time.Time) time.Time { return t.AddDate(-1, 0, 0) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := committee.New(t, 7)
			for _, liar := range c.Nodes[5:] {
				liar.Lies = true
				lie(liar)
			}
			committee.Start(c.Nodes...)
			committee.SequenceMany(15, c.Nodes[:5]...)
			committee.Stop(c.Nodes...)
			for height, block := range c.Blocks {
				if len(block.Commands) > protocol.MaxBlockCommands || block.Time.Before(c.Chain.Start) || block.Time.After(time.Now()) {
					t.Errorf("block %d has %d commands, and the time %v", height, len(block.Commands), block.Time)
				}
			}
		})
	}
}

func TestABundleKeptFromOneNodeReachesAll(t *testing.T) {
	c := committee.New(t, 4)
	b, _ := bundle.New(3, [][]byte{[]byte("whispered")})
	c.Nodes[3].SayItHolds(b)
	committee.Start(c.Nodes[:3]...)
	committee.Sequence(c.Nodes[:3]...)
	for _, n := range c.Nodes[:2] {
		c.Nodes[3].Config.Mesh.Send(n.ID(), mempool.BundleTopic, b.Data)
	}
	committee.SequenceMany(12, c.Nodes[:3]...)
	committee.Stop(c.Nodes...)
	if _, ok := c.Sequenced["whispered"]; !ok {
		t.Error("the nodes that held the bundle could not get it sequenced")
	}
}

func TestALiarCannotFillAnotherNodesLane(t *testing.T) {
	c := committee.New(t, 4)
	committee.Start(c.Nodes[:3]...)
	committee.Sequence(c.Nodes[:3]...)
	b, _ := bundle.New(1, [][]byte{[]byte("planted")})
	for _, n := range c.Nodes[:3] {
		c.Nodes[3].Config.Mesh.Send(n.ID(), mempool.BundleTopic, b.Data)
	}
	committee.SequenceMany(12, c.Nodes[:3]...)
	committee.Stop(c.Nodes...)
	if _, ok := c.Sequenced["planted"]; ok {
		t.Error("a bundle was taken from a node that does not own its lane")
	}
}

func TestTwinsCannotSplitTheCommittee(t *testing.T) {
	c := committee.New(t, 7)
	honest := c.Nodes[:5:5]
	sides := [2][]*committee.Node{{c.Nodes[5], c.Nodes[6]}, {c.AddNodeWithKey(c.Nodes[5].Config.Key), c.AddNodeWithKey(c.Nodes[6].Config.Key)}}
	for i, audience := range [2][]*committee.Node{honest[:2], honest[2:]} {
		for _, n := range audience {
			n.Config.Mesh.SetPeers(committee.AddressesOf(slices.Concat(honest, sides[i])...))
		}
		for _, face := range sides[i] {
			face.Lies = true
			face.Config.Mesh.SetPeers(committee.AddressesOf(slices.Concat(audience, sides[i])...))
			face.Config.Parts.Reckless = func() bool { return true }
			face.Config.Parts.Propose = func(commands [][]byte) ([][]byte, bool) { return append(commands, []byte{byte(i)}), true }
		}
	}
	committee.Start(c.Nodes...)
	committee.SequenceMany(20, honest...)
	for _, face := range slices.Concat(sides[:]...) {
		if face.Engine.Status().Height == 0 {
			t.Error("a twin never took part")
		}
	}
}

func TestALiarCannotHaveCommandsJudgedByTheTimeBeforeAnOutage(t *testing.T) {
	t.Parallel()
	for liar := range 4 { // one of them is the first to propose
		c := committee.Found(t, 4)
		var outage atomic.Int64
		for _, n := range c.Nodes {
			n.Config.Parts.Clock = func() time.Time { return time.Now().Add(time.Duration(outage.Load())) }
		}
		committee.Start(c.Nodes...)
		committee.Sequence(c.Nodes...)
		committee.Stop(c.Nodes...)
		outage.Store(int64(time.Hour))
		committee.AlwaysPropose(c.Nodes[liar], [][]byte{[]byte("saved up")})
		committee.Start(c.Nodes...)
		committee.Sequence(slices.Delete(slices.Clone(c.Nodes), liar, liar+1)...)
		committee.Stop(c.Nodes...)
		if height, ok := c.Sequenced["saved up"]; ok && time.Until(c.Blocks[height].Time) < 30*time.Minute {
			t.Errorf("block %d has a command, at a time that is an hour old", height)
		}
	}
}
