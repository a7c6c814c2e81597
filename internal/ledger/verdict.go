package ledger

import (
	"slices"

	"ferrowmere.coop/tallyline/protocol"
)

// A verdict comes from the very functions that judge an order in a block, run on the ledger as it was at the query's height.
// Marks have no past. So a verdict that rests on a later mark is refused as stale, and the caller asks again at a newer height.

const (
	verdictPageBytes = 128 << 10 // of orders that are judged while a block waits
	oldNumbersPage   = 30_000    // accounts, whose numbers all fit an answer
)

// Verdicts answers a QueryVerdicts.
func (l *Ledger) Verdicts(q *protocol.Query) (*protocol.Verdicts, error) {
	b, err := l.lookBack(q.Height)
	if err != nil {
		return nil, err
	}
	then := &Ledger{state: b.state, markIndex: l.markIndex, madeGood: l.madeGood, past: past{missed: new(bool)}}
	page := new(protocol.Verdicts)
	if len(q.Order) == 0 {
		*page = then.inboxVerdicts(q.Since, l.move)
	} else if o, err := protocol.DecodeProposed(l.id, q.Order); err != nil {
		return nil, err
	} else {
		page.Orders = []protocol.Verdict{then.verdict(o.ID(l.id), o, l.move)}
	}
	if *then.past.missed {
		return nil, protocol.Errorf(protocol.StaleHeight, "an order has been decided since height %d; ask again at a newer one", q.Height)
	}
	return page, nil
}

func (l *Ledger) inboxVerdicts(since uint64, latest moveProgress) (page protocol.Verdicts) {
	skip, size := map[protocol.Hash]bool{}, 0
	for _, n := range l.inbox {
		if n.Decided != 0 {
			skip[n.ID] = true
		}
	}
	for _, n := range l.inbox {
		if !n.Proposes() || skip[n.ID] {
			continue
		} else if skip[n.ID] = true; n.Number <= since {
			continue
		} else if size >= verdictPageBytes {
			page.Next = n.Number - 1
			break
		}
		size += len(n.Order)
		if o, err := protocol.DecodeProposed(l.id, n.Order); err == nil {
			if v := l.verdict(n.ID, o, latest); v.Code != protocol.OK {
				page.Orders = append(page.Orders, v)
			}
		}
	}
	return page
}

// verdict leaves out whether the order contests a recovery key. That one must be submitted, for its refusal holds the key still.
// latest is how far the arrivals have come by now, since they have no past either.
func (l *Ledger) verdict(id protocol.Hash, o *protocol.Order, latest moveProgress) protocol.Verdict {
	a := &o.Action
	v := protocol.Verdict{ID: id, Code: l.answerByName(a, Signer{})}
	name, _, _ := a.Identity()
	if c, met := l.madeGood[a.Spend.Device][claim{a.Spend, a.To}]; met && a.Kind.MakesGood() && v.Code != protocol.Repeated {
		v.Code, name = protocol.NameUsed, c.name()
	} else if v.Code == protocol.NameUsed && !l.isUsed(name) {
		name, _ = lastMonthsName(a)
	}
	switch {
	case v.Code != protocol.OK:
		v.Used = l.markOf(cell(name)).at.Time
	case a.Kind == protocol.ChangeCommittee && a.Committee.Epoch <= l.epoch: // another handover came first
		v.Code = protocol.BadCommittee
	case l.isSuperseded(o, Signer{}):
		v.Code = protocol.Superseded
	}
	if a.Kind == protocol.WriteOff || a.Kind == protocol.Reinstate {
		v.Unsettled = l.isUnsettled(a.Account)
		*l.past.missed = *l.past.missed || (l.move == moveProgress{}) != (latest == moveProgress{}) || l.move.toSettle != latest.toSettle
	}
	return v
}

// name is that of the order which met the claim.
func (c metClaim) name() protocol.ShortHash {
	a := protocol.Action{Kind: protocol.MakeGood, Account: c.from, To: c.payee, Amount: c.amount, Spend: c.SpendID, Sale: c.sale}
	if c.from != protocol.Reserve {
		a.Kind = protocol.ChargePayer
	}
	name, _, _ := a.Identity()
	return name
}

// OldNumbers answers a QueryOldNumbers. Its pages are fixed, so that the clerk cannot narrow a number down to an account.
func (l *Ledger) OldNumbers(q *protocol.Query) (*protocol.OldNumbers, error) {
	b, err := l.lookBack(q.Height)
	if err != nil {
		return nil, err
	}
	asked, page := map[string]bool{}, new(protocol.OldNumbers)
	for _, digits := range q.Names {
		asked[digits] = true
	}
	if q.Since > uint64(b.accounts.len/oldNumbersPage) {
		return page, nil
	}
	first := protocol.AccountID(q.Since * oldNumbersPage)
	for id := range b.accountsFrom(first) {
		if id-first >= oldNumbersPage {
			page.Next = uint64(id / oldNumbersPage)
			break
		} else if _, number := b.label(id); number != "" && asked[protocol.DigitsOf(number)] {
			page.InUse = append(page.InUse, number)
		}
	}
	slices.Sort(page.InUse)
	return page, b.err
}
