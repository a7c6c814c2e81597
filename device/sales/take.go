package sales

import (
	"cmp"
	"slices"
	"time"

	"ferrowmere.coop/tallyline/device/ordered"
	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/protocol"
)

// ShowWithin is how long a payer may take to show a receipt. If the payer has signal, the payment may be confirmed first.
const ShowWithin = protocol.Period(10 * time.Minute / time.Millisecond)

// A Counter says how a receipt is being taken.
type Counter struct {
	// Ref and Amount are those of the request that the seller is showing, if any.
	Ref    string
	Amount protocol.Amount
	// Untold gives the same receipt its verdict again, and not a refusal, until Told is called.
	Untold bool
	// AlwaysSum says that the seller sees that request's sum even if the receipt is no part of it.
	AlwaysSum bool
}

// Checked is a receipt whose signatures the device has looked at.
type Checked struct {
	*protocol.Receipt
	Found  Findings
	Barred bool            // its device is
	Most   protocol.Amount // what the till's terms take unconfirmed for one bill, or 0
}

// Taken is a receipt that the device has kept. It is kept even if it is not what was asked for, since the payer has paid.
type Taken struct {
	Received
	ID     string
	Ticket Ticket
	// Old says that the seller has counted this payment already, or has refunded it.
	Old bool
	// Unasked says that it answers another request, or a standing request with another amount.
	Unasked bool
	// Price is that other amount, if the receipt answers a standing request.
	Price protocol.Amount
	// Own says that it is from the payee's own account, and so brings in nothing.
	Own bool
	// Bill must be shown if it is not nil: the receipts of its other parts now buy no goods again.
	Bill *Collected

	surplus bool
}

// Surplus reports whether the receipt's bill was paid without it.
func (k Taken) Surplus() bool { return k.surplus }

// A Ticket names a kept receipt.
type Ticket struct {
	protocol.SpendID
	Signer protocol.ShortHash `json:"signer"`
}

var errOldNumber = protocol.Errorf(AlreadyReceived, "this is not a new payment, so do not accept it: its number was used long ago, and only the statement shows whether it was paid")

func signerOf(p *protocol.Payment) protocol.ShortHash { return protocol.HashOf(p.Key[:]).ShortHash() }

// shown finds a kept receipt. It goes by the signer too, because anyone can
// forge a pending receipt, which must not take the place of the real one with its number.
func (t *Table) shown(id protocol.SpendID, signer protocol.ShortHash) *Sale {
	for s := range t.under(spendKey(byNumber, id)...) {
		if s.Has(Shown) && s.Receipt.Signer == signer {
			return s
		}
	}
	return nil
}

// Take keeps a receipt, and at a counter adds up its bill. The payer has been charged by now, so it refuses only what
// no honest payer shows as a new payment. The transaction must be committed even then: a refusal may be evidence.
func (t *Table) Take(c Checked, at *Counter) (Taken, error) {
	p := &c.Payment
	if p.Entry.To != t.Account {
		return Taken{}, protocol.Errorf(WrongPayee, "this receipt pays account %s, not yours; do not accept it", p.Entry.To)
	}
	others := slices.Collect(t.under(spendKey(byNumber, p.ID())...))
	untold := at != nil && at.Untold
	s, h, old := t.examine(c, others, untold)
	seen := t.shown(s.SpendID, s.Receipt.Signer)
	if seen != nil && seen.Receipt.Found&LaterVersion != 0 && s.Receipt.Found&(unproven|Short) == 0 && !c.Barred {
		t.recheck(seen, s, h)
	} else if seen != nil && hasStretches(h.packed) {
		t.complete(seen, s, h, c.Barred)
	}
	needsPayer := s.Receipt.Found&Short != 0 && (seen == nil || seen.Receipt.Stretched == 0)
	again := untold && seen != nil && seen.Has(Untold) && seen.Entry == s.Entry && t.judge(seen).Receipt.Progress != Refused && t.paidBack(t.refundsToPayer(s)) < s.Amount
	if err := t.refusal(s, seen, others, needsPayer); err != nil && !again {
		if protocol.CodeOf(err) == protocol.Forked || err == errOldNumber {
			t.keepRival(s, h)
		}
		return Taken{}, err
	} else if c.Barred {
		return Taken{}, protocol.Errorf(PayerBarred, "the committee has barred the paying device, whose receipts may never be paid; do not accept it")
	}
	if again {
		s, old = seen, old && seen.Receipt.Found&OldPayment != 0
	} else {
		again = !old && slices.ContainsFunc(others, func(o *Sale) bool { return o.Entry == s.Entry && o.countedUntold() })
		t.keep(s, h, others, untold)
	}
	k := Taken{Received: t.received(s), ID: s.ID(), Ticket: Ticket{s.SpendID, s.Receipt.Signer}, Old: old, Own: s.From == s.To}
	if k.Again, k.NeedsPayer = again, needsPayer; k.Why != protocol.OK {
		k.Progress = Pending
	} else if t.judge(s).Progress == Confirmed { // the statement came before the receipt
		k.Progress = Confirmed
	}
	k.OtherTill = s.Receipt.Found&(OtherTill|OldPayment) == OtherTill && !NamesTill(s.Ref)
	if at != nil {
		t.compare(&k, *at)
		t.Showing(k, untold)
	}
	return k, nil
}

