package sales

import (
	"bytes"
	"maps"
	"slices"

	"ferrowmere.coop/tallyline/device/ordered"
	"ferrowmere.coop/tallyline/internal/platform/codec"
)

// No node knows a bill's name, so the device keeps a copy of each named bill outside the table, as it stood after each change.

// Copies are what some transactions have to add to those.
type Copies struct {
	Bills [][]byte
	// Vital says that one of them is new or cancelled. The statement can bring any other change again.
	Vital bool
}

// Add appends later ones.
func (c *Copies) Add(later Copies) {
	c.Bills, c.Vital = append(c.Bills, later.Bills...), c.Vital || later.Vital
}

// Anybody who has a link can pay it any number of times, so a copy has only a bill's first payments, and fits MaxCopy bytes.
const (
	paymentsInACopy = 20
	MaxCopy         = 16 << 10
)

// Copies is for a table that is closed.
func (t *Table) Copies() (c Copies) {
	for _, change := range t.news.reviewed {
		if change.is.ID == change.is.Ref {
			continue
		} else if is := change.is.copy(); t.news.decided || !bytes.Equal(is, change.was.copy()) {
			c.Add(Copies{[][]byte{is}, t.news.decided})
		}
	}
	return c
}

func (b Issued) copy() []byte {
	b.Payments = b.Payments[:min(len(b.Payments), paymentsInACopy)]
	b.addUp()
	return codec.Append(nil, b.walk)
}

// restore files the last copy under each name. An earlier one may be of a bill whose transaction failed.
func (t *Table) restore(copies [][]byte) {
	rows, done := sortedPuts{t.store, map[string][]byte{}}, map[string]bool{}
	t.store = rows
	for _, encoded := range slices.Backward(copies) {
		var b Issued
		if codec.Decode(encoded, b.walk) != nil || TillOf(b.Ref) != t.Device || done[b.ID] {
			continue
		}
		done[b.ID], t.doubts = true, true // it may be from before an accepted loss
		t.fileIssued(&b)
		lostReceipt := slices.ContainsFunc(b.Payments, func(p Transfer) bool { return p.line == Line{} })
		if lostReceipt {
			t.news.bills = append(t.news.bills, b.Ref)
		}
		if lostReceipt || b.State.Unpaid() {
			t.Ask(t.Account, b.Ref, b.Asked, b.Note)
		}
	}
	t.store = rows.Writer
	for _, key := range slices.Sorted(maps.Keys(rows.held)) {
		t.store.Put([]byte(key), rows.held[key])
	}
}

// sortedPuts holds rows back, since a store takes many keys far quicker in order.
type sortedPuts struct {
	ordered.Writer
	held map[string][]byte
}

func (s sortedPuts) Put(key, value []byte) { s.held[string(key)] = bytes.Clone(value) }
