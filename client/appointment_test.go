package client_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	. "ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// An outage is a shop's link to the nodes, once signal has come back. The shop has a receipt from each of two payers.
// The ledger's clock stands almost still, so a rush lasts for as long as the test.
type outage struct {
	*network
	shop, payer, gone member

	// before, if it is set, is called before a node is given a request. It may change the node's manner.
	before func(request)
	luck   func(int64) int64 // for Options.Random

	mu   sync.Mutex
	sent []request
}

// A request is a command or a query that the shop has sent.
type request struct {
	node    int
	isSync  bool
	handIns []protocol.Command
}

func newOutage(n *network, rush bool) *outage {
	o := &outage{network: n, luck: n.random, shop: n.newMember(1000), payer: n.newMember(1000), gone: n.newMember(10)}
	fixture.Must(o.shop.Receive(o.payer.pay(o.shop, 7)))
	fixture.Must(o.shop.Receive(o.gone.pay(o.shop, 3)))
	if rush {
		n.rush()
	}
	return o
}

// newShortage returns an outage with a rush in which no node has room.
func newShortage(n *network) *outage {
	defer n.set(full, all...)
	return newOutage(n, true)
}

// sellTo gives the shop a receipt of 0.01 from each of some new payers.
func (o *outage) sellTo(payers int) *outage {
	for range payers {
		fixture.Must(o.shop.Receive(o.newMember(10).pay(o.shop, 1)))
	}
	return o
}

func (o *outage) note(node protocol.Node, commands ...[]byte) {
	r := request{node: o.Founding.Committee().Index(node.Key)}
	for _, raw := range commands {
		if m := fixture.Must(protocol.DecodeCommand(o.Founding.Ledger, raw)); m.HandIn != nil {
			r.handIns = append(r.handIns, m)
		} else {
			r.isSync = true
		}
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.sent = append(o.sent, r); o.before != nil {
		o.before(r)
	}
}

// sum adds up something about each request that the shop has sent.
func (o *outage) sum(of func(request) int) (sum int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, r := range o.sent {
		sum += of(r)
	}
	return sum
}

func (o *outage) syncs() int {
	return o.sum(func(r request) int { return map[bool]int{true: 1}[r.isSync] })
}

func (o *outage) uploads() int { return o.sum(func(r request) int { return len(r.handIns) }) }

func (o *outage) Submit(ctx context.Context, node protocol.Node, command []byte, epoch uint32) (Reply, error) {
	o.note(node, command)
	return o.network.Submit(ctx, node, command, epoch)
}

func (o *outage) Read(ctx context.Context, node protocol.Node, query []byte) ([]byte, error) {
	o.note(node, fixture.Must(protocol.DecodeQuery(o.Founding.Ledger, query)).HandIns...)
	return o.network.Read(ctx, node, query)
}

func (o *outage) client() *Client { return New(o.Founding, o, Options{Random: o.luck}) }

func (o *outage) visit(keeps *Appointment) Exchanged {
	o.t.Helper()
	if keeps != nil {
		require.NoError(o.t, o.client().Await(o.t.Context(), keeps))
	}
	ctx, cancel := context.WithTimeout(o.t.Context(), never)
	defer cancel()
	return fixture.Must(o.client().Exchange(ctx, o.shop.Device, Plan{Keeps: keeps, Lines: 5}))
}

// settle keeps appointments until there are none. It returns all that the visits learnt, and how many came after the first.
func (o *outage) settle() (r Exchanged, returns int) {
	for r = o.visit(nil); r.Appointment != nil; returns++ {
		require.Less(o.t, returns, 1000, "the receipts never settle")
		earlier := r
		r = o.visit(r.Appointment)
		r.Include(earlier)
	}
	return r, returns
}

// arriving is the sum of the receipts that the shop shows as on their way.
func (o *outage) arriving() (sum protocol.Amount) {
	for _, m := range fixture.Must(o.shop.Unsettled()) {
		sum += m.Entry.Amount
	}
	return sum
}

// shown is that and the shop's balance together.
func (o *outage) shown() protocol.Amount {
	return fixture.Must(o.shop.LastHeard()).Balance + o.arriving()
}

func TestInARushAPayeeSettlesInOneVisitIfTheNodeHasRoom(t *testing.T) {
	for rules := range protocol.NewestRules {
		for room, most := range map[*Room]int{nil: 20, {Take: 8}: 8} { // A node of an earlier release says nothing of its room.
			simulate(t, func(t *testing.T, n *network) {
				n.Committee = ledgertest.Found(ledgertest.Options{Rules: rules + 1})
				o, began := newOutage(n, false).sellTo(18), time.Now()
				n.rush()
				n.set(manner{room: room}, all...)
				r, returns := o.settle()
				require.Equal(t, []any{true, 20, 20, 0, time.Duration(0)}, []any{r.Synced.Rush, len(r.Paid), o.uploads(), returns, time.Since(began)})
				require.EqualValues(t, 28, r.Account.Balance)
				require.Len(t, slices.MaxFunc(o.sent, func(a, b request) int { return len(a.handIns) - len(b.handIns) }).handIns, most)
			})
		}
	}
}

// A higher number confirms more of its payer's log, and so leaves less for other payees to bring.
func TestAPayeeHandsInItsHighestNumbersFirst(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		o := newOutage(n, false)
		for _, others := range []int{3, 9, 1, 7, 5, 8, 2, 6, 4} {
			payer := n.newMember(100)
			for range others {
				payer.pay(o.gone, 1)
			}
			fixture.Must(o.shop.Receive(payer.pay(o.shop, 1)))
		}
		n.rush()
		n.set(manner{room: &Room{Take: 4}}, all...)
		o.settle()
		var numbers []uint64
		for _, r := range o.sent {
			for _, m := range r.handIns {
				numbers = append(numbers, m.HandIn.Seq)
			}
		}
		require.Equal(t, []uint64{10, 9, 8, 7, 6, 5, 4, 3, 2, 1, 1}, numbers)
	})
}

