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

	lost      bool // the asker was reported lost
	staff     bool
	lateTill  bool // see isLateTill
	askedOnly bool // a payment is a sale only if it answers a request
	discounts bool // protocol.OfAPaidBill marks the refund of a sale too
}

// ScreenFor returns the screen for a query that MayRead has allowed.
func (l *Ledger) ScreenFor(q *protocol.Query) Screen {
	s := Screen{ledger: l.id, steward: l.present().IsSteward(q.Key)}
	s.staff, s.askedOnly = !s.steward && l.isStaffTill(q.Account, q.Key), l.Rules() >= 3
	s.lateTill, s.discounts = s.staff && l.isLateTill(q.Account, q.Key), l.Rules() >= 4
	if len(q.Spends) == 0 || q.Account >= l.accounts.len {
		return s
	}
	recovery, inUse := l.keyOf(q.Account, q.Key)
	s.lost = !s.steward && !recovery && inUse == 0
	for id, d := range l.devicesOf(q.Account) {
		if d.key == q.Key || !s.staff && len(q.ShortHashes) == 0 { // A lost device may ask with hashes, and must not watch the account's others.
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
	limited := s.staff || s.lost
	for i := range view.Spends {
		v := &view.Spends[i]
		shown := func() bool { return i < len(s.keys) && q.Shows(s.ledger, i, s.keys[i]) }
		held := limited && shown()
		if limited && !held && !s.mayAskFor(q, v) {
			v.Line, v.Bounced = nil, false
		}
		switch {
		case s.steward:
		case v.Line != nil || v.Bounced: // the account's own spend or sale, whose fate no bar can change
			if v.Barred != protocol.OK && !slices.Contains(s.own, v.Device) {
				v.Barred = protocol.OK
			}
		case slices.Contains(s.own, v.Device), held, !limited && shown():
		case i < len(s.keys) && q.ShowsStretch(s.ledger, i, s.keys[i]): // no more than handing it in would tell
			v.Barred = protocol.OK
		default:
			*v = protocol.SpendView{SpendID: v.SpendID}
		}
	}
}

// mayAskFor reports whether a lost device or a till for staff may know of a spend without showing its receipt: only if it is
// the asker's own, or the asker's statement has it. An entry's hash proves nothing, since an entry is short enough to guess.
func (s Screen) mayAskFor(q *protocol.Query, v *protocol.SpendView) bool {
	if s.lost {
		return slices.Contains(s.own, v.Device)
	}
	return v.Line != nil && s.isAboutSale(v.Line, q.Account) && !(s.askedOnly && isRefund(v.Line))
}
