package membership

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/internal/testkit/slownet"
	"ferrowmere.coop/tallyline/protocol"
)

// A farChange replaces node 6 of seven with a newcomer, which is node 7. The links are real, and nodes 4 and 5 take calls but never answer.
type farChange struct {
	present *protocol.Committee
	next    atomic.Pointer[protocol.Committee]
	probers []*Prober
}

// mistype replaces the change by one with a wrong address. The first is left as it is, since a node may still be probing it.
func (c *farChange) mistype() {
	next := *c.next.Load()
	next.Nodes = slices.Clone(next.Nodes)
	next.Nodes[6].Peer = "mistyped"
	c.next.Store(&next)
}

// newFarChange links the nodes over quick paths, which then take as long as oneWay says.
func newFarChange(t *testing.T, oneWay func(from, to int) time.Duration) *farChange {
	t.Cleanup(func() { time.Sleep(2 * time.Minute) }) // for what is still on its way
	roster, nodes := fixture.New("far", 7).Roster, fixture.Committee(0, 8).Nodes
	addresses, places := map[peer.ID]string{}, map[string]int{}
	for i, node := range nodes {
		nodes[i].Peer, addresses[peer.ID(node.Key)], places[node.Name] = node.Name, node.Name, i
	}
	var slow atomic.Bool
	network := &slownet.Network{OneWay: func(from, to string) time.Duration {
		if slow.Load() {
			return oneWay(places[from], places[to])
		}
		return time.Millisecond
	}}
	c := &farChange{present: &protocol.Committee{Nodes: nodes[:7]}}
	c.next.Store(&protocol.Committee{Epoch: 1, Nodes: slices.Concat(nodes[:6], nodes[7:])})
	for i, node := range nodes {
		mesh := fixture.Must(peer.Listen(peer.Config{Key: fixture.NodeKey(0, i), Network: network.Host(node.Peer)}))
		t.Cleanup(mesh.Close)
		mesh.SetPeers(addresses)
		p := &Prober{members: &Membership{home: new(home.Home)}, mesh: mesh, peersOnly: true}
		p.members.roster.Store(roster)
		c.probers = append(c.probers, p)
		for topic, answer := range map[peer.Topic]func(context.Context) bool{
			TopicProbe:     func(context.Context) bool { return true },
			TopicClearance: func(ctx context.Context) bool { return c.probe(ctx, i) == nil },
		} {
			mesh.Serve(topic, func(ctx context.Context, _ peer.ID, _ []byte) ([]byte, error) {
				if i == 4 || i == 5 {
					<-ctx.Done()
				} else if answer(ctx) {
					return []byte{byte(fit)}, nil
				}
				return nil, nil
			})
		}
	}
	require.NoError(t, c.gather(t.Context()))
	slow.Store(true)
	time.Sleep(time.Minute)
	return c
}

// probe has one node probe the next committee.
func (c *farChange) probe(ctx context.Context, from int) error {
	p, next := c.probers[from], c.next.Load()
	return probeEach(ctx, c.present, next, make([]fitness, 7), p.tripFor(c.present, next), func(ctx context.Context, node protocol.Node) fitness {
		if peer.ID(node.Key) == p.mesh.Self() {
			return fit
		}
		return p.probe(ctx, node, 0, 1, false)
	})
}

// gather has node 0 gather clearances, each over a new link.
func (c *farChange) gather(ctx context.Context) error {
	p, self := c.probers[0], c.present.Nodes[0].Key
	_, err := gatherClearances(ctx, c.present, self, p.tripFor(c.present, c.next.Load()), func(ctx context.Context, node protocol.Node) (v verdict, reached bool) {
		if v.from = node; node.Key == self {
			v.refusal = c.probe(ctx, 0)
		} else if reply, err := p.mesh.CallAt(ctx, peer.ID(node.Key), node.Peer, TopicClearance, []byte{0}); len(reply) == 0 {
			return v, err == nil
		}
		if v.refusal == nil {
			v.clearance = new(protocol.Clearance)
		}
		return v, true
	})
	return err
}

func TestAChangeOfCommitteeIsClearedOnASlowNetwork(t *testing.T) {
	for _, oneWay := range []time.Duration{1300 * time.Millisecond, 1700 * time.Millisecond, 3 * time.Second, 4500 * time.Millisecond} {
		t.Run(oneWay.String(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newFarChange(t, func(_, _ int) time.Duration { return oneWay })
				if oneWay > 2*time.Second { // Links that were opened before have ended, and a node dials again.
					for _, p := range c.probers {
						for _, id := range p.mesh.Peers() {
							p.mesh.Dial(id, TopicProbe)
						}
					}
					time.Sleep(time.Minute)
				}
				require.NoError(t, c.gather(t.Context()))

				c.mistype()
				require.ErrorContains(t, c.gather(t.Context()), "does not answer at mistyped")
			})
		})
	}
}

func TestLiarsWhoShakeHandsSlowlyDoNotPutOffTheRefusalOfAChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newFarChange(t, func(_, to int) time.Duration {
			if to == 4 || to == 5 {
				return 2 * time.Second
			}
			return 100 * time.Millisecond
		})
		c.mistype()
		began := time.Now()
		require.ErrorContains(t, c.gather(t.Context()), "does not answer at mistyped")
		require.Equal(t, clearanceTimeout, time.Since(began))
		require.Equal(t, 4*time.Second, c.probers[0].mesh.RoundTrip(peer.ID(c.present.Nodes[4].Key)))
	})
}

func TestANewNodeThatAloneIsFarAwayIsCleared(t *testing.T) {
	for _, oneWay := range []time.Duration{2 * time.Second, 4500 * time.Millisecond} {
		t.Run(oneWay.String(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { require.NoError(t, withFarNewcomer(t, oneWay).gather(t.Context())) })
		})
	}
}

// Until its first dial is answered, its address looks like a mistyped one.
func TestANewNodeThatAloneIsEightSecondsAwayIsClearedAtTheSecondTry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := withFarNewcomer(t, 8*time.Second)
		require.ErrorContains(t, c.gather(t.Context()), "submit the order again")
		time.Sleep(peer.MaxTrip)
		require.NoError(t, c.gather(t.Context()))
	})
}

func withFarNewcomer(t *testing.T, oneWay time.Duration) *farChange {
	return newFarChange(t, func(_, to int) time.Duration {
		if to == 7 {
			return oneWay
		}
		return 100 * time.Millisecond
	})
}
