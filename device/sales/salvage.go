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
	for _, kind := range []byte{theSpares, theHead, theRows, theHandIns, theRivals, theMemos, theForgotten, byBill, theIssued, theEvents, theOutbox} {
		found[kind] = readAround(damaged, kind)
	}
	numbers := map[uint64]bool{} // a row keeps its number when its date changes
	for key := range found[theRows] {
		numbers[keyAt([]byte(key)).Number] = true
	}
	offer := func(key, value []byte) {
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
	}
	offerSpares(found[theSpares], offer) // first, since what is scavenged may be out of date
	var unread error
	if store, ok := damaged.(ordered.Scavenger); ok {
		unread = store.Scavenge(offer)
		offerSpares(found[theSpares], offer)
	}
	return func(t *Table) {
		if unread != nil { // a later try may save more
			ordered.Abort(unread)
		}
		if head := found[theHead][string(theHead)]; head != nil && !bytes.Contains(head, t.Owner[:]) {
			return
		}
		readHead, readBill, readEvent := (*head).walk, (*Issued).walk, (*Event).walk
		if isVersion2(found[theHead][string(theHead)]) {
			readHead, readBill, readEvent = (*head).readVersion2, (*Issued).readVersion2, (*Event).readVersion2
		}
		for _, events := range []map[string][]byte{found[theEvents], found[theOutbox]} {
			for key, value := range events {
				var e Event
				if codec.Decode(value, func(c *codec.Codec) { readEvent(&e, c) }) == nil {
					events[key] = codec.Append(nil, e.walk)
				} else {
					delete(events, key)
				}
			}
		}
		for key, value := range found[byBill] {
			if to, ref := splitBillKey([]byte(key)); key == string(billKey(to, ref)) {
				t.editBill(to, ref, func(b *bill) { decode(value, b.walk) })
			}
		}
		for _, key := range slices.Sorted(maps.Keys(found[theHandIns])) {
			number, _ := firstNumber([]byte(key))
			t.store.Put([]byte(key), found[theHandIns][key])
			t.last = max(t.last, number)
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
		for _, kind := range []byte{theRivals, theMemos, theForgotten, theEvents, theOutbox} {
			for _, key := range slices.Sorted(maps.Keys(found[kind])) {
				t.store.Put([]byte(key), found[kind][key])
			}
		}
		var old head
		if codec.Decode(found[theHead][string(theHead)], func(c *codec.Codec) { readHead(&old, c) }) == nil {
			t.gone = old.gone
		}
		for _, key := range slices.Sorted(maps.Keys(found[theIssued])) {
			var b Issued
			if codec.Decode(found[theIssued][key], func(c *codec.Codec) { readBill(&b, c) }) == nil && t.lastSaid(b.Ref) == nil { // a row that was scavenged may be older than its copy
				t.fileIssued(&b)
			}
			t.doubts = true // the old table may not have heard of a loss
		}
	}
}

// offerSpares offers the row and the hand-in of which each is a copy.
func offerSpares(spares map[string][]byte, offer func(key, value []byte)) {
	for _, value := range spares {
		var p spare
		if codec.Decode(value, p.walk) != nil {
			continue
		}
		if offer(p.in(theRows), codec.Append(nil, p.Sale.walk)); len(p.handIn.packed) > 0 {
			offer(keyOf(theHandIns, p.Number), codec.Append(nil, p.handIn.walk))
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
