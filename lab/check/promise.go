package check

import (
	"fmt"
	"maps"
	"slices"
	"sync"
)

// Promise names one thing that Tallyline promises. docs/promises.md explains each.
type Promise string

// The promises.
const (
	// WithinLimit: at every height, all that an account's devices have spent
	// or could still spend fits in its balance plus its limit.
	WithinLimit Promise = "within_limit"
	// WithinGrant: a device accepts, and the committee confirms, no spend
	// beyond a grant that 2f+1 nodes certified.
	WithinGrant Promise = "within_grant"
	// SavedIsDurable: a crash takes back no spend that was reported saved.
	SavedIsDurable Promise = "saved_is_durable"
	// ExactlyOnce: the history holds each saved spend once, unaltered, and no other.
	ExactlyOnce Promise = "exactly_once"
	// EventuallyConfirmed: once faults end, all that honest devices saved is confirmed.
	EventuallyConfirmed Promise = "eventually_confirmed"
	// NoGaps: each device's entries are in the history in sequence, with none missing.
	NoGaps Promise = "no_gaps"
	// Certified: a device takes nothing as confirmed without 2f+1 votes.
	Certified Promise = "certified"
	// NeverReversed: confirmations agree with each other and with the final history.
	NeverReversed Promise = "never_reversed"
	// SameHistory: honest nodes report the same history, in every form they offer.
	SameHistory Promise = "same_history"
	// RightBalances: balances are what the history adds up to, and sum to zero.
	RightBalances Promise = "right_balances"
	// TrueNews: the balance and the news that a sync reads are those of the history, and no older than its refill.
	TrueNews Promise = "true_news"
	// NeverBlocked: a device refuses no spend that a live grant covers.
	NeverBlocked Promise = "never_blocked"
	// NoEarlyReclaim: a grant is taken back only if surrendered or expired,
	// and even then stays in escrow until the device has reported.
	NoEarlyReclaim Promise = "no_early_reclaim"
	// RefusesExpired: a device accepts no spend once its grant has expired.
	RefusesExpired Promise = "refuses_expired"
	// NeverFramed: no honest device is barred.
	NeverFramed Promise = "never_framed"
	// ReceiptsSettle: a device learns the true fate of each receipt that it keeps.
	ReceiptsSettle Promise = "receipts_settle"
	// CreditKept: with no signal, only a payment, a surrender or true expiry lowers what a device can pay.
	CreditKept Promise = "credit_kept"
	// ConfirmedIsPaid: a device shows a payment as confirmed only once it is in the payee's statement.
	ConfirmedIsPaid Promise = "confirmed_is_paid"
	// NeverPaysTwice: no honest payer is charged for a payment that the payee was told to refuse.
	NeverPaysTwice Promise = "never_pays_twice"
)

// examplesKept bounds the report: one bug can break a promise a million times.
const examplesKept = 3

// Breach is a promise that was broken.
type Breach struct {
	Promise  Promise  `json:"promise"`
	Times    int      `json:"times"`
	Examples []string `json:"examples"`
}

func (b Breach) String() string {
	return fmt.Sprintf("%s, broken %d times: %s", b.Promise, b.Times, b.Examples[0])
}

// Findings collects breaches. It is safe for concurrent use.
type Findings struct {
	mu       sync.Mutex
	breaches map[Promise]Breach
}

// Broke notes that a promise was broken, and how.
func (f *Findings) Broke(p Promise, format string, args ...any) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.breaches == nil {
		f.breaches = map[Promise]Breach{}
	}
	b := f.breaches[p]
	b.Promise = p
	b.Times++
	if len(b.Examples) < examplesKept {
		b.Examples = append(b.Examples, fmt.Sprintf(format, args...))
	}
	f.breaches[p] = b
}

// List returns the breaches so far, by promise.
func (f *Findings) List() []Breach {
	list := []Breach{}
	for _, p := range slices.Sorted(maps.Keys(f.breaches)) {
		list = append(list, f.breaches[p])
	}
	return list
}
