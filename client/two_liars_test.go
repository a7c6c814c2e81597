package client_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	. "ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// A relay has two liars. One holds the shop for as long as its notices allow. The other
// is the node that the shop tries next, which is slow to shake hands and then says nothing.
type relay struct {
	*outage
	handshake time.Duration
	found     sync.Once
	second    protocol.PublicKey
}

func (r *relay) isSecond(node protocol.Node) bool {
	r.found.Do(func() { r.second = node.Key })
	return node.Key == r.second
}

func (r *relay) Connect(ctx context.Context, node protocol.Node) (time.Duration, error) {
	if r.isSecond(node) {
		return r.handshake, throttle.Sleep(ctx, r.handshake)
	}
	return r.outage.Connect(ctx, node)
}

func (r *relay) Wait(ctx context.Context, node protocol.Node, wait Wait) (Advice, error) {
	if wait.For == 0 && r.isSecond(node) {
		return Advice{}, throttle.Sleep(ctx, never)
	}
	return r.outage.Wait(ctx, node, wait)
}

func TestTwoLiarsCannotPassForAJam(t *testing.T) {
	for lasts := 8 * time.Minute; lasts < 10*time.Minute; lasts += 15 * time.Second {
		simulate(t, func(t *testing.T, n *network) {
			r := &relay{outage: newOutage(n, lasts), handshake: 7900 * ms}
			r.wait = func(ctx context.Context, wait Wait) (Advice, error) {
				err := throttle.Sleep(ctx, wait.For+9*time.Second)
				return r.advise(NotYet), err
			}
			for last := r.visit(nil); last.Appointment != nil; {
				assert.NoError(t, New(n.Founding, r, Options{Random: n.random}).Await(t.Context(), last.Appointment))
				last = fixture.Must(r.client().Exchange(n.soon(), r.shop.Device, Plan{Keeps: last.Appointment}))
			}
			t.Log(lasts, time.Since(r.ends))
			assert.Less(t, time.Since(r.ends), 2*time.Minute, "after a rush of %v", lasts)
		})
	}
}

// A plot is an outage in which the shop's first node lies, and its second is faulty too.
type plot struct {
	*outage
	met    []protocol.PublicKey
	second string
	late   time.Duration
	load   protocol.Notice
}

func (p *plot) Wait(ctx context.Context, node protocol.Node, wait Wait) (Advice, error) {
	if !slices.Contains(p.met, node.Key) {
		p.met = append(p.met, node.Key)
	}
	switch i := slices.Index(p.met, node.Key); {
	case i == 0 || i == 1 && p.second == "lies":
		err := throttle.Sleep(ctx, wait.For+p.late)
		return Advice{Word: NotYet, RushFor: time.Minute, Notices: p.flagged(p.load)}, err
	case i == 1 && p.second == "hangs":
		return Advice{}, throttle.Sleep(ctx, never)
	}
	return p.outage.Wait(ctx, node, wait)
}

// awaitPayment has a receipt settle just after the shop has begun to wait, and returns once the shop knows.
func (p *plot) awaitPayment(t *testing.T) {
	r := p.visit(nil)
	for p.payer.sync(); len(r.Paid) == 0; {
		c := New(p.Founding, p, Options{Random: p.random})
		require.NoError(t, c.Await(t.Context(), r.Appointment))
		r = fixture.Must(c.Exchange(p.soon(), p.shop.Device, Plan{Keeps: r.Appointment}))
	}
}

func TestTwoLiarsHideASettledReceiptFor110SecondsAtMostThoughLobbiesAreFull(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		p, began := &plot{outage: newOutage(n, time.Hour), second: "lies", load: protocol.Notice{Full: true}}, time.Now()
		p.began = began.Add(-10 * time.Minute)
		p.awaitPayment(t)
		require.Less(t, time.Since(began), promisedDelay)
	})
}

func TestTwoFaultyNodesHideASettledReceiptFor110SecondsAtMost(t *testing.T) {
	for _, second := range []string{"honest", "lies", "hangs"} {
		for i := range 4 {
			grant, late := i%2 == 0, time.Duration(i/2)*9*time.Second
			t.Run(fmt.Sprint(second, " ", grant, late), func(t *testing.T) {
				simulate(t, func(t *testing.T, n *network) {
					p, began := &plot{outage: newOutage(n, time.Hour), second: second, late: late}, time.Now()
					if p.began = began.Add(-10 * time.Minute); !grant {
						p.shop = n.newMember(0)
						p.payer.sync()
						p.gone.sync()
						fixture.Must(p.shop.Receive(p.payer.pay(p.shop, 7)))
						fixture.Must(p.shop.Receive(p.gone.pay(p.shop, 3)))
					}
					p.awaitPayment(t)
					t.Log(time.Since(began))
					require.Less(t, time.Since(began), promisedDelay)
				})
			})
		}
	}
}
