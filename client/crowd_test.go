package client_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	. "ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/internal/testkit/knownbug"
	"ferrowmere.coop/tallyline/protocol"
)

// What a slow node spends on a sync, on a handshake, and on a caller that it turns away. A real node's costs are in about that proportion.
const syncCost, handshakeCost, refusalCost = 200 * ms, 100 * ms, 20 * ms

// A slowNode does one thing at a time. Like a real one, it shakes hands only when it has caught up, and not with a caller who has gone.
type slowNode struct {
	queue chan func() bool
	owed  atomic.Int64
}

func (n *slowNode) run() {
	for stillThere := range n.queue {
		for n.owed.Load() > 0 {
			time.Sleep(time.Duration(n.owed.Swap(0)))
		}
		if stillThere() {
			n.owed.Add(int64(handshakeCost))
		}
	}
}

// A queueing is one device's link to slow nodes.
type queueing struct {
	*network
	nodes map[protocol.PublicKey]*slowNode
	dials *atomic.Int32
	open  sync.Map
}

func (q *queueing) Connect(ctx context.Context, node protocol.Node) (time.Duration, error) {
	if _, open := q.open.Load(node.Key); open {
		return 150 * ms, nil
	}
	q.dials.Add(1)
	began, accepted := time.Now(), make(chan struct{})
	select {
	case q.nodes[node.Key].queue <- func() bool { close(accepted); return ctx.Err() == nil }:
	default:
		q.nodes[node.Key].owed.Add(int64(refusalCost))
		return 0, errors.Join(errors.New("connection reset"), throttle.Sleep(ctx, 100*ms))
	}
	select {
	case <-accepted:
	case <-ctx.Done():
	}
	err := throttle.Sleep(ctx, 150*ms)
	if err == nil {
		q.open.Store(node.Key, true)
	}
	return time.Since(began), err
}

func (q *queueing) Submit(ctx context.Context, node protocol.Node, command []byte, epoch uint32) (Reply, error) {
	q.nodes[node.Key].owed.Add(int64(syncCost))
	return q.network.Submit(ctx, node, command, epoch)
}

const overloadDevices = 700

// overload sends syncs at three times the rate that slow nodes can serve, and counts those served in the time that would do for all.
func overload(t *testing.T) (served int, connections int32) {
	simulate(t, func(t *testing.T, n *network) {
		nodes, dials, crowd := map[protocol.PublicKey]*slowNode{}, new(atomic.Int32), make([]member, overloadDevices)
		for i := range crowd {
			crowd[i] = n.newMember(10)
		}
		var serving, syncs sync.WaitGroup
		defer serving.Wait()
		for _, node := range n.Founding.Charter.Nodes {
			nodes[node.Key] = &slowNode{queue: make(chan func() bool, 30)}
			serving.Go(nodes[node.Key].run)
			defer close(nodes[node.Key].queue)
		}
		each, began := (syncCost+handshakeCost)/time.Duration(len(nodes)), time.Now()
		for i, m := range crowd {
			c := New(n.Founding, &queueing{network: n, nodes: nodes, dials: dials}, Options{Handshake: 150 * ms, Random: rand.New(rand.NewPCG(1, uint64(i))).Int64N})
			syncs.Go(func() { assert.NoError(t, errOf(c.Exchange(n.soon(), m.Device, Plan{}))) })
			time.Sleep(each / 3)
		}
		time.Sleep(time.Until(began.Add(overloadDevices * each)))
		_, served = n.count()
		syncs.Wait()
		connections = dials.Load()
	})
	return served, connections
}

func TestThreeTimesAsManySyncsAsNodesCanServeAreServedAtNearlyTheirFullRate(t *testing.T) {
	served, connections := overload(t)
	t.Logf("%d of %d were served in time, with %d connections in all", served, overloadDevices, connections)
	require.Greater(t, served, overloadDevices*2/3)
}

func TestAnOverloadCostsNodesNoMoreThanATenthOfTheirRate(t *testing.T) {
	if knownbug.Shown(t, 1500, "of their rate") {
		return
	}
	if served, _ := overload(t); served < overloadDevices*9/10 {
		t.Errorf("the nodes kept %d%% of their rate", 100*served/overloadDevices)
	}
}

func TestARoutineSyncJoinsQueuesOneAtATimeAndStillGetsPastSilentNodes(t *testing.T) {
	for name, c := range map[string]struct {
		link  link
		most  time.Duration
		dials int32
	}{
		"a short queue":    {link{usual: 750 * ms}, 750 * ms, 1},
		"a longer one":     {link{usual: 2000 * ms}, 2000 * ms, 2},
		"a very long one":  {link{usual: 50000 * ms}, 50000 * ms, 4},
		"a silent node":    {link{usual: 50 * ms, handshakes: map[int]time.Duration{0: never}}, 1300 * ms, 2},
		"two silent nodes": {link{usual: 50 * ms, handshakes: map[int]time.Duration{0: never, 1: never}}, 3800 * ms, 3},
	} {
		simulate(t, func(t *testing.T, n *network) {
			payer, began := n.newMember(10), time.Now()
			fixture.Must(n.over(&c.link, Options{}).Exchange(t.Context(), payer.Device, Plan{Refilled: func(Synced) {
				assert.LessOrEqual(t, time.Since(began), c.most, name)
				assert.Equal(t, c.dials, c.link.dials.Load(), name)
			}}))
		})
	}
}

