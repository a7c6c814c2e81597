package market

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/protocol"
)

const highestLimit = 20_000

// Terms are what the orders so far have made of an account. An order's height
// is not known exactly, since the answer may be to a later copy, so terms are
// certain only from that answer until the next order is sent.
type terms struct {
	from, until               uint64 // heights, both included
	limit                     protocol.Amount
	paused, suspended, closed bool
	caps                      map[protocol.DeviceID]protocol.Amount
	lost                      map[protocol.DeviceID]bool
}

// forbid reports whether the terms allow a device no refill and no renewal.
func (t *terms) forbid(d protocol.DeviceID) bool { return t.paused || t.suspended || t.lost[d] }

func (t *terms) capOf(d protocol.DeviceID) protocol.Amount {
	if amount, capped := t.caps[d]; capped {
		return amount
	}
	return protocol.MaxAmount
}

// after returns the terms that an action leaves.
func (t terms) after(a protocol.Action) *terms {
	t.caps, t.lost = maps.Clone(t.caps), maps.Clone(t.lost)
	switch a.Kind {
	case protocol.Pause, protocol.Resume:
		t.paused = a.Kind == protocol.Pause
	case protocol.Suspend, protocol.Reinstate:
		t.suspended = a.Kind == protocol.Suspend
		t.closed = t.closed && t.suspended
	case protocol.CloseAccount:
		t.closed, t.suspended, t.limit = true, true, 0
	case protocol.SetLimit:
		t.limit = a.Amount
	case protocol.CapDevice:
		t.caps[a.Device] = a.Amount
	case protocol.ReportLost:
		t.lost[a.Device] = true
	}
	return &t
}

// A member gives an account's orders, and has the steward give its own, one at a time.
type member struct {
	*Market
	index    int
	account  protocol.AccountID
	recovery ed25519.PrivateKey
	dice     *rand.Rand
	client   *client.Client
	traders  []*trader
	terms    []*terms
	given    []*protocol.Order
	turns    []window // its opening, and each closing and reopening
}

func (m *Market) newMember(index int) *member {
	b := &member{Market: m, index: index, recovery: newKey(), dice: m.random(index, 0), client: m.client(nil)}
	b.terms = []*terms{{
		until: math.MaxUint64, limit: protocol.Amount(b.dice.IntN(highestLimit)),
		caps: map[protocol.DeviceID]protocol.Amount{}, lost: map[protocol.DeviceID]bool{},
	}}
	b.turns = []window{{above: m.newest.Load()}}
	for slot := range devicesEach {
		b.traders = append(b.traders, b.newTrader(slot))
	}
	return b
}

func (m *member) opening() protocol.Opening {
	o := protocol.Opening{Name: m.name(), Limit: m.terms[0].limit, Recovery: protocol.PublicKeyOf(m.recovery)}
	for _, t := range m.traders {
		o.Devices = append(o.Devices, protocol.Enrolment{Key: protocol.PublicKeyOf(t.key)})
	}
	return o
}

func (m *member) enrolled(account protocol.AccountID, first protocol.DeviceID) (err error) {
	m.account, m.turns[0].at = account, m.newest.Load()
	for slot, t := range m.traders {
		t.id = first + protocol.DeviceID(slot)
		if t.device, err = device.Create(t.storage, t.config(), device.Identity{Key: t.key, Account: account, Device: t.id}); err != nil {
			return err
		}
	}
	return nil
}

// termsOver returns the terms, if the same ones are certain at both heights.
func (m *member) termsOver(from, until uint64) *terms {
	for _, t := range m.terms {
		if t.from <= from && until <= t.until {
			return t
		}
	}
	return nil
}

