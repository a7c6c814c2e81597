package device

import "ferrowmere.coop/tallyline/protocol"

// After an accepted loss, all that the committee said before may be gone, and heights and numbers may be given out again.
// So the facts in a device's record are stamped, as those in its table are, and each counts only until the next loss.

// stamps are the epochs as of which some facts are known. A stray has its own.
type stamps struct {
	Newest, AtHome, Stopped, Confirmed uint32
	// Doubted is the last entry that was confirmed before a loss, and so may have met another fate since.
	Doubted uint64
}

// counts reports whether what was known in an epoch still holds.
func (s *state) counts(epoch uint32) bool { return !s.roster.LossAcceptedSince(epoch) }

// restamp is for a fact that has just been heard. One that still counts keeps its stamp, so most devices store none.
func (s *state) restamp(epoch *uint32) {
	if !s.counts(*epoch) {
		*epoch = s.roster.Epoch()
	}
}

// newest returns the highest block height that the device has been told of since any loss.
func (s *state) newest() uint64 {
	if !s.counts(s.stamps.Newest) {
		return 0
	}
	return s.Newest
}

func (s *state) saw(answer protocol.Stamp) (newer bool) {
	if newer = answer.Height > s.newest() && answer.Epoch <= s.roster.Epoch() && s.counts(answer.Epoch); newer {
		s.Newest = answer.Height
		s.restamp(&s.stamps.Newest)
	}
	return newer
}

func (s *state) atHome() bool { return s.AtHome && s.counts(s.stamps.AtHome) }

// doubted returns the entry up to which being Confirmed does not show that a spend was paid.
func (s *state) doubted() uint64 {
	if !s.counts(s.stamps.Confirmed) {
		return max(s.stamps.Doubted, s.Confirmed)
	}
	return s.stamps.Doubted
}

func (s *state) setConfirmed(tip uint64) {
	s.stamps.Doubted, s.Confirmed = s.doubted(), tip
	s.restamp(&s.stamps.Confirmed)
}

// stoppedSince returns the time from which the device has yet to hear of barred and lost devices.
func (s *state) stoppedSince() protocol.Time {
	if !s.knowsStopped() {
		return 1
	}
	return max(s.ownStall().Heard, 1)
}

// knowsStopped reports whether its list of those still holds. The first format marked one that did not by a Heard of 0.
func (s *state) knowsStopped() bool {
	return s.counts(s.stamps.Stopped) && (s.ownStall().Heard != 0 || len(s.ownStall().stopped) == 0)
}
