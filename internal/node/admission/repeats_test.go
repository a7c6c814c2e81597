package admission

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/node/metrics"
	"ferrowmere.coop/tallyline/internal/node/replica"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// A stranger has seen a long order that was carried out. Each key that she signs it with makes a new command of it.
func TestCopiesOfAnAnsweredOrderLeaveRoomForSyncsHoweverSlowTheCommitteeIs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate, coop := NewGate(), fixture.New("Test Exchange", 4)
		admitter := &Admitter{
			Gate: gate, Pending: NewPending(metrics.New(), gate), Replica: replica.New(coop.Roster.Charter, nil, 0, nil), Verifier: coop.Verifier,
			Clear: func(_ context.Context, v *protocol.Verified) (*protocol.Verified, error) { return v, nil },
		}
		now := coop.Roster.Charter.Founded
		give := func(action protocol.Action) (order *protocol.Order, raw []byte) {
			order = protocol.NewOrder(action, now+1000)
			for _, key := range coop.Stewards {
				order.Sign(coop.Ledger, key)
			}
			raw = protocol.Command{Order: order}.Encode(coop.Ledger)
			admitter.Replica.Look(func(l *ledger.Ledger) {
				l.Apply(l.Height()+1, now, []*protocol.Verified{fixture.Must(coop.Verifier.Verify(raw))})
			})
			return order, raw
		}
		seen, _ := give(protocol.Action{Kind: protocol.SetLimits, Limits: make([]protocol.NewLimit, 3800)})
		_, lost := give(protocol.Action{Kind: protocol.DismissClerk})

		var waiting atomic.Int64
		var callers sync.WaitGroup
		ctx, stop := context.WithCancel(t.Context())
		defer func() { stop(); callers.Wait() }()
		for i := range 30 {
			variant := seen.Unsigned()
			variant.Sign(coop.Ledger, fixture.Key(fmt.Sprint("stranger ", i)))
			raw := protocol.Command{Order: variant}.Encode(coop.Ledger)
			callers.Go(func() {
				if r, isNew, _ := admitter.Admit(ctx, raw, nil); isNew {
					waiting.Add(int64(protocol.Weight(r.Command.Raw)))
				}
			})
			time.Sleep(200 * time.Millisecond)
		}
		require.LessOrEqual(t, int(waiting.Load()), protocol.MaxBlockCommands/4, "a node lets only one block's worth wait, and then refuses syncs")

		// The stewards who have lost an answer still get it, even behind all those, once blocks are made.
		callers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
				admitter.Pending.Expire(time.Now(), ErrNotConfirmed)
			}
		})
		_, isNew, err := admitter.Admit(ctx, lost, nil)
		require.NoError(t, err)
		require.True(t, isNew)

		stop()
		callers.Wait()
		admitter.Pending.Close()
		require.Empty(t, admitter.Pending.orders.sums)
	})
}

// answeredOrders has the stewards give one order about each of some accounts. It returns a way to pad them with a stranger's signatures.
func answeredOrders(accounts int) (admitter *Admitter, copyOf func(account, variant, padding int) []byte) {
	gate, coop := NewGate(), fixture.New("Test Exchange", 4)
	admitter = &Admitter{
		Gate: gate, Pending: NewPending(metrics.New(), gate), Replica: replica.New(coop.Roster.Charter, nil, 0, nil), Verifier: coop.Verifier,
		Clear: func(_ context.Context, v *protocol.Verified) (*protocol.Verified, error) { return v, nil },
	}
	now := coop.Roster.Charter.Founded
	var orders []*protocol.Order
	for i := range accounts {
		order := protocol.NewOrder(protocol.Action{Kind: protocol.SetLimit, Account: protocol.AccountID(i + 1)}, now+1000)
		for _, key := range coop.Stewards {
			order.Sign(coop.Ledger, key)
		}
		admitter.Replica.Look(func(l *ledger.Ledger) {
			l.Apply(l.Height()+1, now, []*protocol.Verified{fixture.Must(coop.Verifier.Verify(protocol.Command{Order: order}.Encode(coop.Ledger)))})
		})
		orders = append(orders, order)
	}
	return admitter, func(account, variant, padding int) []byte {
		order := *orders[account]
		order.Signatures = slices.Clone(order.Signatures)
		for i := range padding {
			order.Sign(coop.Ledger, fixture.Key(fmt.Sprint("stranger ", variant, " ", i)))
		}
		return protocol.Command{Order: &order}.Encode(coop.Ledger)
	}
}

