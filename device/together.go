package device

import (
	"cmp"

	"ferrowmere.coop/tallyline/device/ordered"
)

// Together runs several operations in one turn at the storage and one transaction on the table, so that they share its writes
// to the disk. work must use only the device that it is given, and must tell nobody of its results until Together returns.
//
// If that transaction fails, work runs again, on d itself. Each operation then meets the failure, or mends it, in its usual way.
func (d *Device) Together(work func(*Device)) {
	if d.nested {
		work(d)
		return
	}
	err := d.do(func() error {
		if err := d.upgrade(); err != nil {
			return err
		} else if err := d.save(); err != nil {
			return err
		}
		held := &heldHome{Home: d.storage}
		inner := &Device{config: d.config, storage: held, damage: d.damage, state: d.state, nested: true}
		err := d.storage.Store().Update(func(w ordered.Writer) error {
			held.rows = w
			work(inner)
			return held.failure
		})
		if err != nil {
			inner.reached = d.reached
		}
		d.state, d.damage = inner.state, inner.damage
		if held.failure != nil { // the next operation starts again from what is durable
			d.unsaved = nil
		}
		return err
	})
	if err != nil {
		work(d)
	}
}

// A heldHome is one that is locked already, and has a transaction open. After one write has failed, it does nothing more.
type heldHome struct {
	Home
	rows    ordered.Writer
	failure error
}

func (h *heldHome) Lock() ([][]byte, bool, error) { return nil, false, h.failure }
func (h *heldHome) Unlock()                       {}
func (h *heldHome) Append(record []byte) error    { return h.write(h.Home.Append, record) }
func (h *heldHome) Replace(record []byte) error   { return h.write(h.Home.Replace, record) }

func (h *heldHome) write(save func([]byte) error, record []byte) error {
	if h.failure == nil {
		h.failure = save(record)
	}
	return h.failure
}

func (h *heldHome) Store() ordered.Store                    { return h }
func (h *heldHome) View(f func(ordered.Reader) error) error { return f(h.rows) }

func (h *heldHome) Update(f func(ordered.Writer) error) error {
	h.failure = cmp.Or(h.failure, f(h.rows))
	return h.failure
}
