package ledger

import (
	"time"

	"ferrowmere.coop/tallyline/protocol"
)

// Dues fall due without any account being touched. The monthly amount is added to one running total for the whole
// ledger, and each account remembers how much of that total it has paid. The share of a sale is added up beside the
// payee's balance. What an account owes is collected from its free credit when one of its devices syncs, and by a
// round of all accounts that takes a few in each block. The round never causes a block.

const (
	// roundStep is how many accounts the round visits in a block.
	roundStep = 256
	// largestSale and mostShare keep the sum of shares in range. A sale beyond the first is charged as if it were that.
	largestSale, mostShare = 1e14, 4e18
)

// A levy is the dues in force, and how far their collection has come.
type levy struct {
	protocol.Levy
	charged protocol.Amount    // all the monthly amounts that have ever fallen due
	round   protocol.AccountID // the next account that the round visits, or 0 between rounds
}

// A purse is the part of an account that a payment to it changes.
type purse struct {
	balance protocol.Amount
	share   int64 // of its sales, not yet collected, in ten-thousandths of a minor unit
}

func (p *purse) addSale(amount protocol.Amount, share protocol.BasisPoints) {
	p.share = min(p.share+int64(min(amount, largestSale))*int64(share), mostShare)
}

// shareOwed leaves a fraction of a minor unit for later sales to add to.
func (p *purse) shareOwed() protocol.Amount {
	return protocol.Amount(p.share / int64(protocol.WholeSale))
}

func (l *levy) monthlyOwed(id protocol.AccountID, a *account) protocol.Amount {
	switch {
	case id == protocol.Reserve:
		return 0
	case a.closed:
		return a.chargedAtClose - a.monthlyPaid
	}
	return l.charged - a.monthlyPaid
}

func (s *state) duesOwed(id protocol.AccountID) protocol.Amount {
	return s.levy.monthlyOwed(id, s.accounts.at(id)) + s.purses.at(id).shareOwed()
}

func (l *Ledger) setLevy(a allowedAction) {
	l.levy.Levy = a.Levy
	if a.AtOnce {
		l.levy.charged += a.Levy.Monthly
	}
	l.levy.round = 1
}

// chargeMonths charges each month that begins after the last block's time, up to the next one's.
func (t *totals) chargeMonths(to protocol.Time) {
	if months := monthOf(to) - monthOf(t.now); months > 0 {
		t.levy.charged += protocol.Amount(months) * t.levy.Monthly
		t.levy.round = 1
	}
}

func monthOf(t protocol.Time) int {
	year, month, _ := time.UnixMilli(int64(t)).UTC().Date()
	return 12*year + int(month)
}

// goRound collects from the next few accounts. It waits for a rush to end.
func (l *Ledger) goRound() {
	if l.levy.round == 0 || l.Rush() {
		return
	}
	for end := min(l.levy.round+roundStep, l.accounts.len); l.levy.round < end; l.levy.round++ {
		l.collectDues(l.levy.round)
	}
	if l.levy.round >= l.accounts.len {
		l.levy.round = 0
	}
}

// collectDues takes as much of what an account owes as it can spare. The rest stays owed.
func (l *Ledger) collectDues(id protocol.AccountID) {
	if l.duesOwed(id) == 0 {
		return
	}
	spare := max(0, l.spare(id, 0))
	monthly := min(spare, l.levy.monthlyOwed(id, l.accounts.at(id)))
	if monthly > 0 {
		l.editAccount(id).monthlyPaid += monthly
		l.transfer(protocol.Posting{Kind: protocol.MovedByDues, Account: id, To: protocol.Reserve, Amount: monthly})
	}
	if share := min(spare-monthly, l.purses.at(id).shareOwed()); share > 0 {
		l.editPurse(id).share -= int64(share) * int64(protocol.WholeSale)
		l.transfer(protocol.Posting{Kind: protocol.MovedBySalesDues, Account: id, To: protocol.Reserve, Amount: share})
	}
}

// transfer moves credit that is free, and posts it.
func (l *Ledger) transfer(p protocol.Posting) {
	l.credit(p.Account, -p.Amount)
	l.credit(p.To, p.Amount)
	l.assert(p.Account)
	l.post(p)
}
