package node_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/dial"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	p "ferrowmere.coop/tallyline/protocol"
)

// Four honest nodes, 30,000 accounts. One steward of three keeps 300 reports of 200 bytes open at each node.
func TestLong_OneStewardsReadsCannotShutDevicesOut(t *testing.T) {
	const each = "2 cores"
	c := startCommittee(t, 4, map[int]string{0: each, 1: each, 2: each, 3: each})
	members := make([]*member, 200)
	var openings []p.Opening
	for i := range members {
		openings = append(openings, p.Opening{Name: "m", Limit: 100_00, Devices: []p.Enrolment{{Key: fixture.Public(fmt.Sprint("k", i))}}})
	}
	opened := fixture.Must(c.client.Order(c.ctx, p.Action{Kind: p.OpenAccounts, Openings: openings}, c.Steward))
	for i := range members {
		m := &member{Identity: device.Identity{Key: fixture.Key(fmt.Sprint("k", i)), Account: opened.Account + p.AccountID(i), Device: opened.Device + p.DeviceID(i)}}
		m.device, members[i] = fixture.Must(device.Create(new(device.Memory), device.Config{Roster: c.Roster, Light: true}, m.Identity)), m
	}
	var group sync.WaitGroup
	for i := range 75 {
		group.Go(func() {
			var openings []p.Opening
			for j := range 400 {
				openings = append(openings, p.Opening{Name: fmt.Sprint("Anna Maria Member ", 99999-i*400-j), Limit: 100})
			}
			fixture.Must(c.client.Order(c.ctx, p.Action{Kind: p.OpenAccounts, Openings: openings}, c.Steward))
		})
	}
	group.Wait()
	_, eve := c.twoOfThree()
	crowd := func() (done int64, took time.Duration) { // each device on a connection of its own, as in life
		ctx, cancel := context.WithTimeout(c.ctx, 20*time.Second)
		defer cancel()
		var n atomic.Int64
		var group sync.WaitGroup
		start := time.Now()
		for _, m := range members {
			group.Go(func() {
				transport := dial.New(dial.Options{})
				defer transport.Close()
				if _, err := client.New(c.client.Roster(), transport, client.Options{}).Sync(ctx, m.device, 0); err == nil {
					n.Add(1)
				}
			})
		}
		group.Wait()
		return n.Load(), time.Since(start)
	}
	n, took := crowd()
	t.Logf("before: %d of 200 devices synced in %v", n, took)

	ctx, stop := context.WithCancel(c.ctx)
	var answered, bytes atomic.Int64
	for _, node := range c.Roster.Charter.Nodes {
		recent := fixture.Must(c.client.Recent(c.ctx))
		q := p.SignQuery(c.Roster.Ledger, eve, p.Query{Kind: p.QueryReport, Report: p.Dormant, Sort: "name", Limit: 1, Alone: true, Height: recent.Height, Node: node.Key, Time: recent.Time})
		for range 300 {
			group.Go(func() {
				transport := dial.New(dial.Options{})
				defer transport.Close()
				for ctx.Err() == nil {
					if _, err := transport.Read(ctx, node, q); err == nil {
						answered.Add(1)
						bytes.Add(int64(len(q)))
					} else {
						time.Sleep(50 * time.Millisecond)
					}
				}
			})
		}
	}
	start := time.Now()
	time.Sleep(20 * time.Second)
	n, took = crowd()
	t.Logf("during: %d of 200 devices synced in %v; the steward had %d answers, for %.0f bytes of queries a second", n, took, answered.Load(), float64(bytes.Load())/time.Since(start).Seconds())
	payer, shop := members[0], members[1]
	receipt := fixture.Must(payer.device.Pay(device.Bill{To: shop.Account, Amount: 1})).Receipt
	fixture.Must(shop.device.Receive(receipt))
	brief, cancel := context.WithTimeout(c.ctx, 30*time.Second)
	defer cancel()
	start = time.Now()
	_, err := c.client.Exchange(brief, shop.device, client.Plan{Why: client.Urgent, ReceiptsOnly: true})
	t.Logf("settling one receipt: %v after %v", err, time.Since(start))
	stop()
	group.Wait()
	require.NoError(t, err)
	require.EqualValues(t, 200, n)
}

