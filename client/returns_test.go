package client_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	. "ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// returnCost is what a slow node spends on a payee that comes back: a handshake, and a read that costs as much as a sync.
const returnCost = handshakeCost + syncCost

// A returning is a payee's link to slow nodes. A full queue says nothing, and the payee's kernel tries again as Linux does.
type returning struct {
	*network
	nodes map[protocol.PublicKey]*slowNode
	open  sync.Map
}

func (r *returning) Connect(ctx context.Context, node protocol.Node) (time.Duration, error) {
	if _, open := r.open.Load(node.Key); open {
		return 150 * ms, nil
	}
	for again, accepted := time.Second, make(chan struct{}); ctx.Err() == nil; again *= 2 {
		select {
		case r.nodes[node.Key].queue <- func() bool { close(accepted); return ctx.Err() == nil }:
			select {
			case <-accepted:
			case <-ctx.Done():
			}
			if throttle.Sleep(ctx, handshakeCost+150*ms) == nil {
				r.open.Store(node.Key, true)
				return 150 * ms, nil
			}
		default:
			_ = throttle.Sleep(ctx, again)
		}
	}
	return 0, ctx.Err()
}

func (r *returning) Read(ctx context.Context, node protocol.Node, query []byte) ([]byte, error) {
	r.nodes[node.Key].owed.Add(int64(syncCost))
	return r.network.Read(ctx, node, query)
}

// A homecoming is a crowd of payees who have all been put off within twenty seconds, and whose payer then comes.
type homecoming struct {
	work   time.Duration // how long the nodes that answer need for them, if they waste no time
	queue  time.Duration // how long a node takes over a full queue
	silent int           // nodes
	crowd  uint64        // which of many, whose devices choose differently
}

// play returns how long the last payee took to learn that it was paid. Each is a copy of one shop.
func (h homecoming) play(t *testing.T, n *network) time.Duration {
	var serving, payees sync.WaitGroup
	defer serving.Wait()
	nodes := map[protocol.PublicKey]*slowNode{}
	for i, node := range n.Founding.Charter.Nodes {
		if nodes[node.Key] = new(slowNode); i >= h.silent {
			nodes[node.Key].queue = make(chan func() bool, h.queue/returnCost)
			serving.Go(nodes[node.Key].run)
			defer close(nodes[node.Key].queue)
		}
	}
	defer synctest.Wait() // for the calls that payees have hung up on
	o := newShortage(n)
	var appointments [21]*Appointment // so that they were put off by different nodes
	for i := range appointments {
		appointments[i] = o.visit(nil).Appointment
	}
	o.payer.sync()
	o.gone.sync()
	time.Sleep(LongestRushWait)
	began, took := time.Now(), make([]time.Duration, int(h.work/returnCost)*(len(nodes)-h.silent))
	for i := range took {
		c := New(n.Founding, &returning{network: n, nodes: nodes}, Options{Handshake: 150 * ms, Random: rand.New(rand.NewPCG(1+h.crowd, uint64(i))).Int64N})
		shop := o.shop.backup()
		payees.Go(func() {
			time.Sleep(20 * time.Second * time.Duration(i) / time.Duration(len(took)))
			r, err := c.Exchange(t.Context(), shop.Device, Plan{Keeps: appointments[i%len(appointments)]})
			assert.Equal(t, []any{2, nil}, []any{len(r.Paid), err})
			took[i] = time.Since(began)
		})
	}
	payees.Wait()
	return slices.Max(took)
}

// By arithmetic, the whole federation's payees are about 70 s of work, and its nodes take three seconds over their queues.
func TestPayeesWhoJamTheDoorsOnTheirReturnAllReadWithinTwoMinutes(t *testing.T) {
	for silent, work := range []time.Duration{70 * time.Second, 60 * time.Second, 50 * time.Second} {
		t.Run(fmt.Sprint(silent, " nodes are silent"), func(t *testing.T) {
			simulate(t, func(t *testing.T, n *network) {
				require.Less(t, homecoming{work: work, queue: 3 * time.Second, silent: silent}.play(t, n), 2*time.Minute)
			})
		})
	}
}

// One payee's bad luck decides the last time, so one crowd shows little.
func TestLong_PayeesWhomFiveNodesCouldServeWithinTwoMinutesAllReadInThatTime(t *testing.T) {
	for crowd := range uint64(60) {
		t.Run(fmt.Sprint(crowd), func(t *testing.T) {
			t.Parallel()
			simulate(t, func(t *testing.T, n *network) {
				require.LessOrEqual(t, homecoming{work: 100 * time.Second, queue: 30 * time.Second, silent: 2, crowd: crowd}.play(t, n), 2*time.Minute)
			})
		})
	}
}

// A shadow is an outage in which the shop has no signal for a while. Its calls then fail after some time.
type shadow struct {
	*outage
	until      time.Time
	failsAfter time.Duration
}

func (s shadow) Connect(ctx context.Context, _ protocol.Node) (time.Duration, error) {
	if time.Now().Before(s.until) {
		return 0, errors.Join(errors.New("no signal"), throttle.Sleep(ctx, s.failsAfter))
	}
	return 150 * ms, nil
}

func TestAPayeeThatLosesItsSignalInARushSettlesWithin100SecondsOfFindingIt(t *testing.T) {
	for _, failsAfter := range []time.Duration{0, 3 * time.Second, 30 * time.Second} {
		for lasts := 45 * time.Second; lasts < 14*time.Minute; lasts += lasts / 3 {
			simulate(t, func(t *testing.T, n *network) {
				s := shadow{newShortage(n), time.Now().Add(lasts), failsAfter}
				c, keeps := New(n.Founding, s, Options{Random: n.random}), s.visit(nil).Appointment
				n.set(roomy, all...)
				require.NoError(t, c.Await(t.Context(), keeps))
				require.Less(t, time.Since(s.until), min(lasts, 100*time.Second))
				require.Len(t, fixture.Must(c.Exchange(t.Context(), s.shop.Device, Plan{Keeps: keeps})).Paid, 2)
				require.Less(t, time.Since(s.until), 100*time.Second, "after %v with no signal, and calls that fail in %v", lasts, failsAfter)
			})
		}
	}
}
