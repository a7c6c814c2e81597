package fleet

import (
	"errors"

	"ferrowmere.coop/tallyline/lab/record"
	"ferrowmere.coop/tallyline/lab/tally"
	"ferrowmere.coop/tallyline/lab/workload"
	"ferrowmere.coop/tallyline/protocol"
)

// A Result is what some devices saw.
type Result struct {
	Ledger protocol.Hash
	Record *record.Record
	Tally  *tally.Tally
}

// Merge joins the results of one run's workers or shards.
func Merge(parts ...*Result) (*Result, error) {
	all := &Result{Ledger: parts[0].Ledger, Tally: tally.New(len(parts[0].Tally.Events) - 1)}
	var records []*record.Record
	for _, part := range parts {
		if part.Ledger != all.Ledger || len(part.Tally.Events) != len(all.Tally.Events) {
			return nil, errors.New("the records are from different runs")
		}
		all.Tally.Add(part.Tally)
		records = append(records, part.Record)
	}
	var err error
	all.Record, err = record.Merge(records...)
	return all, err
}

// MarkMissing gives each device that has no trace one that says so, with what the workload alone tells of it.
func (r *Result) MarkMissing(plan *workload.Plan, ids IDs) {
	recorded := make(map[uint64]bool, len(r.Record.Traces))
	for i := range r.Record.Traces {
		recorded[r.Record.Traces[i].Device] = true
	}
	for d := range plan.Shard(0, 1) {
		trace := record.Trace{Device: uint64(ids.Device(d)), Account: uint64(ids.Account(d.Account))}
		if recorded[trace.Device] {
			continue
		}
		missing := record.Event{Kind: record.Missing}
		for _, basket := range plan.OutageBaskets(d) { // only drawn receipts cross between shards
			missing.Seq += uint64(basket.Count)
		}
		trace.Append(missing)
		if plan.EverDoes(d, workload.Restore) {
			trace.Append(record.Event{Kind: record.Restored})
		}
		r.Record.Traces = append(r.Record.Traces, trace)
		if r.Tally.Missing++; d.Slot == 0 {
			r.Record.Accounts = append(r.Record.Accounts, record.Account{ID: trace.Account, Limit: plan.Account(d.Account).Limit})
		}
	}
}
