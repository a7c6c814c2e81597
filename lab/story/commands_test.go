package story

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing/synctest"
	"time"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// These steps are a member's other commands.

// nextRequest is what a handset would ask for next.
func (w *world) nextRequest(h *handset) protocol.Request {
	d := fixture.Must(device.Open(h.disk.clone(), w.config(h)))
	r := fixture.Must(protocol.DecodeCommand(w.roster.Ledger, fixture.Must(d.Ask(0)).Command)).Sync.Request
	return protocol.Request{Demand: r.Demand, Fetch: r.Fetch, Peak: r.Peak}
}

// slip has a member type an amount that no grant covers.
func (w *world) slip(h *handset, _ *rand.Rand) {
	w.glance(h, nil)
	before := w.nextRequest(h)
	w.pay(h, device.Bill{To: 1, Amount: 1000028700}, "no")
	w.demand(w.nextRequest(h) == before, "leaves_no_trace", "%s asks for something else, after a payment that was not made", h)
}

// fetch has a handset fetch for a payment that may or may not fit, which its member may or may not then make.
func (w *world) fetch(h *handset, dice *rand.Rand) {
	w.check()
	before, want, overLimit := w.screen(h), h.seen.want, max(0, h.account.exposure-h.account.limit)
	t := trip{errand: fetch, amount: max(1, pick(dice, 1, before.remaining+1, h.seen.escrow+h.account.free, h.seen.escrow+h.account.free+1)), luck: dice.Int64N(1000)}
	v := w.visit(h, pick(dice, t, t, t.withMishap(dice)))
	after := w.screen(h)
	undisturbed := after.stopped == "" && h.copies == 0 && h.mustPay(w.now()) && !v.before.held
	least := before.remaining
	if v.answered { // only an answer can tell it to cut its grant to its cap, or by what a lowered limit lacks
		least = min(least, h.surelyAllowed(w.now()))
		if overLimit > 0 {
			backed := v.before.escrow - overLimit
			for _, e := range h.entries[min(v.before.tip, len(h.entries)):] {
				backed -= e.amount
			}
			least = min(least, backed)
		}
	}
	w.demand(after.remaining >= least || !undisturbed, "fetch_keeps", "%s had %d, fetched, and has %d", h, before.remaining, after.remaining)
	w.demand(h.seen.want == want || h.seen.want == h.wants || h.copies > 0, "leaves_no_trace", "the ledger takes %s to want %d", h, h.seen.want)
	w.demand(w.nextRequest(h).Fetch == 0, "leaves_no_trace", "%s goes on fetching", h)
	learnt := v.answered && after.remaining <= v.before.escrow // a refusal may tell it of what an earlier sync won
	w.demand(!v.withdrew || after.remaining <= before.remaining || learnt, "leaves_no_trace", "%s had %d, and a fetch that failed left it %d", h, before.remaining, after.remaining)
	behind := len(h.entries) < v.before.tip
	w.demand(!behind || h.seen.escrow >= v.before.escrow, "backup_harmless", "%s is a backup, and its fetch gave back a live grant", h)
	w.note("a fetch that is taken back", v.withdrew)
	w.note("a fetch that is met", before.remaining < t.amount && t.amount <= after.remaining)
	if dice.IntN(3) > 0 {
		w.pay(h, device.Bill{To: 3, Amount: protocol.Amount(t.amount)}, "no")
	}
}

// payInParts has an account's handsets pay one bill, from any request that they have been given for it.
// Each part is shown to the till before the next is paid.
func (w *world) payInParts(h *handset, dice *rand.Rand) {
	till := pick(dice, w.atHand(-1)...)
	asked := max(2, w.screen(h).remaining/pick[int64](dice, 1, 4))
	request, err := till.real.Invoice(protocol.Amount(asked))
	if err != nil || till.account == h.account {
		return
	}
	whole, paid := fixture.Must(device.ParseInvoice(w.roster.Ledger, request)), map[*handset]int64{}
	for due := asked; due > 0 && len(paid) < 3 && w.broken == ""; w.pass(time.Second) {
		payer, bill := pick(dice, w.atHand(h.account.number)...), fixture.Must(device.ParseInvoice(w.roster.Ledger, request))
		old := fixture.Must(payer.real.Unpaid(whole))
		w.demand(paid[payer] == 0 || old.Unsure && int64(old.Most) <= asked-paid[payer], "never_overpaid", "%s has paid a part, and would pay the old request again", payer)
		w.demand(int64(bill.Amount) == due, "never_overpaid", "%s asks for %d, and %d is due", till, bill.Amount, due)
		bill.Amount = protocol.Amount(pick(dice, due, (due+1)/2))
		e := w.pay(payer, bill, "a single")
		if e == nil || payer.forked {
			return
		}
		if said, _ := w.show(till, e); said == refused {
			return
		}
		due, paid[payer] = due-e.amount, paid[payer]+e.amount
		got := fixture.Must(till.real.Collect(whole.Ref, whole.Amount))
		w.demand(int64(got.Due) == due, "never_overpaid", "%s says that %d is due, and it is %d", till, got.Due, due)
		w.note("a bill that is paid in parts", due == 0 && got.Parts > 1)
		request = got.Rest
	}
}