// examine makes the row of a receipt, with all that the table has against it. others are the rows with its number.
func (t *Table) examine(c Checked, others []*Sale, untold bool) (s *Sale, h handIn, old bool) {
	receipt, grant := c.Receipt, c.Grant.Result.Standing
	s = &Sale{Kind: protocol.MovedBySpend, SpendID: c.Payment.ID(), From: grant.Account, Entry: c.Payment.Entry, Marks: Shown}
	s.Receipt = Receipt{Signer: signerOf(&c.Payment), Found: c.Found, Tip: grant.Tip, Allowance: grant.Allowance}
	find := s.Receipt.Found.Add
	old = t.countedOfOld(s) || len(t.refundsToPayer(s)) > 0
	for _, o := range others {
		if o.Entry == s.Entry {
			age := protocol.Period(t.Now) - protocol.Period(s.Time*1000)
			if t.justAsked(s.Ref) || t.justGranted(s, c.Grant.Outcome.Time) { // either shows its age better than its payer's clock does
				age = 0
			}
			find(OldPayment, t.judge(o).Listed && max(age, -age, protocol.Period(t.Now-o.Line.At)) > ShowWithin)
			old = old || o.Has(Counted) && !(untold && o.countedUntold())
		}
	}
	find(OldPayment, old || t.mayBeOldAndHidden(s))
	find(TillCopied, t.mayHaveForgotten(s, c.Grant.Outcome.Time))
	find(BeyondTerms, c.Most > 0 && t.unconfirmedWith(s) > c.Most)
	find(Exposed, t.exposed(s))
	if len(receipt.Stretches) > 0 {
		if receipt = receipt.Within(t.roomFor(s)); !receipt.Whole() {
			s.Answer.Waits = TooLong
		}
	}
	find(Short, !receipt.Whole()) // even if its tail reaches a good receipt, which may be of another log

	if s.Receipt.Found&unproven == 0 {
		if s.Receipt.Name = c.Grant.Result.Name(); c.Payment.Epoch == t.Roster.Epoch() { // retired keys could name anyone anything
			s.Name, s.NamedIn = s.Receipt.Name, c.Payment.Epoch
		}
	}
	if h.packed = packHandIns(t.Roster.Ledger, receipt); c.Found&(LaterCommittee|LaterVersion) != 0 {
		short := *receipt
		short.Stretches = nil
		h.unchecked = short.Encode()
	}
	return s, h, old
}

func (t *Table) refundsToPayer(s *Sale) []*Sale {
	return t.refundsOf(s.SpendID, func(r *Sale) bool { return r.To == s.From })
}

// justGranted reports whether a payment was made under a grant from within ShowWithin. Its receipt may have a later grant, but no earlier one.
func (t *Table) justGranted(s *Sale, shown protocol.Time) bool {
	return s.GrantedAt <= shown && t.Now <= s.GrantedAt.Add(ShowWithin)
}

// justAsked reports whether this device made a single request within ShowWithin. The reference's own date is rough, but the row of a forgotten request can be made again.
func (t *Table) justAsked(ref string) bool {
	return TillOf(ref) == t.Device && t.Now <= t.bill(t.Account, FirstRef(ref)).made.Add(ShowWithin) && t.Now <= protocol.Time((BilledSince(ref)+refDateUnit)*1000).Add(ShowWithin)
}

// mayHaveForgotten reports whether a payment, under a grant from some time, could have been among rows that the table has lost.
func (t *Table) mayHaveForgotten(s *Sale, granted protocol.Time) bool {
	if t.lostAt == never || granted > t.lostAt {
		return false
	}
	newer := TillOf(s.Ref) == t.Device && BilledSince(s.Ref) > t.lostBilled
	return !newer && t.bill(s.To, FirstRef(s.Ref)).after != t.lostVersion
}

// unconfirmedWith adds to a payment the unconfirmed parts of the same bill.
func (t *Table) unconfirmedWith(s *Sale) protocol.Amount {
	sum := s.Amount
	if NamesTill(s.Ref) {
		for _, part := range t.partsOf(s.To, FirstRef(s.Ref)) {
			if !part.progress.Settled() && !part.same(s) {
				sum += part.Amount
			}
		}
	}
	return sum
}

