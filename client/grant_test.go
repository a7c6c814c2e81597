package client_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	. "ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// One device pays, syncs, packs, fetches and reboots while orders come and go, and its answers arrive late, twice, out of order or never.
// What it should be able to pay is worked out from the ledger's own books as each answer was given, and never from the answer's advice.
func TestAGrantFollowsFromTheNewestAnswerHoweverAnswersArrive(t *testing.T) { playGrants(t, 0, 48) }

func TestLong_AGrantFollowsFromTheNewestAnswerOnManySeeds(t *testing.T) { playGrants(t, 48, 500) }

func playGrants(t *testing.T, from, to uint64) {
	for seed := from; seed < to; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			l := newGrantLife(t, seed)
			for step := range 60 {
				l.step()
				if l.check(); step%20 == 19 {
					l.checkEveryOrder()
					l.checkWrongClock()
				}
			}
			l.checkCreditIsFreed()
		})
	}
}

// A word is how the ledger's books stood when it gave an answer. Its amounts count from the start of the log.
type word struct {
	place           int
	granted         uint64
	lifetime        time.Duration
	escrow, allowed protocol.Amount
	capped          bool // what is left of a cap changes by the hour, so allowed is then only a bound
	held            bool
	advises         bool // it had to tell the device of the orders in force
	deliver         func(member)
}

type grantLife struct {
	t     *testing.T
	n     *network
	rng   *rand.Rand
	rules int
	// Each seed leaves out some kinds of step and of order, and favours others, or the commonest would hide the rest.
	turns, orders []int

	phone, shop, employer member
	probe                 []byte // a report of the phone's that changes nothing
	boot                  uint64
	used                  []protocol.Amount    // by each entry
	asked                 map[uint64]time.Time // by each request
	undated               map[uint64]bool      // requests that went with signal, whose dates the phone may forget
	lastRequest           uint64
	lastPacked            uint64

	parcels [][]byte
	away    []word // answers that the phone may yet be given, or given again
	places  int

	newest, advice word
	earliest       time.Time // that the grant may end, by the answers that the phone has had
	latest         time.Time
	released       uint64 // the phone has had reason to give back some of the grants up to this request
	binding        uint64 // and will have, at its next offer
	crossed        bool   // a parcel that was already away can renew those, so the next parcel's release is about it too
}

func newGrantLife(t *testing.T, seed uint64) *grantLife {
	l := &grantLife{t: t, n: newNetwork(t), rng: rand.New(rand.NewPCG(seed, 76)), boot: seed % 3, used: []protocol.Amount{0}}
	l.rules, l.asked, l.undated = []int{protocol.NewestRules, 4, 4, 1}[seed%4], map[uint64]time.Time{}, map[uint64]bool{}
	for turn := range 26 {
		always := turn == 0 || turn == 9 || turn == 13 || turn == 16 || turn == 20 // to pay, pack, deliver, open and order
		if weight := l.rng.IntN(4); always || weight > 1 {
			l.turns = append(l.turns, slices.Repeat([]int{turn}, 1+weight)...)
		}
	}
	l.orders = l.rng.Perm(12)[:2+l.rng.IntN(6)]
	l.n.Committee = ledgertest.Found(ledgertest.Options{Rules: l.rules})
	l.shop, l.employer, l.phone = l.n.villager(0), l.n.villager(1e6), l.n.villager(1000)
	l.probe = fixture.Must(l.phone.Report()).Command
	l.phone = l.copyOfPhone()
	l.withSignal(true, func() { l.phone.reconnect(PlanSync(l.phone.Device, Urgent)) })
	return l
}

// copyOfPhone is the phone as it would be after a restart. One whose boot is 0 has no uptime, like a wallet.
func (l *grantLife) copyOfPhone() member {
	return l.phone.withConfig(func(c *device.Config) {
		c.Uptime = func() device.Uptime {
			return device.Uptime{Boot: l.boot, Since: protocol.Period(min(l.boot, 1)) * protocol.Period(l.n.Now().UnixMilli())}
		}
	})
}

