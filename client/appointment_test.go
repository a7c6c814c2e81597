package client_test

import (
	"cmp"
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	. "ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// An outage is a network whose rush lasts for a time by the simulated clock. Its shop has a receipt from each of two payers.
type outage struct {
	*network
	shop, payer, gone     member
	began, ends, ledgerAt time.Time

	// room, if it is set, is what a node says of its room. The hand-ins that it passes over do not reach the ledger.
	room func(protocol.Node, *protocol.Query) protocol.Room
	// frozen says that only a command or a wait makes a block, and slow that no read ends.
	frozen, slow bool
	reads, syncs int
	beforeSync   func()
}

func newOutage(n *network, lasts time.Duration) *outage {
	o := &outage{network: n, shop: n.newMember(1000), payer: n.newMember(1000), gone: n.newMember(10)}
	fixture.Must(o.shop.Receive(o.payer.pay(o.shop, 7)))
	fixture.Must(o.shop.Receive(o.gone.pay(o.shop, 3)))
	n.rush()
	o.began, o.ends, o.ledgerAt = time.Now(), time.Now().Add(lasts), time.Now()
	return o
}

// catchUp brings the ledger to the present.
func (o *outage) catchUp() {
	if passed := time.Since(o.ledgerAt); !time.Now().Before(o.ends) {
		o.Pass(passed + time.Second)
	} else if passed > 2*time.Second {
		o.Pass(passed - 2*time.Second)
		o.rush()
	}
	o.ledgerAt = time.Now()
}

func (o *outage) Submit(ctx context.Context, node protocol.Node, command []byte, epoch uint32) (Reply, error) {
	o.catchUp()
	if o.syncs++; o.beforeSync != nil {
		o.beforeSync()
	}
	return o.network.Submit(ctx, node, command, epoch)
}

func (o *outage) Read(ctx context.Context, node protocol.Node, query []byte) ([]byte, error) {
	if o.slow {
		return nil, throttle.Sleep(ctx, never)
	} else if o.reads++; !o.frozen {
		o.catchUp()
	}
	q := fixture.Must(protocol.DecodeQuery(o.Founding.Ledger, query))
	if o.room == nil || q.Visit == protocol.NoVisit {
		return o.network.Read(ctx, node, query)
	}
	room := o.room(node, q)
	q.HandIns = q.HandIns[:len(q.HandIns)-room.PassedOver]
	answer, err := o.network.Read(ctx, node, q.Encode(o.Founding.Ledger))
	return room.Before(answer), err
}

func (o *outage) client() *Client { return New(o.Founding, o, Options{Random: o.random}) }

func (o *outage) visit(keeps *Appointment) Exchanged {
	o.t.Helper()
	if keeps != nil {
		require.NoError(o.t, o.client().Await(o.t.Context(), keeps))
	}
	return fixture.Must(o.client().Exchange(o.soon(), o.shop.Device, Plan{Keeps: keeps, Lines: 5}))
}

// settle keeps appointments until there are none. It returns the last visit, and how many came after the first.
func (o *outage) settle() (last Exchanged, returns int) {
	for last = o.visit(nil); last.Appointment != nil; returns++ {
		last = o.visit(last.Appointment)
	}
	return last, returns
}

// busy gives the shop 600 more receipts, of which two thirds are from a payer who has synced.
func (o *outage) busy() *outage {
	early := o.newMember(1000)
	for i := range 600 {
		fixture.Must(o.shop.Receive([]member{early, early, o.payer}[i%3].pay(o.shop, 1)))
	}
	early.sync()
	return o
}

func noRoom(_ protocol.Node, q *protocol.Query) protocol.Room {
	return protocol.Room{PassedOver: len(q.HandIns), ComeBack: protocol.PeriodOf(time.Hour)}
}

func TestInARushAPayeeSettlesInOneVisitIfTheNodeHasRoom(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		o, most := newOutage(n, time.Hour), 0
		o.room = func(_ protocol.Node, q *protocol.Query) protocol.Room {
			most = max(most, len(q.HandIns))
			return protocol.Room{Take: 1}
		}
		last, returns := o.settle()
		require.Equal(t, []int{2, 2, 0, 1}, []int{len(last.Paid), last.HandedIn, returns, most})
	})
}

