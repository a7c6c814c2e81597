package ledger_test

import (
	"syscall"
	"testing"
	"time"

	p "ferrowmere.coop/tallyline/protocol"
)

// One account syncs once in each of 16,000 blocks (7 minutes at 40 blocks a second). A steward then names it 2,000 times at the old height.
func TestLong_AChosenReportHoldsTheLedgerNoLongerThanOthers(t *testing.T) {
	w := newWorld(t)
	a, other := w.open(1_000_000_00, 1), w.open(100, 1)
	d, old := a.phones[0], w.Height()
	head, demand := d.Head(0), d.demand // d.sync would hash the whole log twice for each, which takes minutes.
	demand.Want = 1000
	for n := range uint64(16000) {
		w.now = w.now.Add(5000) // which keeps the device within its budget of bytes
		segment := p.NewSegment(d.Device, d.grant.Tip+1, head, d.Entries[d.grant.Tip:])
		head = segment.HeadAt(segment.Last())
		equal(t, d.send(p.SignSync(coop.Ledger, d.Key, segment, head, p.Request{Number: n + 1, Demand: demand})), p.OK)
		d.pay(other, 1)
	}
	cost := func(height uint64) time.Duration {
		q := &p.Query{Kind: p.QueryReport, Report: p.Chosen, Height: height}
		for range p.MaxPage {
			q.Accounts = append(q.Accounts, a.id)
		}
		var x, y syscall.Rusage
		syscall.Getrusage(0, &x)
		if _, err := w.Report(q); err != nil {
			t.Fatal(err)
		}
		syscall.Getrusage(0, &y)
		took := time.Duration(y.Utime.Nano() - x.Utime.Nano())
		t.Logf("%d blocks back: a query of %d bytes takes %v of CPU under the ledger's lock", w.Height()-height, len(q.Encode(coop.Ledger)), took)
		return took
	}
	if cost(w.Height()); cost(old) > 50*time.Millisecond {
		t.Error("blocks would wait too long for it")
	}
}