func TestAPayeeThatIsToldThereIsNoRoomUploadsNothingAndKeepsItsTime(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		o, began := newOutage(n, true), time.Now()
		n.set(manner{room: &Room{ComeBack: 4 * time.Second}}, all...)
		first := o.visit(nil)
		require.Equal(t, []any{true, 2, 0, 4 * time.Second}, []any{first.Appointment.PutOff(), first.Waiting, o.uploads(), first.ComeBack})
		n.set(manner{room: &Room{Take: 8}}, all...)
		last := o.visit(first.Appointment)
		require.Equal(t, []any{2, 4 * time.Second, true}, []any{len(last.Paid), time.Since(began), last.Appointment == nil})
		require.Equal(t, 1, o.syncs(), "its refill still stands")
	})
}

func TestOnlyHandInsThatWerePassedOverAreSentAgain(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		o := newOutage(n, false).sellTo(8)
		n.rush()
		o.before = func(r request) {
			if n.set(manner{room: &Room{Take: 10}}, all...); len(r.handIns) == 10 {
				n.set(manner{room: &Room{Take: 6, ComeBack: 3 * time.Second}}, all...)
			}
		}
		first := o.visit(nil)
		require.Equal(t, []int{6, 6, 4}, []int{len(first.Paid), first.HandedIn, first.Waiting})
		require.EqualValues(t, n.Account(o.shop.account()).Balance, first.Account.Balance)
		require.Equal(t, []int{4, 14}, []int{len(o.visit(first.Appointment).Paid), o.uploads()})
	})
}