func TestAPayeeThatIsToldThereIsNoRoomUploadsNothingAndKeepsItsTime(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		o, began := newOutage(n, time.Hour), time.Now()
		o.room = func(_ protocol.Node, q *protocol.Query) protocol.Room {
			if q.Visit == protocol.ReturnVisit {
				return protocol.Room{Take: 2}
			}
			require.Empty(t, q.HandIns)
			return protocol.Room{ComeBack: 7000}
		}
		last, returns := o.settle()
		require.Equal(t, []any{2, 1, 7 * time.Second}, []any{len(last.Paid), returns, time.Since(began)})
	})
}

func TestWithNoRushNoNodeCanPutAPayeeOff(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		o := newOutage(n, 0)
		o.room = noRoom
		n.Pass(time.Minute)
		last, returns := o.settle()
		require.Equal(t, []int{2, 0}, []int{len(last.Paid), returns})
	})
}

func TestInARushALiarPutsAPayeeOffOnceAndForAMinute(t *testing.T) {
	for name, lie := range map[string]func(protocol.Node, *protocol.Query) protocol.Room{
		"before the upload": noRoom,
		"after it": func(node protocol.Node, q *protocol.Query) protocol.Room {
			room := noRoom(node, q)
			room.Take = 2
			return room
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, n *network) {
				o, began, liar := newOutage(n, time.Hour), time.Now(), protocol.PublicKey{}
				o.room = func(node protocol.Node, q *protocol.Query) protocol.Room {
					if liar = cmp.Or(liar, node.Key); node.Key == liar {
						return lie(node, q)
					}
					return protocol.Room{Take: 2}
				}
				last, returns := o.settle()
				require.Equal(t, []any{2, 1, LongestRushWait}, []any{len(last.Paid), returns, time.Since(began)})
			})
		})
	}
}

func TestUnderTheFirstRulesAPayeeComesBackOnATimer(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		n.Committee = ledgertest.Found(ledgertest.Options{Rules: 1})
		o, began := newOutage(n, time.Hour), time.Now()
		first := o.visit(nil)
		o.visit(first.Appointment)
		require.Equal(t, []any{first.ComeBack, 2}, []any{time.Since(began), o.reads})
	})
}

func TestAReturnBringsNewsThatNeedsTheDevice(t *testing.T) {
	for name, c := range map[string]struct {
		happen func(*outage) (check func(*testing.T, Exchanged))
		syncs  int
	}{
		"one of its few payers comes": {func(o *outage) func(*testing.T, Exchanged) {
			o.payer.sync()
			return func(t *testing.T, r Exchanged) { require.Len(t, r.Settled.Paid, 1) }
		}, 1},
		"its account earns much": {func(o *outage) func(*testing.T, Exchanged) {
			rich := o.newMember(1000)
			rich.pay(o.shop, 500)
			rich.sync()
			return func(t *testing.T, r Exchanged) { require.EqualValues(t, 1500, r.Synced.Remaining) }
		}, 2},
		"its account is paused": {func(o *outage) func(*testing.T, Exchanged) {
			o.shop.rank(protocol.Pause, 0)
			return func(t *testing.T, r Exchanged) { require.Equal(t, protocol.Paused, r.Synced.Refusal) }
		}, 2},
		"a cheat is barred": {func(o *outage) func(*testing.T, Exchanged) {
			cheat := o.newMember(100)
			twin, third := cheat.backup(), cheat.backup()
			for i, m := range []member{cheat, twin} {
				m.pay(m, protocol.Amount(1+i))
				_, _ = o.network.client().Sync(o.soon(), m.Device, 0)
			}
			return func(t *testing.T, _ Exchanged) {
				fixture.WantCode(t, errOf(o.shop.Receive(third.pay(o.shop, 50))), device.PayerBarred)
			}
		}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, n *network) {
				o, began := newOutage(n, time.Hour), time.Now()
				first, check := o.visit(nil), c.happen(o)
				r := o.visit(first.Appointment)
				check(t, r)
				require.Equal(t, []any{c.syncs, true}, []any{o.syncs, r.Synced.Rush})
				require.LessOrEqual(t, time.Since(began), LongestRushWait)
			})
		})
	}
}