// Four honest nodes. One steward of three keeps her own account busy for four minutes, then asks for it 2,000 times in one report, at the old height.
func TestLong_OneStewardsChosenReportCannotStallSyncs(t *testing.T) {
	const each = "8 cores"
	c := startCommittee(t, 4, map[int]string{0: each, 1: each, 2: each, 3: each})
	m := c.enrol()
	var openings p.Opening
	for i := range 4 {
		openings.Devices = append(openings.Devices, p.Enrolment{Key: fixture.Public(fmt.Sprint("e", i))})
	}
	openings.Limit = creditLimit
	opened := fixture.Must(c.client.Order(c.ctx, p.Action{Kind: p.OpenAccounts, Openings: []p.Opening{openings}}, c.Steward))
	_, eve := c.twoOfThree()
	require.NoError(t, m.sync(c.ctx))
	old := fixture.Must(c.client.Recent(c.ctx)).Height
	busy, cancel := context.WithTimeout(context.Background(), 240*time.Second)
	defer cancel()
	var group sync.WaitGroup
	for i, node := range c.Roster.Charter.Nodes {
		group.Go(func() {
			id := device.Identity{Key: fixture.Key(fmt.Sprint("e", i)), Account: opened.Account, Device: opened.Device + p.DeviceID(i)}
			var head p.Hash
			var entries []p.Entry
			for first, n := uint64(1), uint64(1); busy.Err() == nil; n++ {
				segment := p.NewSegment(id.Device, first, head, entries)
				next := segment.HeadAt(segment.Last())
				if _, err := c.transport.Submit(busy, node, p.SignSync(c.Roster.Ledger, id.Key, segment, next, p.Request{Number: n, Demand: p.Demand{Want: 1000}}), 1); err != nil {
					time.Sleep(20 * time.Millisecond)
					continue
				}
				first, head, entries = segment.Last()+1, next, []p.Entry{{To: m.Account, Amount: 1}}
			}
		})
	}
	group.Wait()
	beats := startPacemaker(t, len(c.Nodes))
	ctx, stop := context.WithTimeout(context.Background(), 100*time.Second)
	defer stop()
	c.costliestSync(ctx, m, beats, 3*time.Second)
	recent := fixture.Must(m.client.Recent(ctx))
	t.Logf("%d blocks since the old height", recent.Height-old)
	var answered atomic.Int64
	for _, node := range c.Roster.Charter.Nodes {
		q := p.Query{Kind: p.QueryReport, Report: p.Chosen, Alone: true, Height: old, Node: node.Key, Time: recent.Time}
		for range p.MaxPage {
			q.Accounts = append(q.Accounts, opened.Account)
		}
		raw := p.SignQuery(c.Roster.Ledger, eve, q)
		for range 3 {
			group.Go(func() {
				for ctx.Err() == nil {
					if _, err := c.transport.Read(ctx, node, raw); err == nil {
						answered.Add(1)
					} else {
						time.Sleep(50 * time.Millisecond)
					}
				}
			})
		}
	}
	during := c.costliestSync(ctx, m, beats, 30*time.Second)
	stop()
	group.Wait()
	t.Logf("%d reports of 2 KB answered", answered.Load())
	c.requireNoStall(during)
}

// With its peers gone, a node keeps each read waiting for a signature. It takes 32 from one steward, and refuses the rest.
func TestAStewardsReadsBeyondTheBoundAreRefused(t *testing.T) {
	c := startCommittee(t, 4, map[int]string{1: "signs no updates"}) // It stays, so node 0 is not cut off, and its reads wait.
	c.enrol()
	recent, node := fixture.Must(c.client.Recent(c.ctx)), c.Roster.Charter.Nodes[0]
	raw := p.SignQuery(c.Roster.Ledger, c.Steward, p.Query{Kind: p.QueryOverview, Height: recent.Height, Node: node.Key, Time: recent.Time})
	fixture.Must(c.transport.Read(c.ctx, node, raw))
	for _, peer := range c.Nodes[2:] {
		peer.Kill()
	}
	const allowed, extra = 32, 8
	results := make(chan error, allowed+extra)
	for range allowed + extra {
		go func() {
			_, err := c.transport.Read(c.ctx, node, raw)
			results <- err
		}()
	}
	for range extra {
		require.Equal(t, p.Busy, p.CodeOf(<-results))
	}
}
