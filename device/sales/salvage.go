package sales

import (
	"bytes"
	"iter"
	"maps"
	"slices"

	"ferrowmere.coop/tallyline/device/ordered"
	"ferrowmere.coop/tallyline/internal/platform/codec"
)

// Salvage reads what it still can of a damaged store, and returns the work that puts it in an empty table.
// It takes only what cannot be fetched again. The table then counts as having lost rows, since it may have.
func Salvage(damaged ordered.Store) func(*Table) {
	found := map[byte]map[string][]byte{}
	for _, kind := range []byte{theHead, theRows, theHandIns, theRivals, theMemos, theForgotten, byBill, theIssued, theEvents, theOutbox, theStanding} {
		found[kind] = readAround(damaged, kind)
	}
	if store, ok := damaged.(ordered.Scavenger); ok {
		numbers := map[uint64]bool{} // a row keeps its number when its date changes
		for key := range found[theRows] {
			numbers[keyAt([]byte(key)).Number] = true
		}
		store.Scavenge(func(key, value []byte) {
			rows := found[key[0]]
			if _, has := rows[string(key)]; rows == nil || has || key[0] == theRows && numbers[keyAt(key).Number] {
				return
			} else if key[0] == theRows {
				s := Sale{Key: keyAt(key)}
				if codec.Decode(value, s.walk) != nil || !s.Has(Shown) { // any other may since have been joined to a receipt
					return
				}
				numbers[s.Number] = true
			}
			rows[string(key)] = value
		})
	}
	return func(t *Table) {
		if head := found[theHead][string(theHead)]; head != nil && !bytes.Contains(head, t.Owner[:]) {
			return
		}
		for key, value := range found[byBill] {
			if to, ref := splitBillKey([]byte(key)); key == string(billKey(to, ref)) {
				t.editBill(to, ref, func(b *bill) { decode(value, b.walk) })
			}
		}
		for _, key := range slices.Sorted(maps.Keys(found[theRows])) {
			s := &Sale{Key: keyAt([]byte(key))}
			if decode(found[theRows][key], s.walk); s.Has(Shown | Counted | Own) {
				if s.Marks &^= Follows; s.Has(Shown) && found[theHandIns][string(keyOf(theHandIns, s.Number))] == nil {
					s.Marks |= Bare
				}
				if max(s.Answer.Stamp.Epoch, s.Line.Stamp.Epoch) > t.Epoch { // the device's log is the older
					s.Answer, s.Marks = Answer{}, s.Marks&^(Listed|MadeGood|Lapsed)
				}
				t.add(s)
			}
			t.last = max(t.last, s.Number%ownNumbers)
		}
		t.doubtOpen()
		for _, kind := range []byte{theHandIns, theRivals, theMemos, theForgotten, theEvents, theOutbox, theStanding} {
			for _, key := range slices.Sorted(maps.Keys(found[kind])) {
				if t.store.Put([]byte(key), found[kind][key]); kind == theHandIns {
					number, _ := firstNumber([]byte(key))
					t.last = max(t.last, number)
				}
			}
		}
		var old head
		if codec.Decode(found[theHead][string(theHead)], old.walk) == nil {
			t.following = old.following
		}
		for _, key := range slices.Sorted(maps.Keys(found[theIssued])) {
			var b Issued
			decode(found[theIssued][key], b.walk)
			t.fileIssued(&b)
		}
	}
}

// readAround reads the rows of one kind from each end, as far as the first damage.
func readAround(store ordered.Store, kind byte) map[string][]byte {
	found := map[string][]byte{}
	for _, scan := range []func(ordered.Reader, []byte, []byte) iter.Seq2[[]byte, []byte]{ordered.Reader.Ascend, ordered.Reader.Descend} {
		err := store.View(func(r ordered.Reader) error {
			for key, value := range scan(r, []byte{kind}, []byte{kind + 1}) {
				found[string(key)] = bytes.Clone(value)
			}
			return nil
		})
		if err == nil {
			break
		}
	}
	return found
}
