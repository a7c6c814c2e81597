package client_test

import (
	"github.com/stretchr/testify/require"

	. "ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// A counter is a device that is set up as the command line sets one up: with a history, and 100 recent entries.
type counter struct {
	member
	history *History
	lists   *stall
}

func (n *network) newCounter(id device.Identity) counter {
	lists := new(stall)
	c := counter{member{memory: new(device.Memory), n: n}, lists.openHistory(), lists}
	config := n.config()
	config.Recent, config.History = 100, c.history
	c.Device = fixture.Must(device.Create(c.memory, config, id))
	return c
}

// openCounters opens an account with some devices, and syncs each.
func (n *network) openCounters(limit protocol.Amount, count int) (counters []counter) {
	account, _ := n.Open(limit)
	for range count {
		counters = append(counters, n.addCounter(account))
	}
	for _, c := range counters {
		c.visit()
	}
	return counters
}

func (n *network) addCounter(account protocol.AccountID, replaces ...protocol.DeviceID) counter {
	key := ledgertest.NewKey()
	added := n.Order(NewDevice{Replaces: replaces}.Action(account, protocol.PublicKeyOf(key)))
	return n.newCounter(device.Identity{Key: key, Account: account, Device: added.Device})
}

// visit is `tallyline sync`.
func (c counter) visit() Reconnected {
	client := c.n.client()
	r := fixture.Must(client.Refresh(c.n.soon(), c.Device, c.history, ReconnectOptions{MaxNews: 100, Till: true}))
	for r.MaxNews > 0 && r.Account != nil && !r.Synced.Rush && c.history.Lacks() {
		require.NoError(c.n.t, client.Fill(c.n.soon(), c.Device, c.history))
	}
	return r
}

// show is `tallyline receive`.
func (c counter) show(receipt string) Received {
	return fixture.Must(Receive(c.Device, c.history, receipt, "", 0))
}

func calledGood(r Received) bool { return r.Progress == device.Saved }
