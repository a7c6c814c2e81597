package market

import (
	"fmt"
	"slices"

	"ferrowmere.coop/tallyline/protocol"
)

// This file judges dues, pay-outs, write-offs and making good, from the stewards' decisions and the history.

// A bounds holds a figure that depends on just where in their windows some orders took effect.
type bounds struct{ least, most int64 }

func (b bounds) hold(figure protocol.Amount) bool {
	return b.least <= int64(figure) && int64(figure) <= b.most
}

func (m *Market) decided(kind protocol.ActionKind) []decision {
	return slices.DeleteFunc(slices.Clone(m.decisions), func(d decision) bool { return d.Kind != kind || d.code != protocol.OK })
}

// monthlyDue adds up the months that were charged while the account was open, by a height.
func (m *member) monthlyDue(charges []decision, v *protocol.AccountView) (due bounds) {
	for _, charge := range charges {
		if charge.above >= v.Height {
			continue
		}
		open, sure := false, charge.at <= v.Height
		for _, turn := range m.turns {
			if turn.overlaps(charge.window) {
				open, sure = true, false
				break
			} else if turn.at <= charge.above {
				open = !open
			}
		}
		if open {
			due.most += int64(charge.Amount)
		}
		if open && sure {
			due.least += int64(charge.Amount)
		}
	}
	if v.Time.Std().Month() != m.began.UTC().Month() { // a real month has begun
		due.most += highestMonthly
	}
	return due
}

// shareDue adds up the share of the account's sales, each at the rate of its time.
func (m *member) shareDue(levies []decision, lines []protocol.Line, h history) (due bounds) {
	for _, line := range lines {
		if line.Kind != protocol.MovedBySpend || line.From == m.account || line.Refund.Seq != 0 || h.bounced[spendIn(line).SpendID] {
			continue
		}
		var rate bounds
		for _, levy := range levies {
			if share := int64(levy.Levy.Share); levy.at < line.Height {
				rate = bounds{share, share}
			} else if levy.above < line.Height {
				rate = bounds{min(rate.least, share), max(rate.most, share)}
			}
		}
		due = bounds{due.least + rate.least*int64(line.Amount), due.most + rate.most*int64(line.Amount)}
	}
	return bounds{due.least / 10_000, due.most / 10_000}
}

// judgeDues holds what every reading says is owed against what had fallen due, less what had been paid.
func (m *member) judgeDues(h history, final *protocol.AccountView) {
	levies, writeOffs := m.decided(protocol.SetLevy), m.decided(protocol.WriteOff)
	for _, v := range m.views[m.account] {
		lines, paid := h.statement(m.account, v.Height), map[protocol.Movement]protocol.Amount{}
		for _, line := range lines {
			paid[line.Kind] += line.Amount
		}
		monthly, share := m.monthlyDue(m.decided(protocol.ChargeDues), v), m.shareDue(levies, lines, h)
		due := bounds{monthly.least + share.least, monthly.most + share.most}
		if slices.ContainsFunc(writeOffs, func(d decision) bool { return d.Account == m.account && d.above < v.Height }) {
			due.least = 0 // it has cancelled what was owed then
		}
		paidMonthly, paidShare := paid[protocol.MovedByDues], paid[protocol.MovedBySalesDues]
		if int64(paidMonthly) > monthly.most || int64(paidShare) > share.most || v.DuesOwed < 0 || !due.hold(paidMonthly+paidShare+v.DuesOwed) {
			m.Broke(RightDues, "at height %d, account %d had paid %d of %v monthly and %d of %v on sales, and owed %d",
				v.Height, m.account, paidMonthly, monthly, paidShare, share, v.DuesOwed)
		}
		if v.DuesOwed > v.Free {
			m.count("balances_read_in_arrears")
		}
	}
	// Repayments and waiting spends come before dues.
	spokenFor := final.Advanced > final.Held || slices.ContainsFunc(final.Devices, func(d protocol.DeviceView) bool { return d.Owed > 0 })
	if final.DuesOwed > 0 && final.Free > 0 && !spokenFor {
		m.Broke(RightDues, "after the last round, account %d still owes %d, with %d free", m.account, final.DuesOwed, final.Free)
	}
}

// over returns the least and the most that a figure was, at any point of a window. step takes in one line,
// and returns the figure after it.
func over(lines []protocol.Line, w window, step func(protocol.Line) protocol.Amount) (b bounds) {
	for _, line := range lines {
		if figure := int64(step(line)); line.Height <= w.above {
			b = bounds{figure, figure}
		} else if line.Height <= w.at {
			b = bounds{min(b.least, figure), max(b.most, figure)}
		}
	}
	return b
}

