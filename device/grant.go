package device

import (
	"cmp"
	"math"

	"ferrowmere.coop/tallyline/protocol"
)

// What a device may pay is one function, ceiling, of its log, what it has given back, and the committee's newest word.
// Answers may come late, twice or never, so nothing here asks how one arrived: the newer replaces the older, and the rest follows.

// A ceiling is the most that all of a log's spends may add up to, so it holds whichever entry an answer counted from.
type ceiling = protocol.Amount

const (
	noGrant   ceiling = -1
	unlimited ceiling = math.MaxInt64
)

// A place orders what the committee has said of a device. Its last three numbers order the answers of one block.
type place struct {
	Epoch                         uint32
	Height, Request, Tip, Granted uint64
}

func placeOf(f *protocol.Confirmation) place {
	s := f.Result.Standing
	return place{f.Outcome.Epoch, f.Outcome.Height, s.Request, s.Tip, s.Granted}
}

func (p place) before(q place) bool {
	return cmp.Or(cmp.Compare(p.Epoch, q.Epoch), cmp.Compare(p.Height, q.Height),
		cmp.Compare(p.Request, q.Request), cmp.Compare(p.Tip, q.Tip), cmp.Compare(p.Granted, q.Granted)) < 0
}

// grounds are all that the size of a grant depends on, besides the log and core.Released. They are stored as core is.
type grounds struct {
	Answer place   // of the newest
	Stated ceiling // by that answer
	Kept   ceiling // of the grants won by requests up to core.Released
	Advice advice  // the newest, since not every answer has any
	Dated  uint64  // the latest request whose date the grant's life has taken in
}

// advice says how much to keep of the grants won by requests up to Through. The device obeys it at once, but has
// given nothing back until it signs its next offer. So newer advice can still take its place.
type advice struct {
	At      place
	Through uint64
	Keep    ceiling
	// Crossed is the last request of the parcels that were packed before the advice came, if they can renew what it cuts.
	Crossed uint64
}

// ceiling returns the ceiling of the grant, for a log whose spends add up to used.
func (g grounds) ceiling(released uint64, used protocol.Amount) ceiling {
	keep := unlimited
	if g.Answer.Granted <= released {
		keep = g.Kept
	}
	if g.Answer.Granted <= g.Advice.Through {
		keep = min(keep, g.Advice.Keep)
	}
	if g.Answer.Granted == 0 || keep == noGrant {
		return noGrant
	}
	return min(g.Stated, max(keep, used))
}

// decide brings Grant into line with its grounds. Nothing else changes its size. The caller notes the core.
func (s *state) decide() {
	s.Grant.Request, s.Grant.Allowance = 0, 0
	if most := s.grounds.ceiling(s.Released, s.log.end.Used); most != noGrant {
		s.Grant.Request, s.Grant.Allowance = s.grounds.Answer.Granted, most-s.Grant.UsedAtTip
	}
}

// ceiling is that of Grant.
func (s *state) ceiling() ceiling {
	if s.Grant.Request == 0 {
		return noGrant
	}
	return s.Grant.UsedAtTip + s.Grant.Allowance
}

// unadvised is what the ceiling would be with no advice.
func (s *state) unadvised() ceiling {
	g := s.grounds
	g.Advice.Keep = unlimited
	return g.ceiling(s.Released, s.log.end.Used)
}

// unreleased is what the newest answer sets aside beyond all that the device has paid or can pay.
func (s *state) unreleased() protocol.Amount {
	if s.Life&^lost != 0 {
		return 0
	}
	return max(0, s.grounds.Stated-max(s.ceiling(), s.log.end.Used))
}

// giveBack gives up, for good, all above a ceiling of the grants won by requests up to one. Each later offer says so.
func (s *state) giveBack(through uint64, keep ceiling) {
	if s.Released, s.grounds.Kept = max(s.Released, through), keep; keep == noGrant {
		s.Grant = grant{}
	}
	s.decide()
	s.noteCore()
}

// followAdvice gives back what advice has kept the device from paying, before it signs an offer.
func (s *state) followAdvice() {
	if s.Life == inUse && s.ceiling() < s.unadvised() {
		s.giveBack(max(s.grounds.Answer.Granted, s.grounds.Answer.Request), s.ceiling()) // The ledger has seen any later request, and it has won nothing.
	}
}

// overtakeParcels has a new parcel give back what earlier ones will have renewed by the time that it arrives. A release that
// is only about the answered requests would do nothing then. Other offers need not, since their answers come at once.
func (s *state) overtakeParcels() {
	a := s.grounds.Advice
	if s.Life == inUse && s.Released < a.Crossed && s.grounds.Answer.Granted <= a.Through && s.unreleased() > 0 {
		s.giveBack(s.LastRequest, s.ceiling())
	}
}

