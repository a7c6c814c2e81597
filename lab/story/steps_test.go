package story

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// An event is a kind of step. It happens to a handset, and draws the rest with its own dice,
// so that other steps can be left out of a story.
type event struct {
	weight int
	happen func(*world, *handset, *rand.Rand)
}

var events = []event{
	{20, (*world).trade}, {5, (*world).showAgain}, {12, (*world).connect}, {10, (*world).connectBadly}, {3, (*world).giveUp},
	{10, (*world).wait}, {8, (*world).changeClock}, {3, (*world).glance}, {3, (*world).crash}, {3, (*world).replay},
	{3, (*world).mislay}, {2, (*world).find}, {2, (*world).steal}, {3, (*world).backUp}, {4, (*world).restore}, {2, (*world).cheat},
	{2, (*world).handOver}, {3, (*world).changeTerms}, {1, (*world).reportLost}, {2, (*world).join}, {2, (*world).welcome},
	{2, (*world).fundReserve}, {3, (*world).drown}, {3, (*world).overdraw},
	{2, (*world).slip}, {6, (*world).fetch}, {4, (*world).payInParts}, {2, (*world).refund}, {3, (*world).choose}, {2, (*world).readNews},
	{2, (*world).chooseMain}, {2, (*world).replace},
}

func pick[T any](dice *rand.Rand, choices ...T) T { return choices[dice.IntN(len(choices))] }

// trade has a handset pay any account, or the next that will be opened.
func (w *world) trade(h *handset, dice *rand.Rand) {
	to, left := 1+dice.IntN(len(w.accounts)), w.screen(h).remaining
	amount := max(1, pick(dice, 1, left/20, left/10, left/4, left/4, left, left+1))
	bill, how := device.Bill{To: protocol.AccountID(to), Amount: protocol.Amount(amount)}, "no"
	var till *handset
	if tills := w.atHand(to); len(tills) > 0 {
		till, how = pick(dice, tills...), pick(dice, "no", "a single", "a standing")
		if w.screen(till).isCopy {
			how = "no"
		}
	}
	if how != "no" {
		invoice := map[string]func(protocol.Amount) (string, error){"a single": till.real.Invoice, "a standing": till.real.StandingInvoice}[how]
		bill = fixture.Must(device.ParseInvoice(w.roster.Ledger, fixture.Must(invoice(bill.Amount))))
	}
	e := w.pay(h, bill, how)
	if e != nil && till != nil && dice.IntN(8) > 0 {
		said, why := w.show(till, e)
		// Otherwise a till that doubted everything would pass.
		plain := h.mustPay(w.now()+time.Hour) && !till.clockSet && !h.clockSet && till.account.founder && !h.forked && !h.seen.lost &&
			(till.copies == 0 || why != device.RestoredCopy) &&
			w.committee.Roster().Epoch() == 0 && !slices.ContainsFunc(h.grants, func(r request) bool { return r.stale > time.Hour })
		w.demand(said == good || !plain, "receipts_judged", "%s has no reason to doubt %s", till, e)
	}
	if e != nil && how != "no" && dice.IntN(4) == 0 {
		w.pass(time.Second)
		w.demand(w.pay(h, bill, how) == nil || how != "a single", "request_once", "%s paid a single request twice", h)
	}
}

func (w *world) pay(h *handset, bill device.Bill, how string) *entry {
	result, err := h.real.Pay(bill)
	if err != nil {
		w.say("%s will not pay %d to account %d: %s", h, bill.Amount, bill.To, protocol.CodeOf(err))
		repeated := bill.Single && slices.ContainsFunc(h.entries, func(e *entry) bool { return e.ref == bill.Ref })
		w.demand(repeated || int64(bill.Amount) > h.floor || !h.mustPay(w.now()), "never_blocked", "%s had %d, and refused: %v", h, h.floor, err)
		return nil
	}
	w.say("%s pays %d to account %d as entry %d, with %s request", h, bill.Amount, bill.To, result.Seq, how)
	e := &entry{at: w.now(), receipt: result.Receipt}
	e.spend = spend{to: int(bill.To), amount: int64(bill.Amount), ref: bill.Ref, date: max(0, date(w.now()+h.offset).Unix())}
	w.spent(h.phone, e)
	w.payments = append(w.payments, w.spends[e.spend])
	return w.spends[e.spend]
}