// refund has a till pay back one of its good receipts.
func (w *world) refund(h *handset, dice *rand.Rand) {
	good := slices.DeleteFunc(fixture.Must(h.real.Receipts()), func(r device.Received) bool { return r.Why != protocol.OK })
	if len(good) > 0 {
		w.note("a refund", w.pay(h, device.Refunding(pick(dice, good...)), "no") != nil)
	}
}

// choose has a member say what a handset carries, and how often it has signal.
func (w *world) choose(h *handset, dice *rand.Rand) {
	want, online := pick(dice, 0, 30, device.Automatic, device.Automatic), dice.IntN(2) == 0
	w.demand(h.real.SetWant(want) == nil && h.real.SetOnline(online) == nil, "no_false_refusal", "%s takes no settings", h)
	h.wants = int64(max(0, want))
	w.say("%s is to carry %d; it nearly always has signal: %t", h, want, online)
	if v := w.visit(h, trip{}); v.synced && v.refusal == "" && want >= 0 && h.copies == 0 {
		w.demand(w.screen(h).remaining <= int64(want), "carries_as_told", "%s is to carry %d, and has more", h, want)
	}
}

// readNews has a member see a handset's notices.
func (w *world) readNews(h *handset, _ *rand.Rand) {
	w.say("the notices of %s are seen", h)
	h.seenNews = append(slices.Clip(h.seenNews), w.screen(h).badNews...)
	w.demand(h.real.Seen(fixture.Must(h.real.Notices())) == nil && len(w.screen(h).badNews) == 0, "bad_news_kept", "%s keeps news that was seen", h)
}

// errand runs one of a member's orders over a link, first with a mishap or without, and then again.
func (w *world) errand(h *handset, dice *rand.Rand, job func(context.Context, *client.Client) error) (err error) {
	for _, t := range []trip{pick(dice, trip{}, trip{mishap: signalEnds, at: dice.IntN(12)}), {}} {
		ctx, hangUp := context.WithTimeout(context.Background(), time.Hour)
		err = job(ctx, (&link{world: w, trip: t, hangUp: hangUp}).client(h))
		hangUp()
		synctest.Wait()
		w.pass(time.Second)
	}
	return err
}

// chooseMain has a member make a handset the main one.
func (w *world) chooseMain(h *handset, dice *rand.Rand) {
	id := h.real.Identity()
	w.beat()
	err := w.errand(h, dice, func(ctx context.Context, c *client.Client) error {
		_, err := c.Order(ctx, protocol.Action{Kind: protocol.SetMain, Account: id.Account, Device: id.Device}, id.Key)
		return err
	})
	w.say("%s is made the main device: %s", h, protocol.CodeOf(err))
	w.check()
	w.demand(h.seen.main || h.seen.lost || h.seen.barred, "main_as_told", "%s is not the main device", h)
}

// replace has a member add a handset in the place of some others, which may be lost already.
func (w *world) replace(h *handset, dice *rand.Rand) {
	w.beat()
	w.check()
	a, plan, wasMain := h.account, client.NewDevice{Name: "Phone"}, false
	for _, d := range a.devices {
		if d == h.enrolment && !d.seen.lost || len(plan.Replaces) < protocol.MaxDevices && dice.IntN(3) == 0 {
			plan.Replaces, wasMain, d.mayBeLost = append(plan.Replaces, protocol.DeviceID(d.number)), wasMain || d.seen.main, true
		}
	}
	if h.seen.lost && a.inUse() == protocol.MaxDevices {
		return
	}
	next := w.newHandset(a, device.Identity{Key: fixture.Key(fmt.Sprint("phone ", len(w.handsets)))})
	err := w.errand(next, dice, func(ctx context.Context, c *client.Client) error {
		return c.Enrol(ctx, next.real, protocol.AccountID(a.number), plan, fixture.Key(fmt.Sprint("recovery ", h.account.number)))
	})
	w.demand(err == nil, "no_false_refusal", "a new device cannot replace %d: %v", plan.Replaces, err)
	w.adopt(next)
	w.say("it replaces %d", plan.Replaces)
	w.check()
	w.demand(next.seen.main || !wasMain, "main_as_told", "%s replaces the main device, and is not it", next)
	for _, d := range a.devices {
		w.demand(d.seen.lost || !slices.Contains(plan.Replaces, protocol.DeviceID(d.number)), "lost_stops", "device %d was replaced, and is in use", d.number)
	}
}
