package protocol

import (
	"cmp"
	"slices"
	"strings"
	"time"
)

// A ReportKind says what a QueryReport lists.
type ReportKind string

const (
	NearLimit   ReportKind = "near-limit"
	Dormant     ReportKind = "dormant"
	InArrears   ReportKind = "arrears"
	WithBarred  ReportKind = "barred"
	WithLost    ReportKind = "lost"
	Unsettled   ReportKind = "closed"
	Namesakes   ReportKind = "namesakes" // the accounts that share a NameKey with one of the query's Names
	Chosen      ReportKind = "chosen"    // those of the query's Accounts that are members', in its order and on one page
	TradeReport ReportKind = "trade"     // months, and no accounts
)

// dormantAfter is how long an account's devices stay away before it counts as dormant.
const dormantAfter = Period(90 * 24 * time.Hour / time.Millisecond)

// A ReportSpec is a report on the accounts that may need a steward's eye.
type ReportSpec struct {
	Kind   ReportKind `json:"kind"`
	Title  string     `json:"title"`
	About  string     `json:"about"`
	Amount string     `json:"amount"` // what a row's Amount is
	Sort   Sort       `json:"sort"`   // puts the most pressing first
	// Measure returns an account's Amount, and whether it is listed.
	Measure func(v *AccountView) (Amount, bool) `json:"-"`
}

// ReportSpecs are the reports on accounts.
var ReportSpecs = []ReportSpec{{
	NearLimit, "Near their limit", "Accounts that have used nine tenths of their credit limit, or more.", "Credit left", "amount",
	func(v *AccountView) (Amount, bool) {
		left := v.Balance + v.SetLimit // below zero if the limit was lowered past the debt
		return left, v.Balance < 0 && left <= v.SetLimit/10 && !v.Closed
	},
}, {
	Dormant, "Dormant", "Accounts that have been open for 90 days, and whose devices have had no top-up in that time. Those with a device that only receives are left out.", "On devices", "balance",
	func(v *AccountView) (Amount, bool) {
		till := slices.ContainsFunc(v.Devices, func(d DeviceView) bool { return d.ReceiveOnly && !d.Lost })
		return v.Escrow, max(v.Opened, v.LastUsed()).Add(dormantAfter) <= v.Time && !v.Closed && !till
	},
}, {
	InArrears, "In arrears", "Accounts that owe more dues than they have free.", "Dues owed", "-amount",
	func(v *AccountView) (Amount, bool) { return v.DuesOwed, v.InArrears() },
}, {
	WithBarred, "Barred", "Accounts with a device that was barred for cheating.", "On barred devices", "-amount",
	func(v *AccountView) (Amount, bool) {
		return v.escrowOf(func(d *DeviceView) bool { return d.BarredAt > 0 })
	},
}, {
	WithLost, "Money on lost devices", "Accounts with money still set aside for a device that was reported lost.", "On lost devices", "-amount",
	func(v *AccountView) (Amount, bool) {
		return v.escrowOf(func(d *DeviceView) bool { return d.Lost && d.Escrow > 0 })
	},
}, {
	Unsettled, "Closed, not settled", "Closed accounts that still owe, have money left over, or have some on a device.", "Owes", "-amount",
	func(v *AccountView) (Amount, bool) {
		return max(0, v.Debt()), v.Closed && (v.Balance != 0 || v.Advanced+v.DuesOwed+v.Escrow > 0)
	},
}}

// escrowOf adds up what some of an account's devices carry, and reports whether it has any such device.
func (v *AccountView) escrowOf(counts func(*DeviceView) bool) (sum Amount, found bool) {
	for i := range v.Devices {
		if counts(&v.Devices[i]) {
			sum, found = sum+v.Devices[i].Escrow, true
		}
	}
	return sum, found
}

