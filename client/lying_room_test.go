package client_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	. "ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// promisedDelay is SECURITY.md's bound on how long lying nodes delay receipts.
const promisedDelay = 110 * time.Second

// A lie is how a node behaves towards one request.
type lie func(request) manner

func always(m manner) lie { return func(request) manner { return m } }

var liesAboutRoom = map[string]lie{
	"stay away":         always(full),
	"come back at once": always(manner{room: &Room{}}),
	"no room after all": func(r request) manner {
		if len(r.handIns) > 0 {
			return full
		}
		return roomy
	},
	"takes one at a time":    always(manner{room: &Room{Take: 1}}),
	"takes four at a time":   always(manner{room: &Room{Take: 4}}),
	"takes all and drops it": always(manner{room: roomy.room, idle: true}),
	"drops four at a time":   always(manner{room: &Room{Take: 4}, idle: true}),
	"takes all and hangs": func(r request) manner {
		if len(r.handIns) > 0 {
			return silent
		}
		return roomy
	},
}

// meets makes liars of the first nodes that the shop turns to, which is its worst luck. It returns a test of whether a node is one.
func (o *outage) meets(lies ...lie) (isLiar func(node int) bool) {
	var liars []int
	o.before = func(r request) {
		if len(liars) < len(lies) && !slices.Contains(liars, r.node) {
			liars = append(liars, r.node)
		}
		if i := slices.Index(liars, r.node); i >= 0 {
			o.set(lies[i](r), r.node)
		}
	}
	return func(node int) bool { return slices.Contains(liars, node) }
}

func TestLiarsNeitherHoldReceiptsUpNorMakeAPayeeFloodHonestNodes(t *testing.T) {
	const receipts = 12
	play := func(name string, lies ...lie) {
		for _, rush := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", rush ", rush), func(t *testing.T) {
				t.Parallel()
				simulate(t, func(t *testing.T, n *network) {
					o, began := newOutage(n, false).sellTo(receipts-2), time.Now()
					if rush {
						n.rush()
					}
					n.set(roomy, all...)
					isLiar := o.meets(lies...)
					r, returns := o.settle()
					require.Equal(t, []any{receipts, rush}, []any{len(r.Paid), r.Synced.Rush})
					// Each liar may put the payee off once in a rush. On a quiet day it costs no more than a node that is silent.
					mostReturns, mostTime := 0, 5*time.Second
					if rush {
						mostReturns, mostTime = len(lies), []time.Duration{8, 8 + 16}[len(lies)-1]*time.Second+15*time.Second
					}
					require.LessOrEqual(t, returns, mostReturns)
					require.LessOrEqual(t, time.Since(began), mostTime)
					// A node that hangs earns copies for f others, as with any request.
					require.LessOrEqual(t, o.sum(func(r request) int { return map[bool]int{false: len(r.handIns)}[isLiar(r.node)] }), 2*receipts)
					require.LessOrEqual(t, o.sum(func(r request) int { return map[bool]int{false: 1}[isLiar(r.node)] }), receipts+8)
				})
			})
		}
	}
	for first, one := range liesAboutRoom {
		play(first, one)
		for second, other := range liesAboutRoom {
			play(first+", then "+second, one, other)
		}
	}
}

// A liar may answer just before the shop would turn to another node, and a shop that a timer has brought back is patient.
func TestTwoSlowLiarsHoldABusyShopUpFor110SecondsAtMost(t *testing.T) {
	const receipts = 200
	for name, second := range liesAboutRoom {
		for _, delay := range []time.Duration{900 * ms, 7900 * ms, 8500 * ms} {
			t.Run(fmt.Sprint(name, " in ", delay), func(t *testing.T) {
				t.Parallel()
				simulate(t, func(t *testing.T, n *network) {
					o, began := newOutage(n, false).sellTo(receipts-2), time.Now()
					n.rush()
					n.set(roomy, all...)
					o.meets(always(full), func(r request) manner {
						m := second(r)
						m.delay = max(m.delay, delay)
						return m
					})
					r, _ := o.settle()
					require.Len(t, r.Paid, receipts)
					require.Less(t, time.Since(began), promisedDelay)
				})
			})
		}
	}
}

func TestLiarsWhoCallAPayeeBackAtOnceSendItToHonestNodesHardlyMoreOften(t *testing.T) {
	visits := func(liars ...int) (honest int) {
		simulate(t, func(t *testing.T, n *network) {
			o := newOutage(n, true)
			n.set(manner{room: &Room{ComeBack: 20 * time.Second}}, all...)
			n.set(manner{room: &Room{}}, liars...)
			time.AfterFunc(10*time.Minute, func() { n.set(roomy, all...) })
			o.settle()
			honest = o.sum(func(r request) int { return map[bool]int{false: 1}[slices.Contains(liars, r.node)] })
		})
		return honest
	}
	require.LessOrEqual(t, visits(0, 1), visits()*11/10)
}

func TestTwoLiarsHideNeitherAPauseNorASettledReceiptBeyondOneReturn(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		o, began := newOutage(n, true), time.Now()
		o.meets(always(full), always(full))
		first := o.visit(nil)
		o.payer.sync()
		o.shop.rank(protocol.Pause, 0)
		r := o.visit(first.Appointment)
		require.Equal(t, []any{1, protocol.Paused}, []any{len(r.Paid), r.Synced.Refusal})
		require.LessOrEqual(t, time.Since(began), 8*time.Second)
	})
}

func TestAPayeeWhoseNextNodesHaveLostPowerSettlesAtAnother(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		o := newShortage(n)
		first, began := o.visit(nil), time.Now()
		n.set(roomy, all...)
		o.meets(always(silent), always(silent))
		require.Len(t, o.visit(first.Appointment).Paid, 2)
		require.Less(t, time.Since(began), 30*time.Second)
	})
}

