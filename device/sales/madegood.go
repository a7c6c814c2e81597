package sales

import (
	"iter"
	"slices"

	"ferrowmere.coop/tallyline/protocol"
)

// The stewards can pay for a sale whose spend the ledger has not paid. That line of the statement counts
// in the takings, in the sale's place. It names no bill, so the sale still stands for it there.
//
// From version 3 of the rules, the line names the very sale if the stewards gave its receipt number. Any other line has only
// the sale's number, which a cheat can have used at each of an account's tills. So where there are several,
// the sale is Contested, and stands as it did, until the ledger has its receipt and has not barred the payer.

// wasMadeGood is the reason of such a sale.
const wasMadeGood = protocol.Code(protocol.MovedByMakingGood)

// noteMadeGood marks the sales that a line of the table makes good, if any.
func (t *Table) noteMadeGood(line *Sale) {
	if line.Kind != protocol.MovedByMakingGood || line.To != t.Account || t.keptOf(line) <= 0 {
		return
	}
	id, _ := protocol.ParseSpend(line.Ref)
	for s := range t.under(spendKey(byNumber, id)...) {
		if may, named := line.Extension.Claims(&s.Entry); may && !t.judge(s).Listed {
			t.change(s, func() {
				if !named && t.hasOtherTills() && t.standIn(s) == nil { // a line that is fetched again changes nothing
					s.Marks |= Contested
				}
				s.Marks, s.Line = s.Marks&^Listed|MadeGood, line.Line
			})
			t.settleMadeGood(s)
		}
	}
}

// transfersFrom yields the rows that are no spends, from a height on.
func (t *Table) transfersFrom(height uint64) iter.Seq[*Sale] {
	return t.rowsIn(t.store.Ascend(keyOf(byNumber, 0, height), keyOf(byNumber, 1)))
}

// keptOf returns the amount of a line that makes a sale good, less what has been recouped.
func (t *Table) keptOf(line *Sale) protocol.Amount {
	for back := range t.transfersFrom(line.Line.Stamp.Height) {
		if back.Kind == protocol.MovedByRecouping && back.From == t.Account && back.Ref == line.Ref && t.judge(back).Listed {
			return line.Amount - back.Amount
		}
	}
	return line.Amount
}

// noteRecouped opens again the sales whose money a new line takes back. The ledger does that
// when it confirms a spend under their number, which may be another sale's.
func (t *Table) noteRecouped(back *Sale) {
	if back.Kind != protocol.MovedByRecouping || back.From != t.Account {
		return
	}
	id, _ := protocol.ParseSpend(back.Ref)
	for s := range t.under(spendKey(byNumber, id)...) {
		line := t.standIn(s)
		if line == nil || line.Amount >= s.Amount {
			continue
		}
		if t.noteBill(s); line.Amount <= 0 {
			t.undoMadeGood(s)
		}
		t.change(s, func() {
			if s.Marks &^= Noticed; s.Answer.Fate == wasMadeGood {
				s.Answer = Answer{}
			}
			if s.Has(Shown) && s.Answer.Fate == protocol.OK && !(t.isUnasked(s) && t.hidesUnasked(t.LastHeard())) { // or else its own line may be withheld
				s.Receipt.Found, s.Answer.Waits = s.Receipt.Found|Recouped, protocol.Forked
			}
		})
	}
}

// undoMadeGood has no line stand in for a sale any more. Its bill must not remember it as confirmed.
func (t *Table) undoMadeGood(s *Sale) {
	if b := t.lastSaid(t.noteBill(s)); b != nil {
		for i, p := range b.Payments {
			if p.line == s.Line && p.spend() == spendName(s.SpendID) {
				b.Payments[i].line = Line{}
			}
		}
		t.fileIssued(b)
	}
	t.change(s, func() { s.Marks, s.Line = s.Marks&^(MadeGood|Contested), Line{} })
}

