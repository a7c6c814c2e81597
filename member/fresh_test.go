package member_test

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/clienttest"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func TestACheckThatIsCalledOffIsNotTakenForNoSignal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		w.household()
		w.plays("phone pays q online")
		nodes := w.delayed(func(protocol.Node, []byte) time.Duration { return 200 * time.Millisecond })
		ctx, callOff := context.WithCancel(t.Context())
		time.AfterFunc(100*time.Millisecond, callOff)
		draft := fixture.Must(w.phones["tablet"].Read(w.requests["q"].Text))
		require.False(t, w.phones["tablet"].Ask(ctx, client.New(w.live.Founding, nodes, client.Options{}), &draft))
		fixture.WantCode(t, w.payAsked("tablet", draft), protocol.Unavailable)
	})
}

// forgotten are nodes whose open connections carry nothing.
type forgotten struct {
	clienttest.Nodes
	closed *atomic.Bool
}

func (n forgotten) HasIdle() bool { return !n.closed.Load() }
func (n forgotten) Close()        { n.closed.Store(true) }

func TestDeadConnectionsAreNotTakenForNoSignal(t *testing.T) {
	for signal, want := range map[bool]protocol.Code{true: device.AlreadyPaid, false: protocol.OK} {
		synctest.Test(t, func(t *testing.T) {
			w, closed := newWorld(t), new(atomic.Bool)
			w.household()
			w.plays("phone pays q online")
			nodes := w.delayed(func(protocol.Node, []byte) time.Duration {
				if signal && closed.Load() {
					return 0
				}
				return time.Hour
			})
			began := time.Now()
			require.Equal(t, want, protocol.CodeOf(w.payOver(forgotten{nodes, closed}, w.phones["tablet"])))
			require.LessOrEqual(t, time.Since(began), 700*time.Millisecond)
		})
	}
}

func TestAPaymentThatIsHeldUpUntilItsPledgeHasEndedAsksAgain(t *testing.T) {
	for _, rules := range []int{4, protocol.NewestRules} {
		synctest.Test(t, func(t *testing.T) {
			w, heldUp := newWorld(t), new(atomic.Bool)
			w.plays(fmt.Sprint("rules ", rules))
			w.household()
			draft := w.asked("phone", w.nodes())
			draft.Patience = time.Hour
			options := client.Options{Confirmed: func([]byte, *protocol.Confirmation) { // first of the pledge
				if !heldUp.Swap(true) {
					time.Sleep(3 * time.Minute)
					require.Empty(t, w.plays("wait 3m", "phone syncs", "tablet pays q online"))
				}
			}}
			require.True(t, w.phones["phone"].Ask(t.Context(), client.New(w.live.Founding, w.nodes(), options), &draft))
			fixture.WantCode(t, w.payAsked("phone", draft), device.AlreadyPaid)
		})
	}
}

func TestAnOldFindingOfNoSignalIsMadeAgain(t *testing.T) {
	for signal, want := range map[bool]protocol.Code{true: device.AlreadyPaid, false: protocol.OK} {
		synctest.Test(t, func(t *testing.T) {
			w, up := newWorld(t), new(atomic.Bool)
			w.household()
			w.plays("phone pays q online")
			nodes := clienttest.Nodes{Committee: w.live, Link: func(_ context.Context, _ protocol.Node, _ []byte, deliver func()) error {
				if !up.Load() {
					return errors.New("no signal")
				}
				deliver()
				return nil
			}}
			draft := fixture.Must(w.phones["tablet"].Read(w.requests["q"].Text))
			require.False(t, w.phones["tablet"].Ask(t.Context(), client.New(w.live.Founding, nodes, client.Options{}), &draft))
			time.Sleep(time.Hour)
			up.Store(signal)
			require.Equal(t, want, protocol.CodeOf(w.payAsked("tablet", draft)))
		})
	}
}

func TestALostDevicesPledgeStillHoldsItsRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		w.household()
		require.NoError(t, w.payAsked("phone", w.asked("phone", w.onlyPledges())))
		w.order(protocol.Action{Kind: protocol.ReportLost, Account: w.accounts["ana"], Device: w.phones["phone"].Device.Identity().Device})
		fixture.WantCode(t, w.payAsked("tablet", w.asked("tablet", w.nodes())), protocol.Pledged)
	})
}

func TestAnotherProgramsInvoiceIsNotPaidAgainUnderALaterDate(t *testing.T) {
	for _, meanwhile := range [][]string{{"wait 1h"}, {"phone window -1", "phone syncs", "wait 400h", "phone syncs"}} {
		w := newWorld(t)
		w.household()
		date := func(at protocol.Time) {
			q := w.requests["q"]
			q.Text = fmt.Sprintf("payto://tallyline/%s?amount=TALLY:9.00&instruction=INV-77&at=%d", w.accounts["shop"], at.Std().Unix()/60)
			w.requests["q"] = q
		}
		date(w.live.Latest().Outcome.Time)
		require.Empty(t, w.plays("tablet pays q online"))
		w.plays(meanwhile...)
		date(w.live.Latest().Outcome.Time)
		require.Equal(t, "already_paid", w.plays("phone pays q online"))
	}
}
