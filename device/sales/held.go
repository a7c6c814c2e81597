package sales

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"

	"ferrowmere.coop/tallyline/device/ordered"
	"ferrowmere.coop/tallyline/protocol"
)

// What a bill's parts and refunds mean depends on their order, and a gap is filled from its newest
// line down. So while a gap may have some of a bill's lines, the later ones are held, and are then listed together.

type heldLine struct {
	Line  protocol.Line
	Epoch uint32
	Bill  string // its Ref
}

const heldLines = string(theMemos) + "held line "

func (t *Table) putHeld(key []byte, h heldLine) {
	value, _ := json.Marshal(h) // it has nothing that JSON cannot hold
	t.store.Put(key, value)
}

func readHeld(value []byte) (h heldLine) {
	if json.Unmarshal(value, &h) != nil {
		ordered.Abort(ordered.ErrCorrupt)
	}
	return h
}

// inGap returns the issued bill that a payment is for, if a gap may have others of its lines.
func (t *Table) inGap(s *Sale) *Issued {
	if !s.billed() || s.To != t.Account || !t.gapMayHave(s.Ref) {
		return nil
	}
	return t.lastSaid(FirstRef(s.Ref))
}

func (t *Table) gapMayHave(ref string) bool {
	return t.Lacks() && t.Gaps[0].reached.At >= protocol.Time(BilledSince(ref)*1000)
}

// LacksNews reports whether the newest gap may have more than old history: lines since an earlier sync, or any that a bill or an event needs.
func (t *Table) LacksNews() bool {
	return t.Lacks() && (t.Gaps[0].Since != 0 || t.follows(t.Gaps[0].reached.At))
}

// hold returns the lines of a page that can be listed now. A whole payment with no refund can, since it pays its bill in any order.
func (t *Table) hold(p Page) (now []protocol.Line) {
	if !t.Lacks() || t.billsSince == 0 {
		return p.Lines
	}
	refunded, bills := map[protocol.SpendID]bool{}, map[protocol.SpendID]*Issued{}
	for _, line := range p.Lines {
		refunded[line.Refund] = true
	}
	for _, line := range slices.Backward(p.Lines) {
		s := saleOf(&line, p.Stamp.Epoch)
		b := t.inGap(&s)
		if bills[s.SpendID] = b; b != nil && s.Amount >= b.enough() && !refunded[s.SpendID] && len(slices.Collect(t.under(spendKey(byOriginal, s.SpendID)...))) == 0 {
			b = nil
		} else if s.isRefund() && s.From == t.Account && s.Device != t.Device {
			b = bills[s.Refund]
			for original := range t.under(spendKey(byNumber, s.Refund)...) {
				b = cmp.Or(b, t.inGap(original))
			}
		}
		if b == nil || t.find(&s) != nil {
			now = append(now, line)
		} else {
			t.putHeld(fmt.Appendf(nil, "%s%016x %08x %016x", heldLines, line.Height, uint32(line.Device), line.Seq), heldLine{line, p.Stamp.Epoch, b.Ref})
		}
	}
	slices.Reverse(now)
	return now
}

// release lists the held lines that no gap comes before any longer. After an accepted loss, the statement brings them again.
func (t *Table) release() []PaidBill {
	p := Page{Stamp: protocol.Stamp{Epoch: t.Epoch}}
	for key, value := range t.store.Ascend(ordered.Prefix([]byte(heldLines))) {
		h := readHeld(value)
		if lost := !t.Roster.OnPath(protocol.Stamp{Epoch: h.Epoch}); lost || !t.gapMayHave(h.Bill) {
			if t.store.Delete(key); !lost {
				p.Lines = append(p.Lines, h.Line)
			}
		}
	}
	slices.Reverse(p.Lines)
	t.last += uint64(len(p.Lines))
	return t.list(p, t.last)
}
