package device

import (
	"time"

	"ferrowmere.coop/tallyline/protocol"
)

// buildOn makes an answer the basis of the next offer. The caller has already updated the grant from it.
func (d *Device) buildOn(f *protocol.Confirmation, tip position) {
	used := d.log.end.Used - tip.Used
	d.Basis.Allowance = min(used+max(0, d.Grant.left(d.log.end)), protocol.MaxAmount)
	d.Basis.Request, d.Epoch = max(d.Basis.Request, f.Result.Standing.Request), max(d.Epoch, f.Outcome.Epoch)
	if d.Grant.Request == 0 && d.Life&^lost != 0 { // Any other device has its newest answer already.
		d.proof = f.Encode()
		d.noteProof()
	}
}

// ripeAfter is far longer than a mirror lags. Until then, the device may have the only copy of an entry that would outlast the nodes' disks.
const ripeAfter = time.Minute

// A ripening is how much of the log has been confirmed for that long, by the ledger's clock.
type ripening struct {
	Ripe, Next uint64
	Since      protocol.Time // when the log was confirmed up to Next
}

func (r ripening) appendPart(b []byte) []byte {
	if r == (ripening{}) {
		return b
	}
	return appendPart(b, partRipening, &r)
}

// ripen takes in an answer's tip and time, before the log is confirmed that far.
func (d *Device) ripen(tip uint64, now protocol.Time) {
	r := ripening{min(d.ripening.Ripe, d.Confirmed), min(d.ripening.Next, d.Confirmed), d.ripening.Since} // A rollback lowers Confirmed.
	if longAgo := now.Add(-protocol.PeriodOf(ripeAfter)); d.Heard.Time <= longAgo {
		r = ripening{d.Confirmed, tip, now}
	} else if r.Since <= longAgo || r.Ripe == r.Next {
		r = ripening{r.Next, tip, now}
	}
	if d.config.Recent > 0 && (r.Ripe != d.ripening.Ripe || r.Next != d.ripening.Next) {
		d.ripening, d.unsaved = r, r.appendPart(d.unsaved)
	}
}

// trim drops no entry beyond recorded, since the device would then know of that payment from nowhere.
func (d *Device) trim(recorded uint64) {
	through := min(recorded, d.Confirmed-min(d.Confirmed, uint64(d.config.Recent)))
	if d.config.Recent > 0 {
		through = min(through, d.ripening.Ripe)
	}
	if d.Grant.Request != 0 {
		through = min(through, d.Grant.Tip) // a receipt's tail reaches back to its grant
	}
	d.log.dropThrough(through)
}

// Certificate returns the certificate of the device's grant or, if it has none, of its last answer. It is nil before the first.
func (d *Device) Certificate() *protocol.Certificate {
	d.mu.Lock()
	defer d.mu.Unlock()
	if f, err := protocol.DecodeConfirmation(d.proof); err == nil {
		return &f.Certificate
	}
	return nil
}

// Standing returns the encoded confirmation that Certificate is of, or nil. The caller must not change it.
func (d *Device) Standing() []byte {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.proof
}

// resumeAfterRollback takes an answer from a ledger that knows less of the device than it once confirmed. In the
// same epoch, the answer is late, or the committee must stop. In a later epoch, the stewards have accepted a
// rollback, and the device hands over again whatever the ledger lacks, if it still has those entries.
func (d *Device) resumeAfterRollback(f *protocol.Confirmation) error {
	s := f.Result.Standing
	if f.Outcome.Epoch <= d.Epoch {
		return nil
	}
	defer d.noteCore()
	if d.doubtSpends(); s.Tip < d.log.base.Seq {
		return d.stop(stranded)
	}
	d.setConfirmed(min(d.Confirmed, s.Tip))
	d.Epoch = f.Outcome.Epoch
	d.keepWhatIsLeft(f)
	d.Basis = protocol.Basis{Request: s.Request, Allowance: min(max(d.log.end.Used, d.ceiling())-d.log.at(d.Confirmed).Used, protocol.MaxAmount)}
	return protocol.Ahead.Err()
}

