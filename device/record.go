package device

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"ferrowmere.coop/tallyline/protocol"
)

// A record is what one operation changed, as a series of parts. Each is a kind
// and a body; a blob is a length and that many bytes. The first record of a
// storage holds the whole state, and starts with partStart.
const (
	partStart     = iota + 1 // the format's version, and the log's base
	partCore                 // the core, and the sequence number of the log's base
	partEntry                // an entry, its time as a step from the one before
	partClock                // the step of Clock.Wall since it was last saved
	partNotice               // a noticeHeader, then blobs: Kind, Why
	partProof                // a blob: the grant's confirmation
	partHandover             // a blob: a handover
	partReceived             // a receivedHeader, then blobs: the entry, Name, Why, the hand-in
	partForgotten            // the SpendID of the last forgotten receipt from one payer
	partStray                // a stray
	partStall                // a stallHeader, then a blob: the name card
	partStopped              // a day, then a blob: devices to remember until then
	partRival                // as partReceived
)

const formatVersion = 1

func appendFixed(b []byte, v any) []byte {
	b, err := binary.Append(b, binary.BigEndian, v)
	if err != nil {
		panic(err) // only for a type with no fixed size
	}
	return b
}

func appendBlob(b, blob []byte) []byte {
	return append(binary.AppendVarint(b, int64(len(blob))), blob...)
}

func appendHandovers(b []byte, handovers []protocol.Confirmation) []byte {
	for i := range handovers {
		b = appendBlob(append(b, partHandover), handovers[i].Encode())
	}
	return b
}

func (s *state) noteCore() {
	s.unsaved = binary.AppendVarint(appendFixed(append(s.unsaved, partCore), &s.core), int64(s.log.base.Seq))
	s.savedClock = s.Clock
}

func (s *state) noteClock() {
	if s.Clock != s.savedClock {
		s.unsaved = binary.AppendVarint(append(s.unsaved, partClock), int64(s.Clock.Wall-s.savedClock.Wall))
		s.savedClock = s.Clock
	}
}

func (s *state) noteProof() { s.unsaved = appendBlob(append(s.unsaved, partProof), s.proof) }

// save makes the operation's changes durable.
func (d *Device) save() error {
	if len(d.unsaved) == 0 {
		return nil
	}
	d.noteClock()
	// Rewriting only when most of the storage is dead keeps the cost linear.
	const coreSize, handoverSize, noticeSize = 600, 2000, 50
	live := coreSize + len(d.proof) + len(d.log.data) + d.inbox.size + d.stall.size() + noticeSize*len(d.notices) + handoverSize*(int(d.roster.Epoch())+len(d.rivals))
	if d.stored += len(d.unsaved); d.stored > 2*live {
		return d.compact()
	}
	err := d.storage.Append(d.unsaved)
	// The buffer is kept only while it is the size of a spend: a process may hold a million devices.
	if d.unsaved = d.unsaved[:0]; cap(d.unsaved) > 64 {
		d.unsaved = nil
	}
	return err
}

// compact replaces the storage's records with one that holds the whole state.
func (d *Device) compact() error {
	d.unsaved = appendFixed([]byte{partStart, formatVersion}, &d.log.base)
	previous := d.log.base.Time
	for _, e := range d.log.all() {
		d.unsaved, previous = protocol.AppendEntry(append(d.unsaved, partEntry), &e, previous), e.Time
	}
	d.noteCore()
	d.noteProof()
	record := appendHandovers(d.unsaved, d.roster.HandoversSince(0))
	record = d.appendStrays(d.inbox.appendParts(d.stall.appendParts(record)))
	for _, n := range d.notices {
		record = n.appendPart(record)
	}
	for _, k := range d.rivals {
		record = k.appendPart(record, partRival)
	}
	d.unsaved, d.stored = nil, len(record)
	return d.storage.Replace(record)
}

