// These tests carry all the nodes' traffic, and sign hundreds of long queries a second, in their own process. Under the
// race detector that process falls behind, whatever the nodes do. So CI runs them without it.

//go:build !race

package node_test

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/dial"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	p "ferrowmere.coop/tallyline/protocol"
)

// thinLines restarts the nodes so that each can send its peers only so many bits a second in all. Traffic with devices has no limit.
func (c *committee) thinLines(bits float64) {
	c.Stop()
	lines := make([]*rate.Limiter, len(c.Nodes))
	for i := range lines {
		lines[i] = rate.NewLimiter(rate.Limit(bits/8), 64<<10)
	}
	carry := func(from, to net.Conn, line *rate.Limiter) {
		defer to.Close()
		for buffer := make([]byte, 4<<10); ; {
			n, err := from.Read(buffer)
			if line.WaitN(c.ctx, n) != nil || err != nil {
				return
			}
			to.Write(buffer[:n])
		}
	}
	for i, node := range c.Nodes {
		node.Config.Dial = map[string]string{}
		for j, other := range c.Roster.Charter.Nodes {
			listener := fixture.Must(net.Listen("tcp", "127.0.0.1:0"))
			c.t.Cleanup(func() { listener.Close() })
			node.Config.Dial[other.Peer] = listener.Addr().String()
			go func() {
				for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
					if far, err := net.Dial("tcp", other.Peer); err != nil {
						near.Close()
					} else {
						go carry(near, far, lines[i])
						go carry(far, near, lines[j])
					}
				}
			}()
		}
		require.NoError(c.t, node.SaveConfig())
	}
	require.NoError(c.t, c.Start(c.ctx))
}

// reconnectDuring gives seven honest nodes the 50 Mbit/s that the runbook asks for. Once an attack has run for 30 s,
// a crowd of 100 honest members reconnects, each on a connection of its own. All must sync and read their accounts.
func reconnectDuring(t *testing.T, prepare func(c *committee) (attack func(ctx context.Context, node int, sent *atomic.Int64))) {
	quirks := map[int]string{}
	for i := range 7 {
		quirks[i] = "2 cores"
	}
	c := startCommittee(t, 7, quirks)
	var crowd []*member
	for range 100 {
		crowd = append(crowd, c.enrol())
	}
	attack := prepare(c)
	c.thinLines(50e6)
	reconnect := func(when string) int {
		ctx, cancel := context.WithTimeout(c.ctx, 30*time.Second) // what the command line waits
		defer cancel()
		var group sync.WaitGroup
		var refilled, informed atomic.Int64
		began := time.Now()
		for _, m := range crowd {
			group.Go(func() {
				transport := dial.New(dial.Options{})
				defer transport.Close()
				r, err := client.New(c.client.Roster(), transport, client.Options{}).Exchange(ctx, m.device, client.Plan{})
				if r.Refilled {
					refilled.Add(1)
				}
				if err == nil {
					informed.Add(1)
				} else {
					t.Log(err)
				}
			})
		}
		group.Wait()
		t.Logf("%s: %d of %d devices were refilled and %d read their accounts, in %v", when, refilled.Load(), len(crowd), informed.Load(), time.Since(began).Round(time.Millisecond))
		return int(informed.Load())
	}
	require.Equal(t, len(crowd), reconnect("before"))

	ctx, stop := context.WithCancel(c.ctx)
	var group sync.WaitGroup
	defer func() { stop(); group.Wait() }()
	var sent atomic.Int64
	began := time.Now()
	for i := range c.Nodes {
		group.Go(func() { attack(ctx, i, &sent) })
	}
	time.Sleep(30 * time.Second)
	informed := reconnect("during")
	t.Logf("the attacker sent each node %.0f Mbit/s", float64(sent.Load())*8/7e6/time.Since(began).Seconds())
	require.Equal(t, len(crowd), informed)
}

// One steward of three sends the longest queries, and hangs up on each after a second. Each goes whole to the peers who are
// to sign it, and stays in the link's queue though its place is free again. All other reads wait behind those.
func TestLong_OneStewardsLongQueriesCannotStopAllReads(t *testing.T) {
	reconnectDuring(t, func(c *committee) func(context.Context, int, *atomic.Int64) {
		_, eve := c.twoOfThree()
		return func(ctx context.Context, node int, sent *atomic.Int64) {
			raw := c.query(node, eve, p.Query{
				Kind: p.QueryReport, Report: p.TradeReport, Height: c.client.Newest().Height,
				Spends: longSpends(p.MaxPage), ShortHashes: make([]p.ShortHash, p.MaxPage),
				Names: slices.Repeat([]string{strings.Repeat("x", p.MaxNameBytes)}, p.MaxPage),
			})
			var group sync.WaitGroup
			for range 32 {
				group.Go(func() {
					transport := dial.New(dial.Options{})
					defer transport.Close()
					for ctx.Err() == nil {
						brief, cancel := context.WithTimeout(ctx, time.Second)
						if _, err := transport.Read(brief, c.Roster.Charter.Nodes[node], raw); p.CodeOf(err) == p.Busy {
							time.Sleep(100 * time.Millisecond)
						}
						sent.Add(int64(len(raw)))
						cancel()
					}
				})
			}
			group.Wait()
		}
	})
}

// longSpends returns names of spends that take 14 bytes each.
func longSpends(count int) []p.SpendID {
	spends := make([]p.SpendID, count)
	for i := range spends {
		spends[i] = p.SpendID{Device: p.DeviceID(1<<30 + i%2<<30), Seq: 1 << 60}
	}
	return spends
}

// Three members do the same within their allowances: those of a device, a barred device and the recovery key.
func TestLong_ThreeMembersLongQueriesCannotStopAllReads(t *testing.T) {
	reconnectDuring(t, func(c *committee) func(context.Context, int, *atomic.Int64) {
		var readers []device.Identity
		for range 3 {
			paper := fixture.Key(fmt.Sprint("member ", len(c.members), "'s paper"))
			m, spare := c.enrol(), fixture.Key("spare")
			added := fixture.Must(c.client.Order(c.ctx, p.Action{Kind: p.AddDevice, Account: m.Account, Key: p.PublicKeyOf(spare)}, paper))
			fixture.Must(c.client.Submit(c.ctx, c.signSync(spare, added.Device, 0, p.Entry{To: m.Account, Amount: 1}))) // with no grant
			for _, key := range []ed25519.PrivateKey{m.Key, spare, paper} {
				readers = append(readers, device.Identity{Key: key, Account: m.Account})
			}
		}
		return func(ctx context.Context, node int, sent *atomic.Int64) {
			var group sync.WaitGroup
			transport := dial.New(dial.Options{})
			defer transport.Close()
			for range throttle.Every(ctx, 300*time.Millisecond) {
				for _, reader := range readers {
					group.Go(func() {
						raw := c.query(node, reader.Key, p.Query{Kind: p.QueryUpdate, Account: reader.Account, Spends: longSpends(p.MaxUpdateSpends)})
						sent.Add(int64(len(raw)))
						transport.Read(ctx, c.Roster.Charter.Nodes[node], raw)
					})
				}
			}
			group.Wait()
		}
	})
}
