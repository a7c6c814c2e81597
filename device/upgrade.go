package device

import (
	"fmt"
	"slices"

	"ferrowmere.coop/tallyline/device/ordered"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/internal/platform/codec"
)

// In the first format, a device's receipts were in its record, and its history in further lists. The first operation that
// needs the table copies all that into it, and then rewrites the record. Until that one write, the table counts for nothing and
// the old lists are untouched, so an upgrade that is cut short just begins again.

// version1 is what the record of such a device holds for the table.
type version1 struct{ sales.Old }

func (s *state) readOldPart(kind byte, c *codec.Codec) {
	if s.old == nil {
		c.Fail(errGarbled)
		return
	}
	switch o := s.old; kind {
	case partReceived, partPaged:
		o.ReadReceipt(c, kind == partPaged)
	case partRival:
		o.ReadRival(c)
	case partShelved:
		o.ReadShelved(c)
	case partWaits:
		o.ReadWaits(c)
	case partCounted:
		o.ReadCounted(c)
	case partForgotten:
		o.ReadForgotten(c)
	case partAnswer:
		a := new(answer)
		c.Struct(&a.answerHeader)
		a.receipt = string(readBlob(c))
		s.putAnswer(a)
	}
}

// finish takes over the answers and notices that are about receipts.
func (o *version1) finish(s *state) {
	o.Epoch, s.inherited = s.roster.Epoch(), s.ownTurns().Time
	for name, a := range s.answers {
		if a.receipt == "" && a.To == 0 && a.digest == "" {
			o.Untold = append(o.Untold, sales.OldVerdict{Seq: a.Seq, Amount: a.Amount, Time: a.Time})
			delete(s.answers, name)
		}
	}
	s.notices = slices.DeleteFunc(s.notices, func(n Notice) bool {
		if n.Kind == ReceiptRefused {
			o.Unnoticed = append(o.Unnoticed, n.Spend)
		}
		return n.Kind == ReceiptRefused
	})
}

// upgrade does nothing for a device that is in the present format.
func (d *Device) upgrade() error {
	if d.old == nil {
		return nil
	}
	if err := d.old.copyTo(d.storage.Store(), d); err != nil {
		return fmt.Errorf("nothing is lost, but this device's records could not be moved to their new format, which needs room for a copy of them: %w", err)
	}
	d.old = nil
	if err := d.compact(); err != nil {
		return err
	}
	return d.dropOldLists()
}

func (d *Device) dropOldLists() error {
	if home, ok := d.storage.(Upgradable); ok && d.old == nil {
		home.DropOldLists()
	}
	return nil
}

func (o *version1) copyTo(store ordered.Store, d *Device) error {
	err := store.Update(func(w ordered.Writer) error {
		for key := range w.Descend(nil, nil) {
			w.Delete(key)
		}
		return nil
	})
	if err != nil {
		return err
	}
	o.List = func(string) ([][]byte, error) { return nil, nil }
	if home, ok := d.storage.(Upgradable); ok {
		o.List = home.OldList
	}
	if err = o.CopyTo(func(work func(*sales.Table)) error { return d.transact(store, work) }); o.Damaged {
		d.damage = max(d.damage, noticed)
	}
	return err
}