func (l *grantLife) spent() protocol.Amount { return l.used[len(l.used)-1] }

func (l *grantLife) step() {
	n, phone := l.n, l.phone
	switch turn := l.turns[l.rng.IntN(len(l.turns))]; {
	case turn < 4:
		l.pay()
	case turn < 5 && l.pay():
		l.withSignal(l.rules >= 5, func() { require.NoError(l.t, n.client().Confirm(n.soon(), phone.Device, phone.stands().Saved, 0)) })
	case turn < 6:
		l.withSignal(true, func() { phone.reconnect(PlanSync(phone.Device, Urgent)) })
	case turn < 7:
		amount := phone.stands().Remaining + 1 + protocol.Amount(l.rng.IntN(300))
		self := n.Account(phone.account()).Devices[0]
		if escrow := l.used[self.Tip] + self.Escrow - l.spent(); escrow > phone.stands().Remaining && amount%4 > 0 {
			amount = escrow // The ledger meets that by a mere renewal.
		}
		l.withSignal(false, func() { fixture.Must(n.client().Fetch(n.soon(), phone.Device, amount)) })
	case turn < 8:
		l.signs(phone.tryInVain)
	case turn < 9:
		l.askAndHearLate()
	case turn < 13:
		if phone.stands().Expired {
			l.released = max(l.released, l.newest.granted)
		}
		if l.crossed && l.binding != 0 {
			l.released, l.crossed = max(l.released, l.lastRequest), false
		}
		l.signs(func() { l.parcels = append(l.parcels, phone.pack()) })
		l.lastPacked = l.lastRequest
	case turn < 16 && len(l.parcels) > 0:
		reply := n.carry(pickRecent(l.rng, l.parcels))[0]
		w := l.books(true)
		w.deliver = func(m member) { m.open(reply) }
		l.away = append(l.away, w)
	case turn < 20 && len(l.away) > 0:
		w := pickRecent(l.rng, l.away)
		w.deliver(phone)
		l.hear(w)
	case turn < 23:
		l.order()
	case turn < 24:
		l.boot += 2 * min(l.boot, 1)
		l.phone = l.copyOfPhone()
	default:
		n.Pass(time.Duration(l.rng.Int64N(int64(8 * aDay))))
		n.Heartbeat()
	}
}

func pickRecent[T any](rng *rand.Rand, list []T) T {
	return list[len(list)-1-rng.IntN(min(len(list), 1+rng.IntN(6)))]
}

// pay makes a payment, if the phone can. Half of them are handed in at once, and so overtake its parcels.
func (l *grantLife) pay() bool {
	most := l.phone.stands().Remaining
	_, err := l.phone.Pay(device.Bill{To: l.shop.account(), Amount: most + 1})
	require.True(l.t, DoesNotFit(err), "%v", err)
	if most == 0 {
		return false
	}
	amount := 1 + protocol.Amount(l.rng.Int64N(int64(most)))/3
	require.NoError(l.t, l.shop.Learn(l.n.Roster()))
	l.shop.sell(l.phone, amount)
	if l.used = append(l.used, l.spent()+amount); l.rng.IntN(2) == 0 {
		l.shop.settle(true)
	}
	return true
}

func (l *grantLife) order() {
	action := protocol.Action{Account: l.phone.account()}
	switch l.orders[l.rng.IntN(len(l.orders))] {
	case 0, 1, 2:
		action.Kind, action.Amount = protocol.SetLimit, []protocol.Amount{50, 500, 1000, 3000}[l.rng.IntN(4)]
	case 3, 4, 5:
		action.Kind, action.Device, action.Amount = protocol.CapDevice, l.phone.Identity().Device, []protocol.Amount{20, protocol.MaxAmount}[l.rng.IntN(2)]
	case 6:
		action.Kind = []protocol.ActionKind{protocol.Suspend, protocol.CloseAccount}[l.rng.IntN(2)]
	case 7, 8:
		action.Kind = protocol.Reinstate
	case 9:
		lifetime := []time.Duration{3 * aDay, ledgertest.Lifetime}[l.rng.IntN(2)]
		l.n.Amend(func(b *protocol.Bylaws) { b.GrantLifetime = protocol.PeriodOf(lifetime) })
		return
	default:
		l.employer.sync()
		l.employer.pay(l.phone, 400)
		l.employer.sync()
		return
	}
	l.n.Try(action)
}

