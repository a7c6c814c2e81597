// Package soak draws small, rough workloads from seeds: every kind of device
// action on every kind of link, under overlapping faults of nodes.
package soak

import (
	"math"
	"math/rand/v2"
	"slices"

	"ferrowmere.coop/tallyline/lab/workload"
)

// span is how many seconds the rounds of a soak go on.
const span = 20

// Faults that spoil a node, so that it counts against f for good, and faults that any number of nodes may meet.
var (
	lies      = []workload.Action{workload.LieYes, workload.LieSplit, workload.LieJunk, workload.LieSlow}
	diskHarms = []workload.Action{workload.Wipe, workload.OldDisk, workload.TornTail, workload.FlippedBit}
	outages   = []workload.Action{workload.Kill, workload.Kill, workload.Pause, workload.Partition, workload.Partition, workload.Restart}
)

type drawer struct {
	*rand.Rand
	nodes int
}

// Draw makes a seed's workload, for a committee of so many nodes.
func Draw(seed int64, nodes int) *workload.Workload {
	d := drawer{rand.New(rand.NewPCG(uint64(seed), 0)), nodes}
	return &workload.Workload{
		Seed: seed, Scale: 1, TimeScale: 1,
		GrantLifetime: pick(d, 4.0, 8, 86400), // the short ones bring holds and advances
		Groups:        groups(),
		Events:        slices.Concat(d.trade(), d.faults(), hardships()),
	}
}

func groups() workload.Groups {
	devices, limit := workload.Between(1, workload.MaxDevices), workload.Draw{Lo: 50, Hi: 5000, K: 3}
	return workload.Groups{
		{Name: "town", Accounts: 60, Devices: devices, CreditLimit: limit, RTT: workload.Between(0, 40)},
		{
			Name: "farms", Accounts: 30, Devices: devices, CreditLimit: limit, ClockOffset: workload.Between(-1e6, 1e6),
			RTT: workload.Between(50, 400), Kbits: new(workload.Between(60, 1000)),
		},
		{Name: "unlucky", Accounts: 15, Devices: workload.Between(2, 3), CreditLimit: limit},
		{Name: "cheats", Accounts: 8, Devices: workload.Constant(2), CreditLimit: limit},
		{Name: "vendor", Accounts: 1, Devices: workload.Constant(workload.MaxDevices)},
		{Name: "misdated", Accounts: 15, Devices: devices, CreditLimit: limit},
	}
}

// trade is what the devices do.
func (d drawer) trade() []workload.Event {
	const spend, sync = workload.Spend, workload.Sync
	everyday := rounds(7, spend, sync)
	everyday.Together = d.IntN(2) == 0
	patchy := rounds(4, spend, sync)
	patchy.For, patchy.Nodes = new(workload.Between(0, 0.5)), d.some(1+d.IntN(d.nodes))
	toVendor := rounds(4, spend)
	toVendor.To = []string{"vendor"}
	return []workload.Event{
		{Do: []workload.Action{sync}, Times: 1, Every: workload.Constant(1)},
		only(everyday, nil, 0, 1, 2),
		patchy,
		toVendor,
		only(rounds(1, sync, spend), nil, 3, 4),
		only(rounds(2, spend, workload.Surrender), nil, 1),
		only(rounds(1, workload.Replay), nil, 0, 3),
		rounds(2, workload.Crash),
		only(rounds(1, spend, workload.Lose), []string{"unlucky"}, 0),
		only(rounds(2, spend, sync, workload.Restore, spend, sync), []string{"cheats"}, 0),
	}
}

// hardships are what can mislead a payee or cost a payer credit: receipts, some of them
// for accounts that are not open, syncs that reach nobody, and clocks that jump both ways.
func hardships() []workload.Event {
	const wrong, right = workload.WrongClock, workload.RightClock
	receipts := rounds(4, workload.Pay)
	receipts.Spends, receipts.Unopened = new(workload.Between(0, 3)), 0.1
	events := []workload.Event{
		rounds(2, workload.Sync),
		only(rounds(2, wrong, workload.Sync, workload.Crash, right), []string{"misdated"}),
		only(rounds(2, wrong), []string{"misdated"}),
		only(rounds(3, right), []string{"misdated"}),
	}
	for i := range events {
		events[i].Nodes, events[i].For, events[i].By = []int{}, new(workload.Constant(0.1)), new(workload.Between(-1.7e9, 1e9))
	}
	return append(events, receipts)
}

// rounds spreads so many rounds over the span.
func rounds(times int, do ...workload.Action) workload.Event {
	gap := workload.Between(0, span/float64(times))
	return workload.Event{
		Do: do, At: new(gap), Times: times, Every: workload.Between(gap.Hi/2, gap.Hi),
		Spends: &workload.Draw{Lo: 0, Hi: 30, K: 4}, Amount: &workload.Draw{Lo: 1, Hi: 120, K: 3}, Skew: new(2.0),
	}
}

func only(e workload.Event, who []string, slots ...int) workload.Event {
	e.Who, e.Slots = who, slots
	return e
}

// faults spoils at most f nodes. The rest only costs time, so it may hit any number at once.
func (d drawer) faults() (events []workload.Event) {
	order, f := d.Perm(d.nodes), (d.nodes-1)/3
	for _, node := range order[:min(d.IntN(f+2), f)] {
		if d.IntN(2) == 0 {
			events = append(events, d.fault(span, []int{node}, pick(d, lies...), pick(d, lies...)))
		} else {
			events = append(events, d.fault(3, []int{node}, pick(d, diskHarms...)))
		}
	}
	// A newcomer starts with an empty disk, so it too needs room under f.
	if len(events) < f && d.IntN(4) == 0 {
		events = append(events, d.fault(0, order[d.nodes-1:], workload.Replace))
	}
	for range 2 + d.IntN(4) {
		events = append(events, d.fault(5, d.some(pick(d, 1, f, f, f+1, f+1, d.nodes)), pick(d, outages...)))
	}
	return events
}

func (d drawer) fault(longest float64, nodes []int, do ...workload.Action) workload.Event {
	return workload.Event{
		Do: slices.Compact(do), Nodes: nodes, Times: 1, Every: workload.Constant(1),
		At: d.seconds(span - max(longest, span/4)/1.5), For: d.seconds(longest),
	}
}

func (d drawer) seconds(most float64) *workload.Draw {
	return new(workload.Constant(math.Round(d.Float64()*most*100) / 100))
}

func (d drawer) some(n int) []int { return d.Perm(d.nodes)[:n] }

func pick[T any](d drawer, options ...T) T { return options[d.IntN(len(options))] }
