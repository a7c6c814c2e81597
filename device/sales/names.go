package sales

import (
	"encoding/binary"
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

// The table remembers up to which height it has heard of corrections, and which of its names they have put in doubt.
const (
	correctedUpTo = string(theMemos) + "corrected"
	misnamed      = string(theMemos) + "misnamed "
)

// CorrectedAfter is what an update is to ask as protocol.Query.CorrectedAfter.
func (t *Table) CorrectedAfter() uint64 {
	var heard protocol.Stamp
	if t.Roster.Committee().Rules < 4 {
		return 0
	} else if t.read([]byte(correctedUpTo), heard.Walk); !t.Roster.OnPath(heard) {
		return 1
	}
	return max(1, heard.Height)
}

// NoteCorrected takes in what an update says of renamed accounts.
func (t *Table) NoteCorrected(at protocol.Stamp, c protocol.Corrected) {
	if !c.All && len(c.Accounts) == 0 {
		return
	}
	for key := range t.store.Ascend(ordered.Prefix([]byte{theNames})) {
		account, _ := firstNumber(key)
		if _, listed := slices.BinarySearch(c.Accounts, protocol.AccountID(account)); listed || c.All {
			t.store.Put(binary.BigEndian.AppendUint32([]byte(misnamed), uint32(account)), []byte{1})
		}
	}
	t.write([]byte(correctedUpTo), at.Walk)
}

// Misnamed lists the accounts whose names are to be read again. It gives each the height of its newest line in the statement, or 0.
func (t *Table) Misnamed() map[protocol.AccountID]uint64 {
	heights := map[protocol.AccountID]uint64{}
	for key := range t.store.Ascend(ordered.Prefix([]byte(misnamed))) {
		heights[protocol.AccountID(bigEndian(key[len(misnamed):]))] = 0
	}
	if len(heights) == 0 {
		return nil
	}
	for s := range t.all() {
		if height, wanted := heights[t.otherIn(s)]; wanted && t.judge(s).Listed {
			heights[t.otherIn(s)] = max(height, s.Line.Stamp.Height)
		}
	}
	return heights
}

// Rename gives some of those their present names, in the history too. With an empty one, the old name is only forgotten.
func (t *Table) Rename(names protocol.Names) {
	for _, account := range slices.Sorted(maps.Keys(names)) {
		t.store.Delete(binary.BigEndian.AppendUint32([]byte(misnamed), uint32(account)))
		t.putName(account, t.Roster.Epoch(), names[account], false)
	}
	for s := range t.all() {
		if name := names[t.otherIn(s)]; name != "" && t.judge(s).Listed {
			t.change(s, func() { s.Name, s.NamedIn = name, t.Roster.Epoch() })
		}
	}
}