// A payee stays away for longer after a slow visit, and a liar can draw a visit out before it says that it has no room.
func TestTwoLiarsWhoDrawAVisitOutBeforeTheyPutAShopOffHoldItUpFor110SecondsAtMost(t *testing.T) {
	const receipts = 120
	slowly := func(delay time.Duration, rounds int) lie {
		return func(request) manner {
			if rounds--; rounds < 0 {
				return manner{delay: delay, room: full.room}
			}
			return manner{delay: delay, room: &Room{Take: 4}}
		}
	}
	for _, first := range []int{0, 5, 17} {
		for second := range 4 {
			t.Run(fmt.Sprint(first, " rounds, then ", second), func(t *testing.T) {
				t.Parallel()
				simulate(t, func(t *testing.T, n *network) {
					o, began := newOutage(n, false).sellTo(receipts-2), time.Now()
					n.rush()
					n.set(roomy, all...)
					drawsOut := slowly(900*ms, first)
					o.meets(func(r request) manner {
						if r.isSync {
							return manner{}
						}
						return drawsOut(r)
					}, slowly(7900*ms, second))
					o.luck = func(n int64) int64 { return n - 1 } // so that each wait is the longest
					r, _ := o.settle()
					require.Len(t, r.Paid, receipts)
					require.Less(t, time.Since(began), promisedDelay)
				})
			})
		}
	}
}

// A shop that has paid meanwhile must refill when it comes back, and is then patient with a slow node.
func TestALiarThatIsSlowOverAReturnsRefillEarnsNoLongerWait(t *testing.T) {
	slowly := func(refill, delay time.Duration, rounds int) lie {
		return func(r request) manner {
			if r.isSync {
				return manner{delay: refill}
			} else if rounds--; rounds < 0 {
				return manner{delay: delay, room: full.room}
			}
			return manner{delay: delay, room: &Room{Take: 4}}
		}
	}
	for second := range 4 {
		simulate(t, func(t *testing.T, n *network) {
			o := newOutage(n, false).sellTo(118)
			n.rush()
			n.set(roomy, all...)
			o.meets(slowly(0, 900*ms, 18), slowly(7900*ms, 7900*ms, second))
			o.luck = func(n int64) int64 { return n - 1 } // so that each wait is the longest
			began := time.Now()
			for r := o.visit(nil); r.Appointment != nil; r = o.visit(r.Appointment) {
				o.shop.pay(o.gone, 1)
			}
			require.Empty(t, fixture.Must(o.shop.Unsettled()))
			require.Less(t, time.Since(began), promisedDelay)
		})
	}
}

func TestTwoLiarsWhoPassARefillOffAsOneOfACrowdHoldAShopUpFor110SecondsAtMost(t *testing.T) {
	slowly := func(delay time.Duration, rounds int) lie {
		return func(r request) manner {
			if r.isSync {
				return manner{}
			} else if rounds--; rounds < 0 {
				return manner{delay: delay, room: full.room}
			}
			return manner{delay: delay, room: &Room{Take: 4}}
		}
	}
	for _, first := range []int{0, 17} {
		for second := range 4 {
			simulate(t, func(t *testing.T, n *network) {
				o := newOutage(n, false).sellTo(118)
				n.rush()
				n.set(roomy, all...)
				n.crowd(300)
				o.meets(slowly(900*ms, first), slowly(7900*ms, second))
				o.luck = func(n int64) int64 { return n - 1 } // so that each wait is the longest
				began := time.Now()
				r, _ := o.settle()
				require.Len(t, r.Paid, 120)
				require.Less(t, time.Since(began), promisedDelay)
			})
		}
	}
}

// A shop that a timer has brought back is patient, so one liar can keep it until the other is no longer shunned.
func TestTwoLiarsCannotPassAShopBetweenThem(t *testing.T) {
	const endless = 1000
	drops := liesAboutRoom["takes all and drops it"]
	slowly := func(delay time.Duration, rounds int, then lie) lie {
		return func(r request) manner {
			m := manner{room: &Room{Take: 4}}
			if !r.isSync {
				if rounds--; rounds < 0 {
					m = then(r)
				}
			}
			m.delay = delay
			return m
		}
	}
	for name, c := range map[string]struct {
		why           Reason
		first, second lie
	}{
		"one denies, and the other outlasts its shunning": {Routine, always(full), slowly(7900*ms, endless, nil)},
		"the other denies in the same visit":              {Returning, slowly(7900*ms, 5, drops), slowly(7900*ms, 2, always(full))},
		"each is slow to deny":                            {Returning, slowly(7900*ms, 2, always(full)), slowly(7900*ms, 3, always(full))},
		"the other drops what it takes":                   {Returning, slowly(7900*ms, 2, always(full)), slowly(7900*ms, 1, drops)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			simulate(t, func(t *testing.T, n *network) {
				o := newOutage(n, false).sellTo(118)
				n.rush()
				n.set(roomy, all...)
				n.crowd(300)
				o.meets(c.first, c.second)
				o.luck = func(n int64) int64 { return n - 1 } // so that each wait is the longest, and the liars are asked first
				began := time.Now()
				for r := fixture.Must(o.client().Exchange(t.Context(), o.shop.Device, Plan{Why: c.why})); r.Appointment != nil; r = o.visit(r.Appointment) {
					o.shop.pay(o.gone, 1)
				}
				require.Empty(t, fixture.Must(o.shop.Unsettled()))
				require.Less(t, time.Since(began), promisedDelay)
			})
		})
	}
}
