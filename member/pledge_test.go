package member_test

import (
	"context"
	"errors"
	"sync"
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
	"ferrowmere.coop/tallyline/member"
	"ferrowmere.coop/tallyline/protocol"
)

// asked returns a draft of the request q, about which a device has just asked over some nodes.
func (w *world) asked(name string, nodes client.Transport) member.Draft {
	p := w.phones[name]
	draft := fixture.Must(p.Read(w.requests["q"].Text))
	require.True(w, p.Ask(w.Context(), client.New(w.live.Founding, nodes, client.Options{}), &draft))
	return draft
}

func (w *world) payAsked(name string, draft member.Draft) error {
	_, err := w.phones[name].Pay(w.Context(), nil, step{}.name(), draft)
	return err
}

func (w *world) nodes() clienttest.Nodes { return clienttest.Nodes{Committee: w.live} }

// commands are nodes whose commands go through a function, which says what the device hears.
type commands struct {
	clienttest.Nodes
	carry func(c protocol.Command, deliver func()) error
}

func (n commands) Submit(ctx context.Context, node protocol.Node, command []byte, epoch uint32) (client.Reply, error) {
	c := fixture.Must(protocol.DecodeCommand(n.Committee.Founding.Ledger, command))
	n.Link = func(_ context.Context, _ protocol.Node, _ []byte, deliver func()) error { return n.carry(c, deliver) }
	return n.Nodes.Submit(ctx, node, command, epoch)
}

// onlyPledges is for a device that is killed, or loses signal, just after it has pledged.
func (w *world) onlyPledges() commands {
	return commands{w.nodes(), func(c protocol.Command, deliver func()) error {
		if c.Pledge == nil || c.Pledge.Withdraw {
			return errors.New("no signal")
		}
		deliver()
		return nil
	}}
}

func TestDevicesThatPayAtOncePayNoMoreThanABillAsks(t *testing.T) {
	for _, form := range []string{"requests", "bills"} {
		for part, payments := range map[protocol.Amount]int32{9_00: 1, 4_00: 2, 3_00: 3} {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t)
				w.plays("open shop 100.00 till", "open ana 400.00 a b c", "till "+form+" 9.00 as q")
				nodes := w.nodes()
				nodes.Link = func(ctx context.Context, _ protocol.Node, _ []byte, deliver func()) error {
					defer deliver()
					return throttle.Sleep(ctx, 10*time.Millisecond)
				}
				drafts := map[string]member.Draft{"a": w.asked("a", nodes), "b": w.asked("b", nodes), "c": w.asked("c", nodes)}
				var atOnce sync.WaitGroup
				var paid, refused atomic.Int32
				for name, draft := range drafts {
					atOnce.Go(func() {
						draft.Amount = part
						if err := w.payAsked(name, draft); err == nil {
							paid.Add(1)
						} else if protocol.CodeOf(err) == device.AlreadyPaid {
							refused.Add(1)
						}
					})
				}
				atOnce.Wait()
				require.Equal(t, []int32{payments, 3 - payments}, []int32{paid.Load(), refused.Load()})
				require.Equal(t, (part * protocol.Amount(payments)).String(), w.plays("balance shop"))
			})
		}
	}
}

func TestADeviceThatIsAddedAfterARequestWasPaidDoesNotPayItAgain(t *testing.T) {
	w := newWorld(t)
	require.Empty(t, w.plays("open shop 100.00 till", "open ana 100.00 phone", "till pays ana 50.00", "till syncs", "till requests 9.00 as q", "phone pays q online"))
	require.Equal(t, "already_paid", w.plays("add tablet to ana", "tablet syncs", "tablet pays q online"))
}

func TestOnlyASingleRequestOnAnAccountWithAnotherPayerIsPledged(t *testing.T) {
	for _, c := range []struct {
		devices, request string
		pledges          bool
	}{{"phone", "", false}, {"phone tablet", "printed", false}, {"phone tablet", "", true}} {
		synctest.Test(t, func(t *testing.T) {
			w, pledged := newWorld(t), new(atomic.Bool)
			w.plays("open shop 100.00 till", "open ana 100.00 "+c.devices, "till requests 9.00 "+c.request+" as q")
			require.NoError(t, w.payOver(commands{w.nodes(), func(c protocol.Command, deliver func()) error {
				if deliver(); c.Pledge != nil {
					pledged.Store(true)
				}
				return nil
			}}, w.phones["phone"]))
			require.Equal(t, c.pledges, pledged.Load(), c)
		})
	}
}

func TestAPaymentThatIsPledgedAndNotHandedOverHoldsItsRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		w.household()
		require.NoError(t, w.payAsked("phone", w.asked("phone", w.onlyPledges())))
		fixture.WantCode(t, w.payAsked("tablet", w.asked("tablet", w.nodes())), protocol.Pledged)
		require.Equal(t, "already_paid", w.plays("phone syncs", "tablet pays q online"))
	})
}

