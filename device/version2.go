package device

import (
	"errors"
	"fmt"
	"math"

	"ferrowmere.coop/tallyline/device/ordered"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/internal/platform/codec"
)

// adoptOrders moves the second release's standing orders from the table into the record. It comes before any other
// operation. That release refuses the record from then on, and so never sees the table that is rewritten next.
func (d *Device) adoptOrders() error {
	if d.old == nil || d.old.second == nil || d.ordersMoved {
		return nil
	}
	old, seen := d.old.second, d.noted
	if err := old.read(d.storage); err != nil {
		return err
	} else if !old.whole { // an order that was found may be one that was cancelled
		seen.Version = math.MaxUint64
	}
	var orders []sales.Standing
	taken := map[string]bool{}
	err := old.rows.View(func(r ordered.Reader) error {
		sales.OldOrders(r, d.owner(), seen, func(s sales.Standing) { orders, taken[uncased(s.ID)] = append(orders, s), true })
		for i := range orders {
			orders[i].RecallTries(r, d.unsettledSeq)
		}
		return nil
	})
	if err != nil && !errors.Is(err, ordered.ErrCorrupt) { // damage is reported once the table is opened
		return err
	}
	for _, s := range orders {
		if id := s.ID; d.orders[uncased(id)] != nil { // that release told names apart by their case
			for n := 2; taken[uncased(s.ID)]; n++ {
				s.ID = fmt.Sprintf("%s-%d", id, n)
			}
			taken[uncased(s.ID)] = true
		}
		d.putOrder(uncased(s.ID), codec.Append(nil, s.Walk))
	}
	d.ordersMoved, d.unsaved = true, append(d.appendOrders(d.unsaved), partOrdersMoved)
	_ = d.save() // If it fails, so does every later write of this turn, and the device can still be read.
	return nil
}

// A version2 is the table of a device of the second release, which had one copy of it, in another kind of store.
type version2 struct {
	rows  ordered.Store // in memory, once they are read
	whole bool
}

func (o *version2) read(home Home) (err error) {
	if old, ok := home.Store().(ordered.Successor); !ok {
		o.rows, o.whole = home.Store(), true
	} else if o.rows == nil {
		if o.rows, o.whole, err = old.OldTable(); err != nil {
			o.rows = nil
		}
	}
	return err
}

// rewrite puts the rows in their present forms, still in memory.
func (o *version2) rewrite(d *Device) error {
	// That release noted no bill in its record. But it learnt of a turn only from a view of the account, which it put in the table.
	if stage, _ := sales.CopyStageOf(o.rows); stage == sales.NoRows && d.turns != nil {
		o.whole = false
	}
	if o.whole {
		if err := d.transact(o.rows, (*sales.Table).BeginCopy); !errors.Is(err, ordered.ErrCorrupt) {
			return err
		}
	}
	fresh, err := d.salvage(o.rows, (*sales.Table).AdoptOldRemains)
	if err != nil {
		return err
	}
	o.rows, o.whole = fresh, true
	return d.transact(o.rows, (*sales.Table).BeginCopy)
}

// rowsInAStep bounds what one transaction of the upgrade writes.
const rowsInAStep = 20_000

// copyTo writes only the rows that differ, so it goes on from where an earlier try was cut off.
func (o *version2) copyTo(store ordered.Store, d *Device) error {
	if err := o.read(d.storage); err != nil {
		return err
	} else if err := o.rewrite(d); err != nil {
		return err
	}
	return o.rows.View(func(r ordered.Reader) error {
		var bounds [][]byte
		count := 0
		for key := range r.Ascend(nil, nil) {
			if count++; count%rowsInAStep == 1 {
				bounds = append(bounds, key)
			}
		}
		bounds = append(bounds, nil)
		for i, from := range bounds[:len(bounds)-1] {
			err := d.update(store, func(w ordered.Writer) error {
				for key := range w.Ascend(from, bounds[i+1]) {
					if r.Get(key) == nil {
						w.Delete(key)
					}
				}
				for key, value := range r.Ascend(from, bounds[i+1]) {
					w.Put(key, value)
				}
				return nil
			})
			if err != nil {
				return err
			}
			d.config.Upgrading(float64(i+1) / float64(len(bounds)))
		}
		return nil
	})
}
