package device

import (
	"errors"
	"fmt"

	"ferrowmere.coop/tallyline/device/ordered"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/protocol"
)

// The record notes each commit of the table, and the store accepts no copy that is older, or another device's.
// If that leaves it with none, the device builds its next table from all the rows that can still be read.

// expect tells a store what the record knows of it. It returns nil for one that is not Twinned.
func (d *Device) expect(store ordered.Store) ordered.Twinned {
	twin, ok := store.(ordered.Twinned)
	if ok {
		// The owner's name is secret, so that no text which a payer writes can pass for a page.
		mark, owner := d.mark, protocol.HashOf(append([]byte("tallyline/3/table"), d.Key[:]...))
		copy(mark.Owner[:], owner[:])
		twin.Expect(mark)
	}
	return twin
}

// update runs one transaction on a store that is held to the record's mark.
func (d *Device) update(store ordered.Store, f func(ordered.Writer) error) error {
	twin := d.expect(store)
	err := store.Update(f)
	if err == nil && twin != nil {
		d.lastMark = twin.Mark()
	}
	return err
}

func (s *state) noteMark(m ordered.Mark) {
	if m.Compare(s.mark) > 0 {
		s.mark = m
		s.unsaved = s.appendMark(s.unsaved)
	}
}

func (s *state) appendMark(b []byte) []byte {
	if s.mark == (ordered.Mark{}) {
		return b
	}
	return codec.Append(append(b, partMark), s.walkMark)
}

func (s *state) walkMark(c *codec.Codec) {
	codec.Number(c, &s.mark.Table)
	codec.Number(c, &s.mark.Commits)
}

// CheckTable looks for damage in the whole table. Other operations find it only in the pages that they read, and a few more.
func (d *Device) CheckTable() error {
	return d.do(func() error {
		if twin := d.expect(d.storage.Store()); twin != nil && d.old == nil {
			return d.afterDamage(twin.Check(), twin, func(*sales.Table) {})
		}
		return nil
	})
}

// orRebuilt is transact, but first rebuilds a table that has lost rows from both of its copies.
func (d *Device) orRebuilt(store ordered.Store, work func(*sales.Table)) error {
	return d.afterDamage(d.transact(store, work), store, work)
}

var errNotRebuilt = errors.New("this device's table of sales must be rebuilt, but could not be read just now; check the disk, and try again")

// afterDamage rebuilds the table and does some work on it, if a store's failure calls for that. It returns any other as it is.
func (d *Device) afterDamage(damage error, store ordered.Store, work func(*sales.Table)) error {
	twin, twinned := store.(ordered.Twinned)
	if !twinned || !errors.Is(damage, ordered.ErrCorrupt) {
		return damage
	}
	remains, table, err := twin.Remains()
	if err != nil {
		return fmt.Errorf("%w: %w", errNotRebuilt, err)
	}
	rows, err := d.rebuild(twin, remains, table)
	if err == nil {
		return d.transact(store, work)
	} else if rows != nil {
		_ = d.transact(unchanging{rows}, work) // which will do for paying
	}
	return err
}

// rebuild begins the next table with the remains of one. It returns its rows even if it cannot store them.
func (d *Device) rebuild(twin ordered.Twinned, remains ordered.Store, table uint32) (ordered.Store, error) {
	// The record comes first, so that the loss is known even if the program dies here.
	d.noteReach()
	d.noteMark(ordered.Mark{Table: max(table, d.mark.Table) + 1, Commits: 1})
	if err := d.save(); err != nil {
		return nil, err
	}
	rows, err := d.salvage(remains, (*sales.Table).AdoptRemains)
	if err != nil {
		return nil, err
	} else if err := d.expect(twin).Restart(rows); err != nil { // not wrapped, since the caller's own work is certainly not saved
		return rows, fmt.Errorf("this device's records of payments are damaged, and what is left of them could not be stored again, which needs room for a copy: %v", err)
	}
	return rows, nil
}

// salvage returns a table in memory, which knows that it has lost rows.
func (d *Device) salvage(remains ordered.Store, adopt func(*sales.Table, ordered.Reader)) (ordered.Store, error) {
	d.noted.Version = max(d.noted.Version, 1)
	rows := ordered.Memory()
	err := remains.View(func(r ordered.Reader) error {
		return d.transact(rows, func(t *sales.Table) { adopt(t, r) })
	})
	if errors.Is(err, ordered.ErrCorrupt) { // a row that passed its checksum makes no sense
		err = d.transact(rows, func(*sales.Table) {})
	}
	return rows, err
}
