package market

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/protocol"
)

const (
	highestMonthly = 1500
	highestShare   = 2000 // basis points
)

// A window holds the height at which an order took effect: above the first, and at most the second.
type window struct{ above, at uint64 }

func (w window) overlaps(v window) bool { return w.above < v.at && v.above < w.at }

// A decision is an order about the cooperative's money, and its answer.
type decision struct {
	protocol.Action
	window
	code protocol.Code
}

// seen returns a block no older than any that the client or the market has seen, for an order to name.
func (m *Market) seen(ctx context.Context, c *client.Client) protocol.Point {
	for floor := m.newest.Load(); ; {
		if now, err := c.Recent(ctx); err != nil || now.Height >= floor {
			return c.Roster().PointOf(now)
		}
	}
}

// decide gives an order that the ledger may refuse, sends it a second time, and records the answer.
func (m *Market) decide(ctx context.Context, action protocol.Action) {
	d, c := decision{Action: action, window: window{above: m.newest.Load()}}, m.client(nil)
	order := protocol.NewOrder(action, protocol.TimeOf(time.Now().Add(24*time.Hour)))
	order.Seen = m.seen(ctx, c)
	order.Sign(m.Roster.Ledger, m.Steward)
	f, err := c.SubmitOrder(ctx, order)
	d.code, d.at = protocol.CodeOf(err), c.Newest().Height
	_, err = c.SubmitOrder(ctx, order)
	m.expect(OrdersOnce, d.code, err, "a copy of %s", action.Kind)
	if f != nil && f.Result.Code == protocol.Repeated { // Nothing was done, so the books must show nothing.
		m.count("orders_repeated")
		return
	}
	what := "orders_" + string(action.Kind)
	if d.code != protocol.OK {
		what += "_" + string(d.code)
	}
	m.note(what, func() { m.decisions = append(m.decisions, d) })
}

// administer changes the dues, and spends them, until end.
func (m *Market) administer(ctx context.Context, end time.Time) {
	dice := m.random(0, 255)
	for turn := 0; rest(ctx, dice, time.Second, end); turn++ {
		switch turn % 4 {
		case 0:
			levy := protocol.Levy{Monthly: protocol.Amount(dice.IntN(highestMonthly)), Share: protocol.BasisPoints(dice.IntN(highestShare))}
			m.decide(ctx, protocol.Action{Kind: protocol.SetLevy, Levy: levy})
			if dice.IntN(2) == 0 && levy.Monthly > 0 {
				m.decide(ctx, protocol.Action{Kind: protocol.ChargeDues, Amount: levy.Monthly})
			}
		case 1:
			totals, err := m.client(nil).Reader(m.Steward).Overview(ctx)
			if m.expect(NoFalseRefusal, protocol.OK, err, "reading the totals"); err == nil {
				amount, to := 1+totals.Funds*protocol.Amount(dice.IntN(150))/100, protocol.AccountID(1+dice.IntN(m.Accounts))
				// A short run may never draw too much by chance, so each turn first reaches into the reserve's limit.
				m.decide(ctx, protocol.Action{Kind: protocol.PayOut, To: to, Amount: 1 + totals.Funds + totals.ReserveFree/3})
				m.decide(ctx, protocol.Action{Kind: protocol.PayOut, To: to, Amount: amount})
			}
		default:
			m.makeGood(ctx, dice)
		}
	}
}

// makeGood tries to pay for receipts that no till has seen confirmed: a few of cheats', whether or not that was
// done before, and one of anybody else's.
func (m *Market) makeGood(ctx context.Context, dice *rand.Rand) {
	claims := map[spend]*protocol.Payment{}
	m.note("rounds_of_claims", func() {
		room := map[bool]int{true: 1 + dice.IntN(4), false: 1}
		for s, r := range m.receipts {
			if cheat := r.payer.copied.Load(); r.progress != device.Confirmed && int(s.to) <= m.Accounts && room[cheat] > 0 {
				claims[s], room[cheat] = r.payment, room[cheat]-1
			}
		}
	})
	for s, sale := range claims {
		view, err := m.client(nil).Reader(m.Steward).Read(ctx, protocol.Query{Kind: protocol.QuerySpends, Account: s.to, Spends: []protocol.SpendID{s.SpendID}})
		if m.expect(NoFalseRefusal, protocol.OK, err, "looking up %+v", s); err == nil && view.Spends[0].Line == nil {
			for range 2 { // the second is a new order, which must pay nothing
				m.decide(ctx, protocol.Action{Kind: protocol.MakeGood, To: s.to, Amount: s.amount, Spend: s.SpendID, Sale: sale.Entry.ShortHash(), Proof: sale.Proof(), Displaced: view.Spends[0].Confirmed})
			}
		}
	}
}

