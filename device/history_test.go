package device

import (
	"fmt"
	"testing"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/internal/testkit/knownbug"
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
	if knownbug.Shown(t, 436, "lines at once") {
		return
	}
	_, payer, shop := newPair(t)
	const bills = 10_000
	for n := range 2 * bills {
		ref := fmt.Sprintf("till-1-%09d/0.0%d", n/2, 2-n%2)
		shop.history = append(shop.history, protocol.Line{Kind: protocol.MovedBySpend, From: payer.Account, To: shop.Account, Amount: 1, Device: 1, Seq: uint64(n + 1), Ref: ref})
	}
	config, watched := shop.config(), &watchedHistory{History: shop}
	config.History = watched
	if open := fixture.Must(fixture.Must(Open(shop.memory.Clone(), config)).AllOpenBills()); len(open) > 0 || watched.most >= bills {
		t.Errorf("to find %d open bills, it held %d lines at once", len(open), watched.most)
	}
}
