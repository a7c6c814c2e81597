package sales

import (
	"cmp"
	"slices"

	"ferrowmere.coop/tallyline/device/ordered"
	"ferrowmere.coop/tallyline/protocol"
)

// An issued bill's state follows from what it asks, whether it was cancelled, and its payments. It never depends on the state before.

// reckon brings a bill up to date. It remembers the payments that were confirmed, since their rows leave the window.
func (t *Table) reckon(b Issued) *Issued {
	known := map[string]Transfer{}
	for _, p := range b.Payments {
		known[p.spend()] = p
	}
	parts, rows := t.income(b.Ref), map[string]*Sale{}
	var payments []Transfer
	for i, kept := range t.lessRefunds(parts) {
		p := t.transfer(kept.Sale, t.judge(kept.Sale))
		was := known[p.spend()]
		p.needless, p.spare = was.needless, was.spare
		if p.Refunded, p.early = parts[i].amount-kept.amount, was.early; was.line != (Line{}) && (was.line.At <= t.Floor.At || was.line.At <= t.lostAt && t.mayLackPartsOf(&b)) {
			p.Refunded = max(p.Refunded, was.Refunded) // its refunds may have left the window, or been lost
		}
		payments, rows[p.spend()] = append(payments, p), kept.Sale
	}
	b.Payments = slices.DeleteFunc(slices.Clone(b.Payments), func(p Transfer) bool { return p.line == Line{} || rows[p.spend()] != nil })
	for i := range b.Payments {
		p := &b.Payments[i]
		p.State, p.Why = t.stageOfOld(p.line)
	}
	b.Payments = append(b.Payments, payments...)
	b.replay(t.othersRefunds(parts), known, func(p Transfer, refund *Sale) bool {
		row := rows[p.spend()]
		return row != nil && refund.Ref != ofAPaidBill && t.madeAt(row) > t.madeAt(refund)
	})
	b.sortRefunds(known)
	b.addUp()
	return &b
}

// spend names a payment whichever row has it. A forgery must not pass for the payment whose number it has.
func (p Transfer) spend() string {
	if p.From == nil {
		return "anonymous " + p.ID
	}
	return withoutAlias(p.ID)
}

// stageOfOld judges a payment that was once confirmed, and that the table no longer lists.
func (t *Table) stageOfOld(line Line) (Stage, protocol.Code) {
	switch {
	case t.Roster.OnPath(line.Stamp):
		return IsConfirmed, protocol.OK
	case t.doubts && !t.whole():
		return IsPending, ConfirmedBeforeLoss
	}
	return IsRefused, ConfirmedBeforeLoss
}

func (t *Table) whole() bool { return t.Behind == 0 && !t.Lacks() && !t.JustLost() }

// paidBeforeLoss lists the bills with a payment that the statement has not shown again since an accepted loss. It reads them all.
func (t *Table) paidBeforeLoss() (refs []string) {
	for _, value := range t.store.Ascend(ordered.Prefix([]byte{theIssued})) {
		var b Issued
		if decode(value, b.walk); slices.ContainsFunc(b.Payments, func(p Transfer) bool { return p.line != Line{} && !t.Roster.OnPath(p.line.Stamp) }) {
			refs = append(refs, b.Ref)
		}
	}
	return refs
}

