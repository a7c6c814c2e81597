package sales

import (
	"encoding/binary"
	"slices"
	"strings"
	"time"

	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/protocol"
)

// A device lists its standing orders in its memo on the ledger. Once it is lost, its list is a legacy to the account's other devices.

// A Takeover says how far a device has got with taking an order over.
type Takeover uint8

const (
	Owned    Takeover = iota // this device pays it
	Offered                  // it waits for the member's review
	Accepted                 // the member has let it go on, and the ledger has yet to give it to this device
	Clashed                  // another device has taken it or ended it, or pays the same, so it waits for a second review
	Insisted                 // the member has let it go on even so
	Declined                 // the member has ended it, and the ledger still lists it
)

// A Legacy says which lost device's order a standing order goes on from. It is zero for any other.
type Legacy struct {
	Stage  Takeover
	Device protocol.DeviceID
	ID     string // there
	Seq    uint64 // that device's last payment that the order allows for
}

// Waits reports whether the order is a lost device's, and waits for its member.
func (l Legacy) Waits() bool { return l.Stage == Offered || l.Stage == Clashed }

// An Item is an order as a memo has it.
type Item struct {
	Schedule
	zone, paid int
	seq        uint64 // paid counts all of its payments up to this one of the device's
	// TakenBy is the device that has won it, until that one's own memo has it.
	TakenBy protocol.DeviceID
}

func (i *Item) walk(c *codec.Codec) {
	for _, text := range []*string{&i.ID, &i.Ref, &i.Every, &i.First, &i.Last} {
		codec.Blob(c, text)
	}
	codec.Number(c, &i.To)
	codec.Signed(c, &i.Amount)
	codec.Signed(c, &i.zone, &i.paid)
	codec.Number(c, &i.seq)
	var taker [4]byte // of a fixed size, so that a full memo has room for it
	binary.BigEndian.PutUint32(taker[:], uint32(i.TakenBy))
	c.Fixed(taker[:])
	i.TakenBy = protocol.DeviceID(binary.BigEndian.Uint32(taker[:]))
}

// Sound reports whether an item's dates are such as a device writes. A thief can sign any.
func (i Item) Sound() bool {
	isDate := func(text string) bool { _, err := time.Parse(time.DateOnly, text); return err == nil }
	_, known := Intervals[i.Every]
	return known && isDate(i.First) && (i.Last == "" || isDate(i.Last)) && 0 <= i.paid && i.paid < 1<<20 && isDate(i.Day(i.paid)) && max(i.zone, -i.zone) <= 24*3600
}

// A List is the body of a memo.
type List []Item

const listFormat = 1

func (l *List) walk(c *codec.Codec) {
	format := listFormat
	codec.Number(c, &format)
	c.Require(format == listFormat, "it is of a later format")
	codec.List(c, (*[]Item)(l), protocol.MaxMemoBytes, (*Item).walk)
}

// Encode gives no bytes for an empty list.
func (l List) Encode() []byte {
	if len(l) == 0 {
		return nil
	}
	return codec.Append(nil, l.walk)
}

// DecodeList returns nil for a memo that is no list.
func DecodeList(body []byte) (l List) {
	if codec.Decode(body, l.walk) != nil {
		return nil
	}
	return l
}

// Pays reports whether a list has an order that pays just the same as a schedule.
func (l List) Pays(s Schedule) bool {
	return slices.ContainsFunc(l, func(i Item) bool { return i.PaysAs(s) })
}

// PaysAs reports whether two schedules pay the same to the same payee, as often.
func (s Schedule) PaysAs(o Schedule) bool {
	return s.To == o.To && s.Amount == o.Amount && strings.EqualFold(s.Ref, o.Ref) && s.Every == o.Every
}

// ListOf lists the orders that a device owns and has not finished. A day counts as paid only if the log is confirmed that far.
func ListOf(orders []Standing, confirmed uint64) (l List) {
	var last uint64 // of any order, so that one's payment is not taken for that of its twin
	for _, s := range orders {
		last = max(last, s.lastSeq)
	}
	for _, s := range orders {
		item := Item{Schedule: s.Schedule, zone: s.Zone, paid: s.done, seq: last}
		for _, try := range s.Tries {
			if try.Refusal != protocol.OK || try.Seq > confirmed {
				item.paid, item.seq = min(item.paid, try.Day), min(item.seq, try.Seq-1)
			}
		}
		if s.Legacy.Stage == Owned && s.Day(item.paid) != "" {
			l = append(l, item)
		}
	}
	return l
}

// Offer makes a lost device's order into one that waits for a review.
func (t *Table) Offer(from protocol.DeviceID, item Item) Standing {
	s := Standing{Schedule: item.Schedule, Zone: item.zone, Legacy: Legacy{Offered, from, item.ID, item.seq}, done: item.paid}
	for s.beWary(); t.SkipPaid(&s); {
	}
	if s.Unpaid() == "" {
		s.Legacy.Stage = Declined
	}
	return s
}

// beWary has a like payment from half a period before the next day count as one for that day.
func (s *Standing) beWary() {
	if s.Wary = 0; s.Day(s.done) != "" {
		day := s.Start(s.Day(s.done))
		s.Wary = protocol.TimeOf(day.Add(-day.Sub(s.PeriodBefore(day)) / 2))
	}
}

// SkipPaid passes over an order's next day, if the lost device paid that after it had last written its memo.
func (t *Table) SkipPaid(s *Standing) (skipped bool) {
	if s.Legacy.Device == 0 || s.Wary == 0 {
		return false
	}
	var first uint64
	t.LastPaid(s.To, max(s.Wary, protocol.TimeOf(s.Start(s.Day(s.done))).Add(-ShowWithin)), func(p *Payment) bool {
		same := !p.Refund && p.Amount == s.Amount && p.Note == s.Ref
		if same && p.Spend.Device == s.Legacy.Device && p.Spend.Seq > s.Legacy.Seq && (first == 0 || p.Spend.Seq < first) {
			first = p.Spend.Seq
		}
		return false
	})
	if first != 0 {
		s.done, s.Legacy.Seq = s.done+1, first
		s.beWary()
	}
	return first != 0
}

// Resume notes that the member has reviewed an order, and lets it go on.
func (t *Table) Resume(s *Standing) {
	wary := s.Wary
	if t.Vouch(s); s.Legacy.Stage == Owned {
		return
	}
	switch s.Wary = wary; s.Legacy.Stage { // The member has not been told of any like payment yet.
	case Offered:
		s.Legacy.Stage = Accepted
	case Clashed:
		s.Legacy.Stage = Insisted
	}
}
