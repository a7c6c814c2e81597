package device

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/protocol"
)

// An inbox holds the receipts that a device was given. Its zero value is empty,
// and costs nothing.
type inbox struct {
	byID map[receiptKey]*kept
	// forgotten has the number of each payer's last receipt that was paid and dropped. Without
	// it, an old receipt shown again would be kept as pending, and then called confirmed.
	forgotten map[protocol.DeviceID]uint64
	counted   map[countedKey]counted // see counted.go
	// trusted has, by payer, the receipts that were called good and have not settled.
	trusted map[protocol.AccountID][]*kept
	waiting int  // how many have not settled
	size    int  // roughly, in the storage
	spare   int  // the bytes of the hand-ins of paid receipts, but for those on the shelf
	shelved bool // the shelf has parts of bills
	// shelfDate is that of the last edit of the shelf's bills that the record relies on.
	shelfDate int64
}

// A receiptKey has the signer in it because anyone can forge a pending receipt,
// which must not take the place of the real one with its number.
type receiptKey struct {
	protocol.SpendID
	signer protocol.ShortHash
}

func (r *Received) key() receiptKey { return receiptKey{r.SpendID, r.signer} }

// isPart reports whether a receipt pays less than was due.
func (k *kept) isPart() bool {
	return paysPart(k.Ref, k.Amount) || k.Amount < k.asked
}

// paysPart reports whether a payment's own reference says that more was due.
func paysPart(ref string, amount protocol.Amount) bool {
	_, due := splitDue(ref)
	return amount < due
}

// kept is one receipt in an inbox.
type kept struct {
	Received
	at     age           // when it was received
	until  protocol.Time // once it has settled: when it can be forgotten
	grant  shownGrant
	handIn []byte
	page   int64 // of the shelf, if its hand-in has moved there
	// unchecked is the whole receipt, until it settles, if its committee was not known.
	unchecked []byte
	asked     protocol.Amount // the bill's amount, if the payer wrote a smaller one in the reference
	repeat    bool            // it may have been counted before, here or at another device
}

// put adds a receipt, or replaces the one with its id.
func (in *inbox) put(k *kept) {
	if in.byID == nil {
		in.byID = map[receiptKey]*kept{}
	}
	if old := in.byID[k.key()]; old != nil {
		in.count(old, -1)
	}
	in.byID[k.key()] = k
	in.count(k, +1)
}

func (in *inbox) count(k *kept, sign int) {
	const overhead = 96
	in.size += sign * (overhead + len(k.handIn) + len(k.unchecked))
	if !k.Progress.settled() {
		in.waiting += sign
	}
	if k.Progress == Saved {
		in.trust(k, sign > 0)
	} else if k.Progress == Confirmed {
		in.spare += sign * len(k.handIn)
	}
}

// forgetOld drops the paid receipts that have expired by a certified time. A
// refused one is evidence, so it is never dropped. A part of a bill is left for shelveParts.
func (in *inbox) forgetOld(now protocol.Time, stays func(*kept) bool) {
	in.forgetCounted(now)
	for _, k := range in.byID {
		if k.Progress == Confirmed && k.until <= now && !k.isPart() && !stays(k) {
			in.drop(k)
		}
	}
}

func (in *inbox) drop(k *kept) {
	in.count(k, -1)
	delete(in.byID, k.key())
	in.forget(k.SpendID)
}

func (in *inbox) forget(id protocol.SpendID) {
	if in.forgotten == nil {
		in.forgotten = map[protocol.DeviceID]uint64{}
	}
	if in.forgotten[id.Device] == 0 {
		in.size += 1 + binary.Size(id)
	}
	in.forgotten[id.Device] = max(in.forgotten[id.Device], id.Seq)
}

// appendParts adds the whole inbox to a record.
func (in *inbox) appendParts(b []byte) []byte {
	for _, k := range in.sorted() {
		b = k.appendWhole(b)
	}
	if in.shelved {
		b = appendPart(b, partShelved, shelfMark(in.shelfDate))
	}
	for _, device := range slices.Sorted(maps.Keys(in.forgotten)) {
		b = appendPart(b, partForgotten, &protocol.SpendID{Device: device, Seq: in.forgotten[device]})
	}
	return appendCounted(b, in.counted)
}

func (in *inbox) sorted() []*kept {
	return slices.SortedFunc(maps.Values(in.byID), compareKept)
}

func compareKept(a, b *kept) int {
	return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.Device, b.Device), cmp.Compare(a.Seq, b.Seq), bytes.Compare(a.signer[:], b.signer[:]))
}

// receivedHeader is the part of a stored receipt that has a fixed size.
type receivedHeader struct {
	ID       protocol.SpendID
	Signer   protocol.ShortHash
	From     protocol.AccountID
	Progress Progress
	At       age
	Until    protocol.Time
	Asked    protocol.Amount
	Grant    shownGrant
	Repeat   bool
}

// appendWhole adds all that the inbox has of a receipt to a record.
func (k *kept) appendWhole(b []byte) []byte {
	if b = k.appendPart(b, partReceived); k.Waits != protocol.OK {
		b = k.appendWaits(b)
	}
	return b
}

func (k *kept) appendPart(b []byte, kind byte) []byte {
	if kind == partReceived && k.page != 0 {
		return codec.Append(k.appendPart(b, partPaged), k.walkPage)
	}
	return appendPart(b, kind, &receivedHeader{k.SpendID, k.signer, k.From, k.Progress, k.at, k.until, k.asked, k.grant, k.repeat},
		protocol.AppendEntry(nil, &k.Entry, 0), []byte(k.Name), []byte(k.Why), k.handIn, k.unchecked)
}

func readReceived(c *codec.Codec) *kept {
	var h receivedHeader
	if c.Struct(&h); h.Progress > Pending {
		c.Fail(errGarbled)
	}
	k := &kept{Received: Received{SpendID: h.ID, From: h.From, Progress: h.Progress, signer: h.Signer}, at: h.At, until: h.Until, asked: h.Asked, grant: h.Grant, repeat: h.Repeat}
	_, err := protocol.ReadEntry(readBlob(c), &k.Entry)
	c.Fail(err)
	k.Name = string(readBlob(c))
	k.Why, k.handIn, k.unchecked = protocol.Code(readBlob(c)), readBlob(c), readBlob(c)
	return k
}

func (k *kept) walkPage(c *codec.Codec) {
	codec.Signed(c, &k.page)
	c.Flag(&k.NeedsPayer)
}
