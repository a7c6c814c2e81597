package sales

import (
	"cmp"

	"ferrowmere.coop/tallyline/device/ordered"
	"ferrowmere.coop/tallyline/internal/platform/codec"
)

// AdoptRemains fills an empty table from the rows that are left of one of the second release, which had no second copy.
// It takes only what cannot be fetched again, and makes the indexes anew.
func (t *Table) AdoptRemains(remains ordered.Reader) {
	var old head
	if codec.Decode(remains.Get([]byte{theHead}), old.readVersion2) == nil && old.owner != t.Owner {
		return
	}
	t.gone, t.EventsSince, t.Posts = old.gone, cmp.Or(t.EventsSince, old.EventsSince), t.Posts || old.Posts
	of := func(kind byte) (from, to []byte) { return ordered.Prefix([]byte{kind}) }
	for key, value := range remains.Ascend(of(byBill)) {
		if to, ref := splitBillKey(key); string(key) == string(billKey(to, ref)) {
			t.editBill(to, ref, func(b *bill) { decode(value, b.walk) })
		}
	}
	for _, kind := range []byte{theHandIns, theRivals, theMemos, theForgotten} {
		for key, value := range remains.Ascend(of(kind)) {
			if t.store.Put(key, value); kind == theHandIns {
				number, _ := firstNumber(key)
				t.last = max(t.last, number)
			}
		}
	}
	numbers := map[uint64]bool{} // a row keeps its number when its date changes, and may have been found under both dates
	for s := range rows(remains.Ascend(of(theRows))) {
		if t.last = max(t.last, s.Number%ownNumbers); !s.Has(Shown|Counted|Own) || numbers[s.Number] {
			continue
		}
		if s.Marks &^= Follows; s.Has(Shown) && remains.Get(keyOf(theHandIns, s.Number)) == nil {
			s.Marks |= Bare
		}
		if max(s.Answer.Stamp.Epoch, s.Line.Stamp.Epoch) > t.Epoch { // the device's log is the older
			s.Answer, s.Marks = Answer{}, s.Marks&^(Listed|MadeGood|Lapsed)
		}
		numbers[s.Number] = true
		t.add(s)
	}
	t.doubtOpen()
	t.rewriteEvents(remains)
	for _, value := range remains.Ascend(of(theIssued)) {
		var b Issued
		decode(value, b.readVersion2)
		t.fileIssued(&b)
		t.doubts = true // the old table may not have heard of a loss
	}
}
