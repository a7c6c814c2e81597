package history

import (
	"cmp"
	"encoding/binary"
	"slices"

	"ferrowmere.coop/tallyline/protocol"
)

const (
	// sortPasses is how many times a generation is read to sort it. Each pass takes that fraction of its size in memory.
	sortPasses = 4
	// A record is an item's position, in recordHeader bytes, and then its body.
	recordHeader = 8
)

// sorted visits all the items, by account and then by position. Fetching them in that order would miss the
// processor's cache three times for each. So it reads them as they lie, and copies each to its place.
func (g *generation) sorted(visit func(protocol.AccountID, position, body)) {
	var next sparse[protocol.AccountID, uint32] // at first the size of each account's records, and then where its next one goes
	var bounced []uint32
	var total uint32
	g.each(0, ^protocol.AccountID(0), func(i uint32, account protocol.AccountID, _ position, b body) {
		if size := uint32(recordHeader + len(b)); account < g.accounts {
			*next.edit(account) += size
			total += size
		} else {
			bounced = append(bounced, i)
		}
	})
	var records []byte
	for low, left := protocol.AccountID(0), total; left > 0; {
		high, size := low, uint32(0)
		for account, place := range next.from(low) {
			if high, *place, size = account, size, size+*place; size > total/sortPasses {
				break
			}
		}
		records = grown(records, int(size))
		g.each(low, min(high, g.accounts-1), func(_ uint32, account protocol.AccountID, at position, b body) {
			place := next.edit(account)
			binary.LittleEndian.PutUint64(records[*place:], uint64(at))
			*place += uint32(recordHeader + copy(records[*place+recordHeader:], b))
		})
		offset := uint32(0)
		for account, end := range next.from(low) {
			if account > high {
				break
			}
			for offset < *end {
				b := bodyAt(records[offset+recordHeader:])
				visit(account, position(binary.LittleEndian.Uint64(records[offset:])), b)
				offset += uint32(recordHeader + len(b))
			}
		}
		low, left = high+1, left-size
	}
	slices.SortFunc(bounced, func(a, b uint32) int {
		return cmp.Or(cmp.Compare(g.item(a).account, g.item(b).account), cmp.Compare(a, b))
	})
	for _, i := range bounced {
		at, b := g.read(i)
		visit(g.item(i).account, at, b)
	}
}

// each visits the items of the accounts from low to high, in the ledger's order.
func (g *generation) each(low, high protocol.AccountID, visit func(uint32, protocol.AccountID, position, body)) {
	for i := range g.count {
		if account := g.item(i).account; account-low <= high-low {
			at, b := g.read(i)
			visit(i, account, at, b)
		}
	}
}