func TestARoutineSyncPassesSilentNodesAsQuicklyAsAnyUnlessItMayBeOneOfACrowd(t *testing.T) {
	for name, c := range map[string]struct {
		rush, fails bool
		since       time.Duration
		quick       bool
	}{
		"it synced a minute ago": {since: 90 * time.Second, quick: true},
		"that was in a rush":     {since: 90 * time.Second, rush: true},
		"it has lost signal":     {since: 90 * time.Second, fails: true},
		"it has been away":       {since: time.Hour},
	} {
		simulate(t, func(t *testing.T, n *network) {
			payer, shared := n.newMember(10), Options{Experience: new(Experience)}
			if c.rush {
				n.rush()
			}
			fixture.Must(n.over(&link{usual: 50 * ms}, shared).Exchange(t.Context(), payer.Device, Plan{}))
			if time.Sleep(c.since); c.fails {
				brief, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				require.Error(t, errOf(n.over(&link{usual: never}, shared).Exchange(brief, payer.Device, Plan{})))
			}
			began, twoSilent := time.Now(), &link{usual: 50 * ms, handshakes: map[int]time.Duration{0: never, 1: never}}
			fixture.Must(n.over(twoSilent, shared).Exchange(t.Context(), payer.Device, Plan{Refilled: func(Synced) {
				assert.Equal(t, c.quick, time.Since(began) <= 250*ms, name)
			}}))
		})
	}
}

func TestOnlyASyncThatMayBeOneOfACrowdSendsItsCopiesOneAtATime(t *testing.T) {
	for name, c := range map[string]struct {
		why     Reason
		calm    bool
		answer  time.Duration
		uploads int
	}{
		"it has been away":          {Routine, false, 300 * ms, 2},
		"its member is waiting":     {ForNews, false, 300 * ms, 3},
		"it has just seen no crowd": {Routine, true, 300 * ms, 3},
		"its node is quick":         {Routine, false, 150 * ms, 1},
	} {
		simulate(t, func(t *testing.T, n *network) {
			payer, shared := n.newMember(10), Options{Experience: new(Experience)}
			if c.calm {
				fixture.Must(n.over(&link{usual: 50 * ms}, shared).Exchange(n.soon(), payer.Device, Plan{}))
				n.count()
			}
			n.set(manner{delay: c.answer}, all...)
			fixture.Must(n.over(&link{usual: 50 * ms}, shared).Exchange(n.soon(), payer.Device, Plan{Why: c.why}))
			_, uploads := n.count()
			require.Equal(t, c.uploads, uploads, name)
		})
	}
}

// A jam hangs up on every caller after three seconds, until it clears.
type jam struct {
	*outage
	clears time.Time
	dials  atomic.Int32
}

func (j *jam) Connect(ctx context.Context, _ protocol.Node) (time.Duration, error) {
	if !time.Now().Before(j.clears) {
		return 150 * ms, nil
	}
	j.dials.Add(1)
	return 0, errors.Join(errors.New("connection reset"), throttle.Sleep(ctx, 3*time.Second))
}

func TestWhileTheDoorsAreJammedADeviceCallsAboutOnceAMinute(t *testing.T) {
	for waits, most := range map[bool]time.Duration{false: 80 * time.Second, true: 100 * time.Second} {
		simulate(t, func(t *testing.T, n *network) {
			j := &jam{outage: newOutage(n, true), clears: time.Now().Add(10 * time.Minute)}
			c, plan := New(n.Founding, j, Options{Random: n.random}), Plan{}
			if waits {
				n.set(full, all...)
				plan.Keeps = j.visit(nil).Appointment
				n.set(manner{}, all...)
				require.NoError(t, c.Await(t.Context(), plan.Keeps))
			}
			require.Len(t, fixture.Must(c.Exchange(t.Context(), j.shop.Device, plan)).Paid, 2)
			require.Less(t, time.Since(j.clears), most)
			require.LessOrEqual(t, j.dials.Load(), int32(18))
		})
	}
}

func TestACommitteeThatOnlyStallsDoesNotMakeARoutineSyncRest(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		payer := n.newMember(10)
		takes := func(why Reason, stall time.Duration) time.Duration {
			began := time.Now()
			n.set(silent, all...)
			time.AfterFunc(stall, func() { n.set(manner{}, all...) })
			fixture.Must(n.over(&link{usual: 50 * ms}, Options{}).Exchange(t.Context(), payer.Device, Plan{Why: why}))
			return time.Since(began)
		}
		for lasts := 40 * time.Second; lasts < 200*time.Second; lasts += 40 * time.Second {
			require.LessOrEqual(t, takes(Routine, lasts), takes(ForNews, lasts), "after a stall of %v", lasts)
		}
	})
}

func TestCopiesThatFailDuringARestDoNotEarnASecondOne(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		payer := n.newMember(10)
		for lasts := 40 * time.Second; lasts < 400*time.Second; lasts += 40 * time.Second {
			began := time.Now()
			n.set(manner{delay: 2 * time.Second, err: errors.New("connection reset")}, all...)
			time.AfterFunc(lasts, func() { n.set(manner{}, all...) })
			fixture.Must(n.client().Exchange(t.Context(), payer.Device, Plan{}))
			require.Less(t, time.Since(began)-lasts, 82*time.Second, "after %v", lasts)
		}
	})
}
