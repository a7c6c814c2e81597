package ledger

import "ferrowmere.coop/tallyline/protocol"

// An account may have one key that reads it, and is no device. Few do, so the row has only a flag, and
// the key's hash is in the mark that appointing it makes anyway.

func (l *Ledger) appointBookkeeper(a allowedAction) {
	l.mark(bookkeeperSetting.of(uint32(a.Account))).terms = protocol.HashOf(a.Key[:]).ShortHash()
	l.editAccount(a.Account).hasBookkeeper = a.Key != protocol.PublicKey{} // anyone can sign with that
}

func (l *Ledger) dismissBookkeeper(a allowedAction) { l.editAccount(a.Account).hasBookkeeper = false }

// isBookkeepers reports whether a query is one that an account's bookkeeper may ask, and has that key.
func (l *Ledger) isBookkeepers(q *protocol.Query) bool {
	return (q.Kind == protocol.QueryAccount || q.Kind == protocol.QueryStatement) && q.Account < l.accounts.len && l.accounts.at(q.Account).hasBookkeeper &&
		l.markOf(bookkeeperSetting.of(uint32(q.Account))).terms == protocol.HashOf(q.Key[:]).ShortHash()
}
