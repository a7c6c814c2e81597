package trade

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// This file is what members do with their wallets, and what the wallets do by themselves.

func (w *world) spell(ctx context.Context, m *member) {
	if !w.online(m, w.today, w.now) {
		return
	}
	m.toEnrol = slices.DeleteFunc(m.toEnrol, func(e enrolment) bool {
		if e.day <= w.today {
			w.open(ctx, m, w.enrol(m, e))
		}
		return e.day <= w.today
	})
	start := int(w.draw("start", m.n, w.today) * 60)
	for i := range m.phones {
		if rank := (start + i) % len(m.phones); w.opens(m, rank, w.today) {
			w.open(ctx, m, m.phones[rank])
		}
	}
	m.lastSpell = w.today
}

func (w *world) enrol(m *member, e enrolment) *phone {
	id := device.Identity{Key: fixture.Key(fmt.Sprint(m.n, len(m.ever))), Account: m.account}
	add := protocol.Action{Kind: protocol.AddDevice, Account: m.account, Key: protocol.PublicKeyOf(id.Key)}
	if e.replaces != nil {
		add.Replaces = []protocol.DeviceID{e.replaces.Identity().Device}
	}
	id.Device = w.committee.Order(add).Device
	config := device.Config{Roster: w.committee.Founding, Now: w.clock, Light: true}
	p := &phone{Device: fixture.Must(device.Create(new(device.Memory), config, id)), n: len(m.ever)}
	w.check(p.SetOnline(m.profile == town && !w.Unasked))
	m.ever, m.phones = append(m.ever, p), slices.Insert(m.phones, min(e.rank, len(m.phones)), p)
	if m.main == e.replaces {
		m.main = p
	}
	return p
}

// open is a wallet that is opened with signal.
func (w *world) open(ctx context.Context, m *member, p *phone) {
	if p == m.phones[0] && p != m.main && w.names(m, w.today) {
		m.main = p
		w.committee.Order(protocol.Action{Kind: protocol.SetMain, Account: m.account, Device: p.Identity().Device})
	}
	r, err := w.client.Exchange(ctx, p.Device, client.Plan{})
	w.check(err)
	p.traded = r.Settled.Waiting > 0
	w.Syncs++
	if r.Account != nil {
		w.checkAccount(m, r.Account)
	}
}

func (w *world) trade(ctx context.Context, t payment) {
	payer, payee := w.everyone[t.payer], w.everyone[t.payee]
	p, till := w.inHand(payer, w.today), w.inHand(payee, w.today)
	if p == nil {
		w.NoDevice++
		return
	}
	online, affordable := w.online(payer, w.today, w.now), t.amount <= payer.spendable
	if online {
		w.open(ctx, payer, p)
	}
	parts := w.findCredit(ctx, payer, p, t.amount, online)
	paid := true
	for _, part := range parts {
		paid = w.pay(part, payer, payee, till) && paid
	}
	w.count(payer.profile, t.amount, affordable, paid)
	for _, part := range parts {
		if online {
			w.open(ctx, payer, part.from)
		}
	}
	if paid && till != nil && w.online(payee, w.today, w.now) {
		w.open(ctx, payee, till)
	}
}

// A part is what one device pays of a payment.
type part struct {
	from   *phone
	amount protocol.Amount
}

// findCredit does what the wallet does, or tells the member to, when a payment does not fit.
func (w *world) findCredit(ctx context.Context, m *member, p *phone, amount protocol.Amount, online bool) []part {
	fetch := func(amount protocol.Amount) {
		if online && p.remaining() < amount {
			_, err := w.client.Fetch(ctx, p.Device, amount)
			w.check(err)
		}
	}
	others := slices.DeleteFunc(slices.Clone(m.phones), func(other *phone) bool { return other == p })
	if fetch(amount); p.remaining() >= amount || len(others) == 0 || w.draw("at hand", m.n, w.today) >= w.Switch {
		return []part{{p, amount}}
	}
	for _, other := range others {
		if online {
			w.open(ctx, m, other) // so that it gives back
		}
	}
	fetch(amount)
	other := slices.MaxFunc(others, func(a, b *phone) int { return cmp.Compare(a.remaining(), b.remaining()) })
	if p.remaining() < amount {
		fetch(amount - other.remaining()) // for its part
	}
	switch here, there := p.remaining(), other.remaining(); {
	case here >= amount || here+there < amount:
		return []part{{p, amount}}
	case there >= amount:
		return []part{{other, amount}}
	default:
		return []part{{p, here}, {other, amount - here}}
	}
}

func (w *world) pay(part part, payer, payee *member, till *phone) bool {
	had := part.from.remaining()
	paid, err := part.from.Pay(device.Bill{To: payee.account, Amount: part.amount})
	if part.from.traded = true; err != nil {
		if part.amount <= had {
			w.broke("a device with %s left refused %s: %v", had, part.amount, err)
		}
		return false
	}
	payer.spendable -= part.amount
	payee.spendable += part.amount
	w.checkAccount(payer, w.committee.Account(payer.account))
	if till != nil {
		_, err := till.Receive(paid.Receipt)
		w.check(err)
		till.traded = true
	}
	return true
}

func (p *phone) remaining() protocol.Amount { return fixture.Must(p.Status()).Remaining }
