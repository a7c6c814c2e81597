// Command sizing measures how well the ledger sizes grants.
//
//	go run ./bench/sizing [-scale X] [-seed N] [-online] WORKLOAD...
//
// It plays a workload's spends and syncs through real devices and a real
// ledger, in simulated time and with no network, so it takes seconds and gives
// the same figures each time. tallyline-lab gives them on a running committee.
package main

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"log"
	"path/filepath"
	"slices"
	"time"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/clienttest"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/lab/workload"
	"ferrowmere.coop/tallyline/protocol"
)

func main() {
	scale, seed := flag.Float64("scale", 0.2, "multiplies the number of accounts"), flag.Int64("seed", 1, "seeds the draws")
	// --online shows what signal gains: refusals in long-outage fell from 3.0-3.2% to 0 (journal/grant-sizing.md). It is
	// off since paying with no signal is the hard case. Turn it on to judge devices that can fetch what they lack.
	online := flag.Bool("online", false, "devices have signal when they pay, and know it")
	flag.Parse()
	fmt.Printf("%-22s %9s %19s %14s %9s\n", "workload", "spends", "refused, affordable", "requests/sync", "stranded")
	for _, path := range flag.Args() {
		w := fixture.Must(workload.Load(path))
		w.Scale, w.Seed = *scale, *seed
		r := newRun(fixture.Must(workload.NewPlan(w, 7)), *online)
		r.play()
		fmt.Printf("%-22s %9d %18.2f%% %14.3f %8.1f%%\n", filepath.Base(path), r.tried,
			100*float64(r.refused)/float64(r.tried), float64(r.requests)/float64(r.syncs), 100*r.stranded/r.exposed)
	}
}

type run struct {
	plan      *workload.Plan
	committee *ledgertest.Committee
	client    *client.Client
	online    bool
	now       time.Time
	devices   map[workload.Device]*device.Device
	// spendable is each account's limit and income, less all that its devices have saved.
	spendable []protocol.Amount

	tried, refused, syncs, requests int
	// stranded/exposed is the mean share of its account's credit that a device
	// would strand, were it lost after a sync.
	stranded, exposed float64
}

func newRun(plan *workload.Plan, online bool) *run {
	r := &run{plan: plan, online: online, now: fixture.Founded.Std(), devices: map[workload.Device]*device.Device{}}
	now := func() time.Time { return r.now }
	r.committee = ledgertest.Found(ledgertest.Options{Nodes: 1, Now: now, Unchecked: true})
	r.client = client.New(r.committee.Founding, clienttest.Nodes{Committee: r.committee}, client.Options{})
	for n := range plan.Accounts {
		r.spendable = append(r.spendable, protocol.Amount(plan.Account(n).Limit))
		r.committee.Open(r.spendable[n])
	}
	for d := range plan.Shard(0, 1) {
		id := device.Identity{Key: fixture.Key(fmt.Sprint(d)), Account: protocol.AccountID(d.Account + 1)}
		id.Device = r.committee.Order(protocol.Action{Kind: protocol.AddDevice, Account: id.Account, Key: protocol.PublicKeyOf(id.Key)}).Device
		r.devices[d] = fixture.Must(device.Create(new(device.Memory), device.Config{Roster: r.committee.Founding, Now: now, Light: true}, id))
		fixture.Must(0, r.devices[d].SetOnline(online))
	}
	return r
}

func (r *run) play() {
	var timed []workload.Round
	for i, e := range r.plan.Events {
		for d := range r.plan.Shard(0, 1) {
			switch {
			case e.OnNodes() || !r.plan.Acts(i, d):
			case e.IsSetUp():
				r.round(workload.Round{Device: d, Event: i})
			default:
				for round, more := r.plan.FirstRound(i, d), true; more; round, more = r.plan.NextRound(round) {
					timed = append(timed, round)
				}
			}
		}
	}
	slices.SortStableFunc(timed, func(a, b workload.Round) int { return cmp.Compare(a.Due, b.Due) })
	stretch := ledgertest.Lifetime.Seconds() / (r.plan.GrantLifetime * r.plan.TimeScale) // to the committee's lifetime of a grant
	for _, round := range timed {
		r.now = fixture.Founded.Std().Add(time.Duration(stretch * float64(round.Due)))
		r.round(round)
	}
}

func (r *run) round(round workload.Round) {
	for i, action := range r.plan.Events[round.Event].Do {
		if r.devices[round.Device] == nil {
			return
		}
		switch action {
		case workload.Lose:
			delete(r.devices, round.Device)
		case workload.Spend, workload.Pay:
			r.spend(workload.Step{Device: round.Device, Event: round.Event, Round: round.Index, Action: i})
		case workload.Sync:
			r.sync(round.Device)
		default:
			log.Fatalf("only spend, sync and lose can be played, not %s", action)
		}
	}
}

func (r *run) spend(step workload.Step) {
	for _, p := range r.plan.Payments(step) {
		r.tried++
		bill := device.Bill{To: protocol.AccountID(p.Payee + 1), Amount: protocol.Amount(p.Amount)}
		if d := r.devices[step.Device]; r.online && fixture.Must(d.Status()).Remaining < bill.Amount {
			fixture.Must(r.client.Fetch(context.Background(), d, bill.Amount))
		}
		if _, err := r.devices[step.Device].Spend(bill); err == nil {
			r.spendable[step.Account] -= bill.Amount
			r.spendable[p.Payee] += bill.Amount
		} else if bill.Amount <= r.spendable[step.Account] {
			r.refused++
		}
	}
}

func (r *run) sync(who workload.Device) {
	before := r.committee.Height()
	synced := fixture.Must(r.client.Sync(context.Background(), r.devices[who], 0))
	r.syncs, r.requests = r.syncs+1, r.requests+int(r.committee.Height()-before)
	if credit := r.spendable[who.Account]; credit > 0 && r.plan.Account(who.Account).Devices > 1 {
		r.stranded += float64(synced.Remaining) / float64(credit)
		r.exposed++
	}
}
