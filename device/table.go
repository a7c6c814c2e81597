package device

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"iter"
	"slices"

	"ferrowmere.coop/tallyline/device/ordered"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/protocol"
)

// Edit runs one transaction on the device's table of sales, in the device's turn at its storage.
func (d *Device) Edit(work func(*sales.Table)) error {
	return d.do(func() error { return d.edit(work) })
}

// Table is Edit for a function that may refuse. What that has changed is saved all the same.
func (d *Device) Table(work func(*sales.Table) error) (refusal error) {
	err := d.Edit(func(t *sales.Table) { refusal = work(t) })
	return cmp.Or(err, refusal)
}

// FromTable is Edit for a function with a result.
func FromTable[T any](d *Device, work func(*sales.Table) T) (T, error) {
	return get(d, func() (result T, _ error) {
		err := d.edit(func(t *sales.Table) { result = work(t) })
		return result, err
	})
}

// edit is Edit within an operation. The record is saved first, since the table's stamps rest on its handovers.
func (d *Device) edit(work func(*sales.Table)) error {
	if err := d.upgrade(); err != nil {
		return err
	} else if err := d.save(); err != nil {
		return err
	}
	return d.orRebuilt(d.storage.Store(), work)
}

// consult is edit for paying and syncing, which must go on whatever has become of the table. It may save nothing.
// In the place of a table that cannot be read at all, it gives an empty one.
func (d *Device) consult(look func(*sales.Table)) error {
	err := d.peek(look)
	if errors.Is(err, ordered.ErrCorrupt) || errors.Is(err, errNotRebuilt) {
		d.damage = max(d.damage, noticed)
		return d.transact(ordered.Memory(), look)
	}
	return err
}

// Peek is FromTable for a function that only reads, and on which paying depends.
func Peek[T any](d *Device, look func(*sales.Table) T) (T, error) {
	return get(d, func() (result T, _ error) {
		err := d.peek(func(t *sales.Table) { result = look(t) })
		return result, err
	})
}

// peek is edit, but makes do with a copy in memory if there is no room to upgrade or rebuild the table. It may save nothing.
func (d *Device) peek(look func(*sales.Table)) error {
	store := d.storage.Store()
	if err := d.upgrade(); err != nil && d.old == nil {
		return err
	} else if err != nil {
		if store, err = d.old.standIn(d); err != nil {
			return err
		}
	}
	if err := d.save(); err != nil {
		return err
	}
	looked := false
	err := d.orRebuilt(store, func(t *sales.Table) { look(t); looked = true })
	if looked {
		return nil
	}
	return err
}

func (d *Device) transact(store ordered.Store, work func(*sales.Table)) error {
	var t *sales.Table
	err := d.update(store, func(w ordered.Writer) error {
		t = sales.Open(w, sales.Context{
			Standpoint: sales.Standpoint{Roster: d.roster, Dropped: d.Life&dropped != 0, AtHome: d.atHome()},
			Owner:      d.owner(), Account: d.Account, Device: d.Device, Log: (*ownPayments)(&d.state),
			Wall: d.Clock.Wall, Now: d.ledgerTime(), Heard: d.Heard.Time, Window: d.config.Window, DropLines: d.config.DropLines, MissedNews: d.missedNews,
		})
		if t.Version < d.noted.Version { // it is being rebuilt, or a store that is not Twinned has gone back
			t.Lose(d.noted)
		}
		if t.JustLost() {
			d.damage = max(d.damage, noticed)
		}
		if d.old == nil {
			t.EndCopy()
		}
		work(t)
		t.Close()
		return nil
	})
	if err == nil {
		d.reached = t.Reach
	}
	return err
}

func (s *state) owner() protocol.PublicKey { return protocol.PublicKey(s.Key[ed25519.SeedSize:]) }

// followTable is the last step of an operation. It notes how far the table has got, and drops from the
// log what that has taken in. The operation has succeeded without it, so it may fail unnoticed.
func (d *Device) followTable() {
	base := d.log.base.Seq
	if d.trim(d.recorded); d.log.base.Seq > base {
		d.noteCore()
	}
	d.recorded = 0
	d.noteReach()
	_ = d.flush()
}

// noteReach notes how far the table has got. One that an upgrade is still filling counts for nothing.
func (d *Device) noteReach() {
	if d.old != nil {
		return
	}
	reach := d.noted
	if d.reached.Version > reach.Version {
		reach = d.reached
	}
	reach.Billed = max(d.noted.Billed, d.reached.Billed)
	if reach != d.noted {
		d.noted = reach
		d.unsaved = d.appendVersion(d.unsaved)
	}
	d.noteMark(d.lastMark)
}

func (s *state) appendVersion(b []byte) []byte {
	if s.noted == (sales.Reach{}) {
		return b
	}
	return codec.Append(append(b, partReach), s.noted.Walk)
}

// ownPayments implements sales.Log.
type ownPayments state

func (o *ownPayments) Dropped() uint64 { return o.log.base.Seq }

func (o *ownPayments) Entries(after uint64, text string) iter.Seq2[uint64, *protocol.Entry] {
	s := (*state)(o)
	after = min(after, s.Confirmed)
	return func(yield func(uint64, *protocol.Entry) bool) {
		for seq := range s.strayed() {
			if seq <= after && s.progress(seq) != Confirmed && !yield(seq, s.log.entry(seq)) {
				return
			}
		}
		s.log.search(after, []byte(text))(yield)
	}
}

func (o *ownPayments) Payment(seq uint64) *sales.Sale {
	s, e := (*state)(o), o.log.entry(seq)
	if e == nil {
		return nil
	}
	row := &sales.Sale{Kind: protocol.MovedBySpend, SpendID: protocol.SpendID{Device: s.Device, Seq: seq}, From: s.Account, Entry: *e, Marks: sales.Own}
	switch row.Answer.Stamp = s.roster.Stamp(s.newest()); s.progress(seq) {
	case Confirmed:
		row.Answer.Fate, row.Answer.At = sales.Paid, s.Heard.Time
	case Refused:
		row.Answer.Fate = s.whyRefused(seq)
	}
	return row
}

func (o *ownPayments) Refused() []uint64 {
	s := (*state)(o)
	return slices.DeleteFunc(slices.Collect(s.strayed()), func(seq uint64) bool { return s.progress(seq) != Refused })
}

// LastHeard returns the account as of the last sync.
func (d *Device) LastHeard() (sales.Heard, error) { return Peek(d, (*sales.Table).LastHeard) }

// Statement says how much of the account's statement the device has.
func (d *Device) Statement() (sales.Statement, error) {
	return FromTable(d, func(t *sales.Table) sales.Statement { return t.Statement })
}
