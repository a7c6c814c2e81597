package client_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	. "ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// A doorway is an outage in which each node has a queue at its door.
type doorway struct {
	*outage
	queue func(node int) time.Duration
	dials atomic.Int32
}

// newDoorway has the shop put off, after a refill in a block with so many others. The nodes then have room.
func newDoorway(n *network, others int, queue func(node int) time.Duration) (*doorway, *Appointment) {
	o := newShortage(n)
	n.crowd(others)
	defer n.set(roomy, all...)
	return &doorway{outage: o, queue: queue}, o.visit(nil).Appointment
}

func (d *doorway) Connect(ctx context.Context, node protocol.Node) (time.Duration, error) {
	d.dials.Add(1)
	wait := 150*ms + d.queue(d.Founding.Committee().Index(node.Key))
	return wait, throttle.Sleep(ctx, wait)
}

func (d *doorway) keep(p Plan) Exchanged {
	c := New(d.Founding, d, Options{Random: d.luck, Handshake: 150 * ms})
	require.NoError(d.t, c.Await(d.t.Context(), p.Keeps))
	return fixture.Must(c.Exchange(d.t.Context(), d.shop.Device, p))
}

func longQueues(int) time.Duration { return 5 * time.Second }

func TestInAGreatCrowdAPayeeLeavesTheQueuesToRefillsButNotForEver(t *testing.T) {
	// For three minutes once an honest node has had no room, and otherwise for no longer than liars may hold it.
	// In the last case the nodes call it back at once, so that it knocks for nearly all of that time.
	for _, c := range []struct {
		denials         int
		nodes           manner
		settles, within float64
	}{{1, full, 55, 10}, {2, full, 85, 10}, {3, full, 210, 30}, {3, manner{room: &Room{}}, 210, 30}} {
		simulate(t, func(t *testing.T, n *network) {
			d := &doorway{outage: newShortage(n), queue: longQueues}
			n.set(c.nodes, all...)
			n.crowd(300)
			began, knocks := time.Now(), 0
			var keeps *Appointment
			for range c.denials {
				keeps = d.visit(keeps).Appointment
			}
			n.set(roomy, all...)
			r := d.keep(Plan{Keeps: keeps})
			for ; !r.Refilled; r = d.keep(Plan{Keeps: r.Appointment}) {
				knocks++
				require.True(t, r.Appointment.PutOff() && r.ComeBack > 0)
				require.EqualValues(t, knocks, d.dials.Load())
				require.Zero(t, d.uploads())
			}
			require.Len(t, r.Paid, 2)
			require.InDelta(t, c.settles, time.Since(began).Seconds(), c.within, "after %d denials", c.denials)
			require.True(t, knocks > 0 && knocks < 12, "it knocked %d times after %d denials", knocks, c.denials)
		})
	}
}

func TestAPayeeQueuesIfItNeedsARefillOrItsMemberWaitsOrTheCrowdIsSmall(t *testing.T) {
	for name, c := range map[string]struct {
		others int
		pays   bool
		why    Reason
	}{"a small crowd": {others: 20}, "it has paid": {others: 300, pays: true}, "its member waits": {others: 300, why: ForNews}} {
		simulate(t, func(t *testing.T, n *network) {
			d, keeps := newDoorway(n, c.others, longQueues)
			if c.pays {
				d.shop.pay(d.gone, 1)
			}
			require.Len(t, d.keep(Plan{Keeps: keeps, Why: c.why}).Paid, 2, name)
		})
	}
}

func TestTwoNodesThatLetNobodyInCostAPayeeNoMoreThanSilentOnesDid(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		silent := map[int]bool{}
		d, keeps := newDoorway(n, 300, func(node int) time.Duration {
			if len(silent) < 2 {
				silent[node] = true
			}
			return map[bool]time.Duration{true: never}[silent[node]]
		})
		require.NoError(t, d.client().Await(t.Context(), keeps))
		began, r := time.Now(), Exchanged{Appointment: keeps}
		for r.Appointment != nil {
			r = d.keep(Plan{Keeps: r.Appointment})
		}
		require.Len(t, r.Paid, 2)
		require.Less(t, time.Since(began), 16*time.Second)
	})
}

// heldByALiar is how long a shop takes to settle if the first node that it meets claims to have no room, and the others have plenty.
// Its line has become slow: each handshake takes 3 s, where 150 ms is usual.
func heldByALiar(t *testing.T, n *network, others int) time.Duration {
	d := &doorway{outage: newOutage(n, true), queue: func(int) time.Duration { return 3 * time.Second }}
	n.crowd(others)
	n.set(manner{room: roomy.room, delay: 3 * time.Second}, all...)
	d.meets(always(manner{room: full.room, delay: 3 * time.Second}))
	began := time.Now()
	r := fixture.Must(New(d.Founding, d, Options{Random: d.luck, Handshake: 150 * ms}).Exchange(t.Context(), d.shop.Device, Plan{}))
	require.True(t, r.Appointment.PutOff())
	for r.Appointment != nil {
		r = d.keep(Plan{Keeps: r.Appointment})
	}
	require.Empty(t, fixture.Must(d.shop.Unsettled()))
	return time.Since(began)
}

func TestASlowLineIsNotTakenForAGreatCrowd(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) { require.Less(t, heldByALiar(t, n, 0), promisedDelay) })
}

func TestInAGreatCrowdALiarHoldsAPayeeUpFor110SecondsAtMost(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		if held := heldByALiar(t, n, 300); held >= promisedDelay {
			t.Fatalf("one liar held the receipts up for %v", held)
		}
	})
}

// A wallet works out from these whether the device carries less than its member asked for.
func TestAPayeeThatGivesWayStillReportsItsOwnFigures(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		d, keeps := newDoorway(n, 300, longQueues)
		r := d.keep(Plan{Keeps: keeps})
		require.False(t, r.Refilled)
		require.Equal(t, []any{fixture.Must(d.shop.Status()).Remaining, 2}, []any{r.Synced.Remaining, r.Waiting})
	})
}
