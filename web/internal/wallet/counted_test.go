package wallet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func TestAPartIsNotCountedByAScreenThatShowsNoSum(t *testing.T) {
	n := newTown(t)
	stall, pat, tom := n.member(), n.member(), n.member()
	open, bill := stall.ask(""), stall.ask("8")
	pats, toms, other, whole := pat.pay(open, 5_00), tom.pay(open, 3_00), pat.pay(stall.ask("1"), 0), tom.pay(bill, 0)
	for _, p := range []*phone{pat, tom, stall} {
		p.sync()
	}
	require.Nil(t, stall.take(pats, nil).Parts)
	require.Empty(t, stall.take(toms, nil).Pending)
	require.Nil(t, stall.take(other, bill).Parts, "it answers another request")
	require.Empty(t, stall.take(whole, bill).Pending)
}

func TestANoticedSaleIsNotGoodAgainHoweverManyFollowIt(t *testing.T) {
	n := newTown(t)
	stall, mallory := n.member(), n.member()
	notice := func(r *Request) {
		mallory.sync()
		stall.sync()
		stall.notice(r)
	}
	big, small := stall.ask("50"), stall.ask("2")
	receipt := mallory.pay(big, 0)
	notice(big)
	for range client.NewestLines {
		fixture.Must(mallory.device.Pay(device.Bill{To: stall.Wallet.account(), Amount: 1, Ref: small.Reference}))
	}
	notice(small)
	require.Equal(t, device.WrongTill, stall.take(receipt, nil).Pending)
	require.Empty(t, stall.take(mallory.pay(stall.ask("1"), 0), nil).Pending)
}

func TestAReceiptGetsItsVerdictAgainUntilThatIsShown(t *testing.T) {
	n, ctx := newTown(t), t.Context()
	stall, pat := n.member(), n.member()
	bill := stall.ask("8")
	scan := Receiving{Text: pat.pay(bill, 5_00), Request: bill}
	want := fixture.Must(stall.Receive(ctx, scan))
	require.False(t, want.Again)
	stall = n.open(stall.lists)
	want.Again = true
	require.Equal(t, want, fixture.Must(stall.Receive(ctx, scan)))
	fixture.Must(stall.Told(ctx, want.Ticket))
	require.Equal(t, device.AlreadyReceived, protocol.CodeOf(errOf(stall.Receive(ctx, scan))))
}

// An interrupted list lets something happen before each use of it.
type interrupted struct {
	device.Storage
	before func()
}

func (l interrupted) Lock() ([][]byte, bool, error) {
	l.before()
	return l.Storage.Lock()
}

func TestAReceiptThatAnotherTabTakesWhileItsSaleIsCountedIsDoubtedOrReported(t *testing.T) {
	for step, reached := 1, true; reached; step++ {
		n := newTown(t)
		stall, pat := n.member(), n.member()
		bill := stall.ask("8")
		receipt := pat.pay(bill, 0)
		pat.sync()
		stall.sync()

		left, good, config := -1, false, stall.config
		config.Storage = func(name string) device.Storage {
			return interrupted{stall.config.Storage(name), func() {
				if name != "device" {
					return
				}
				if left--; left == 0 {
					good = stall.take(receipt, nil).Pending == protocol.OK
				}
			}}
		}
		tab := fixture.Must(Open(config))
		left = step
		taken := fixture.Must(tab.Counted(t.Context(), *bill)).Taken
		require.True(t, good || step > 1, "a receipt that comes first is good")
		require.False(t, good && len(taken) == 0, "both tabs call it good, at step %d", step)
		reached = left <= 0
	}
}

func TestASaleIsNewOnlyToTheFirstTabThatNoticesIt(t *testing.T) {
	n, ctx := newTown(t), t.Context()
	stall, pat := n.member(), n.member()
	tab, bill := fixture.Must(Open(stall.config)), stall.ask("")
	// pay returns the IDs of all the bill's payments, newest first.
	pay := func(times int) (ids []string) {
		for range times {
			fixture.Must(pat.device.Pay(device.Bill{To: stall.Wallet.account(), Amount: 1_00, Ref: bill.Reference}))
		}
		pat.sync()
		for _, p := range stall.sync().Payments {
			ids = append(ids, p.ID)
		}
		return ids
	}
	counted := func(w *Wallet, except ...string) bool {
		return fixture.Must(w.Counted(ctx, Request{Reference: bill.Reference, Earlier: except})).Counted
	}
	pay(3)
	require.False(t, counted(stall.Wallet), "a sale's parts do not count each other")
	require.True(t, counted(tab))
	require.False(t, counted(tab, pay(1)[1:]...), "a later payment is new")
	require.True(t, counted(stall.Wallet, pay(1)[1:4]...), "one old part is enough")
}

func TestASaleThatWasInAnotherTabsSumIsNotNewWhenItIsNoticed(t *testing.T) {
	n := newTown(t)
	stall, pat := n.member(), n.member()
	bill := stall.ask("8")
	pat.pay(bill, 5_00)
	pat.sync()
	stall.sync()
	require.Zero(t, stall.take(n.member().pay(bill, 3_00), bill).Parts.Due)
	fixture.Must(stall.Sync(t.Context(), SyncWish{HandIn: true}))
	tab := fixture.Must(Open(stall.config))
	require.True(t, fixture.Must(tab.Counted(t.Context(), *bill)).Counted)
}
