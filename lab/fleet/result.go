package fleet

import (
	"errors"

	"ferrowmere.coop/tallyline/lab/record"
	"ferrowmere.coop/tallyline/lab/tally"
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
