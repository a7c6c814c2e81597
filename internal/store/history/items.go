package history

import (
	"bytes"
	"encoding/binary"
	"sync"

	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/internal/store/archive"
	"ferrowmere.coop/tallyline/protocol"
)

// longRun is the size from which a run's entries are left in the archive. Shorter ones are copied, since finding
// a block among the thousands of small ones in an old volume costs more than their bytes do.
const longRun = 2 << 10

// A position orders items: it is a posting's number, and then the item's slot in that posting. Slot 0 is the
// payer's. The others are those of a run's entries, or of a transfer's payee.
type position uint64

const (
	slotBits = 11
	_        = uint(1<<slotBits - 1 - protocol.MaxSegmentEntries)
)

func positionOf(number, slot uint64) position { return position(number<<slotBits | slot) }
func (at position) number() uint64            { return uint64(at >> slotBits) }
func (at position) slot() uint64              { return uint64(at & (1<<slotBits - 1)) }

// A body is what an item holds, after a byte that says how long that is. One that stands for a whole posting holds
// nothing. An entry's leaves out what its account and its run's head say: it has the amount and a form in one
// varint, the seconds from the entry to its block, and the reference.
type body []byte

const (
	ungranted = iota
	granted   // at the head's time
	unusual   // The whole entry follows the form.
	formBits  = 2
)

// bodyAt returns the body at the front of b.
func bodyAt(b []byte) body { return b[:1+int(b[0])] }

func appendBody(b []byte, e *protocol.Entry, p *row) []byte {
	start, form := len(b), uint64(ungranted)
	if e.GrantedAt != 0 {
		form = granted
	}
	if b = append(b, 0); e.Refund.Device != 0 || e.Extension != "" || form == granted && e.GrantedAt != p.granted {
		b = protocol.AppendEntry(append(b, unusual), e, 0)
	} else {
		b = binary.AppendUvarint(b, uint64(e.Amount)<<formBits|form)
		b = append(binary.AppendVarint(b, int64(p.Time/1000)-e.Time), e.Ref...)
	}
	b[start] = byte(len(b) - start - 1) // No entry has even half as many bytes as fit.
	return b
}

// amount is that of the entry in a body.
func (b body) amount() protocol.Amount {
	first, n := codec.Uvarint(b[1:])
	if first&(1<<formBits-1) != unusual {
		return protocol.Amount(first >> formBits)
	}
	var e protocol.Entry
	_, _ = protocol.PeekEntry(b[1+n:], &e) // appendBody wrote it
	return e.Amount
}

// entry decodes the body of an item that is listed under the account to.
func (r *reader) entry(b body, h *head, to protocol.AccountID) (e protocol.Entry) {
	first, n := codec.Uvarint(b[1:])
	switch first & (1<<formBits - 1) {
	case unusual:
		_, err := protocol.ReadEntry(b[1+n:], &e)
		r.check(err)
		return e
	case granted:
		e.GrantedAt = h.granted
	}
	age, m := binary.Varint(b[1+n:])
	e.To, e.Amount, e.Time, e.Ref = to, protocol.Amount(first>>formBits), int64(h.time/1000)-age, r.room.text(b[1+n+m:])
	return e
}

// A prepared posting is ready to be indexed. It has an account and a body for each slot.
type prepared struct {
	row
	accounts []protocol.AccountID
	bodies   []byte
}

// appendItems appends each slot's account and body, and sets p.granted.
func (p *row) appendItems(accounts []protocol.AccountID, bodies []byte) ([]protocol.AccountID, []byte) {
	accounts, bodies = append(accounts, p.Account), append(bodies, 0)
	if p.Run.Device == 0 && p.To != p.Account {
		return append(accounts, p.To), append(bodies, 0)
	}
	var e protocol.Entry
	for data := p.Run.Data; len(data) > 0; {
		if data, _ = protocol.PeekEntry(data, &e); p.granted == 0 { // The run has been verified.
			p.granted = e.GrantedAt
		}
		accounts, bodies = append(accounts, e.To), appendBody(bodies, &e, p)
	}
	return accounts, bodies
}

// A block waits to be indexed.
type block struct {
	protocol.Block
	postings  []protocol.Posting
	preparing sync.WaitGroup
	prepared  []prepared
}

// prepare does the work for each spend, which needs nothing of earlier blocks.
func (b *block) prepare() {
	var bodies []byte
	offsets := sync.OnceValue(b.Offsets)
	b.prepared = make([]prepared, len(b.postings))
	for i := range b.prepared {
		p := &b.prepared[i]
		p.Posting = b.postings[i]
		p.accounts, bodies = p.appendItems(make([]protocol.AccountID, 0, p.Run.Count+2), bodies[:0])
		p.bodies = bytes.Clone(bodies)
		if data := p.Run.Data; len(data) >= longRun && p.Command < len(b.Commands) {
			packed := p.Run.Packed != nil
			if packed {
				data = p.Run.Packed
			}
			// A hand-in's entries are sealed, and a segment that was confirmed in part may have been encoded again.
			if at := bytes.Index(b.Commands[p.Command], data); at >= 0 {
				p.Run.Data, p.packed, p.part = nil, packed, archive.Part{Height: b.Height, Offset: offsets()[p.Command] + at, Size: len(data), Checksum: disk.Checksum(data)}
			}
		}
	}
}
