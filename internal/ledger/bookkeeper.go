package ledger

import (
	"encoding/binary"

	"ferrowmere.coop/tallyline/protocol"
)

// An account may have one key that reads it, and is no device. Few do, so the row has only a flag, and
// the key's hash is in the mark that appointing it makes anyway.

func (l *Ledger) appointBookkeeper(a allowedAction) {
	l.mark(bookkeeperSetting.of(uint32(a.Account))).terms = protocol.HashOf(a.Key[:]).ShortHash()
	l.editAccount(a.Account).hasBookkeeper = a.Key != protocol.PublicKey{} // anyone can sign with that
}

func (l *Ledger) dismissBookkeeper(a allowedAction) { l.editAccount(a.Account).hasBookkeeper = false }

// dismissBookkeepers finds them by their marks, so that a packed ledger need not unpack every account.
func (l *Ledger) dismissBookkeepers() {
	for _, m := range l.marks.stored {
		id := protocol.AccountID(binary.BigEndian.Uint32(m.cell[1:]))
		if m.cell == bookkeeperSetting.of(uint32(id)) && l.hasAccount(id) {
			l.editAccount(id).hasBookkeeper = false
		}
	}
}

// isBookkeepers reports whether a query is one that an account's bookkeeper may ask, and has that key.
func (l *Ledger) isBookkeepers(q *protocol.Query) bool {
	return (q.Kind == protocol.QueryAccount || q.Kind == protocol.QueryStatement) && q.Account < l.accounts.len && l.accounts.at(q.Account).hasBookkeeper &&
		l.markOf(bookkeeperSetting.of(uint32(q.Account))).terms == protocol.HashOf(q.Key[:]).ShortHash()
}
