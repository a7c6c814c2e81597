package member_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/clienttest"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// delayed returns nodes that hold each call for as long as a function says. A status has no message.
func (w *world) delayed(by func(node protocol.Node, message []byte) time.Duration) clienttest.Nodes {
	return clienttest.Nodes{Committee: w.live, Link: func(ctx context.Context, node protocol.Node, message []byte, deliver func()) error {
		if err := throttle.Sleep(ctx, by(node, message)); err != nil {
			return err
		}
		deliver()
		return nil
	}}
}

func TestNodesThatHoldAReadNeitherHideAPaymentNorDelayTheAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		w.household()
		w.plays("phone pays q online")
		began := time.Now()
		fixture.WantCode(t, w.payOver(w.delayed(func(node protocol.Node, message []byte) time.Duration {
			if message != nil && w.amongFirst(2, node) {
				return time.Hour
			}
			return 0
		}), w.phones["tablet"]), device.AlreadyPaid)
		require.Zero(t, time.Since(began))
	})
}

func TestASlowCommitteeIsNotTakenForNoSignal(t *testing.T) {
	for delay, want := range map[time.Duration]protocol.Code{2 * time.Second: device.AlreadyPaid, time.Hour: protocol.Unavailable} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t)
			w.household()
			w.plays("phone pays q online")
			fixture.WantCode(t, w.payOver(w.delayed(func(_ protocol.Node, message []byte) time.Duration {
				if message == nil {
					return 0
				}
				return delay
			}), w.phones["tablet"]), want)
		})
	}
}

func TestAFewNodesThatAreInReachAloneCannotStopAPayment(t *testing.T) {
	for inReach, want := range []protocol.Code{protocol.OK, protocol.OK, protocol.OK, protocol.Unavailable} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t)
			w.household()
			nodes := w.delayed(func(node protocol.Node, _ []byte) time.Duration {
				if w.amongFirst(inReach, node) {
					return 0
				}
				return time.Hour
			})
			require.Equal(t, want, protocol.CodeOf(w.payOver(nodes, w.phones["phone"])), inReach)
			require.NoError(t, w.payAnyway(nodes, w.phones["phone"]))
		})
	}
}

func TestAPledgeThatIsRefusedForAnyReasonPaysNothingUnasked(t *testing.T) {
	for _, code := range []protocol.Code{protocol.OverBudget, protocol.Barred, protocol.Busy} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t)
			w.household()
			nodes := commands{w.nodes(), func(c protocol.Command, deliver func()) error {
				if c.Pledge != nil {
					return code.Err()
				}
				deliver()
				return nil
			}}
			fixture.WantCode(t, w.payOver(nodes, w.phones["phone"]), protocol.Unavailable)
			require.Equal(t, "0.00", w.plays("phone syncs", "balance shop"))
			require.NoError(t, w.payAnyway(nodes, w.phones["phone"]))
			fixture.WantCode(t, w.payAnyway(nodes, w.phones["tablet"]), device.AlreadyPaid)
		})
	}
}

func TestADeviceThatFindsSignalWhileItFetchesCreditAsksAfterAll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		w.household()
		w.plays("add new to ana", "phone pays q online")
		p, down := w.phones["new"], new(atomic.Bool)
		c := client.New(w.live.Founding, clienttest.Nodes{Committee: w.live, Link: func(_ context.Context, _ protocol.Node, _ []byte, deliver func()) error {
			if down.Load() {
				return errors.New("no signal")
			}
			deliver()
			return nil
		}}, client.Options{})
		draft := fixture.Must(p.Read(w.requests["q"].Text))
		down.Store(true)
		require.False(t, p.Ask(t.Context(), c, &draft))
		down.Store(false)
		_, err := p.Pay(t.Context(), c, step{}.name(), draft)
		fixture.WantCode(t, err, device.AlreadyPaid)
	})
}
