package node_test

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client/dial"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	p "ferrowmere.coop/tallyline/protocol"
)

// Two nodes are down. A member's query is about to expire, and the block of its own hand-in makes it do so. So four peers
// refuse to sign, and the node waits for the two. If that were load, one allowance of such reads would keep callers out.
func TestLong_ReadsThatHonestPeersHaveRefusedAreNoLoad(t *testing.T) {
	c := startCommittee(t, 7, nil)
	m := c.enrol()
	c.remembering(m)
	pad(m.device)
	c.Nodes[5].Kill()
	c.Nodes[6].Kill()
	transport := dial.New(dial.Options{})
	defer transport.Close()
	ctx, stop := context.WithCancel(c.ctx)
	defer stop()

	for n := uint64(1); n <= 5; n++ { // A block that comes too soon spoils an attempt.
		c.update(0, m, p.Query{})
		last := fixture.Must(c.client.Recent(c.ctx))
		raw := c.query(0, m.Key, p.Query{Kind: p.QueryUpdate, Account: m.Account, Time: last.Time.Add(-p.QueryLifetime), HandIns: [][]byte{c.handIn(m.device, n)}})
		ended := make(chan error, 1)
		go func() {
			_, err := transport.Read(ctx, c.Roster.Charter.Nodes[0], raw)
			ended <- err
		}()
		var since time.Time // from when the read has been no load, with its hand-in through
		c.await("the read to end, or to be no load", func() bool {
			if c.health(0).Certified <= last.Height || !bytes.Contains(c.admin(0, "/metrics"), []byte("\ntallyline_load 0\n")) {
				since = time.Now()
			}
			return len(ended) > 0 || !since.IsZero() && time.Since(since) > time.Second
		})
		if len(ended) == 0 {
			return
		}
		t.Log(<-ended)
	}
	require.Fail(t, "each read counted as load for as long as it lasted")
}
