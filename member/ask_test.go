package member_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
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

func (w *world) household() {
	w.plays("open shop 100.00 till", "open ana 100.00 phone tablet", "till requests 9.00 as q")
}

func (w *world) payOver(nodes client.Transport, p *phone) error {
	return w.payDraft(nodes, p, fixture.Must(p.Read(w.requests["q"].Text)))
}

func (w *world) payAnyway(nodes client.Transport, p *phone) error {
	draft := fixture.Must(p.Read(w.requests["q"].Text))
	draft.Anyway = true
	return w.payDraft(nodes, p, draft)
}

func (w *world) payDraft(nodes client.Transport, p *phone, draft member.Draft) error {
	inOrder := client.Options{Random: func(n int64) int64 { return n - 1 }}
	_, err := p.Pay(w.Context(), client.New(w.live.Founding, nodes, inOrder), device.Name{Text: "hay"}, draft)
	return err
}

// amongFirst reports whether a node is one of those that payOver calls first.
func (w *world) amongFirst(n int, node protocol.Node) bool {
	return slices.ContainsFunc(w.live.Founding.Committee().Nodes[:n], func(first protocol.Node) bool { return first.Key == node.Key })
}

// stalled nodes answer reads, and confirm nothing.
type stalled struct{ clienttest.Nodes }

func (stalled) Submit(ctx context.Context, _ protocol.Node, _ []byte, _ uint32) (client.Reply, error) {
	<-ctx.Done()
	return client.Reply{}, ctx.Err()
}

// A device that hears no node pays as it does with no signal. One that hears the committee, and gets no yes, asks its member.
func TestABadNetworkDelaysThePaymentOfARequestOnlyBriefly(t *testing.T) {
	for network, want := range map[string]struct {
		delay time.Duration
		code  protocol.Code
	}{
		"down": {0, protocol.OK}, "hanging": {700 * time.Millisecond, protocol.OK},
		"slow": {8500 * time.Millisecond, protocol.Unavailable}, "stalled": {6700 * time.Millisecond, protocol.Unavailable},
	} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t)
			w.household()
			nodes := clienttest.Nodes{Committee: w.live, Link: func(ctx context.Context, _ protocol.Node, _ []byte, deliver func()) error {
				if network == "down" {
					return errors.New("no signal")
				}
				deliver()
				return throttle.Sleep(ctx, map[string]time.Duration{"hanging": time.Hour, "slow": 600 * time.Millisecond}[network])
			}}
			began := time.Now()
			require.Equal(t, want.code, protocol.CodeOf(w.payOver(stalled{nodes}, w.phones["phone"])), network)
			require.Equal(t, want.delay, time.Since(began), network)
			require.NoError(t, w.payAnyway(stalled{nodes}, w.phones["phone"]), network)
		})
	}
}

// Tests with processes give a long --timeout, since a starved committee can be silent for any time. This one has the usual patience.
func TestTwoSilentNodesLetNoRequestBePaidTwice(t *testing.T) {
	for _, form := range []string{"till requests 9.00 as q", "till bills 9.00 as q"} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t)
			w.household()
			w.plays(form)
			nodes := clienttest.Nodes{Committee: w.live, Link: func(ctx context.Context, node protocol.Node, _ []byte, deliver func()) error {
				if slices.ContainsFunc(w.live.Founding.Committee().Nodes[:2], func(n protocol.Node) bool { return n.Key == node.Key }) {
					return throttle.Sleep(ctx, time.Hour)
				}
				deliver()
				return throttle.Sleep(ctx, 100*time.Millisecond)
			}}
			require.NoError(t, w.payOver(nodes, w.phones["phone"]))
			fixture.WantCode(t, w.payOver(nodes, w.phones["tablet"]), device.AlreadyPaid)
		})
	}
}

// boastful nodes claim a block that never comes.
type boastful struct{ clienttest.Nodes }

func (b boastful) Status(ctx context.Context, node protocol.Node, epoch uint32) (client.Status, error) {
	status, err := b.Nodes.Status(ctx, node, epoch)
	if b.Faulty(node) {
		status.Health = `{"applied": 1000000}`
	}
	return status, err
}

func TestALiarCannotUseUpTheTimeForAskingAboutARequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		w.household()
		w.plays("phone pays q online")
		liars := func(n int) boastful {
			return boastful{clienttest.Nodes{Committee: w.live, Faulty: func(node protocol.Node) bool { return w.amongFirst(n, node) }}}
		}
		fixture.WantCode(t, w.payOver(liars(7), w.phones["tablet"]), protocol.Unavailable)
		began := time.Now()
		fixture.WantCode(t, w.payOver(liars(2), w.phones["tablet"]), device.AlreadyPaid)
		require.Zero(t, time.Since(began))
	})
}

// Each payment has a client of its own, as it has on the command line.
func TestLong_ConfirmingEachPaymentAtOnceStopsShortOfTheBudget(t *testing.T) {
	for _, rules := range []int{4, protocol.NewestRules} {
		synctest.Test(t, func(t *testing.T) { confirmPastHalfTheBudget(t, rules) })
	}
}

