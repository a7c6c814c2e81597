package sales

import (
	"bytes"
	"slices"

	"ferrowmere.coop/tallyline/device/ordered"
	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/protocol"
)

// The table keeps every payment for as long as its receipt could pass for good, and older ones while it has
// fewer rows than its Window. It never drops a receipt that is open or refused, nor a part of a bill that is open or that the device has paid towards.

// expired reports whether every grant from before a certified time has expired. A receipt needs a grant from before its spend was confirmed.
func (t *Table) expired(at protocol.Time) bool {
	return at != notYet && t.Roster.LastExpiry(at) <= t.Heard
}

// Tidy drops some of what the table no longer needs. It does a little more work than the transaction has made, so the table stays level.
func (t *Table) Tidy() {
	t.reviewBills() // so that they remember a payment which is old enough to be dropped as soon as it is heard of
	work := 1000 + 3*t.added
	for key := range t.store.Ascend(ordered.Prefix([]byte{toLapse})) {
		if at, _ := firstNumber(key); work == 0 || !t.expired(protocol.Time(at)) {
			break
		}
		s := t.indexed(key)
		t.change(s, func() { s.Marks |= Lapsed })
		t.store.Delete(keyOf(theHandIns, s.Number))
		work--
	}
	for key := range t.store.Ascend(ordered.Prefix([]byte{toForget})) {
		at, rest := firstNumber(bytes.Clone(key))
		if work == 0 || t.rows <= t.Window || !t.expired(protocol.Time(at)) || t.inWindow() <= t.Window {
			break
		}
		if rest[0] == 0 && t.awaitsOriginal(rest) {
			break
		}
		if t.passOver(key); rest[0] == 0 {
			t.forget(t.indexed(rest))
		} else if to, ref := splitBillKey(rest[2:]); t.glance(to, ref).parts == 0 && !t.awaits(ref) { // or else it goes with them
			t.forgetBill(to, ref)
		}
		work--
	}
	for n := len(t.Gaps); n > 0 && t.rows >= t.Window && t.expired(t.Gaps[n-1].reached.At) && !t.follows(t.Gaps[n-1].reached.At) && t.inWindow() >= t.Window; n-- {
		for _, s := range slices.Collect(t.unlisted("", func(*protocol.Entry) bool { return true })) {
			if s.Answer.Fate == Paid { // the gap may have it
				t.add(s)
			}
		}
		if t.raiseFloor(t.Gaps[n-1].reached); t.Recorded < t.Log.Dropped() {
			t.Blind = t.Floor.At
		}
		t.Gaps = t.Gaps[:n-1]
	}
	if !t.Lacks() {
		t.Recorded = t.tip
	}
}

// awaitsOriginal reports whether a row is a refund of a payment that a gap may yet bring for a bill. A gap is filled from its newest line down.
func (t *Table) awaitsOriginal(row []byte) bool {
	if !t.Lacks() || !t.follows(t.Gaps[0].reached.At) {
		return false
	}
	s := t.indexed(row)
	for range t.under(spendKey(byNumber, s.Refund)...) {
		return false
	}
	return s.isRefund() && s.From == t.Account
}

// forget drops a settled row, with the other parts of its bill and their refunds, unless some of that is still needed.
func (t *Table) forget(s *Sale) {
	all, ref := []*Sale{s}, FirstRef(s.Ref)
	if t.standsIn(s) {
		return // only it says how much of that sale's bill is paid
	} else if s.isRefund() {
		for original := range t.under(spendKey(byNumber, s.Refund)...) {
			if original.To == s.From && !original.isRefund() {
				t.forget(original) // it goes with that
				return
			}
		}
	} else if s.billed() && NamesTill(ref) && !t.judge(s).Hidden {
		all = slices.Collect(t.billed(s.To, ref))
		for _, part := range all { // this look does for all that are due
			if t.expired(part.settledAt()) {
				t.passOver(part.in(toForget, uint64(part.settledAt()), 0))
			}
		}
		if open := t.openBill(s.To, ref, t.glance(s.To, ref)); open.Due+open.Excess > 0 || s.To == t.Account && t.awaits(ref) {
			return
		}
	}
	if s.billed() && slices.ContainsFunc(all, func(s *Sale) bool { return s.Device == t.Device }) {
		return // or the device could pay the same request again
	}
	for _, part := range all {
		for r := range t.under(spendKey(byOriginal, part.SpendID)...) {
			if r.From == part.To && r.isRefund() && r.Number != part.Number {
				all = append(all, r)
			}
		}
	}
	if slices.ContainsFunc(all, func(s *Sale) bool { return s.Has(Shown) && !s.Has(Lapsed) || !t.expired(s.settledAt()) }) {
		return // the last of them to be due takes the others with it
	}
	for _, s := range all {
		if t.get(s.Key) == nil { // a refund of two rows with one number is listed twice
			continue
		}
		if t.remove(s); s.Kind == protocol.MovedBySpend && s.To == t.Account && t.judge(s).Progress == Confirmed && s.Seq > t.forgotten(s.Device) {
			t.write(keyOf(theForgotten, uint64(s.Device)), (&lastForgotten{t.Epoch, s.Seq}).walk)
		}
		t.raiseFloor(s.Line)
	}
	if s.billed() && t.glance(s.To, ref).parts == 0 {
		t.forgetBill(s.To, ref)
	}
}

func (t *Table) forgetBill(to protocol.AccountID, ref string) {
	var b bill
	if key := billKey(to, ref); t.read(key, b.walk) {
		t.store.Delete(key)
		t.movePlace(forgetBillKey(b, to, ref), nil)
		t.store.Delete(forgetBillKey(b, to, ref))
		t.rows--
	}
	if to == t.Account {
		t.forgetIssued(ref)
		t.store.Delete(untoldKey(ref))
	}
}

func forgetBillKey(b bill, to protocol.AccountID, ref string) []byte {
	return append(keyOf(toForget, uint64(b.made), 1), billKey(to, ref)...)
}

func (t *Table) raiseFloor(to Line) {
	t.Floor.Stamp.Height, t.Floor.At = max(t.Floor.Stamp.Height, to.Stamp.Height), max(t.Floor.At, to.At)
}

// forgotten returns the number of a device's last payment that was paid and dropped. Without
// it, an old receipt shown again would be kept as pending, and then be reported as paid.
func (t *Table) forgotten(device protocol.DeviceID) uint64 {
	var last lastForgotten
	if t.read(keyOf(theForgotten, uint64(device)), last.walk); !t.Roster.OnPath(protocol.Stamp{Epoch: last.epoch}) {
		return 0 // another device may have the number now
	}
	return last.seq
}

type lastForgotten struct {
	epoch uint32
	seq   uint64
}

func (l *lastForgotten) walk(c *codec.Codec) {
	codec.Number(c, &l.epoch)
	codec.Number(c, &l.seq)
}
