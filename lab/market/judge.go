package market

import (
	"cmp"
	"context"
	"slices"
	"time"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/lab/check"
	"ferrowmere.coop/tallyline/protocol"
)

// A Verdict says how often each thing happened, and which promises were broken.
type Verdict struct {
	Counts map[string]int `json:"counts"`
	Broken []string       `json:"broken_promises"`
}

// Judge closes the market, and holds its record against the nodes that never
// lied. Call it once the trading and all faults have ended.
func (m *Market) Judge(ctx context.Context, honest []protocol.Node) (*Verdict, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	began := time.Now()
	m.close(ctx)
	m.counts["closing_ms"] = int(time.Since(began).Milliseconds())
	m.endDues(ctx)
	final, err := m.hearAll(ctx, honest)
	if err != nil {
		return nil, err
	}
	h, barred := m.replay(final.postings), map[protocol.DeviceID]bool{}
	for i, view := range final.accounts {
		m.viewed(view)
		m.members[i].judgeViews(h)
		m.members[i].judgeDues(h, view)
		m.members[i].judgeDevices(view, barred)
	}
	m.judgeSpends(h)
	m.judgeReceipts(h, barred)
	m.judgeRequests()
	m.judgePages(h)
	m.judgeDecisions(h, barred)
	m.judgeClaims(h)

	v := &Verdict{Counts: m.counts, Broken: []string{}}
	for _, breach := range m.List() {
		v.Broken = append(v.Broken, breach.String())
	}
	return v, nil
}

func (m *Market) judgeSpends(h history) {
	for s, payer := range m.saved {
		if !h.confirmed[s] && payer.fate != drowns && payer.fate != cheats {
			m.Broke(check.EventuallyConfirmed, "%+v is not in the history", s)
		}
	}
	for s := range m.shownPaid {
		if !h.paid(s) {
			m.Broke(check.ConfirmedIsPaid, "its payer shows %+v as confirmed, which its payee never got", s)
		}
	}
}

func (m *Market) judgeReceipts(h history, barred map[protocol.DeviceID]bool) {
	for s, r := range m.receipts {
		m.count("receipts_" + r.progress.String())
		switch paid, bounced := h.paid(s), h.confirmed[s] && !h.paid(s); {
		case r.progress == device.Confirmed && !paid:
			m.Broke(check.ConfirmedIsPaid, "device %d shows %+v as confirmed, which is not in its statement", r.till.id, s)
		case r.good && bounced:
			m.Broke(ReceiptsJudged, "device %d called %+v good, and it bounced", r.till.id, s)
		case r.progress == device.Refused && bounced:
			m.count("receipts_bounced")
		case r.progress == device.Refused && (paid || r.payer.fate != cheats):
			m.Broke(check.ReceiptsSettle, "device %d has %+v as %v, which is false", r.till.id, s, r.progress)
		case r.elsewhere == device.Confirmed && !paid, r.elsewhere == device.Refused && (paid || !barred[s.Device]):
			m.Broke(check.ReceiptsSettle, "another till than device %d has %+v as %v, which is false", r.till.id, s, r.elsewhere)
		case r.progress == device.Refused && !barred[s.Device]:
			m.Broke(CheatsBarred, "device %d was cheated of %+v, and the payer is not barred", r.till.id, s)
		case r.progress == device.Confirmed && r.payer.fate == drowns:
			m.count("receipts_confirmed_from_the_drowned")
		case r.progress != device.Saved || r.till.fate == drowns:
		default:
			m.Broke(check.ReceiptsSettle, "device %d still waits for %+v (in the history: %v)", r.till.id, s, paid)
		}
	}
}

func (m *Market) judgeRequests() {
	for _, r := range m.requests {
		t := r.member.termsOver(r.above, r.at)
		if t == nil {
			continue
		}
		if t.forbid(r.id) {
			m.count("requests_forbidden")
		}
		earned := map[protocol.Code]bool{protocol.Paused: t.paused, protocol.Suspended: t.suspended, protocol.Lost: t.lost[r.id], protocol.Barred: r.fate == cheats}
		if deserved, judged := earned[r.verdict]; r.won && t.forbid(r.id) || judged && !deserved {
			m.Broke(OrdersHold, "at height %d, device %d got %q (won: %v) under %+v", r.at, r.id, r.verdict, r.won, *t)
		}
	}
}

func (m *Market) judgePages(h history) {
	for _, p := range m.pages {
		all := h.statement(p.account, p.height)
		want := slices.Clone(all[max(len(all)-pageLines, 0):])
		if slices.Reverse(want); !slices.Equal(p.lines, want) {
			m.Broke(TrueReads, "at height %d, the statement of account %d ended %+v, not %+v", p.height, p.account, p.lines, want)
		}
	}
}

