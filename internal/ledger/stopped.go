package ledger

import (
	"slices"
	"sort"

	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/protocol"
)

// A stop records that a device was barred or lost while it could still show payees a grant. Stops are
// only ever added, in order of time, so those that a till has not heard of are the last few.
type stop struct {
	device      protocol.DeviceID
	barred      bool
	height      uint64
	at, expires protocol.Time // when it was stopped, and when its last grant ends
}

func (s *stop) walk(c *codec.Codec) {
	codec.Signed(c, &s.device)
	codec.Signed(c, &s.height)
	codec.Signed(c, &s.at, &s.expires)
	c.Flags(&s.barred)
}

// noteStop is called once when a device is lost, and once when it is barred.
func (l *Ledger) noteStop(id protocol.DeviceID, barred bool) {
	if d := l.devices.at(id); d.granted > 0 && l.now < l.expires(d) {
		l.stops.add(stop{device: id, barred: barred, height: l.height, at: l.now, expires: l.expires(d)})
	}
}

// reportLost takes a device out of use, and adds it to the list that tills fetch. If it is the main device, the
// account remembers that, so that its replacement becomes the main one.
func (l *Ledger) reportLost(id protocol.DeviceID) {
	d := l.editDevice(id)
	if !d.lost {
		if l.noteStop(id, false); l.Rules() >= 2 {
			d.turnEnds = l.now.Add(protocol.TurnLease)
		}
	}
	if l.mainOf(d.account) == id {
		l.editAccount(d.account).main = id
	}
	d.lost = true
}

// stoppedSince lists the devices that were stopped from a time on.
// It leaves out those whose grants have expired, since no till calls their receipts good.
func (s *state) stoppedSince(since protocol.Time) (list protocol.Stopped) {
	var longest protocol.Period
	for epoch := range s.epoch + 1 {
		longest = max(longest, s.bylaws[epoch].GrantLifetime)
	}
	since = max(since, s.now.Add(-longest))
	first := sort.Search(int(s.stops.len), func(i int) bool { return s.stops.at(uint32(i)).at >= since })
	for i := uint32(first); i < s.stops.len && s.stops.at(i).height <= s.height; i++ {
		switch stop := s.stops.at(i); {
		case stop.expires <= s.now:
		case stop.barred:
			list.Barred = append(list.Barred, stop.device)
		default:
			list.Lost = append(list.Lost, stop.device)
		}
	}
	slices.Sort(list.Barred)
	slices.Sort(list.Lost)
	return list
}
