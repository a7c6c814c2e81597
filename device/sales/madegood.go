package sales

import (
	"iter"
	"slices"

	"ferrowmere.coop/tallyline/protocol"
)

// The stewards can pay for a sale whose spend the ledger has not paid. That line of the statement is the sale's money.
// The history and the takings have the line, as the balance does. Everything else has the sale, by way of paid and claimedBy.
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
func (r Received) Claim() string { return protocol.ClaimName(r.SpendID, r.sale, r.proof) }

// proved adds the payer's signature to the Claim of an unpaid receipt. From version 4, most orders need that.
func (t *Table) proved(r Received, s *Sale) Received {
	if r.Progress != Confirmed && t.Roster.Committee().Rules >= 4 {
		_, own := unpackHandIns(t.handIn(s.Key).packed)
		if command, err := protocol.DecodeCommand(t.Roster.Ledger, own); err == nil && command.HandIn != nil {
			r.proof = command.HandIn.Proof()
		}
	}
	return r
}

func (t *Table) hasOtherTills() bool {
	view := t.LastHeard().Account
	return view == nil || len(view.Devices)+len(view.OldTills) > 1
}

// standIn returns the row that has made a sale good, with only the amount that was kept, or nil.
func (t *Table) standIn(s *Sale) *Sale {
	if !s.Has(MadeGood) || t.judge(s).Why != wasMadeGood {
		return nil
	}
	line := t.lineFor(s)
	if line != nil {
		line.Amount = t.keptOf(line)
	}
	return line
}

// lineFor returns the row for which a sale is marked MadeGood, or nil.
func (t *Table) lineFor(s *Sale) *Sale {
	for line := range t.under(keyOf(byNumber, 0, s.Line.Stamp.Height)...) {
		if line.Kind == protocol.MovedByMakingGood && line.To == t.Account && line.Ref == spendName(s.SpendID) {
			return line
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

// paid returns a sale as money: one that was made good is confirmed, for as much as the stewards paid. Bills and refunds see
// no other form of it. rest is what its receipt may yet bring. A receipt that may be forged could have the number of another sale, so it is left as it is.
func (t *Table) paid(s *Sale) (_ *Sale, rest protocol.Amount) {
	line := t.standIn(s)
	if line == nil || line.Amount <= 0 || s.mayBeForged() {
		return s, 0
	} else if t.judge(s).Open {
		rest = max(0, s.Amount-line.Amount)
	}
	money := *s
	money.Marks, money.Amount = s.Marks&^MadeGood|Listed, line.Amount
	return &money, rest
}

// claimedBy returns the sale that a line makes good or recoups, unless that may well be another till's, or else the line itself.
func (t *Table) claimedBy(line *Sale) *Sale {
	if line.Kind == protocol.MovedByMakingGood && line.To == t.Account || line.Kind == protocol.MovedByRecouping && line.From == t.Account {
		id, _ := protocol.ParseSpend(line.Ref)
		for s := range t.under(spendKey(byNumber, id)...) {
			if line.Kind == protocol.MovedByMakingGood && t.judge(s).Listed && s.Line.Stamp.Height < line.Line.Stamp.Height {
				continue // it was paid already, so the line is for a rival under its number
			}
			may, named := line.Extension.Claims(&s.Entry)
			mine := named || !t.hasOtherTills() || t.judge(s).Progress != Refused || t.standIn(s) != nil
			if may && mine && s.Has(Shown) && s.Receipt.Found&unproven == 0 && !s.mayBeForged() {
				return s
			}
		}
	}
	return line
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
