package device

import (
	"bytes"
	"errors"
	"fmt"

	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/protocol"
)

// A record is what one operation changed, as a series of parts. Each is a kind
// and a body; a blob is a length and that many bytes. The first record of a
// storage holds the whole state, and starts with partStart.
const (
	partStart        = iota + 1 // the format's version, and the log's base
	partCore                    // the core, and the sequence number of the log's base
	partEntry                   // an entry, its time as a step from the one before
	partClock                   // the step of Clock.Wall since it was last saved
	partNotice                  // a noticeHeader, then blobs: Kind, Why
	partProof                   // a blob: the grant's confirmation
	partHandover                // a blob: a handover
	partReceived                // only in version 1
	partForgotten               // only in version 1
	partStray                   // a stray
	partStall                   // a stallHeader, then a blob: the name card
	partStopped                 // a day, then a blob: devices to remember until then; day 0 forgets them all
	partRival                   // only in version 1
	partTimedClock              // as partClock, then the step of the uptime
	partAnswer                  // only in version 1
	partPaged                   // only in version 1
	partShelved                 // only in version 1
	partWaits                   // only in version 1
	partTurns                   // the turns
	partCounted                 // only in version 1
	partLatestPaid              // the state's latestPaid
	partNamed                   // an answerHeader, then blobs: the receipt, the bill's digest
	partNamesMoved              // nothing
	partTableVersion            // only in version 2: the first two numbers of a sales.Reach
	partNameUsed                // the fingerprint of a name that version 2 kept, as it was written
	partStamps                  // the stamps
	partInherited               // only in version 2: a time, which no longer matters
	partLog                     // blobs: all of the log's entries, and its heads
	partOrder                   // blobs: a standing order's ID, and the order unless it is cancelled
	partRipening                // the ripening
	partReach                   // a sales.Reach
	partOrdersMoved             // nothing
	partMissedNews              // the state's missedNews
	partMark                    // the state's mark
	partNameFolded              // the fingerprint of a name in lower case
	partKeptOrder               // as partOrder, which is no longer written, but the order may be longer; see sales.Standing.WalkKept
	partParcel                  // the state's parcel
	partGrounds                 // the grounds; one follows each core, unless an earlier release wrote that
	partDispatch                // the Dispatch of a parcel
)

// formatVersion goes up when a part changes. A new kind of part needs no new version: an older build refuses both.
const formatVersion = 3

// appendPart adds to a record a part that is a value of fixed size, unless that is nil, and then blobs.
func appendPart(b []byte, kind byte, fixed any, blobs ...[]byte) []byte {
	c := codec.Writer(append(b, kind))
	if fixed != nil {
		c.Struct(fixed)
	}
	for _, blob := range blobs {
		codec.Blob(c, &blob)
	}
	return c.Buffer()
}

func appendNumber(b []byte, n int64) []byte {
	c := codec.Writer(b)
	codec.Signed(c, &n)
	return c.Buffer()
}

// appendUnlessZero adds a part that is one time.
func appendUnlessZero(b []byte, kind byte, n protocol.Time) []byte {
	if n == 0 {
		return b
	}
	return appendNumber(append(b, kind), int64(n))
}

func readNumber(c *codec.Codec) (n int64) {
	codec.Signed(c, &n)
	return n
}

func readBlob(c *codec.Codec) (blob []byte) {
	codec.Blob(c, &blob)
	return blob
}

func appendHandovers(b []byte, handovers []protocol.Confirmation) []byte {
	for i := range handovers {
		b = appendPart(b, partHandover, nil, handovers[i].Encode())
	}
	return b
}

func (s *state) noteCore() {
	s.unsaved = appendNumber(appendPart(s.unsaved, partCore, &s.core), int64(s.log.base.Seq))
	s.unsaved = appendPart(s.unsaved, partGrounds, &s.grounds)
	if s.stamps != (stamps{}) {
		s.unsaved = appendPart(s.unsaved, partStamps, &s.stamps)
	}
	s.savedClock = s.Clock
}

func (s *state) noteClock() {
	if s.Clock != s.savedClock {
		step := int64(s.Clock.Wall - s.savedClock.Wall)
		if passed, timed := s.Clock.Up.after(s.savedClock.Up); timed {
			s.unsaved = appendNumber(appendNumber(append(s.unsaved, partTimedClock), step), int64(passed))
		} else {
			s.unsaved = appendNumber(append(s.unsaved, partClock), step)
		}
		s.savedClock = s.Clock
	}
}

func (s *state) noteProof() { s.unsaved = appendPart(s.unsaved, partProof, nil, s.proof) }

// save makes the operation's changes durable. One that has only read the clocks must work on a full disk, so that note waits for its end, and may fail.
func (d *Device) save() error {
	if bytes.Equal(d.unsaved, d.readings) {
		return nil
	}
	return d.flush()
}

