package device

import "ferrowmere.coop/tallyline/protocol"

// turns are a device's two Turns, and the view at which either last changed. A turn dates from when the device
// heard of it, which the ledger does not know. So they are in its record, and not only in its History.
type turns struct {
	Takes, Refunds Turn
	Height         uint64
	Time           protocol.Time
}

// KeepTurns takes in a certified view of the device's account, and returns the turns for its History's Role.
func (d *Device) KeepTurns(view *protocol.AccountView) (takes, refunds Turn, err error) {
	kept, err := get(d, func() (turns, error) {
		var old turns
		if d.turns != nil {
			old = *d.turns
		}
		now := turns{
			Takes:   turnOf(d.Device, view, old.Takes, func(protocol.DeviceView) bool { return true }),
			Refunds: turnOf(d.Device, view, old.Refunds, func(v protocol.DeviceView) bool { return !v.ReceiveOnly }),
			Height:  view.Height, Time: view.Time,
		}
		late := view.Height < old.Height && view.Time <= old.Time // after a rollback, the newer view may have the lower height
		if late || now.Takes == old.Takes && now.Refunds == old.Refunds {
			return old, nil
		}
		d.turns = &now
		d.unsaved = d.turns.appendPart(d.unsaved)
		return now, nil
	})
	return kept.Takes, kept.Refunds, err
}

// turnOf says whether a device is the oldest in use among those that are fit, given what it was at the last view.
func turnOf(self protocol.DeviceID, view *protocol.AccountView, before Turn, fit func(protocol.DeviceView) bool) (turn Turn) {
	for _, d := range view.Devices {
		switch {
		case !fit(d):
		case d.Lost:
			turn.Since = view.Time
		case d.Device != self:
			return Turn{}
		case before.Begun:
			return before
		default:
			return Turn{Begun: true, Since: turn.Since}
		}
	}
	return Turn{}
}

func (t *turns) appendPart(b []byte) []byte {
	if t == nil {
		return b
	}
	return appendPart(b, partTurns, t)
}
