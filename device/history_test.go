package device

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// A watchedHistory notes the most lines that one search has returned.
type watchedHistory struct {
	History
	most int
}

func (w *watchedHistory) Find(since int64, keep func(*protocol.Line) bool) Found {
	found := w.History.Find(since, keep)
	w.most = max(w.most, len(found.Lines))
	return found
}

func TestListingWhatIsOwedDoesNotHoldEveryBillThatWasPaidInParts(t *testing.T) {
	_, payer, shop := newPair(t)
	const bills = 10_000
	for n := range 2 * bills {
		ref := fmt.Sprintf("till-1-%09d/0.0%d", n/2, 2-n%2)
		shop.history = append(shop.history, protocol.Line{Kind: protocol.MovedBySpend, From: payer.Account, To: shop.Account, Amount: 1, Device: 99, Seq: uint64(n + 1), Ref: ref})
	}
	config, watched := shop.config(), &watchedHistory{History: shop}
	config.History = watched
	if open := fixture.Must(fixture.Must(Open(shop.memory.Clone(), config)).AllOpenBills()); len(open) > 0 || watched.most >= bills {
		t.Errorf("to find %d open bills, it held %d lines at once", len(open), watched.most)
	}

	var want []OpenBill
	for n := 2*bills - 1; n > 0; n -= 1000 {
		want = slices.Insert(want, 0, OpenBill{To: shop.Account, Ref: FirstRef(shop.history[n].Ref), Due: 1})
		shop.history = slices.Delete(shop.history, n, n+1)
	}
	bill := fixture.Must(ParseInvoice(shop.Ledger, fixture.Must(shop.Invoice(5))))
	bill.Amount = 2
	fixture.Must(shop.Receive(fixture.Must(payer.Pay(bill)).Receipt))
	require.ElementsMatch(t, append(want, OpenBill{To: shop.Account, Ref: FirstRef(bill.Ref), Due: 3}), fixture.Must(shop.AllOpenBills()))
}

func TestATillDoesNotKeepThePartsOfAPaidBillForGood(t *testing.T) {
	c, payer, shop := newPair(t)
	bill := fixture.Must(ParseInvoice(shop.Ledger, fixture.Must(shop.Invoice(2))))
	bill.Amount = 1
	for range 2 {
		r := fixture.Must(shop.Receive(fixture.Must(payer.Pay(bill)).Receipt))
		r.Progress = Confirmed
		fixture.Must(shop.Settle(shop.Roster().Epoch(), protocol.TimeOf(c.Now()), []Received{r}))
	}
	c.Pass(365 * day)
	shop.sync()
	shop.restart()
	if kept := len(shop.inbox.byID); kept > 0 {
		t.Errorf("a year after the bill was paid, the till still keeps %d receipts", kept)
	}
}