func (m *member) govern(ctx context.Context, end time.Time, all *sync.WaitGroup) {
	for luck := m.random(m.index, 254); rest(ctx, m.dice, 4*time.Second, end); m.leave(ctx, luck) {
		now, other := m.terms[len(m.terms)-1], m.traders[1+m.dice.IntN(devicesEach-1)]
		amount := protocol.Amount(m.dice.IntN(highestLimit))
		switch n := m.dice.IntN(12); {
		case n < 6 && now.paused:
			m.order(ctx, protocol.Action{Kind: protocol.Resume}, m.recovery)
		case n < 6 && now.suspended:
			m.order(ctx, protocol.Action{Kind: protocol.Reinstate}, m.Steward)
		case n < 2:
			m.order(ctx, protocol.Action{Kind: protocol.Pause}, m.traders[0].key)
		case n < 3:
			m.order(ctx, protocol.Action{Kind: protocol.Suspend}, m.Steward)
		case n < 6:
			m.order(ctx, protocol.Action{Kind: protocol.SetLimit, Amount: amount}, m.Steward)
		case n < 7:
			m.order(ctx, protocol.Action{Kind: protocol.CapDevice, Device: other.id, Amount: amount / 10}, m.recovery)
		case n < 8 && !other.reported.Swap(true):
			m.order(ctx, protocol.Action{Kind: protocol.ReportLost, Device: other.id}, m.recovery)
			m.addDevice(ctx, end, all)
		case n < 10:
			m.overreach(ctx)
		case len(m.given) > 0:
			_, err := m.client.SubmitOrder(ctx, m.given[m.dice.IntN(len(m.given))])
			m.count("orders_replayed")
			m.expect(OrdersOnce, protocol.OK, err, "an old order of account %d", m.account)
		}
		view, err := m.client.Reader(m.recovery).Account(ctx, m.account)
		if m.expect(NoFalseRefusal, protocol.OK, err, "reading account %d", m.account); err == nil {
			m.viewed(view)
		}
	}
}

func (m *member) order(ctx context.Context, action protocol.Action, key ed25519.PrivateKey) {
	action.Account = m.account
	order := protocol.NewOrder(action, protocol.TimeOf(time.Now().Add(24*time.Hour)))
	order.Seen = m.seen(ctx, m.client)
	order.Sign(m.Roster.Ledger, key)
	old := m.terms[len(m.terms)-1]
	next := old.after(action)
	old.until = m.newest.Load()
	f, err := m.client.SubmitOrder(ctx, order)
	if m.expect(NoFalseRefusal, protocol.OK, err, "%s of account %d", action.Kind, m.account); err == nil {
		next.from, next.until = f.Outcome.Height, math.MaxUint64
		m.terms, m.given = append(m.terms, next), append(m.given, order)
		if m.count("orders_" + string(action.Kind)); next.closed != old.closed {
			m.turns = append(m.turns, window{old.until, next.from})
		}
	}
}

// overreach gives an order with a key that may not give it.
func (m *member) overreach(ctx context.Context) {
	neighbour, phone := m.members[(m.index+1)%len(m.members)], m.traders[0]
	tries := []struct {
		kind protocol.ActionKind
		key  ed25519.PrivateKey
	}{
		{protocol.Resume, phone.key}, {protocol.SetLimit, phone.key}, {protocol.SetLimit, m.recovery},
		{protocol.Reinstate, m.recovery}, {protocol.Pause, neighbour.recovery},
	}
	try := tries[m.dice.IntN(len(tries))]
	_, err := m.client.Order(ctx, protocol.Action{Kind: try.kind, Account: m.account}, try.key)
	m.count("orders_refused")
	m.expect(KeysLimited, protocol.NotAllowed, err, "%s of account %d with the wrong key", try.kind, m.account)
}

func (m *member) addDevice(ctx context.Context, end time.Time, all *sync.WaitGroup) {
	t := m.newTrader(len(m.traders))
	var err error
	if t.device, err = device.Create(t.storage, t.config(), device.Identity{Key: t.key}); err == nil {
		err = m.client.Enrol(ctx, t.device, m.account, client.NewDevice{}, m.recovery)
	}
	if m.expect(NoFalseRefusal, protocol.OK, err, "adding a device to account %d", m.account); err == nil {
		t.id = t.device.Identity().Device
		m.traders = append(m.traders, t)
		m.count("devices_added")
		all.Go(func() { t.trade(ctx, end) })
	}
}

func (m *member) name() string { return fmt.Sprint("member ", m.index) }
