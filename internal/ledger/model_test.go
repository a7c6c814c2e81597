// The model runs on one goroutine, so the race detector would only slow it tenfold.

//go:build !race

package ledger_test

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	p "ferrowmere.coop/tallyline/protocol"
)

// The model tries every order of events, within a budget, on the real ledger and
// real devices of one account. Any command ever sent may arrive at any time, any
// number of times, or never. Its reply may arrive at once, never, or late and
// repeatedly. A node may cut or relay it at any entry. Every clock runs by itself, which covers all the ways to be wrong.
//
// Ledgers and devices are values here: each distinct one is kept once, and each
// step from it is computed once. A scene is then a few pointers.

const modelLimit, modelReserve = 2, 1

// A budget bounds the events that only add to the state, over all devices.
type budget struct{ asks, pays, surrenders, lifetimes, clockFaults, orders int8 }

func TestLong_NoOrderOfEventsBreaksAPromise(t *testing.T) {
	for name, c := range map[string]struct {
		devices int
		budget  budget
	}{
		"a device goes missing": {2, budget{asks: 3, pays: 2, lifetimes: 2}},
		"surrenders":            {2, budget{asks: 3, pays: 1, surrenders: 1}},
		"wrong clocks":          {2, budget{asks: 2, pays: 2, lifetimes: 1, clockFaults: 2}},
		"dues and closing":      {2, budget{asks: 2, pays: 2, surrenders: 1, orders: 2}},
		"three devices":         {3, budget{asks: 3, pays: 2, lifetimes: 1}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newModel(t, c.devices, c.budget)
			for promise, trace := range m.explore() {
				t.Errorf("%s:\n%s", promise, trace)
			}
			t.Logf("%d scenes, of %d ledgers and %d devices", len(m.seen), len(m.ledgers), len(m.handsets))
			if c.budget.lifetimes == 2 && !m.sawAdvance {
				t.Error("no scene had an advance")
			}
			if !m.sawCut {
				t.Error("no sync was cut")
			}
		})
	}
}

func TestTheModelFindsTheOverdraftWhenExpiryFreesEscrow(t *testing.T) {
	m := newModel(t, 2, budget{asks: 2, pays: 2, lifetimes: 1})
	m.expiryFreesEscrow = true
	trace := m.explore()[overdrawn]
	if trace == "" {
		t.Fatal("it found none")
	}
	t.Logf("the shortest:\n%s", trace)
}

const (
	overdrawn   = "the account has spent beyond its balance and limit"
	unconfirmed = "a saved spend is not confirmed exactly once"
	framed      = "an honest device is barred"
	blocked     = "a reply took away a live grant"
	shrunk      = "a request, or a clock put back, lowered what a device can pay"
	grown       = "a grant grew with no answer, other than by a clock put back"
)

type scene struct {
	snapshot *snapshot
	phones   [3]*handset
	delayed  [3]*p.Standing // a reply that is still on its way to each phone
	codes    [3]p.Code      // and its code
	left     budget
}

type step struct {
	from  scene
	event string
	phone int
}

type model struct {
	*testing.T
	start             scene
	devices           int
	payer, shop       p.AccountID
	orders            []*p.Verified
	expiryFreesEscrow bool

	ledgers   map[string]*snapshot
	handsets  map[string]*handset
	standings map[p.Standing]*p.Standing
	commands  map[string]*p.Verified
	forms     map[*p.Verified][]*p.Verified

	seen       map[scene]step
	queue      []scene
	broken     map[string]string
	sawAdvance bool
	sawCut     bool
}

