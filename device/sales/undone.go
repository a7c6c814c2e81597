package sales

import (
	"slices"

	"ferrowmere.coop/tallyline/protocol"
)

// An accepted loss lets back in whoever the lost blocks had shut out of an account. Only the member's devices remember who that was.

// undoneSince lists the kinds of such orders that a view from before a loss shows, and a later one does not.
func undoneSince(old, now *protocol.AccountView) (kinds []protocol.ActionKind) {
	isBack := func(d protocol.DeviceView) bool {
		return !d.Lost && slices.ContainsFunc(old.Devices, func(was protocol.DeviceView) bool { return was.Lost && was.Device == d.Device })
	}
	if slices.ContainsFunc(now.Devices, isBack) {
		kinds = append(kinds, protocol.ReportLost)
	}
	if old.Recovery != now.Recovery {
		kinds = append(kinds, protocol.ReplaceRecovery)
	}
	if old.Paused && !now.Paused {
		kinds = append(kinds, protocol.Pause)
	}
	return kinds
}

// Undone lists the kinds of order that this transaction has found an accepted loss to have undone.
func (t *Table) Undone() []protocol.ActionKind { return t.news.undone }