// keepWhatIsLeft puts the grant that the ledger has kept through a rollback in the place of the one that it has lost.
// That was asked for before any request that the device remembers, so it counts from the ledger's own date for it.
func (d *Device) keepWhatIsLeft(f *protocol.Confirmation) {
	s, held := f.Result.Standing, d.Grant
	d.Grant, d.grounds.Answer, d.grounds.Stated, d.grounds.Dated = grant{}, place{}, 0, 0
	isOwn := s.Tip <= d.log.end.Seq && (s.Tip == 0 || protocol.ShortHead(d.log.at(s.Tip).Head) == s.TipHead) && s.Granted <= held.Request
	if isOwn && d.Life == inUse && f.Outcome.Epoch <= d.roster.Epoch() && s.Granted != 0 {
		won := f.WonBy()
		age := max(held.Watch.shows(), protocol.Period(max(d.ledgerTime(), f.Outcome.Time)-won))
		w := stopwatch{Sure: age, Exact: held.Watch.Exact, Elapsed: age, Wall: d.Clock.Wall.Add(-age), Time: won}
		d.Grant, d.grounds.Dated = grant{Watch: w, WonBy: won, Lifetime: s.Lifetime}, s.Granted
		d.restate(f)
	}
	d.decide()
}

// Drop stops a device whose enrolment was lost, and returns ErrDropped unless it cannot save that. The caller must
// have a quorum's word for it. The device keeps its log and its receipts, which are evidence for the stewards.
func (d *Device) Drop() error {
	return d.do(func() error { return d.stop(dropped) })
}

// isOwnAccount reports whether the committee speaks of the account that the device has had. After an accepted loss,
// its number may be another member's, who can have the same name and add any public key.
func (d *Device) isOwnAccount(account protocol.AccountID, origin protocol.Origin) bool {
	return account == d.Account && (origin == d.Origin || d.Origin == protocol.Origin{})
}

// FoundOn takes in a view that a dropped device has read with its own key, and reports whether that is its own
// account. If so it may settle its receipts, whatever number its key now has.
func (d *Device) FoundOn(askedIn uint32, view *protocol.AccountView) (own bool, _ error) {
	return heed(d, askedIn, func() (bool, error) {
		own := view.Account == d.Account && view.Origin == d.Origin
		if own != d.atHome() {
			d.AtHome = own
			d.restamp(&d.stamps.AtHome)
			d.noteCore()
		}
		return own, nil
	})
}

// ErrOvertaken refuses an answer that may be from before an accepted loss.
var ErrOvertaken = protocol.Errorf(protocol.Unavailable, "the committee has just recovered from a loss; sync again")

// heed is get for an answer that was asked for in an epoch. Another program may since have told the device of a loss.
func heed[T any](d *Device, askedIn uint32, operation func() (T, error)) (T, error) {
	return get(d, func() (T, error) {
		if !d.counts(askedIn) {
			return *new(T), ErrOvertaken
		}
		return operation()
	})
}

func (d *Device) heed(askedIn uint32, operation func() error) error {
	_, err := heed(d, askedIn, func() (struct{}, error) { return struct{}{}, operation() })
	return err
}

// Rehome has a dropped device take the account that now has its number for its own, as when the stewards have opened
// that again with a new recovery key. The caller must have added the device to it, with keys that its holder gave.
func (d *Device) Rehome(account protocol.AccountID, origin protocol.Origin) error {
	return d.do(func() error {
		if d.Life&dropped != 0 && account == d.Account {
			d.Origin = origin
			d.noteCore()
		}
		return nil
	})
}

// noteEnrolment takes in an answer about the device's own key, number and account.
// A dropped device goes on: the lost order has been given again.
func (d *Device) noteEnrolment() {
	if d.Life&dropped != 0 {
		d.Life &^= dropped
		d.noteCore()
		if d.Life == inUse {
			d.takeBack(Notice{Kind: DeviceStopped})
		}
	}
}

// Height returns the height below which a read could lack what the device has been told. It first learns
// a roster's handovers, since heights are used again after a rollback.
func (d *Device) Height(roster *protocol.Roster) (uint64, error) {
	return get(d, func() (uint64, error) {
		err := d.follow(roster.HandoversSince(d.roster.Epoch()))
		return d.newest(), err
	})
}

// Saw notes the height of a verified answer, before anybody is shown it.
func (d *Device) Saw(answer protocol.Stamp) error {
	return d.heed(answer.Epoch, func() error {
		if d.saw(answer) {
			d.noteCore()
		}
		return nil
	})
}