func (w *world) show(till *handset, e *entry) (verdict, protocol.Code) {
	r, err := till.real.Receive(e.receipt)
	granted := fixture.Must(device.ParseReceipt(e.receipt)).Grant.Outcome.Time
	till.shown = max(till.shown, granted.Std().Sub(date(0)))
	said, why := verdict(r.Progress.String()), r.Why
	if err != nil {
		said, why = refused, protocol.CodeOf(err)
	}
	w.say("%s is shown the receipt for %s: %s %s", till, e, said, why)
	w.offered(till.phone, e, said, string(why))
	w.demand(said != pending || strings.Contains(fmt.Sprint(r.Doubt()), "not pay again"), "charged_and_refused", "a pending receipt comes with no warning")
	w.demand(said != good || e.fate != bounced, "good_is_paid", "%s called %s good, and it had bounced", till, e)
	w.note(fmt.Sprint("a receipt that is ", said, " ", why), true)
	return said, why
}

// showAgain shows a till any receipt for its account, however old.
func (w *world) showAgain(h *handset, dice *rand.Rand) {
	if theirs := slices.DeleteFunc(slices.Clone(w.payments), func(e *entry) bool { return e.to != h.account.number }); len(theirs) > 0 {
		w.show(h, pick(dice, theirs...))
	}
}

func drawTrip(dice *rand.Rand) trip {
	return trip{want: pick[int64](dice, 0, 0, 0, 50, 400, 5000), handIn: dice.IntN(2) == 0, luck: pick(dice, 0, dice.Int64N(1000))}
}

func (t trip) withMishap(dice *rand.Rand) trip {
	t.mishap, t.at = pick(dice, signalEnds, signalEnds, messageLost, powerFails), pick(dice, 0, 1, dice.IntN(6), dice.IntN(30))
	return t
}

func (w *world) connect(h *handset, dice *rand.Rand) {
	t := drawTrip(dice)
	if meanwhile := pick(dice, w.trade, w.wait, w.changeClock); dice.IntN(5) == 0 {
		t.waiting = func() {
			w.say("while it waits for the first reply:")
			meanwhile(h, dice)
		}
	}
	w.visit(h, t)
}

func (w *world) connectBadly(h *handset, dice *rand.Rand) {
	w.visit(h, drawTrip(dice).withMishap(dice))
}

func (w *world) giveUp(h *handset, dice *rand.Rand) {
	t := trip{errand: pick(dice, surrender, surrender, retire), luck: dice.Int64N(1000)}
	w.visit(h, pick(dice, t, t.withMishap(dice)))
}

// wait lets time pass, often to just either side of the end of a grant.
func (w *world) wait(h *handset, dice *rand.Rand) {
	d := pick(dice, 11*time.Minute, 5*time.Hour, day, 3*day, 8*day, 15*day, 30*day)
	if edge := h.renewed + lifetime - w.now(); edge > time.Hour && dice.IntN(4) == 0 {
		d = edge + pick(dice, -2*time.Minute, -2*time.Second, 0, 2*time.Minute)
	}
	if w.pass(d); dice.IntN(4) == 0 {
		w.say("%v pass with no block", d)
		return
	}
	w.beat()
	w.say("%v pass", d)
}

// beat brings the committee's time up to date.
func (w *world) beat() {
	for range 2 {
		w.committee.Heartbeat()
		w.pass(time.Second)
	}
}

