package device

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"maps"
	"math"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/protocol"
)

// A stall is what a device keeps in order to be paid by strangers with no signal. A device that needs none of it has none.
type stall struct {
	stallHeader
	card    []byte                              // the account's protocol.NameCard
	stopped map[protocol.Time]*protocol.Stopped // by the day on which their last grants will have expired
}

type stallHeader struct {
	Asked bool // it has made a request
	Terms Terms
	Heard protocol.Time // it knows of every device that was stopped before this
}

// Terms are what a payee takes on a receipt alone. A zero field sets no limit.
// Terms bound what a cheat can cost a till. There are none by default, since they also
// hold up honest payers who have no signal. Set them for large sales to strangers (journal/names.md, "Terms").
type Terms struct {
	Most protocol.Amount `json:"most,omitzero"` // the largest payment that it takes unconfirmed
	Age  protocol.Period `json:"age,omitzero"`  // the greatest age of a payer's grant, which is the time since its last sync
	// Nothing says that it takes no payment unconfirmed, which a Most of 0 cannot.
	Nothing bool `json:"nothing,omitzero"`
}

// UpTo returns the terms that take at most an amount unconfirmed, which may be 0.
func UpTo(most protocol.Amount) Terms { return Terms{Most: most, Nothing: most == 0} }

// Exceeded reports whether an amount is more than the terms take unconfirmed.
func (t Terms) Exceeded(amount protocol.Amount) bool {
	return t.Nothing || t.Most > 0 && amount > t.Most
}

// hasSignal is how new a grant must be to show that its device can have a payment confirmed at once.
const hasSignal = protocol.Period(time.Minute / time.Millisecond)

// check is the payer's side of the terms, given the age of its grant.
func (t Terms) check(amount protocol.Amount, age protocol.Period) error {
	switch {
	case t.Exceeded(amount) && age > hasSignal:
		return protocol.Errorf(OutsideTerms, "nothing was paid: the payee takes more than %s only once it is confirmed; find signal and sync", t.Most)
	case t.Age > 0 && age > t.Age:
		return protocol.Errorf(OutsideTerms, "nothing was paid: the payee takes payments only from a device that has synced within %s; sync first", t.Age.Std())
	}
	return nil
}

func (s *state) editStall(change func(*stall)) {
	if s.stall == nil {
		s.stall = new(stall)
	}
	change(s.stall)
	s.unsaved = s.stall.appendHeader(s.unsaved)
}

// ownStall returns an empty stall if the device has none.
func (s *state) ownStall() *stall { return cmp.Or(s.stall, &stall{}) }

// SetTerms sets what the device's requests state, and what it calls good with no signal.
func (d *Device) SetTerms(t Terms) error {
	if t.Most < 0 || t.Most > protocol.MaxAmount || t.Age != 0 && t.Age < hasSignal {
		return protocol.Errorf(protocol.BadAmount, "terms need an amount of at most %s, and an age of a minute or more", protocol.MaxAmount)
	}
	return d.do(func() error {
		d.editStall(func(s *stall) { s.Terms = t })
		return nil
	})
}

// A Till says how a device takes payments.
type Till struct {
	Terms Terms
}

// Till returns how the device takes payments.
func (d *Device) Till() (Till, error) {
	return get(d, func() (Till, error) { return Till{Terms: d.ownStall().Terms}, nil })
}

// NeedsName reports whether the device lacks a name card, or has one from a committee
// that retired so long ago that every payer with a grant knows the next.
func (d *Device) NeedsName() (bool, error) {
	return get(d, func() (bool, error) {
		return !d.roster.CardLasts(d.ownStall().card, d.ledgerTime().Add(protocol.NameCardLife-d.lifetime())), nil
	})
}

// dropFormerName forgets a card that has another name than the account, so that the device fetches a new one.
func (d *Device) dropFormerName(name string) {
	if card, err := protocol.DecodeNameCard(d.ownStall().card); err == nil && card.Name != name {
		d.editStall(func(s *stall) { s.card = nil })
	}
}

// KeepName keeps the card that the device's requests carry.
func (d *Device) KeepName(card *protocol.NameCard) error {
	return d.do(func() error {
		d.editStall(func(s *stall) { s.card = card.Encode() })
		return nil
	})
}

// keepStopped takes in the devices that the committee had stopped by a certified time, and forgets those whose grants have expired.
func (d *Device) keepStopped(asOf protocol.Time, news protocol.Stopped) {
	if !d.knowsStopped() { // the news is then the whole list
		d.editStall(func(s *stall) { s.Heard, s.stopped = 0, nil })
		d.unsaved = appendStopped(d.unsaved, 0, new(protocol.Stopped))
		d.restamp(&d.stamps.Stopped)
		d.noteCore()
	}
	d.hear(asOf)
	maps.DeleteFunc(d.ownStall().stopped, func(day protocol.Time, _ *protocol.Stopped) bool { return day <= asOf })
	if len(news.Barred)+len(news.Lost) > 0 {
		const oneDay = protocol.Time(24 * time.Hour / time.Millisecond)
		day := (d.roster.LastExpiry(asOf)/oneDay + 1) * oneDay
		d.editStall(func(s *stall) { s.Heard = max(s.Heard, asOf) })
		d.stall.addStopped(day, &news)
		d.unsaved = appendStopped(d.unsaved, day, &news)
	}
}

