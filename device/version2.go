package device

import (
	"errors"
	"fmt"

	"ferrowmere.coop/tallyline/device/ordered"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/internal/platform/codec"
)

// adoptOrders moves the second release's standing orders from the table into the record. It comes before any other
// operation. That release refuses the record from then on, and so never sees the table that is rewritten next.
func (d *Device) adoptOrders() error {
	if d.ordersMoved {
		return nil
	}
	var orders []sales.Standing
	taken := map[string]bool{}
	err := d.storage.Store().View(func(r ordered.Reader) error {
		sales.OldOrders(r, d.owner(), d.noted, func(s sales.Standing) { orders, taken[uncased(s.ID)] = append(orders, s), true })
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
	return nil
}
