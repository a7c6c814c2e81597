package ledger

import (
	"slices"
	"time"

	"ferrowmere.coop/tallyline/protocol"
)

// A payment tells its payer the payee's name. Numbers run in sequence, so tiny payments would buy a directory of all members.
// So they tell names only as fast as an account could check them. This decides no result, and refuses no payment.
const (
	// smallPayment is the least that always tells a name. It is below the price of a loaf, so that no ordinary purchase counts.
	smallPayment protocol.Amount = 1_00
	// An account may pay less than that to smallBurst payees at once, and regains them all in a day.
	smallBurst = 20
	smallEvery = protocol.Period(24*time.Hour/time.Millisecond) / smallBurst
)

// smallPayments is an account's allowance of them.
type smallPayments struct {
	wholeAt protocol.Time                  // when it has regained all
	tooMany [3]heights                     // in which it has made too many, newest first
	known   [smallBurst]protocol.AccountID // the last payees that it has used the allowance on
}

type heights struct{ first, last uint64 }

// exceed notes one more such height. If there is no room for it, the two spans that are closest become one.
func (s *smallPayments) exceed(height uint64) {
	spans := append([]heights{{height, height}}, s.tooMany[:]...)
	if spans[len(spans)-1] != (heights{}) {
		closest := 0
		for i := range s.tooMany {
			if spans[i].first-spans[i+1].last < spans[closest].first-spans[closest+1].last {
				closest = i
			}
		}
		spans = slices.Replace(spans, closest, closest+2, heights{spans[closest+1].first, spans[closest].last})
	}
	copy(s.tooMany[:], spans)
}

// countSmallPayments counts each new payee once, since a week of fares tells only one name.
func (l *Ledger) countSmallPayments(payer protocol.AccountID, moves []protocol.Move) {
	payees := make([]protocol.AccountID, 0, smallBurst+1)
	for _, m := range moves {
		if m.Amount < smallPayment && len(payees) <= smallBurst && !slices.Contains(payees, m.To) && !slices.Contains(l.accounts.at(payer).small.known[:], m.To) {
			payees = append(payees, m.To)
		}
	}
	if len(payees) == 0 || l.Rules() < 3 {
		return
	}
	s := &l.editAccount(payer).small
	if wholeAt := max(s.wholeAt, l.now).Add(smallEvery * protocol.Period(len(payees))); wholeAt <= l.now.Add(smallEvery*smallBurst) {
		s.wholeAt = wholeAt
		copy(s.known[len(payees):], s.known[:])
		copy(s.known[:], payees)
	} else {
		s.exceed(l.height)
	}
}

// hidesPayee reports whether a line of the account's own payment tells it no name.
func (s smallPayments) hidesPayee(line *protocol.Line) bool {
	return line.Kind == protocol.MovedBySpend && line.Amount < smallPayment &&
		slices.ContainsFunc(s.tooMany[:], func(h heights) bool { return h.first <= line.Height && line.Height <= h.last })
}
