package node_test

import (
	"context"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/protocol"
)

// standInLine has a stranger open some connections to a port, and then 70 more a second, until stop is called or
// ctx ends. It sends no byte on any of them.
func standInLine(ctx context.Context, address string, first int) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var conns []net.Conn
	connect := func() {
		if conn, err := (&net.Dialer{Timeout: time.Second}).DialContext(ctx, "tcp", address); err == nil {
			conns = append(conns, conn)
		}
		if len(conns) > first+1000 { // which the node has let in by now
			conns[0].Close()
			conns = conns[1:]
		}
	}
	for range first {
		connect()
	}
	var group sync.WaitGroup
	group.Go(func() {
		for tick := time.Tick(time.Second / 70); ctx.Err() == nil; <-tick {
			connect()
		}
		for _, conn := range conns {
			conn.Close()
		}
	})
	return func() { cancel(); group.Wait() }
}

// The present nodes give a newcomer ten seconds to shake hands at its devices' port. If it let callers in slowly and in
// turn, one address with no key could keep the stewards from ever replacing a node.
func TestLong_AStrangerWhoKeepsConnectingCannotBlockAChangeOfCommittee(t *testing.T) {
	c := startCommittee(t, 4, nil)
	c.enrol()
	next := c.Roster.Committee().Next()
	next.Nodes[3] = c.newcomer()
	change := func() error {
		_, err := c.client.Order(c.ctx, protocol.Action{Kind: protocol.ChangeCommittee, Committee: next}, c.Steward)
		return err
	}
	stop := standInLine(c.ctx, next.Nodes[3].API, 1500)
	defer stop()
	var err error
	for range 2 {
		if err = change(); err == nil {
			return
		}
		t.Log(err)
	}
	stop()
	require.NoError(t, change(), "with the stranger gone")
	t.Errorf("the change was refused only while the stranger kept connecting: %v", err)
}

// A device that knows only retired nodes must still get past the stranger.
func TestLong_AStrangerWhoKeepsConnectingCannotHideAHandover(t *testing.T) {
	c := startCommittee(t, 1, nil)
	m := c.enrol()
	next := c.Roster.Committee().Next()
	next.Nodes = slices.Replace(next.Nodes, 0, 1, c.newcomer())
	_, err := c.client.Order(c.ctx, protocol.Action{Kind: protocol.ChangeCommittee, Committee: next}, c.Steward)
	require.NoError(t, err)
	c.transport.Close() // so that the device has to connect

	stop := standInLine(c.ctx, c.Roster.Charter.Nodes[0].API, 3000)
	defer stop()
	ctx, cancel := context.WithTimeout(c.ctx, 30*time.Second) // what the command line waits
	defer cancel()
	_, err = client.New(c.Roster, c.transport, client.Options{}).Sync(ctx, m.device, 0)
	if stop(); err != nil {
		require.NoError(t, m.sync(c.ctx), "with the stranger gone")
	}
	require.NoError(t, err)
}

// Operators and stewards need a node most when it has no quorum.
func TestLong_AStrangerWhoKeepsConnectingCannotHideANodeThatHasNoQuorum(t *testing.T) {
	c := startCommittee(t, 4, nil)
	c.enrol()
	for _, node := range c.Nodes[1:] {
		node.Kill()
	}
	node := c.Roster.Charter.Nodes[0]
	require.Eventually(t, func() bool {
		_, err := c.transport.Submit(c.ctx, node, []byte("rubbish"), 0)
		return protocol.CodeOf(err) == protocol.Unavailable
	}, time.Minute, 100*time.Millisecond)
	c.transport.Close() // so that it has to connect

	defer standInLine(c.ctx, node.API, 3000)()
	ctx, cancel := context.WithTimeout(c.ctx, 30*time.Second) // what the command line waits
	defer cancel()
	_, err := c.transport.Connect(ctx, node)
	require.NoError(t, err)
}