func TestAPartThatIsPledgedAndNotHandedOverLeavesTheRestFree(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		w.household()
		part := w.asked("phone", w.onlyPledges())
		part.Amount = 4_00
		paid := fixture.Must(w.phones["phone"].Pay(t.Context(), nil, step{}.name(), part))
		fixture.WantCode(t, w.payAsked("tablet", w.asked("tablet", w.nodes())), protocol.Pledged)
		w.receipts["r"] = fixture.Must(device.ParseReceipt(paid.Receipt))
		require.Empty(t, w.plays("till takes r for q as rest", "tablet pays rest online"))
		require.Equal(t, "9.00", w.plays("phone syncs", "balance shop"))
	})
}

// killedAfterPledging leaves the phone's pledge in the ledger, and no payment on the phone.
func (w *world) killedAfterPledging() {
	w.household()
	nodes := w.onlyPledges()
	wanted, kill := context.WithCancel(w.Context())
	carry := nodes.carry
	nodes.carry = func(c protocol.Command, deliver func()) error {
		defer kill()
		return carry(c, deliver)
	}
	draft := w.asked("phone", nodes)
	draft.Wanted = wanted
	require.ErrorIs(w, w.payAsked("phone", draft), context.Canceled)
	fixture.WantCode(w, w.payAsked("tablet", w.asked("tablet", w.nodes())), protocol.Pledged)
}

func TestARequestCanStillBePaidOnceAfterItsPayerIsKilled(t *testing.T) {
	for name, pay := range map[string]func(*world){
		"by the same device": func(w *world) { require.Empty(w, w.plays("phone pays q online")) },
		"after that syncs":   func(w *world) { require.Empty(w, w.plays("wait 3m", "phone syncs", "tablet pays q online")) },
		"anyway": func(w *world) {
			draft := w.asked("tablet", w.nodes())
			draft.Anyway = true
			require.NoError(w, w.payAsked("tablet", draft))
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t)
			w.killedAfterPledging()
			pay(w)
			require.Equal(t, "already_paid", w.plays("phone pays q online"), name)
			require.Equal(t, "already_paid", w.plays("tablet pays q online"), name)
			require.Equal(t, "9.00", w.plays("balance shop"), name)
		})
	}
}

func TestAPaymentThatIsCalledOffFreesItsRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		w.household()
		wanted, callOff := context.WithCancel(t.Context())
		draft := w.asked("phone", commands{w.nodes(), func(_ protocol.Command, deliver func()) error {
			deliver()
			callOff()
			return nil
		}})
		draft.Wanted = wanted
		require.ErrorIs(t, w.payAsked("phone", draft), context.Canceled)
		require.Empty(t, w.plays("tablet pays q online"))
	})
}

func TestAPledgeWhoseRepliesAreLostPaysNothingAndFreesItsRequest(t *testing.T) {
	want := []protocol.Code{protocol.Unavailable, protocol.OK}
	for _, form := range []string{"requests", "bills"} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t)
			w.household()
			w.plays("till " + form + " 9.00 as q")
			first := w.payAsked("phone", w.asked("phone", commands{w.nodes(), func(c protocol.Command, deliver func()) error {
				if deliver(); c.Pledge != nil {
					return errors.New("the reply is lost")
				}
				return nil
			}}))
			second := w.payAsked("tablet", w.asked("tablet", w.nodes()))
			require.Equal(t, want, []protocol.Code{protocol.CodeOf(first), protocol.CodeOf(second)}, form)
			require.Equal(t, "9.00", w.plays("balance shop"))
		})
	}
}

func TestEachPayerIsToldOnceWhenTheAccountHasPaidMoreThanABillAsked(t *testing.T) {
	w := newWorld(t)
	w.household()
	w.plays("phone pays q", "tablet pays q 4.00", "tablet syncs")
	require.Empty(t, w.plays("tablet warns"))
	for _, name := range []string{"phone", "tablet"} {
		require.Equal(t, "overpaid", w.plays(name+" syncs", name+" warns"))
		n := fixture.Must(w.phones[name].Device.Notices())[0]
		require.Equal(t, []any{protocol.Amount(4_00), w.accounts["shop"]}, []any{n.Amount, n.Other})
		require.Empty(t, w.plays(name+" dismisses", name+" syncs", name+" warns"))
	}
}

func TestNoPayerIsToldOfPartsOfPrintedCodesOrOfAnExcessThatCameBack(t *testing.T) {
	for _, story := range [][]string{
		{"phone pays q 5.00", "tablet pays q 4.00"},
		{"till requests 2.00 printed as fare", "phone pays fare online", "tablet pays fare online", "tablet pays fare online"},
		{"phone pays q", "tablet pays q as r", "tablet syncs", "phone syncs", "till syncs", "till refunds r 9.00", "till syncs"},
	} {
		w := newWorld(t)
		w.household()
		w.plays(story...)
		require.Empty(t, w.plays("phone syncs", "tablet syncs", "phone syncs", "phone warns"), story)
		require.Empty(t, w.plays("tablet warns"), story)
	}
}
