package sales

import (
	"slices"

	"ferrowmere.coop/tallyline/device/ordered"
	"ferrowmere.coop/tallyline/protocol"
)

// From version 3 of the rules, the statement of a till for staff lacks the payments that answer no request, since they may be wages.

// hidesUnasked reports whether that holds for the statement that came with a view of the account.
func (t *Table) hidesUnasked(h Heard) bool {
	return h.Account != nil && h.Account.SalesOnly && t.Roster.CommitteeOf(h.Epoch).Rules >= 3
}

func (t *Table) isUnasked(s *Sale) bool {
	return s.Kind == protocol.MovedBySpend && s.To == t.Account && NamedIn(&s.Entry) == 0
}

// droppedUnasked names the memo that every such till has, and no other device.
const droppedUnasked = "dropped unasked"

// dropUnasked removes, once, those that the till had fetched before. It keeps any whose receipt it was shown.
func (t *Table) dropUnasked() {
	done := append([]byte{theMemos}, droppedUnasked...)
	if t.store.Get(done) != nil {
		return
	}
	for s := range t.all() {
		if !t.isUnasked(s) || s.Has(Shown|Counted) {
			continue
		}
		for _, refund := range slices.Collect(t.under(spendKey(byOriginal, s.SpendID)...)) {
			if refund.From == t.Account && !refund.Has(Shown) {
				t.remove(refund)
			}
		}
		t.remove(s)
	}
	t.dropUnaskedEvents()
	t.store.Put(done, []byte{1})
}

// dropUnaskedEvents leaves those of the rows that were kept, and the outbox, which goes to the shop's own server.
func (t *Table) dropUnaskedEvents() {
	dropped := map[string]bool{}
	for key, value := range t.store.Ascend(ordered.Prefix([]byte{theEvents})) {
		var e Event
		if decode(value, e.walk); e.Payment == nil || e.Payment.Kind != protocol.MovedBySpend {
			continue
		}
		p := e.Payment
		id, _ := protocol.ParseSpend(withoutAlias(p.ID))
		unasked := p.To == t.Account && p.RefundOf == "" && protocol.AskedBy(p.Ref) == 0
		if dropped[p.RefundOf] || unasked && len(slices.Collect(t.under(spendKey(byNumber, id)...))) == 0 {
			dropped[spendName(id)] = true
			t.store.Delete(key)
		}
	}
}

// mayBeOldAndHidden reports whether a receipt is such that a whole statement could have shown it to be no new payment.
func (t *Table) mayBeOldAndHidden(s *Sale) bool {
	if !t.isUnasked(s) {
		return false
	}
	h := t.LastHeard()
	if !t.hidesUnasked(h) || s.GrantedAt > h.Account.Time {
		return false
	}
	age, canRefund := protocol.Period(t.Now)-protocol.Period(s.Time*1000), func(d protocol.DeviceView) bool { return !d.ReceiveOnly }
	// One that belongs to another till is doubted anyway, as perhaps taken there, and is then the seller's to judge if it is new.
	return max(age, -age) > ShowWithin || s.Receipt.Found&OtherTill == 0 && slices.ContainsFunc(h.Account.Devices, canRefund)
}
