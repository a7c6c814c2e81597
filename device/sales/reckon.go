package sales

import (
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
	parts, present := t.income(b.Ref), map[string]bool{}
	var payments []Transfer
	for i, kept := range t.lessRefunds(parts) {
		p := t.transfer(kept.Sale, t.judge(kept.Sale))
		was := known[p.spend()]
		if p.Refunded, p.early = parts[i].amount-kept.amount, was.early; was.line != (Line{}) && was.line.At <= t.Floor.At {
			p.Refunded = max(p.Refunded, was.Refunded) // its refunds may have left the window
		}
		payments, present[p.spend()] = append(payments, p), true
	}
	b.Payments = slices.DeleteFunc(slices.Clone(b.Payments), func(p Transfer) bool { return p.line == Line{} || present[p.spend()] })
	for i := range b.Payments {
		p := &b.Payments[i]
		p.State, p.Why = t.stageOfOld(p.line)
	}
	b.Payments = append(b.Payments, payments...)
	b.noteEarlyRefunds(known)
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

// noteEarlyRefunds records the refunds of parts that were made while the payments known until now did not cover the bill.
// Such a refund gives back a part, and any other is a discount. Nothing else tells the two apart afterwards.
func (b *Issued) noteEarlyRefunds(known map[string]Transfer) {
	before := Issued{Asked: b.Asked, Payments: slices.DeleteFunc(slices.Clone(b.Payments), func(p Transfer) bool { return known[p.spend()].ID == "" })}
	if worth, paidBack := before.worth(); worth[IsConfirmed]+worth[IsAccepted]+worth[IsPending] < b.enough() {
		for i, p := range b.Payments {
			if p.Amount < b.enough() && p.State != IsRefused && !(paidBack && p.Refunded == p.Amount) {
				b.Payments[i].early = p.Refunded
			}
		}
	}
}

func (b *Issued) enough() protocol.Amount { return max(1, b.Asked) }

func (b *Issued) beyondAsked(paid protocol.Amount) protocol.Amount {
	if b.Asked == 0 {
		return 0
	}
	return max(0, paid-b.Refunded-b.Asked)
}

// worth adds up what counts towards the bill, by stage. Once as much as was asked is paid back, a payment that is wholly refunded counts for nothing.
func (b *Issued) worth() (worth map[Stage]protocol.Amount, paidBack bool) {
	var late protocol.Amount
	for _, p := range b.Payments {
		if p.State != IsRefused {
			late += max(0, p.Refunded-p.early)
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
	switch good := worth[IsConfirmed] + worth[IsAccepted]; {
	case worth[IsConfirmed] >= b.enough():
		b.State = IsConfirmed
	case good >= b.enough():
		b.State = IsAccepted
	case paidBack:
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
