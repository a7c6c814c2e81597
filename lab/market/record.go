package market

import (
	"fmt"
	"sync"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/lab/check"
	"ferrowmere.coop/tallyline/protocol"
)

// The promises that only a market checks. docs/promises.md explains each.
const (
	ReceiptsJudged check.Promise = "receipts_judged"
	CheatsBarred   check.Promise = "cheats_barred"
	TrueReads      check.Promise = "true_reads"
	OrdersOnce     check.Promise = "orders_once"
	OrdersHold     check.Promise = "orders_hold"
	KeysLimited    check.Promise = "keys_limited"
	NoFalseRefusal check.Promise = "no_false_refusal"
	RightDues      check.Promise = "right_dues"
	RightPayOuts   check.Promise = "right_pay_outs"
	MadeGoodOnce   check.Promise = "made_good_once"
)

// A spend is what a device saved, as a statement should show it.
type spend struct {
	protocol.SpendID
	from, to protocol.AccountID
	amount   protocol.Amount
	ref      string
	refund   protocol.SpendID
}

func spendIn(l protocol.Line) spend {
	return spend{protocol.SpendID{Device: l.Device, Seq: l.Seq}, l.From, l.To, l.Amount, l.Ref, l.Refund}
}

func spendOf(r device.Received) spend {
	return spend{r.SpendID, r.From, r.To, r.Amount, r.Ref, r.Refund}
}

// A receipt is one that a till accepted.
type receipt struct {
	payer, till *trader
	payment     *protocol.Payment
	good        bool // the till called it so
	progress    device.Progress
	// elsewhere is what the account's other till, which was shown it too, has come to believe.
	elsewhere device.Progress
}

// A request is a sync's request, which was sequenced above one height and answered at another.
type request struct {
	*trader
	above, at uint64
	verdict   protocol.Code
	won       bool
}

// A page is the newest lines of an account's statement at a height.
type page struct {
	account protocol.AccountID
	height  uint64
	lines   []protocol.Line
}

// A record is what the market did and was told. It is safe for concurrent use.
type record struct {
	check.Findings

	mu        sync.Mutex
	counts    map[string]int
	saved     map[spend]*trader
	receipts  map[spend]*receipt
	early     map[protocol.AccountID][]earlyReceipt
	shownPaid map[spend]bool // by their payers, of those to accounts that were opened late or never
	requests  []request
	views     map[protocol.AccountID][]*protocol.AccountView
	pages     []page
	decisions []decision
}

func newRecord() record {
	return record{
		counts: map[string]int{}, saved: map[spend]*trader{}, receipts: map[spend]*receipt{},
		early: map[protocol.AccountID][]earlyReceipt{}, shownPaid: map[spend]bool{},
		views: map[protocol.AccountID][]*protocol.AccountView{},
	}
}

// note counts one thing that happened, and records it with keep.
func (r *record) note(what string, keep func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.counts[what]++
	keep()
}

func (r *record) count(what string) { r.note(what, func() {}) }

func (r *record) viewed(v *protocol.AccountView) {
	r.note("balances_read", func() { r.views[v.Account] = append(r.views[v.Account], v) })
}

// expect checks that an operation ended with the one code that it may have.
func (r *record) expect(p check.Promise, want protocol.Code, err error, format string, args ...any) {
	if got := protocol.CodeOf(err); got != want {
		r.Broke(p, "%s: got %q, not %q (%v)", fmt.Sprintf(format, args...), got, want, err)
	}
}
