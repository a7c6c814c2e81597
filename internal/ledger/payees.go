package ledger

import (
	"cmp"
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
	wholeAt     protocol.Time // when it has regained all
	first, last uint64        // the heights between which it has made too many
}

// countSmallPayments counts each payee of a run once, since a week of fares tells only one name.
func (l *Ledger) countSmallPayments(payer protocol.AccountID, moves []protocol.Move) {
	payees := make([]protocol.AccountID, 0, smallBurst+1)
	for _, m := range moves {
		if m.Amount < smallPayment && len(payees) <= smallBurst && !slices.Contains(payees, m.To) {
			payees = append(payees, m.To)
		}
	}
	if len(payees) == 0 || l.Rules() < 3 {
		return
	}
	s := &l.editAccount(payer).small
	if wholeAt := max(s.wholeAt, l.now).Add(smallEvery * protocol.Period(len(payees))); wholeAt <= l.now.Add(smallEvery*smallBurst) {
		s.wholeAt = wholeAt
	} else {
		s.first, s.last = cmp.Or(s.first, l.height), l.height
	}
}

// hidesPayee reports whether a line of the account's own payment tells it no name.
func (s smallPayments) hidesPayee(line *protocol.Line) bool {
	return line.Kind == protocol.MovedBySpend && line.Amount < smallPayment && s.first <= line.Height && line.Height <= s.last
}
