package device

import (
	"iter"
	"maps"
	"slices"

	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/protocol"
)

// The ledger confirms a spend to an account that is not open, and sends the money
// back. Each Standing says how many accounts there are, which tells a payer the
// fate of nearly every spend with no further question.

// A stray is a confirmed spend whose payee was not known to exist. It is Refused
// if it bounced, and Saved for as long as the device cannot tell. So is an unconfirmed
// spend of a restored copy, which its original may or may not have handed over.
type stray struct {
	Seq      uint64
	Progress Progress
}

// displaced is how a stray is kept that is Refused because another entry has its number. After an accepted loss,
// that can be one which the device once had as confirmed, so its number does not tell it from one that bounced.
const displaced = Pending + 1

// presumed is displaced until the ledger has an entry with its number. The other copy may yet hand over the very same one.
const presumed = displaced + 1

// A strayFact is a stray's Progress, as of an epoch. In the record, that is the epoch of the last handover before it.
type strayFact struct {
	Progress
	epoch uint32
}

// stray returns a spend's Progress if it has strayed. So has any whose fate is from before an accepted loss.
func (s *state) stray(seq uint64) (_ Progress, strayed bool) {
	f, found := s.strays[seq]
	if found && (s.counts(f.epoch) || s.outlivesEntry(seq)) {
		return f.Progress, true
	}
	return Saved, seq > s.log.base.Seq && (found || seq <= s.doubted())
}

// outlivesEntry reports whether a stray is kept though the log has dropped its entry.
// A name lasts for good, and must never answer that a refused payment was made.
func (s *state) outlivesEntry(seq uint64) bool {
	progress := s.strays[seq].Progress
	return seq <= s.log.base.Seq && (progress == Refused || progress >= displaced) && s.hasNames()
}

// strayed yields the numbers of those in the log, in order.
func (s *state) strayed() iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		last := s.doubted()
		for seq := range s.strays {
			last = max(last, seq)
		}
		for seq := s.log.base.Seq + 1; seq <= min(last, s.log.end.Seq); seq++ {
			if _, strayed := s.stray(seq); strayed && !yield(seq) {
				return
			}
		}
	}
}

// progress says how far one of the device's own entries has got.
func (s *state) progress(seq uint64) Progress {
	if progress, strayed := s.stray(seq); progress >= displaced {
		return Refused
	} else if strayed {
		return progress
	} else if seq <= s.Confirmed {
		return Confirmed
	}
	return Saved
}

// isInDoubt reports whether the device has yet to ask what came of one of its spends.
func (s *state) isInDoubt(seq uint64) bool {
	progress, strayed := s.stray(seq)
	return strayed && progress == Saved
}

// whyRefused tells a spend that was confirmed and came back from one whose number another copy has used.
func (s *state) whyRefused(seq uint64) protocol.Code {
	if progress, _ := s.stray(seq); progress >= displaced {
		return RestoredCopy
	}
	return Bounced
}

// refuseSpend records that one of the device's own spends will not reach its payee. how is Refused, displaced or presumed.
func (s *state) refuseSpend(seq uint64, e *protocol.Entry, how Progress) {
	if s.progress(seq) != Refused {
		s.noteStray(stray{seq, how})
		s.notify(Notice{PaymentRefused, s.whyRefused(seq), e.Amount, e.To, protocol.SpendID{Device: s.Device, Seq: seq}})
	} else if s.strays[seq].Progress == presumed && how != presumed {
		s.noteStray(stray{seq, how})
	}
}

// confirm takes in that the log is confirmed up to a Standing's tip.
func (d *Device) confirm(s *protocol.Standing) {
	before, known := d.Confirmed, min(d.Accounts, s.Accounts) // a rollback may have dropped some accounts
	d.setConfirmed(s.Tip)
	d.Accounts = s.Accounts
	if d.config.Recent == 0 || s.Tip == before {
		return
	}
	for seq, e := range d.log.all() {
		switch {
		case seq <= before || seq > s.Tip || e.To < known:
		case e.To >= s.Accounts:
			d.refuseSpend(seq, e, Refused)
		default: // the account was opened meanwhile, before the spend arrived or after
			d.noteStray(stray{seq, Saved})
		}
	}
}