// leave closes the account now and then, and tries to write off a little more or less than it owes.
func (m *member) leave(ctx context.Context, dice *rand.Rand) {
	if dice.IntN(8) > 0 {
		return
	}
	m.order(ctx, protocol.Action{Kind: protocol.CloseAccount}, m.Steward)
	view, err := m.client.Reader(m.recovery).Account(ctx, m.account)
	if m.expect(NoFalseRefusal, protocol.OK, err, "reading account %d", m.account); err == nil {
		m.viewed(view)
		debt := view.Advanced + max(0, -view.Balance)
		m.decide(ctx, protocol.Action{Kind: protocol.WriteOff, Account: m.account, Amount: debt * protocol.Amount(dice.IntN(130)) / 100})
	}
}

// letThrough does what docs/money.md asks for a spend that waits because a copy gave its grant back, and reports whether
// the account has one. It gives no order that the spend should not need, and none for a device that was never copied.
func (m *member) letThrough(ctx context.Context) bool {
	if !slices.ContainsFunc(m.traders, func(t *trader) bool { return t.copied.Load() }) {
		return false
	}
	view, err := m.client.Reader(m.recovery).Read(ctx, protocol.Query{Kind: protocol.QueryAccount, Account: m.account, Height: m.seen(ctx, m.client).Height})
	if m.expect(NoFalseRefusal, protocol.OK, err, "reading account %d", m.account); err != nil {
		return false
	}
	var owed protocol.Amount
	v := view.Account
	for _, d := range v.Devices {
		if d.Owed == 0 || !m.mayWait(protocol.SpendID{Device: d.Device}) {
			continue
		}
		m.count("devices_owing_at_the_close")
		if owed += d.Owed; v.Paused || v.Suspended || d.Lost || d.Cap < protocol.MaxAmount {
			m.honour(ctx, d)
		}
	}
	if owed > 0 && v.Free < owed {
		if v.Closed {
			m.order(ctx, protocol.Action{Kind: protocol.Reinstate}, m.Steward)
		}
		m.order(ctx, protocol.Action{Kind: protocol.SetLimit, Amount: v.Limit + v.Advanced + v.DuesOwed + owed}, m.Steward)
	}
	return owed > 0
}

func (m *member) honour(ctx context.Context, d protocol.DeviceView) {
	action := protocol.Action{Kind: protocol.Honour, Account: m.account, Device: d.Device, First: d.Tip + 1, Amount: d.Owed}
	order := protocol.NewOrder(action, protocol.TimeOf(time.Now().Add(24*time.Hour)))
	order.Seen = m.seen(ctx, m.client)
	order.Sign(m.Roster.Ledger, m.recovery)
	// A known copy leaves more than this honoured. If the refusal is wrong, a till is left waiting.
	if _, err := m.client.SubmitOrder(ctx, order); protocol.CodeOf(err) != protocol.NotOwed {
		m.count("orders_honour")
		m.expect(NoFalseRefusal, protocol.OK, err, "honouring device %d", d.Device)
	}
}

// endDues starts a last round of collection, and makes the blocks that it takes.
func (m *Market) endDues(ctx context.Context) {
	m.decide(ctx, protocol.Action{Kind: protocol.SetLevy})
	for range 1 + len(m.members)/100 {
		m.expect(NoFalseRefusal, protocol.OK, m.fundReserve(ctx), "funding the reserve")
	}
}
