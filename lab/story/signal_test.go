package story

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"testing/synctest"
	"time"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/clienttest"
	"ferrowmere.coop/tallyline/protocol"
)

// A trip is an attempt to reach the committee. The zero trip is a routine one that nothing disturbs.
type trip struct {
	errand  errand
	want    int64
	amount  int64 // to fetch for
	handIn  bool
	mishap  mishap
	at      int    // the message or write that it befalls, counting from 0; odd messages are replies
	waiting func() // what happens while the first reply is on its way
	luck    int64  // picks the nodes that are asked
}

type errand string

const (
	reconnect errand = ""
	surrender errand = "to surrender"
	retire    errand = "to retire"
	fetch     errand = "to fetch"
)

type mishap string

const (
	signalEnds  mishap = "signal ends at message"
	messageLost mishap = "it loses message"
	powerFails  mishap = "power fails at write"
)

// A link is one trip's signal.
type link struct {
	*world
	trip
	hangUp   func()
	messages int
	answered bool
	cut      bool
	stale    time.Duration
	released int64
	number   uint64        // the highest of the requests that reached a node
	verdict  protocol.Code // on the last request whose answer the client has verified
	granted  bool          // the grant is from that request, as it can be though the cap is reached
}

var errNoSignal = errors.New("no signal")

func (l *link) carry(ctx context.Context, node protocol.Node, message []byte, deliver func()) error {
	// Calls that are made together must arrive in the same order each time. Messages are random only further on.
	front := message
	if q, err := protocol.DecodeQuery(l.roster.Ledger, message); err == nil { // but for a query's salt
		clear(q.Salt[:])
		front = q.Encode(l.roster.Ledger)
	}
	jitter := crc32.ChecksumIEEE(slices.Concat(node.Key[:], front[:min(len(front), 40)])) % 1e6
	delay, cancel := context.WithTimeout(ctx, time.Millisecond+time.Duration(jitter))
	defer cancel()
	<-delay.Done()
	l.mu.Lock()
	defer l.mu.Unlock()
	defer l.survive(l.hangUp)
	if ctx.Err() != nil || l.loses() {
		return errNoSignal
	}
	l.stale = max(l.stale, l.now()-l.blockTime)
	if m, err := protocol.DecodeCommand(l.roster.Ledger, message); err == nil && m.Sync != nil {
		l.number = max(l.number, m.Sync.Request.Number)
	}
	deliver()
	if l.pass(10 * time.Millisecond); l.waiting != nil {
		l.waiting()
		l.waiting = nil
	}
	if l.loses() {
		return errNoSignal
	}
	l.answered = true
	return nil
}

func (l *link) loses() bool {
	l.messages++
	if l.messages-1 == l.at && l.mishap == signalEnds {
		l.cut = true
		l.hangUp()
	}
	return l.cut || l.messages-1 == l.at && l.mishap == messageLost
}

// client returns a fresh client, as a device that has just found signal has.
func (l *link) client(h *handset) *client.Client {
	nodes := clienttest.Nodes{Committee: l.committee, Link: l.carry, Overhear: l.overhear, Faulty: l.lies}
	nodes.Lenient, nodes.Answer = true, falsify
	if l.luck%3 == 1 {
		nodes.Confirm = forge
	} else if l.luck%3 == 2 {
		nodes.Idle, nodes.Answer = true, func(v *protocol.View) {
			if v.Account == nil { // a true update is believed, so its hand-ins can go astray
				falsify(v)
			}
		}
	}
	// With no luck, the liars are asked first.
	random := func(n int64) int64 { return n - 1 - l.luck%n }
	return client.New(h.real.Roster(), nodes, client.Options{Random: random, Confirmed: l.confirmed})
}

func (l *link) confirmed(command []byte, f *protocol.Confirmation) {
	if m, err := protocol.DecodeCommand(l.roster.Ledger, command); err == nil && m.Sync != nil && m.Sync.Request.Number > 0 {
		l.verdict, l.granted = f.Result.Code, f.Result.Standing != nil && f.Result.Standing.Granted == m.Sync.Request.Number
	}
}

func (l *link) overhear(command []byte) {
	w := l.world
	w.mu.Lock()
	defer w.mu.Unlock()
	if m, err := protocol.DecodeCommand(w.roster.Ledger, command); err == nil && m.Sync != nil {
		l.released = max(l.released, int64(m.Sync.Request.Release.Through))
	}
	// In order, since hand-ins are sent side by side.
	i, _ := slices.BinarySearchFunc(w.overheard, command, func(a, b []byte) int { return slices.Compare(a[:min(40, len(a))], b[:min(40, len(b))]) })
	w.overheard = slices.Insert(w.overheard, i, command)
}

func (w *world) lies(node protocol.Node) bool {
	committee := w.committee.Roster().Committee()
	return committee.Index(node.Key) < committee.F()
}

// falsify says the opposite of the truth.
func falsify(v *protocol.View) {
	for i := range v.Spends {
		s := &v.Spends[i]
		s.Confirmed, s.Bounced, s.Line, s.Barred = true, !s.Bounced, nil, protocol.Forked
	}
	if v.Account != nil {
		v.Account.Balance++
	}
}

func forge(f *protocol.Confirmation) {
	if f.Result.Code = protocol.Lost; f.Result.Standing != nil {
		f.Result.Standing.Allowance++
	}
}