func (w *world) changeClock(h *handset, dice *rand.Rand) {
	flat := -time.Duration(date(w.now()).UnixNano())
	wrong := pick(dice, 30*time.Minute, 2*time.Hour, 3*day, 20*day, 400*day)
	offset := pick(dice, flat, wrong, -wrong)
	if h.offset != 0 && dice.IntN(4) > 0 {
		offset = 0
	}
	h.setClock(offset)
	w.say("the clock of %s is set to %s, which is %v ahead", h, date(w.now()+offset).UTC().Format(time.DateTime), offset)
	if dice.IntN(4) > 0 {
		w.glance(h, dice)
	}
}

func (w *world) glance(h *handset, _ *rand.Rand) {
	w.say("%s is looked at, and can pay %d", h, fixture.Must(h.real.Status()).Remaining)
	h.readClock()
}

func (w *world) crash(h *handset, _ *rand.Rand) {
	w.say("%s crashes", h)
	w.restart(h)
}

// replay has someone deliver a command again, or for the first time and late.
func (w *world) replay(_ *handset, dice *rand.Rand) {
	command := pick(dice, w.overheard...)
	if f, err := w.committee.Submit(command); err == nil {
		w.pass(time.Second)
		w.committee.Accuse(command)
		w.say("an old command is delivered: %s", f.Result.Code)
	}
}

func (w *world) mislay(h *handset, _ *rand.Rand) {
	if h.away = len(w.atHand(-1)) > 1; h.away {
		w.say("%s is mislaid", h)
	}
}

func (w *world) find(_ *handset, dice *rand.Rand) {
	if lost := slices.DeleteFunc(slices.Clone(w.handsets), func(h *handset) bool { return !h.away }); len(lost) > 0 {
		h := pick(dice, lost...)
		h.away = false
		w.say("%s is found", h)
	}
}

// steal has a thief empty a capped handset again and again.
func (w *world) steal(h *handset, dice *rand.Rand) {
	if h.cap == noCap {
		w.setCap(h, pick[int64](dice, 20, 100))
	}
	w.say("a thief takes %s", h)
	for range 3 + dice.IntN(4) {
		w.visit(h, trip{errand: pick(dice, reconnect, reconnect, reconnect, surrender), want: 5000, luck: 2})
		if left := w.screen(h).remaining; left > 0 {
			w.pay(h, device.Bill{To: 3, Amount: protocol.Amount(left)}, "no")
		}
		if w.pass(pick(dice, time.Second, time.Second, 3*time.Hour, 11*time.Hour, 23*time.Hour, 2*day)); dice.IntN(2) == 0 {
			w.beat()
		}
	}
}

func (w *world) backUp(h *handset, _ *rand.Rand) {
	w.backups = append(w.backups, &handset{phone: h.backup(), disk: h.disk.clone()})
	w.say("%s is backed up, as backup %d", h, len(w.backups))
}

func (w *world) restore(_ *handset, dice *rand.Rand) {
	if len(w.backups) == 0 {
		return
	}
	h := w.restoreFrom(dice.IntN(len(w.backups)), dice)
	for _, other := range w.atHand(-1) {
		if other != h && other.enrolment == h.enrolment && dice.IntN(3) > 0 {
			w.mislay(other, dice)
		}
	}
}

// restoreFrom puts a backup on another handset. A folder can tell that it is a copy; an image of a disk cannot.
func (w *world) restoreFrom(n int, dice *rand.Rand) *handset {
	h, kind := &handset{phone: w.backups[n].backup(), disk: w.backups[n].disk}, pick(dice, "a folder", "an image")
	if h.disk = h.disk.clone(); kind == "a folder" {
		h.disk.stamp, h.wary, h.missed = int64(len(w.handsets)), true, map[spend]bool{}
		for _, other := range w.handsets {
			for s := range other.kept {
				h.missed[s] = h.missed[s] || other.enrolment == h.enrolment
			}
		}
	}
	h.copies++
	h.name = fmt.Sprintf("device %d (copy %d)", h.number, h.copies)
	h.setClock(0)
	w.restart(h)
	w.say("backup %d is restored from %s, as %s", n+1, kind, h)
	w.look(h.phone, w.screen(h), w.now())
	w.handsets = append(w.handsets, h)
	return h
}

