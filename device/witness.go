package device

import (
	"slices"

	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/protocol"
)

// LostWitness returns the device's proof of who was shut out of its account before an accepted loss, or nil.
func (d *Device) LostWitness() (protocol.Witness, error) {
	return get(d, func() (w protocol.Witness, err error) {
		if d.roster.LossAcceptedSince(0) {
			err = d.consult(func(t *sales.Table) { w = t.LostWitness() })
		}
		return w, err
	})
}

// DropWitness is for one that has done all it can. It takes back the notices of those kinds of order that hold again.
func (d *Device) DropWitness(restored []protocol.ActionKind) error {
	return d.do(func() error {
		for _, n := range slices.Clone(d.notices) {
			if n.Kind == OrderUndone && slices.Contains(restored, protocol.ActionKind(n.Why)) {
				d.takeBack(n)
			}
		}
		return d.edit((*sales.Table).DropWitness)
	})
}
