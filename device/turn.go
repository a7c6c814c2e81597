package device

import (
	"cmp"

	"ferrowmere.coop/tallyline/protocol"
)

// A Turn is the time for which a device has had the payments that name no device. The zero Turn has not begun.
type Turn struct {
	Begun bool `json:"begun,omitzero"`
	// Since is a certified time by which the devices that came before it were gone, or 0 if there were none.
	// If the turn has not begun, it is the time until which the device has resigned, if it has.
	Since protocol.Time `json:"since,omitzero"`
}

func (t Turn) covers(at protocol.Time) bool { return t.Begun && at >= t.Since }

// turns are a device's two Turns, and the view at which either last changed. Devices cannot talk to each other, so the
// rule must not change while they are apart: it goes by their age, and a device takes over only from one that is gone.
// A turn dates from when the device heard of it, which the ledger does not know.
type turns struct {
	Takes   Turn // as the oldest device in use, it calls good the receipts that name none
	Refunds Turn // as the oldest in use that can pay, it refunds those, and what receive-only devices took
	Height  uint64
	Time    protocol.Time
}

func (s *state) ownTurns() *turns { return cmp.Or(s.turns, &turns{}) }

// keepTurns takes in a certified view of the device's account.
func (d *Device) keepTurns(view *protocol.AccountView) {
	old := d.ownTurns()
	if !old.Takes.Begun && view.Time <= old.Takes.Since {
		return
	}
	now := turns{
		Takes:   turnOf(d.Device, view, old.Takes, func(protocol.DeviceView) bool { return true }),
		Refunds: turnOf(d.Device, view, old.Refunds, func(v protocol.DeviceView) bool { return !v.ReceiveOnly }),
		Height:  view.Height, Time: view.Time,
	}
	late := view.Height < old.Height && view.Time <= old.Time // after a rollback, the newer view may have the lower height
	if !late && (now.Takes != old.Takes || now.Refunds != old.Refunds) {
		d.turns = &now
		d.unsaved = d.turns.appendPart(d.unsaved)
	}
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

// hasTurn reports whether a payment that names no device, and was made under a grant of some time, falls in one of the device's turns.
// A device that was reported lost may not have heard. So each holds its turn on a lease, and the next waits until that has run out.
func (d *Device) hasTurn(turn Turn, grantedAt protocol.Time, view *protocol.AccountView) bool {
	if view == nil || grantedAt >= max(d.ownTurns().Time, d.Heard.Time).Add(protocol.TurnLease) {
		return false
	}
	for _, older := range view.Devices {
		if older.Lost && older.Device < d.Device && turn.Since != 0 && grantedAt < cmp.Or(older.TurnEnds, turn.Since.Add(protocol.TurnLease)) {
			return false
		}
	}
	return turn.covers(grantedAt)
}

// Resign gives up the device's turns until it reads its account after a time. Before it signs an order that reports
// it lost, it must resign until that expires, since its successor does not wait, and the order may be carried out unheard.
func (d *Device) Resign(until protocol.Time) error {
	return d.do(func() error {
		old := d.ownTurns()
		if !old.Takes.Begun {
			until = max(until, old.Takes.Since)
		}
		d.turns = &turns{Takes: Turn{Since: until}, Height: old.Height, Time: old.Time}
		d.unsaved = d.turns.appendPart(d.unsaved)
		return nil
	})
}
