package ledger

import (
	"slices"

	"ferrowmere.coop/tallyline/protocol"
)

// A Screen takes out of an answer what its asker may not know of other devices: how far their logs are confirmed,
// from which it could tell when they pay, and why they are barred. For a till for staff it takes out more: see staff.go.
// It does not need the ledger, so it holds nothing up.
type Screen struct {
	ledger  protocol.Hash
	steward bool
	own     []protocol.DeviceID
	keys    []protocol.PublicKey // of the devices whose receipts are shown

	staff     bool
	lateTill  bool                // see isLateTill
	askedOnly bool                // a payment is a sale only if it answers a request
	discounts bool                // protocol.OfAPaidBill marks the refund of a sale too
	siblings  []protocol.DeviceID // the account's other devices, if a till for staff asks
}

// ScreenFor returns the screen for a query that MayRead has allowed.
func (l *Ledger) ScreenFor(q *protocol.Query) Screen {
	s := Screen{ledger: l.id, steward: l.present().IsSteward(q.Key)}
	s.staff, s.askedOnly = !s.steward && l.isStaffTill(q.Account, q.Key), l.Rules() >= 3
	s.lateTill, s.discounts = s.staff && l.isLateTill(q.Account, q.Key), l.Rules() >= 4
	if len(q.Spends) == 0 || q.Account >= l.accounts.len {
		return s
	}
	for id, d := range l.devicesOf(q.Account) {
		switch {
		case s.staff && d.key != q.Key:
			s.siblings = append(s.siblings, id)
		case len(q.ShortHashes) == 0 || d.key == q.Key: // A lost device may ask with hashes, and must not watch the account's others.
			s.own = append(s.own, id)
		}
	}
	s.keys = make([]protocol.PublicKey, len(q.Shown))
	for i := range s.keys {
		if id := q.Spends[i].Device; l.hasDevice(id) {
			s.keys[i] = l.devices.at(id).key
		}
	}
	return s
}

// Apply is for a view that the history has filled in. What is withheld looks like a spend that is not confirmed.
// A signature is checked even if there is nothing to withhold, or the time that it takes would tell.
func (s Screen) Apply(q *protocol.Query, view *protocol.View) {
	if s.staff {
		s.keepToSales(q, view)
	}
	for i := range view.Spends {
		switch v := &view.Spends[i]; {
		case s.steward:
		case v.Line != nil || v.Bounced: // the account's own spend or sale, whose fate no bar can change
			if v.Barred != protocol.OK && !slices.Contains(s.own, v.Device) {
				v.Barred = protocol.OK
			}
		case slices.Contains(s.own, v.Device), i < len(s.keys) && q.Shows(s.ledger, i, s.keys[i]):
		case i < len(s.keys) && q.ShowsStretch(s.ledger, i, s.keys[i]): // no more than handing it in would tell
			v.Barred = protocol.OK
		default:
			*v = protocol.SpendView{SpendID: v.SpendID}
		}
	}
}
