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
// needs the table copies all that into it, and then rewrites the record. Until that one write, the old lists are untouched,
// and the table has a row that says how far the copy has got. An upgrade goes on from there, and erases no table that lacks that row.

// An upgrade is what a device of an earlier format holds for its table. The second format's table is copied in the same way.
type upgrade struct {
	first    *version1 // one of these is nil
	second   *version2
	inMemory ordered.Store // see standIn
	checked  bool          // see checkOldRecord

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
	d.noteReach()
	if err := d.compact(); err != nil {
		return err
	}
	return d.dropOldLists()
}

// checkOldRecord stops the device before it can pay, if its record is from before an upgrade that has finished.
func (d *Device) checkOldRecord() {
	if o := d.old; o != nil && !o.checked && !o.inPlace(d) {
		o.checked = true
		_, _ = o.lookAtTable(d) // the upgrade looks again, and says what is wrong
	}
}

// inPlace reports whether the table's rows are rewritten where they are, when it is opened.
func (o *upgrade) inPlace(d *Device) bool {
	_, moves := d.storage.Store().(ordered.Successor)
	return o.second != nil && !moves
}

func (o *upgrade) lookAtTable(d *Device) (stage sales.CopyStage, err error) {
	store := d.storage.Store()
	if d.unwritable != nil { // the record may still be the second release's, which needs its table where it is
		return stage, d.unwritable
	} else if o.second != nil {
		if err := store.(ordered.Successor).SetOldTableAside(); err != nil {
			return stage, err
		}
	}
	d.expect(store)
	if stage, err = sales.CopyStageOf(store); stage == sales.InUse && d.mark.Commits == 0 { // or else this very upgrade has rebuilt it
		_ = d.stop(copied)
	}
	return stage, err
}

func (o *upgrade) copyToHome(d *Device) error {
	if o.inPlace(d) {
		return nil
	}
	store := d.storage.Store()
	if inUse, err := o.prepare(store, d); err != nil {
		return err
	} else if inUse {
		return o.mergeInto(store, d)
	}
	err := o.copyTo(store, d)
	if err != nil {
		_ = erase(store) // The log needs the room, to go on paying.
		d.lastMark = d.mark
	}
	if errors.Is(err, ordered.ErrCorrupt) { // what an earlier try had copied is damaged
		err = o.copyTo(store, d)
	}
	return err
}

// prepare leaves the store with a table that has been in use, or else with nothing but what this record's upgrade has copied.
func (o *upgrade) prepare(store ordered.Store, d *Device) (inUse bool, _ error) {
	stage, err := o.lookAtTable(d)
	twin, twinned := store.(ordered.Twinned)
	damaged := twinned && errors.Is(err, ordered.ErrCorrupt)
	switch {
	case !damaged && (err != nil || stage == sales.InUse || d.mark.Table != 0):
		return stage == sales.InUse, err
	case !twinned:
		return false, erase(store)
	}
	remains, table, err := twin.Remains()
	if err != nil {
		return false, err
	} else if left, _ := sales.CopyStageOf(remains); left == sales.InUse {
		_, err := d.rebuild(twin, remains, table)
		return true, err
	}
	// The earlier releases refuse a record with a mark, so what is being copied can change no more.
	d.noteMark(ordered.Mark{Table: max(table, d.mark.Table) + 1})
	if err := d.save(); err != nil || !damaged && stage == sales.NoRows {
		return false, err
	}
	d.expect(store)
	return false, twin.Restart(sales.EmptyCopy())
}

// mergeInto is for a record that has been put back. An earlier release may have gone on trading with it.
func (o *upgrade) mergeInto(store ordered.Store, d *Device) error {
	old, damage, noted := ordered.Memory(), d.damage, d.noted
	if err := o.copyTo(old, d); err != nil {
		return err
	}
	d.damage, d.noted = damage, sales.Reach{Billed: noted.Billed} // It lacks what the first upgrade deleted, and has counted its own versions.
	return old.View(func(r ordered.Reader) error {
		return d.orRebuilt(store, func(t *sales.Table) { t.AddMissing(r) })
	})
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
	if o.second != nil {
		return o.second.copyTo(store, d)
	}
	return o.first.copyTo(store, d)
}

func (o *version1) copyTo(store ordered.Store, d *Device) error {
	o.Progress, o.Roster = d.config.Upgrading, d.roster
	o.List = func(string) ([][]byte, error) { return nil, nil }
	if home, ok := d.storage.(Upgradable); ok {
		o.List = home.OldList
	}
	return o.CopyTo(store, func(work func(*sales.Table)) error { return d.transact(store, work) })
}

func erase(store ordered.Store) error {
	if s, ok := store.(ordered.Twinned); ok {
		return s.Erase()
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
