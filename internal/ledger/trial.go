package ledger

import (
	"os"
	"strings"

	"ferrowmere.coop/tallyline/protocol"
)

// This file is a trial, for journal/who-sizes-grants.md. It sizes each grant as a device could if every answer told
// it all of its household: by the same policy, from the last answer that it had. The ledger then only caps that.
// The device's memory is kept here, to save inventing a format for it.
//
// TRIAL_SIZING is "amount" or "fraction", with "+again" if a device that is left short asks a second time.
var trial = os.Getenv("TRIAL_SIZING")

type told struct {
	household
	used uint64
}

// named is the refill that a device would get for what it can name. Its first is exact, as if its enrolment had just told it.
func (l *Ledger) named(id protocol.DeviceID, now *household) (more protocol.Amount) {
	self := now.members[0]
	if last, ok := l.told[id]; !ok || self.Set() {
		return now.refill()
	} else {
		h := last.household
		h.free += h.members[0].escrow - protocol.Amount((l.devices.at(id).used-last.used)&maxMeter) - self.escrow
		h.members[0], h.peak = self, now.peak
		target, leave := h.target(), h.free-h.available()
		if then := h.credit(); strings.HasPrefix(trial, "fraction") && then > 0 {
			scale := float64(now.credit()) / float64(then)
			target, leave = protocol.Amount(float64(target)*scale), protocol.Amount(float64(leave)*scale)
		}
		more = max(0, min(min(target, self.cap)-self.escrow, now.free-max(0, leave)))
	}
	if now.fetches(now.free) {
		return max(more, now.fetch-self.escrow)
	}
	return more
}

// tell gives the device its household. A Keep above the allowance stands for its deciding to ask again.
func (l *Ledger) tell(id protocol.DeviceID, request protocol.Request, s *protocol.Standing) {
	if l.told == nil {
		l.told = map[protocol.DeviceID]told{}
	}
	h := l.household(id, request)
	l.told[id] = told{*h, l.devices.at(id).used}
	if more := h.refill(); request.Number > 0 && strings.HasSuffix(trial, "+again") && more > h.credit()/tolerance {
		s.Keep = s.Allowance + more
	}
}
