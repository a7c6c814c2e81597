package ledger

import (
	"slices"
	"sort"

	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/protocol"
)

// An order names accounts and devices by number, and if blocks are lost, their numbers are given again. The ledger need
// not know that it has happened, for all the nodes may have gone back together. So every outcome has the id of its roll,
// an order repeats the one that its drafter saw, and it is good only for the numbers that were on that roll.

// A roll says whose the numbers are. Each block that gives out a number begins a new one. So does that in which the
// ledger resumes after a loss, since one recovery that is made twice begins two histories with one epoch's id.
type roll struct {
	id       protocol.Roll // from that block's outcome, which binds all the blocks before it
	height   uint64
	time     protocol.Time
	accounts protocol.AccountID // how many there were after it
	devices  protocol.DeviceID
}

func (r *roll) walk(c *codec.Codec) {
	c.Fixed(r.id[:])
	codec.Signed(c, &r.height)
	codec.Signed(c, &r.time)
	codec.Signed(c, &r.accounts)
	codec.Signed(c, &r.devices)
}

func (s *state) lastRoll() *roll { return s.rolls.at(s.rolls.len - 1) }

func (s *state) beginRoll(id protocol.Hash) {
	s.rolls.add(roll{protocol.Roll(id[:]), s.height, s.now, s.accounts.len, s.devices.len})
}

// rollOf returns the id of the roll that the present block leaves, given the rest of its outcome.
func (l *Ledger) rollOf(o protocol.Outcome) protocol.Roll {
	if last := l.lastRoll(); last.accounts != l.accounts.len || last.devices != l.devices.len || l.markOf(resumedSetting.of()).at.Height == l.height {
		l.beginRoll(o.Hash(l.id))
	}
	return l.lastRoll().id
}

// rollUntil returns the last roll before the first that is too new. The founding one never is.
func (s *state) rollUntil(isTooNew func(*roll) bool) *roll {
	return s.rolls.at(uint32(sort.Search(int(s.rolls.len-1), func(i int) bool { return isTooNew(s.rolls.at(uint32(i + 1))) })))
}

// isOffRoll reports whether an order names another history's roll, or a number that was given out after it was drafted.
func (s *state) isOffRoll(o *protocol.Order) bool {
	known, named := s.rollUntil(func(r *roll) bool { return r.height > o.Seen.Height }), o.Seen.Roll != protocol.Roll{}
	switch {
	case named && o.Seen.Roll != known.id:
		return true
	case o.Offline && s.present().Rules < 2: // Only its expiry tells when its drafter had the numbers, and that clock may be wrong.
		known = s.rollUntil(func(r *roll) bool { return r.height > o.Seen.Height && r.time.Add(protocol.DraftLife) > o.Expires })
	case !named && !o.Offline:
		return false
	}
	a := &o.Action
	return slices.ContainsFunc(append(a.Accounts(), a.To), func(id protocol.AccountID) bool { return known.accounts <= id && id < s.accounts.len }) ||
		slices.ContainsFunc(append([]protocol.DeviceID{a.Device, a.Spend.Device}, a.Replaces...), func(id protocol.DeviceID) bool { return known.devices <= id && id < s.devices.len })
}