// Whoever reads the blocks has answered orders about many accounts, and signatures make any of them heavy.
func TestCopiesOfManyAccountsOrdersLeaveRoomForSyncs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const accounts = 40
		admitter, copyOf := answeredOrders(accounts)
		var waiting atomic.Int64
		var callers sync.WaitGroup
		for i := range 2 * accounts {
			raw := copyOf(i%accounts, i, 28)
			callers.Go(func() {
				if r, isNew, _ := admitter.Admit(t.Context(), raw, nil); isNew {
					waiting.Add(int64(protocol.Weight(r.Command.Raw)))
				}
			})
			synctest.Wait()
		}
		callers.Wait() // No block is ever made, and yet they all return.
		require.Positive(t, waiting.Load())
		require.LessOrEqual(t, int(waiting.Load()), protocol.MaxBlockCommands/2, "a node lets only one block's worth wait, and then refuses syncs")

		admitter.Pending.Close()
		require.Empty(t, admitter.Pending.orders.sums)
		require.Zero(t, admitter.Pending.recalls.Load())
	})
}

// The callers take equal turns, as they do from forty networks. An order takes two seconds to be confirmed.
func TestACrowdOfCopiesDoesNotKeepALostAnswerBack(t *testing.T) {
	var err error
	synctest.Test(t, func(t *testing.T) {
		admitter, copyOf := answeredOrders(1)
		var callers sync.WaitGroup
		defer callers.Wait()
		for i := range 40 {
			raw := copyOf(0, i, 60)
			callers.Go(func() {
				if r, isNew, _ := admitter.Admit(t.Context(), raw, nil); isNew {
					time.Sleep(2 * time.Second)
					admitter.Pending.Refuse(r, ErrNotConfirmed)
				}
			})
			synctest.Wait()
		}
		_, _, err = admitter.Admit(t.Context(), copyOf(0, 0, 0), nil)
	})
	if err != nil {
		t.Fatalf("the lost answer was kept back: %v", err)
	}
}

// However the copies are made, and of however many orders, the sender's gets in, and they leave room for syncs.
func TestNoKindOfCrowdKeepsALostAnswerBack(t *testing.T) {
	for name, crowd := range map[string]struct {
		callers, orders, padding int
		later                    protocol.Period
	}{
		"light copies of one order":     {callers: 400, orders: 1, padding: 1},
		"many orders":                   {callers: 2 * maxRecalls, orders: 2 * maxRecalls},
		"expired, but still remembered": {callers: 40, orders: 2, padding: 10, later: 2000},
		"expired and forgotten":         {callers: 40, orders: 2, padding: 10, later: protocol.MaxOrderLife},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				admitter, copyOf := answeredOrders(crowd.orders)
				admitter.Replica.Look(func(l *ledger.Ledger) { l.Apply(l.Height()+1, l.Time().Add(crowd.later), nil) })
				var waiting atomic.Int64
				var callers sync.WaitGroup
				defer callers.Wait()
				for i := range crowd.callers {
					raw := copyOf(i%crowd.orders, i, crowd.padding)
					callers.Go(func() {
						if r, isNew, _ := admitter.Admit(t.Context(), raw, nil); isNew {
							weight := int64(protocol.Weight(r.Command.Raw))
							assert.LessOrEqual(t, waiting.Add(weight), int64(protocol.MaxBlockCommands/7), "seven nodes would fill a block")
							time.Sleep(2 * time.Second)
							waiting.Add(-weight)
							admitter.Pending.Refuse(r, ErrNotConfirmed)
						}
					})
					synctest.Wait()
				}
				require.Less(t, admitter.Pending.repeats.Load(), int64(maxRepeats/2), "a sync that has lost its answer must still get in")

				began, lost := time.Now(), copyOf(crowd.orders-1, 0, 0)
				r, _, err := admitter.Admit(t.Context(), lost, nil)
				require.NoError(t, err)
				require.Less(t, time.Since(began), 5*time.Second)
				admitter.Replica.Look(func(l *ledger.Ledger) {
					results := l.Apply(l.Height()+1, l.Time(), []*protocol.Verified{r.Command, fixture.Must(admitter.Verifier.Verify(lost))}).Results
					require.Len(t, results, 2)
					require.Equal(t, results[1].Code, results[0].Code)
				})
			})
		})
	}
}

