package sales

import (
	"bytes"

	"ferrowmere.coop/tallyline/internal/platform/codec"
)

// The rows that are kept beyond their turn take no room in the window, or they would push out the newest payments. They are
// the refused receipts, and the rows and bills that Tidy has passed over, which are those that have lost their place in toForget.

// inWindow counts the rows and bills that have yet to have their turn.
func (t *Table) inWindow() int {
	var kept int
	if !t.read([]byte{theKept}, walkCount(&kept)) {
		kept = t.countKept()
	}
	return t.rows - kept - t.newlyKept
}

func walkCount(n *int) func(*codec.Codec) { return func(c *codec.Codec) { codec.Signed(c, n) } }

// countKept is done once, when a table first has more rows than its window. One of an earlier release may have dropped refunded payments already.
func (t *Table) countKept() int {
	kept := t.rows
	for _, kind := range []byte{toForget, toLapse, byPayer} {
		for range t.store.Ascend(ofKind(kind)) {
			kept--
		}
	}
	t.newlyKept = 0
	t.write([]byte{theKept}, walkCount(&kept))
	if t.Floor.At != 0 {
		for _, value := range t.store.Ascend(ofKind(theIssued)) {
			var b Issued
			decode(value, b.walk)
			t.indexRefunded(&b)
		}
	}
	return kept
}

// saveKept ends a transaction.
func (t *Table) saveKept() {
	if kept := 0; t.newlyKept != 0 && t.read([]byte{theKept}, walkCount(&kept)) {
		kept, t.newlyKept = kept+t.newlyKept, 0
		t.write([]byte{theKept}, walkCount(&kept))
	}
}

// passOver takes a row or a bill out of toForget. It counts as kept until it is dropped, or has a new place there.
func (t *Table) passOver(place []byte) {
	if t.store.Get(place) != nil {
		t.store.Delete(place)
		t.newlyKept++
	}
}

// movePlace counts a row or a bill whose key in the first of its indexes is about to change. Either key may be nil.
func (t *Table) movePlace(from, to []byte) {
	if bytes.Equal(from, to) {
		return
	}
	if from != nil && (from[0] == refusals || from[0] == toForget && t.store.Get(from) == nil) {
		t.newlyKept--
	}
	if to != nil && to[0] == refusals {
		t.newlyKept++
	}
}