// exposed reports whether the till cannot trust a payer with one more receipt. Each is within a true grant, but a cheat can free that
// credit and win it again any number of times, and with no signal a till cannot tell whether the receipts that it holds were confirmed.
func (t *Table) exposed(s *Sale) bool {
	all, largest := s.Amount, s.Receipt.Allowance
	sameTip, largestAtTip := all, largest
	for _, value := range t.store.Ascend(ordered.Prefix(keyOf(byPayer, uint64(s.From)))) {
		var k trust
		if len(value) == 0 {
			continue
		}
		k.walk(codec.Reader(value))
		all, largest = all+k.amount, max(largest, k.allowance)
		if k.device == s.Device && k.tip == s.Receipt.Tip { // no honest device passes this bound
			sameTip, largestAtTip = sameTip+k.amount, max(largestAtTip, k.allowance)
		}
	}
	return sameTip > largestAtTip || all > protocol.MaxDevices*largest
}

// recheck puts a receipt in the place of the same one, which an older build kept without being able to check it.
func (t *Table) recheck(seen, checked *Sale, h handIn) {
	if !t.judge(seen).Open || !seen.same(checked) {
		return
	}
	t.Version++
	t.change(seen, func() {
		r := checked.Receipt
		r.Found, r.Completed = r.Found|seen.Receipt.Found&repeat, seen.Receipt.Completed+1
		seen.Receipt, seen.Answer.Waits, seen.Marks = r, checked.Answer.Waits, seen.Marks&^Bare
		t.keepHandIn(seen, h)
	})
	t.keepName(checked.From, checked.Name, false)
}

// complete gives a receipt that was kept without its stretches those of the same receipt, shown again whole, or the next of them.
func (t *Table) complete(seen, whole *Sale, h handIn, barred bool) {
	v := t.judge(seen)
	short := v.Receipt.Progress == Pending && seen.Receipt.Stretched == 0
	if !v.Open || !seen.same(whole) || !short && seen.Answer.Waits != NeedsPayer && seen.Answer.Waits != NeedsRest {
		return
	}
	t.Version++
	t.change(seen, func() {
		r := &seen.Receipt
		if r.Name != whole.Receipt.Name { // the hand-in that replaces its own may have another grant, which does not prove that name
			r.Name = ""
		}
		if v.Receipt.Why == NeedsPayer && !barred {
			r.Found, r.Tip, r.Allowance = whole.Receipt.Found, whole.Receipt.Tip, whole.Receipt.Allowance
		} else {
			h.unchecked = t.handIn(seen.Key).unchecked
		}
		r.Completed, seen.Answer.Waits, seen.Marks = r.Completed+1, whole.Answer.Waits, seen.Marks&^Bare
		t.keepHandIn(seen, h)
	})
}

// refusal says why a receipt is no new payment, if it is not.
func (t *Table) refusal(s, seen *Sale, others []*Sale, needsPayer bool) error {
	taken := func(o *Sale) bool { return o.Entry != s.Entry && t.judge(o).Listed }
	switch {
	case seen != nil && seen.Entry != s.Entry, seen == nil && slices.ContainsFunc(others, taken):
		return protocol.Errorf(protocol.Forked, "the payer's device has given this number to another payment; do not accept it")
	case seen == nil && s.Seq <= t.forgotten(s.Device):
		return errOldNumber
	case seen == nil:
		return nil
	}
	before := t.received(seen)
	if before.Why != ConfirmedBeforeLoss {
		before.NeedsPayer = needsPayer
	}
	if why := cmp.Or(before.Doubt(), before.Delay()); why != nil {
		return protocol.Errorf(AlreadyReceived, "this is not a new payment: it was shown before, and %v", why)
	}
	return cmp.Or(before.Problem(), protocol.Errorf(AlreadyReceived, "this receipt was received before; it is not a new payment, and need not be paid again"))
}

// keep stores a new receipt.
func (t *Table) keep(s *Sale, h handIn, others []*Sale, untold bool) {
	if t.Version++; untold {
		s.Marks |= Untold
	}
	if s.Date = t.dateBy(s, t.Now); s.Receipt.Found&(OldPayment|OtherTill) == 0 {
		t.date(s)
	}
	t.addReceipt(s, h, others)
	t.keepName(s.From, s.Name, false)
}

// date gives a sale the till's date, so that a day's takings are that day's. Its payer's stands if it says the same.
func (t *Table) date(s *Sale) {
	s.Date, s.Marks = s.Time, s.Marks|Dated
	if off, now := protocol.Period(int64(t.Wall)-s.Time*1000), dateOf(t.Wall-999); max(off, -off) > ShowWithin || s.Time/quarter != now/quarter {
		s.Date = now
	}
}

