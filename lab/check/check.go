// Package check holds a run's record, and what the nodes report afterwards,
// against each of Tallyline's promises.
//
// It shares no arithmetic with the system: it knows only the public formats,
// and must never import the ledger. It works in three steps. The traces give
// what to expect of the history (expect.go). Each node's history is added up
// from the start and held against that (replay.go), with what syncs read on the way (news.go), and then against the
// node's own balances and statements (accounts.go). Last, each device's conduct is
// judged by the grants that it had been shown (conduct.go), and what it said of its
// receipts by the history (receipts.go).
package check

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"ferrowmere.coop/tallyline/lab/record"
	"ferrowmere.coop/tallyline/protocol"
)

// A Node is one honest node's word on the ledger. All nodes of one check speak
// as of the same height, reached after every device has stopped.
type Node interface {
	Name() string
	// Accounts yields every account, the reserve included.
	Accounts(ctx context.Context, yield func(*protocol.AccountView)) error
	// History yields every posting, in the ledger's order.
	History(ctx context.Context, yield func(*Posting)) error
	// Statement yields an account's statement, oldest line first.
	Statement(ctx context.Context, account uint64, yield func(*protocol.Line)) error
}

// PostingKind says what a posting does.
type PostingKind uint8

// The first is an entry of a device's log; the others move money between
// the reserve and an account.
const (
	Spend PostingKind = iota
	Advance
	Repayment
	MonthlyDues
	SalesDues
	OpeningBalance
)

// A Posting is one step of the history.
type Posting struct {
	Kind        PostingKind
	Height      uint64
	Time        protocol.Time // the block's
	From, To    uint64
	Device, Seq uint64
	Amount      int64
}

// Report is the checker's verdict.
type Report struct {
	Broken []Breach
	// Tips is how far each device's log is confirmed, by device id.
	Tips []uint64
	// Spends is how many spends the history holds.
	Spends uint64
}

// Run checks a record against the nodes that never lied. An error means that
// the check could not be made, not that a promise was broken.
func Run(ctx context.Context, rec *record.Record, nodes []Node) (*Report, error) {
	if len(nodes) == 0 {
		return nil, errors.New("there is no honest node to check the record against")
	}
	found := new(Findings)
	checkSightings(rec.Sightings, found)
	expected, err := expect(rec, found)
	if err != nil {
		return nil, err
	}

	history := replayAll(ctx, nodes, expected, found)
	if ctx.Err() != nil {
		return nil, fmt.Errorf("%w; by then the check had found %v", ctx.Err(), found.List())
	}

	report := new(Report)
	if history != nil {
		if err := checkConduct(rec, history, found); err != nil {
			return nil, err
		}
		history.checkReceipts()
		report.Tips, report.Spends = history.totals()
	}
	report.Broken = found.List()
	return report, nil
}

// rowsAtOnce bounds the accounts, devices and readings of the replays that run together. Each takes some 200 bytes.
const rowsAtOnce = 30_000_000

// replayAll holds each node's history against the expectation and against the first that can be read, which it returns.
func replayAll(ctx context.Context, nodes []Node, x *expectation, found *Findings) (first *replay) {
	replays := make([]*replay, len(nodes))
	var reading sync.WaitGroup
	for i, node := range nodes { // A node answers for its accounts only at recent heights, so none waits its turn for that.
		replays[i] = &replay{node: node, expected: x, found: found}
		reading.Go(func() { replays[i].reported, replays[i].err = readAccounts(ctx, node) })
	}
	reading.Wait()
	for some := range slices.Chunk(replays, max(2, rowsAtOnce/(x.accounts+len(x.logs)+len(x.readings)))) {
		for _, r := range some {
			reading.Go(func() { r.run(ctx) })
		}
		reading.Wait()
		for _, r := range some {
			if r.err != nil {
				r.broke(SameHistory, "its history cannot be read: %v", r.err)
			} else if first == nil {
				first = r
			} else {
				first.compare(r)
			}
		}
		clear(some)
	}
	return first
}

// checkSightings relies on a record's sightings being sorted and distinct.
func checkSightings(sightings []record.Sighting, found *Findings) {
	for i := 1; i < len(sightings); i++ {
		if a, b := sightings[i-1], sightings[i]; a.Height == b.Height {
			found.Broke(NeverReversed, "two outcomes were certified at height %d: %016x and %016x", a.Height, a.Outcome, b.Outcome)
		}
	}
}
