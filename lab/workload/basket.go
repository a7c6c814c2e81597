package workload

import (
	"math"
	"slices"
)

// Nobody is the payee of a spend to an account that is not open, and the device that takes its receipt.
const Nobody = -1

// A Payment is one spend to try.
type Payment struct {
	Payee  int
	Amount int64
}

// A Basket is the payments that one spend or pay action tries. Any one of them can be
// drawn without the others, which is how a payee's side works out what it was given.
type Basket struct {
	Count int

	shops  *shops
	payer  int
	stream stream
}

// shops is what all of an event's baskets have in common.
type shops struct {
	plan     *Plan
	groups   []span
	accounts int
	skew     float64
	amount   Draw
	unopened float64
}

func (p *Plan) shopsOf(e *Event) *shops {
	s := &shops{plan: p, groups: p.groups, skew: or(e.Skew, 1), amount: or(e.Amount, Constant(1)), unopened: e.Unopened}
	if e.To != nil {
		s.groups = nil
		for _, name := range e.To {
			s.groups = append(s.groups, p.groups[p.groupIndex(name)])
		}
	}
	for _, group := range s.groups {
		s.accounts += group.count
	}
	return s
}

// Basket draws what a spend or pay action tries.
func (p *Plan) Basket(at Step) Basket {
	s := p.stepStream(at)
	count := or(p.Events[at.Event].Spends, Constant(1)).whole(s.uniform())
	return Basket{Count: int(count), shops: p.shops[at.Event], payer: at.Account, stream: s}
}

// Payments draws the whole of a basket.
func (p *Plan) Payments(at Step) []Payment {
	basket := p.Basket(at)
	payments := make([]Payment, basket.Count)
	for i := range payments {
		payments[i] = basket.Payment(i)
	}
	return payments
}

// Payment draws the ith payment.
func (b *Basket) Payment(i int) Payment {
	s := b.stream.skip(2*i + 1)
	return Payment{b.payee(i), b.shops.amount.whole(s.uniform())}
}

// Till draws the number of the payee's device that takes the ith payment's receipt.
func (b *Basket) Till(i int) int { return b.TillAt(i, b.payee(i)) }

// TillAt is Till for a caller that has drawn the payee.
func (b *Basket) TillAt(i, payee int) int {
	first := b.shops.plan.firstDevices()
	if payee == Nobody {
		return Nobody
	}
	s := b.aside(i)
	return int(first[payee]) + int(s.uniform()*float64(first[payee+1]-first[payee]))
}

// Request draws whether the ith payment answers its till's request, as half do, and the random number in that request. The rest are typed.
func (b *Basket) Request(i int) (random uint32, requested bool) {
	s := b.aside(i).skip(2)
	drawn := s.next()
	return uint32(drawn), drawn>>63 == 1
}

// aside is the random stream for the ith payment's other draws.
func (b *Basket) aside(i int) stream {
	s := b.stream.skip(2 * i)
	return stream(s.next())
}

func (b *Basket) payee(i int) int {
	if s := b.aside(i).skip(1); s.uniform() < b.shops.unopened {
		return Nobody
	}
	s, n := b.stream.skip(2*i), b.shops.accounts
	pick := min(int(float64(n)*math.Pow(s.uniform(), b.shops.skew)), n-1)
	if payee := nth(b.shops.groups, pick); payee != b.payer {
		return payee
	}
	return nth(b.shops.groups, (pick+1)%n)
}

func nth(groups []span, i int) int {
	for _, group := range groups {
		if i < group.count {
			return group.first + i
		}
		i -= group.count
	}
	panic("workload: payee out of range")
}

// numberDevices lists the number of each account's first device, and then how many there are in all.
func (p *Plan) numberDevices() []int32 {
	first := make([]int32, p.Accounts+1)
	for a := range p.Accounts {
		first[a+1] = first[a] + int32(p.Account(a).Devices)
	}
	return first
}

// Pays reports whether any event gives receipts.
func (w *Workload) Pays() bool {
	return slices.ContainsFunc(w.Events, func(e Event) bool { return slices.Contains(e.Do, Pay) })
}

// Outage is the last set-up event that gives receipts, or -1 if there is none.
func (w *Workload) Outage() int {
	for i, e := range slices.Backward(w.Events) {
		if e.IsSetUp() && slices.Contains(e.Do, Pay) {
			return i
		}
	}
	return -1
}

// Predictable reports whether every receipt follows from the seed alone: the set-up has
// syncs and then payments, no device is restored, and there are no receipts after that.
func (w *Workload) Predictable() bool {
	outage, paying := w.Outage(), false
	for i, e := range w.Events {
		inOutage := e.IsSetUp() && i <= outage
		for _, action := range e.Do {
			switch {
			case action == Restore, action == Pay && (!inOutage || e.Unopened > 0):
				return false
			case !inOutage, action == Lose, action == Sync && !paying && !slices.Contains(e.Do, Pay):
			case action == Pay:
				paying = true
			default:
				return false
			}
		}
	}
	return paying
}

// OutageBaskets lists, in order, what a device pays in a predictable workload.
func (p *Plan) OutageBaskets(d Device) (baskets []Basket) {
	for event := range p.Outage() + 1 {
		e := &p.Events[event]
		for round := 0; round < e.Times && e.IsSetUp() && p.Acts(event, d); round++ {
			for i, action := range e.Do {
				if action == Lose {
					return baskets
				} else if action == Pay {
					baskets = append(baskets, p.Basket(Step{Device: d, Event: event, Round: round, Action: i}))
				}
			}
		}
	}
	return baskets
}

// PaysNobody reports whether any event has the device pay accounts that are not open.
func (p *Plan) PaysNobody(d Device) bool {
	for i := range p.Events {
		if p.Events[i].Unopened > 0 && p.Acts(i, d) {
			return true
		}
	}
	return false
}
