package record

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

// Merge joins the records of one run's shards.
func Merge(shards ...*Record) (*Record, error) {
	if len(shards) == 0 {
		return nil, errors.New("there is no record to merge")
	}
	all := &Record{Terms: shards[0].Terms}
	for _, s := range shards {
		if s.Terms != all.Terms {
			return nil, fmt.Errorf("the shards ran under different terms: %+v and %+v", all.Terms, s.Terms)
		}
		all.Accounts = append(all.Accounts, s.Accounts...)
		all.Traces = append(all.Traces, s.Traces...)
		all.Sightings = append(all.Sightings, s.Sightings...)
	}
	all.sort()
	all.Accounts = slices.Compact(all.Accounts)
	all.Sightings = slices.Compact(all.Sightings)
	for i := 1; i < len(all.Traces); i++ {
		if id := all.Traces[i].Device; id == all.Traces[i-1].Device {
			return nil, fmt.Errorf("device %d is in two shards", id)
		}
	}
	return all, nil
}

func (r *Record) sort() {
	slices.SortFunc(r.Accounts, func(a, b Account) int { return cmp.Compare(a.ID, b.ID) })
	slices.SortFunc(r.Traces, func(a, b Trace) int { return cmp.Compare(a.Device, b.Device) })
	slices.SortFunc(r.Sightings, func(a, b Sighting) int {
		return cmp.Or(cmp.Compare(a.Height, b.Height), cmp.Compare(a.Outcome, b.Outcome))
	})
}
