package sales

import (
	"cmp"
	"strings"

	"ferrowmere.coop/tallyline/protocol"
)

// A Purpose says what a line of the statement was for, in the words of those who made it.
type Purpose struct {
	Bill string // the seller's own id for the bill that it pays, or refunds a payment of
	Note string
}

// PurposeIn returns what a line says by itself. The line must be as Spelt gives it.
func PurposeIn(line *protocol.Line) (p Purpose) {
	switch {
	case line.Device == 0:
		p.Note = line.Ref
	case line.Refund != protocol.SpendID{} && (line.Ref == protocol.OfASale || strings.HasPrefix(line.Ref, protocol.OfAPaidBill)):
	case !NamesTill(line.Ref):
		p.Note, _ = SplitTill(line.Ref)
	}
	return p
}

// PurposeOf adds what the device knows of the line's bill. It reads a row or two, however many payments the bill has.
func (t *Table) PurposeOf(line *protocol.Line) Purpose {
	p, payee, ref := PurposeIn(line), line.To, line.Ref
	if line.Kind != protocol.MovedBySpend {
		sale := t.saleBehind(line)
		if sale == nil {
			return p
		}
		payee, ref = t.Account, sale.Ref
	} else if line.Refund != (protocol.SpendID{}) {
		if payee, ref = line.From, ""; payee == t.Account {
			ref = string(t.store.Get(refundedKey(line.Refund, line.To)))
		}
		for s := range t.under(spendKey(byNumber, line.Refund)...) {
			if s, _ = t.paid(s); s.Kind == protocol.MovedBySpend && s.Has(Listed) && s.From == line.To && s.To == line.From {
				ref = s.Ref
			}
		}
	}
	if !NamesTill(ref) {
		return p
	}
	if ref = FirstRef(ref); payee == t.Account {
		if b := t.lastSaid(ref); b != nil {
			if line.Kind != protocol.MovedBySpend && b.ID != b.Ref && b.Note != "" { // with the bill named, it needs no sale's number
				p.Note = ""
			}
			if p.Note = cmp.Or(p.Note, b.Note); b.ID != b.Ref {
				p.Bill = b.ID
			}
			return p
		}
	}
	p.Note = cmp.Or(p.Note, t.noteOf(payee, ref))
	return p
}

// saleBehind returns the sale that a line makes good or recoups, if the device keeps its receipt, or else nil.
func (t *Table) saleBehind(line *protocol.Line) *Sale {
	if line.Kind != protocol.MovedByMakingGood && line.Kind != protocol.MovedByRecouping {
		return nil
	}
	for row := range t.under(keyOf(byNumber, 0, line.Height)...) {
		if row.Kind == line.Kind && row.Ref == line.Ref && row.From == line.From && row.To == line.To {
			if sale := t.claimedBy(row); sale != row {
				return sale
			}
		}
	}
	return nil
}