// load rebuilds the state from a storage's records.
func load(roster *protocol.Roster, records [][]byte) (state, error) {
	s := state{roster: roster.Until(0)}
	if len(records) == 0 {
		return s, protocol.Errorf(NoDevice, "there is no device here; add one with the account's recovery key")
	}
	for i, record := range records {
		r := reader{rest: record}
		if i == 0 {
			s.readStart(&r)
		}
		for len(r.rest) > 0 {
			s.readPart(&r)
		}
		if code := protocol.CodeOf(r.err); code == protocol.NewerVersion || code == protocol.WrongLedger {
			return s, r.err
		} else if r.err != nil {
			return s, fmt.Errorf("%w (record %d: %v)", ErrCorrupt, i+1, r.err)
		}
		s.stored += len(record)
	}
	if s.Ledger != roster.Ledger || s.Confirmed < s.log.base.Seq || s.Confirmed > s.log.end.Seq {
		return s, fmt.Errorf("%w (its records disagree)", ErrCorrupt)
	}
	s.savedClock = s.Clock
	_ = s.follow(roster.HandoversSince(s.roster.Epoch())) // It can still pay if they are of another history.
	s.inbox.forgetOld(s.Heard.Time)
	return s, nil
}

func (s *state) readStart(r *reader) {
	var start struct{ Kind, Version byte }
	switch r.fixed(&start); {
	case start.Kind != partStart:
		r.fail(errGarbled)
	case start.Version != formatVersion:
		r.fail(protocol.Errorf(protocol.NewerVersion, "a newer Tallyline wrote this device's log; upgrade this one"))
	}
	r.fixed(&s.log.base)
	s.log.end = s.log.base
	if base := s.log.base; base.Seq >= 1<<62 || base.Time < 0 || base.Time > latestEntryTime {
		r.fail(errGarbled)
	}
}

func (s *state) readPart(r *reader) {
	kind := r.rest[0]
	switch r.rest = r.rest[1:]; kind {
	case partCore:
		s.readCore(r)
	case partEntry:
		e := protocol.Entry{Time: s.log.end.Time}
		if r.rest, r.err = protocol.ReadEntry(r.rest, &e); r.fail(r.err) == nil {
			s.log.add(&e)
		}
	case partClock:
		s.moveClock(s.Clock.Wall + protocol.Time(r.number()))
	case partNotice:
		s.readNotice(r)
	case partProof:
		s.proof = r.blob()
	case partHandover:
		h, err := protocol.DecodeConfirmation(r.blob())
		if r.fail(err) == nil {
			s.roster, err = s.roster.Follow(*h)
			r.fail(err)
		}
	case partReceived:
		s.inbox.put(readReceived(r))
	case partRival:
		s.putRival(readReceived(r))
	case partForgotten:
		var id protocol.SpendID
		r.fixed(&id)
		s.inbox.forget(id)
	case partStall:
		s.readStall(r)
	case partStopped:
		s.readStopped(r)
	case partStray:
		s.readStray(r)
	default:
		r.fail(errGarbled)
	}
}

func (s *state) readCore(r *reader) {
	r.fixed(&s.core)
	switch base := uint64(r.number()); {
	case r.err != nil || base > s.log.end.Seq || s.Life > copied|stranded|lost:
		r.fail(errGarbled)
	case s.Ledger != s.roster.Ledger:
		r.fail(protocol.Errorf(protocol.WrongLedger, "this device belongs to another ledger; check the charter"))
	default:
		s.log.dropThrough(base)
	}
}

var errGarbled = errors.New("it is cut short or garbled")

// A reader takes a record apart. It keeps the first error, and then has nothing left.
type reader struct {
	rest []byte
	err  error
}

func (r *reader) fail(err error) error {
	if r.err == nil {
		r.err = err
	}
	if r.err != nil {
		r.rest = nil
	}
	return r.err
}

func (r *reader) fixed(v any) {
	if n, err := binary.Decode(r.rest, binary.BigEndian, v); r.fail(err) == nil {
		r.rest = r.rest[n:]
	}
}

func (r *reader) number() int64 {
	v, n := binary.Varint(r.rest)
	if n <= 0 {
		r.fail(errGarbled)
		return 0
	}
	r.rest = r.rest[n:]
	return v
}

// blob returns a copy, so that the state does not hold on to a whole record.
func (r *reader) blob() []byte {
	n := r.number()
	if n < 0 || n > int64(len(r.rest)) {
		r.fail(errGarbled)
		return nil
	}
	blob := bytes.Clone(r.rest[:n])
	r.rest = r.rest[n:]
	return blob
}
