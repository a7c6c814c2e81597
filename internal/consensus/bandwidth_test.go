package consensus_test

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/consensus"
	"ferrowmere.coop/tallyline/internal/consensus/bundle"
	"ferrowmere.coop/tallyline/internal/consensus/mempool"
	"ferrowmere.coop/tallyline/internal/consensus/wake"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/testkit/committee"
	"ferrowmere.coop/tallyline/lab/link"
)

// archiveTopic stands in for catching up: a few bytes ask for megabytes.
const archiveTopic peer.Topic = "archive"

func serveArchive(mesh *peer.Mesh) {
	reply := make([]byte, 4<<20)
	mesh.Serve(archiveTopic, func(context.Context, peer.ID, []byte) ([]byte, error) { return reply, nil })
}

func fetchGreedily(ctx context.Context, mesh *peer.Mesh) {
	for _, id := range slices.Repeat(mesh.Peers(), 8) {
		go func() {
			for wake.Sleep(ctx, 100*time.Millisecond) {
				mesh.Call(ctx, id, archiveTopic, []byte{1})
			}
		}()
	}
}

func layWire(t testing.TB, target string, rtt time.Duration, near, far *link.Uplink) (address string) {
	wire, err := link.NewWire(target, rtt, near, far)
	require.NoError(t, err)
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
func lie(lies string, config *consensus.Config) func(peer.ID, peer.Topic, []byte) ([]byte, time.Duration) {
	does := func(lie string) bool { return strings.Contains(lies, lie) }
	junk, victims := bytes.Repeat([]byte{0xff}, 64<<10), config.Chain.Nodes[:2]
	if does("flood") || does("hoard") {
		config.Parts.Flood = func() [][]byte { return slices.Repeat([][]byte{junk}, 8) }
	}
	if does("overpropose") {
		config.Parts.Propose = func([][]byte) ([][]byte, bool) {
			return slices.Repeat([][]byte{junk}, bundle.MaxBlock.Bytes/len(junk)), true
		}
	}
	if does("stuff") {
		config.Parts.Propose = func([][]byte) ([][]byte, bool) {
			return slices.Repeat([][]byte{junk}, bundle.Max.Bytes/len(junk)), true
		}
	}
	return func(to peer.ID, topic peer.Topic, message []byte) (_ []byte, hold time.Duration) {
		isBundle, isVictim := topic == mempool.BundleTopic && len(message) > len(junk), slices.Contains(victims, to)
		switch {
		case does("withhold") && (isBundle && isVictim || topic == mempool.FetchTopic || len(committee.VotesIn(topic, message)) > 0 && !does("vote")):
			return nil, 0
		case (does("overpropose") || does("stuff")) && topic == mempool.FetchTopic && isVictim:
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
func thinLinks(c *committee.Committee, thin int) {
	uplinks := make([]*link.Uplink, len(c.Nodes))
	for i := range thin {
		uplinks[i] = link.NewUplink(50)
	}
	for i, from := range c.Nodes {
		addresses := map[peer.ID]string{}
		for j, to := range c.Nodes {
			addresses[to.ID()] = layWire(c.T, to.Config.Mesh.Address(), 0, uplinks[i], uplinks[j])
		}
		from.Config.Mesh.SetPeers(addresses)
	}
}

// Each case runs with no other test beside it. The race detector stalls the whole process while it maps memory for a
// hundred large replies at once.
func TestLong_TwoLiarsCannotUseUpThinLinks(t *testing.T) {
	for _, lies := range []string{"hoard+overpropose", "flood+withhold+vote"} {
		t.Run(lies, func(t *testing.T) {
			c := committee.Found(t, 7)
			thinLinks(c, 5)
			for _, n := range c.Nodes {
				serveArchive(n.Config.Mesh)
			}
			for _, liar := range c.Nodes[5:] {
				liar.Lies, liar.Config.Chain = true, c.Chain
				liar.SetIntercept(lie(lies, &liar.Config))
				fetchGreedily(t.Context(), liar.Config.Mesh)
			}
			committee.Start(c.Nodes...)
			committee.SequenceMany(10, c.Nodes[:5]...)
			committee.Stop(c.Nodes...)
			for height, block := range c.Blocks {
				if bytes := bundle.LoadOf(block.Commands...).Bytes; bytes > 4*bundle.Max.Bytes {
					t.Errorf("the liars had %d bytes sequenced in block %d", bytes, height)
				}
			}
		})
	}
}

func TestABundleCrossesALinkOnceHoweverLongItWaits(t *testing.T) {
	c := committee.New(t, 4)
	sender, command := c.Nodes[0], make([]byte, 128<<10)
	var copies sync.Map // of *atomic.Int32, by peer
	sender.SetIntercept(func(to peer.ID, topic peer.Topic, message []byte) ([]byte, time.Duration) {
		if count, _ := copies.LoadOrStore(to, new(atomic.Int32)); topic == mempool.BundleTopic && len(message) > len(command) {
			count.(*atomic.Int32).Add(1)
		}
		return message, 0
	})
	committee.Start(c.Nodes...)
	committee.Sequence(c.Nodes...)
	committee.Stop(c.Nodes[2:]...)
	require.NoError(t, sender.Engine.Submit(command))
	time.Sleep(2 * time.Second)
	committee.Start(c.Nodes[2])
	c.Await("it is sequenced", func() bool {
		c.Mu.Lock()
		defer c.Mu.Unlock()
		return c.Sequenced[string(command)] > 0
	})
	if count, _ := copies.Load(c.Nodes[1].ID()); count.(*atomic.Int32).Load() != 1 {
		t.Errorf("a peer that was there all along was sent %d copies", count.(*atomic.Int32).Load())
	}
}

func TestALargeBundleIsInspectedBeforeAnyBlockHasIt(t *testing.T) {
	c := committee.New(t, 4)
	sender, command := c.Nodes[0], bytes.Repeat([]byte{7}, 100<<10)
	var shown atomic.Bool
	c.Nodes[1].Config.Inspect = func(from peer.ID, got []byte) { shown.Store(from == sender.ID() && bytes.Equal(got, command)) }
	committee.Start(c.Nodes...)
	committee.Sequence(c.Nodes...)
	committee.Stop(c.Nodes[2:]...)
	require.NoError(t, sender.Engine.Submit(command))
	c.Await("node 1 inspects it", shown.Load)
}