func newModel(t *testing.T, devices int, b budget) *model {
	w := newWorld(t)
	w.fund(modelReserve)
	ada, shop := w.open(modelLimit, devices), w.open(0, 0)
	m := &model{
		T: t, devices: devices, payer: ada.id, shop: shop.id,
		ledgers: map[string]*snapshot{}, handsets: map[string]*handset{}, standings: map[p.Standing]*p.Standing{},
		commands: map[string]*p.Verified{}, forms: map[*p.Verified][]*p.Verified{}, seen: map[scene]step{}, broken: map[string]string{},
	}
	m.orders = verify(t, [][]byte{
		coop.OrderAfter(w.Point(), p.Action{Kind: p.ChargeDues, Amount: 1}, w.now+1000),
		coop.OrderAfter(w.Point(), p.Action{Kind: p.CloseAccount, Account: ada.id}, w.now+1000),
	})
	w.order(p.Action{Kind: p.CloseAccount, Account: shop.id}) // so it pays no dues, and must still be paid
	m.start = scene{snapshot: m.keepSnapshot(w.Ledger), left: b}
	for i, d := range ada.phones {
		h := &handset{memory: new(device.Memory), wall: fixture.Founded.Std().AddDate(i, 0, 0)}
		created, err := device.Create(h.memory, h.config(), device.Identity{Key: d.Key, Account: ada.id, Device: d.Device})
		equal(t, err, nil)
		m.start.phones[i] = m.keepHandset(h, created)
	}
	return m
}

// explore returns the shortest way to break each promise that can be broken.
func (m *model) explore() map[string]string {
	m.reach(m.start, step{})
	for len(m.queue) > 0 {
		s := m.queue[0]
		m.queue = m.queue[1:]
		m.check(s)
		if next := s; spend(&next.left.lifetimes) {
			next.snapshot = m.passLifetime(s.snapshot)
			m.reach(next, step{s, "a lifetime passes for the ledger", -1})
		}
		if next := s; spend(&next.left.orders) {
			for _, order := range m.orders {
				next.snapshot = m.deliver(s.snapshot, order).snapshot
				m.reach(next, step{s, "the stewards " + order.Order.Action.Describe().String(), -1})
			}
		}
		for i := range m.devices {
			m.actions(s, i)
			m.deliveries(s, i)
		}
	}
	return m.broken
}

func spend(left *int8) bool { *left--; return *left >= 0 }

func (m *model) reach(s scene, how step) {
	if _, ok := m.seen[s]; !ok {
		m.seen[s], m.queue = how, append(m.queue, s)
	}
}

func (m *model) actions(s scene, i int) {
	before := s.phones[i].status.Remaining
	for _, a := range actions {
		next := s
		if !spend(a.cost(&next.left)) || a.pays && before <= 0 {
			continue
		}
		next.phones[i] = m.use(s.phones[i], a, func(h *handset, d *device.Device) error { return a.do(m, h, d) })
		m.reach(next, step{s, a.name, i})
		after := next.phones[i].status
		m.require(next, shrunk, a.mayLower || after.Remaining >= before)
		m.require(next, grown, after.Remaining <= before || s.phones[i].status.Expired && next.phones[i].wall.Before(s.phones[i].wall))
	}
}

func (m *model) deliveries(s scene, i int) {
	adopt := func(next scene, standing *p.Standing, code p.Code, event string) {
		next.phones[i] = m.use(s.phones[i], reply{standing, code}, func(_ *handset, d *device.Device) error {
			unadvised := *standing // To give back is an event of its own, with a budget.
			unadvised.Keep = standing.Allowance
			_, err := d.Adopt(&p.Confirmation{Result: p.Result{Code: code, Standing: &unadvised}})
			return err
		})
		m.reach(next, step{s, event, i})
		m.require(next, blocked, code == p.Held || next.phones[i].status.Remaining >= s.phones[i].status.Remaining)
	}
	var answers []answer // Most forms of a command get the same one.
	for _, sent := range s.phones[i].sent {
		for _, v := range m.formsOf(sent) {
			if a := m.deliver(s.snapshot, v); !slices.Contains(answers, a) {
				answers = append(answers, a)
			}
		}
	}
	for _, a := range answers {
		next := s
		next.snapshot = a.snapshot
		m.reach(next, step{s, "has a command arrive, and no reply", i})
		if a.standing != nil {
			adopt(next, a.standing, a.code, "has a command arrive, and hears the reply")
			next.delayed[i], next.codes[i] = a.standing, a.code
			m.reach(next, step{s, "has a command arrive; the reply is delayed", i})
		}
	}
	if s.delayed[i] != nil {
		adopt(s, s.delayed[i], s.codes[i], "hears the delayed reply")
	}
}

