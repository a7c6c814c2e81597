package story

import (
	"slices"
	"time"
)

// accountSeen is what the committee says of an account.
type accountSeen struct {
	balance, advanced, free int64
	statement               []line
	devices                 []deviceSeen
}

type deviceSeen struct {
	tip                int
	escrow, givenBack  int64
	held, lost, barred bool
	main               bool
	want               int64
}

type line struct {
	spend
	kind   string
	from   int
	height uint64
}

// inUse counts an account's devices that are not lost.
func (a *account) inUse() (n int) {
	for _, d := range a.devices {
		if !d.seen.lost {
			n++
		}
	}
	return n
}

// balance adds up an account's statement to a height.
func (a *account) balance(height uint64) (sum int64) {
	for _, l := range a.statement {
		if l.height <= height && l.to == a.number {
			sum += l.amount
		}
		if l.height <= height && l.from == a.number {
			sum -= l.amount
		}
	}
	return sum
}

// audit holds all that the committee says against what happened, after a step.
func (m *model) audit(views []accountSeen, now time.Duration) {
	before := map[*enrolment]int64{}
	for i, a := range m.accounts {
		for _, d := range a.devices {
			before[d] = d.paid
		}
		m.readStatement(a, views[i].statement, now)
	}
	var sum, lent, lentBefore int64
	for i, a := range m.accounts {
		sum, lent, lentBefore = sum+views[i].balance, lent+views[i].advanced, lentBefore+a.advanced
		m.auditAccount(a, views[i], now)
		for j, d := range a.devices {
			m.auditDevice(d, views[i].devices[j], d.paid-before[d], now)
		}
	}
	m.demand(sum == 0, "conservation", "the balances add up to %d", sum)
	m.demand(lent <= max(lentBefore, m.accounts[0].limit), "within_limit", "the reserve has lent %d", lent)
}

// readStatement learns the fate of the account's own spends from its new lines.
func (m *model) readStatement(a *account, lines []line, now time.Duration) {
	known := len(a.statement)
	if len(lines) < known || !slices.Equal(lines[:known], a.statement) {
		m.demand(false, "never_reversed", "the statement of account %d has changed", a.number)
		return
	}
	a.statement = lines
	for _, l := range lines[known:] {
		if l.kind != "spend" || l.from != a.number {
			continue
		}
		e := m.spends[l.spend]
		if m.demand(e != nil && e.by.account == a && e.fate == unconfirmed, "exactly_once", "%s was not saved, or is confirmed twice", l.spend); e == nil {
			return
		}
		for _, earlier := range e.by.log[:e.seq-1] {
			m.demand(earlier.fate != unconfirmed || e.by.forked, "no_gaps", "%s is confirmed before %s", e, earlier)
		}
		if e.fate, e.confirmedAt, e.by.paid = paid, now, e.by.paid+e.amount; e.to >= len(m.accounts) {
			e.fate = bounced
			m.demand(!e.calledGood, "good_is_paid", "%s was called good, and bounced", e)
		}
	}
}

func (m *model) auditAccount(a *account, seen accountSeen, now time.Duration) {
	balance := seen.advanced
	for _, e := range m.spends {
		if e.fate == paid && e.to == a.number {
			balance += e.amount
		}
		if e.fate == paid && e.by.account == a {
			balance -= e.amount
		}
	}
	m.demand(a.number == 0 || seen.balance == balance, "conservation", "account %d has %d, and should have %d", a.number, seen.balance, balance)
	m.demand(seen.balance == a.balance(^uint64(0)), "conservation", "the statement of account %d does not add up to its balance", a.number)

	exposure, abandoned := -seen.balance, int64(0)
	for i, d := range a.devices {
		if exposure += seen.devices[i].escrow; now >= d.renewed+2*lifetime {
			abandoned += max(d.seen.escrow, seen.devices[i].escrow) // a hand-in may have drawn on it since
		}
	}
	// A lowered limit takes nothing back, so an account may be beyond it but go no further.
	m.demand(a.number == 0 || exposure <= max(a.limit, a.exposure), "within_limit", "account %d could go %d into debt, and its limit is %d", a.number, exposure, a.limit)
	m.demand(seen.advanced <= max(a.advanced, abandoned), "no_early_reclaim", "account %d was advanced a grant that may still be claimed", a.number)
	a.exposure, a.advanced, a.free = exposure, seen.advanced, seen.free
}

func (m *model) auditDevice(d *enrolment, seen deviceSeen, paid int64, now time.Duration) {
	m.demand(!seen.barred || d.forked, "never_framed", "device %d is barred, and never forked", d.number)
	m.demand(!seen.lost || d.mayBeLost, "never_framed", "device %d is lost, and nobody said so", d.number)
	m.demand(!seen.held || now >= d.renewed+lifetime, "no_early_reclaim", "the live grant of device %d is held", d.number)
	m.demand(!d.seen.lost && !d.seen.barred || seen.escrow <= max(0, d.seen.escrow-paid), "lost_stops", "device %d is lost or barred, and was refilled", d.number)
	m.demand(!d.seen.lost && !d.seen.barred || paid <= d.seen.escrow+d.seen.givenBack, "true_reads", "device %d has drawn %d, more than its view showed", d.number, paid)
	if !d.forked {
		m.demand(d.releasing || seen.escrow >= d.seen.escrow-paid, "no_early_reclaim", "device %d has lost escrow that it did not give back", d.number)
	}
	m.demand(!seen.lost || d.copies > 0 || seen.givenBack == 0, "lost_stops", "device %d is lost, and its key can still draw what it gave back", d.number)
	d.lapsed = max(0, d.lapsed+d.seen.escrow-paid-seen.escrow)
	if d.seen, d.audited = seen, now; len(d.bounds) == 1 && seen.escrow <= d.cap && (d.copies == 0 || seen.escrow+d.lapsed <= d.cap) {
		d.bounds = append(d.bounds, bound{now, d.cap})
	}
}