func (d *Device) flush() error {
	if len(d.unsaved) == 0 {
		return nil
	}
	if d.noteClock(); d.nested {
		return nil
	}
	// Rewriting only when most of the storage is dead, or a long log has grown by a share, keeps the cost linear.
	const coreSize, handoverSize, noticeSize, dispatchSize = 700, 2000, 50, 60
	live := coreSize + len(d.proof) + len(d.log.data) + len(d.log.marks)*len(protocol.Hash{}) + d.answersSize() + d.ordersSize() + d.stall.size() + noticeSize*len(d.notices) + dispatchSize*len(d.parcels) + handoverSize*int(d.roster.Epoch())
	slowToOpen := d.log.end.Seq-d.rewritten > 512+(d.log.end.Seq-d.log.base.Seq)/16
	if d.stored += len(d.unsaved); d.old == nil && (d.stored > 2*live || slowToOpen) {
		return d.compact()
	}
	err := d.store(d.storage.Append, d.unsaved)
	// The buffer is kept only while it is the size of a spend: a process may hold a million devices.
	if d.unsaved = d.unsaved[:0]; cap(d.unsaved) > 64 {
		d.unsaved = nil
	}
	return err
}

// compact replaces the storage's records with one that holds the whole state.
func (d *Device) compact() error {
	record := d.whole()
	d.stored, d.rewritten = len(record), d.log.end.Seq
	return d.store(d.storage.Replace, record)
}

// store writes nothing more in a turn once a write has failed. The device does not know what the storage holds until it has read it again.
func (d *Device) store(write func(record []byte) error, record []byte) error {
	if d.readings = nil; d.unwritable == nil {
		d.unwritable = write(record)
	}
	return d.unwritable
}

// Leave calls move, in the device's turn at its storage, with the one record that it is to have in another.
// That must see to it that the device can then use the old storage no more.
func (d *Device) Leave(to Storage, move func(record []byte) error) error {
	return d.do(func() error {
		stamp, err := StampOf(to)
		if err != nil {
			return fmt.Errorf("nothing was moved: %w", err)
		} else if err := d.edit(func(*sales.Table) {}); err != nil { // which upgrades it
			return err
		}
		d.noteReach()
		_ = d.flush()                                          // It may be leaving a full disk.
		d.unwritable = errors.New("the device is being moved") // or a last note could bring its old log back
		moved := d.state
		moved.Stamp = stamp
		return move(moved.whole())
	})
}

func (s *state) whole() []byte {
	s.unsaved = appendPart([]byte{partStart}, formatVersion, &s.log.base)
	s.unsaved = appendPart(s.unsaved, partLog, nil, s.log.data, s.log.heads())
	s.noteCore()
	s.noteProof()
	record := appendHandovers(s.unsaved, s.roster.HandoversSince(0))
	record = s.appendStrays(s.stall.appendParts(record))
	for _, n := range s.notices {
		record = n.appendPart(record)
	}
	record = s.turns.appendPart(s.appendAnswers(record))
	record = s.appendParcels(record)
	record = appendUnlessZero(record, partLatestPaid, s.latestPaid)
	record = s.appendOrders(s.appendMark(s.appendVersion(s.ripening.appendPart(record))))
	s.unsaved = nil
	return record
}

// load rebuilds the state from a storage's records.
func load(roster *protocol.Roster, records [][]byte) (state, error) {
	s := state{roster: roster.Until(0)}
	if len(records) == 0 {
		return s, protocol.Errorf(NoDevice, "there is no device here; add one with the account's recovery key")
	}
	for i, record := range records {
		c := codec.Reader(record)
		if i == 0 {
			s.readStart(c)
		}
		for len(c.Buffer()) > 0 {
			s.readPart(c)
		}
		if code := protocol.CodeOf(c.Err()); code == protocol.NewerVersion || code == protocol.WrongLedger {
			return s, c.Err()
		} else if c.Err() != nil {
			return s, fmt.Errorf("%w (record %d: %v)", ErrCorrupt, i+1, c.Err())
		}
		if s.stored += len(record); i == 0 && s.inVersion1() { // That format began a new list at each loss.
			epoch := s.roster.Epoch()
			s.old.first.Epoch, s.stamps = epoch, stamps{Newest: epoch, AtHome: epoch, Stopped: epoch, Confirmed: epoch}
		}
	}
	inLog := func(seq uint64) bool { return s.log.base.Seq <= seq && seq <= s.log.end.Seq }
	if s.Ledger != roster.Ledger || !inLog(s.Confirmed) || s.Grant.Request != 0 && !inLog(s.Grant.Tip) {
		return s, fmt.Errorf("%w (its records disagree)", ErrCorrupt)
	}
	if grant, err := protocol.DecodeConfirmation(s.proof); err == protocol.ErrNewer || err == nil && grant.Result.Extension.Understood() != nil {
		return s, protocol.ErrNewer
	}
	if s.ungrounded {
		s.grounds, s.ungrounded = s.groundsOfOld(), false
	}
	if s.savedClock = s.Clock; s.inVersion1() {
		s.old.first.finish(&s)
	}
	_ = s.follow(roster.HandoversSince(s.roster.Epoch())) // The device can still pay if those handovers belong to another history.
	return s, nil
}

