package consensus

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/protocol"
)

func scramble(_ peer.ID, _ peer.Topic, message []byte) ([]byte, time.Duration) {
	if len(message) > 0 && rand.N(4) == 0 {
		message = bytes.Clone(message)
		message[rand.N(len(message))] ^= byte(1 + rand.N(255))
	}
	return message, 0
}

func alwaysPropose(n *node, commands [][]byte) {
	n.config.Parts.Propose = func([][]byte) ([][]byte, bool) { return commands, true }
}

func TestHonestCommandsAreOrderedWhateverTwoLiarsDo(t *testing.T) {
	rubbish := slices.Repeat([][]byte{[]byte("rubbish")}, protocol.MaxBlockCommands)
	for name, lie := range map[string]func(*node){
		"propose empty blocks": func(n *node) { alwaysPropose(n, nil) },
		"propose rubbish":      func(n *node) { alwaysPropose(n, rubbish) },
		"propose too much":     func(n *node) { alwaysPropose(n, slices.Concat(rubbish, rubbish[:1])) },
		"flood":                func(n *node) { n.config.Parts.Flood = func() [][]byte { return rubbish[:2*maxBundle.commands] } },
		"propose bundles that they keep back": func(n *node) {
			alwaysPropose(n, rubbish[:1])
			n.setIntercept(func(_ peer.ID, topic peer.Topic, message []byte) ([]byte, time.Duration) {
				if topic == fetchTopic {
					return nil, 0
				}
				return message, 0
			})
		},
		"scramble their messages": func(n *node) { n.setIntercept(scramble) },
		"hold their messages": func(n *node) {
			n.setIntercept(func(_ peer.ID, _ peer.Topic, m []byte) ([]byte, time.Duration) { return m, 250 * time.Millisecond })
		},
		"say that it is next year": func(n *node) {
			n.config.Parts.VoteTime = func(t time.Time) time.Time { return t.AddDate(1, 0, 0) }
		},
		"say that it is last year": func(n *node) {
			n.config.Parts.VoteTime = func(t time.Time) time.Time { return t.AddDate(-1, 0, 0) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCommittee(t, 7)
			for _, liar := range c.nodes[5:] {
				liar.lies = true
				lie(liar)
			}
			start(c.nodes...)
			orderMany(15, c.nodes[:5]...)
			stop(c.nodes...)
			for height, block := range c.blocks {
				if len(block.Commands) > protocol.MaxBlockCommands || block.Time.Before(c.chain.Start) || block.Time.After(time.Now()) {
					t.Errorf("block %d has %d commands, and the time %v", height, len(block.Commands), block.Time)
				}
			}
		})
	}
}

func TestABundleKeptFromOneNodeReachesAll(t *testing.T) {
	c := newCommittee(t, 4)
	b, _ := newBundle(3, [][]byte{[]byte("whispered")})
	c.nodes[3].claim(b)
	start(c.nodes[:3]...)
	order(c.nodes[:3]...)
	for _, n := range c.nodes[:2] {
		c.nodes[3].config.Mesh.Send(n.id(), bundleTopic, b.data)
	}
	orderMany(12, c.nodes[:3]...)
	stop(c.nodes...)
	if _, ok := c.ordered["whispered"]; !ok {
		t.Error("the nodes that held the bundle could not get it ordered")
	}
}

// claim has a liar that runs no engine say that it holds a bundle.
func (n *node) claim(b *bundle) {
	n.config.Mesh.Accept(bundleTopic, func(link *peer.Link) {
		link.Send(b.digest[:])
		for _, err := link.Receive(link.Context()); err == nil; _, err = link.Receive(link.Context()) {
		}
	})
}

func TestALiarCannotFillAnotherNodesLane(t *testing.T) {
	c := newCommittee(t, 4)
	start(c.nodes[:3]...)
	order(c.nodes[:3]...)
	b, _ := newBundle(1, [][]byte{[]byte("planted")})
	for _, n := range c.nodes[:3] {
		c.nodes[3].config.Mesh.Send(n.id(), bundleTopic, b.data)
	}
	orderMany(12, c.nodes[:3]...)
	stop(c.nodes...)
	if _, ok := c.ordered["planted"]; ok {
		t.Error("a bundle was taken from a node that does not own its lane")
	}
}