func TestAPayeeThatIsPutOffStaysAwayForASecondAtLeastAndAtFirstOnlyBriefly(t *testing.T) {
	for _, told := range []time.Duration{0, time.Hour} {
		simulate(t, func(t *testing.T, n *network) {
			o := newOutage(n, true)
			n.set(manner{room: &Room{ComeBack: told}}, all...)
			var keeps *Appointment
			times := map[time.Duration]bool{}
			for _, most := range []time.Duration{8 * time.Second, 16 * time.Second, 32 * time.Second, LongestRushWait, LongestRushWait, LongestRushWait} {
				r := o.visit(keeps)
				require.True(t, max(time.Second, min(told, most/2)) <= r.ComeBack && r.ComeBack <= most, "told %v, it stays away for %v", told, r.ComeBack)
				keeps, times[r.ComeBack] = r.Appointment, true
			}
			require.Len(t, times, 6, "a crowd would come back as one")
		})
	}
}

func TestAPayeeWhoseRefillWasOneOfVeryManyMayBeSentAwayForLongAtOnce(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		o := newShortage(n)
		n.crowd(300)
		first := o.visit(nil)
		require.InDelta(t, 42, first.ComeBack.Seconds(), 6)
		require.Greater(t, o.visit(first.Appointment).ComeBack, 16*time.Second, "its return has no refill, and it forgets the crowd")
	})
}

func TestAPayeeThatWasPutOffAsksOtherNodesFirst(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		o := newShortage(n)
		var keeps *Appointment
		var asked []int
		for range 30 {
			keeps = o.visit(keeps).Appointment
			node := o.sent[len(o.sent)-1].node
			require.NotContains(t, asked[max(0, len(asked)-3):], node)
			asked = append(asked, node)
		}
	})
}

func TestWithNoRushAPayeeStaysAwayOnlyOnceAnHonestNodeHasHadNoRoom(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		o := newOutage(n, false)
		n.set(full, all...)
		first, asked := o.visit(nil), map[int]bool{}
		for _, r := range o.sent {
			asked[r.node] = true
		}
		require.Equal(t, []any{true, 3}, []any{first.Appointment.PutOff(), len(asked)})
		uploads := o.uploads()
		second := o.visit(first.Appointment)
		require.Equal(t, uploads, o.uploads(), "it now believes the first node that has no room")
		n.set(manner{}, all...)
		require.Len(t, o.visit(second.Appointment).Paid, 2)
	})
}

func TestAnUrgentSyncNeverStaysAway(t *testing.T) {
	for _, rush := range []bool{false, true} {
		simulate(t, func(t *testing.T, n *network) {
			o, began := newOutage(n, rush), time.Now()
			n.set(full, all...)
			r := fixture.Must(o.client().Exchange(n.soon(), o.shop.Device, Plan{Why: Urgent}))
			require.Equal(t, []any{2, true, time.Duration(0)}, []any{len(r.Paid), r.Appointment == nil, time.Since(began)})
		})
	}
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
				o, began := newShortage(n), time.Now()
				first, check := o.visit(nil), c.happen(o)
				r := o.visit(first.Appointment)
				check(t, r)
				require.Equal(t, []any{c.syncs, true}, []any{o.syncs(), r.Synced.Rush})
				require.LessOrEqual(t, time.Since(began), 8*time.Second)
			})
		})
	}
}

func TestABalanceFromARefillAfterTheReadCountsNoReceiptThatStillWaits(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		o, rich := newShortage(n), n.newMember(1000)
		first := o.visit(nil)
		rich.pay(o.shop, 500)
		rich.sync()
		o.before = func(r request) {
			if r.isSync {
				o.payer.sync()
			}
		}
		r := o.visit(first.Appointment)
		require.Equal(t, []any{protocol.Amount(507), 1}, []any{r.Account.Balance, len(r.Paid)})
		require.EqualValues(t, 510, o.shown())
	})
}

