package report

import (
	"cmp"
	"math"
	"slices"

	"ferrowmere.coop/tallyline/lab/tally"
	"ferrowmere.coop/tallyline/lab/workload"
)

func (s *Spends) add(other Spends) {
	s.Saved += other.Saved
	s.Refused += other.Refused
	s.RefusedAffordable += other.RefusedAffordable
	s.Confirmed += other.Confirmed
}

// countSpends gives the fate of each event's spends.
func countSpends(plan *workload.Plan, tries []tally.Try, tip func(workload.Device) uint64) []Spends {
	slices.SortStableFunc(tries, func(a, b tally.Try) int { return cmp.Compare(a.At, b.At) })
	events := make([]Spends, len(plan.Events))
	// A restored device uses sequence numbers twice, and each is confirmed once at most.
	counted := map[int]uint64{}
	lastRefusal := -1
	for i, try := range tries {
		e := &events[try.Event]
		e.Saved += try.Saved
		e.Refused += len(try.Refused)
		if len(try.Refused) > 0 {
			lastRefusal = i
		}
		first, last := max(try.FirstSeq, counted[try.Number]+1), min(try.LastSeq, tip(try.Device))
		if first <= last {
			e.Confirmed += min(try.Saved, int(last-first+1))
			counted[try.Number] = last
		}
	}
	for i := range events {
		events[i].MeanBytes = meanBytes(tries, func(event int) bool { return event == i })
	}
	countAffordable(plan, tries[:lastRefusal+1], events)
	return events
}

func meanBytes(tries []tally.Try, counts func(event int) bool) float64 {
	var bytes, entries int
	for i := range tries {
		if counts(tries[i].Event) {
			bytes, entries = bytes+tries[i].Bytes, entries+tries[i].Measured
		}
	}
	return math.Round(10*float64(bytes)/float64(max(entries, 1))) / 10
}

// countAffordable goes through the spends again in the order they were tried,
// as if all of an account's devices had shared one purse that saw every
// payment to it at once. That is the most that any system could allow.
func countAffordable(plan *workload.Plan, tries []tally.Try, events []Spends) {
	balances := make([]int64, plan.Accounts)
	for _, try := range tries {
		limit, refused := plan.Account(try.Account).Limit, try.Refused
		for i, p := range plan.Payments(try.Step) {
			if len(refused) == 0 || int(refused[0]) != i {
				if p.Payee != workload.Nobody {
					balances[try.Account] -= p.Amount
					balances[p.Payee] += p.Amount
				}
				continue
			}
			refused = refused[1:]
			if p.Amount > 0 && p.Payee != try.Account && p.Amount <= balances[try.Account]+limit {
				events[try.Event].RefusedAffordable++
			}
		}
	}
}
