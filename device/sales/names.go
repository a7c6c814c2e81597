package sales

import (
	"maps"
	"slices"

	"ferrowmere.coop/tallyline/device/ordered"
	"ferrowmere.coop/tallyline/protocol"
)

// A name is stored under its account and the epoch in which it was attested, since after
// an accepted loss the number may be another member's. Its first byte says whether it is from a card.

// NameOf returns an account's attested name, or "".
func (t *Table) NameOf(account protocol.AccountID) string {
	name, _ := t.nameUnder(account, t.Roster)
	return name
}

func (t *Table) nameUnder(account protocol.AccountID, roster *protocol.Roster) (name string, card bool) {
	prefix := keyOf(theNames, uint64(account))
	for key, value := range t.store.Descend(ordered.Prefix(prefix)) {
		stamp := protocol.Stamp{Epoch: uint32(bigEndian(key[len(prefix)+1:]))}
		if card = value[0] == 1; roster.OnPath(stamp) && (!card || stamp.Epoch == roster.Epoch()) {
			return string(value[1:]), card
		}
	}
	return "", false
}

// Unchanged reports whether a number is known to belong to the member who had it in an epoch, as far as names can show.
func (t *Table) Unchanged(account protocol.AccountID, since uint32) bool {
	if t.Roster.OnPath(protocol.Stamp{Epoch: since}) {
		return true
	}
	then, _ := t.nameUnder(account, t.Roster.Until(since))
	return then != "" && then == t.NameOf(account)
}

// KeepCardName keeps the name on a card of the newest epoch, unless the account has one. It lasts only as long as
// that epoch is the newest, since the committee may have retired already, and three of its keys can sign any name.
func (t *Table) KeepCardName(account protocol.AccountID, name string) {
	if t.NameOf(account) == "" {
		t.keepName(account, name, true)
	}
}

// KeepNames keeps those that came with a page.
func (t *Table) KeepNames(p Page) {
	if !t.Roster.OnPath(p.Stamp) {
		return
	}
	for _, account := range slices.Sorted(maps.Keys(p.Names)) {
		t.keepName(account, p.Names[account], false)
	}
}

func (t *Table) keepName(account protocol.AccountID, name string, card bool) {
	if name == "" {
		return
	}
	if known, onCard := t.nameUnder(account, t.Roster); known != name || onCard {
		t.putName(account, t.Roster.Epoch(), name, card)
	}
}

func (t *Table) putName(account protocol.AccountID, epoch uint32, name string, card bool) {
	value := append([]byte{0}, name...)
	if card {
		value[0] = 1
	}
	t.store.Put(keyOf(theNames, uint64(account), uint64(epoch)), value)
}