func (s *stall) addStopped(day protocol.Time, news *protocol.Stopped) {
	if s.stopped == nil {
		s.stopped = map[protocol.Time]*protocol.Stopped{}
	}
	union := func(a, b []protocol.DeviceID) []protocol.DeviceID {
		return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
	}
	known := cmp.Or(s.stopped[day], new(protocol.Stopped))
	s.stopped[day] = &protocol.Stopped{Barred: union(known.Barred, news.Barred), Lost: union(known.Lost, news.Lost)}
}

// openStall notes that the device has made a request.
func (s *state) openStall() {
	if !s.ownStall().Asked {
		s.editStall(func(s *stall) { s.Asked = true })
	}
}

// options returns what an invoice says of the payee: its terms, and its name card.
func (s *stall) options() (options string) {
	if most := s.Terms.Most; most > 0 || s.Terms.Nothing {
		options += "&most=" + most.String()
	}
	if age := s.Terms.Age; age > 0 {
		options += fmt.Sprintf("&age=%d", age/1000)
	}
	if card := s.card; len(card) > 0 {
		options += "&name=" + base64.RawURLEncoding.EncodeToString(card)
	}
	return options
}

func parseTerms(options url.Values) (t Terms, err error) {
	if options.Has("most") {
		t.Most, err = protocol.ParseAmount(options.Get("most"))
		t = UpTo(t.Most)
	}
	seconds, ageErr := strconv.ParseUint(cmp.Or(options.Get("age"), "0"), 10, 40)
	if t.Age = protocol.Period(seconds * 1000); err != nil || ageErr != nil {
		return t, protocol.Errorf(BadInvoice, "the request's terms are garbled; have it shown or sent again")
	}
	return t, nil
}

// PayeeName returns the name of the account that an invoice asks a payment for, or "" unless the committee attests it.
func (d *Device) PayeeName(invoice string) (string, error) { return d.payeeName(invoice, 0) }

// LastingPayeeName is PayeeName for a name that is to be kept. It takes no card of a committee that is known to have retired.
func (d *Device) LastingPayeeName(invoice string) (string, error) {
	return d.payeeName(invoice, math.MaxInt64)
}

func (d *Device) payeeName(invoice string, until protocol.Time) (string, error) {
	return get(d, func() (string, error) {
		bill, err := ParseInvoice(d.Ledger, invoice)
		if err != nil {
			return "", err
		}
		name, _ := d.roster.AttestedName(bill.To, cardOn(invoice), max(d.ledgerTime(), until))
		return name, nil
	})
}

// IsBehind reports whether an invoice tells of a committee that the device does not know. That one may have
// begun with an accepted loss, so the account's number may no longer be the member's that the device knew.
func (d *Device) IsBehind(invoice string) bool {
	roster := d.Roster()
	bill, err := ParseInvoice(roster.Ledger, invoice)
	return err == nil && (bill.Committees > roster.Epoch()+1 || roster.IsLaterCard(cardOn(invoice)))
}

// cardOn returns the name card on an invoice that ParseInvoice has read.
func cardOn(invoice string) []byte {
	u, _ := url.Parse(strings.TrimSpace(invoice))
	card, _ := base64.RawURLEncoding.DecodeString(u.Query().Get("name")) // a garbled one is as good as none
	return card
}

func (s *stall) appendHeader(b []byte) []byte {
	return appendPart(b, partStall, &s.stallHeader, s.card)
}

func appendStopped(b []byte, day protocol.Time, stopped *protocol.Stopped) []byte {
	return appendPart(b, partStopped, day, stopped.Encode())
}

// appendParts adds the whole stall to a record.
func (s *stall) appendParts(b []byte) []byte {
	if s == nil {
		return b
	}
	b = s.appendHeader(b)
	for _, day := range slices.Sorted(maps.Keys(s.stopped)) {
		b = appendStopped(b, day, s.stopped[day])
	}
	return b
}

// size is roughly what appendParts writes.
func (s *stall) size() int {
	if s == nil {
		return 0
	}
	size := len(s.card)
	for _, stopped := range s.stopped {
		size += 2 * (len(stopped.Barred) + len(stopped.Lost))
	}
	return size
}

func (s *state) readStall(c *codec.Codec) {
	s.stall = s.ownStall()
	c.Struct(&s.stall.stallHeader)
	s.stall.card = readBlob(c)
}

func (s *state) readStopped(c *codec.Codec) {
	var day protocol.Time
	c.Struct(&day)
	if stopped, err := protocol.DecodeStopped(readBlob(c)); c.Fail(err) == nil {
		s.stall = s.ownStall()
		if s.stall.addStopped(day, stopped); day == 0 {
			s.stall.stopped = nil
		}
	}
}
