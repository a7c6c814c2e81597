package ledger

import "ferrowmere.coop/tallyline/protocol"

// This file closes accounts, and has the orders that spend the cooperative's money. None of them touches escrow.

// closeAccount is a suspension that also takes away the limit, and stops the monthly dues. Each device gives its grant
// back at its next sync, and payments to the account are credited as usual.
func (l *Ledger) closeAccount(order allowedAction) {
	// Dues and the advance come first, while the limit can pay for them.
	l.drainAndRepay(order.Account)
	a := l.editAccount(order.Account)
	l.repay(order.Account, min(a.advanced, l.free(order.Account)))
	if !a.closed {
		a.chargedAtClose = l.levy.charged
	}
	a.closed, a.suspended, a.setLimit = true, true, 0
	l.drainAndRepay(order.Account)
}

// mustSurrender reports whether a device has a grant that its account's closing calls back.
// Version 1 of the rules calls back only one that has expired.
func (l *Ledger) mustSurrender(d *device) bool {
	return l.accounts.at(d.account).closed && (l.grantOf(d) >= held || l.Rules() >= 2 && l.grantOf(d) == live)
}

// reinstate ends a suspension. It also reopens a closed account, which owes nothing for the months between.
func (l *Ledger) reinstate(order allowedAction) {
	a := l.editAccount(order.Account)
	if a.closed {
		a.monthlyPaid += l.levy.charged - a.chargedAtClose
	}
	a.closed, a.suspended, a.chargedAtClose = false, false, 0
}

// fundsOf is what the cooperative can pay out: its balance and what it has lent, as far as the reserve's limit
// covers those loans. The limit is for advances only.
func fundsOf(reserve *account, balance, lent protocol.Amount) protocol.Amount {
	return max(0, balance-reserve.escrow+min(lent, reserve.setLimit))
}

func (s *state) funds() protocol.Amount {
	return fundsOf(s.accounts.at(protocol.Reserve), s.balance(protocol.Reserve), s.lent)
}

// payOut pays from the cooperative's funds, from what a closed account has left over, or from what a vacant number holds.
func (l *Ledger) payOut(a allowedAction) protocol.Result {
	from, funds := l.accounts.at(a.Account), l.funds()
	if a.Account != protocol.Reserve {
		funds = l.spare(a.Account) - l.duesOwed(a.Account)
	}
	switch {
	case !l.hasAccount(a.To) || a.To == a.Account:
		return protocol.Result{Code: protocol.UnknownAccount}
	case a.Account != protocol.Reserve && !from.closed && !from.isVacant():
		return protocol.Result{Code: protocol.NotClosed}
	case a.Amount > funds:
		return protocol.Result{Code: protocol.NoFunds}
	}
	l.transfer(protocol.Posting{Kind: protocol.MovedByPayOut, Account: a.Account, To: a.To, Amount: a.Amount, Ref: a.Ref})
	return protocol.Result{}
}

// writeOff has the cooperative pay a closed account's advance, and then its debt. It cancels the dues that are owed.
// An advance that is still in the balance is no loss, and writing it off would be a gift.
func (l *Ledger) writeOff(a allowedAction) protocol.Result {
	leaver := l.accounts.at(a.Account)
	switch {
	case !leaver.closed:
		return protocol.Result{Code: protocol.NotClosed}
	case l.Rules() >= 5 && l.isUnsettled(a.Account): // Undoing its move would return the same debt again.
		return protocol.Result{Code: protocol.AlreadyImported}
	case a.Amount > max(0, leaver.advanced-l.balance(a.Account)):
		return protocol.Result{Code: protocol.NotOwed}
	case a.Amount > l.funds():
		return protocol.Result{Code: protocol.NoFunds}
	}
	leaver = l.editAccount(a.Account)
	leaver.monthlyPaid, leaver.sales = leaver.chargedAtClose, sales{without: l.balance(a.Account), rate: l.levy.Share}
	if a.Amount > 0 {
		l.transfer(protocol.Posting{Kind: protocol.MovedByWriteOff, Account: protocol.Reserve, To: a.Account, Amount: a.Amount})
	}
	l.repay(a.Account, min(a.Amount, leaver.advanced))
	l.drainLimit(a.Account)
	l.assert(a.Account)
	return protocol.Result{}
}

// A claim is a payee's, to a spend that it was not paid.
type claim struct {
	protocol.SpendID
	payee protocol.AccountID
}

// A metClaim is one that has been made good. It is kept for ever, so that it is met only once.
type metClaim struct {
	claim
	amount protocol.Amount
	sale   protocol.ShortHash // or zero for any under that number
	from   protocol.AccountID // the reserve, or the payer
	proved bool               // the device signed that sale; only the index has this, from state.provedClaims
}

