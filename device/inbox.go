package device

import (
	"cmp"
	"maps"
	"slices"

	"ferrowmere.coop/tallyline/protocol"
)

// An inbox holds the receipts that a device was given. Its zero value is empty,
// and costs nothing.
type inbox struct {
	byID    map[protocol.SpendID]*kept
	waiting int // how many are Saved
	size    int // roughly, in the storage
}

// kept is one receipt in an inbox.
type kept struct {
	Received
	at     age           // when it was received
	until  protocol.Time // once it has settled: when it can be forgotten
	handIn []byte
}

// put adds a receipt, or replaces the one with its id.
func (in *inbox) put(k *kept) {
	if in.byID == nil {
		in.byID = map[protocol.SpendID]*kept{}
	}
	if old := in.byID[k.SpendID]; old != nil {
		in.count(old, -1)
	}
	in.byID[k.SpendID] = k
	in.count(k, +1)
}

func (in *inbox) count(k *kept, sign int) {
	const overhead = 64
	in.size += sign * (overhead + len(k.handIn))
	if k.Progress == Saved {
		in.waiting += sign
	}
}

// forgetOld drops the paid receipts that have expired by a certified time. A
// refused one is evidence, and is never dropped.
func (in *inbox) forgetOld(now protocol.Time) {
	for id, k := range in.byID {
		if k.Progress == Confirmed && k.until <= now {
			in.count(k, -1)
			delete(in.byID, id)
		}
	}
}

func (in *inbox) sorted() []*kept {
	return slices.SortedFunc(maps.Values(in.byID), func(a, b *kept) int {
		return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.Device, b.Device), cmp.Compare(a.Seq, b.Seq))
	})
}

// receivedHeader is the part of a stored receipt that has a fixed size.
type receivedHeader struct {
	ID       protocol.SpendID
	From     protocol.AccountID
	Progress Progress
	At       age
	Until    protocol.Time
}

func (k *kept) appendPart(b []byte) []byte {
	b = appendFixed(append(b, partReceived), &receivedHeader{k.SpendID, k.From, k.Progress, k.at, k.until})
	b = appendBlob(b, protocol.AppendEntry(nil, &k.Entry, 0))
	return appendBlob(appendBlob(b, []byte(k.Why)), k.handIn)
}

func readReceived(r *reader) *kept {
	var h receivedHeader
	if r.fixed(&h); h.Progress > Refused {
		r.fail(errGarbled)
	}
	k := &kept{Received: Received{SpendID: h.ID, From: h.From, Progress: h.Progress}, at: h.At, until: h.Until}
	_, err := protocol.ReadEntry(r.blob(), &k.Entry)
	r.fail(err)
	k.Why, k.handIn = protocol.Code(r.blob()), r.blob()
	return k
}