// visit takes a handset on a trip, and judges what comes of it.
func (w *world) visit(h *handset, t trip) visit {
	w.check()
	before := w.screen(h)
	w.say("%s connects%s", h, t)
	earlier := map[*entry]bool{}
	for _, e := range w.spends {
		earlier[e] = e.fate != unconfirmed
	}
	v, learnt := w.travel(h, t)
	s := w.screen(h)
	w.say("  it can pay %d, and has %d of %d entries confirmed %s", s.remaining, s.confirmed, s.saved, v.outcome())
	w.visited(h.phone, v, s)
	w.fell(h.phone, v, before, s)
	w.note("credit that is given back", s.gaveBack > before.gaveBack)
	w.note("a spend whose credit a copy gave back", h.outrun() > 0)
	if w.check(); w.broken != "" {
		return v
	}
	meanwhile := slices.Clone(h.entries[v.saved:])
	for _, r := range slices.Concat(learnt.Settled.Paid, learnt.Settled.Refused) {
		w.told(h.phone, spendOf(r.SpendID, r.Entry), verdict(r.Progress.String()))
		w.note(fmt.Sprint("a receipt that ends as ", r.Progress, " ", r.Why), true)
		if e := w.spends[spendOf(r.SpendID, r.Entry)]; e != nil && e.by.account != h.account && !earlier[e] {
			meanwhile = append(meanwhile, e)
		}
	}
	if a := learnt.Account; a != nil {
		w.demand(int64(a.Balance) == h.account.balance(a.Height), "true_reads", "%s was told of a balance of %d", h, a.Balance)
	}
	if v.whole && t.errand == reconnect {
		w.served(h.phone, v, s)
	}
	if v.whole && (t.handIn && t.errand == reconnect || t.errand == retire && v.err == nil) {
		w.settled(h.phone, s, meanwhile, s.gaveBack-before.gaveBack)
	}
	if v.wilful && v.err == nil && len(h.entries) == len(h.log) && !h.forked {
		w.demand(s.remaining == 0, "lost_stops", "%s has given up its grant, and can pay %d", h, s.remaining)
	}
	w.note("a refill refused as "+v.refusal, true)
	return v
}

func (w *world) travel(h *handset, t trip) (v visit, learnt client.Exchanged) {
	ctx, hangUp := context.WithTimeout(context.Background(), time.Hour)
	l := &link{world: w, trip: t, hangUp: hangUp}
	v = visit{before: h.seen, saved: len(h.entries), wilful: t.errand == surrender || t.errand == retire}
	older := len(h.unanswered)
	h.unanswered = append(h.unanswered, request{at: w.now(), offset: h.offset})
	if t.mishap == powerFails {
		h.disk.writes, h.disk.late = t.at, t.luck%2 == 0
	}
	switch c := l.client(h); t.errand {
	case surrender:
		_, v.err = c.Surrender(ctx, h.real)
	case retire:
		h.mayBeLost, h.retiring = true, true
		v.err = c.Retire(ctx, h.real)
		h.stopped = h.stopped || v.err == nil
	case fetch:
		learnt.Synced, v.err = c.Fetch(ctx, h.real, protocol.Amount(t.amount))
		v.synced, v.refusal = v.err == nil, string(learnt.Synced.Refusal)
		v.withdrew = protocol.CodeOf(v.err) == protocol.Unavailable
	default:
		refilled := func(s client.Synced) {
			v.synced, v.refusal, v.onlyCut = true, string(s.Refusal), l.verdict == protocol.CapReached
		}
		plan := client.Plan{Refilled: refilled}
		if t.handIn {
			plan.Why = client.Urgent
		}
		if t.want != 0 {
			v.err = h.real.SetWant(protocol.Amount(t.want))
		}
		if v.err == nil {
			learnt, v.err = c.Exchange(ctx, h.real, plan)
		}
		v.onlyCut = v.onlyCut && (l.verdict != protocol.OK && !l.granted || h.disk.failed)
	}
	hangUp()
	synctest.Wait()
	v.asked, h.unanswered = []request{h.unanswered[older], {at: w.now(), offset: h.offset}}, h.unanswered[:older]
	v.asked[0].stale, v.asked[1].stale, v.number = l.stale, l.stale, l.number
	v.answered, v.whole, v.released = l.answered, !l.cut && !h.disk.failed, l.released
	if t.want > 0 && (!h.disk.failed || l.messages > 0 || w.nextRequest(h).Want == protocol.Amount(t.want)) {
		h.wants = t.want // The setting is saved before the first message. If the power fails sooner, the old one may stand.
	}
	if h.disk.writes = -1; h.disk.failed {
		w.restart(h)
	}
	return v, learnt
}

func (t trip) String() (s string) {
	if t.errand != reconnect {
		s += " " + string(t.errand)
	}
	if t.amount > 0 {
		s += fmt.Sprint(" ", t.amount)
	}
	if t.want > 0 {
		s += fmt.Sprint(", wanting ", t.want)
	}
	if t.handIn {
		s += ", to hand in at once"
	}
	if t.mishap != "" {
		s += fmt.Sprint("; ", t.mishap, " ", t.at)
	}
	return s
}

func (v visit) outcome() string {
	if v.err != nil {
		return fmt.Sprintf("%s (%.60v)", v.refusal, v.err)
	}
	return v.refusal
}
