package member_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/member"
	"ferrowmere.coop/tallyline/protocol"
)

// These tests have another program take a turn at the device's folder, or kill the one that is paying, between any two of its steps.

type overtaken struct {
	*device.Memory
	turns int
	other func(*device.Memory) *device.Memory
}

func (h *overtaken) Lock() ([][]byte, bool, error) {
	if h.turns--; h.turns != 0 {
		return h.Memory.Lock()
	}
	h.Memory = h.other(h.Memory.Restart()).Restart()
	records, _, err := h.Memory.Lock()
	return records, true, err
}

// overtakeAtEachTurn sets up a world again and again, and runs other before one of job's turns, a later one each time.
func overtakeAtEachTurn(t *testing.T, setUp func(*world) *phone, job, other func(*world, member.Account)) {
	for turns := 1; ; turns++ {
		w := newWorld(t)
		p := setUp(w)
		home := &overtaken{Memory: p.restart(), other: func(m *device.Memory) *device.Memory {
			other(w, member.Account{Device: fixture.Must(device.Open(m, w.config(p)))})
			return m
		}}
		d := fixture.Must(device.Open(home, w.config(p)))
		home.turns = turns
		if job(w, member.Account{Device: d}); home.turns > 0 {
			require.Greater(t, turns, 2)
			return
		}
	}
}

func (w *world) shopWithASale() *phone {
	till := w.shop()
	w.play(step{"till", "takes", "r"})
	return till
}

func TestEqualRefundsAtOnceBothGetTheOneAnswer(t *testing.T) {
	for asked, want := range map[protocol.Amount]protocol.Amount{6_00: 6_00, 0: 9_00} {
		refund := func(w *world, a member.Account) {
			paid, err := a.Refund(t.Context(), nil, device.Name{Text: "back"}, w.receipts["r"].Payment.ID(), asked)
			require.NoError(t, err)
			require.Equal(t, []any{uint64(1), want}, []any{paid.Seq, paid.Amount})
		}
		overtakeAtEachTurn(t, (*world).shopWithASale, refund, refund)
	}
}

func TestARefundThatIsKilledAnywhereIsPaidOnceAndHasOneEvent(t *testing.T) {
	refund := func(w *world, a member.Account) {
		_, _ = a.Refund(t.Context(), nil, device.Name{Text: "back"}, w.receipts["r"].Payment.ID(), 0)
	}
	killAtEachWrite(t, (*world).shopWithASale, refund, func(w *world, till *phone) {
		refund(w, till.Account)
		require.Len(t, fixture.Must(till.Device.Payments()), 1)
		require.Equal(t, "bill.accepted bill.refunded", w.play(step{"till", "tells"}))
	})
}

func TestALinksPaymentThatIsKilledAnywhereIsConfirmedOnceByItsRetry(t *testing.T) {
	killAtEachWrite(t, func(w *world) *phone {
		w.shop()
		w.play(strings.Fields("open ben 100.00 laptop tablet"))
		return w.phones["laptop"]
	}, func(w *world, a member.Account) {
		if draft, err := a.Read(w.requests["q"].Text); err == nil {
			_, _ = a.Pay(t.Context(), w.client(), device.Name{Text: "hay"}, draft)
		}
	}, func(w *world, _ *phone) {
		require.Contains(t, []string{"", "repeated"}, w.play(strings.Fields("laptop pays q online named hay")))
		require.Equal(t, "already_paid", w.play(strings.Fields("tablet pays q online")))
		require.Equal(t, []string{"9.00"}, w.balances("shop"))
	})
}

func TestAPaymentFetchesAgainIfAnotherHasTakenItsCredit(t *testing.T) {
	bill := func(w *world) device.Bill { return device.Bill{To: w.accounts["ben"], Amount: 30_00} }
	pay := func(name string) func(*world, member.Account) {
		return func(w *world, a member.Account) {
			_, err := a.Pay(t.Context(), w.client(), device.Name{Text: name}, member.Draft{Bill: bill(w)})
			require.NoError(t, err)
		}
	}
	for _, job := range []func(*world, member.Account){
		pay("hay"),
		func(w *world, a member.Account) {
			_, err := a.PayBatch(t.Context(), w.client(), "wages", []device.Bill{bill(w)})
			require.NoError(t, err)
		},
		func(w *world, a member.Account) {
			require.Len(t, fixture.Must(a.PayStanding(t.Context(), w.client())), 1)
		},
	} {
		overtakeAtEachTurn(t, func(w *world) *phone {
			for _, line := range []string{"open ana 100.00 office", "open ben 0.00", "office orders ben 30.00 every week named rent", "wait 1h"} {
				w.play(strings.Fields(line))
			}
			fixture.Must(w.client().Sync(t.Context(), w.phones["office"].Device, 1_00))
			return w.phones["office"]
		}, job, pay("oats"))
	}
}
