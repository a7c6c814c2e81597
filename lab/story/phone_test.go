package story

import (
	"maps"
	"slices"
	"time"
)

// A phone is one copy of a device.
type phone struct {
	*enrolment
	name    string
	entries []*entry
	kept    map[spend]*entry // the receipts that it took
	rivals  []*entry         // those that it refused as forks
	missed  map[spend]bool   // those that other copies had taken when it was restored, if it can tell that it was

	offset   time.Duration // how far ahead its clock is
	clockSet bool          // ever
	shown    time.Duration // the latest certified time in a receipt that it was shown
	floor    int64         // the least that it has left
	// After a sync that was cut there is no knowing which request its grant is from.
	grants, unanswered []request
	answers            []request // the last sync that it took in, whether or not that won, and any that it may have since
	stopped            bool      // it has been told that it is lost
	retiring           bool      // its member has asked it to
	isCopy             bool      // it says that it is one, or that there is one

	wants    int64 // what its member has set it to carry, if anything
	seenNews []news

	release release
	heard   int // how many of the device's releases are its own

	wonBy    int64 // the last request of its last refill
	tookBack int64 // the last request that it withdrew with no answer

	knows int  // how many of the device's wins it has heard of
	wary  bool // it can tell that it is a restored backup
}

// A release is what a phone would tell the committee that it keeps, of the grants up to a request.
type release struct{ through, keep int64 }

func (p *phone) String() string { return p.name }

// A request is a moment at which a phone may have asked for its grant.
type request struct {
	at, offset time.Duration
	stale      time.Duration // how old the answer's block was
	advanced   bool          // the clock has been set forward since
	// misled says that the clock has been set forward to a wrong time, and not seen right since.
	misled bool
}

// backup returns a phone that knows what p knows now.
func (p *phone) backup() *phone {
	b := *p
	b.entries, b.kept = slices.Clone(p.entries), maps.Clone(p.kept)
	b.grants, b.unanswered, b.answers = slices.Clone(p.grants), slices.Clone(p.unanswered), slices.Clone(p.answers)
	return &b
}

func (p *phone) setClock(offset time.Duration) {
	for _, list := range [][]request{p.grants, p.unanswered, p.answers} {
		for i := range list {
			list[i].advanced = list[i].advanced || offset > p.offset
			list[i].misled = list[i].misled || offset > p.offset && list[i].doubts(offset)
		}
	}
	p.offset, p.clockSet = offset, p.clockSet || offset != p.offset
}

// doubts reports whether a clock is neither right, nor as it was at the request.
func (r request) doubts(offset time.Duration) bool { return offset != 0 && offset != r.offset }

// readClock notes that the phone has seen its clock.
func (p *phone) readClock() {
	for i, r := range p.grants {
		p.grants[i].misled = r.misled && r.doubts(p.offset)
	}
}

// mustPay reports whether the grant is live, and the clock gives no reason to doubt it.
func (p *phone) mustPay(now time.Duration) bool {
	return !slices.ContainsFunc(p.grants, func(r request) bool {
		age := now - r.at + time.Minute
		if r.offset < 0 && r.advanced && p.offset != r.offset {
			// A slow clock was set forward, and only the committee's date says how much of that was time.
			age += r.stale + min(-r.offset, time.Hour)
		}
		// If its clock was slow and the block was stale, both of its dates for the grant are early, and a certified time ends it by the later.
		outdated := r.offset < 0 && p.shown-r.at+min(r.stale, -r.offset)+time.Minute >= lifetime
		return r.misled && r.doubts(p.offset) || age >= lifetime || outdated
	})
}

// mustRefuse reports whether the grant has expired, both truly and by the phone's date.
func (p *phone) mustRefuse(now time.Duration) bool {
	return !slices.ContainsFunc(p.grants, func(r request) bool {
		return now-r.at+min(0, p.offset-max(0, r.offset)) < lifetime+time.Minute
	})
}

// mustWarn reports whether the grant has expired, with the clock left as it was at the grant or at the last sync.
func (p *phone) mustWarn(now time.Duration) bool {
	excuses := func(r request) bool { return r.advanced || r.offset != p.offset || now-r.at < lifetime+time.Minute }
	return !slices.ContainsFunc(p.grants, excuses) || !slices.ContainsFunc(p.answers, excuses)
}

// A screen is what a phone shows.
type screen struct {
	remaining               int64
	saved, confirmed        int
	payments, received      map[spend]verdict
	release                 release
	expired, mayHaveExpired bool
	stopped                 string
	gaveBack                int64 // as its notice says
	badNews                 []news
	isCopy                  bool // so it says when asked for a request, even once it is lost too
}

