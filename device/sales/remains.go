package sales

import (
	"bytes"
	"cmp"
	"slices"

	"ferrowmere.coop/tallyline/device/ordered"
	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/protocol"
)

// AdoptRemains fills an empty table from the rows that are left of a damaged one. It makes the indexes anew, and a sync fetches the statement again.
func (t *Table) AdoptRemains(remains ordered.Reader) {
	if t.adopt(remains, (*head).walk, (*Issued).walk, (*Event).walk) {
		t.copyRows(remains, theAccount, theOverdue, theWitness)
	}
}

// AdoptOldRemains is AdoptRemains for a table of the second release.
func (t *Table) AdoptOldRemains(remains ordered.Reader) {
	t.adopt(remains, (*head).readVersion2, (*Issued).readVersion2, (*Event).readVersion2)
	t.noteOldIDs()
}

func ofKind(kind byte) (from, to []byte) { return ordered.Prefix([]byte{kind}) }

// adopt is given the forms in which three kinds of row are stored. It takes nothing from another device's table.
func (t *Table) adopt(remains ordered.Reader, readHead func(*head, *codec.Codec), readIssued func(*Issued, *codec.Codec), readEvent func(*Event, *codec.Codec)) (own bool) {
	var old head
	if stored := remains.Get([]byte{theHead}); stored != nil {
		if decode(stored, func(c *codec.Codec) { readHead(&old, c) }); old.owner != t.Owner {
			return false
		}
	}
	seen := t.Reach // the device may not have noted the table's last changes
	seen.Version, seen.Billed, seen.OldIDs = max(seen.Version, old.Version), max(seen.Billed, old.Billed), old.OldIDs
	t.gone, t.EventsSince, t.Posts = old.gone, cmp.Or(t.EventsSince, old.EventsSince), t.Posts || old.Posts
	t.Lose(seen)

	t.copyRequests(remains)
	t.copyRows(remains, theHandIns, theRivals, theMemos, theForgotten, theNames, theOverpaid)
	for key := range remains.Descend(ofKind(theHandIns)) {
		t.last, _ = firstNumber(key)
		break
	}
	t.adoptSpends(remains)
	t.lostBilled = t.Billed
	t.doubtOpen()
	t.copyEvents(remains, readEvent)
	for _, value := range remains.Ascend(ofKind(theIssued)) {
		var b Issued
		decode(value, func(c *codec.Codec) { readIssued(&b, c) })
		t.fileIssued(&b)
		t.doubts = true // the old table may not have heard of a loss
	}
	t.news = changes{loss: Unreadable} // Filing a row again is no news, and retell picks what to tell.
	return true
}

// adoptSpends leaves out the other movements, since only a spend can safely be listed again.
func (t *Table) adoptSpends(remains ordered.Reader) {
	for s := range rows(remains.Ascend(ofKind(theRows))) {
		t.last = max(t.last, s.Number%ownNumbers)
		if s.Marks &^= Follows; s.Has(Shown) && !s.Has(Lapsed) && remains.Get(keyOf(theHandIns, s.Number)) == nil {
			s.Marks |= Bare
		}
		if max(s.Answer.Stamp.Epoch, s.Line.Stamp.Epoch) > t.Epoch { // the device's log is the older
			s.Answer, s.Marks = Answer{}, s.Marks&^(Listed|MadeGood|Lapsed)
		}
		if s.Kind == protocol.MovedBySpend && (s.Has(Shown|Counted|Own) || t.judge(s).Listed) {
			t.adoptOnce(s)
		}
	}
}

// adoptOnce sees to it that a payment counts once, though a page that is out of date may have it under another date or number.
func (t *Table) adoptOnce(s *Sale) {
	others := slices.Collect(t.under(s.numberKey()...))
	for _, o := range others {
		if o.same(s) && (!s.Has(Shown) || o.Has(Shown) && o.Receipt.Signer == s.Receipt.Signer) {
			t.change(o, func() { o.Marks |= s.Marks & Counted })
			return
		}
	}
	t.join(s, others)
	t.add(s)
}

// copyRows adds those rows of some kinds that the table lacks.
func (t *Table) copyRows(from ordered.Reader, kinds ...byte) {
	for _, kind := range kinds {
		for key, value := range from.Ascend(ofKind(kind)) {
			if t.store.Get(key) == nil {
				t.store.Put(key, value)
			}
		}
	}
}

func (t *Table) copyRequests(from ordered.Reader) {
	for key, value := range from.Ascend(ofKind(byBill)) {
		if to, ref := splitBillKey(key); bytes.Equal(key, billKey(to, ref)) && t.store.Get(key) == nil {
			t.editBill(to, ref, func(b *bill) { decode(value, b.walk) })
		}
	}
}

func (t *Table) copyEvents(from ordered.Reader, read func(*Event, *codec.Codec)) {
	for _, kind := range []byte{theEvents, theOutbox} {
		for key, value := range from.Ascend(ofKind(kind)) {
			var e Event
			decode(value, func(c *codec.Codec) { read(&e, c) })
			t.write(key, e.walk)
		}
	}
}

// AddMissing takes in the receipts, bills and names that only another table of the same device has.
func (t *Table) AddMissing(other ordered.Reader) {
	t.Version++
	t.copyRequests(other)
	t.copyRows(other, theMemos, theForgotten)
	for key, value := range other.Ascend(ofKind(theIssued)) {
		var b Issued
		if decode(value, b.walk); t.store.Get(key) != nil {
			continue
		} else if t.Issued(b.ID) != nil { // each table has a bill of that name
			b.ID = b.Ref
		}
		t.fileIssued(&b)
	}
	for s := range rows(other.Ascend(ofKind(theRows))) {
		if s.Has(Shown) && !s.Has(Lapsed) && t.shown(s.SpendID, s.Receipt.Signer) == nil && s.Seq > t.forgotten(s.Device) {
			var h handIn
			if stored := other.Get(keyOf(theHandIns, s.Number)); stored != nil {
				decode(stored, h.walk)
			}
			t.addReceipt(s, h, slices.Collect(t.under(s.numberKey()...)))
		}
	}
}

func (t *Table) paidBeforeRowsWereLost(ref string) bool {
	return t.lostAt != never && t.bill(t.Account, ref).after != t.lostVersion &&
		!slices.ContainsFunc(t.income(ref), func(p part) bool { return p.Line.At > t.lostAt })
}