// cheat has a handset and a copy of it each pay, and one of them go on to sync.
func (w *world) cheat(h *handset, dice *rand.Rand) {
	w.backUp(h, dice)
	for range 1 + dice.IntN(3) {
		w.trade(h, dice)
		w.pass(time.Second)
	}
	twin := w.restoreFrom(len(w.backups)-1, dice)
	w.trade(twin, dice)
	w.visit(pick(dice, h, h, twin), drawTrip(dice))
}

// drown has a handset pay and vanish. Its backup gives the grant up, amid orders and delays in any order.
func (w *world) drown(h *handset, dice *rand.Rand) {
	w.backUp(h, dice)
	w.trade(h, dice)
	twin := w.restoreFrom(len(w.backups)-1, dice)
	w.mislay(h, dice)
	w.pass(time.Second)
	steps := []func(*handset, *rand.Rand){w.giveUp, w.connect, w.changeTerms, w.wait, w.wait, pick(dice, w.reportLost, w.steal, w.changeTerms)}
	for _, i := range dice.Perm(len(steps)) {
		steps[i](twin, dice)
		w.pass(time.Second)
		w.check()
	}
}

// overdraw has a handset pay from a grant that its backup has given up, when the account has no credit
// for it. The receipt is made again after a sync, and another copy may pay with the same number.
func (w *world) overdraw(h *handset, dice *rand.Rand) {
	w.backUp(h, dice)
	backup := len(w.backups) - 1
	w.visit(w.restoreFrom(backup, dice), trip{errand: surrender})
	h.account.limit = 0
	w.orderFor(h, protocol.SetLimit, 0)
	for _, payer := range []*handset{h, w.restoreFrom(backup, dice)}[:pick(dice, 1, 2)] {
		till := pick(dice, w.atHand(-1)...)
		w.pass(time.Second)
		e := w.pay(payer, device.Bill{To: protocol.AccountID(till.account.number), Amount: protocol.Amount(max(1, w.screen(payer).remaining/2))}, "no")
		if e == nil {
			continue
		}
		if dice.IntN(2) == 0 {
			w.visit(payer, trip{})
			if again, err := payer.real.Receipt(uint64(e.seq)); err == nil {
				e.receipt = again
			}
		}
		w.show(till, e)
		w.visit(till, trip{handIn: true})
		w.note("a fork from a spend that waits", payer != h && h.seen.barred && h.seen.tip < e.seq)
	}
}

func (w *world) handOver(_ *handset, dice *rand.Rand) {
	n := pick(dice, 1, 1, 1, 1, 2, 3, 10)
	for range n {
		next := fixture.Committee(w.committee.Roster().Epoch()+1, len(w.roster.Charter.Nodes))
		w.order(protocol.Action{Kind: protocol.ChangeCommittee, Committee: next})
	}
	w.beat()
	w.say("the committee changes %d times", n)
}

func (w *world) orderFor(h *handset, kind protocol.ActionKind, amount protocol.Amount) {
	w.order(protocol.Action{Kind: kind, Account: protocol.AccountID(h.account.number), Device: protocol.DeviceID(h.number), Amount: amount})
	w.say("the stewards order %s %d for %s of account %d", kind, amount, h, h.account.number)
}

func (w *world) setCap(h *handset, amount int64) {
	if h.capped(amount, w.now()); amount == noCap {
		amount = int64(protocol.MaxAmount)
	}
	w.orderFor(h, protocol.CapDevice, protocol.Amount(amount))
}

func (w *world) changeTerms(h *handset, dice *rand.Rand) {
	switch kind := pick(dice, protocol.SetLimit, protocol.SetLimit, protocol.SetLimit, protocol.CapDevice, protocol.CapDevice, protocol.Pause, protocol.Resume, protocol.Suspend); kind {
	case protocol.SetLimit:
		h.account.limit = pick[int64](dice, 0, 3, 200, 600, 3000)
		w.orderFor(h, kind, protocol.Amount(h.account.limit))
	case protocol.CapDevice:
		w.setCap(h, pick[int64](dice, noCap, 1, 40, 250))
	case protocol.Suspend:
		h.account.suspended = !h.account.suspended
		w.orderFor(h, map[bool]protocol.ActionKind{true: kind, false: protocol.Reinstate}[h.account.suspended], 0)
	default:
		h.account.paused = kind == protocol.Pause
		w.orderFor(h, kind, 0)
	}
}

