package ledger

import "ferrowmere.coop/tallyline/protocol"

// OwnName answers a QueryName.
func (l *Ledger) OwnName(q *protocol.Query) (protocol.Names, error) {
	if !l.hasAccount(q.Account) {
		return nil, protocol.UnknownAccount.Err()
	}
	return protocol.Names{q.Account: q.Readable(*l.accountNames.at(q.Account))}, nil
}

// NameParties adds the name of the other account in each line of a view's statement. There is no directory: a
// member learns names only in this way, and from requests and receipts. During a rush it adds none, to save bytes.
func (l *Ledger) NameParties(q *protocol.Query, view *protocol.View) error {
	b, err := l.lookBack(q.Height)
	if err != nil || view.Statement == nil || view.Rush {
		return err
	}
	view.Names = make(protocol.Names, len(view.Statement.Entries))
	for i := range view.Statement.Entries {
		line := &view.Statement.Entries[i]
		other := line.From
		if other == q.Account {
			other = line.To
		}
		if other < b.accounts.len && !b.account(other).isVacant() && line.Height > b.account(other).opened { // a payment from before then bounced, and tells no name
			view.Names[other] = q.Readable(b.name(other))
		}
	}
	return nil
}

// rowsOf is what an account counts for against maxPageRows. A long name counts as several rows.
func rowsOf(v *protocol.AccountView) int {
	rows := 1 + (len(v.Name)-1)/protocol.MaxNameBytes
	for i := range v.Devices {
		rows += 1 + (len(v.Devices[i].Name)-1)/protocol.MaxNameBytes
	}
	return rows
}
