package client_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	. "ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/clienttest"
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

	// wait is how the shop's first node ends a wait. The other nodes, and that one if this is nil, are honest.
	wait  func(context.Context, Wait) (Advice, error)
	first protocol.Node
	// line is how long the nodes take to wake the shop after the rush.
	line time.Duration
	// frozen says that only a command or a wait makes a block, and slow that no read ends.
	frozen, slow        bool
	waits, reads, syncs int
	notices             []byte
	beforeSync          func()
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
	return o.network.Read(ctx, node, query)
}

func (o *outage) Wait(ctx context.Context, node protocol.Node, wait Wait) (Advice, error) {
	if o.waits++; o.waits == 1 {
		o.first = node
	}
	if wait.For = min(wait.For, LongestCall); o.wait != nil && node.Key == o.first.Key {
		return o.wait(ctx, wait)
	}
	o.catchUp()
	q := fixture.Must(protocol.VerifyQuery(o.Founding.Ledger, wait.Query))
	if o.Rush() && (clienttest.Nodes{Committee: o.Committee}).IsOver(wait, *q, true) {
		return Advice{Word: ReadNow, RushFor: time.Second}, nil
	} else if left := time.Until(o.ends) + o.line; left <= wait.For {
		return Advice{Word: ReadNow}, throttle.Sleep(ctx, left)
	}
	err := throttle.Sleep(ctx, wait.For)
	return o.advise(NotYet), err
}

// advise gives a word with the best notices that the nodes have signed. Once they have woken all, those grow old.
func (o *outage) advise(word Word) Advice {
	if time.Since(o.ends) < o.line {
		o.catchUp()
		o.notices = o.Notices(!o.Rush(), time.Since(o.began))
	}
	if time.Now().Before(o.ends) {
		return Advice{Word: word, RushFor: time.Second, Notices: o.notices}
	}
	return Advice{Word: word, Notices: o.notices}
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

func TestAPayeeComesBackOnceWhenItsNodeSaysThatTheRushIsOver(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		o := newOutage(n, 10*time.Minute)
		first := o.visit(nil)
		require.NoError(t, o.client().Await(t.Context(), first.Appointment))
		require.Zero(t, time.Since(o.ends))
		require.Equal(t, []int{1, 15}, []int{o.reads, o.waits}, "waiting takes one call every 20 to 50 s, and no read")
		o.payer.sync()
		o.gone.sync()
		r := fixture.Must(o.client().Exchange(n.soon(), o.shop.Device, Plan{Keeps: first.Appointment, Lines: 5}))
		require.Equal(t, 1, o.syncs, "a return only reads")
		require.Equal(t, []any{true, 2, 2, protocol.Amount(10)}, []any{r.Refilled, len(r.Settled.Paid), len(r.News), r.Account.Balance})
		require.Nil(t, r.Appointment)
		require.False(t, r.Quiet, "it is one of a crowd")
		require.True(t, o.visit(nil).Quiet)
	})
}

func TestWhateverOneNodeSaysOfAWaitReceiptsSettleWithinTwoMinutesAndAtLittleCost(t *testing.T) {
	var o *outage
	say := func(advice Advice, err error) func(context.Context, Wait) (Advice, error) {
		return func(context.Context, Wait) (Advice, error) { return advice, err }
	}
	// A liar has true notices to show while the rush lasts.
	show := func(advice Advice, holds bool) func(context.Context, Wait) (Advice, error) {
		return func(ctx context.Context, wait Wait) (_ Advice, err error) {
			if holds {
				err = throttle.Sleep(ctx, wait.For+9*time.Second)
			}
			advice.Notices = o.advise(NotYet).Notices
			return advice, err
		}
	}
	for name, wait := range map[string]func(context.Context, Wait) (Advice, error){
		"nothing":                        func(ctx context.Context, _ Wait) (Advice, error) { return Advice{}, throttle.Sleep(ctx, never) },
		"not yet, late, with notices":    show(Advice{Word: NotYet, RushFor: time.Hour}, true),
		"not yet, at once, with notices": show(Advice{Word: NotYet}, false),
		"stay away, with notices":        show(Advice{RushFor: time.Hour, StayAway: time.Hour}, false),
		"stay away, late, with notices":  show(Advice{RushFor: time.Hour, StayAway: time.Hour}, true),
		"not yet, at once":               say(Advice{Word: NotYet}, nil),
		"there is still a rush":          say(Advice{Word: NotYet, RushFor: time.Hour}, nil),
		"now, at once":                   say(Advice{Word: ReadNow}, nil),
		"stay away for a day":            say(Advice{RushFor: 1000 * time.Hour, StayAway: 24 * time.Hour}, nil),
		"an unknown word":                say(Advice{Word: 200}, nil),
		"it hangs up":                    say(Advice{}, errors.New("connection reset")),
		"it is busy":                     say(Advice{}, protocol.Busy.Err()),
		"it is catching up":              say(Advice{}, protocol.Unavailable.Err()),
		"it is of version 1":             say(Advice{}, protocol.Malformed.Err()),
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, n *network) {
				o = newOutage(n, 4*time.Minute)
				o.wait = wait
				last, returns := o.settle()
				require.WithinRange(t, time.Now(), o.ends, o.ends.Add(105*time.Second))
				require.Len(t, last.News, 2)
				require.LessOrEqual(t, returns, 3)
				require.LessOrEqual(t, o.syncs, 2, "the second is for the income from the hand-ins")
				require.LessOrEqual(t, o.waits, 90)
			})
		})
	}
}