// audienceOf says who may read the line that would make a sale good. A till for staff must hear of any whose receipt it keeps.
func (t *Table) audienceOf(s *Sale) protocol.Audience {
	switch {
	case t.Roster.Committee().Rules < 3:
		return protocol.Unsaid
	case protocol.AskedBy(s.Ref) != 0 && !s.isRefund():
		return protocol.ForStaff
	}
	return t.ownAudience()
}

// ownAudience says whether this device is a till for staff. One that has not read its account cannot say.
func (t *Table) ownAudience() protocol.Audience {
	if t.audience == 0 { // it is wanted for each receipt, and the account is slow to decode
		view := t.LastHeard().Account
		if view == nil {
			return protocol.Unsaid
		}
		t.audience = protocol.NotForStaff
		if view.SalesOnly || slices.ContainsFunc(view.Devices, func(d protocol.DeviceView) bool { return d.Device == t.Device && d.ReceiveOnly }) {
			t.audience = protocol.ForStaff
		}
	}
	return t.audience
}

// Claim returns the receipt number, which the stewards need to make the payment good.
func (r Received) Claim() string { return protocol.ClaimName(r.SpendID, r.sale) }

func (t *Table) hasOtherTills() bool {
	view := t.LastHeard().Account
	return view == nil || len(view.Devices)+len(view.OldTills) > 1
}

// standIn returns the row that has made a sale good, with only the amount that was kept, or nil.
func (t *Table) standIn(s *Sale) *Sale {
	if s.Has(MadeGood) && t.judge(s).Why == wasMadeGood {
		for line := range t.under(keyOf(byNumber, 0, s.Line.Stamp.Height)...) {
			if line.Kind == protocol.MovedByMakingGood && line.To == t.Account && line.Ref == spendName(s.SpendID) {
				line.Amount = t.keptOf(line)
				return line
			}
		}
	}
	return nil
}

// standsIn reports whether a row has made good, or recouped part of, a sale that the table still has.
func (t *Table) standsIn(line *Sale) bool {
	if line.Kind == protocol.MovedByMakingGood || line.Kind == protocol.MovedByRecouping {
		id, _ := protocol.ParseSpend(line.Ref)
		for s := range t.under(spendKey(byNumber, id)...) {
			if s.Has(MadeGood) {
				return true
			}
		}
	}
	return false
}

// forItsBill returns a sale as its bill counts it: confirmed, for as much as was made good. A receipt that may be
// forged could have the number of another sale, so it is left as it is.
func (t *Table) forItsBill(s *Sale) *Sale {
	line := t.standIn(s)
	if line == nil || line.Amount <= 0 || s.mayBeForged() {
		return s
	}
	paid := *s
	paid.Marks, paid.Amount = s.Marks&^MadeGood|Listed, min(s.Amount, line.Amount)
	return &paid
}

// settleMadeGood takes in that a sale has been made good, and reports whether that was in full. Nothing is then amiss for the seller.
// The receipt is still handed in if the cooperative has paid, since it gets its money back when the spend is confirmed.
func (t *Table) settleMadeGood(s *Sale) bool {
	line := t.standIn(s)
	if line == nil || line.Amount < s.Amount {
		return false
	}
	t.change(s, func() {
		if t.judge(s).Open && !s.mayBeForged() && line.From != protocol.Reserve {
			s.Answer = Answer{Fate: wasMadeGood, Stamp: line.Line.Stamp, At: line.Line.At}
		}
		s.Answer.Waits, s.Marks = protocol.OK, s.Marks|Noticed
	})
	return true
}

// settleUncontested is settleMadeGood for a receipt that still waits, once all has been tried.
func (t *Table) settleUncontested(s *Sale, q *Question) bool {
	if q.HandedIn && !q.Barred && !q.Displaced() {
		t.change(s, func() { s.Marks &^= Contested })
	}
	return t.settleMadeGood(s)
}

// mayBeForged reports whether neither the till nor the ledger has found the receipt to be its device's own.
func (s *Sale) mayBeForged() bool {
	return s.Receipt.Found&unproven != 0 && s.Answer.Fate != Paid || s.Answer.Fate == Forged || s.Answer.Fate == protocol.UnknownDevice
}