// crowded has other callers take all the room for orders that are sent again, and all but one of the places for recalls.
func crowded(admitter *Admitter) {
	admitter.Pending.orders.add(sender{effect: ledger.Repeats}, maxKeyWeight)
	admitter.Pending.recalls.Add(maxRecalls - 1)
}

// One steward, like any member, can have many orders of her own remembered. She then sends them with a stranger's
// signature in place of hers, from the others' address.
func TestCopiesThatNobodyMayGiveDoNotTakeTheStewardsTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		admitter, copyOf := answeredOrders(1)
		crowded(admitter)
		id, eve := admitter.Verifier.Ledger, fixture.New("Test Exchange", 4).Stewards[0]
		var callers sync.WaitGroup
		defer callers.Wait()
		for range 20 {
			order := protocol.NewOrder(protocol.Action{Kind: protocol.Withdraw, Key: protocol.PublicKeyOf(eve), Orders: []protocol.Hash{{1}}}, fixture.Founded+1000)
			disguised := order.Unsigned()
			order.Sign(id, eve)
			disguised.Sign(id, fixture.Key("stranger"))
			admitter.Replica.Look(func(l *ledger.Ledger) {
				l.Apply(l.Height()+1, l.Time(), []*protocol.Verified{fixture.Must(admitter.Verifier.Verify(protocol.Command{Order: order}.Encode(id)))})
			})
			callers.Go(func() {
				r, isNew, err := admitter.Admit(t.Context(), protocol.Command{Order: disguised}.Encode(id), nil)
				if !isNew {
					assert.Equal(t, protocol.Busy, protocol.CodeOf(err))
					return
				}
				time.Sleep(2 * time.Second)
				admitter.Pending.Refuse(r, ErrNotConfirmed)
			})
			synctest.Wait()
		}
		_, _, err := admitter.Admit(t.Context(), copyOf(0, 0, 0), nil)
		require.NoError(t, err, "the lost answer was kept back")
	})
}

// A stranger's copy has waited as long as it may when it gets its place. The sender's own then shares that recall.
func TestARecallThatWaitedLongStillHasTimeToBeConfirmed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		admitter, copyOf := answeredOrders(1)
		crowded(admitter)
		admitter.Pending.recalls.Add(1)
		time.AfterFunc(orderPatience-time.Second, func() { admitter.Pending.recalls.Add(-1) })
		_, isNew, err := admitter.Admit(t.Context(), copyOf(0, 0, 1), nil)
		require.NoError(t, err)
		require.True(t, isNew)
		r, _, err := admitter.Admit(t.Context(), copyOf(0, 0, 0), nil)
		require.NoError(t, err)

		time.Sleep(2 * time.Second)
		admitter.Pending.Expire(time.Now().Add(-15*time.Second), ErrNotConfirmed) // as a session does
		require.NoError(t, r.Err, "the sender was turned away after two seconds")
		require.EqualValues(t, maxRecalls, admitter.Pending.recalls.Load(), "it is still with the engine, and so keeps its place")
	})
}