func (s *state) readStart(c *codec.Codec) {
	var start struct{ Kind, Version byte }
	switch c.Struct(&start); {
	case start.Kind != partStart:
		c.Fail(errGarbled)
	case start.Version == 1:
		s.old = &upgrade{first: new(version1)}
	case start.Version == 2:
		s.old = &upgrade{second: new(version2)}
	case start.Version != formatVersion:
		c.Fail(protocol.ErrNewer)
	}
	c.Struct(&s.log.base)
	s.log.end = s.log.base
	if base := s.log.base; base.Seq >= 1<<62 || base.Time < 0 || base.Time > latestEntryTime {
		c.Fail(errGarbled)
	}
}

func (s *state) readPart(c *codec.Codec) {
	var kind [1]byte
	switch c.Fixed(kind[:]); kind[0] {
	case partCore:
		s.readCore(c)
		s.ungrounded = true
	case partEntry:
		e := protocol.Entry{Time: s.log.end.Time}
		if rest, err := protocol.ReadEntry(c.Buffer(), &e); c.Fail(err) == nil {
			c.SetBuffer(rest)
			s.log.add(&e)
			c.Fail(e.Extension.Understood())
		}
	case partLog:
		c.Fail(s.log.restore(readBlob(c), readBlob(c)))
		s.rewritten = s.log.end.Seq
	case partClock:
		s.moveClock(s.Clock.Wall+protocol.Time(readNumber(c)), Uptime{})
	case partTimedClock:
		now := s.Clock.Wall + protocol.Time(readNumber(c))
		s.moveClock(now, Uptime{s.Clock.Up.Boot, s.Clock.Up.Since + protocol.Period(readNumber(c))})
	case partNotice:
		s.readNotice(c)
	case partProof:
		s.proof = readBlob(c)
	case partHandover:
		h, err := protocol.DecodeConfirmation(readBlob(c))
		if c.Fail(err) == nil && h.Outcome.Epoch >= s.roster.Epoch() {
			s.roster, err = s.roster.FollowAgain(*h)
			c.Fail(err)
		}
	case partStall:
		s.readStall(c)
	case partStopped:
		s.readStopped(c)
	case partNamed:
		s.putAnswer(readAnswer(c))
	case partOrder, partKeptOrder:
		s.readOrder(c)
	case partNameUsed:
		s.oldNames = append(s.oldNames, readNumber(c))
	case partNameFolded:
		s.usedNames = append(s.usedNames, readNumber(c))
	case partNamesMoved:
		s.namesMoved = true
	case partMissedNews:
		c.Struct(&s.missedNews)
	case partParcel:
		c.Struct(&s.parcel)
	case partGrounds:
		c.Struct(&s.grounds)
		s.ungrounded = false
	case partDispatch:
		var sent Dispatch
		c.Struct(&sent)
		s.rememberParcel(sent)
	case partOrdersMoved:
		s.ordersMoved = true
	case partTableVersion:
		s.noted.Version, s.noted.Billed = uint64(readNumber(c)), readNumber(c)
	case partMark:
		s.walkMark(c)
	case partReach:
		s.noted.Walk(c)
	case partReceived, partForgotten, partRival, partAnswer, partPaged, partShelved, partWaits, partCounted:
		s.readOldPart(kind[0], c)
	case partTurns:
		s.turns = new(turns)
		c.Struct(s.turns)
	case partLatestPaid:
		s.latestPaid = protocol.Time(readNumber(c))
	case partRipening:
		c.Struct(&s.ripening)
	case partStamps:
		c.Struct(&s.stamps)
	case partInherited:
		readNumber(c)
	case partStray:
		s.readStray(c)
	case 0, partStart:
		c.Fail(errGarbled)
	default: // The storage has checked for damage, so a later build wrote this.
		c.Fail(protocol.ErrNewer)
	}
}

func (s *state) readCore(c *codec.Codec) {
	c.Struct(&s.core)
	switch base := uint64(readNumber(c)); {
	case c.Err() != nil || base > s.log.end.Seq || s.Life > copied|stranded|lost|dropped:
		c.Fail(errGarbled)
	case s.Ledger != s.roster.Ledger:
		c.Fail(protocol.Errorf(protocol.WrongLedger, "this device belongs to another ledger; check the charter"))
	default:
		s.log.dropThrough(base)
	}
}

var errGarbled = errors.New("it is cut short or garbled")