// news is the spend that a notice is about, or the zero value if the phone has stopped.
type news struct{ device, seq int }

// look judges a phone's screen, after any step.
func (m *model) look(p *phone, s screen, now time.Duration) {
	m.demand(s.stopped != "" || !p.wary, "copy_stops", "%s can tell that it is a copy, and has not stopped", p)
	m.demand(s.stopped == "" || s.remaining == 0, "copy_stops", "%s has stopped, and offers %d", p, s.remaining)
	if s.isCopy {
		m.demand(p.copies > 0, "never_blocked", "%s takes itself for a copy, and there is none", p)
		p.isCopy, p.floor = true, 0
	}
	m.demand(s.saved == len(p.entries), "saved_is_durable", "%s has %d entries, and wrote %d", p, s.saved, len(p.entries))
	m.demand(s.remaining >= p.floor || !p.mustPay(now), "never_blocked", "%s can pay %d, and had %d", p, s.remaining, p.floor)
	m.demand(s.remaining == 0 || !p.mustRefuse(now), "refuses_expired", "%s offers %d from an expired grant", p, s.remaining)
	m.demand(s.remaining == 0 || s.mayHaveExpired || !p.mustWarn(now), "refuses_expired", "%s offers %d from an expired grant, with no warning", p, s.remaining)
	for _, list := range []map[spend]verdict{s.payments, s.received} {
		for payment, said := range list {
			m.told(p, payment, said)
			m.demand(said != refused || p.hasTold(s, news{payment.device, payment.seq}), "bad_news_kept", "%s has no notice of %s", p, payment)
		}
	}
	m.demand(s.stopped == "" || p.retiring || p.hasTold(s, news{}), "bad_news_kept", "%s has stopped, and has no notice of that", p)
	for _, e := range p.kept {
		_, listed := s.received[e.spend]
		m.demand(listed || e.fate == paid, "saved_is_durable", "%s has dropped the receipt for %s", p, e)
	}
	if p.forked || len(p.entries) < len(p.log) {
		return
	}
	out := s.remaining + p.paidAfter(p.seen.tip)
	if p.copies > 0 {
		out -= p.lapsed
	}
	m.demand(out <= p.seen.escrow, "within_grant", "%s has paid or can pay %d, and its escrow is %d", p, out, p.seen.escrow)
}

func (p *phone) paidAfter(tip int) (sum int64) {
	for _, e := range p.entries[tip:] {
		sum += e.amount
	}
	return sum
}

// hasTold reports whether a phone has a notice, or has shown it.
func (p *phone) hasTold(s screen, n news) bool {
	return slices.Contains(s.badNews, n) || slices.Contains(p.seenNews, n)
}

// fell judges what a phone lost in a visit, other than by paying.
func (m *model) fell(p *phone, v visit, before, after screen) {
	fall := before.remaining - after.remaining
	for _, e := range p.entries[v.saved:] {
		fall -= e.amount
	}
	excused := v.wilful || after.stopped != "" || after.expired || p.copies > 0
	m.demand(fall <= after.gaveBack-before.gaveBack || excused, "told_why", "%s has %d less, and does not say why", p, fall)
}

// A visit is what came of a phone's attempt to reach the committee.
type visit struct {
	asked    []request // at its start, and at its end
	before   deviceSeen
	saved    int    // entries, at its start
	answered bool   // some node's reply arrived
	whole    bool   // neither signal nor power failed
	synced   bool   // the sync's own answer was taken in
	refusal  string // of the refill, if so
	onlyCut  bool   // the sync was done once it had cut its grant to its cap, and it may not have taken in a renewal
	wilful   bool   // the member asked to give the grant up
	withdrew bool   // it fetched, and lost its signal
	released int64  // the highest request whose grant it told the committee that it had cut
	number   uint64 // the highest of its requests that reached a node
	err      error
}