func TestAfterAShortRushALiarHoldsAPayeeOnlyBriefly(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		for lasts := 18 * time.Second; lasts < 45*time.Second; lasts += 5 * time.Second {
			o := newOutage(n, lasts)
			o.wait = func(ctx context.Context, wait Wait) (Advice, error) {
				err := throttle.Sleep(ctx, wait.For)
				return o.advise(NotYet), err
			}
			o.settle()
			require.Less(t, time.Since(o.ends), 26*time.Second)
		}
	})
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

func TestAPayeeThatLosesASeatWhichItHasJustFoundSoonAsksAgain(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		for range 5 {
			o := newOutage(n, 10*time.Second)
			o.wait = func(context.Context, Wait) (Advice, error) {
				if time.Now().Before(o.ends) {
					return Advice{StayAway: time.Until(o.ends), Notices: o.advise(NoSeat).Notices}, nil
				}
				return Advice{}, errors.New("connection reset")
			}
			o.settle()
			require.Less(t, time.Since(o.ends), 4*time.Second)
		}
	})
}

func TestAfterARushABusyPayeeLearnsItsFatesFirstAndItsNewsWhenTheNodeIsIdle(t *testing.T) {
	for name, c := range map[string]struct{ idleIn, least, most time.Duration }{
		"an honest node": {10 * time.Second, 10 * time.Second, 10 * time.Second},
		"a liar":         {never, 30 * time.Second, time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, n *network) {
				o := newOutage(n, 10*time.Second).busy()
				o.wait = func(ctx context.Context, wait Wait) (Advice, error) {
					return Advice{Word: ReadNow}, throttle.Sleep(ctx, map[Until]time.Duration{UntilCalm: time.Until(o.ends), UntilIdle: c.idleIn}[wait.Until])
				}
				fates := o.visit(o.visit(nil).Appointment)
				require.Equal(t, []any{202, protocol.Amount(610), 0, 1}, []any{len(fates.Paid), fates.Account.Balance, len(fates.News), o.syncs})
				news := o.visit(fates.Appointment)
				require.WithinRange(t, time.Now(), o.ends.Add(c.least), o.ends.Add(c.most))
				require.Equal(t, []any{5, protocol.Amount(1610)}, []any{len(news.News), news.Synced.Remaining}, "the grant counts what was handed in")
				require.Nil(t, news.Appointment)
			})
		})
	}
}

func TestAPayeeThatHasUsedUpItsReadsSoonAsksToWaitAgain(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		o := newOutage(n, 10*time.Second)
		o.wait = func(context.Context, Wait) (Advice, error) {
			o.wait = nil
			return Advice{}, &protocol.Error{Code: protocol.Busy, RetryAfter: time.Second}
		}
		o.settle()
		require.Zero(t, time.Since(o.ends))
	})
}

func TestHoweverLongTheLineAPayeeStaysInItAndAddsNothingToTheLoad(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		o := newOutage(n, 10*time.Second)
		o.line = 10 * time.Minute
		require.NoError(t, o.client().Await(t.Context(), o.visit(nil).Appointment))
		require.Equal(t, []any{o.line, 1, 1, 16}, []any{time.Since(o.ends), o.reads, o.syncs, o.waits})
	})
}

func TestAPayeeThatWasAwayWhenTheRushEndedJoinsTheLine(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		o := newOutage(n, 10*time.Second)
		o.line, o.wait = 3*time.Minute, func(context.Context, Wait) (Advice, error) {
			advice := o.advise(NoSeat)
			o.wait, advice.StayAway = nil, LongestRushWait
			return advice, nil
		}
		require.NoError(t, o.client().Await(t.Context(), o.visit(nil).Appointment))
		require.Equal(t, []any{o.line, 1}, []any{time.Since(o.ends), o.reads})
	})
}

func TestOldProofOfARushDoesNotKeepAPayeeWaiting(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		o := newOutage(n, 10*time.Second)
		old := o.advise(NotYet)
		o.frozen, o.wait = true, func(context.Context, Wait) (Advice, error) { return old, nil }
		o.settle()
		require.Less(t, time.Since(o.ends), 70*time.Second)
	})
}

func TestUnderTheFirstRulesAPayeeComesBackOnATimer(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		n.Committee = ledgertest.Found(ledgertest.Options{Rules: 1})
		o, began := newOutage(n, time.Hour), time.Now()
		o.wait = func(context.Context, Wait) (Advice, error) { return Advice{}, protocol.Malformed.Err() }
		first := o.visit(nil)
		o.visit(first.Appointment)
		require.Equal(t, []any{first.ComeBack, 1, 2}, []any{time.Since(began), o.waits, o.reads})
	})
}

func TestAWaitEndsEarlyForNewsThatNeedsTheDevice(t *testing.T) {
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
				require.LessOrEqual(t, time.Since(began), LongestCall)
			})
		})
	}
}

func TestABalanceFromARefillAfterTheReadCountsNoReceiptThatStillWaits(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		o, rich := newOutage(n, time.Hour), n.newMember(1000)
		o.wait = func(context.Context, Wait) (Advice, error) { return Advice{Word: ReadNow}, nil }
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
