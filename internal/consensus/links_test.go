package consensus_test

import (
	"fmt"
	"testing"
	"time"

	"ferrowmere.coop/tallyline/internal/testkit/committee"
)

// One node is down, and the other six are three pairs that cannot reach each other. Each still reaches four.
func TestLong_ACommandWaitsForNoHeartbeatThoughThreePairsAreApart(t *testing.T) {
	c := committee.Found(t, 7)
	up := c.Nodes[:6]
	for i, n := range up {
		addresses := committee.AddressesOf(c.Nodes...)
		addresses[up[i^1].ID()] = "127.0.0.1:1"
		n.Config.Mesh.SetPeers(addresses)
		n.Config.Heartbeat = time.Hour
	}
	committee.Start(up...)
	committee.AwaitHeight(1, up...)
	// One node's commands, a block for each, meet every proposer's turn.
	for i := range c.Nodes {
		command, began := fmt.Sprint("command ", i), time.Now()
		if err := up[0].Engine.Submit([]byte(command)); err != nil {
			t.Fatal(err)
		}
		for sequenced := false; !sequenced; time.Sleep(10 * time.Millisecond) {
			if time.Since(began) > 20*time.Second {
				t.Fatalf("%s still waits for a block after 20 s", command)
			}
			c.Mu.Lock()
			_, sequenced = c.Sequenced[command]
			c.Mu.Unlock()
		}
	}
}
