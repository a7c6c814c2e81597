package sales

import (
	"fmt"
	"slices"

	"ferrowmere.coop/tallyline/device/ordered"
	"ferrowmere.coop/tallyline/protocol"
)

// The second release gave up on a gap that lay beyond its window, and kept no trace of that. So any bill that it left unpaid may have been paid.

// RecheckBills has the statement beyond the window read once more, if that may have a payment of an unpaid bill.
func (t *Table) RecheckBills() {
	for key := range t.store.Ascend(ordered.Prefix([]byte{unpaidBills})) {
		if _, ref := firstNumber(key); (&Issued{Ref: string(ref)}).earliestPaid() <= t.Floor.At {
			t.last += gapNumbers
			t.Gaps = append(t.Gaps, Gap{Top: t.Floor.Stamp.Height, reached: t.Floor, next: t.last, forBills: true})
			return
		}
	}
}

// missedOfBills picks the payments that their bills lack, with their refunds. Any other line may have had its event already.
// The newest lines come first, so it holds each refund until it has seen the original.
func (t *Table) missedOfBills(p Page) (missed []protocol.Line) {
	for _, line := range p.Lines {
		s := saleOf(&line, p.Stamp.Epoch)
		if s.isRefund() && s.From == t.Account {
			t.putHeld(append(heldRefundsOf(s.Refund), s.ID()...), heldLine{Line: line})
		} else if s.billed() && s.To == t.Account && s.From != t.Account && t.billLacks(&s) {
			for _, held := range t.store.Ascend(ordered.Prefix(heldRefundsOf(s.SpendID))) {
				missed = append(missed, readHeld(held).Line)
			}
			missed = append(missed, line)
		}
	}
	return missed
}

func (t *Table) billLacks(s *Sale) bool {
	b := t.lastSaid(FirstRef(s.Ref))
	return b != nil && !slices.ContainsFunc(b.Payments, func(p Transfer) bool { return p.spend() == spendName(s.SpendID) })
}

const heldRefunds = string(theMemos) + "held refund "

func heldRefundsOf(original protocol.SpendID) []byte {
	return fmt.Append(nil, heldRefunds, spendName(original), " ")
}

func (t *Table) dropHeldRefunds() {
	for key := range t.store.Ascend(ordered.Prefix([]byte(heldRefunds))) {
		t.store.Delete(key)
	}
}
