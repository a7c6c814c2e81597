package check

import (
	"ferrowmere.coop/tallyline/lab/record"
	"ferrowmere.coop/tallyline/protocol"
)

// postOpening lets each account have the balance that it moved in with, once, and none above zero before all the debts are in.
func (r *replay) postOpening(p *Posting) {
	reserve, member, balance := p.From, p.To, p.Amount
	if p.To == uint64(protocol.Reserve) {
		reserve, member, balance = p.To, p.From, -p.Amount
	}
	if reserve != uint64(protocol.Reserve) || !r.opened(member) || balance != r.accounts[member].opening {
		r.broke(RightBalances, "at height %d, account %d gets an opening balance of %d that is not due to it", p.Height, member, balance)
		return
	}
	if balance > 0 && r.debtsToCome > 0 {
		r.broke(RightBalances, "at height %d, account %d gets its opening balance before all the debts that back it", p.Height, member)
	}
	r.accounts[member].opening, r.debtsToCome = 0, r.debtsToCome+min(0, balance)
	r.move(p, p.To, record.Digest(0, p.To, p.Amount))
}

func (r *replay) checkOpenings() {
	for id := range r.accounts {
		if missing := r.accounts[id].opening; missing != 0 {
			r.broke(RightBalances, "account %d never gets its opening balance of %d", id, missing)
		}
	}
}
