package ledger

import (
	"strings"

	"ferrowmere.coop/tallyline/protocol"
)

// Fingerprint is the state without the path that led to it.
func (l *Ledger) Fingerprint() string {
	s := l.Snapshot()
	s.height, s.idleDebt, s.outcome, s.undated = 0, 0, protocol.Hash{}, nil
	for id := range s.devices.len {
		s.devices.edit(id).budget = budget{}
	}
	var b strings.Builder
	_, _ = s.WriteTo(&b)
	return b.String()
}

// Marks is how many cells the ledger remembers.
func (l *Ledger) Marks() int { return int(l.marks.len) }

// FreeExpiredGrants is the tempting rule that the ledger does not have.
func (l *Ledger) FreeExpiredGrants() {
	for id := range l.devices.len {
		if d := l.devices.edit(id); l.grantOf(d) >= held {
			l.accounts.edit(d.account).escrow -= d.escrow
			d.escrow = 0
		}
	}
}

// GrantOf names the state of a device's grant.
func (l *Ledger) GrantOf(id protocol.DeviceID) string {
	return [...]string{noGrant: "none", live: "live", held: "held", abandoned: "abandoned"}[l.grantOf(l.devices.at(id))]
}

// KeepBalances forgets the past, and from now on keeps only n earlier balances.
func (l *Ledger) KeepBalances(n uint64) {
	l.past = newPast()
	l.past.balances.size = n
}

// LowerCeilings lets a test use up an epoch's numbers.
func (l *Ledger) LowerCeilings(accounts protocol.AccountID, devices protocol.DeviceID) {
	l.ceilings = ceilings{accounts, devices}
}

// BudgetUsed is what a device has used for its syncs, and for its hand-ins.
func (l *Ledger) BudgetUsed(id protocol.DeviceID) [2]uint32 { return l.devices.at(id).budget.used }

// PledgeRows is how many rows of pledges an account has.
func (l *Ledger) PledgeRows(id protocol.AccountID) int { return len(l.pledgesOf(id)) }
