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
// Until then the stewards can undo the move, since the reserve still has all that it must give back.

// An arrival is the books that are not all in, or not all settled. The ledger takes one list at a time.
type arrival struct {
	protocol.Books
	held, owed protocol.Amount // the debts that back the credits, and the sum of those
	undone     bool
	unsettled  []openingBalance // never changed in place
}

type openingBalance struct {
	account protocol.AccountID
	amount  protocol.Amount
}

// moveProgress is how far the arrival has come, as protocol.Overview says it. At most one of the two is not zero.
type moveProgress struct{ awaited, toSettle uint64 }

func (l *Ledger) moveIn(a allowedAction) protocol.Result {
	r, awaited := l.arrival, l.move.awaited
	switch {
	case a.Books == protocol.Books{} && (awaited == 0 || !protocol.HasMemberNos(a.Openings)):
		return l.openOnce(a)
	case a.Books == r.Books && awaited > 0:
	case r.Books != protocol.Books{}: // They could never be finished if another order took a number that they have yet to bring.
		return protocol.Result{Code: protocol.AlreadyImported}
	case l.isUsed(a.Books.RefName()) || l.isUsed(a.Books.EndName()):
		return protocol.Result{Code: protocol.AlreadyImported}
	default:
		r, awaited = arrival{Books: a.Books}, a.Books.Rows
	}
	rows := uint64(len(a.Openings))
	debts, credits := protocol.SumBalances(a.Openings)
	if r.held, r.owed = r.held+debts, r.owed+credits; rows > awaited || rows == awaited && r.held != r.owed || r.owed > maxLimits {
		return protocol.Result{Code: protocol.Unbalanced}
	}
	result := l.openOnce(a)
	if result.Code != protocol.OK {
		return result
	} else if awaited == r.Rows {
		l.beginMove(r.Books)
	}
	for i, o := range a.Openings {
		id := result.Account + protocol.AccountID(i)
		if r.unsettled = append(r.unsettled, openingBalance{id, o.Balance}); o.Balance < 0 {
			l.transfer(protocol.Posting{Kind: protocol.MovedByOpening, Account: id, To: protocol.Reserve, Amount: -o.Balance})
		}
	}
	l.editAccount(protocol.Reserve).escrow += debts
	if l.move.awaited = awaited - rows; l.move.awaited == 0 {
		r.unsettled = slices.DeleteFunc(slices.Clone(r.unsettled), func(b openingBalance) bool { return b.amount <= 0 })
	}
	l.arrival = r
	return result
}

func (l *Ledger) beginMove(books protocol.Books) {
	l.mark(cell(books.RefName())).terms = books.ID
	if none := (protocol.Books{}).RefName(); !l.isUsed(none) { // Only a ledger's first books need no reference.
		l.mark(cell(none)).terms = books.RefName()
	}
	l.mark(moveSetting.of()) // An order to undo that was drafted before now meant another move.
}

func (l *Ledger) isUsed(name protocol.ShortHash) bool {
	return l.markOf(cell(name)).terms != protocol.ShortHash{}
}

// undoMove leaves the books' reference used up, so no part of them that was held back can come afterwards.
func (l *Ledger) undoMove(allowedAction) protocol.Result {
	if l.move.awaited == 0 {
		return protocol.Result{Code: protocol.NotWaiting}
	}
	l.arrival.undone, l.move.awaited = true, 0
	l.mark(cell(l.arrival.UndoneName())).terms = l.arrival.ID
	return protocol.Result{}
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
	result := l.openAccounts(a)
	if result.Code == protocol.OK {
		maps.Copy(l.memberNos, brought)
	}
	return result
}

// memberNoHash stands for an old number in the index, which thus has no pointers for the garbage collector to follow.
func memberNoHash(memberNo string) protocol.ShortHash {
	return protocol.HashOf([]byte(protocol.MemberNoKey(memberNo))).ShortHash()
}

func (l *Ledger) indexMemberNos() {
	l.memberNos = map[protocol.ShortHash]struct{}{}
	for id, label := range l.accountNames.stored {
		if _, memberNo := splitLabel(*label); memberNo != "" && !l.accounts.at(id).undone {
			l.memberNos[memberNoHash(memberNo)] = struct{}{}
		}
	}
}

// settleMove pays the next few credits of books that are all in, or closes the next few accounts of books that are undone.
func (l *Ledger) settleMove() {
	r := &l.arrival
	if r.Books == (protocol.Books{}) || l.move.awaited > 0 {
		return
	}
	for _, b := range r.unsettled[:min(len(r.unsettled), protocol.MoveStep)] {
		if r.unsettled = r.unsettled[1:]; r.undone {
			l.undoOpening(b)
		} else {
			l.payFromHeld(protocol.MovedByOpening, b.account, b.amount)
		}
	}
	if l.move.toSettle = uint64(len(r.unsettled)); l.move.toSettle > 0 {
		return
	} else if !r.undone {
		l.mark(cell(r.EndName())).terms = r.ID
	}
	*r = arrival{}
}

func (l *Ledger) payFromHeld(kind protocol.Movement, to protocol.AccountID, amount protocol.Amount) {
	l.arrival.held -= amount
	l.editAccount(protocol.Reserve).escrow -= amount
	l.transfer(protocol.Posting{Kind: kind, Account: protocol.Reserve, To: to, Amount: amount})
}

// undoOpening closes an account like any leaver's, so whatever it has paid or been paid meanwhile stands.
func (l *Ledger) undoOpening(b openingBalance) {
	if b.amount < 0 {
		l.payFromHeld(protocol.MovedByUndoing, b.account, -b.amount)
	}
	l.closeAccount(allowedAction{Action: &protocol.Action{Account: b.account}})
	l.editAccount(b.account).undone = true
	_, memberNo := splitLabel(*l.accountNames.at(b.account))
	delete(l.memberNos, memberNoHash(memberNo))
}

// isUndone is false again once the stewards have reopened the account.
func (a *account) isUndone() bool { return a.undone && a.closed }

func (s *state) walkArrival(st *stream) {
	r, c := &s.arrival, st.Codec
	c.Fixed(r.ID[:])
	walkText(&r.Ref, c)
	codec.Signed(c, &r.Rows, &s.move.awaited, &s.move.toSettle)
	codec.Signed(c, &r.held, &r.owed)
	c.Flags(&r.undone)
	walkList(st, &r.unsettled, func(b *openingBalance, c *codec.Codec) {
		codec.Signed(c, &b.account)
		codec.Signed(c, &b.amount)
		c.Require(b.account < s.accounts.len, "an opening balance is nobody's")
	})
}
