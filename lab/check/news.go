package check

import (
	"cmp"
	"slices"

	"ferrowmere.coop/tallyline/lab/record"
)

// This file judges what a sync told a device of its account. A replay keeps no lines, only a
// running digest of each account's. So it stops at the heights that a reading names, and takes notes.

// A reading is a record.Read or a record.ToldBalance.
type reading struct {
	record.Event
	device, account uint64
}

// A stop is something to do once all postings up to a height are replayed.
type stop struct {
	height  uint64
	reading int // in expectation.readings
	do      func(*replay, int)
}

// notes are what one replay has found out about a reading.
type notes struct {
	older  uint64     // how many lines the device had no need of
	found  bool       // the news's oldest line, or the balance that was told
	before record.Run // the account's lines before that one
}

func (x *expectation) readNews(trace *record.Trace, events []record.Event, found *Findings) {
	var refilledAt, before, thisSync uint64 // a sync that only reads is held to the last refill
	for _, e := range events {
		at := func(height uint64, do func(*replay, int)) {
			x.stops = append(x.stops, stop{height, len(x.readings), do})
		}
		switch e.Kind {
		case record.Syncing:
			before, thisSync = refilledAt, 0
		case record.Unheard:
			refilledAt = before
		case record.Answered:
			thisSync = min(cmp.Or(thisSync, e.Height), e.Height)
			refilledAt = thisSync
		case record.ToldBalance:
			at(e.Height-1, (*replay).watch)
			at(e.Height, (*replay).checkTold)
			x.readings = append(x.readings, reading{e, trace.Device, trace.Account})
		case record.Read:
			if e.Height < refilledAt {
				found.Broke(TrueNews, "device %d was refilled at height %d, and then read its account as of height %d", trace.Device, refilledAt, e.Height)
			}
			if at(e.Since, (*replay).countOlder); e.Count > 0 {
				at(e.OldestAt-1, (*replay).watch)
			}
			at(e.Height, (*replay).checkRead)
			x.readings = append(x.readings, reading{e, trace.Device, trace.Account})
		}
	}
}

// stopBefore carries out the stops that are due below a height.
func (r *replay) stopBefore(height uint64) {
	for stops := r.expected.stops; r.nextStop < len(stops) && stops[r.nextStop].height < height; r.nextStop++ {
		stops[r.nextStop].do(r, stops[r.nextStop].reading)
	}
}

func (r *replay) countOlder(i int) {
	r.notes[i].older = r.accounts[r.expected.readings[i].account].run.Count
}

// watch has each of the account's lines shown to a reading, until it has found what it is looking for.
func (r *replay) watch(i int) {
	a := &r.accounts[r.expected.readings[i].account]
	a.watching = append(a.watching, i)
}

// show is called before a line is added to an account.
func (r *replay) show(a *account, line uint64) {
	a.watching = slices.DeleteFunc(a.watching, func(i int) bool {
		e := &r.expected.readings[i]
		if e.Kind == record.Read && e.Oldest == line || e.Kind == record.ToldBalance && e.Amount == a.balance {
			r.notes[i].found, r.notes[i].before = true, a.run
		}
		return r.notes[i].found
	})
}

// checkTold accepts any balance that the account had in the block, since the history does not show where in it a sync was.
func (r *replay) checkTold(i int) {
	e := &r.expected.readings[i]
	if a := &r.accounts[e.account]; !r.notes[i].found && e.Amount != a.balance {
		r.broke(TrueNews, "at height %d, device %d was told of a balance of %d, which its account did not have in that block", e.Height, e.device, e.Amount)
	}
	r.accounts[e.account].watching = slices.DeleteFunc(r.accounts[e.account].watching, func(other int) bool { return other == i })
}

func (r *replay) checkRead(i int) {
	e, n := &r.expected.readings[i], r.notes[i]
	a := &r.accounts[e.account]
	if e.Amount != a.balance {
		r.broke(TrueNews, "device %d read a balance of %d at height %d, where the history has %d", e.device, e.Amount, e.Height, a.balance)
	}
	if newer := a.run.Count - n.older; e.Count > newer || e.Count < newer && !e.Cut {
		r.broke(TrueNews, "device %d read %d lines from height %d to %d, where the history has %d", e.device, e.Count, e.Since, e.Height, newer)
	} else if e.Count > 0 && (!n.found || a.run.After(n.before) != record.Run{Count: e.Count, Digest: e.Digest}) {
		r.broke(TrueNews, "the %d lines that device %d read at height %d are not the newest of its statement, in order", e.Count, e.device, e.Height)
	}
}
