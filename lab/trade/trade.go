// Package trade measures how often a payment that the account could afford is refused. It plays a
// community's payments through the real devices, client and ledger, on virtual time, and checks the promises.
package trade

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/clienttest"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// Options are what may be varied.
// Switch, Stay, NoReserve and Unasked are off by default. Their flags in cmd/tallyline-lab/trade.go say why, and what each is worth.
type Options struct {
	Seed        int
	CushionDays float64 // see career.limit
	Switch      float64 // the share of days on which a member's other devices are at hand
	Stay        bool    // members go on opening their wallets after their last trade
	NoReserve   bool
	Unasked     bool // members in town do not tell their wallets that they nearly always have signal
}

type member struct {
	career
	*region
	n         int
	account   protocol.AccountID
	lastSpell int

	phones  []*phone // the favourite, the second, and the spares
	ever    []*phone
	main    *phone
	toEnrol []enrolment

	// spendable is what a ledger that is always in reach would allow: the limit, and all
	// that was paid to the member, less all that it paid.
	spendable protocol.Amount
}

type enrolment struct {
	day, rank int
	replaces  *phone
}

type phone struct {
	*device.Device
	n      int
	lost   bool
	traded bool // since it was last open with signal
}

// A world is one ledger, and some circles of members who trade only with each other.
type world struct {
	Options
	luck
	Report
	committee *ledgertest.Committee
	client    *client.Client
	everyone  []*member // in the trace
	members   []*member
	payments  []payment
	now       time.Duration
	today     int
}

// Replay plays a trace. Members who are not linked by payments cannot affect each other, since the
// reserve is either empty or never runs out, so they are played on separate ledgers, side by side.
func Replay(ctx context.Context, t *Trace, o Options) (*Report, error) {
	group, ctx := errgroup.WithContext(ctx)
	worlds := divide(t, o)
	for _, w := range worlds {
		group.Go(func() error { return w.play(ctx, t.days()) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	report := &Report{BrokenPromises: []string{}}
	for _, w := range worlds {
		report.add(&w.Report)
	}
	return report.finish(), nil
}

func divide(t *Trace, o Options) []*world {
	everyone, worlds := make([]*member, len(t.members)), make([]*world, runtime.GOMAXPROCS(0))
	for i := range worlds {
		worlds[i] = &world{Options: o, luck: luck(o.Seed), everyone: everyone, now: -2 * warmUp * day}
	}
	circles, worldOf := t.circles(), map[int]*world{}
	for n, home := range luck(o.Seed).assignRegions(t) {
		if worldOf[circles[n]] == nil {
			worldOf[circles[n]] = slices.MinFunc(worlds, func(a, b *world) int { return len(a.members) - len(b.members) })
		}
		everyone[n] = &member{career: t.members[n], region: home, n: n, lastSpell: t.members[n].first - warmUp - 1}
		w := worldOf[circles[n]]
		w.members = append(w.members, everyone[n])
	}
	for _, p := range t.payments {
		w := worldOf[circles[p.payer]]
		w.payments = append(w.payments, p)
	}
	return worlds
}

func (w *world) clock() time.Time { return fixture.Founded.Std().Add(w.now + 2*warmUp*day) }

func (w *world) found() {
	w.committee = ledgertest.Found(ledgertest.Options{Nodes: 1, Now: w.clock, Unchecked: true})
	w.client = client.New(w.committee.Founding, clienttest.Nodes{Committee: w.committee}, client.Options{})
	if !w.NoReserve {
		w.committee.Order(protocol.Action{Kind: protocol.SetLimit, Account: protocol.Reserve, Amount: protocol.MaxAmount})
	}
	for _, m := range w.members {
		m.spendable = m.limit(w.CushionDays)
		m.account, _ = w.committee.Open(m.spendable)
		for rank := range w.within(span{1, mostDevices}, "devices", m.n) {
			m.toEnrol = append(m.toEnrol, enrolment{day: m.first - warmUp + rank, rank: rank})
		}
		w.limits += m.spendable
	}
}

// An event is a payment, or a member's spell of signal.
type event struct {
	payment
	spell *member
}

func (w *world) play(ctx context.Context, days int) error {
	w.found()
	for w.today = -warmUp; w.today < days && ctx.Err() == nil; w.today++ {
		for _, e := range w.plan() {
			if w.now = e.at; e.spell != nil {
				w.spell(ctx, e.spell)
			} else {
				w.trade(ctx, e.payment)
			}
		}
	}
	w.audit(ctx)
	return ctx.Err()
}

// plan draws a day's events.
func (w *world) plan() (events []event) {
	for _, m := range w.members {
		if w.today < m.first-warmUp || w.today > m.last+coolDown && !w.Stay {
			continue
		}
		if w.misplace(m); w.signalOn(m, w.today) {
			events = append(events, event{payment{at: w.spellAt(m, w.today)}, m})
		}
	}
	for ; len(w.payments) > 0 && int(w.payments[0].at/day) == w.today; w.payments = w.payments[1:] {
		events = append(events, event{payment: w.payments[0]})
	}
	slices.SortStableFunc(events, func(a, b event) int { return cmp.Compare(a.at, b.at) })
	return events
}

// misplace has a member lose devices, and change its favourite.
func (w *world) misplace(m *member) {
	for rank, p := range slices.Backward(m.phones) {
		if w.draw("lose", m.n, p.n, w.today) < lostPerYear/365 {
			p.lost, m.phones = true, slices.Delete(m.phones, rank, rank+1)
			m.toEnrol = append(m.toEnrol, enrolment{w.today + w.within(replaceDays, "replace", m.n, p.n), rank, p})
		}
	}
	if count := len(m.phones); count > 1 && w.draw("favourite", m.n, w.today) < 1./favouriteDays {
		next := w.within(span{1, count - 1}, "which", m.n, w.today)
		m.phones[0], m.phones[next] = m.phones[next], m.phones[0]
	}
}