// advise takes in advice, unless the device has newer, and tells the member what that costs.
func (s *state) advise(a advice, why protocol.Code) {
	before := s.ceiling()
	if !a.At.before(s.grounds.Advice.At) {
		s.grounds.Advice = a
	}
	s.decide()
	if fall := min(before, s.unadvised()) - max(s.ceiling(), s.log.end.Used); fall > 0 && s.Life == inUse {
		s.notify(Notice{Kind: GaveBack, Why: why, Amount: fall})
	}
}

// A question is what the device knows of the offer that an answer is to. The zero question asks for no refill.
type question struct {
	Dispatch // of one offer, it has only the numbers
	carried  bool
	fetch    protocol.Amount
	raises   bool // the ledger surely had less than the fetch set aside, so it can meet that only from free credit
}

// isBeyondEscrow reports whether a request fetches more than the ledger can have set aside, once it has taken the release that
// goes with it. The device cannot tell while an earlier request is neither answered nor given up.
func (s *state) isBeyondEscrow(r protocol.Request) bool {
	return r.Number == max(s.grounds.Answer.Request, s.Released)+1 && r.Fetch > s.Grant.left(s.log.end)
}

// take takes in what an answer of any age says of the grant. The log has the answer's tip, or has dropped it.
func (d *Device) take(f *protocol.Confirmation, q question) {
	s := f.Result.Standing
	// A copy's grant may not be its own to give back. And under a committee that the device does not know, receipts would be sealed to the wrong secret.
	if d.Life&^lost != 0 || f.Outcome.Epoch > d.roster.Epoch() {
		return
	}
	if !placeOf(f).before(d.grounds.Answer) && s.Tip >= d.Confirmed {
		d.restate(f)
	}
	if d.Life&lost != 0 && s.Allowance > 0 { // after an accepted loss, the ledger may not know that it has retired
		d.giveBack(d.LastRequest, noGrant)
	}
	d.date(f, q)
	if keep, why, given := adviceIn(f, q, d.roster.Until(f.Outcome.Epoch).Committee().Rules); given && s.Tip >= d.log.base.Seq {
		a := advice{At: placeOf(f), Through: s.Granted, Keep: keep}
		if keep != noGrant && keep != unlimited {
			a.Keep += d.log.at(s.Tip).Used
			if renewed := s.Granted == s.Request; renewed && d.Released < s.Granted && s.Granted < d.parcel {
				a.Crossed = d.parcel
			}
		}
		d.advise(a, why)
	} else {
		d.decide()
	}
}

// restate makes an answer the newest, and so the proof that receipts show.
func (d *Device) restate(f *protocol.Confirmation) {
	s := f.Result.Standing
	d.Grant.Tip, d.Grant.UsedAtTip = s.Tip, d.log.at(s.Tip).Used
	d.grounds.Answer, d.grounds.Stated, d.proof = placeOf(f), d.Grant.UsedAtTip+s.Allowance, f.Encode()
	d.noteProof()
}

// adviceIn returns how much an answer says to keep after its tip, and why, if it says.
// Before version 5 of the rules, only the answer to a request does, and not while refills are stopped.
func adviceIn(f *protocol.Confirmation, q question, rules int) (keep protocol.Amount, why protocol.Code, given bool) {
	s, verdict := f.Result.Standing, f.Result.Code
	switch why = protocol.Code(s.Why.String()); {
	case s.Allowance > 0 && (verdict == protocol.Held || verdict == protocol.Barred && f.Outcome.Time >= s.Expires):
		if s.Why != protocol.ForClosing {
			why = verdict
		}
		return noGrant, why, true
	case s.Keep >= s.Allowance:
		stopped := verdict == protocol.Paused || verdict == protocol.Suspended || verdict == protocol.Barred
		return unlimited, why, rules >= 5 || q.Last != 0 && !stopped
	case verdict == protocol.CapReached:
		return s.Keep, why, true
	case q.fetch > s.Allowance: // A payment that cannot be made moves no credit.
		return 0, why, false
	case q.fetch > 0 && verdict == protocol.OK && (q.raises || rules >= 5): // A fetch keeps what it wins, if that is surely within the limit.
		return unlimited, why, true
	}
	return s.Keep, why, rules >= 5 || !q.Outdated(s)
}

