package workload

import (
	"iter"
	"math"
	"slices"
	"sync"
	"time"
)

// A Plan makes a workload's draws. It holds no population, so it costs a
// process with one device no more than one with a million. Accounts and
// devices are numbered from 0, in the file's order of groups.
type Plan struct {
	*Workload
	Nodes    int
	Accounts int

	groups []span   // the accounts of each group
	shops  []*shops // those of each event
	// firstDevices is worked out only if receipts are given.
	firstDevices func() []int32
}

// An Account is one member of the population.
type Account struct {
	Limit   int64
	Devices int
}

// A Device has a number in the population, and a slot in its account.
type Device struct{ Number, Account, Slot int }

// Shard says which of so many shards plays the device.
func (d Device) Shard(count int) int { return d.Account % count }

// Traits are what a device's group gives it.
type Traits struct {
	ClockOffset time.Duration
	RTT         time.Duration
	Kbits       float64 // 0 for no cap
	Loss        float64 // the share of packets, each way
}

// A Step names one action in one round of one device.
type Step struct {
	Device
	Event, Round, Action int
}

type span struct{ first, count int }

// NewPlan checks a workload against a committee of so many nodes.
func NewPlan(w *Workload, nodes int) (*Plan, error) {
	if err := w.validate(nodes); err != nil {
		return nil, err
	}
	p := &Plan{Workload: w, Nodes: nodes}
	for i := range w.Groups {
		p.groups = append(p.groups, span{p.Accounts, w.size(&w.Groups[i])})
		p.Accounts += p.groups[i].count
	}
	for i := range w.Events {
		p.shops = append(p.shops, p.shopsOf(&w.Events[i]))
	}
	p.firstDevices = sync.OnceValue(p.numberDevices)
	return p, nil
}

// Account draws an account.
func (p *Plan) Account(number int) Account {
	g, s := p.groupOf(number), p.stream(forAccount, number)
	return Account{Devices: int(g.Devices.whole(s.uniform())), Limit: g.CreditLimit.whole(s.uniform())}
}

func (p *Plan) groupOf(account int) *Group {
	return &p.Groups[slices.IndexFunc(p.groups, func(g span) bool { return account < g.first+g.count })]
}

// Devices counts the population's devices.
func (p *Plan) Devices() (n int) {
	for a := range p.Accounts {
		n += p.Account(a).Devices
	}
	return n
}

// TotalLimit is the sum of all credit limits, or the largest int64 if that is less.
func (p *Plan) TotalLimit() (sum int64) {
	for a := range p.Accounts {
		sum += min(p.Account(a).Limit, math.MaxInt64-sum)
	}
	return sum
}

// Traits draws a device's clock and link.
func (p *Plan) Traits(d Device) Traits {
	g := p.groupOf(d.Account)
	s := p.stream(forDevice, d.Account, d.Slot)
	t := Traits{
		ClockOffset: p.scaled(g.ClockOffset.real(s.uniform())),
		RTT:         seconds(g.RTT.real(s.uniform()) / 1000),
		Loss:        g.LossPercent / 100,
	}
	if g.Kbits != nil {
		t.Kbits = g.Kbits.real(s.uniform())
	}
	return t
}

// Acts reports whether a device takes part in an event.
func (p *Plan) Acts(event int, d Device) bool {
	e := &p.Events[event]
	return !e.OnNodes() && e.Times > 0 &&
		(e.Who == nil || slices.Contains(e.Who, p.groupOf(d.Account).Name)) &&
		(e.Slots == nil || slices.Contains(e.Slots, d.Slot))
}

// EverDoes reports whether any event has the device do the action.
func (p *Plan) EverDoes(d Device, a Action) bool {
	for i := range p.Events {
		if slices.Contains(p.Events[i].Do, a) && p.Acts(i, d) {
			return true
		}
	}
	return false
}

// IsTimed reports whether any event has the device act after time 0.
func (p *Plan) IsTimed(d Device) bool {
	for i := range p.Events {
		if !p.Events[i].IsSetUp() && p.Acts(i, d) {
			return true
		}
	}
	return false
}

// Shard yields the devices of every count-th account, starting at index. An
// account's devices stay together, and each shard gets its share of every group.
func (p *Plan) Shard(index, count int) iter.Seq[Device] {
	return func(yield func(Device) bool) {
		number := 0
		for a := range p.Accounts {
			for slot := range p.Account(a).Devices {
				if d := (Device{number, a, slot}); d.Shard(count) == index && !yield(d) {
					return
				}
				number++
			}
		}
	}
}

// SignalFor draws how long a network action keeps its signal, if there is a limit.
func (p *Plan) SignalFor(at Step) (d time.Duration, limited bool) {
	e, s := &p.Events[at.Event], p.stepStream(at)
	if e.For == nil {
		return 0, false
	}
	return seconds(e.For.real(s.uniform())), true
}

// ClockError draws how far ahead a wrong-clock action sets a clock.
func (p *Plan) ClockError(at Step) time.Duration {
	s := p.stepStream(at)
	return p.scaled(p.Events[at.Event].By.real(s.uniform()))
}

// Shuffle draws the order in which a replay action sends n commands.
func (p *Plan) Shuffle(at Step, n int) []int {
	s := p.stepStream(at)
	s.next() // SignalFor has the first draw
	order := make([]int, n)
	for i := range order {
		j := int(s.uniform() * float64(i+1))
		order[i] = order[j]
		order[j] = i
	}
	return order
}

func (p *Plan) stepStream(at Step) stream {
	return p.stream(forAction, at.Event, at.Account, at.Slot, at.Round, at.Action)
}

func or[T any](given *T, otherwise T) T {
	if given != nil {
		return *given
	}
	return otherwise
}