// sortRefunds records which refunds gave back money that no longer counts towards the bill: a part, while the payments known until now did
// not cover the bill, or an excess. Any other is a discount, until as much as was asked is paid back. Nothing else tells them apart afterwards.
func (b *Issued) sortRefunds(known map[string]Transfer) {
	before := Issued{Asked: b.Asked, Payments: slices.DeleteFunc(slices.Clone(b.Payments), func(p Transfer) bool { return known[p.spend()].ID == "" })}
	for i, p := range before.Payments {
		before.Payments[i].Refunded = min(p.Refunded, known[p.spend()].Refunded)
	}
	_, wasPaidBack := before.worth()
	wasCovered, excess := before.covered(), -b.Asked
	for i := range b.Payments {
		p := &b.Payments[i]
		switch {
		case wasCovered || p.Amount >= b.enough() || p.State == IsRefused:
		case wasPaidBack: // by its earlier refunds, which stand
			p.early += max(0, p.Refunded-known[p.spend()].Refunded)
		default:
			p.early = p.Refunded
		}
		if p.Amount >= b.enough() && p.Refunded == p.Amount && p.Refunded > known[p.spend()].Refunded {
			p.needless = slices.ContainsFunc(slices.Concat(before.Payments, b.Payments[:i]), b.keepsPart)
		}
		if p.good() {
			excess += p.Amount - min(p.early, p.Refunded)
		}
	}
	// Only a new refund is a reason to look, since a discount stays one when a second payment comes.
	if b.Asked > 0 && (wasCovered || b.covered()) && slices.ContainsFunc(b.Payments, func(p Transfer) bool { return p.Refunded > known[p.spend()].Refunded }) {
		b.giveBack(excess)
	}
}

// giveBack takes the largest refunds of whole payments that fit in a bill's excess to be refunds of that.
func (b *Issued) giveBack(excess protocol.Amount) {
	var refunded []*Transfer
	for i := range b.Payments {
		if p := &b.Payments[i]; p.good() && p.Refunded == p.Amount {
			p.early, excess, p.spare = p.early-p.spare, excess+p.spare, 0 // so that their order makes no difference
			refunded = append(refunded, p)
		}
	}
	slices.SortStableFunc(refunded, func(p, q *Transfer) int { return cmp.Compare(q.late(), p.late()) })
	for _, p := range refunded {
		if p.late() <= excess {
			p.spare = p.late()
			p.early, excess = p.Refunded, excess-p.spare
		}
	}
}

func (b *Issued) keepsPart(p Transfer) bool {
	return p.good() && p.Amount < b.Asked && p.Refunded < p.Amount
}

func (p Transfer) late() protocol.Amount { return max(0, p.Refunded-p.early) }

func (p Transfer) good() bool { return p.State == IsConfirmed || p.State == IsAccepted }

// othersRefunds lists the confirmed refunds of some parts that the account's other devices have made, in the ledger's order.
func (t *Table) othersRefunds(parts []part) (refunds []*Sale) {
	if len(parts) < 2 { // their order then changes nothing
		return nil
	}
	for _, p := range parts {
		refunds = append(refunds, t.refundsOf(p.SpendID, func(r *Sale) bool {
			return r.To != t.Account && r.Device != t.Device && t.judge(r).Progress == Confirmed
		})...)
	}
	slices.SortStableFunc(refunds, func(a, b *Sale) int { return cmp.Compare(a.Line.Stamp.Height, b.Line.Stamp.Height) })
	return refunds
}

// replay brings known up to what the device would have known if it had heard of each of some refunds at once, and not together with later payments.
// It may have heard of a later payment first, which cameAfter tells by the dates.
func (b *Issued) replay(refunds []*Sale, known map[string]Transfer, cameAfter func(p Transfer, refund *Sale) bool) {
	refunded := map[string]protocol.Amount{}
	for _, r := range refunds {
		refunded[spendName(r.Refund)] += r.Amount
		then, original := Issued{Asked: b.Asked}, Transfer{}
		if i := slices.IndexFunc(b.Payments, func(p Transfer) bool { return p.spend() == spendName(r.Refund) }); i >= 0 {
			original = b.Payments[i]
		}
		isNew := refunded[original.spend()] > known[original.spend()].Refunded
		for _, p := range b.Payments {
			if was, had := known[p.spend()]; had && !(isNew && p.ID != original.ID && cameAfter(p, r)) || p.confirmedBefore(r, original) {
				p.Refunded = min(p.Refunded, max(was.Refunded, refunded[p.spend()]))
				then.Payments, known[p.spend()] = append(then.Payments, p), Transfer{ID: p.ID, Refunded: was.Refunded}
			}
		}
		then.sortRefunds(known)
		for _, p := range then.Payments {
			known[p.spend()] = p
		}
		for i, p := range b.Payments {
			sorted := known[p.spend()]
			b.Payments[i].early, b.Payments[i].spare, b.Payments[i].needless = sorted.early, sorted.spare, sorted.needless
		}
	}
}

