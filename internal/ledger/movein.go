package ledger

import (
	"slices"

	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/protocol"
)

// A cooperative's old books come in parts, in any order. Each part opens its accounts, and moves their debts to the
// reserve at once, so that no debtor ever has more credit than the books give. The reserve holds that money as its escrow,
// which keeps it from every other use. Balances above zero are paid from it only once the last part has shown that all add up.

// creditStep is how many of those one block pays, so that no sync waits long behind it.
const creditStep = 4096

// An arrival is some books that are not all in, or not all paid.
type arrival struct {
	protocol.Books
	opened     uint64          // of its rows
	held, owed protocol.Amount // the debts that back the credits, and the sum of those
	credits    []openingCredit // still to be paid
}

type openingCredit struct {
	to     protocol.AccountID
	amount protocol.Amount
}

func (l *Ledger) moveIn(a allowedAction) protocol.Result {
	if a.Books == (protocol.Books{}) {
		return l.openAccounts(a)
	}
	isThis, r := func(r arrival) bool { return r.Books == a.Books }, arrival{Books: a.Books}
	if i := slices.IndexFunc(l.arrivals, isThis); i >= 0 {
		r = l.arrivals[i]
	}
	debts, credits := protocol.SumBalances(a.Openings)
	r.opened, r.held, r.owed = r.opened+uint64(len(a.Openings)), r.held+debts, r.owed+credits
	if r.opened > r.Rows || r.opened == r.Rows && r.held != r.owed || r.owed > maxLimits {
		return protocol.Result{Code: protocol.Unbalanced}
	}
	result := l.openAccounts(a)
	if result.Code != protocol.OK {
		return result
	}
	for i, o := range a.Openings {
		if id := result.Account + protocol.AccountID(i); o.Balance > 0 {
			r.credits = append(r.credits, openingCredit{id, o.Balance})
		} else if o.Balance < 0 {
			l.transfer(protocol.Posting{Kind: protocol.MovedByOpening, Account: id, To: protocol.Reserve, Amount: -o.Balance})
		}
	}
	l.editAccount(protocol.Reserve).escrow += debts
	l.arrivals = append(slices.DeleteFunc(l.arrivals, isThis), r)
	return result
}

// payOpeningCredits pays the next few, of the first books that are all in.
func (l *Ledger) payOpeningCredits() {
	i := slices.IndexFunc(l.arrivals, func(r arrival) bool { return r.opened == r.Rows })
	if i < 0 {
		return
	}
	r := &l.arrivals[i]
	for _, c := range r.credits[:min(len(r.credits), creditStep)] {
		r.credits, r.held, r.owed = r.credits[1:], r.held-c.amount, r.owed-c.amount
		l.editAccount(protocol.Reserve).escrow -= c.amount
		l.transfer(protocol.Posting{Kind: protocol.MovedByOpening, Account: protocol.Reserve, To: c.to, Amount: c.amount})
	}
	if len(r.credits) == 0 {
		l.mark(cell(r.EndName())).terms = r.EndName()
		l.arrivals = slices.Delete(l.arrivals, i, i+1)
	}
}

// heldForArrivals is what the reserve's escrow must be.
func (s *state) heldForArrivals() (sum protocol.Amount) {
	for i := range s.arrivals {
		sum += s.arrivals[i].held
	}
	return sum
}

func (s *state) forkArrivals() []arrival {
	forked := slices.Clone(s.arrivals)
	for i := range forked {
		forked[i].credits = slices.Clip(forked[i].credits) // they are never changed in place
	}
	return forked
}

func (s *state) walkArrivals(st *stream) {
	walkList(st, &s.arrivals, func(r *arrival, c *codec.Codec) {
		c.Fixed(r.ID[:])
		codec.Signed(c, &r.Rows, &r.opened)
		codec.Signed(c, &r.held, &r.owed)
		walkList(st, &r.credits, func(credit *openingCredit, c *codec.Codec) {
			codec.Signed(c, &credit.to)
			codec.Signed(c, &credit.amount)
			c.Require(credit.to < s.accounts.len, "an opening balance is nobody's")
		})
	})
}