// formsOf returns a command, and all that a node could make of it.
func (m *model) formsOf(v *p.Verified) []*p.Verified {
	if m.forms[v] == nil {
		forms, s := []*p.Verified{v}, v.Segment
		for tip := s.First - 1; tip <= s.Last(); tip++ {
			if cut := coop.Verifier.After(v, tip, s.HeadAt(tip)); cut != nil {
				forms, m.sawCut = append(forms, cut), true
			} else if v.HandIn != nil && tip < s.Last() { // as if its tail were long enough to have a signature
				forms = append(forms, unsignedRelay(coop.Verifier, v, tip))
			}
		}
		m.forms[v] = forms
	}
	return m.forms[v]
}

// check also plays the scene's ending, in which every phone hands over its log.
func (m *model) check(s scene) {
	var saved p.Amount
	end := s.snapshot
	for _, h := range s.phones[:m.devices] {
		saved += h.paid
		end = m.deliver(end, h.report).snapshot
	}
	m.sawAdvance = m.sawAdvance || s.snapshot.lent > 0
	m.require(s, overdrawn, saved+s.snapshot.dues <= modelLimit+s.snapshot.lent && s.snapshot.lent <= modelReserve)
	m.require(s, unconfirmed, end.received == saved)
	m.require(s, framed, !end.barred)
}

func (m *model) require(s scene, promise string, kept bool) {
	if kept || m.broken[promise] != "" {
		return
	}
	var trace []string
	for ; s != m.start; s = m.seen[s].from {
		line := m.seen[s].event
		if i := m.seen[s].phone; i >= 0 {
			line = fmt.Sprintf("phone %d %s", i, line)
		}
		trace = append(trace, line)
	}
	slices.Reverse(trace)
	m.broken[promise] = "\t" + strings.Join(trace, "\n\t")
}

// A snapshot is a ledger that no longer changes.
type snapshot struct {
	ledger               *ledger.Ledger
	lent, dues, received p.Amount
	barred               bool

	answers map[*p.Verified]answer
	later   *snapshot
}

type reply struct {
	standing *p.Standing
	code     p.Code
}

type answer struct {
	snapshot *snapshot
	reply
}

func (m *model) keepSnapshot(l *ledger.Ledger) *snapshot {
	key := l.Fingerprint()
	if m.ledgers[key] == nil {
		equal(m, l.Check(), nil)
		o, err := l.Overview(l.Height())
		equal(m, err, nil)
		shop, err := l.Account(l.Height(), m.shop)
		equal(m, err, nil)
		m.ledgers[key] = &snapshot{ledger: l, lent: o.Advanced, dues: o.Funds, received: shop.Balance, barred: o.Barred > 0, answers: map[*p.Verified]answer{}}
	}
	return m.ledgers[key]
}

func (m *model) deliver(b *snapshot, v *p.Verified) answer {
	a, ok := b.answers[v]
	if !ok {
		l := b.ledger.Clone()
		var result p.Result // A sync that is cut short has none.
		if results := l.Apply(l.Height()+1, l.Time(), []*p.Verified{v}).Results; len(results) > 0 {
			result = results[0]
		}
		a = answer{m.keepSnapshot(l), reply{code: result.Code}}
		if s := result.Standing; s != nil {
			if m.standings[*s] == nil {
				m.standings[*s] = s
			}
			a.standing = m.standings[*s]
		}
		b.answers[v] = a
	}
	return a
}

func (m *model) passLifetime(b *snapshot) *snapshot {
	if b.later == nil {
		l := b.ledger.Clone()
		l.Apply(l.Height()+1, l.Time()+1, nil)
		l.Apply(l.Height()+1, l.Time().Add(fixture.Lifetime), nil)
		if m.expiryFreesEscrow {
			l.FreeExpiredGrants()
		}
		b.later = m.keepSnapshot(l)
	}
	return b.later
}

// A handset is a device that no longer changes, with all that it has sent.
type handset struct {
	memory *device.Memory
	wall   time.Time
	paid   p.Amount
	sent   []*p.Verified

	status device.Status
	report *p.Verified // its whole unconfirmed log
	next   map[any]*handset
}

func (h *handset) config() device.Config {
	return device.Config{Roster: coop.Roster, Now: func() time.Time { return h.wall }, Light: true}
}

// use opens a copy of h afresh, as after a crash, and does one thing with it.
func (m *model) use(h *handset, what any, do func(*handset, *device.Device) error) *handset {
	if h.next[what] == nil {
		after := &handset{memory: h.memory.Clone(), wall: h.wall, paid: h.paid, sent: slices.Clip(h.sent)}
		d, err := device.Open(after.memory, after.config())
		equal(m, err, nil)
		equal(m, do(after, d), nil)
		h.next[what] = m.keepHandset(after, d)
	}
	return h.next[what]
}