// doubtSpends has the device ask again about every spend, since the history that confirmed them was rolled back.
func (d *Device) doubtSpends() {
	if d.config.Recent == 0 {
		return
	}
	for seq := range d.log.all() {
		d.noteStray(stray{seq, Saved})
	}
}

// stopAsCopy stops a device whose log is not the one that is confirmed up to tip.
func (d *Device) stopAsCopy(tip uint64) error {
	for seq, e := range d.log.all() {
		switch progress, known := d.stray(seq); {
		case progress == Confirmed:
		case seq > tip:
			d.refuseSpend(seq, e, presumed)
		case seq == tip && seq <= d.Confirmed+1: // the logs agree before it, so this is the entry that differs
			d.refuseSpend(seq, e, displaced)
		case seq > d.Confirmed && !known:
			d.noteStray(stray{seq, Saved})
		}
	}
	return d.stop(copied)
}

// Unsure lists the device's spends whose fate it must ask about.
func (d *Device) Unsure() ([]Payment, error) {
	return get(d, func() (list []Payment, _ error) {
		if len(d.strays) == 0 && d.doubted() <= d.log.base.Seq {
			return nil, nil
		}
		for seq, e := range d.log.all() {
			if progress, strayed := d.stray(seq); strayed && (progress == Saved || progress == presumed) {
				list = append(list, Payment{Seq: seq, Entry: *e})
			}
		}
		return list, nil
	})
}

// Resolve takes in what the committee says of Unsure spends.
func (d *Device) Resolve(askedIn uint32, views []protocol.SpendView) error {
	return d.heed(askedIn, func() error {
		for seq, e := range d.log.all() {
			switch i := slices.IndexFunc(views, func(v protocol.SpendView) bool { return v.Seq == seq }); {
			case i < 0:
			case views[i].Line != nil:
				d.noteStray(stray{seq, Confirmed})
				d.takeBack(Notice{Kind: PaymentRefused, Other: e.To, Spend: protocol.SpendID{Device: d.Device, Seq: seq}})
			case views[i].Bounced:
				d.refuseSpend(seq, e, Refused)
			case views[i].Confirmed:
				d.refuseSpend(seq, e, displaced)
			}
		}
		return nil
	})
}

func (s *state) noteStray(y stray) {
	s.putStray(y)
	s.unsaved = appendPart(s.unsaved, partStray, &y)
}

func (s *state) putStray(y stray) {
	if s.strays == nil {
		s.strays = map[uint64]strayFact{}
	}
	s.strays[y.Seq] = strayFact{y.Progress, s.roster.Epoch()}
}

func (s *state) readStray(c *codec.Codec) {
	var y stray
	if c.Struct(&y); y.Progress == Pending || y.Progress > presumed {
		c.Fail(errGarbled)
	}
	s.putStray(y)
}

// appendStrays adds the strays to a record, and drops those that no longer matter.
func (s *state) appendStrays(b []byte) []byte {
	maps.DeleteFunc(s.strays, func(seq uint64, f strayFact) bool {
		if seq <= s.log.base.Seq {
			return !s.outlivesEntry(seq)
		}
		return f.Progress == Confirmed && s.counts(f.epoch) && s.doubted() < seq && seq <= s.Confirmed
	})
	for _, seq := range slices.Sorted(maps.Keys(s.strays)) {
		if s.outlivesEntry(seq) {
			b = appendPart(b, partStray, &stray{seq, s.strays[seq].Progress})
		}
	}
	for seq := range s.strayed() {
		progress, _ := s.stray(seq)
		b = appendPart(b, partStray, &stray{seq, progress})
	}
	return b
}