func (l *Ledger) indexClaim(c metClaim) {
	if l.madeGood[c.Device] == nil {
		l.madeGood[c.Device] = map[claim]metClaim{}
	}
	l.madeGood[c.Device][c.claim] = c
}

// isMet reports whether an action would make good a claim that has been made good, on whatever terms.
func (l *Ledger) isMet(a *protocol.Action) bool {
	_, met := l.madeGood[a.Spend.Device][claim{a.Spend, a.To}]
	return met && a.Kind.MakesGood()
}

// makeGood has the cooperative, or the device's own account, pay a payee for a spend of a barred device, or one that waits.
// Its own account can also pay for any spend of a lost device, since that may lie behind a gap for ever.
//
// The ledger does not know whom a confirmed entry paid. So the stewards look that up in the history, and their
// order says whether another spend had taken the number. If the log has passed it since, they must look again.
func (l *Ledger) makeGood(a allowedAction) protocol.Result {
	from, funds := protocol.Reserve, l.funds()
	if a.Kind == protocol.ChargePayer {
		from, funds = a.Account, l.spare(a.Account)
	}
	if !l.hasDevice(a.Spend.Device) || from != protocol.Reserve && !l.belongs(a.Spend.Device, from) {
		return protocol.Result{Code: protocol.UnknownDevice}
	}
	d, c := l.devices.at(a.Spend.Device), claim{a.Spend, a.To}
	unknown := c.Seq > l.lastKnown(d) && (!d.lost || from == protocol.Reserve)
	proved := l.Rules() >= 4 && a.Proof != nil
	switch passed := c.Seq <= d.tip; {
	case !l.hasAccount(a.To) || a.To == protocol.Reserve:
		return protocol.Result{Code: protocol.UnknownAccount}
	case passed && !a.Displaced:
		return protocol.Result{Code: protocol.AlreadyConfirmed}
	case l.isMet(a.Action), a.To == d.account, c.Seq == 0, d.barredAt == 0 && (passed || unknown):
		return protocol.Result{Code: protocol.NotOwed}
	case l.Rules() >= 3 && a.Sale.Audience() == protocol.Unsaid && l.hasStaffTill(a.To): // which must hear of a sale, and must not hear of wages
		return protocol.Result{Code: protocol.NotOwed}
	case proved && !a.Proves(l.id, d.key):
		return protocol.Result{Code: protocol.NotOwed}
	case l.Rules() >= 5 && proved && a.Amount > a.Proof.Entry.Amount: // recoup could never return the rest
		return protocol.Result{Code: protocol.NotOwed}
	case l.Rules() >= 4 && !proved && from != protocol.Reserve: // the payer's devices could not tell which bill is paid
		return protocol.Result{Code: protocol.NotOwed}
	case l.Rules() >= 4 && !proved && !passed && (d.barredAt == 0 || a.Sale == protocol.ShortHash{}): // recoup could not tell its sale from another
		return protocol.Result{Code: protocol.NotOwed}
	case a.Amount > funds:
		return protocol.Result{Code: protocol.NoFunds}
	}
	posting := protocol.Posting{Kind: protocol.MovedByMakingGood, Account: from, To: a.To, Amount: a.Amount, Ref: protocol.ClaimRef(a.Spend, a.Sale, l.Rules())}
	if proved {
		if l.provedClaims.add(l.claims.len); from != protocol.Reserve {
			posting.More = a.Proof.ForPayer()
		}
	}
	l.claims.add(metClaim{c, a.Amount, a.Sale, from, false})
	l.indexClaim(metClaim{c, a.Amount, a.Sale, from, proved})
	l.transfer(posting)
	return protocol.Result{}
}

// recoup returns what was made good for spends that have just been confirmed after all, so that no
// payee is paid twice. The money has only now come in, so it is free.
func (l *Ledger) recoup(run *protocol.Segment) {
	// Only a device that is barred, or a claim with its signature, shows two sales under one number. A false hash must not pay twice.
	barred := l.devices.at(run.Device).barredAt > 0
	for seq, e := range run.All() {
		c := l.madeGood[run.Device][claim{protocol.SpendID{Device: run.Device, Seq: seq}, e.To}]
		if amount := min(c.amount, e.Amount); amount > 0 && (!barred && !c.proved || l.isFor(c, &e)) {
			l.transfer(protocol.Posting{Kind: protocol.MovedByRecouping, Account: e.To, To: c.from, Amount: amount, Ref: protocol.ClaimRef(c.SpendID, c.sale, l.Rules())})
		}
	}
}

// isFor reports whether a claim may be to an entry that has its number.
func (l *Ledger) isFor(c metClaim, e *protocol.Entry) bool {
	sale := e.ShortHash()
	if l.Rules() >= 3 {
		sale = sale.For(c.sale.Audience())
	}
	return c.sale == protocol.ShortHash{} || c.sale == sale
}
