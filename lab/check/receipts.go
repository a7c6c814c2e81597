package check

import (
	"cmp"
	"slices"
	"time"

	"ferrowmere.coop/tallyline/lab/record"
	"ferrowmere.coop/tallyline/protocol"
)

// Every receipt is judged, though a record has no room to name each. Payers mark the
// spends that had receipts. Payees add up the fingerprints of those that they call
// confirmed, and list the rest. So for each account, the marked spends that the
// history credits to it, less those listed, must come to its devices' sums.

// A namedReceipt is one that a payee's trace lists or samples.
type namedReceipt struct {
	record.Receipt
	Kind          record.Kind
	Fate          record.Fate
	At            time.Duration
	index         int // in expectation.named
	till, account uint64
	shown         protocol.Time
	refilledAt    uint64 // the height of the first answer to the till's latest sync
}

// A receiptEnd is what the history made of a named receipt.
type receiptEnd struct {
	credited bool // that very spend reached the payee's statement
	marked   bool // its payer marked it
	height   uint64
	time     protocol.Time
}

func (x *expectation) readReceipts(trace *record.Trace, events []record.Event, found *Findings) {
	var refilledAt, thisSync uint64 // a sync that only reads is held to the last refill
	calendar := record.Calendar{Began: trace.Began}
	for _, e := range events {
		calendar.Note(e)
		switch e.Kind {
		case record.Syncing:
			thisSync = 0
		case record.Answered:
			thisSync = min(cmp.Or(thisSync, e.Height), e.Height)
			refilledAt = thisSync
		case record.Credited:
			sum := x.credited[trace.Account]
			x.credited[trace.Account] = lineSum{sum.count + e.Count, sum.digest + e.Digest}
		case record.Unlisted:
			found.Broke(ReceiptsSettle, "device %d still waits for %d receipts", trace.Device, e.Count)
			x.unlisted[trace.Account] = true
		case record.Missing:
			x.unlisted[trace.Account] = true
		case record.Listed, record.Sampled:
			shown := calendar.Date(e.At + calendar.SetBack())
			x.named = append(x.named, &namedReceipt{record.Receipt{Payer: e.Payer, Seq: e.Seq, Amount: e.Amount}, e.Kind, e.Fate, e.At, len(x.named), trace.Device, trace.Account, shown, refilledAt})
		}
	}
}

// fileReceipts gives each payer's log the named receipts that it gave, in its order.
func (x *expectation) fileReceipts() {
	bySeq := slices.SortedFunc(slices.Values(x.named), func(a, b *namedReceipt) int { return cmp.Compare(a.Seq, b.Seq) })
	for _, n := range bySeq {
		if log := x.log(n.Payer); log != nil {
			log.named = append(log.named, n)
		}
	}
}

func (x *expectation) log(device uint64) *deviceLog {
	if device >= uint64(len(x.logs)) {
		return nil
	}
	return x.logs[device]
}

// postReceipt notes a spend that reached its payee.
func (r *replay) postReceipt(p *Posting, d *device, log *deviceLog) {
	marked := p.Seq <= log.receiptsUpTo || d.nextSubtotal < len(log.subtotals) && log.subtotals[d.nextSubtotal].receipts
	if marked {
		r.accounts[p.To].receipts.add(record.ReceiptDigest(p.Device, p.Seq, p.To, p.Amount))
	}
	for ; d.nextNamed < len(log.named) && log.named[d.nextNamed].Seq <= p.Seq; d.nextNamed++ {
		if n := log.named[d.nextNamed]; n.Seq == p.Seq && n.account == p.To && n.Amount == p.Amount {
			r.receiptEnds[n.index] = receiptEnd{true, marked, p.Height, p.Time}
		}
	}
}

func (r *replay) checkReceipts() {
	sums := r.expected.credited
	for _, n := range r.expected.named {
		end := r.receiptEnds[n.index]
		if n.Kind == record.Sampled {
			r.checkSample(n, end)
			continue
		}
		if r.checkListed(n, end); end.marked {
			sum := sums[n.account]
			sum.add(record.ReceiptDigest(n.Payer, n.Seq, n.account, n.Amount))
			sums[n.account] = sum
		}
	}
	for id := range r.accounts {
		switch paid, told := r.accounts[id].receipts, sums[uint64(id)]; {
		case r.expected.unlisted[uint64(id)]: // reported already, or its record is missing
		case told.count < paid.count:
			r.broke(ReceiptsSettle, "account %d was paid with %d receipts, and its devices know of %d", id, paid.count, told.count)
		case told != paid:
			r.broke(ConfirmedIsPaid, "the devices of account %d call other receipts confirmed (%d, digest %x) than it was paid (%d, digest %x)",
				id, told.count, told.digest, paid.count, paid.digest)
		}
	}
}

func (r *replay) checkListed(n *namedReceipt, end receiptEnd) {
	payer := r.expected.log(n.Payer)
	if payer == nil {
		r.broke(ReceiptsSettle, "device %d has a receipt from device %d, which does not exist", n.till, n.Payer)
		return
	}
	refused := n.Fate == record.Rejected || n.Fate == record.TurnedAway
	switch {
	case n.Fate == record.Confirmed && !end.credited:
		r.broke(ConfirmedIsPaid, "device %d shows entry %d of device %d as confirmed, which is not in its payee's statement", n.till, n.Seq, n.Payer)
	case refused && !payer.forked && end.credited:
		r.broke(NeverPaysTwice, "device %d refused the receipt for entry %d of device %d, which was charged for it", n.till, n.Seq, n.Payer)
	case n.Fate == record.Rejected && !payer.forked:
		r.broke(ReceiptsSettle, "device %d gave up on entry %d of device %d, which is honest", n.till, n.Seq, n.Payer)
	case n.Fate == record.Waiting && !r.expected.logs[n.till].lost:
		r.broke(ReceiptsSettle, "device %d still waits for entry %d of device %d (in the history: %v)", n.till, n.Seq, n.Payer, end.credited)
	}
}

// checkSample judges when a device knew a receipt's fate, which the sums cannot show.
func (r *replay) checkSample(n *namedReceipt, end receiptEnd) {
	switch {
	case n.Fate == record.Confirmed && (!end.credited || !r.mayBePast(end.time, n.shown)):
		r.broke(ConfirmedIsPaid, "at %v, device %d showed entry %d of device %d as confirmed, which was not in its payee's statement", n.At, n.till, n.Seq, n.Payer)
	case n.Fate == record.Waiting && end.credited && end.height < n.refilledAt:
		r.broke(ReceiptsSettle, "device %d was informed at height %d, and still waited for entry %d of device %d, confirmed at height %d",
			n.till, n.refilledAt, n.Seq, n.Payer, end.height)
	}
}
