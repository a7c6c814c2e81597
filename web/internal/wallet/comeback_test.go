package wallet

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// doors are nodes that let nobody in while they are shut.
type doors struct {
	*unhedged
	shut atomic.Bool
}

func (*doors) Handshake() time.Duration { return 150 * time.Millisecond }

func (d *doors) Connect(ctx context.Context, _ protocol.Node) (time.Duration, error) {
	if d.shut.Load() {
		<-ctx.Done()
	}
	return d.Handshake(), ctx.Err()
}

func TestAReturnThatGivesWayAtTheDoorSaysSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, ctx := newTown(t), t.Context()
		buyer, stall := n.member(), n.member()
		request := stall.ask("1")
		stall.take(buyer.pay(request, 0), request)
		var crowd [10]*phone
		for i := range crowd {
			crowd[i] = n.member()
		}
		n.Pass(2 * time.Second)
		for _, p := range crowd { // Their long logs make a rush.
			for range 500 {
				fixture.Must(p.device.Spend(device.Bill{To: p.Wallet.account(), Amount: 1}))
			}
			p.sync()
		}
		for range 300 {
			n.Accompany(fixture.Must(crowd[0].device.Ask(0)).Command)
		}
		nodes := &doors{unhedged: stall.nodes}
		stall.config.Transport, nodes.Room = nodes, &client.Room{ComeBack: time.Second}
		comeBack := func() []bool {
			require.True(t, fixture.Must(stall.AwaitReturn(ctx, None{})))
			synced := fixture.Must(stall.Sync(ctx, SyncWish{Returning: true}))
			return []bool{synced.GaveWay, synced.ComesBack}
		}

		require.False(t, fixture.Must(stall.Sync(ctx, SyncWish{})).GaveWay)
		require.Equal(t, []bool{false, true}, comeBack(), "it was let in, and put off")
		nodes.shut.Store(true)
		require.Equal(t, []bool{true, true}, comeBack())
		nodes.shut.Store(false)
		nodes.Room = nil
		require.Equal(t, []bool{false, false}, comeBack())
	})
}
