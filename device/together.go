package device

import (
	"cmp"

	"ferrowmere.coop/tallyline/device/ordered"
	"ferrowmere.coop/tallyline/protocol"
)

// Together runs several operations in one turn at the storage, so that they share one record and one transaction on the table.
// work must use only the device that it is given, and must tell nobody of its results until Together returns.
//
// If that turn fails, work runs again, on d itself. Each operation then meets the failure, or mends it, in its usual way.
// The record may have been saved by then, so a payment must have a name.
func (d *Device) Together(work func(*Device)) {
	if d.nested {
		work(d)
		return
	}
	held := new(heldHome)
	inner := &Device{config: d.config, storage: held, nested: true}
	err := d.do(func() error {
		if err := d.upgrade(); err != nil {
			return err
		}
		reached := d.reached
		err := d.update(d.storage.Store(), func(w ordered.Writer) error {
			held.rows = w
			d.lend(inner, work)
			held.failure = d.save() // first, as in edit
			return held.failure
		})
		if err != nil { // the table has taken in nothing
			d.reached, d.recorded = reached, 0
		}
		return err
	})
	if held.failure = cmp.Or(held.failure, err); held.rows != nil && protocol.CodeOf(held.failure) == ordered.MaybeSaved {
		// Another try might fail with an error that does not say so, or take its own work for a repeat.
		work(inner)
	} else if err != nil {
		work(d)
	}
}

// lend takes the state back even if work ends in a panic, as it does at a damaged row.
func (d *Device) lend(inner *Device, work func(*Device)) {
	inner.state, inner.damage = d.state, d.damage
	defer func() { d.state, d.damage = inner.state, inner.damage }()
	work(inner)
}

// A heldHome is one that is locked already, and has a transaction open. It is given no record.
type heldHome struct {
	Storage
	rows    ordered.Writer
	failure error
}

func (h *heldHome) Lock() ([][]byte, bool, error)             { return nil, false, h.failure }
func (h *heldHome) Unlock()                                   {}
func (h *heldHome) Store() ordered.Store                      { return h }
func (h *heldHome) View(f func(ordered.Reader) error) error   { return f(h.rows) }
func (h *heldHome) Update(f func(ordered.Writer) error) error { return f(h.rows) }