// signs runs something that has the phone sign offers, and notes the dates of their requests.
func (l *grantLife) signs(work func()) {
	l.released = max(l.released, l.binding)
	began := l.n.Now()
	work()
	next := fixture.Must(protocol.DecodeCommand(l.n.Founding.Ledger, fixture.Must(l.copyOfPhone().Ask(0)).Command)).Sync.Request.Number
	for l.lastRequest+1 < next {
		l.lastRequest++
		l.asked[l.lastRequest] = began
	}
}

func (l *grantLife) askAndHearLate() {
	var offer device.Offer
	l.signs(func() { offer = fixture.Must(l.phone.Ask(0)) })
	answer, roster := l.n.Confirm(offer.Command), l.n.Roster()
	l.undated[l.lastRequest] = true
	w := l.books(l.rules >= 5 || !l.n.Account(l.phone.account()).Suspended)
	w.deliver = func(m member) {
		require.NoError(l.t, m.Learn(roster))
		fixture.Must(m.AdoptFor(offer, answer))
	}
	l.away = append(l.away, w)
}

// withSignal runs a job whose answers come at once.
func (l *grantLife) withSignal(advises bool, job func()) {
	before := l.books(false)
	l.signs(job)
	if before.allowed < before.escrow || before.held { // It may have heard that, and given the credit back, within the job.
		l.released = max(l.released, before.granted)
		if l.n.Account(l.phone.account()).Suspended {
			l.released = l.lastRequest
		}
	}
	w := l.books(advises)
	// A grant that the ledger has renewed above the limit must never reach the phone without the limit.
	w.advises = advises || w.granted > l.advice.granted && w.granted > l.newest.granted && !l.n.Account(l.phone.account()).Suspended
	l.hear(w)
}

func (l *grantLife) books(advises bool) word {
	s, account := l.n.Confirm(l.probe).Result.Standing, l.n.Account(l.phone.account())
	self, base := account.Devices[0], l.used[s.Tip]
	allowed := min(self.Escrow, self.Cap, max(0, account.Balance+account.SetLimit))
	if account.Closed {
		allowed = 0
	}
	l.places++
	return word{
		place: l.places, granted: s.Granted, lifetime: s.Lifetime.Std(), escrow: base + self.Escrow, allowed: base + allowed,
		capped: self.Cap < protocol.MaxAmount, held: self.Held, advises: advises,
	}
}

// hear notes that the phone has had an answer.
func (l *grantLife) hear(w word) {
	if w.place > l.newest.place {
		l.newest = w
	}
	if w.advises && w.place > l.advice.place || !w.advises && w.place == l.newest.place && (w.allowed < w.escrow || w.held) {
		if w.advises {
			l.advice = w
		}
		if l.binding = 0; w.allowed < w.escrow || w.capped || w.held {
			l.binding, l.crossed = w.granted, w.granted < l.lastPacked && !w.held
		}
	}
	end := l.asked[w.granted].Add(w.lifetime)
	if end.After(l.latest) {
		l.latest = end
	}
	if w.place == l.newest.place {
		if l.earliest = end; l.undated[w.granted] {
			l.earliest = time.Time{}
		}
	}
}