// Spec returns the kind's row of ReportSpecs.
func (k ReportKind) Spec() (ReportSpec, error) {
	i := slices.IndexFunc(ReportSpecs, func(s ReportSpec) bool { return s.Kind == k })
	if i < 0 {
		return ReportSpec{}, Errorf(Malformed, "there is no report called %q", k)
	}
	return ReportSpecs[i], nil
}

// A Report is the answer to a QueryReport, about the accounts from the query's Account up to Next.
type Report struct {
	Rows   []ReportRow `json:"rows"`
	Count  int         `json:"count"` // of the accounts that are listed, of which Rows may be only the first
	Total  Amount      `json:"total"` // of their amounts
	Next   AccountID   `json:"next,omitzero"`
	Months []Month     `json:"months,omitempty"` // oldest first
}

// A ReportRow is one account in a report.
type ReportRow struct {
	Account  AccountID `json:"account"`
	Name     string    `json:"name"`
	MemberNo string    `json:"member_no,omitzero"`
	Balance  Amount    `json:"balance"`
	Limit    Amount    `json:"limit"` // as it was set, even if debt still keeps it higher: a report can be edited into a file of limits
	Amount   Amount    `json:"amount"`
	Used     Time      `json:"used,omitzero"` // see AccountView.LastUsed
	Closed   bool      `json:"closed,omitzero"`
}

// A Month is what was confirmed in one month of UTC.
type Month struct {
	Month      string `json:"month"` // like 2027-01
	Spends     uint64 `json:"spends"`
	Amount     Amount `json:"amount"` // of all spends, refunds too; one that bounced adds nothing
	*Breakdown        // nil under version 1 of the rules
}

// A Breakdown says what a month's money moved for. A payment to the payer's own account is in none of these.
type Breakdown struct {
	Sales   Amount `json:"sales"`
	Refunds Amount `json:"refunds"`
	// The rest are the cooperative's own: what it collected, and what it paid from its funds.
	Dues       Amount `json:"dues"`
	PaidOut    Amount `json:"paid_out"`
	WrittenOff Amount `json:"written_off"`
	MadeGood   Amount `json:"made_good"` // less what it recouped
}

// Net is the sales less the refunds.
func (b *Breakdown) Net() Amount { return b.Sales - b.Refunds }

// A Sort is the JSON key of one of a ReportRow's fields. With a minus before it, the largest come first.
type Sort string

var rowOrders = map[string]func(a, b ReportRow) int{
	"account": func(a, b ReportRow) int { return cmp.Compare(a.Account, b.Account) },
	"name":    func(a, b ReportRow) int { return strings.Compare(Fold(a.Name), Fold(b.Name)) },
	"balance": func(a, b ReportRow) int { return cmp.Compare(a.Balance, b.Balance) },
	"limit":   func(a, b ReportRow) int { return cmp.Compare(a.Limit, b.Limit) },
	"amount":  func(a, b ReportRow) int { return cmp.Compare(a.Amount, b.Amount) },
	"used":    func(a, b ReportRow) int { return cmp.Compare(a.Used, b.Used) },
}

// Order returns how to compare rows. No two are equal: the older account comes first.
func (s Sort) Order() (func(a, b ReportRow) int, error) {
	column, falling := strings.CutPrefix(cmp.Or(string(s), "account"), "-")
	order := rowOrders[column]
	if order == nil {
		return nil, Errorf(Malformed, "sort by account, name, balance, limit, amount or used, and not by %q", s)
	}
	return func(a, b ReportRow) int {
		if falling {
			return cmp.Or(order(b, a), cmp.Compare(a.Account, b.Account))
		}
		return cmp.Or(order(a, b), cmp.Compare(a.Account, b.Account))
	}, nil
}

// Keep sorts the rows, and drops all but the first n.
func (r *Report) Keep(n int, order func(a, b ReportRow) int) {
	slices.SortFunc(r.Rows, order)
	r.Rows = r.Rows[:min(n, len(r.Rows))]
}
