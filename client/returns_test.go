package client_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	. "ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/internal/testkit/knownbug"
	"ferrowmere.coop/tallyline/protocol"
)

// returnCost is what a slow node spends on a payee that has no seat: a handshake, and a read that costs as much as a sync.
const returnCost = handshakeCost + syncCost

// A seatless is a payee's link to slow nodes that have no seats. A full queue says nothing, and the payee's kernel tries again as Linux does.
type seatless struct {
	*outage
	nodes map[protocol.PublicKey]*slowNode
	open  protocol.PublicKey
	back  time.Time // when it is asked back, after the rush
	told  bool      // to read
}

func (s *seatless) Connect(ctx context.Context, node protocol.Node) (time.Duration, error) {
	accepted := make(chan struct{})
	for again := time.Second; s.open != node.Key && ctx.Err() == nil; again *= 2 {
		select {
		case s.nodes[node.Key].queue <- func() bool { close(accepted); return ctx.Err() == nil }:
			select {
			case <-accepted:
			case <-ctx.Done():
			}
			if throttle.Sleep(ctx, handshakeCost+150*ms) == nil {
				s.open = node.Key
			}
		default:
			_ = throttle.Sleep(ctx, again)
		}
	}
	return 150 * ms, ctx.Err()
}

func (s *seatless) Wait(ctx context.Context, node protocol.Node, _ Wait) (Advice, error) {
	if time.Now().Before(s.ends) {
		return Advice{Word: NoSeat, RushFor: time.Hour, StayAway: time.Until(s.back), Notices: s.notices}, nil
	} else if _, err := s.Connect(ctx, node); err != nil {
		return Advice{}, err
	}
	s.nodes[node.Key].owed.Add(int64(syncCost))
	s.told = true
	return Advice{Word: ReadNow}, nil
}

// A homecoming is a crowd of payees who all return within twenty seconds of a rush's end.
type homecoming struct {
	work   time.Duration // how long the nodes that answer need for them, if they waste no time
	queue  time.Duration // how long a node takes over a full queue
	silent int           // nodes
}

// play returns how long after the rush's end the last payee was told to read. Each has a copy of one shop's appointment.
func (h homecoming) play(t *testing.T, n *network) time.Duration {
	var serving, returning sync.WaitGroup
	defer serving.Wait()
	nodes := map[protocol.PublicKey]*slowNode{}
	for i, node := range n.Founding.Charter.Nodes {
		if nodes[node.Key] = new(slowNode); i >= h.silent {
			nodes[node.Key].queue = make(chan func() bool, h.queue/returnCost)
			serving.Go(nodes[node.Key].run)
			defer close(nodes[node.Key].queue)
		}
	}
	o := newOutage(n, 10*time.Second)
	appointment := o.visit(nil).Appointment
	o.notices = o.flagged(protocol.Notice{Full: true})
	woken := make([]time.Duration, int(h.work/returnCost)*(len(nodes)-h.silent))
	for i := range woken {
		link := &seatless{outage: o, nodes: nodes, back: o.ends.Add(20 * time.Second * time.Duration(i) / time.Duration(len(woken)))}
		c := New(n.Founding, link, Options{Handshake: 150 * ms, Random: rand.New(rand.NewPCG(1, uint64(i))).Int64N})
		returning.Go(func() {
			assert.NoError(t, c.Await(t.Context(), new(*appointment)))
			assert.True(t, link.told)
			woken[i] = time.Since(o.ends)
		})
	}
	returning.Wait()
	return slices.Max(woken)
}

// By arithmetic, the whole federation's payees are about 70 s of work, and its nodes take three seconds over their queues.
func TestPayeesWhoJamTheDoorsAfterARushAllReadWithinTwoMinutes(t *testing.T) {
	for silent, work := range []time.Duration{70 * time.Second, 60 * time.Second, 50 * time.Second} {
		t.Run(fmt.Sprint(silent, " nodes are silent"), func(t *testing.T) {
			simulate(t, func(t *testing.T, n *network) {
				require.Less(t, homecoming{work: work, queue: 3 * time.Second, silent: silent}.play(t, n), 2*time.Minute)
			})
		})
	}
}

func TestPayeesWhomFiveNodesCouldServeWithinTwoMinutesAllReadInThatTime(t *testing.T) {
	if knownbug.Shown(t, 1500, "the last payee read after") {
		return
	}
	simulate(t, func(t *testing.T, n *network) {
		if last := (homecoming{work: 100 * time.Second, queue: 30 * time.Second, silent: 2}).play(t, n); last > 2*time.Minute {
			t.Errorf("the last payee read after %v", last)
		}
	})
}