func confirmPastHalfTheBudget(t *testing.T, rules int) {
	const budget, overhead, perSecond = 2 << 20, 128, 128 // as docs/protocol.md has them
	w := newWorld(t)
	w.plays(fmt.Sprint("rules ", rules), "open shop 100.00 till", "open ana 10000.00 phone tablet")
	phone, used := w.phones["phone"], new(atomic.Int64)
	nodes := clienttest.Nodes{Committee: w.live, Overhear: func(command []byte) {
		if rules < 5 || fixture.Must(protocol.DecodeCommand(w.live.Founding.Ledger, command)).Pledge == nil { // or else the account pays for it
			used.Add(int64(len(command)) + overhead)
		}
	}}
	newClient := func() *client.Client { return client.New(w.live.Founding, nodes, client.Options{Patience: time.Hour}) }
	fixture.Must(newClient().Sync(t.Context(), phone.Device, 1000_00))
	for used.Load() < budget/2-30_000 {
		for range 500 {
			fixture.Must(phone.Device.Spend(device.Bill{To: w.accounts["ana"], Amount: 1, Ref: rand.Text()}))
		}
		fixture.Must(phone.Sync(t.Context(), newClient(), client.PlanSync(phone.Device, client.Urgent)))
	}
	pay := func(form string) (took time.Duration, sent int64) {
		w.plays("till " + form + " 0.01 as q")
		began, before := time.Now(), used.Load()
		paid := fixture.Must(phone.Pay(t.Context(), newClient(), device.Name{Text: rand.Text()}, fixture.Must(phone.Read(w.requests["q"].Text))))
		require.Equal(t, paid.Seq, fixture.Must(phone.Device.Status()).Confirmed)
		return time.Since(began), used.Load() - before
	}
	for !w.live.Account(w.accounts["ana"]).Devices[0].Heavy {
		took, _ := pay("requests")
		require.Zero(t, took)
		require.Less(t, used.Load(), int64(budget*6/10))
	}
	require.Greater(t, used.Load(), int64(budget/2-5000), "it must not be slowed early") // the first syncs are not counted
	for _, form := range []string{"requests", "bills"} {
		if rules < 5 { // The ledger takes no pledge, and its clock stands still here, so it regains no budget.
			w.plays("till " + form + " 0.01 as q")
			fixture.WantCode(t, w.payOver(nodes, phone), protocol.Unavailable)
			continue
		}
		took, sent := pay(form)
		require.Equal(t, 4*time.Second, took)
		require.Less(t, sent, int64(4*perSecond))
	}
	w.plays("wait 1m")
	took, _ := pay("requests")
	require.Zero(t, took)
}

// accountless nodes answer one read, which is the statement's.
type accountless struct {
	clienttest.Nodes
	reads *atomic.Int32
}

func (n accountless) Read(ctx context.Context, node protocol.Node, query []byte) ([]byte, error) {
	if n.reads.Add(1) > 1 {
		return nil, throttle.Sleep(ctx, time.Hour)
	}
	return n.Nodes.Read(ctx, node, query)
}

func TestADeviceThatKnowsOfAnotherHasItsPaymentConfirmedThoughItsAccountIsReadTooLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		w.household()
		require.NoError(t, w.payOver(accountless{clienttest.Nodes{Committee: w.live}, new(atomic.Int32)}, w.phones["phone"]))
		require.Equal(t, "9.00", w.plays("balance shop"))
	})
}

func TestAPaymentThatIsShownAgainIsConfirmedWithNoQuestion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		w.household()
		phone, nodes := w.phones["phone"], accountless{clienttest.Nodes{Committee: w.live}, new(atomic.Int32)}
		draft := fixture.Must(phone.Read(w.requests["q"].Text))
		paid := fixture.Must(phone.Pay(t.Context(), nil, device.Name{Text: "hay"}, draft))
		require.NoError(t, phone.Tell(t.Context(), client.New(w.live.Founding, nodes, client.Options{}), draft, &paid))
		require.Equal(t, "9.00", w.plays("balance shop"))
		require.Zero(t, nodes.reads.Load())
	})
}

func TestADeviceWithNoRoomForTheCommitteesAnswerStillHeedsIt(t *testing.T) {
	w := newWorld(t)
	w.plays("open shop 100.00 till", "open ana 400.00 phone tablet", "till requests 9.00 as whole", "till requests 9.00 as part", "till requests 9.00 as new",
		"tablet pays whole online", "tablet pays part 4.00 online")
	phone := w.phones["phone"]
	phone.memory.Rows = full{phone.memory.Rows}
	pay := func(request string, amount protocol.Amount) error {
		draft := fixture.Must(phone.Read(w.requests[request].Text))
		draft.Amount, draft.Patience = amount, time.Hour
		_, err := phone.Pay(t.Context(), w.client(), device.Name{Text: request}, draft)
		return err
	}
	fixture.WantCode(t, pay("whole", 9_00), device.AlreadyPaid)
	fixture.WantCode(t, pay("part", 9_00), device.AlreadyPaid)
	require.NoError(t, pay("part", 5_00))
	require.NoError(t, pay("new", 9_00))
	require.Equal(t, "already_paid", w.plays("tablet pays new online"))
}

func TestADeviceWithNoRoomForTheCommitteesAnswerStillJudgesAnOrdersFirstPayment(t *testing.T) {
	w := newWorld(t)
	w.plays("open ben 0.00", "open ana 400.00 phone tablet", "phone orders ben 9.00 every month named rent", "phone orders ben 2.00 every month named milk",
		"tablet pays ben 9.00", "tablet syncs")
	phone := w.phones["phone"]
	phone.memory.Rows = full{phone.memory.Rows}
	require.Equal(t, []string{"milk", "1 of rent seems_repeated"}, fixture.Must(w.stand(phone, step{"phone", "honours"})))
}