// confirmedBefore reports whether a payment came before a refund was made, which may be long before that was confirmed.
// If it came after the original, and the refund does not say, only its date can. That rests on two clocks, so it must leave no doubt.
func (p Transfer) confirmedBefore(refund *Sale, original Transfer) bool {
	return p.line != Line{} && p.line.Stamp.Height <= refund.Line.Stamp.Height &&
		(p.line.Stamp.Height <= original.line.Stamp.Height || refund.Ref == ofAPaidBill || p.line.At.Add(ShowWithin).Std().Unix() < refund.Time)
}

// covered reports whether the bill is paid, if the payments that are pending turn out to be good.
func (b *Issued) covered() bool {
	worth, _ := b.worth()
	return worth[IsConfirmed]+worth[IsAccepted]+worth[IsPending] >= b.enough()
}

// tally is the bill as a seller at a counter is shown it, with the refunds taken off.
func (b *Issued) tally() Tally {
	sum := Tally{Asked: b.Asked}
	for _, p := range b.Payments {
		if p.State == IsPending {
			sum.Pending, sum.Parts = sum.Pending+p.Amount-p.Refunded, sum.Parts+1
		} else if p.State != IsRefused {
			sum.Paid, sum.Parts = sum.Paid+p.Amount-p.Refunded, sum.Parts+1
		}
	}
	if !b.covered() {
		sum.Due = max(0, sum.Asked-sum.held())
	}
	return sum
}

func (b *Issued) enough() protocol.Amount { return max(1, b.Asked) }

func (b *Issued) beyondAsked(paid protocol.Amount) protocol.Amount {
	if b.Asked == 0 {
		return 0
	}
	return max(0, paid-b.Refunded-b.Asked)
}

// worth adds up what counts towards the bill, by stage. Once whole payments for as much as was asked are paid back, those count for nothing.
func (b *Issued) worth() (worth map[Stage]protocol.Amount, paidBack bool) {
	var late protocol.Amount
	for _, p := range b.Payments {
		if p.State != IsRefused && p.Refunded == p.Amount {
			late += p.late()
		}
	}
	worth, paidBack = map[Stage]protocol.Amount{}, late >= b.enough()
	for _, p := range b.Payments {
		if !paidBack || p.Refunded < p.Amount {
			worth[p.State] = min(worth[p.State]+p.Amount-min(p.early, p.Refunded), protocol.MaxAmount)
		}
	}
	return worth, paidBack
}

func (b *Issued) addUp() {
	sums, kept := map[Stage]protocol.Amount{}, map[Stage]protocol.Amount{}
	b.Refunded = 0
	for _, p := range b.Payments {
		sums[p.State], kept[p.State] = min(sums[p.State]+p.Amount, protocol.MaxAmount), min(kept[p.State]+p.Amount-p.Refunded, protocol.MaxAmount)
		b.Refunded += p.Refunded
	}
	b.Confirmed, b.Paid, b.Pending, b.Due = sums[IsConfirmed], sums[IsConfirmed]+sums[IsAccepted], sums[IsPending], 0
	b.Excess = b.beyondAsked(b.Paid)
	worth, paidBack := b.worth()
	goesOn := slices.ContainsFunc(b.Payments, func(p Transfer) bool { return p.needless }) && slices.ContainsFunc(b.Payments, b.keepsPart)
	switch good := worth[IsConfirmed] + worth[IsAccepted]; {
	case worth[IsConfirmed] >= b.enough():
		b.State = IsConfirmed
	case good >= b.enough():
		b.State = IsAccepted
	case paidBack && !goesOn:
		b.State = IsRefunded
	case b.cancelled:
		b.State = IsCancelled
	case good+worth[IsPending] >= b.enough():
		b.State = IsPending
	default:
		b.State, b.Due = IsOpen, max(0, b.Asked-kept[IsConfirmed]-kept[IsAccepted]-kept[IsPending])
		if sums[IsRefused] > 0 {
			b.State = IsRefused
		} else if kept[IsConfirmed]+kept[IsAccepted] > 0 {
			b.State = IsPartial
		}
	}
}
