package client_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	. "ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// A plot has the first nodes of the committee lie to a busy shop in a great crowd. The shop has the worst luck, and so calls them first.
type plot struct {
	why                  Reason
	usual, honest, liars time.Duration // what a handshake takes on the shop's line, at an honest node, and at a liar
	lies                 []lie
	hangUp               bool // the liars close the connection after each answer
	pays                 bool // the shop pays between its visits, and so needs a refill at each
}

// A plottedLink keeps each connection for the length of a visit.
type plottedLink struct {
	*outage
	plot
	open sync.Map
}

func (l *plottedLink) Connect(ctx context.Context, node protocol.Node) (time.Duration, error) {
	took, lies := l.honest, l.Founding.Committee().Index(node.Key) < len(l.lies)
	if lies {
		took = l.liars
	}
	if _, open := l.open.Load(node.Key); !open || lies && l.hangUp {
		if err := throttle.Sleep(ctx, took); err != nil {
			return 0, err
		}
		l.open.Store(node.Key, true)
	}
	return took, nil
}

// holds returns how long the shop takes to settle.
func (p plot) holds(t *testing.T) (held time.Duration) {
	simulate(t, func(t *testing.T, n *network) {
		o := newOutage(n, false).sellTo(118)
		n.rush()
		n.set(roomy, all...)
		n.crowd(300)
		o.before = func(r request) {
			if r.node < len(p.lies) {
				n.set(p.lies[r.node](r), r.node)
			}
		}
		began := time.Now()
		for plan := (Plan{Why: p.why}); time.Since(began) < time.Hour; {
			c := New(o.Founding, &plottedLink{outage: o, plot: p}, Options{Random: func(n int64) int64 { return n - 1 }, Handshake: p.usual})
			if plan.Keeps = fixture.Must(c.Exchange(t.Context(), o.shop.Device, plan)).Appointment; plan.Keeps == nil {
				break
			}
			if require.NoError(t, c.Await(t.Context(), plan.Keeps)); p.pays {
				o.shop.pay(o.gone, 1)
			}
		}
		held = time.Since(began)
		require.Empty(t, fixture.Must(o.shop.Unsettled()))
	})
	return held
}

// dolesOut is a liar that takes four hand-ins at a time, and after some queries says that it has no room.
func dolesOut(delay time.Duration, queries int) lie {
	return func(r request) manner {
		if !r.isSync {
			queries--
		}
		if queries < 0 {
			return manner{delay: delay, room: full.room}
		}
		return manner{delay: delay, room: &Room{Take: 4}}
	}
}

// See bug 4000.
func TestALiarThatMakesHonestNodesLookSlowIsNotAskedForRoomTwice(t *testing.T) {
	p := plot{usual: 150 * ms, honest: 3 * time.Second, liars: 150 * ms, lies: []lie{dolesOut(2500*ms, 5), dolesOut(7900*ms, 0)}}
	require.Less(t, p.holds(t), promisedDelay)
}

// See bug 4001.
func TestTwoLiarsCannotPassAShopBetweenThemOnASlowLineOrByHangingUp(t *testing.T) {
	for _, p := range []plot{
		{usual: 3 * time.Second, honest: 3 * time.Second, liars: 3 * time.Second},
		{usual: 150 * ms, honest: 150 * ms, liars: 7850 * ms, hangUp: true},
	} {
		p.why, p.lies = Returning, []lie{dolesOut(7900*ms, 1000), dolesOut(7900*ms, 1000)}
		require.Less(t, p.holds(t), promisedDelay, "a handshake usually takes %v", p.usual)
	}
}

func TestALiarThatHangsUpAfterEachAnswerHoldsAShopUpFor110SecondsAtMost(t *testing.T) {
	for _, pause := range []time.Duration{2 * time.Second, 4 * time.Second, 6 * time.Second, 7850 * ms} {
		for _, answer := range []time.Duration{50 * ms, 2 * time.Second, 4 * time.Second, 7900 * ms} {
			p := plot{why: Returning, usual: 150 * ms, honest: 150 * ms, liars: pause, hangUp: true, pays: true, lies: []lie{always(full), dolesOut(answer, 1000)}}
			held := p.holds(t)
			t.Log(pause, answer, held)
			require.Less(t, held, promisedDelay, "with handshakes of %v and answers in %v", pause, answer)
		}
	}
}

func TestAReturnStaysWithAnHonestNodeAtWhichItHasQueuedForLong(t *testing.T) {
	p := plot{why: Returning, usual: 150 * ms, honest: 20 * time.Second}
	require.Less(t, p.holds(t), 2*p.honest)
}