func TestABalanceFromARefillAfterTheReadCountsNoReceiptThatStillWaits(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		o, rich := newOutage(n, time.Hour), n.newMember(1000)
		first := o.visit(nil)
		rich.pay(o.shop, 500)
		rich.sync()
		o.beforeSync = func() { o.payer.sync() }
		r := o.visit(first.Appointment)
		require.Equal(t, []any{protocol.Amount(507), 1}, []any{r.Account.Balance, len(r.Settled.Paid)})
	})
}

func TestAReturnThatLosesSignalGivesNoAccountFromBeforeItsRefill(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		o := newOutage(n, time.Minute)
		first := o.visit(nil)
		require.NoError(t, o.client().Await(t.Context(), first.Appointment))
		o.beforeSync = func() { o.slow = true }
		r, err := o.client().Exchange(n.soon(), o.shop.Device, Plan{Keeps: first.Appointment})
		fixture.WantCode(t, err, protocol.Unavailable)
		require.Equal(t, []any{true, 2, protocol.Amount(10)}, []any{r.Account == nil, len(r.Settled.Paid), *r.Synced.Balance})
	})
}

func TestASyncThatLosesSignalBeforeItsNewsDoesNotSayThatThereIsNone(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		o := newOutage(n, time.Minute)
		first := o.visit(nil)
		o.payer.sync()
		o.gone.sync()
		time.Sleep(time.Until(o.ends)) // No node wakes it, so it leaves the news out until it has seen that the rush is over.
		r, err := o.client().Exchange(n.soon(), o.shop.Device, Plan{Keeps: first.Appointment, Lines: 5, Informed: func() { o.slow = true }})
		fixture.WantCode(t, err, protocol.Unavailable)
		require.Equal(t, []any{protocol.Amount(10), 0, 0}, []any{r.Account.Balance, len(r.News), r.Lines})
		require.Len(t, fixture.Must(n.client().Exchange(n.soon(), o.shop.Device, Plan{Lines: 5})).News, 2)
	})
}

func TestAReturnHandsOverWhatWasPaidMeanwhile(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		o := newOutage(n, time.Hour)
		first := o.visit(nil)
		o.shop.pay(o.payer, 1)
		require.EqualValues(t, 1, o.visit(first.Appointment).Synced.Confirmed)
	})
}

func TestInAnEndlessRushAPayeeRefillsEveryQuarterOfAnHourAndHandsInAfterAnHour(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		o, began := newOutage(n, 100*time.Hour), time.Now()
		last, returns := o.settle()
		require.Len(t, last.Settled.Paid, 2)
		require.InDelta(t, 60, time.Since(began).Minutes(), 2)
		require.InDelta(t, 4, returns, 1)
		require.InDelta(t, 6, o.syncs, 1)
	})
}

func TestInARushADeviceGivesUpOnASlowReadAndStaysAway(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		o, began := newOutage(n, 25*time.Second), time.Now()
		o.slow = true
		first := o.visit(nil)
		require.True(t, first.Refilled && first.Account == nil)
		require.InDelta(t, 20, time.Since(began).Seconds(), 1)
		n.count() // which waits for the abandoned calls
		o.slow = false
		require.Len(t, o.visit(first.Appointment).Settled.Paid, 2)
		require.Greater(t, time.Since(began), 40*time.Second)
		require.Equal(t, 2, o.syncs, "the second is for the income from the hand-ins")
	})
}

// A ledger that was rolled back answers no read of a later height.
func TestADeviceThatHasGivenUpTwiceSyncs(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		o := newOutage(n, time.Hour)
		o.slow = true
		second := o.visit(o.visit(nil).Appointment)
		require.Equal(t, 1, o.syncs)
		o.visit(second.Appointment)
		require.Equal(t, 2, o.syncs)
	})
}
