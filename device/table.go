package device

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"iter"

	"ferrowmere.coop/tallyline/device/ordered"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/protocol"
)

// Table runs one transaction on the device's table of sales, in the device's turn at its storage.
// It saves what the function has changed, even if that returns an error.
func (d *Device) Table(work func(*sales.Table) error) error {
	return d.do(func() error { return d.edit(work) })
}

// FromTable is Device.Table for a function with a result.
func FromTable[T any](d *Device, work func(*sales.Table) T) (T, error) {
	return get(d, func() (result T, _ error) {
		err := d.edit(func(t *sales.Table) error {
			result = work(t)
			return nil
		})
		return result, err
	})
}

// edit is Table within an operation. The record is saved first, since the table's stamps rest on its handovers.
func (d *Device) edit(work func(*sales.Table) error) (refusal error) {
	if err := d.upgrade(); err != nil {
		return err
	} else if err := d.save(); err != nil {
		return err
	}
	err := d.mending(d.storage.Store(), func(t *sales.Table) { refusal = work(t) })
	return cmp.Or(err, refusal)
}

// consult is edit for paying and syncing, which must go on whatever has become of the table. It may save nothing.
// In the place of a damaged table it gives an empty one, and in that of one that there is no room to upgrade, a copy in memory.
func (d *Device) consult(look func(*sales.Table)) error {
	store := d.storage.Store()
	if err := d.upgrade(); err != nil && d.old == nil {
		return err
	} else if err != nil {
		store = ordered.Memory()
		if err := d.old.copyTo(store, d); err != nil {
			return err
		}
	}
	if err := d.save(); err != nil {
		return err
	}
	looked := false
	err := d.mending(store, func(t *sales.Table) { look(t); looked = true })
	if looked {
		return nil
	} else if errors.Is(err, ordered.ErrCorrupt) {
		d.damage = max(d.damage, noticed)
		return d.transact(ordered.Memory(), look)
	}
	return err
}

// mending is transact, but replaces a store that proves to be damaged with what can be saved of it, and tries again.
func (d *Device) mending(store ordered.Store, work func(*sales.Table)) error {
	err := d.transact(store, work)
	home, mendable := d.storage.(Mendable)
	if !mendable || !errors.Is(err, ordered.ErrCorrupt) {
		return err
	}
	if home.Mend(func(fresh ordered.Store) error { return d.transact(fresh, sales.Salvage(store)) }) != nil {
		return err
	}
	return d.transact(d.storage.Store(), work)
}

func (d *Device) transact(store ordered.Store, work func(*sales.Table)) error {
	var t *sales.Table
	err := store.Update(func(w ordered.Writer) error {
		t = sales.Open(w, sales.Context{
			Standpoint: sales.Standpoint{Roster: d.roster, Dropped: d.Life&dropped != 0, AtHome: d.atHome()},
			Owner:      protocol.PublicKey(d.Key[ed25519.SeedSize:]), Account: d.Account, Device: d.Device, Log: (*ownPayments)(&d.state),
			Wall: d.Clock.Wall, Now: d.ledgerTime(), Heard: d.Heard.Time, Window: d.config.Window, DropLines: d.config.DropLines,
		})
		if t.Version < d.noted.Version { // it has been deleted, or put back from a backup
			t.Lose(d.noted)
		}
		if t.JustLost() {
			d.damage = max(d.damage, noticed)
		}
		work(t)
		t.Close()
		return nil
	})
	if err == nil && d.old == nil {
		d.reached = t.Reach
	}
	return err
}

// followTable is the last step of an operation. It notes how far the table has got, and drops from the
// log what that has taken in. The operation has succeeded without it, so it may fail unnoticed.
func (d *Device) followTable() {
	base := d.log.base.Seq
	if d.trim(d.recorded); d.log.base.Seq > base {
		d.noteCore()
	}
	reach := sales.Reach{Version: max(d.noted.Version, d.reached.Version), Billed: max(d.noted.Billed, d.reached.Billed)}
	if d.recorded = 0; reach != d.noted {
		d.noted = reach
		d.unsaved = d.appendVersion(d.unsaved)
	}
	_ = d.save()
}

func (s *state) appendVersion(b []byte) []byte {
	if s.noted == (sales.Reach{}) {
		return b
	}
	return appendNumber(appendNumber(append(b, partTableVersion), int64(s.noted.Version)), s.noted.Billed)
}

// ownPayments implements sales.Log.
type ownPayments state

func (o *ownPayments) Dropped() uint64 { return o.log.base.Seq }

func (o *ownPayments) Payments(after uint64, text string) iter.Seq[*sales.Sale] {
	s := (*state)(o)
	after = min(after, s.Confirmed)
	from := after
	for seq := range s.strayed() {
		if s.progress(seq) != Confirmed {
			from = min(from, seq-1)
		}
	}
	return func(yield func(*sales.Sale) bool) {
		row := new(sales.Sale)
		for seq, e := range s.log.search(from, []byte(text)) {
			*row = sales.Sale{Kind: protocol.MovedBySpend, SpendID: protocol.SpendID{Device: s.Device, Seq: seq}, From: s.Account, Entry: e, Marks: sales.Own}
			switch row.Answer.Stamp = s.roster.Stamp(s.newest()); s.progress(seq) {
			case Confirmed:
				row.Answer.Fate, row.Answer.At = sales.Paid, s.Heard.Time
			case Refused:
				row.Answer.Fate = s.whyRefused(seq)
			}
			if (seq > after || row.Answer.Fate != sales.Paid) && !yield(row) {
				return
			}
		}
	}
}

// LastHeard returns the account as of the last sync.
func (d *Device) LastHeard() (sales.Heard, error) { return FromTable(d, (*sales.Table).LastHeard) }

// Statement says how much of the account's statement the device has.
func (d *Device) Statement() (sales.Statement, error) {
	return FromTable(d, func(t *sales.Table) sales.Statement { return t.Statement })
}