// `sync --wait` comes back only while it is put off, and the read after the refill goes to another node, which may have room.
func TestAReturnThatIsPutOffAndThenRefillsIsStillPutOff(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		o, rich := newShortage(n), n.newMember(1000)
		r := o.visit(nil)
		rich.pay(o.shop, 500)
		rich.sync()
		o.before = func(r request) {
			if r.isSync {
				n.set(roomy, all...)
			}
		}
		for r.Appointment.PutOff() {
			r = o.visit(r.Appointment)
		}
		require.Zero(t, r.Waiting, "it stopped waiting, having handed in %d", o.uploads())
	})
}

// A slowLine has steps so short that a round of hand-ins cannot ask about all of a busy shop's receipts.
type slowLine struct{ *outage }

func (slowLine) Connect(context.Context, protocol.Node) (time.Duration, error) {
	return time.Second, nil
}

// Others hand in all but one of the payers' logs before one of the shop's requests, and the room or the signal ends before another.
func TestWheneverAVisitEndsItsBalanceCountsNoReceiptThatIsShownAsArriving(t *testing.T) {
	const requests, sales = 4, 400
	for name, end := range map[string]manner{"the room": full, "the signal": silent} {
		for i := range requests * requests {
			othersAt, endsAt := 2+i/requests, 2+i%requests
			t.Run(fmt.Sprint(name, " ends at ", endsAt, " and others come at ", othersAt), func(t *testing.T) {
				t.Parallel()
				simulate(t, func(t *testing.T, n *network) {
					o := newOutage(n, false)
					payers := []member{o.payer, o.gone}
					for range 20 {
						payer := n.newMember(100)
						for range sales / 20 {
							fixture.Must(o.shop.Receive(payer.pay(o.shop, 1)))
						}
						payers = append(payers, payer)
					}
					n.rush()
					n.set(manner{room: &Room{Take: 4}}, all...)
					o.before = func(request) {
						if len(o.sent) == othersAt {
							for _, payer := range payers[1:] {
								n.Confirm(fixture.Must(payer.Report()).Command)
							}
						}
						if len(o.sent) == endsAt {
							n.set(end, all...)
						}
					}
					r, err := New(n.Founding, slowLine{o}, Options{Random: n.random}).Exchange(n.soon(), o.shop.Device, Plan{Lines: 5})
					if shown := o.shown(); err == nil {
						require.EqualValues(t, sales+10, shown)
						require.EqualValues(t, sales+10, r.Account.Balance+o.arriving())
					} else {
						require.LessOrEqual(t, shown, protocol.Amount(sales+10))
					}
				})
			})
		}
	}
}

func TestAVisitThatEndsAmongStretchesCountsNoReceiptThatIsShownAsArriving(t *testing.T) {
	for name, end := range map[string]manner{"the room": full, "the signal": silent} {
		for endsAt := 1; endsAt <= 16; endsAt++ {
			t.Run(fmt.Sprint(name, " ends at ", endsAt), func(t *testing.T) {
				simulate(t, func(t *testing.T, n *network) {
					o, regular := newOutage(n, false), n.newMember(100_00)
					for _, between := range []int{700, 1300} {
						regular.spendOften(o.gone, between, "")
						fixture.Must(o.shop.Receive(regular.pay(o.shop, 100)))
					}
					n.rush()
					n.set(roomy, all...)
					o.before = func(request) {
						if len(o.sent) == endsAt {
							n.set(end, all...)
						}
					}
					_, _ = o.client().Exchange(n.soon(), o.shop.Device, Plan{Lines: 5})
					require.LessOrEqual(t, o.shown(), protocol.Amount(210))
				})
			})
		}
	}
}