// funds is the cooperative's balance, leaving its loans out.
func (h history) funds(w window) bounds {
	var funds protocol.Amount
	return over(h.lines[protocol.Reserve], w, func(line protocol.Line) protocol.Amount {
		if !isLoan(line) {
			funds += changeTo(protocol.Reserve, line)
		}
		return funds
	})
}

// debt is an account's advance less its balance.
func (h history) debt(account protocol.AccountID, w window) bounds {
	var balance, advanced protocol.Amount
	return over(h.lines[account], w, func(line protocol.Line) protocol.Amount {
		if balance += changeTo(account, line); isLoan(line) {
			advanced += changeTo(account, line)
		}
		return max(0, advanced-balance)
	})
}

// A transfer is a line that an order of the stewards should have made.
type transfer struct {
	kind   protocol.Movement
	to     protocol.AccountID
	amount protocol.Amount
	ref    string
}

func (d decision) transfer() transfer {
	switch d.Kind {
	case protocol.WriteOff:
		return transfer{protocol.MovedByWriteOff, d.Account, d.Amount, ""}
	case protocol.MakeGood:
		return transfer{protocol.MovedByMakingGood, d.To, d.Amount, fmt.Sprint(d.Spend.Device, ":", d.Spend.Seq)}
	}
	return transfer{protocol.MovedByPayOut, d.To, d.Amount, d.Ref}
}

// judgeDecisions checks each answer, and that the cooperative paid just what was ordered.
func (m *Market) judgeDecisions(h history, barred map[protocol.DeviceID]bool) {
	unseen := map[transfer]int{}
	for _, d := range m.decisions {
		if d.Kind == protocol.ChargeDues {
			d.Amount = 0 // Members pay that, as judgeDues checks, and the cooperative pays nothing.
		}
		amount, funds, debt := int64(d.Amount), h.funds(d.window), h.debt(d.Account, d.window)
		deserved := map[protocol.Code]bool{
			protocol.OK:               amount <= funds.most && (d.Kind != protocol.WriteOff || amount <= debt.most) && (d.Kind != protocol.MakeGood || barred[d.Spend.Device] || m.mayWait(d.Spend)),
			protocol.NoFunds:          amount > funds.least,
			protocol.NotOwed:          d.Kind == protocol.WriteOff && amount > debt.least || d.Kind == protocol.MakeGood,
			protocol.AlreadyConfirmed: d.Kind == protocol.MakeGood && !d.Displaced,
		}
		if !deserved[d.code] {
			m.Broke(RightPayOuts, "with funds of %v and a debt of %v, the order to %s got %q", funds, debt, d.Describe(), d.code)
		}
		if d.code == protocol.OK && d.Amount > 0 {
			unseen[d.transfer()]++
		}
	}
	for _, line := range h.lines[protocol.Reserve] {
		if line.From == protocol.Reserve && !isLoan(line) {
			unseen[transfer{line.Kind, line.To, line.Amount, line.Ref}]--
		}
	}
	for t, count := range unseen {
		if count != 0 {
			m.Broke(RightPayOuts, "%+v was ordered %d times more than it is in the history", t, count)
		}
	}
	if all := h.funds(window{0, ^uint64(0)}); all.least < 0 {
		m.Broke(RightPayOuts, "the cooperative paid out %d more than it had", -all.least)
	}
}

// mayWait reports whether a spend is from a device that was copied.
func (m *Market) mayWait(id protocol.SpendID) bool {
	return slices.ContainsFunc(m.tills, func(t *trader) bool { return t.id == id.Device && t.copied.Load() })
}

// judgeClaims checks that a payee who was made good has kept one payment for the spend, and no more.
func (m *Market) judgeClaims(h history) {
	for _, d := range m.decided(protocol.MakeGood) {
		var paid, kept protocol.Amount
		for _, line := range h.lines[d.To] {
			if line.Kind == protocol.MovedBySpend && line.To == d.To && spendIn(line).SpendID == d.Spend && new(line.Entry()).ShortHash() == d.Sale {
				paid += line.Amount
			} else if line.Device == 0 && line.Ref == d.transfer().ref {
				kept += changeTo(d.To, line)
			}
		}
		if paid+kept != max(paid, d.Amount) {
			m.Broke(MadeGoodOnce, "for %v, of %d, account %d was paid %d, and kept %d more from the cooperative", d.Spend, d.Amount, d.To, paid, kept)
		}
	}
}