func TestTwinsCannotSplitTheCommittee(t *testing.T) {
	c := newCommittee(t, 7)
	honest := c.nodes[:5:5]
	sides := [2][]*node{{c.nodes[5], c.nodes[6]}, {c.addNodeWithKey(c.nodes[5].config.Key), c.addNodeWithKey(c.nodes[6].config.Key)}}
	for i, audience := range [2][]*node{honest[:2], honest[2:]} {
		for _, n := range audience {
			n.config.Mesh.SetPeers(addressesOf(slices.Concat(honest, sides[i])...))
		}
		for _, face := range sides[i] {
			face.lies = true
			face.config.Mesh.SetPeers(addressesOf(slices.Concat(audience, sides[i])...))
			face.config.Parts.Reckless = func() bool { return true }
			face.config.Parts.Propose = func(commands [][]byte) ([][]byte, bool) { return append(commands, []byte{byte(i)}), true }
		}
	}
	start(c.nodes...)
	orderMany(20, honest...)
	for _, face := range slices.Concat(sides[:]...) {
		if face.engine.Status().Height == 0 {
			t.Error("a twin never took part")
		}
	}
}

func TestALaneIsEmptiedOnlyOnceBetweenBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, nodes := memoryWindow(t, vfs.NewMem()), []peer.ID{{0}, {1}, {2}, {3}}
		x := newExchange(nil, newPool(w, Chain{Nodes: nodes}, 0), nodes, func(err error) { t.Error(err) })
		fill := func() (taken int) {
			for {
				b, _ := newBundle(3, [][]byte{make([]byte, maxBundle.bytes)})
				if !x.awaitRoom(context.Background(), b) {
					return taken
				}
				must(t, x.pool.add(b))
				taken++
			}
		}
		full := fill()
		again, onceMore := fill(), fill()
		must(t, w.save(decisionOf(1)))
		if afterABlock := fill() + fill(); full == 0 || again != full || onceMore != 0 || afterABlock != full {
			t.Errorf("the lane took %d bundles, then %d, then %d, and after a block %d", full, again, onceMore, afterABlock)
		}
	})
}

func TestAProposerCannotFillTheDiskWhileNoBlockIsDecided(t *testing.T) {
	w, nodes := memoryWindow(t, vfs.NewMem()), []peer.ID{{0}, {1}, {2}, {3}}
	x := newExchange(nil, newPool(w, Chain{Nodes: nodes}, 0), nodes, func(err error) { t.Error(err) })
	taken := 0
	for ; !x.overdrawn(nodes[3]) && taken < 100; taken++ {
		x.debit(nodes[3], maxBlock.bytes)
	}
	if taken < len(nodes)*maxQueued.bytes/maxBlock.bytes || taken == 100 || x.overdrawn(nodes[2]) {
		t.Errorf("%d full blocks were fetched for one proposer", taken)
	}
	if must(t, w.save(decisionOf(1))); x.overdrawn(nodes[3]) {
		t.Error("a block did not clear its debt")
	}
}

func TestALiarCannotHaveCommandsJudgedByTheTimeBeforeAnOutage(t *testing.T) {
	t.Parallel()
	for liar := range 4 { // one of them is the first to propose
		c := foundCommittee(t, 4)
		var outage atomic.Int64
		for _, n := range c.nodes {
			n.config.Parts.Clock = func() time.Time { return time.Now().Add(time.Duration(outage.Load())) }
		}
		start(c.nodes...)
		order(c.nodes...)
		stop(c.nodes...)
		outage.Store(int64(time.Hour))
		alwaysPropose(c.nodes[liar], [][]byte{[]byte("saved up")})
		start(c.nodes...)
		order(slices.Delete(slices.Clone(c.nodes), liar, liar+1)...)
		stop(c.nodes...)
		if height, ok := c.ordered["saved up"]; ok && time.Until(c.blocks[height].Time) < 30*time.Minute {
			t.Errorf("block %d has a command, at a time that is an hour old", height)
		}
	}
}
