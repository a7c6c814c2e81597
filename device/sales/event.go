package sales

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"ferrowmere.coop/tallyline/device/ordered"
	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/protocol"
)

// An event is written in the transaction that causes it, by whichever program that is. So none tells of what was not saved.

// An Event says that a bill, or a payment that belongs to none, has changed, that a standing order is not paid, or that events are lost.
type Event struct {
	Place Place
	// Fact follows from what the event tells of, so that it is the same if that is told again.
	Fact     [16]byte
	Type     string
	At       protocol.Time
	Bill     *Issued
	Payment  *Transfer
	Standing *Standing
	Loss     *Loss
}

// ID is the same only for the same news from the same device.
func (e *Event) ID() string {
	if e.Fact == [16]byte{} { // the second release named an event for its place
		return "evt_" + Place{tableName{e.Place.table.device, anyTable}, e.Place.version, e.Place.index}.String()
	}
	return fmt.Sprintf("evt_%x", e.Fact)
}

// A Loss says that the device or the committee has lost records.
type Loss struct {
	Why   protocol.Code `json:"why"`   // Unreadable or ConfirmedBeforeLoss
	Since protocol.Time `json:"since"` // each payment from then on is told of again
}

// Unreadable is the Loss of the table's own rows.
const Unreadable protocol.Code = "unreadable"

func (e *Event) walk(c *codec.Codec) {
	c.Fixed(e.Fact[:])
	codec.Blob(c, &e.Type)
	codec.Signed(c, &e.At)
	codec.Optional(c, &e.Bill, (*Issued).walk)
	codec.Optional(c, &e.Payment, (*Transfer).walk)
	codec.Optional(c, &e.Standing, (*Standing).walkTold)
	codec.Optional(c, &e.Loss, func(l *Loss, c *codec.Codec) {
		codec.Blob(c, &l.Why)
		codec.Signed(c, &l.Since)
	})
}

// A Place orders one table's events, first by its Version, which goes on rising even if the table is lost.
type Place struct {
	table          tableName // not stored; it keeps another table from taking the place for one of its own
	version, index uint64
}

// A tableName changes whenever the table loses rows.
type tableName struct {
	device      protocol.DeviceID
	lostVersion uint64
}

func (t *Table) name() tableName { return tableName{t.Device, t.lostVersion} }

// A cursor of the second release does not say which of the device's tables gave it.
const anyTable = math.MaxUint64

func (p Place) String() string {
	text := fmt.Sprintf("%d-%d-%d", p.table.device, p.version, p.index)
	if p.table.lostVersion == anyTable {
		return text
	}
	return fmt.Sprintf("%s-%d", text, p.table.lostVersion)
}

// ParsePlace reads what String gives. An empty text, or 0, is before every event.
func ParsePlace(text string) (p Place, err error) {
	if text == "" || text == "0" {
		return p, nil
	}
	p.table.lostVersion = anyTable
	if n, _ := fmt.Sscanf(text, "%d-%d-%d-%d", &p.table.device, &p.version, &p.index, &p.table.lostVersion); n < 3 || p.String() != text {
		return p, errBadCursor
	}
	return p, nil
}

func (p Place) in(kind byte) []byte { return keyOf(kind, p.version, p.index) }

func (t *Table) placeAt(key []byte) Place {
	version, rest := firstNumber(key)
	return Place{t.name(), version, bigEndian(rest[1:])}
}

var errBadCursor = protocol.Errorf(BadCursor, "this device did not give that cursor; leave it out to start from the oldest event")

const eventLife = protocol.Period(30 * 24 * time.Hour / time.Millisecond)

// following is the part of the head that says what the table keeps track of for a shop.
type following struct {
	billsSince protocol.Time // no issued bill was paid before it; 0 if there is none
	doubts     bool          // a loss may have taken their payments, and the statement has yet to show which
	gone       Place         // the newest event that has been dropped
}

func (f *following) walk(c *codec.Codec) {
	c.Flags(&f.doubts)
	codec.Signed(c, &f.billsSince)
	codec.Signed(c, &f.gone.version, &f.gone.index)
}

// follows reports whether a line of some date may pay an issued bill or make an event. It must then be fetched, however old it is.
func (t *Table) follows(at protocol.Time) bool {
	return at >= min(cmp.Or(t.billsSince, notYet), cmp.Or(t.EventsSince, notYet))
}

