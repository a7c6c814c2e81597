package node_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"ferrowmere.coop/tallyline/client/dial"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/protocol"
)

// No look-up ever ends, and a thousand wait at one node. Were they its load, it would let in fifteen callers a second.
func TestLong_ReadsOfEndlessCostHoldUpNoRefill(t *testing.T) {
	const members, readers, refills = 20, 50, 20
	quirk := "never finishes a look-up"
	c := startCommittee(t, 4, map[int]string{0: quirk, 1: quirk, 2: quirk, 3: quirk})
	for range members {
		c.enrol()
	}
	node := c.Roster.Charter.Nodes[0]
	reading, stop := context.WithCancel(c.ctx)
	var reads sync.WaitGroup
	var answered, putOff atomic.Int64
	defer func() { stop(); reads.Wait() }()
	for i := range members * readers {
		m := c.members[i%members]
		reads.Go(func() {
			for counted := false; throttle.Sleep(reading, 100*time.Millisecond) == nil; {
				_, err := c.transport.Read(reading, node, c.query(0, m.Key, protocol.Query{Kind: protocol.QueryUpdate, Account: m.Account}))
				if err == nil {
					answered.Add(1)
				} else if protocol.CodeOf(err) == protocol.Busy && !counted {
					counted = putOff.Add(1) > 0
				}
			}
		})
	}
	c.await("most readers to be told that their turn has not come", func() bool {
		require.Zero(t, c.metric(0, "tallyline_load"), "reads slow the door")
		return putOff.Load() > members*readers/2
	})

	var syncs errgroup.Group
	for _, m := range c.members {
		syncs.Go(func() error {
			for request := range uint64(refills) {
				fresh := dial.New(dial.Options{})
				_, err := fresh.Submit(c.ctx, node, c.signSync(m.Key, m.Device, request+1), 0)
				if fresh.Close(); err != nil {
					return err
				}
			}
			return nil
		})
	}
	require.NoError(t, syncs.Wait(), "each refill is confirmed at its first try, over a new connection")
	require.Zero(t, answered.Load())
}
