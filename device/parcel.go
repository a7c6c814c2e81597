package device

import (
	"cmp"

	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/protocol"
)

// The offers in a parcel are ordinary ones, and so is the answer that comes back. But that takes days, in which the
// device may make any number of other requests. This file keeps the dates right.

// A Dispatch is what a device needs to know of some offers when their answer comes. It travels with them.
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

// latestDate is no earlier than the ledger's time when the offers were made, if either the clock or the estimate was right.
// The estimate may lag by days, so the clock is passed over only if the time of their answer shows that it was fast.
func (p *Dispatch) latestDate(answered protocol.Time) protocol.Time {
	if p.At >= answered.Add(minLag) {
		return p.LedgerTime
	}
	return max(p.LedgerTime, p.At)
}

// OfferAll offers the log a segment at a time, until about room bytes are used. Its last offers, of which there are asks, all
// have the last of those segments, and each has a new request if the log ends there. Like Ask, it leaves the device able to pay all that it could.
// Unless its member has set what it carries, it asks for at least need.
func (d *Device) OfferAll(room, asks int, need protocol.Amount) (offers []Offer, sent Dispatch, err error) {
	err = d.do(func() error {
		if err := d.enrolled(); err != nil {
			return err
		}
		end := func(after uint64) uint64 { return min(d.log.end.Seq, after+protocol.MaxSegmentEntries) }
		after, before := d.Confirmed, d.LastRequest
		offers, sent = nil, Dispatch{At: d.Clock.Wall, Up: d.Clock.Up, LedgerTime: d.ledgerTime()}
		for used := 0; end(after) < d.log.end.Seq && d.isCovered(); after = end(after) {
			offer, next := d.offerAfter(protocol.Request{}, after, end(after)), d.offerAfter(protocol.Request{}, end(after), end(end(after)))
			if used += len(offer.Command); used+len(next.Command) > room {
				break
			}
			offers = append(offers, offer)
		}
		for range asks {
			offers = append(offers, d.askAfter(0, min(need, protocol.MaxAmount), after, end(after)))
		}
		if sent.Through = end(after); d.LastRequest > before {
			sent.First, sent.Last, d.parcel = before+1, d.LastRequest, d.LastRequest
			d.unsaved = appendPart(d.unsaved, partParcel, &d.parcel)
		}
		return nil
	})
	return offers, sent, err
}

// isParcelAway reports whether the device has yet to hear that the ledger has seen the requests of its last parcel, or a later one.
func (s *state) isParcelAway() bool { return s.parcel > max(s.Basis.Request, s.Released) }

func (s *state) appendParcel(b []byte) []byte {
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
		s := cmp.Or(f.Result.Standing, new(protocol.Standing))
		held, heard, now := d.Grant, d.Heard.Time, d.ledgerTime()
		asked := *d.request(s.Granted)
		if carried := sent.First <= s.Granted && s.Granted <= sent.Last; 0 < s.Granted && s.Granted <= d.LastRequest && (carried || asked.Number != s.Granted) {
			slot, other := d.request(s.Granted), asked
			var later protocol.Period
			if !carried { // It has forgotten that request, which may be weeks from the dispatch. The ledger's dates say how far.
				later = min(protocol.Period(s.Expires.Add(-s.Lifetime)-sent.latestDate(f.Outcome.Time)), d.since(sent.At, sent.Up))
			}
			asked = request{Number: s.Granted, At: sent.At.Add(later), Up: Uptime{sent.Up.Boot, sent.Up.Since + later}}
			*slot = asked
			defer func() {
				if other.Number <= s.Request {
					other = request{}
				}
				*slot = other
				d.noteCore()
			}()
		}
		err := d.adopt(f, recorded)
		if d.Grant.Request != held.Request && d.Grant.Request == s.Granted && s.Granted != 0 {
			d.timeCarriedGrant(asked, sent.LedgerTime.Add(protocol.Period(asked.At-sent.At)), f)
			// The ledger made this grant after the one that it renews, so it must not end sooner.
			if held.Request != 0 && held.Watch.shows() < d.Grant.Watch.shows() {
				d.Grant.Watch = held.Watch
			}
		}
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

// timeCarriedGrant counts a grant's life from its request, which was made at about a time of the ledger's. The days
// between that and the grant were spent on the way, and must not be taken for a sign that the clock is slow.
func (d *Device) timeCarriedGrant(asked request, estimate protocol.Time, f *protocol.Confirmation) {
	s := f.Result.Standing
	won := s.Expires.Add(-s.Lifetime)
	w := stopwatch{Wall: asked.At, Time: min(won, max(estimate, won.Add(-d.since(asked.At, asked.Up))))}
	w.follow(asked.At, d.Clock.Wall, s.Lifetime)
	w.Sure, w.Exact = d.Clock.Up.after(asked.Up)
	w.Sure, w.Exact = max(w.Sure, protocol.Period(f.Outcome.Time-won)), w.Exact && d.config.Awake == nil
	d.Grant.Watch, d.Grant.WonBy = w, max(won, asked.At)
}