func (m *member) judgeDevices(final *protocol.AccountView, barred map[protocol.DeviceID]bool) {
	if len(final.Devices) != len(m.traders) {
		m.Broke(OrdersOnce, "account %d has %d devices, not %d", m.account, len(final.Devices), len(m.traders))
		return
	}
	for slot, d := range final.Devices {
		if barred[d.Device] = d.Barred != protocol.OK; barred[d.Device] {
			m.count("devices_barred")
			if m.traders[slot].fate != cheats {
				m.Broke(check.NeverFramed, "device %d is barred as %s", d.Device, d.Barred)
			}
		} else if m.traders[slot].turnedDown.Load() {
			m.Broke(check.NeverFramed, "a till turned device %d down as barred, which it is not", d.Device)
		}
	}
}

// judgeViews holds every reading of the account against the history and the orders.
func (m *member) judgeViews(h history) {
	views := m.views[m.account]
	slices.SortFunc(views, func(a, b *protocol.AccountView) int { return cmp.Compare(a.Height, b.Height) })
	for i, v := range views {
		balance, advanced := h.sums(m.account, v.Height)
		var escrow protocol.Amount
		for _, d := range v.Devices {
			escrow += d.Escrow
		}
		if v.Balance != balance || v.Advanced != advanced || v.Escrow != escrow || v.Free != balance+v.Limit-escrow {
			m.Broke(TrueReads, "a balance of %d, with %d advanced, was read as %+v", balance, advanced, *v)
		}
		if escrow > balance+v.Limit || v.Limit != max(v.SetLimit, escrow-balance) {
			m.Broke(check.WithinLimit, "a balance of %d does not fit %+v", balance, *v)
		}
		if t := m.termsOver(v.Height, v.Height); t != nil && !t.show(v) {
			m.Broke(OrdersOnce, "orders left %+v, which was read as %+v", *t, *v)
		}
		if i > 0 {
			m.judgeChange(views[i-1], v)
		}
	}
}

func (t *terms) show(v *protocol.AccountView) bool {
	return v.SetLimit == t.limit && v.Paused == t.paused && v.Suspended == t.suspended && v.Closed == t.closed &&
		!slices.ContainsFunc(v.Devices, func(d protocol.DeviceView) bool { return d.Cap != t.capOf(d.Device) || d.Lost != t.lost[d.Device] })
}

// judgeChange looks for anything that grew between two readings, and should not have.
func (m *member) judgeChange(old, v *protocol.AccountView) {
	t := m.termsOver(old.Height, v.Height)
	if t != nil && (v.Limit > old.Limit || (t.paused || t.suspended) && v.Advanced > old.Advanced) {
		m.Broke(OrdersHold, "under %+v, %+v became %+v", *t, *old, *v)
	}
	draining := v.Limit > v.SetLimit
	if draining {
		m.count("balances_read_above_a_lowered_limit")
	}
	for slot, was := range old.Devices[:min(len(old.Devices), len(v.Devices), len(m.traders))] {
		d, trader := v.Devices[slot], m.traders[slot]
		if t != nil && d.Escrow > was.Escrow && (t.forbid(d.Device) || d.Escrow > d.Cap || draining) {
			m.Broke(OrdersHold, "under %+v, %+v became %+v", *t, was, d)
		}
		if t != nil && draining && was.Escrow > 0 && d.Expires > was.Expires && !m.dated(was, d, old.Time) {
			m.Broke(OrdersHold, "under %+v, %+v was renewed as %+v", *t, was, d)
		}
		usedUp := d.Escrow == 0 && d.Expires == 0
		if trader.fate == drowns && old.Height > trader.silent && (d.Expires != was.Expires && !usedUp && !m.dated(was, d, old.Time) || d.Escrow > was.Escrow) {
			m.Broke(check.ReceiptsSettle, "with nothing but hand-ins, %+v became %+v", was, d)
		}
	}
}

// dated reports whether a grant that was read at some time has only had its lifetime start at the next block with a later time.
// No reading of any account can then be from between the two, and the expiry has moved just as far as the start.
func (m *Market) dated(was, is protocol.DeviceView, read protocol.Time) bool {
	if was.Used != read || is.Used <= read || is.Expires-was.Expires != is.Used-was.Used {
		return false
	}
	for _, views := range m.views {
		if slices.ContainsFunc(views, func(v *protocol.AccountView) bool { return read < v.Time && v.Time < is.Used }) {
			return false
		}
	}
	return true
}