// Listen has the table keep events from now on. With post, each also waits in the outbox until it is Delivered.
func (t *Table) Listen(post bool) {
	if t.EventsSince == 0 || t.Posts != post {
		t.Version, t.Posts = t.Version+1, post
		t.EventsSince = max(cmp.Or(t.EventsSince, t.Heard, t.Now), 1) // a clock that is fast must not hide payments
	}
}

// emit adds an event that tells of a fact, unless that has survived a loss of rows. After an accepted loss, every fact is a new one.
func (t *Table) emit(e Event, fact string) {
	if t.EventsSince == 0 {
		return
	}
	path := t.Epoch
	for path > 0 && t.Roster.OnPath(protocol.Stamp{Epoch: path - 1}) {
		path--
	}
	hash := protocol.HashOf(fmt.Appendf(nil, "%x %d %s", t.Owner[:], path, fact))
	if e.Fact, e.At = [16]byte(hash[:]), t.Now; t.lostVersion != 0 && t.store.Get(e.survivorKey()) != nil {
		return
	} else if t.news.last.index == 0 {
		t.Version++
		t.news.last.version = t.Version
	}
	t.news.last.index++
	if t.write(t.news.last.in(theEvents), e.walk); t.Posts {
		t.write(t.news.last.in(theOutbox), e.walk)
	}
}

func (e *Event) survivorKey() []byte { return append([]byte{survivors}, e.Fact[:]...) }

// keepSurvivors notes the events that a loss of rows has left, and posts them again, since it may have taken them from the outbox.
func (t *Table) keepSurvivors() {
	var keys [][]byte
	for _, e := range t.eventsIn(theEvents, Place{}, math.MaxInt) {
		t.Version = max(t.Version, e.Place.version) // its program may have died before the device noted that
		if keys = append(keys, e.survivorKey()); t.Posts {
			t.write(e.Place.in(theOutbox), e.walk)
		}
	}
	slices.SortFunc(keys, bytes.Compare) // a store takes many keys far quicker in order
	for _, key := range keys {
		t.store.Put(key, nil)
	}
}

func (t *Table) dropOldEvents(most uint64) {
	for key, value := range t.store.Ascend(ordered.Prefix([]byte{theEvents})) {
		var e Event
		if decode(value, e.walk); most == 0 || e.At.Add(eventLife) > t.Heard {
			return
		}
		t.gone, most = t.placeAt(key), most-1
		if t.store.Delete(key); t.lostVersion != 0 {
			t.store.Delete(e.survivorKey())
		}
	}
}

// Events lists up to limit of those after a place, oldest first. It refuses to pass over any that it has dropped, unless it is asked for the oldest.
// A place outlives a loss of rows, and leads to the event that tells of it.
func (t *Table) Events(after Place, limit int) ([]Event, error) {
	if after.table.lostVersion == anyTable {
		after.table.lostVersion = t.lostVersion
	}
	if after.table.lostVersion < t.lostVersion && after.version >= t.lostVersion { // the device had not noted that its table got so far
		after.version, after.index = t.lostVersion, 0
	}
	if after.version > t.Version || after.table.lostVersion > t.lostVersion || after != (Place{}) && after.table.device != t.Device {
		return nil, errBadCursor
	} else if after != (Place{}) && string(after.in(theEvents)) < string(t.gone.in(theEvents)) {
		return nil, protocol.Errorf(BadCursor, "events are kept for 30 days, and some after that cursor are gone; look up the bills that you are waiting for, and go on with no cursor")
	}
	return t.eventsIn(theEvents, after, limit), nil
}

// Outbox is Events for those that are not Delivered yet. It keeps them however old they are.
func (t *Table) Outbox(after Place, limit int) []Event {
	if after.table != t.name() {
		after = Place{}
	}
	return t.eventsIn(theOutbox, after, limit)
}

// Delivered takes an event out of the outbox.
func (t *Table) Delivered(event Place) { t.store.Delete(event.in(theOutbox)) }

func (t *Table) eventsIn(kind byte, after Place, limit int) (list []Event) {
	for key, value := range t.store.Ascend(append(after.in(kind), 0), []byte{kind + 1}) {
		if len(list) == limit {
			break
		}
		e := Event{Place: t.placeAt(key)}
		if decode(value, e.walk); e.Bill != nil {
			e.Bill.Excess = e.Bill.beyondAsked(e.Bill.Paid)
		}
		list = append(list, e)
	}
	return list
}
