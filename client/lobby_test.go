package client_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	. "ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/internal/node/admission"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// promisedDelay is SECURITY.md's bound on how long a lying node delays news of receipts.
const promisedDelay = 110 * time.Second

// flagged returns the outage's best notices, with the flags of like.
func (o *outage) flagged(like protocol.Notice) []byte {
	all := fixture.Must(protocol.DecodeNotices(o.advise(NotYet).Notices))
	for i, n := range all {
		n.Busy, n.Full, n.Laden = like.Busy, like.Full, like.Laden
		all[i] = n.Sign(o.Founding.Ledger, o.Key(o.Founding.Charter.Nodes[i]))
	}
	return all.Encode()
}

func TestALiarHidesAPauseAndASettledReceiptFor110SecondsWhateverTheLoad(t *testing.T) {
	for _, load := range []protocol.Notice{{}, {Full: true}, {Busy: true, Full: true, Laden: true}} {
		for name, lie := range map[string]struct {
			word  Word
			holds func(asked time.Duration) time.Duration
		}{
			"on time":          {NotYet, func(asked time.Duration) time.Duration { return asked }},
			"a little late":    {NotYet, func(asked time.Duration) time.Duration { return asked + time.Second }},
			"late":             {NotYet, func(asked time.Duration) time.Duration { return asked + 9*time.Second }},
			"stay away":        {NoSeat, func(time.Duration) time.Duration { return 0 }},
			"stay away, later": {NoSeat, func(asked time.Duration) time.Duration { return asked + 9*time.Second }},
		} {
			t.Run(fmt.Sprint(name, " ", load.Full, load.Laden), func(t *testing.T) {
				simulate(t, func(t *testing.T, n *network) {
					o, began := newOutage(n, time.Hour), time.Now()
					o.began = began.Add(-10 * time.Minute)
					o.wait = func(ctx context.Context, wait Wait) (Advice, error) {
						err := throttle.Sleep(ctx, lie.holds(wait.For))
						return Advice{Word: lie.word, StayAway: time.Hour, Notices: o.flagged(load)}, err
					}
					first := o.visit(nil)
					o.payer.sync()
					o.shop.rank(protocol.Pause, 0)
					r := o.visit(first.Appointment)
					require.Equal(t, []any{1, protocol.Paused}, []any{len(r.Paid), r.Synced.Refusal})
					require.Less(t, time.Since(began), promisedDelay)
				})
			})
		}
	}
}

func TestALiarKeepsABusyPayeeInALineThatOthersHaveLeftFor110SecondsAtMost(t *testing.T) {
	for _, laden := range []bool{false, true} {
		simulate(t, func(t *testing.T, n *network) {
			o, began := newOutage(n, time.Hour).busy(), time.Now()
			first := o.visit(nil)
			o.payer.sync()
			o.ends, o.wait = time.Now(), func(ctx context.Context, wait Wait) (Advice, error) {
				err := throttle.Sleep(ctx, wait.For)
				o.line = never // two other nodes still have one
				defer func() { o.line = 0 }()
				return Advice{Word: NotYet, Notices: o.flagged(protocol.Notice{Busy: true, Laden: laden})}, err
			}
			require.GreaterOrEqual(t, len(o.visit(first.Appointment).Paid), 201)
			require.Less(t, time.Since(began), promisedDelay)
		})
	}
}

// A fullHouse is an outage whose nodes have a real lobby, with no seat left.
type fullHouse struct {
	*outage
	lobby *admission.Lobby
}

func (fullHouse) Sit() bool        { return false }
func (fullHouse) Tell(Advice) bool { return false }

func (h fullHouse) enter(account protocol.AccountID, wait Wait) Advice {
	g := &admission.Guest{Query: new(protocol.Query), Wait: wait, Caller: h}
	g.Reader.Account = account
	return h.lobby.Enter(g, false)
}

func (h fullHouse) Wait(_ context.Context, _ protocol.Node, wait Wait) (Advice, error) {
	h.waits++
	advice := h.enter(h.shop.account(), wait)
	if advice.Word == NoSeat {
		advice.Notices = h.flagged(protocol.Notice{Full: true})
	}
	return advice, nil
}

// The shop's payers would take 200 s more at their pace so far. Other accounts' guesses are as far out, either way.
func TestAPayeeWithNoSeatComesBackSoonAfterTheRushThoughItsOwnPayersMislead(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		const lasted, left = 400 * time.Second, 160 * time.Second
		lobby, ends := admission.NewLobby(), time.Now().Add(lasted+left)
		go func() {
			for range throttle.Every(t.Context(), time.Second) {
				lobby.Note(admission.Outlook{Rush: time.Now().Before(ends)})
			}
		}()
		time.Sleep(lasted)
		h := fullHouse{newOutage(n, left).busy(), lobby}
		for account := range protocol.AccountID(255) {
			h.enter(1000+account, Wait{Until: UntilCalm, Came: 400, Awaited: 120 + uint32(account)*80/254})
		}
		for last := h.visit(nil); last.Appointment != nil; {
			c := New(n.Founding, h, Options{Random: n.random})
			require.NoError(t, c.Await(t.Context(), last.Appointment))
			last = fixture.Must(c.Exchange(n.soon(), h.shop.Device, Plan{Keeps: last.Appointment}))
		}
		require.WithinRange(t, time.Now(), ends, ends.Add(26*time.Second))
		require.LessOrEqual(t, h.waits, 7, "asking every 22 s would take nine")
	})
}

