package consensus

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/lab/link"
)

// archiveTopic stands in for catching up: a few bytes ask for megabytes.
const archiveTopic peer.Topic = "archive"

func serveArchive(mesh *peer.Mesh) {
	mesh.Serve(archiveTopic, func(context.Context, peer.ID, []byte) ([]byte, error) { return make([]byte, 4<<20), nil })
}

func fetchGreedily(ctx context.Context, mesh *peer.Mesh) {
	for _, id := range slices.Repeat(mesh.Peers(), 8) {
		go func() {
			for sleep(ctx, askAgainAfter) {
				mesh.Call(ctx, id, archiveTopic, []byte{1})
			}
		}()
	}
}

func layWire(t testing.TB, target string, rtt time.Duration, near, far *link.Uplink) (address string) {
	wire, err := link.NewWire(target, rtt, near, far)
	must(t, err)
	t.Cleanup(func() { wire.Close() })
	return wire.Address()
}

// lie makes a node, one of the chain's last two, go for the others' uplinks. It returns what rewrites its messages.
//
//	flood        it sends bundles as fast as they are taken
//	hoard        the same, but each peer's are different
//	withhold     two honest nodes get none of them; it never votes and serves no fetch, so blocks wait for those two
//	vote         it votes after all, so that blocks are decided while those two fall behind
//	stuff        it proposes as much as it may of what nobody else has
//	overpropose  it proposes the most that a block holds, and hands it over to all but those two
//	slow         it holds everything for nearly as long as it will be waited for
func lie(lies string, config *Config) func(peer.ID, peer.Topic, []byte) ([]byte, time.Duration) {
	does := func(lie string) bool { return strings.Contains(lies, lie) }
	junk, victims := bytes.Repeat([]byte{0xff}, 64<<10), config.Chain.Nodes[:2]
	if does("flood") || does("hoard") {
		config.Parts.Flood = func() [][]byte { return slices.Repeat([][]byte{junk}, 8) }
	}
	if does("overpropose") {
		config.Parts.Propose = func([][]byte) ([][]byte, bool) { return slices.Repeat([][]byte{junk}, maxBlock.bytes/len(junk)), true }
	}
	if does("stuff") {
		config.Parts.Propose = func([][]byte) ([][]byte, bool) { return slices.Repeat([][]byte{junk}, leeway/len(junk)), true }
	}
	return func(to peer.ID, topic peer.Topic, message []byte) (_ []byte, hold time.Duration) {
		isBundle, isVictim := topic == bundleTopic && len(message) > len(junk), slices.Contains(victims, to)
		switch {
		case does("withhold") && (isBundle && isVictim || topic == fetchTopic || len(votesIn(topic, message)) > 0 && !does("vote")):
			return nil, 0
		case (does("overpropose") || does("stuff")) && topic == fetchTopic && isVictim:
			return nil, 0
		case does("hoard") && isBundle:
			message = append(message[:len(message)-8:len(message)-8], to[:8]...)
		}
		if does("slow") {
			hold = 100 * time.Millisecond
		}
		return message, hold
	}
}

// thinLinks gives the first nodes uplinks of 50 Mbit/s. The rest have no limit.
func (c *committee) thinLinks(thin int) {
	uplinks := make([]*link.Uplink, len(c.nodes))
	for i := range thin {
		uplinks[i] = link.NewUplink(50)
	}
	for i, from := range c.nodes {
		addresses := map[peer.ID]string{}
		for j, to := range c.nodes {
			addresses[to.id()] = layWire(c.t, to.config.Mesh.Address(), 0, uplinks[i], uplinks[j])
		}
		from.config.Mesh.SetPeers(addresses)
	}
}

func TestTwoLiarsCannotUseUpThinLinks(t *testing.T) {
	for _, lies := range []string{"hoard+overpropose", "flood+withhold+vote"} {
		t.Run(lies, func(t *testing.T) {
			c := newCommittee(t, 7)
			c.thinLinks(5)
			for _, n := range c.nodes {
				serveArchive(n.config.Mesh)
			}
			for _, liar := range c.nodes[5:] {
				liar.lies, liar.config.Chain = true, c.chain
				liar.setIntercept(lie(lies, &liar.config))
				fetchGreedily(t.Context(), liar.config.Mesh)
			}
			start(c.nodes...)
			orderMany(10, c.nodes[:5]...)
			stop(c.nodes...)
			for height, block := range c.blocks {
				if bytes := loadOf(block.Commands...).bytes; bytes > 4*leeway {
					t.Errorf("the liars had %d bytes ordered in block %d", bytes, height)
				}
			}
		})
	}
}

func TestABundleCrossesALinkOnceHoweverLongItWaits(t *testing.T) {
	c := newCommittee(t, 4)
	sender, command := c.nodes[0], make([]byte, 128<<10)
	var copies sync.Map // of *atomic.Int32, by peer
	sender.setIntercept(func(to peer.ID, topic peer.Topic, message []byte) ([]byte, time.Duration) {
		if count, _ := copies.LoadOrStore(to, new(atomic.Int32)); topic == bundleTopic && len(message) > len(command) {
			count.(*atomic.Int32).Add(1)
		}
		return message, 0
	})
	start(c.nodes...)
	order(c.nodes...)
	stop(c.nodes[2:]...)
	must(t, sender.engine.Submit(command))
	time.Sleep(2 * time.Second)
	start(c.nodes[2])
	c.await("it is ordered", func() bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		return c.ordered[string(command)] > 0
	})
	if count, _ := copies.Load(c.nodes[1].id()); count.(*atomic.Int32).Load() != 1 {
		t.Errorf("a peer that was there all along was sent %d copies", count.(*atomic.Int32).Load())
	}
}
