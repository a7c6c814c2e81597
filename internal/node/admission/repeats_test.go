package admission

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/node/metrics"
	"ferrowmere.coop/tallyline/internal/node/replica"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// A stranger has seen a long order that was carried out. Each key that she signs it with makes a new command of it.
func TestCopiesOfAnAnsweredOrderLeaveRoomForSyncsHoweverSlowTheCommitteeIs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate, coop := NewGate(), fixture.New("Test Exchange", 4)
		admitter := &Admitter{
			Gate: gate, Pending: NewPending(metrics.New(), &gate.Load), Replica: replica.New(coop.Roster.Charter, nil, 0, nil), Verifier: coop.Verifier,
			Clear: func(_ context.Context, v *protocol.Verified) (*protocol.Verified, error) { return v, nil },
		}
		now := coop.Roster.Charter.Founded
		give := func(action protocol.Action) (order *protocol.Order, raw []byte) {
			order = protocol.NewOrder(action, now+1000)
			for _, key := range coop.Stewards {
				order.Sign(coop.Ledger, key)
			}
			raw = protocol.Command{Order: order}.Encode(coop.Ledger)
			admitter.Replica.Look(func(l *ledger.Ledger) {
				l.Apply(l.Height()+1, now, []*protocol.Verified{fixture.Must(coop.Verifier.Verify(raw))})
			})
			return order, raw
		}
		seen, _ := give(protocol.Action{Kind: protocol.SetLimits, Limits: make([]protocol.NewLimit, 3800)})
		_, lost := give(protocol.Action{Kind: protocol.DismissClerk})

		var waiting atomic.Int64
		var callers sync.WaitGroup
		ctx, stop := context.WithCancel(t.Context())
		defer func() { stop(); callers.Wait() }()
		for i := range 30 {
			variant := seen.Unsigned()
			variant.Sign(coop.Ledger, fixture.Key(fmt.Sprint("stranger ", i)))
			raw := protocol.Command{Order: variant}.Encode(coop.Ledger)
			callers.Go(func() {
				if _, isNew, _ := admitter.Admit(ctx, raw, nil); isNew {
					waiting.Add(int64(protocol.Weight(raw)))
				}
			})
			time.Sleep(200 * time.Millisecond)
		}
		require.LessOrEqual(t, int(waiting.Load()), protocol.MaxBlockCommands/4, "a node lets only one block's worth wait, and then refuses syncs")

		// The stewards who have lost an answer still get it, even behind all those, once blocks are made.
		callers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
				admitter.Pending.Expire(time.Now(), ErrNotConfirmed)
			}
		})
		_, isNew, err := admitter.Admit(ctx, lost, nil)
		require.NoError(t, err)
		require.True(t, isNew)

		stop()
		callers.Wait()
		admitter.Pending.Close()
		require.Empty(t, admitter.Pending.orders.sums)
	})
}