// The door keeps a place for the address from which a device last synced.
func TestOnlyANewSyncShowsWhereItsDeviceIs(t *testing.T) {
	admitter, _ := answeredOrders(0)
	coop := fixture.New("Test Exchange", 4)
	confirm := func(raw []byte) (byDevice bool) {
		r, isNew, err := admitter.Admit(t.Context(), raw, nil)
		require.NoError(t, err)
		require.True(t, isNew)
		admitter.Replica.Look(func(l *ledger.Ledger) {
			admitter.Pending.Match(l.Apply(l.Height()+1, coop.Roster.Charter.Founded, []*protocol.Verified{r.Command}), time.Now())
		})
		return r.ByDevice
	}
	opening := protocol.Opening{Name: "Member", Limit: 100, Recovery: fixture.Public("recovery"), Devices: []protocol.Enrolment{{Key: fixture.Public("phone")}}}
	require.False(t, confirm(coop.Order(protocol.Action{Kind: protocol.OpenAccounts, Openings: []protocol.Opening{opening}}, coop.Roster.Charter.Founded+1000, coop.Stewards...)))

	phone := &fixture.Log{Coop: coop, Device: 1, Key: fixture.Key("phone")}
	first, second := phone.Sync(1, 0, protocol.Request{Number: 1}), phone.Sync(1, 0, protocol.Request{Number: 2})
	require.Equal(t, []bool{true, true}, []bool{confirm(first), confirm(second)})
	require.Equal(t, []bool{false, false}, []bool{confirm(first), confirm(second)}, "whoever has a copy of the archive can send these")
}

// A carrier replays the last sync of a parcel that was delivered. The device's next parcel has been overtaken by a later payment.
func TestReplaysOfADeliveredSyncDoNotKeepOutAnOvertakenOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate, coop, key := NewGate(), fixture.NewUnder(4, "Test Exchange", 4), fixture.Key("stall")
		admitter := &Admitter{
			Gate: gate, Pending: NewPending(metrics.New(), gate), Replica: replica.New(coop.Roster.Charter, nil, 0, nil), Verifier: coop.Verifier,
			Clear: func(_ context.Context, v *protocol.Verified) (*protocol.Verified, error) { return v, nil },
		}
		now := coop.Roster.Charter.Founded
		apply := func(raw []byte) (result protocol.Result) {
			admitter.Replica.Look(func(l *ledger.Ledger) {
				result = l.Apply(l.Height()+1, now, []*protocol.Verified{fixture.Must(coop.Verifier.Verify(raw))}).Results[0]
			})
			require.Equal(t, protocol.OK, result.Code)
			return result
		}
		opened := apply(coop.Order(protocol.Action{Kind: protocol.OpenAccounts, Openings: []protocol.Opening{
			{Name: "Stall", Limit: 1000_00, Recovery: fixture.Public("paper"), Devices: []protocol.Enrolment{{Key: protocol.PublicKeyOf(key)}}},
		}}, now+1000))
		log := &fixture.Log{Coop: coop, Device: opened.Device, Key: key}
		ask := func(first, number uint64) []byte {
			return log.Sync(first, log.Last(), protocol.Request{Number: number, Demand: protocol.Demand{Need: 500_00}})
		}
		apply(ask(1, 1))
		log.Add(slices.Repeat([]protocol.Entry{fixture.Spend(protocol.Reserve, 1)}, 300)...)
		delivered := ask(1, 2)
		apply(delivered)
		overtaken := ask(301, 3)
		log.Add(fixture.Spend(protocol.Reserve, 1))
		apply(log.HandIn(300, 301))

		var err error
		for replays := 0; err == nil; replays++ {
			require.Less(t, replays, 1000)
			_, _, err = admitter.Admit(t.Context(), delivered, nil)
			admitter.Pending.Expire(time.Now().Add(time.Hour), ErrNotConfirmed)
		}
		fixture.WantCode(t, err, protocol.Busy)
		_, isNew, err := admitter.Admit(t.Context(), overtaken, nil)
		require.NoError(t, err)
		require.True(t, isNew)
	})
}
