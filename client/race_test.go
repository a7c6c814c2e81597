package client_test

import (
	"cmp"
	"context"
	"sync/atomic"
	"testing"
	"time"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// A link takes its time to connect.
type link struct {
	*network
	handshakes map[int]time.Duration // by node; the rest take usual
	usual      time.Duration
	dials      *atomic.Int32
}

func (l link) Connect(ctx context.Context, node protocol.Node) (time.Duration, error) {
	l.dials.Add(1)
	handshake := cmp.Or(l.handshakes[l.Founding.Committee().Index(node.Key)], l.usual)
	return handshake, throttle.Sleep(ctx, handshake)
}

// over returns a client that tries the nodes in order.
func (n *network) over(l *link, options client.Options) *client.Client {
	l.network, l.dials, options.Random = n, new(atomic.Int32), func(n int64) int64 { return n - 1 }
	return client.New(n.Founding, l, options)
}

const ms, never = time.Millisecond, time.Hour

func TestConnectionsAreRacedAndUploadsAreNot(t *testing.T) {
	type slow = map[int]time.Duration
	for name, c := range map[string]struct {
		link           link
		stalling       []int
		took           time.Duration
		dials, uploads int
	}{
		"all is well":                       {link{usual: 50 * ms}, nil, 50 * ms, 1, 1},
		"two nodes are cut off":             {link{usual: 50 * ms, handshakes: slow{0: never, 1: never}}, nil, 250 * ms, 3, 1},
		"three are":                         {link{usual: 50 * ms, handshakes: slow{0: never, 1: never, 3: never}}, nil, 250 * ms, 3, 1},
		"the first three are":               {link{usual: 50 * ms, handshakes: slow{0: never, 1: never, 2: never}}, nil, 20250 * ms, 4, 1},
		"the link is slow":                  {link{usual: 2000 * ms}, nil, 2000 * ms, 3, 1},
		"a crowd is waiting":                {link{usual: 45000 * ms}, nil, 45000 * ms, 5, 1},
		"two shake hands and then stall":    {link{usual: 50 * ms, handshakes: slow{2: 51 * ms}}, []int{0, 1}, 326 * ms, 3, 3},
		"one is cut off and another stalls": {link{usual: 50 * ms, handshakes: slow{0: never, 2: 60 * ms, 4: 60 * ms}}, []int{1}, 525 * ms, 5, 2},
		"one stalls, and the rest are full": {link{usual: 5000 * ms, handshakes: slow{0: 50 * ms, 2: 6000 * ms}}, []int{0}, 5275 * ms, 3, 2},
	} {
		simulate(t, func(t *testing.T, n *network) {
			payer, start := n.newMember(1000), time.Now()
			n.set(silent, c.stalling...)
			fixture.Must(n.over(&c.link, client.Options{}).Sync(n.soon(), payer.Device, 0))
			took := time.Since(start).Truncate(ms)
			if _, uploads := n.count(); took != c.took || uploads != c.uploads || int(c.link.dials.Load()) != c.dials {
				t.Errorf("%s: %d connections and %d uploads in %v", name, c.link.dials.Load(), uploads, took)
			}
		})
	}
}

func TestASlowCommitteeIsNotSentMoreBecauseItIsSlow(t *testing.T) {
	for name, c := range map[string]struct {
		link   link
		answer time.Duration
	}{
		"it has kept the device waiting to connect": {link{usual: 10 * time.Second}, 5 * time.Second},
		"only one node has had room":                {link{usual: 10 * time.Second, handshakes: map[int]time.Duration{0: 50 * ms}}, 9 * time.Second},
	} {
		simulate(t, func(t *testing.T, n *network) {
			payer := n.newMember(1000)
			n.set(manner{delay: c.answer}, all...)
			fixture.Must(n.over(&c.link, client.Options{}).Sync(n.soon(), payer.Device, 0))
			if _, uploads := n.count(); uploads != 1 || c.link.dials.Load() != 3 {
				t.Errorf("%s: %d connections and %d uploads", name, c.link.dials.Load(), uploads)
			}
		})
	}
}

func TestWithinThreeSecondsAClientSaysWhyItIsWaiting(t *testing.T) {
	for name, c := range map[string]struct {
		link    link
		manner  manner
		trouble client.Trouble
		by      time.Duration
	}{
		"every call fails":        {link{usual: ms}, dead, client.Unreachable, 7 * ms},
		"no node shakes hands":    {link{usual: never}, manner{}, client.Connecting, 2 * time.Second},
		"only a silent one does":  {link{usual: never, handshakes: map[int]time.Duration{0: ms}}, silent, client.Connecting, 2 * time.Second},
		"they say they are busy":  {link{usual: ms}, refusing(protocol.Busy), client.Busy, 2 * time.Second},
		"they have no quorum":     {link{usual: ms}, refusing(protocol.Unavailable), client.NotAnswering, 2 * time.Second},
		"they say nothing":        {link{usual: ms}, silent, client.NotAnswering, 2 * time.Second},
		"the link is merely slow": {link{usual: 1900 * ms}, manner{delay: time.Second}, "", 0},
	} {
		simulate(t, func(t *testing.T, n *network) {
			payer, start := n.newMember(1000), time.Now()
			n.set(c.manner, all...)
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			defer cancel()
			var first client.Trouble
			var at time.Duration
			_, _ = n.over(&c.link, client.Options{Waiting: func(trouble client.Trouble) {
				first, at = cmp.Or(first, trouble), cmp.Or(at, time.Since(start))
			}}).Sync(ctx, payer.Device, 0)
			if first != c.trouble || at != c.by {
				t.Errorf("%s: %q after %v", name, first, at)
			}
		})
	}
}

func TestAClientBeginsWithTheNodeThatItPrefersAndKeepsToOneThatServesIt(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		payer, preferred := n.newMember(1000), n.Founding.Charter.Nodes[4]
		n.set(dead, 0, 1, 2, 3, 5, 6)
		c := client.New(n.Founding, n, client.Options{Random: n.random, First: preferred})
		for range 10 {
			fixture.Must(c.Sync(n.soon(), payer.Device, 0))
		}
		if calls, _ := n.count(); calls != 10 {
			t.Fatalf("%d calls", calls)
		}
	})
}

func TestTwoSlowLiarsCostTheTimeOfOne(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		payer, start := n.newMember(1000), time.Now()
		n.set(manner{delay: 150 * ms}, all...)
		n.set(manner{delay: 150 * ms, confirm: func(f *protocol.Confirmation) { f.Votes = nil }}, 0, 1)
		fixture.Must(n.over(&link{usual: 50 * ms}, client.Options{}).Sync(n.soon(), payer.Device, 0))
		if took := time.Since(start); took > 400*ms {
			t.Errorf("the sync took %v", took)
		}
	})
}
