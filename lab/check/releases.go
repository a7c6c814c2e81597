package check

import (
	"slices"

	"ferrowmere.coop/tallyline/lab/record"
)

// releases follows what a device has given back. The history does not show that, so a release counts
// from the first point at which the ledger could have had it. The device had stopped using it by then.
type releases struct {
	next int            // in the log's releases
	due  []record.Event // sent, and waiting for the log to reach them

	// On the grants won by requests up to through, the device may spend no more than upTo in all.
	through uint64
	upTo    int64

	unheard int64 // what it has released, and the ledger may still hold
	lapsed  int64 // what it has released, and another copy of it may have spent
}

func (r *replay) takeReleases(id uint64) {
	d, log := &r.devices[id], r.expected.logs[id]
	for ; d.next < len(log.releases) && log.releases[d.next].Height < r.height; d.next++ {
		d.due = append(d.due, log.releases[d.next])
	}
	d.due = slices.DeleteFunc(d.due, func(e record.Event) bool {
		if e.Seq == d.tip && e.Request >= d.granted {
			if e.Request > d.through || d.spent+e.Amount < d.upTo {
				d.through, d.upTo = max(d.through, e.Request), d.spent+e.Amount
			}
			back := max(0, d.carries-e.Amount)
			d.unheard, d.lapsed = d.unheard+back, d.lapsed+back
			r.carry(d, log, d.carries-back)
		}
		return e.Seq <= d.tip
	})
}

// usable is what the device has not released of a standing's allowance.
func (d *device) usable(s *standing) int64 {
	if s.granted > d.through || d.through == 0 {
		return s.allowance
	}
	return min(s.allowance, max(0, d.upTo-d.spent))
}
