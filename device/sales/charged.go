package sales

import (
	"fmt"
	"slices"

	"ferrowmere.coop/tallyline/device/ordered"
	"ferrowmere.coop/tallyline/protocol"
)

// The stewards can make a sale good from its payer's account. The payer's other devices have never seen that spend, so the line
// counts towards the bill in its place. From version 4 of the rules the line has the spend's reference. One without it may be for any of the payee's bills.

// charges are the rows that have made a sale good from its payer, as far back as this transaction has looked for them.
type charges struct {
	rows  []*Sale
	since protocol.Time
	known bool
}

func isCharge(s *Sale) bool {
	return s.Kind == protocol.MovedByMakingGood && s.From != protocol.Reserve
}

// heardCharges are those that were read before paying a bill. They are kept apart, since the next sync will add their rows.
func heardCharges(to protocol.AccountID) []byte {
	return fmt.Appendf([]byte{theMemos}, "charge %d ", to)
}

func (t *Table) hearCharge(line *Sale) {
	t.write(line.appendTo(append(heardCharges(line.To), line.Ref...)), line.walk)
}

// chargesSince may list some that are older. A payment waits for it, so it looks no further back than it must.
func (t *Table) chargesSince(since protocol.Time) []*Sale {
	c := &t.charges
	if !c.known || since < c.since {
		c.rows, c.since, c.known = nil, since, true
		for s := range t.rowsIn(t.store.Descend(keyOf(byNumber, 0), keyOf(byNumber, 1))) {
			if s.Line.At < since && t.judge(s).Listed {
				break
			} else if isCharge(s) {
				c.rows = append(c.rows, s)
			}
		}
	}
	return slices.Clip(c.rows)
}

// chargedFor returns the spends that have been made good from the account towards a bill, by its FirstRef, and that have no row which counts.
// unsaid is what has been made good to that payee since the bill was made, for sales of which the device knows nothing.
func (t *Table) chargedFor(to protocol.AccountID, ref string) (spends []*Sale, unsaid protocol.Amount) {
	if to == t.Account {
		return nil, 0
	}
	since := protocol.Time(BilledSince(ref) * 1000)
	var numbers []string // the ledger makes each good once to a payee
	for _, line := range slices.AppendSeq(t.chargesSince(since), rows(t.store.Ascend(ordered.Prefix(heardCharges(to))))) {
		if line.To != to || line.Line.At < since || !t.judge(line).Listed || slices.Contains(numbers, line.Ref) {
			continue
		}
		numbers = append(numbers, line.Ref)
		if s, said := t.spendOf(line); s != nil && !said {
			unsaid += s.Amount
		} else if s != nil && s.billed() && FirstRef(s.Ref) == ref {
			spends = append(spends, s)
		}
	}
	return spends, unsaid
}

// spendOf returns a charge in the form of a confirmed spend, and whether its reference is known. It returns nil if the spend itself counts.
func (t *Table) spendOf(line *Sale) (_ *Sale, said bool) {
	s := &Sale{Key: line.Key, Kind: protocol.MovedBySpend, From: line.From, Marks: Listed, Line: line.Line, Entry: protocol.Entry{To: line.To, Amount: line.Amount, Time: line.Time}}
	s.SpendID, _ = protocol.ParseSpend(line.Ref)
	s.Ref, said = line.Extension.SaleRef()
	known := slices.Collect(t.under(spendKey(byNumber, s.SpendID)...))
	if s.Device == t.Device {
		if own := t.Log.Payment(s.Seq); own != nil {
			known = append(known, own)
		}
	}
	for _, row := range known {
		if may, _ := line.Extension.Claims(&row.Entry); !may || row.To != s.To || t.judge(row).Hidden {
			continue
		} else if t.judge(row).Progress != Refused {
			return nil, true
		}
		s.Ref, s.Refund, said = row.Ref, row.Refund, true
	}
	return s, said
}
