package device

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"ferrowmere.coop/tallyline/device/ordered"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/internal/platform/codec"
)

// In the first format, a device's receipts were in its record, and its history in further lists. The first operation that
// needs the table copies all that into it, and then rewrites the record. Until that one write, the table counts for nothing and
// the old lists are untouched, so an upgrade that is cut short just begins again.

// An upgrade is what a device of an earlier format holds for its table. The second format's table is copied in the same way.
type upgrade struct {
	first    *version1 // one of these is nil
	second   *version2
	inMemory ordered.Store // see standIn

	failure  error // of the last try to upgrade
	failedAt time.Time
}

// version1 is what the record of the first format holds for the table.
type version1 struct{ sales.Old }

// upgradeRest is how long a failed upgrade is not tried again, except for a receipt. Each try may copy most of the history.
const upgradeRest = time.Minute

func (s *state) inVersion1() bool { return s.old != nil && s.old.first != nil }

func (s *state) readOldPart(kind byte, c *codec.Codec) {
	if !s.inVersion1() {
		c.Fail(errGarbled)
		return
	}
	switch o := s.old.first; kind {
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
	o := d.old
	if o == nil {
		return nil
	} else if o.failure != nil && d.config.Now().Sub(o.failedAt).Abs() < upgradeRest {
		return o.failure
	}
	if err := o.copyToHome(d); err != nil {
		o.failure = fmt.Errorf("nothing is lost, but this device's records could not be moved to their new format, which needs room for a copy of them: %w", err)
		o.failedAt = d.config.Now()
		return o.failure
	}
	d.old = nil
	if err := d.compact(); err != nil {
		return err
	}
	return d.dropOldLists()
}

func (o *upgrade) copyToHome(d *Device) error {
	if o.second != nil {
		if store, moves := d.storage.Store().(ordered.Successor); !moves {
			return nil // its rows are rewritten where they are, when the table is opened
		} else if err := store.SetOldTableAside(); err != nil {
			return err
		}
	}
	err := o.copyTo(d.storage.Store(), d)
	if err != nil {
		_ = erase(d.storage.Store()) // The log needs the room, to go on paying.
	}
	return err
}

func (d *Device) dropOldLists() error {
	if home, ok := d.storage.(Upgradable); ok && d.old == nil {
		home.DropOldLists()
	}
	if store, ok := d.storage.Store().(ordered.Successor); ok && d.old == nil {
		_ = store.DropOldTable() // the next opening tries again
	}
	return nil
}

func (o *upgrade) copyTo(store ordered.Store, d *Device) error {
	d.config.Upgrading(0)
	if err := erase(store); err != nil {
		return err
	} else if o.second != nil {
		return o.second.copyTo(store, d)
	}
	return o.first.copyTo(store, d)
}

func (o *version1) copyTo(store ordered.Store, d *Device) (err error) {
	o.Progress = d.config.Upgrading
	o.List = func(string) ([][]byte, error) { return nil, nil }
	if home, ok := d.storage.(Upgradable); ok {
		o.List = home.OldList
	}
	if err = o.CopyTo(func(work func(*sales.Table)) error { return d.transact(store, work) }); o.Damaged {
		d.damage = max(d.damage, noticed)
	}
	return err
}

func erase(store ordered.Store) error {
	if s, ok := store.(ordered.Erasable); ok {
		return s.Erase(false)
	}
	return store.Update(func(w ordered.Writer) error {
		for key := range w.Descend(nil, nil) {
			w.Delete(key)
		}
		return nil
	})
}

// standIn returns the table in memory, for a device that cannot be upgraded.
func (o *upgrade) standIn(d *Device) (ordered.Store, error) {
	if o.inMemory == nil {
		store := ordered.Memory()
		if err := o.copyTo(store, d); err != nil {
			return nil, err
		}
		o.inMemory = unchanging{store}
	}
	return o.inMemory, nil
}

// An unchanging store undoes each transaction, so that nothing comes to rest on rows that no disk has.
type unchanging struct{ ordered.Store }

var errUndone = errors.New("this device's table cannot be changed until it is upgraded")

func (s unchanging) Update(f func(ordered.Writer) error) error {
	return s.Store.Update(func(w ordered.Writer) error { return errors.Join(f(w), errUndone) })
}