// dateBy returns the payer's date of a sale that had been made by some time, unless that cannot be true.
// An honest payment is seldom confirmed later than two lifetimes of a grant, and never before it is made.
func (t *Table) dateBy(s *Sale, by protocol.Time) int64 {
	late := protocol.Period(int64(by) - s.Time*1000)
	if s.To == t.Account && (late < -ShowWithin || late > 2*t.Roster.Committee().GrantLifetime) {
		return dateOf(by - 999)
	}
	return min(s.Time, lastDate)
}

// join sees to it that a payment counts once. s, which is not stored yet, takes over the line of any row for the same
// payment. If that row has a receipt under another key, both stay, and the one with the worse receipt becomes a Twin.
func (t *Table) join(s *Sale, others []*Sale) {
	for _, o := range others {
		if o.Number == s.Number || !o.same(s) || o.Has(Twin) {
			continue
		} else if o.Has(Shown) && (t.judge(o).Receipt.Progress.good() || !t.judge(s).Receipt.Progress.good()) {
			s.Marks |= Twin
			return
		}
		const moved = Listed | Returned | Counted | Follows
		s.Marks, s.Line = s.Marks&^Twin|o.Marks&moved, o.Line
		if s.Name == "" {
			s.Name, s.NamedIn = o.Name, o.NamedIn
		}
		if o.Has(Dated) || !s.Has(Dated) {
			s.Date, s.Marks = o.Date, s.Marks|o.Marks&Dated
		}
		if o.Has(Shown) {
			t.change(o, func() { o.Marks, o.Line = o.Marks&^moved|Twin, Line{} })
		} else {
			t.remove(o)
		}
	}
}

// compare holds a receipt against the request that was shown, or else against the one of this till's that it names.
func (t *Table) compare(k *Taken, at Counter) {
	asked, answered := FirstRef(at.Ref), FirstRef(k.Ref)
	if k.Own || k.Refund != (protocol.SpendID{}) { // it answers no request
		answered = ""
	}
	if _, printer := SplitTill(answered); asked == "" && at.Amount == 0 && printer == t.Device {
		at.Amount = t.bill(t.Account, k.Spelt().Ref).priceFor(k.Amount)
	}
	if k.Unasked = asked != "" && asked != answered; asked == "" && at.Amount != 0 && at.Amount != k.Amount {
		k.Unasked, k.Price = true, at.Amount
	}
	if asked != "" || at.Amount == 0 && TillOf(answered) == t.Device {
		if sum := t.Collect(cmp.Or(asked, answered), at.Amount); sum.inParts() && !k.Unasked || at.AlwaysSum && asked != "" {
			k.Bill, k.surplus = &sum, sum.inParts() && !k.Unasked && t.paidWithout(k.ID, sum)
		}
	}
}

// Showing notes that the seller is being shown a receipt's Bill, if it has one. Take does that itself.
// With untold, the other parts of its own bill wait for Told, as it does.
func (t *Table) Showing(k Taken, untold bool) {
	if k.Bill != nil {
		t.Count(k.Bill.Ref, untold && !k.Unasked, func(s *Sale) bool { return !s.Has(Shown) })
	}
}

// Retake judges a kept receipt again, as things now stand. It changes nothing, so a caller that shows the result must call Showing.
func (t *Table) Retake(ticket Ticket, at Counter) (k Taken, found bool) {
	s := t.shown(ticket.SpendID, ticket.Signer)
	if s == nil {
		return k, false
	}
	k = Taken{Received: t.received(s), ID: s.ID(), Ticket: ticket, Own: s.From == s.To}
	t.compare(&k, at)
	// Being paid does not show that a receipt which could not be checked is new, unless it answers the request that was just made.
	if k.Why == protocol.OK && s.Receipt.Found&^unpaid != 0 && (at.Ref == "" || k.Unasked) {
		k.Why = WrongTill
	}
	return k, true
}

// Told notes that the seller has had a receipt's verdict, so that the receipt is a replay from now on.
func (t *Table) Told(ticket Ticket) {
	if s := t.shown(ticket.SpendID, ticket.Signer); s != nil {
		t.change(s, func() { s.Marks &^= Untold })
		if NamesTill(s.Ref) && t.glance(t.Account, FirstRef(s.Ref)).parts > 1 {
			t.ToldCounted(s.Ref)
		}
	}
}

// KeepUnseen keeps payments as Take would, but with no receipts to check or store. It is for simulations, which cannot afford a hundred million.
func (t *Table) KeepUnseen(payments []Received) {
	for i := range payments {
		r := &payments[i]
		t.add(&Sale{Key: Key{Date: dateOf(t.Wall)}, Kind: protocol.MovedBySpend, SpendID: r.SpendID, From: r.From, Entry: r.Entry, Marks: Shown | Unseen})
	}
}