// keepHandset tells devices apart by their state, not by the records that led to it.
func (m *model) keepHandset(h *handset, d *device.Device) *handset {
	var err error
	h.status, err = d.Status()
	equal(m, err, nil)
	offer, err := d.Report()
	equal(m, err, nil)
	h.report, h.next = m.command(string(offer.Command), offer.Command), map[any]*handset{}
	inside := reflect.ValueOf(d).Elem()
	key := fmt.Sprint(inside.FieldByName("core"), inside.FieldByName("grounds"), inside.FieldByName("log"), h.paid, h.sent)
	if m.handsets[key] == nil {
		m.handsets[key] = h
	}
	return m.handsets[key]
}

func (m *model) command(key string, raw []byte) *p.Verified {
	if m.commands[key] == nil {
		m.commands[key] = verify(m, [][]byte{raw})[0]
	}
	return m.commands[key]
}

func (m *model) send(h *handset, offer device.Offer, err error) error {
	if err == nil {
		h.sent = append(h.sent, m.command(string(offer.Command), offer.Command))
	}
	return err
}

// pay spends, and lets the payee hand in the receipt.
func (m *model) pay(h *handset, d *device.Device, amount p.Amount) error {
	paid, err := d.Pay(device.Bill{To: m.shop, Amount: amount})
	if err != nil {
		return err
	}
	h.paid += amount
	receipt, err := device.ParseReceipt(paid.Receipt)
	if err != nil {
		return err
	}
	raw := p.Command{HandIn: &receipt.Payment}.Encode(coop.Ledger)
	v := verify(m, [][]byte{raw})[0]
	h.sent = append(h.sent, m.command(fmt.Sprint(v.Head, v.Segment.First), raw)) // sealing is random
	return nil
}

type action struct {
	name           string
	cost           func(*budget) *int8
	pays, mayLower bool
	do             func(*model, *handset, *device.Device) error
}

var actions = []*action{
	{"asks for its share", asks, false, false, func(m *model, h *handset, d *device.Device) error {
		offer, err := d.Ask(0)
		return m.send(h, offer, err)
	}},
	{"asks for everything", asks, false, false, func(m *model, h *handset, d *device.Device) error {
		offer, err := d.Ask(modelLimit)
		return m.send(h, offer, err)
	}},
	{"pays all that it can", func(b *budget) *int8 { return &b.pays }, true, true, func(m *model, h *handset, d *device.Device) error {
		status, _ := d.Status()
		return m.pay(h, d, status.Remaining)
	}},
	{"surrenders", func(b *budget) *int8 { return &b.surrenders }, false, true, func(m *model, h *handset, d *device.Device) error {
		if err := d.Surrender(); err != nil {
			return err
		}
		offer, err := d.Report()
		return m.send(h, offer, err)
	}},
	{"gives back all but one", func(b *budget) *int8 { return &b.surrenders }, true, true, func(_ *model, _ *handset, d *device.Device) error {
		newest, err := p.DecodeConfirmation(d.Standing())
		if err != nil { // it has had no answer
			return nil
		}
		status, _ := d.Status()
		unconfirmed, _ := d.Payments()
		s := newest.Result.Standing
		newest.Result.Code, s.Keep = p.OK, 1
		for _, paid := range unconfirmed {
			if paid.Seq > s.Tip {
				s.Keep += paid.Amount
			}
		}
		if status.Remaining > 1 {
			_, err = d.Adopt(newest) // and its next offer gives the rest back
		}
		return err
	}},
	{"has its clock go a lifetime ahead", clockFaults, false, true, setClock(+fixture.Lifetime)},
	{"has its clock set a lifetime back", clockFaults, false, false, setClock(-fixture.Lifetime)},
}

func asks(b *budget) *int8        { return &b.asks }
func clockFaults(b *budget) *int8 { return &b.clockFaults }

func setClock(by p.Period) func(*model, *handset, *device.Device) error {
	return func(_ *model, h *handset, _ *device.Device) error {
		h.wall = h.wall.Add(by.Std())
		return nil
	}
}
