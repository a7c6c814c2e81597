package device

import (
	"math"

	"ferrowmere.coop/tallyline/protocol"
)

// This file guesses what a device will spend, and makes its demand on the account's credit. Only payments that were
// made count: a refused one may be a slip of the thumb. The ledger
// takes any demand, so all of it can be tuned without touching what nodes replay.
// journal/grant-sizing.md has the measurements behind the numbers. Times are in grant lifetimes.

const (
	halfLife  = 1.5    // of what a device remembers of its use
	runningIn = 1. / 4 // how long a new main device leaves room for the member's other devices
	oneVisit  = 1. / 28
)

// habits is how a device has been used lately. Each figure fades with time.
type habits struct {
	// Online is the member's word that the device nearly always has signal when it pays.
	Online bool

	Peak     float64 // the most that it spent between two syncs
	Payments float64
	Brisk    float64 // payments after the first two between one sync and the next
	Visits   float64 // syncs, of which those within oneVisit count as one

	Noted, Visited age
	Counted        uint64 // the last entry that Payments counts
}

// SetOnline records whether the device nearly always has signal when it pays. If so it carries little,
// and leaves the rest for whichever of the account's devices fetches it.
// Refusals in town were 1.07% with it and 3.58% without (journal/grant-sizing.md, seed 11). It is
// off until the member says so, since a device that loses signal is then caught with little.
func (d *Device) SetOnline(online bool) error {
	return d.do(func() error {
		d.Habits.Online = online
		d.noteCore()
		return nil
	})
}

func (s *state) lifetimes(span age) float64 { return float64(span) / float64(s.lifetime()) }

// noteHabits takes in what the device has done since its last sync. It may be repeated if that one fails.
func (s *state) noteHabits() {
	h, now := &s.Habits, s.Clock.Age
	fade := math.Exp2(-s.lifetimes(now-h.Noted) / halfLife)
	used := s.log.end.Used - s.log.at(s.Confirmed).Used
	h.Peak = max(h.Peak*fade, float64(used))
	// What a failed sync has counted already is not counted again.
	beyond := func(free uint64) float64 {
		return max(0, float64(s.log.end.Seq)-float64(max(h.Counted, s.Confirmed+free)))
	}
	h.Payments, h.Brisk = h.Payments*fade+beyond(0), h.Brisk*fade+beyond(2)
	if h.Visits *= fade; s.lifetimes(now-h.Visited) > oneVisit {
		h.Visits, h.Visited = h.Visits+1, now
	}
	h.Noted, h.Counted = now, s.log.end.Seq
}

// demand returns a request for a refill, with no number yet.
//
// Most members pay seldom, and a payment is then a large part of their credit. Splitting it only makes
// it fit nowhere, so a main device demands nearly all until its payments have proved to be many. One or two
// payments between syncs predict little and fifty predict a lot, so only frequent payments make a Need.
func (s *state) demand() protocol.Request {
	if s.Want != Automatic {
		return protocol.Request{Demand: protocol.Demand{Want: s.Want}}
	}
	h, n := s.Habits, s.Habits.Payments
	established := min(1, s.lifetimes(s.Clock.Age)/runningIn)
	need, asMain, asOther := 12*h.Peak*(h.Brisk+0.1)/(h.Brisk+60), 0.9+established*(14/(1+0.7*n)+5/(1+n*n/400)), 0.7-0.3*established+0.18*h.Visits
	if h.Online {
		need, asMain, asOther = 0, 0.2+0.22*n/(n+3), 0
	}
	amount := func(x float64) protocol.Amount { return protocol.Amount(min(x, float64(protocol.MaxAmount))) }
	share := func(x float64) uint32 { return uint32(min(x*protocol.WholeShare, protocol.MaxShare)) }
	return protocol.Request{
		Demand: protocol.Demand{Need: amount(need), AsMain: share(asMain), AsOther: share(asOther)},
		Peak:   amount(h.Peak),
	}
}
