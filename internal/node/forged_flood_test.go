package node_test

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/api"
	"ferrowmere.coop/tallyline/internal/node"
	"ferrowmere.coop/tallyline/internal/node/catchup"
	"ferrowmere.coop/tallyline/internal/node/confirm"
	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

const tellsOneNode = "shows certificates to one node"

// On cue this liar has blocks ordered, and signs no outcome. Only the node that the cue names gets its news.
func init() {
	if len(os.Args) != 4 || os.Args[1] != "run" || os.Getenv(quirkVariable) != tellsOneNode {
		return
	}
	dir := os.Args[3]
	config := node.Config{Home: fixture.Must(home.Open(dir)), Log: slog.Default()}
	config.Parts.Engine.Flood = func() [][]byte {
		if cue(dir) == "" {
			return nil
		}
		return [][]byte{[]byte("rubbish")}
	}
	config.Parts.Intercept = func(to peer.ID, topic peer.Topic, message []byte) ([]byte, time.Duration) {
		if friend := cue(dir); friend != "" && (topic == confirm.TopicVote || topic == confirm.TopicReminder || topic == catchup.TopicNews && to.String() != friend) {
			return nil, 0
		}
		return message, 0
	}
	config.Parts.Service = func(n *node.Node) api.Service {
		go func() {
			for range time.Tick(time.Second) {
				encoded, _ := n.Certificate()
				_ = os.WriteFile(filepath.Join(dir, "certificate"), encoded, 0o600)
			}
		}()
		return n
	}
	fmt.Fprintln(os.Stderr, "stopped:", node.Run(context.Background(), config))
	os.Exit(1)
}

// Node 4 is down for a moment, so the others order 64 blocks and wait. Only the liars have those blocks' certificate. Node 4
// catches up by it, and so votes for none of them. The others can now get it only from node 4's news, while the liars
// keep their voters' inboxes full.
func TestLong_AFloodOfForgedCertificatesDoesNotKeepATrueOneOut(t *testing.T) {
	c := startCommittee(t, 7, map[int]string{5: tellsOneNode, 6: tellsOneNode})
	m := c.enrol()
	require.NoError(t, m.sync(c.ctx))
	c.Nodes[4].Kill()
	c.cueLiars(peer.ID(c.Nodes[4].PublicKey()).String())
	for i := range 4 {
		c.await("ordering to wait", func() bool { h := c.health(i); return h.Applied == h.Certified+64 })
	}
	var forged *protocol.Certificate
	c.await("the liars to have a certificate", func() bool {
		encoded, _ := os.ReadFile(filepath.Join(c.Nodes[5].Dir, "certificate"))
		forged, _ = protocol.DecodeCertificate(encoded)
		return forged != nil && forged.Outcome.Height == c.health(0).Applied
	})
	forged.Votes[len(forged.Votes)-1].Signature[32] ^= 1
	message := forged.Encode()

	flooding, stop := context.WithCancel(t.Context())
	var floods sync.WaitGroup
	defer floods.Wait()
	defer stop()
	victims := map[peer.ID]string{}
	for _, card := range c.Roster.Charter.Nodes[:4] {
		victims[peer.ID(card.Key)] = card.Peer
	}
	for _, liar := range c.Nodes[5:] {
		mesh, err := peer.Listen(peer.Config{Key: liar.Key, Listen: "127.0.0.1:0"})
		require.NoError(t, err)
		context.AfterFunc(flooding, mesh.Close)
		mesh.SetPeers(victims)
		for victim := range victims {
			for range 16 {
				floods.Go(func() {
					for link := mesh.Dial(victim, confirm.TopicVote); link.Drain() == nil; {
						for range 100 {
							link.Send(message)
						}
					}
				})
			}
		}
	}
	time.Sleep(5 * time.Second)

	require.NoError(t, c.Nodes[4].Start())
	err := c.syncWithin(t.Context(), 90*time.Second, m)
	for i := range 5 {
		h := c.health(i)
		t.Logf("node %d has applied %d, has a certificate for %d, and cannot reach %v", i, h.Applied, h.Certified, h.Unreachable)
	}
	require.NoError(t, err, "five honest nodes have been up and linked for 90 s")
}
