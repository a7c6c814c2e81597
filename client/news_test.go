package client_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	. "ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/protocol"
)

// A newsroom is a network whose first few nodes end a wait in their own way.
type newsroom struct {
	*network
	odd   int
	wait  func(context.Context) (Advice, error)
	reads atomic.Int64
}

func (r *newsroom) Wait(ctx context.Context, node protocol.Node, wait Wait) (Advice, error) {
	if r.Founding.Committee().Index(node.Key) < r.odd {
		return r.wait(ctx)
	}
	return r.network.Wait(ctx, node, wait)
}

func (r *newsroom) Read(ctx context.Context, node protocol.Node, query []byte) ([]byte, error) {
	r.reads.Add(1)
	return r.network.Read(ctx, node, query)
}

func TestAShopHearsOfAPaymentWithinASecondAndNeverWithoutOne(t *testing.T) {
	for name, c := range map[string]struct {
		odd, reads int
		wait       func(context.Context) (Advice, error)
	}{
		"honest nodes":         {0, 5, nil},
		"two say nothing":      {2, 5, func(ctx context.Context) (Advice, error) { return Advice{}, throttle.Sleep(ctx, never) }},
		"two always have news": {2, 20, func(context.Context) (Advice, error) { return Advice{Word: ReadNow}, nil }},
		"two are dead":         {2, 20, func(context.Context) (Advice, error) { return Advice{}, dead.err }},
		"all are of version 1": {7, 202, func(context.Context) (Advice, error) { return Advice{}, protocol.Malformed.Err() }},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, n *network) {
				payer, shop, room := n.newMember(10), n.newMember(0), &newsroom{network: n, odd: c.odd, wait: c.wait}
				payer.pay(shop, 1)
				payer.sync()
				since, paid := n.Height(), time.Now().Add(200300*ms)
				payer.pay(shop, 2)
				time.AfterFunc(time.Until(paid), func() { payer.sync() })
				inOrder := func(n int64) int64 { return n - 1 }
				require.NoError(t, New(n.Founding, room, Options{Random: inOrder}).AwaitNews(t.Context(), shop.Device, since))
				require.WithinRange(t, time.Now(), paid, paid.Add(time.Second))
				require.LessOrEqual(t, int(room.reads.Load()), c.reads)
			})
		})
	}
}