func (l *grantLife) check() {
	const slack = time.Minute // The committee's clock runs on during a step.
	status, now := l.phone.stands(), l.n.Now()
	account := l.n.Account(l.phone.account())
	self, reach := account.Devices[0], l.spent()+status.Remaining
	require.Equal(l.t, []protocol.Code{protocol.OK, protocol.OK}, []protocol.Code{self.Barred, status.Stopped})
	require.LessOrEqual(l.t, reach, l.used[self.Tip]+self.Escrow, "it can pay more than the ledger sets aside")
	if status.Remaining > 0 {
		require.LessOrEqual(l.t, reach, l.newest.escrow, "it can pay more than its newest answer states")
		require.False(l.t, status.Expires.After(l.latest.Add(slack)), "its grant counts from after it was asked for")
		require.False(l.t, status.Expires.After(self.Expires.Std().Add(time.Second)), "its grant outlasts the ledger's")
		if shown := fixture.Must(protocol.DecodeConfirmation(l.phone.Standing())).Result.Standing; l.rules >= 5 {
			require.False(l.t, status.Expires.After(shown.Expires.Std().Add(slack)), "its grant outlasts what its receipts show")
		}
		if l.advice.granted == l.newest.granted {
			require.LessOrEqual(l.t, reach, l.advice.allowed, "it can pay more than the orders that it has been told of allow")
		}
	}
	if l.newest.granted > l.released && now.Add(slack).Before(l.earliest) && !l.newest.capped && !l.advice.capped {
		least := l.newest.allowed
		if l.advice.granted == l.newest.granted {
			least = min(least, l.advice.allowed)
		}
		require.GreaterOrEqual(l.t, reach, least, "it is refused what its newest answer allows")
	}
}

// checkEveryOrder gives copies of the phone the same answers in different orders, and some of them twice.
func (l *grantLife) checkEveryOrder() {
	answers := slices.Clone(l.away[max(0, len(l.away)-6):])
	var first device.Status
	for i := range 4 {
		twin := l.copyOfPhone()
		l.rng.Shuffle(len(answers), func(i, j int) { answers[i], answers[j] = answers[j], answers[i] })
		for _, w := range slices.Concat(answers, answers[:min(i, len(answers))]) {
			w.deliver(twin)
		}
		if status := twin.stands(); i == 0 {
			first = status
		} else if require.Equal(l.t, first.Remaining, status.Remaining, "the order of its answers changes what it can pay"); status.Remaining > 0 {
			require.WithinDuration(l.t, first.Expires, status.Expires, time.Minute, "the order of its answers changes when its grant ends")
		}
	}
}

// checkWrongClock has copies of the phone restart with a clock that is far ahead, and then put it right. One packs a parcel meanwhile.
func (l *grantLife) checkWrongClock() {
	var left [2]protocol.Amount
	for i := range left {
		ahead := l.phone.withConfig(func(c *device.Config) {
			c.Now, c.Uptime = func() time.Time { return l.n.Now().Add(30 * aDay) }, func() device.Uptime { return device.Uptime{} }
		})
		if ahead.stands(); i == 1 {
			ahead.pack()
		}
		left[i] = ahead.withConfig(func(c *device.Config) { c.Now = l.n.Now }).stands().Remaining
	}
	require.Equal(l.t, left[0], left[1], "a parcel that is packed by a wrong clock costs it its grant")
}

// checkCreditIsFreed has the phone carry less, and pack each parcel before it opens the reply to the last.
func (l *grantLife) checkCreditIsFreed() {
	require.NoError(l.t, l.phone.SetWant(10))
	away := l.phone.pack()
	for range 2 * 3 { // An order may cut it first. Each cut takes the reply that brings it, the one in between, and the release's.
		reply := l.n.carry(away)[0]
		if away = l.phone.pack(); l.rng.IntN(2) == 0 {
			l.phone.tryInVain()
		}
		if l.phone.open(reply); l.rng.IntN(2) == 0 {
			l.phone.tryInVain()
		}
	}
	require.Zero(l.t, l.phone.stands().Unreleased, "what it has given back is never freed")
}
