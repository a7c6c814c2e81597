package sales

import "ferrowmere.coop/tallyline/protocol"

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
	if line.Kind != protocol.MovedByMakingGood || line.To != t.Account {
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

// audienceOf says who may read the line that would make a sale good. A till for staff must hear of any whose receipt it keeps.
func (t *Table) audienceOf(s *Sale) protocol.Audience {
	switch {
	case t.Roster.Committee().Rules < 3:
		return protocol.Unsaid
	case protocol.AskedBy(s.Ref) != 0 && !s.isRefund(), t.Memo([]byte(droppedUnasked)) != nil:
		return protocol.ForStaff
	}
	return protocol.NotForStaff
}

// Claim returns the receipt number, which the stewards need to make the payment good.
func (r Received) Claim() string { return protocol.ClaimName(r.SpendID, r.sale) }

func (t *Table) hasOtherTills() bool {
	view := t.LastHeard().Account
	return view == nil || len(view.Devices)+len(view.OldTills) > 1
}

// standIn returns the row that has made a sale good, or nil.
func (t *Table) standIn(s *Sale) *Sale {
	if s.Has(MadeGood) && t.judge(s).Why == wasMadeGood {
		for line := range t.under(keyOf(byNumber, 0, s.Line.Stamp.Height)...) {
			if line.Kind == protocol.MovedByMakingGood && line.To == t.Account && line.Ref == spendName(s.SpendID) {
				return line
			}
		}
	}
	return nil
}

// standsIn reports whether a row has made good a sale that the table still has.
func (t *Table) standsIn(line *Sale) bool {
	if line.Kind == protocol.MovedByMakingGood {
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
	if line == nil || s.mayBeForged() {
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
