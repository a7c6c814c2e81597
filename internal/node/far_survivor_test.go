package node_test

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/node/recovery"
	"ferrowmere.coop/tallyline/internal/store"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// distantAddress leads to an address whose replies come late, but at full speed.
func distantAddress(t *testing.T, address string, delay time.Duration) string {
	listener := fixture.Must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { listener.Close() })
	type piece struct {
		data []byte
		due  time.Time
	}
	carry := func(from, to net.Conn, delay time.Duration) {
		pieces := make(chan piece, 1024)
		defer close(pieces)
		go func() {
			for p := range pieces {
				time.Sleep(time.Until(p.due))
				_, _ = to.Write(p.data) // The other direction notices a failure.
			}
			to.Close()
		}()
		for {
			data := make([]byte, 16<<10)
			n, err := from.Read(data)
			if err != nil {
				return
			}
			pieces <- piece{data[:n], time.Now().Add(delay)}
		}
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			if far, err := net.Dial("tcp", address); err != nil {
				near.Close()
			} else {
				go carry(near, far, 0)
				go carry(far, near, delay)
			}
		}
	}()
	return listener.Addr().String()
}

// Six nodes are back on old backups, and the one archive that survived is 40 ms further away than they are from each
// other. Nobody lies. The first four peers to answer tell of nothing, and the survivor's blocks are too many to vote on.
func TestLong_ARecoveryFetchesTheOneGoodArchiveThoughItIsTheFurthestAway(t *testing.T) {
	recoverFromADistantArchive(t, "")
}

// The same, with replies that take longer than a fetch at first waits for.
func TestLong_ARecoveryFetchesTheOneGoodArchiveThoughItIsSlowToServe(t *testing.T) {
	recoverFromADistantArchive(t, "serves blocks from far away")
}

func recoverFromADistantArchive(t *testing.T, quirk string) {
	const survivor = 6
	c := startCommittee(t, 7, nil)
	c.Stop()
	distant := distantAddress(t, c.Nodes[survivor].Config.Listen.Peer, 40*time.Millisecond)
	for i, n := range c.Nodes {
		c.forget(i, 0)
		n.Config.Dial = map[string]string{c.Nodes[survivor].Config.Listen.Peer: distant}
		require.NoError(t, n.SaveConfig())
	}
	l, archive := ledger.New(c.Roster.Charter), fixture.Must(store.Open(c.Nodes[survivor].StoreDir(), store.Options{}))
	var last protocol.Certificate
	for l.Height() <= recovery.MaxBlocks { // a quarter of an hour of everyday trade
		applied := l.Apply(l.Height()+1, c.Roster.Charter.Founded, nil)
		require.NoError(t, archive.Append(&applied.Block, nil))
		last.Outcome = applied.Outcome
	}
	for i := range 5 {
		last.Votes = append(last.Votes, protocol.Vote{Node: i, Signature: last.Outcome.Sign(c.Roster.Ledger, c.Nodes[i].Key)})
	}
	require.NoError(t, archive.Certify(&last, true))
	require.NoError(t, archive.Close())

	c.freeze(0, 1, 2, 3, 4, 5, survivor)
	c.start(0, 1, 2, 3, 4, 5)
	c.awaitLevel(0, 1, 2, 3, 4, 5)
	c.Nodes[survivor].Env = []string{quirkVariable + "=" + quirk}
	c.start(survivor)
	began := time.Now()
	c.recover(acceptingLoss)
	require.Less(t, time.Since(began), time.Minute)
	c.awaitEpoch(1, 0, 1, 2, 3, 4, 5, survivor)
	require.Greater(t, c.health(0).Applied, last.Outcome.Height)
}

// The runbook says that one disk from after a change is enough. A node that
// lacks two handovers must hear of them from that disk's node, which is never among the first four to answer.
func TestLong_ARecoveryLearnsOfTwoHandoversFromTheNodeThatIsFurthestAway(t *testing.T) {
	const survivor = 6
	c := startCommittee(t, 7, nil)
	m, snapshots := c.enrol(), t.TempDir()
	c.Stop()
	for i := range survivor {
		require.NoError(t, os.CopyFS(filepath.Join(snapshots, fmt.Sprint(i)), os.DirFS(c.Nodes[i].DataDir())))
	}
	require.NoError(t, c.Start(c.ctx))
	for epoch := range uint32(2) {
		_, err := c.client.SubmitOrder(c.ctx, c.change(c.Roster.Charter.Nodes), c.Steward) // any handover will do
		require.NoError(t, err)
		c.awaitEpoch(epoch+1, 0, 1, 2, 3, 4, 5, survivor)
	}
	require.NoError(t, m.sync(c.ctx))
	c.Stop()
	c.freeze(survivor)
	distant := distantAddress(t, c.Nodes[survivor].Config.Listen.Peer, 40*time.Millisecond)
	for i, n := range c.Nodes[:survivor] {
		require.NoError(t, n.Wipe())
		require.NoError(t, os.CopyFS(n.DataDir(), os.DirFS(filepath.Join(snapshots, fmt.Sprint(i)))))
		require.NoError(t, errors.Join(recovery.Restored(n.Home), recovery.Freeze(n.Home, 2)))
		n.Config.Dial = map[string]string{c.Nodes[survivor].Config.Listen.Peer: distant}
		require.NoError(t, n.SaveConfig())
	}
	c.start(0, 1, 2, 3, 4, 5)
	time.Sleep(3 * time.Second)
	c.start(survivor)
	began := time.Now()
	c.recover(acceptingLoss)
	require.Less(t, time.Since(began), time.Minute)
	c.awaitEpoch(3, 0, 1, 2, 3, 4, 5, survivor)
}
