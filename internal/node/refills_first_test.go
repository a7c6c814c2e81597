package node_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/dial"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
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

// The shop's payer never syncs, so only the shop's own visit can settle its receipts.
func TestLong_InARushAPayeeSettlesInOneVisitOnOneConnection(t *testing.T) {
	const receipts = 40
	c := startCommittee(t, 4, nil)
	shop, gone := c.enrol(), c.enrol()
	for range 60 {
		c.enrol()
	}
	payers := c.members[2:]
	syncAll := func(members []*member) {
		var syncs errgroup.Group
		for _, m := range members {
			syncs.Go(func() error { return m.sync(c.ctx) })
		}
		require.NoError(t, syncs.Wait())
	}
	syncAll(c.members)

	var dials atomic.Int64
	transport := dial.New(dial.Options{Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		dials.Add(1)
		return new(net.Dialer).DialContext(ctx, network, address)
	}})
	defer transport.Close()
	own := client.New(c.Roster, transport, client.Options{Patience: patience, First: c.Roster.Charter.Nodes[0]})
	for rush, visits := false, 0; !rush; { // On a busy machine, the rush may be over before the shop has synced.
		for range receipts {
			fixture.Must(shop.device.Receive(fixture.Must(gone.device.Pay(device.Bill{To: shop.Account, Amount: 1})).Receipt))
		}
		for _, m := range payers {
			for range 500 {
				require.NoError(t, m.pay(gone, 1))
			}
		}
		time.Sleep(2 * time.Second) // An account adds to a rush only so often.
		syncAll(payers)
		r := fixture.Must(own.Exchange(c.ctx, shop.device, client.Plan{Lines: 1, Refilled: func(s client.Synced) { rush = s.Rush }}))
		visits++
		require.Equal(t, []any{receipts, 0, true}, []any{len(r.Paid), r.Waiting, r.Appointment == nil})
		require.EqualValues(t, visits*receipts, r.Account.Balance)
		require.LessOrEqual(t, dials.Load(), int64(visits))
	}
}

func TestAShopHearsOfEachPaymentWithoutPolling(t *testing.T) {
	c := startCommittee(t, 4, nil)
	shop, payer, other := c.enrol(), c.enrol(), c.enrol()
	require.NoError(t, payer.sync(c.ctx))
	seated := func() (guests int) {
		for node := range c.Nodes {
			guests += c.metric(node, "tallyline_seated")
		}
		return guests
	}
	for range 3 {
		heard, since := make(chan error, 1), payer.client.Newest().Height
		go func() { heard <- shop.client.AwaitNews(c.ctx, shop.device, since) }()
		c.await("the shop to wait at f+1 nodes", func() bool { return seated() >= 2 })
		require.NoError(t, errors.Join(payer.pay(other, 1), payer.sync(c.ctx)))
		require.Empty(t, heard)
		require.NoError(t, errors.Join(payer.pay(shop, 1), payer.sync(c.ctx)))
		paid := time.Now()
		require.NoError(t, <-heard)
		t.Log("heard after", time.Since(paid))
		require.Less(t, time.Since(paid), client.LongestCall/2, "it heard only when its call ended")
		c.await("the seats to be free", func() bool { return seated() == 0 })
	}
}

func TestOnlyAnAccountsOwnKeysMayWaitForItsNews(t *testing.T) {
	c := startCommittee(t, 4, nil)
	shop, neighbour := c.enrol(), c.enrol()
	require.NoError(t, shop.sync(c.ctx))
	c.update(0, shop, protocol.Query{})
	q := protocol.Query{Kind: protocol.QueryUpdate, Account: shop.Account, Newest: true, Since: shop.client.Newest().Height, Limit: 1}
	wait := func(key ed25519.PrivateKey) (client.Advice, error) {
		return c.transport.Wait(c.ctx, c.Roster.Charter.Nodes[0], client.Wait{Query: c.query(0, key, q), For: 100 * time.Millisecond})
	}
	for _, key := range []ed25519.PrivateKey{neighbour.Key, fixture.Key("stranger"), c.Steward} {
		_, err := wait(key)
		fixture.WantCode(t, err, protocol.NotAllowed)
	}
	require.Equal(t, client.NotYet, fixture.Must(wait(shop.Key)).Word)
}

func TestANodeThatRetiresSendsAwayThoseWhoWaitForNews(t *testing.T) {
	c := startCommittee(t, 4, nil)
	shop, nodes := c.enrol(), slices.Clone(c.Roster.Charter.Nodes)
	require.NoError(t, shop.sync(c.ctx))
	q := protocol.Query{Kind: protocol.QueryUpdate, Account: shop.Account, Newest: true, Since: shop.client.Newest().Height, Limit: 1}
	leaver, last := nodes[0], make(chan client.Advice, 1)
	nodes[0] = c.newcomer()
	c.update(0, shop, protocol.Query{})
	var waits errgroup.Group
	waits.Go(func() error {
		for {
			advice, err := c.transport.Wait(c.ctx, leaver, client.Wait{Query: c.query(0, shop.Key, q), For: client.LongestCall})
			if err != nil || advice.Word != client.NotYet {
				last <- advice
				return err
			}
		}
	})
	c.await("the shop to sit down", func() bool { return c.metric(0, "tallyline_seated") == 1 })
	fixture.Must(c.client.SubmitOrder(c.ctx, c.change(nodes), c.Steward))
	require.NoError(t, waits.Wait(), "it was kept until its call ended")
	require.Equal(t, client.NoSeat, (<-last).Word)
}