func (w *world) reportLost(h *handset, _ *rand.Rand) {
	h.mayBeLost = true
	w.orderFor(h, protocol.ReportLost, 0)
}

// join opens an account, or adds a device to one.
func (w *world) join(h *handset, dice *rand.Rand) {
	if h.account.inUse() < protocol.MaxDevices && dice.IntN(3) == 0 {
		w.enrol(h.account)
	} else {
		w.open(500, 1)
	}
}

// welcome has a handset pay an account before it is opened, and show the receipt after.
func (w *world) welcome(h *handset, dice *rand.Rand) {
	e := w.pay(h, device.Bill{To: protocol.AccountID(len(w.accounts)), Amount: 1}, "no")
	if e == nil {
		return
	}
	if dice.IntN(3) > 0 {
		w.visit(h, pick(dice, drawTrip(dice), drawTrip(dice).withMishap(dice)))
	}
	w.show(w.atHand(w.open(500, 1).number)[0], e)
}

func (w *world) fundReserve(_ *handset, dice *rand.Rand) {
	w.accounts[0].limit = pick[int64](dice, 0, 100, 5000, 5000)
	w.order(protocol.Action{Kind: protocol.SetLimit, Account: protocol.Reserve, Amount: protocol.Amount(w.accounts[0].limit)})
	w.say("the reserve may lend %d", w.accounts[0].limit)
}

// finish gives every handset that is left routine signal, twice, and demands that all is settled. A spend that
// waited for credit may be confirmed only in the second round, and its payee then needs one more.
func (w *world) finish() {
	w.say("the story ends")
	for round, again := 1, true; again; round++ {
		var waiting, short []*entry
		isShort := func(e *entry) bool { return e.payer().outrun() > e.by.account.free }
		for _, e := range w.spends {
			if e.fate == unconfirmed && e.payer().lacksCredit() {
				waiting = append(waiting, e)
			}
			if e.fate == unconfirmed && isShort(e) {
				short = append(short, e)
			}
		}
		for _, h := range w.atHand(-1) {
			w.visit(h, trip{})
		}
		again = round == 1 || slices.ContainsFunc(waiting, func(e *entry) bool { return e.fate != unconfirmed })
		again = w.honour() || again || slices.ContainsFunc(short, func(e *entry) bool { return !isShort(e) })
		w.pass(2 * time.Hour)
		w.beat()
	}
	for _, h := range w.handsets {
		h.honoured = true
	}
	for _, h := range w.atHand(-1) {
		w.end(h.phone, w.screen(h))
	}
}

// honour has the stewards let each account pay what its payees are waiting for, and reports whether any of that is new.
func (w *world) honour() (some bool) {
	for _, a := range w.accounts {
		for i, view := range w.committee.Account(protocol.AccountID(a.number)).Devices {
			d, owed := a.devices[i], [2]int64{int64(view.Tip), int64(view.Owed)}
			if view.Owed == 0 || d.lastHonoured == owed {
				continue
			}
			code := w.committee.Try(protocol.Action{Kind: protocol.Honour, Account: protocol.AccountID(a.number), Device: view.Device, Amount: view.Owed, First: view.Tip + 1}).Code
			w.pass(time.Second)
			w.say("the stewards honour %d for device %d %s", view.Owed, view.Device, code)
			// A copy that gives its grant back leaves all of it honoured, and a smaller order is then refused. The spends must be paid all the same.
			w.demand(code == protocol.OK || code == protocol.NotOwed && d.copies > 0, "no_crash", "the order to honour was refused")
			w.note("a spend that is honoured", view.Lost)
			d.lastHonoured, some = owed, true
		}
	}
	w.check()
	return some
}
