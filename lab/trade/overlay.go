package trade

import (
	"cmp"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// A trace says only who paid whom. This file is all the rest: members' devices, their signal and their
// habits. Every figure in it is an assumption, and none may be changed to flatter a design.

const (
	warmUp   = 30 // days from joining to the first trade
	coolDown = 10 // days after the last in which a member still opens the wallet

	mostDevices = 5
	// A member trades all day on one device: on these shares of days the second or a spare, and else the favourite.
	secondDays, spareDays = 0.08, 0.02
	favouriteDays         = 180 // on average, until another device is the favourite
	namingDays            = 7   // and from then until the member names it as the main device
	openAfterTrade        = 0.9 // the chance, at each spell of signal, for a device that has traded
	lostPerYear           = 0.1

	townOnline = 0.97 // of all hours
	remoteTrip = 0.05 // the chance that a remote member has signal on a day when the region has none
)

var (
	// openPerDay is the chance that the favourite, the second or a spare is opened for no trade.
	openPerDay = [...]float64{0.3, 0.15, 1. / 30}

	replaceDays = span{2, 10} // from losing a device to reporting it and enrolling another
	remoteGap   = span{2, 7}  // days between a remote region's days with signal
	// signalHours, from and until, is when wallets are opened. Outside the town there is no signal at other hours.
	signalHours = [...]span{town: {7, 22}, market: {19, 24}, remote: {10, 22}}
)

type span struct{ from, to int }

// A profile is the kind of signal that a region has.
type profile int

const (
	town profile = iota
	market
	remote
	profiles
)

// luck is a seed. A draw depends only on it and on what is being drawn, so that every design meets the same events.
type luck int

func (l luck) draw(what string, keys ...int) float64 {
	var source rand.PCG
	source.Seed(uint64(l), uint64(crc32.ChecksumIEEE([]byte(what))))
	for _, key := range keys {
		source.Seed(source.Uint64(), uint64(key))
	}
	return float64(source.Uint64()>>11) / (1 << 53)
}

// within includes both ends.
func (l luck) within(s span, what string, keys ...int) int {
	return s.from + int(l.draw(what, keys...)*float64(s.to-s.from+1))
}

// A region's members share a profile, and the days on which a remote region has signal.
type region struct {
	name, payments int
	profile        profile
	signalDays     map[int]bool
}

// assignRegions gives each member a region, and each profile about a third of the payments.
func (l luck) assignRegions(t *Trace) []*region {
	var all []*region
	named, homes := map[int]*region{}, make([]*region, len(t.members))
	for n, name := range t.regions() {
		if named[name] == nil {
			named[name] = &region{name: name, signalDays: map[int]bool{}}
			all = append(all, named[name])
		}
		homes[n] = named[name]
		homes[n].payments += t.members[n].payments
	}
	size := func(r *region) float64 { return float64(r.payments) * (0.2 + l.draw("rank", r.name)) }
	slices.SortStableFunc(all, func(a, b *region) int { return cmp.Compare(size(b), size(a)) })
	var load [profiles]int
	for _, r := range all {
		least := slices.Index(load[:], slices.Min(load[:]))
		load[least] += r.payments
		r.profile = profile((uint(least) + uint(l)) % uint(profiles))
		for d := -2 * warmUp; d < t.days(); d += 1 + l.within(remoteGap, "gap", r.name, d) {
			r.signalDays[d] = true
		}
	}
	return homes
}

func (l luck) signalOn(m *member, today int) bool {
	return m.profile != remote || m.signalDays[today] || l.draw("trip", m.n, today) < remoteTrip
}

// spellAt is the moment of a day with signal at which a member may open wallets.
func (l luck) spellAt(m *member, today int) time.Duration {
	hours := signalHours[m.profile]
	hour := float64(hours.from) + l.draw("spell", m.n, today)*float64(hours.to-hours.from)
	return time.Duration(today)*day + time.Duration(hour*float64(time.Hour))
}

func (l luck) online(m *member, today int, now time.Duration) bool {
	hour, hours := int((now-time.Duration(today)*day)/time.Hour), signalHours[m.profile]
	if m.profile == town {
		return l.draw("online", m.n, today, hour) < townOnline
	}
	return l.signalOn(m, today) && hours.from <= hour && hour < hours.to
}

// inHand is the device that a member trades with on a day, or nil if all are lost.
func (l luck) inHand(m *member, today int) *phone {
	switch x, count := l.draw("use", m.n, today), len(m.phones); {
	case count == 0:
		return nil
	case count > 1 && x < secondDays:
		return m.phones[1]
	case count > 2 && 1-x < spareDays:
		return m.phones[l.within(span{2, count - 1}, "spare", m.n, today)]
	}
	return m.phones[0]
}

// opens says whether a member opens the device of some rank in today's spell of signal.
func (l luck) opens(m *member, rank, today int) bool {
	p, chance := m.phones[rank], 1-math.Pow(1-openPerDay[min(rank, 2)], float64(today-m.lastSpell))
	if p.traded {
		chance = max(chance, openAfterTrade)
	}
	return l.draw("open", m.n, p.n, today) < chance
}

// names says whether a member who uses the favourite today gets round to naming it as the main device.
func (l luck) names(m *member, today int) bool {
	return m.main.lost || l.draw("rename", m.n, today) < 1/(namingDays*openPerDay[0])
}