// Some receipts stay open after their own round, and are paid by others' hand-ins before the last.
func TestAReceiptThatAnEarlierRoundLeftOpenIsNotCountedTwice(t *testing.T) {
	for name, end := range map[string]manner{"the room": full, "the signal": silent} {
		for endsAt := 3; endsAt <= 8; endsAt++ {
			t.Run(fmt.Sprint(name, " ends at ", endsAt), func(t *testing.T) {
				simulate(t, func(t *testing.T, n *network) {
					o := newOutage(n, false).sellTo(6)
					n.rush()
					n.set(manner{room: &Room{Take: 4}, idle: true}, all...)
					o.before = func(request) {
						if len(o.sent) == 4 {
							n.Confirm(fixture.Must(o.payer.Report()).Command)
							n.set(manner{room: &Room{Take: 4}}, all...)
						}
						if len(o.sent) == endsAt {
							n.set(end, all...)
						}
					}
					_, _ = o.client().Exchange(n.soon(), o.shop.Device, Plan{Lines: 5})
					require.LessOrEqual(t, o.shown(), protocol.Amount(16))
				})
			})
		}
	}
}

func TestAReturnThatLosesSignalGivesNoAccountFromBeforeItsRefill(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		o, rich := newShortage(n), n.newMember(1000)
		first := o.visit(nil)
		rich.pay(o.shop, 500)
		rich.sync()
		n.set(manner{}, all...)
		refilled := false
		o.before = func(r request) {
			if refilled = refilled || r.isSync; refilled && !r.isSync {
				n.set(silent, all...)
			}
		}
		r, err := o.client().Exchange(n.soon(), o.shop.Device, Plan{Keeps: first.Appointment})
		fixture.WantCode(t, err, protocol.Unavailable)
		require.Equal(t, []any{true, 2, protocol.Amount(510)}, []any{r.Account == nil, len(r.Paid), *r.Synced.Balance})
	})
}

func TestASyncThatLosesSignalBeforeItsNewsDoesNotSayThatThereIsNone(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		o := newOutage(n, true)
		o.payer.sync()
		o.gone.sync()
		r, err := o.client().Exchange(n.soon(), o.shop.Device, Plan{Lines: 5, Refilled: func(Synced) { n.set(silent, all...) }})
		fixture.WantCode(t, err, protocol.Unavailable)
		require.Equal(t, []any{true, true}, []any{r.Refilled, r.Account == nil})
		require.NotZero(t, fixture.Must(device.FromTable(o.shop.Device, func(t *sales.Table) protocol.Time { return t.Behind })))
		require.EqualValues(t, 10, o.shown())
		n.set(manner{}, all...)
		require.Len(t, o.visit(nil).News, 2)
	})
}

func TestAReturnHandsOverWhatWasPaidMeanwhile(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		o := newShortage(n)
		first := o.visit(nil)
		o.shop.pay(o.payer, 1)
		require.EqualValues(t, 1, o.visit(first.Appointment).Synced.Confirmed)
	})
}

func TestThroughAnHourWithNoRoomAPayeeRefillsEveryQuarterOfItAndThenSettles(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		o, ends := newShortage(n), time.Now().Add(time.Hour)
		time.AfterFunc(time.Until(ends), func() { n.set(manner{}, all...) })
		r, returns := o.settle()
		require.Equal(t, []int{2, 2}, []int{len(r.Paid), o.uploads()})
		require.WithinRange(t, time.Now(), ends, ends.Add(LongestRushWait))
		require.InDelta(t, 5, o.syncs(), 1)
		require.LessOrEqual(t, len(o.sent), returns+o.syncs()+3, "a return in vain costs a node one read")
	})
}

// A ledger that was rolled back answers no read of a later height, and only a sync finds out why.
func TestADeviceWhoseReturnIsNotAnsweredSyncsNextTime(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		o := newShortage(n)
		first := o.visit(nil)
		n.set(refusing(protocol.Unavailable), all...)
		second, err := o.client().Exchange(n.soon(), o.shop.Device, Plan{Keeps: first.Appointment})
		fixture.WantCode(t, err, protocol.Unavailable)
		n.set(full, all...)
		o.visit(second.Appointment)
		require.Equal(t, 2, o.syncs())
	})
}
