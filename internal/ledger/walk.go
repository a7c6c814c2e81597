package ledger

import (
	"iter"
	"sync"

	"ferrowmere.coop/tallyline/protocol"
)

// A steward's query may walk millions of rows, and no block can be applied while anybody reads. But a query is as of one
// height, and past.go keeps that height's rows while the ledger moves on. So a walk lets blocks in as it goes, and needs no copy.

// walkStep is how many rows a walk visits before it lets a block in. They take well under a millisecond.
const walkStep = 256

// ReadUnder names the lock that is held by whoever calls a method that answers a query. Walks let go of it now and then.
func (l *Ledger) ReadUnder(lock sync.Locker) { l.reading = lock }

// step comes before each row of a walk, and makes stale the rows that the lookBack returned before. It returns false, and
// sets err, once the ledger has forgotten the walk's height.
func (b *lookBack) step() bool {
	if b.steps++; b.steps%walkStep == 0 && b.err == nil {
		b.giveWay()
	}
	return b.err == nil
}

func (b *lookBack) giveWay() {
	if l, before := b.ledger, b.ledger.height; l.reading != nil {
		l.reading.Unlock()
		if l.reading.Lock(); l.height != before {
			b.err = b.moveTo(b.height)
		}
	}
}

// accountsFrom walks the accounts from a number on, and the vacant numbers that have been paid. Check err afterwards.
func (b *lookBack) accountsFrom(first protocol.AccountID) iter.Seq[protocol.AccountID] {
	return func(yield func(protocol.AccountID) bool) {
		for id := range b.usedFrom(first, b.account, b.balance) {
			if !b.step() || !yield(id) {
				return
			}
		}
	}
}

// allDevices walks the devices, and may yield zero rows for vacant numbers. Check err afterwards.
func (b *lookBack) allDevices(yield func(*device) bool) {
	for id := range b.devices.stored {
		if !b.step() || !yield(b.device(id)) {
			return
		}
	}
}