// Outdated reports whether an answer's advice rests on what the device used to spend: the offers are older than the request that won its grant.
func (p *Dispatch) Outdated(s *protocol.Standing) bool {
	return p.Last != 0 && p.Last < s.Granted && (s.Why == protocol.ForCredit || s.Why == protocol.ForOthers)
}

// A Bound is the most that a read of the account allows a device, counted from after an entry of its log.
type Bound struct {
	protocol.Stamp
	Tip  uint64
	Most protocol.Amount // MaxAmount if it allows all of the grant
	Why  protocol.Code
	// Through is the last request whose grant the read can be about. 0 leaves that to the device, for a read that it has just made.
	Through uint64
}

// Obey takes in a Bound as it does an answer's advice.
func (d *Device) Obey(b Bound) error {
	return d.heed(b.Epoch, func() error {
		if d.Life != inUse || b.Tip < d.log.base.Seq || b.Tip > d.log.end.Seq {
			return nil
		}
		afterAnswers := place{Epoch: b.Epoch, Height: b.Height, Request: math.MaxUint64}
		a := advice{At: afterAnswers, Through: cmp.Or(b.Through, d.grounds.Answer.Granted), Keep: unlimited}
		if b.Most < protocol.MaxAmount { // A parcel that is still away may have won the grant that was read.
			a.Through, a.Keep = cmp.Or(b.Through, d.LastRequest), d.log.at(b.Tip).Used+b.Most
		}
		d.advise(a, b.Why)
		d.noteCore()
		return nil
	})
}

// date counts the grant's life from when the device asked for it. If it has forgotten that, the life is counted from an earlier request.
// The ledger never brings a deadline nearer, so neither does the device: a grant lasts at least as long as any that it has renewed.
func (d *Device) date(f *protocol.Confirmation, q question) {
	s, g := f.Result.Standing, &d.Grant
	if s.Granted == 0 || s.Granted <= d.Released && d.grounds.Kept == noGrant {
		return
	}
	asked := d.asking(s.Granted, q)
	switch from := min(asked.Last, s.Granted); {
	case from > d.grounds.Dated || from > 0 && s.Lifetime > g.Lifetime:
		w, wonBy := d.timeGrant(asked, f)
		// An answer that has just been asked for is the better measure, if the clock has been set.
		if s.Lifetime-w.shows() >= d.timeLeft() || g.Lifetime == 0 || !asked.carried && s.Lifetime >= g.Lifetime {
			g.Watch, g.WonBy, g.Lifetime, g.Ended = w, wonBy, s.Lifetime, false
		} else if s.Lifetime < g.Lifetime && w.shows() < g.Watch.shows() { // It keeps its end, and is as young as its renewal.
			g.Watch, g.WonBy, g.Lifetime = w, wonBy, d.timeLeft()+w.shows()
		}
		d.grounds.Dated = max(d.grounds.Dated, from)
	case g.Lifetime == 0: // It cannot tell how old its only grant is.
		g.Watch, g.Lifetime, g.Ended = stopwatch{Wall: d.Clock.Wall, Time: d.Clock.Wall}, s.Lifetime, true
	case s.Granted == d.grounds.Dated:
		g.Watch.redate(f)
		g.WonBy = max(g.WonBy, f.WonBy())
	}
	g.Ended = g.Ended || s.Granted >= d.grounds.Dated && s.Lifetime >= g.Lifetime && f.Outcome.Time >= s.Expires
}

// asking returns when the device made a request or, if it has forgotten, the latest parcel before that.
func (s *state) asking(number uint64, answered question) question {
	var best question
	for _, p := range s.parcels {
		if p.First <= number {
			best = question{Dispatch: p, carried: true}
		}
	}
	// A reply's own date comes first, since a restored backup may have used the same numbers.
	if first := answered.First; answered.carried && first != 0 && first <= number && (number <= answered.Last || best.First < first) {
		best = answered
	}
	if r := s.request(number); best.Last < number && r.Number == number {
		return question{Dispatch: Dispatch{First: number, Last: number, At: r.At, Up: r.Up}}
	}
	return best
}

// groundsOfOld works out the grounds of a grant that an earlier release has stored.
func (s *state) groundsOfOld() grounds {
	g := grounds{Stated: s.ceiling(), Kept: noGrant, Advice: advice{Through: s.Grant.Request, Keep: unlimited}, Dated: s.Grant.Request}
	if f, err := protocol.DecodeConfirmation(s.proof); err == nil && f.Result.Standing != nil {
		g.Answer = placeOf(f)
	}
	if g.Answer.Granted = s.Grant.Request; s.Grant.Request <= s.Released {
		g.Kept = s.ceiling()
	}
	return g
}