func TestOnlyFreshCountsOfPayersAreToldToANode(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		o := newOutage(n, time.Minute).busy()
		var counts [][2]uint32
		o.wait = func(ctx context.Context, wait Wait) (Advice, error) {
			counts = append(counts, [2]uint32{wait.Came, wait.Awaited})
			err := throttle.Sleep(ctx, wait.For)
			return o.advise(NotYet), err
		}
		require.NoError(t, o.client().Await(t.Context(), o.visit(nil).Appointment))
		require.Equal(t, [][2]uint32{{400, 202}, {}}, counts[:2])
	})
}

// A shadow is an outage in which the shop has no signal for a while. Its calls then fail after some time.
type shadow struct {
	*outage
	until      time.Time
	failsAfter time.Duration
}

func (s shadow) Connect(ctx context.Context, _ protocol.Node) (time.Duration, error) {
	if time.Now().Before(s.until) {
		return 0, errors.Join(errors.New("no signal"), throttle.Sleep(ctx, s.failsAfter))
	}
	return 150 * ms, nil
}

func (s shadow) Wait(ctx context.Context, node protocol.Node, wait Wait) (Advice, error) {
	if _, err := s.Connect(ctx, node); err != nil {
		return Advice{}, err
	}
	return s.outage.Wait(ctx, node, wait)
}

func TestAPayeeThatLosesItsSignalInARushSettlesWithin100SecondsOfFindingIt(t *testing.T) {
	for _, failsAfter := range []time.Duration{0, 3 * time.Second, 30 * time.Second} {
		for lasts := 45 * time.Second; lasts < 14*time.Minute; lasts += lasts / 3 {
			simulate(t, func(t *testing.T, n *network) {
				s := shadow{newOutage(n, 40*time.Second), time.Now().Add(lasts), failsAfter}
				c, keeps := New(n.Founding, s, Options{Random: n.random}), s.visit(nil).Appointment
				require.NoError(t, c.Await(t.Context(), keeps))
				require.Less(t, time.Since(s.until), min(lasts, 100*time.Second), "after %v with no signal", lasts)
				time.Sleep(time.Until(s.until))
				require.Len(t, fixture.Must(c.Exchange(n.soon(), s.shop.Device, Plan{Keeps: keeps})).Paid, 2)
			})
		}
	}
}

func TestAVendorThatLiarsKeepInLineMovesOnAndASmallerTillStays(t *testing.T) {
	for receipts, took := range map[int]time.Duration{1001: 6 * time.Second, 200: 15 * time.Second} {
		simulate(t, func(t *testing.T, n *network) {
			payer, shop := n.newMember(2000), n.newMember(0)
			for range receipts {
				fixture.Must(shop.Receive(payer.pay(shop, 1)))
			}
			payer.sync()
			n.rush()
			n.set(manner{crowded: true}, 0, 1)
			n.busy.Store(true)
			var refilled time.Time
			queue := &link{usual: 6 * time.Second}
			r := fixture.Must(n.over(queue, Options{Patience: never}).Exchange(n.soon(), shop.Device, Plan{Refilled: func(Synced) {
				queue.usual, refilled = 0, time.Now()
			}}))
			require.Equal(t, []any{took, receipts > 1000}, []any{time.Since(refilled), len(r.Paid) == receipts})
		})
	}
}

// A powerCut is an outage in which the shop's first node falls silent. Calls to the others take a round trip.
type powerCut struct {
	*outage
	dead protocol.PublicKey
}

func (p *powerCut) Connect(ctx context.Context, _ protocol.Node) (time.Duration, error) {
	return 150 * ms, throttle.Sleep(ctx, 150*ms)
}

func (p *powerCut) Wait(ctx context.Context, node protocol.Node, wait Wait) (Advice, error) {
	takes := 50 * ms
	if p.dead = cmp.Or(p.dead, node.Key); node.Key == p.dead {
		takes = never
	}
	if err := throttle.Sleep(ctx, takes); err != nil {
		return Advice{}, err
	}
	return p.outage.Wait(ctx, node, wait)
}

func TestAPayeeWhoseNodeLosesPowerIsWokenByAnother(t *testing.T) {
	for _, busy := range []bool{false, true} {
		simulate(t, func(t *testing.T, n *network) {
			p := &powerCut{outage: newOutage(n, 5*time.Minute)}
			if busy {
				p.busy()
			}
			for last := p.visit(nil); last.Waiting > 0; {
				c := New(n.Founding, p, Options{Random: n.random, Handshake: 150 * ms})
				require.NoError(t, c.Await(t.Context(), last.Appointment))
				last = fixture.Must(c.Exchange(n.soon(), p.shop.Device, Plan{Keeps: last.Appointment}))
			}
			require.Less(t, time.Since(p.ends), 30*time.Second)
		})
	}
}
