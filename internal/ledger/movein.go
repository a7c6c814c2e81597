package ledger

import (
	"maps"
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
		return l.openOnce(a)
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
	result := l.openOnce(a)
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

// openOnce opens a part's accounts, unless that could bring an old number twice.
func (l *Ledger) openOnce(a allowedAction) protocol.Result {
	brought := map[protocol.ShortHash]struct{}{}
	for _, o := range a.Openings {
		if o.MemberNo == "" {
			continue
		}
		key := memberNoHash(o.MemberNo)
		_, twice := brought[key]
		if _, known := l.memberNos[key]; known || twice {
			return protocol.Result{Code: protocol.AlreadyImported}
		}
		brought[key] = struct{}{}
	}
	// Books that are partly in could never be finished if another order took a number that they have yet to bring.
	if len(brought) > 0 && l.mustWait(a.Books) {
		return protocol.Result{Code: protocol.AlreadyImported}
	}
	result := l.openAccounts(a)
	if result.Code == protocol.OK {
		maps.Copy(l.memberNos, brought)
	}
	return result
}

// mustWait reports whether other books are partly in, and these have not begun.
func (s *state) mustWait(books protocol.Books) bool {
	return slices.ContainsFunc(s.arrivals, func(r arrival) bool { return r.opened < r.Rows }) &&
		!slices.ContainsFunc(s.arrivals, func(r arrival) bool { return r.Books == books })
}

// memberNoHash stands for an old number in the index, which thus has no pointers for the garbage collector to follow.
func memberNoHash(memberNo string) protocol.ShortHash {
	return protocol.HashOf([]byte(protocol.MemberNoKey(memberNo))).ShortHash()
}

func (l *Ledger) indexMemberNos() {
	l.memberNos = map[protocol.ShortHash]struct{}{}
	for _, label := range l.accountNames.stored {
		if _, memberNo := splitLabel(*label); memberNo != "" {
			l.memberNos[memberNoHash(memberNo)] = struct{}{}
		}
	}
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