// visited takes in a visit, before the ledger is audited.
func (m *model) visited(p *phone, v visit, s screen) {
	behind := len(p.entries) < v.before.tip
	p.wary = p.wary || p.canTell(v)
	through := max(s.release.through, v.released)
	gave := through > p.release.through || s.release.through > 0 && s.release.keep < p.release.keep
	unheard := v.withdrew && !v.answered // it may take its fetch back, but must still pay all that it could
	if gave && !v.wilful && !unheard {
		m.demand(v.answered, "never_blocked", "%s gave something back, and had heard from nobody", p)
		over := v.before.held || v.before.lost || v.before.barred || v.asked[1].at >= p.renewed+lifetime
		// To repeat an old release, with no less than another copy has left it, gives nothing back.
		echo := through == p.release.through && s.release.keep >= v.before.escrow
		// A reply may be no answer to a fetch. The fetch's own step checks that a backup's lowers no escrow.
		m.demand((!behind || v.withdrew) && (!p.wary || over || echo), "backup_harmless", "%s can tell that it is a backup, and gave back a live grant", p)
	}
	if gave && !unheard {
		p.releases, p.heard = p.releases+1, p.heard+1
	}
	if gave && unheard {
		p.tookBack = through
	}
	if p.tookBack > 0 && v.released >= p.tookBack {
		p.withdrawals = append(p.withdrawals, withdrawal{p, p.tookBack})
	}
	if v.answered && !behind && slices.ContainsFunc(p.withdrawals, p.isCutBy) {
		p.floor = min(p.floor, max(0, v.before.escrow-p.paidAfter(v.before.tip)))
	}
	p.release, p.releasing = release{max(through, p.release.through), s.release.keep}, p.releasing || gave
	p.stopped = p.stopped || v.synced && v.before.lost && v.refusal != "forked"
	if v.synced {
		p.answers = nil
	}
	if v.answered {
		p.answers = slices.Concat(p.answers, v.asked)
	}
	if p.unanswered = append(p.unanswered, v.asked...); v.synced && v.refusal == "" && !v.onlyCut {
		p.refilled(v)
	} else if v.answered {
		p.grants = slices.Concat(p.grants, p.unanswered)
	}
	if gave && !unheard || v.answered && (v.wilful || v.before.lost || p.forked || len(p.entries) < len(p.log) || p.heard < p.releases) {
		p.floor = 0
	}
	p.highest = max(p.highest, v.number)
	if p.floor = max(p.floor, s.remaining); !v.wilful { // giving up uses no request's number
		p.lastAsker = p
	}
}

// A withdrawal is a phone's word to the committee that it takes back its requests up to a number.
type withdrawal struct {
	by      *phone
	through int64
}

// isCutBy reports whether another copy has taken back a request with the number that won p's grant, or a later one.
func (p *phone) isCutBy(w withdrawal) bool { return w.by != p && w.through >= p.wonBy }

// canTell reports whether the answer to a phone's first request shows that another copy has been syncing.
func (p *phone) canTell(v visit) bool {
	return v.answered && v.whole && len(p.unanswered) == 0 && p.wins > p.knows+1
}

func (p *phone) refilled(v visit) {
	p.grants, p.unanswered, p.renewed = v.asked, nil, v.asked[0].at
	if p.copies > 0 {
		p.renewed -= v.asked[0].stale + time.Hour // its request may pass for a retry of another copy's
	}
	if p.knows == p.wins && p.lastAsker == p && v.number > p.highest { // or it may have been given another copy's grant again
		p.wins++
	}
	p.knows, p.won, p.wonBy = p.wins, v.asked[1].at, int64(v.number)
}

// served judges a visit that nothing disturbed, after the ledger is audited.
func (m *model) served(p *phone, v visit, s screen) {
	switch {
	case p.forked, p.lacksCredit():
		return
	case len(p.entries) < v.before.tip:
		m.demand(p.seen.escrow <= v.before.escrow, "backup_harmless", "%s lacks confirmed entries, and won a refill", p)
		m.demand(s.remaining == 0, "backup_harmless", "%s lacks confirmed entries, and has not stopped", p)
		return
	case len(p.entries) < len(p.log):
		return // its own hand-ins may have overtaken it
	}
	for _, e := range p.entries[:v.saved] {
		m.demand(e.fate != unconfirmed, "all_settles", "%s has synced, and %s is not confirmed", p, e)
	}
	if p.isCopy {
		return
	}
	p.releasing = p.releasing && (p.copies > 0 || s.release.through > 0)
	m.demand(v.err == nil, "no_false_refusal", "%s was refused: %v", p, v.err)
	m.demand(p.seen.escrow == 0 || !v.before.lost, "lost_stops", "%s is lost, and has not given its grant back", p)
	m.demand(v.refusal != "held" && v.refusal != "stale_request" || p.copies > 0, "no_false_refusal", "%s was left with %s", p, v.refusal)
	if v.refusal == "" && s.saved == s.confirmed && v.asked[1].at < v.asked[0].at+lifetime-time.Minute {
		m.demand(s.remaining == p.seen.escrow, "no_credit_lost", "%s can pay %d of the %d in its escrow", p, s.remaining, p.seen.escrow)
	}
}
