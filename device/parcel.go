package device

import (
	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/protocol"
)

// The offers in a parcel are ordinary ones, and so is the answer that comes back. But that takes days, in which the
// device may make any number of other requests. So it remembers when it packed each parcel.

// mostParcels is how many it remembers. The reply to an earlier one still brings its own date.
const mostParcels = 64

// A Dispatch is what a device needs to know of some offers when their answer comes. It travels with them, and is stored as core is.
type Dispatch struct {
	First, Last uint64 // the numbers of their requests, or 0 if they make none
	Through     uint64 // the last entry that they hand over

	At         protocol.Time // by the wall clock
	Up         Uptime
	LedgerTime protocol.Time // as the device then estimated it
}

// Walk encodes or decodes it.
func (p *Dispatch) Walk(c *codec.Codec) {
	for _, n := range []*uint64{&p.First, &p.Last, &p.Through} {
		codec.Number(c, n)
	}
	codec.Signed(c, &p.At, &p.LedgerTime)
	codec.Signed(c, &p.Up.Since)
	c.Struct(&p.Up.Boot)
}

// Date is the device's best guess at when the offers were made. Its clock is finer than its estimate, unless it is plainly wrong.
func (p *Dispatch) Date() protocol.Time {
	if w := (stopwatch{Wall: p.At, Time: p.LedgerTime}); w.disputed() {
		return max(p.LedgerTime, 0)
	}
	return max(p.At, 0)
}

// OfferAll offers the log a segment at a time, until about room bytes are used. Its last offers, of which there are asks, all
// have the last of those segments, and each has a new request if the log ends there. Like Ask, it leaves the device able to pay all that it could.
// Unless its member has set what it carries, it asks for at least need.
func (d *Device) OfferAll(room, asks int, need protocol.Amount) (offers []Offer, sent Dispatch, err error) {
	err = d.do(func() error {
		if err := d.enrolled(); err != nil {
			return err
		}
		d.overtakeParcels()
		end := func(after uint64) uint64 { return min(d.log.end.Seq, after+protocol.MaxSegmentEntries) }
		after, before, carried := d.Confirmed, d.LastRequest, protocol.Request{Carried: d.roster.Committee().Rules >= 5}
		offers, sent = nil, Dispatch{At: d.Clock.Wall, Up: d.Clock.Up, LedgerTime: d.ledgerTime()}
		for used := 0; end(after) < d.log.end.Seq && d.isCovered(); after = end(after) {
			offer, next := d.offerAfter(carried, after, end(after)), d.offerAfter(carried, end(after), end(end(after)))
			if used += len(offer.Command); used+len(next.Command) > room {
				break
			}
			offers = append(offers, offer)
		}
		for i := range asks {
			// The ledger may not renew an expired grant until it is given back, and the device cannot wait to be told.
			// If the first request does renew it, the release is about an earlier grant, and does nothing.
			if i == 1 && d.surelyExpired() && d.Life == inUse {
				d.giveBack(d.Grant.Request, d.log.end.Used)
			}
			offers = append(offers, d.askAfter(carried, min(need, protocol.MaxAmount), after, end(after)))
		}
		if sent.Through = end(after); d.LastRequest > before {
			sent.First, sent.Last, d.parcel = before+1, d.LastRequest, d.LastRequest
			d.rememberParcel(sent)
			d.unsaved = appendPart(appendPart(d.unsaved, partParcel, &d.parcel), partDispatch, &sent)
		}
		return nil
	})
	return offers, sent, err
}

// isParcelAway reports whether the device has yet to hear that the ledger has seen the requests of its last parcel, or a later one.
func (s *state) isParcelAway() bool { return s.parcel > max(s.Basis.Request, s.Released) }

func (s *state) rememberParcel(sent Dispatch) {
	s.parcels = append(s.parcels[max(0, len(s.parcels)+1-mostParcels):], sent)
}

func (s *state) appendParcels(b []byte) []byte {
	for i := range s.parcels {
		b = appendPart(b, partDispatch, &s.parcels[i])
	}
	if !s.isParcelAway() {
		return b
	}
	return appendPart(b, partParcel, &s.parcel)
}

// WithdrawFetch is Withdraw for a fetch that has failed, and reports whether it withdrew anything. It does nothing while a
// parcel is away: a release is about all earlier requests, so one payment that did not fit would undo the parcel's refill.
func (d *Device) WithdrawFetch() (bool, error) {
	return get(d, func() (bool, error) {
		if d.isParcelAway() {
			return false, nil
		}
		d.withdraw()
		return true, nil
	})
}

// AdoptCarried is Adopt for the answer to the last offer of a dispatch. The caller must have made sure that the device made that.
func (d *Device) AdoptCarried(f *protocol.Confirmation, sent Dispatch) (Status, error) {
	return d.adoptWith(func(recorded uint64) error {
		heard, now := d.Heard.Time, d.ledgerTime()
		err := d.adopt(f, question{Dispatch: sent, carried: true}, recorded)
		if d.Heard.Time != heard { // That time is not the present, so the device's estimate must not go back to it.
			late := min(max(0, protocol.Period(now-f.Outcome.Time)), d.since(sent.At, sent.Up))
			if d.Heard.Wall, d.Heard.Elapsed = d.Heard.Wall.Add(-late), late; d.Heard.Exact {
				d.Heard.Sure = late
			}
		}
		d.noteCore()
		return err
	})
}

// since returns the time that has passed since a reading of the clocks.
func (s *state) since(at protocol.Time, up Uptime) protocol.Period {
	if passed, timed := s.Clock.Up.after(up); timed {
		return passed
	}
	return max(0, protocol.Period(s.Clock.Wall-at))
}
