package market

import (
	"context"
	"fmt"
	"time"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/lab/check"
	"ferrowmere.coop/tallyline/protocol"
)

// expirySlack is how wrong a payee's idea of the ledger's time may be.
const expirySlack = time.Second

// pay makes a spend with Device.Pay or Device.Spend, and records it if it is saved.
func (t *trader) pay(with func(device.Bill) (device.Paid, error), bill device.Bill) (spend, string, bool) {
	paid, err := with(bill)
	if code := protocol.CodeOf(err); code == protocol.OverGrant || code == device.GrantExpired || code == protocol.Lost && t.reported.Load() {
		t.count("spends_refused")
	} else {
		t.insist(err)
	}
	s := spend{protocol.SpendID{Device: t.id, Seq: paid.Seq}, t.member.account, bill.To, bill.Amount, bill.Ref, bill.Refund}
	if err == nil {
		t.note("spends_saved", func() { t.saved[s] = t })
	}
	return s, paid.Receipt, err == nil
}

// spendMany is the background load. It sometimes outruns what a receipt can
// carry, and now and then pays an account that is not open at first.
func (t *trader) spendMany() {
	for range t.dice.IntN(1 + t.dice.IntN(2*protocol.MaxTailEntries)) {
		bill := device.Bill{To: protocol.AccountID(1 + t.dice.IntN(t.Accounts+1)), Amount: protocol.Amount(1 + t.dice.IntN(3))}
		if _, _, saved := t.pay(t.device.Spend, bill); !saved {
			return
		}
	}
}

// buy pays a stranger from d, half the time against an invoice.
func (t *trader) buy(d *device.Device) {
	till := t.stranger()
	bill := device.Bill{To: till.member.account, Amount: protocol.Amount(1 + t.dice.IntN(400)), Ref: fmt.Sprint("goods ", t.dice.Uint32())}
	invoiced := t.dice.IntN(2) == 0
	if invoiced {
		till.hand.Lock()
		invoice, err := till.device.Invoice(bill.Amount)
		till.hand.Unlock()
		if till.insist(err); err != nil { // a till that knows it is a copy asks for nothing
			return
		}
		bill, err = device.ParseInvoice(t.Roster.Ledger, invoice)
		t.insist(err)
	}
	text, accepted := t.payAndShow(d, till, bill)
	if !accepted {
		return
	}
	_, err := till.receive(text)
	t.expect(ReceiptsJudged, device.AlreadyReceived, err, "a receipt was shown twice")
	if other := t.stranger(); other.member != till.member {
		_, err := other.receive(text)
		t.expect(ReceiptsJudged, device.WrongPayee, err, "device %d was shown another's receipt", other.id)
	}
	if first := t.tills[till.member.index*devicesEach]; invoiced && first != till {
		if got, err := first.receive(text); got.Progress != device.Pending && !t.foundOut(err) {
			t.Broke(ReceiptsJudged, "device %d was shown another till's receipt, and said %v (%v)", first.id, got.Progress, err)
		}
	}
}

func (t *trader) payAndShow(d *device.Device, till *trader, bill device.Bill) (text string, accepted bool) {
	s, text, saved := t.pay(d.Pay, bill)
	return text, saved && t.show(till, s, text, bill.Committees)
}

// show has a till judge a receipt, and reports whether it called it good.
func (t *trader) show(till *trader, s spend, text string, committees uint32) bool {
	parsed, err := device.ParseReceipt(text)
	if t.insist(err); err != nil {
		return false
	}
	// It is noted first, since the till may settle it at once.
	r := &receipt{payer: t, till: till, payment: &parsed.Payment}
	t.note("receipts_shown", func() { t.receipts[s] = r })
	till.hand.Lock()
	got, err := till.device.Receive(text)
	misdated := till.ahead.Load() > 0
	till.hand.Unlock()
	switch code := protocol.CodeOf(err); {
	case err != nil:
		t.note("receipts_"+string(code), func() { delete(t.receipts, s) })
		if !t.foundOut(err) {
			t.Broke(check.NeverPaysTwice, "device %d refused the good receipt of %v: %v", till.id, s.SpendID, err)
		}
	case got.Name != t.member.name() && (got.Name != "" || !got.Unproven()):
		t.Broke(ReceiptsJudged, "device %d took the payer of %v for %q", till.id, s.SpendID, got.Name)
	case got.Progress == device.Saved:
		t.note("receipts_called_good", func() { r.good = true })
		return true
	case got.Why == device.ReceiptExpired && (misdated || time.Until(parsed.Grant.Result.Standing.Expires.Std()) < expirySlack),
		got.Why == protocol.UnknownCommittee && committees == 0 && parsed.Grant.Outcome.Epoch > 0,
		got.Why == device.RestoredCopy && till.copied.Load(),
		got.Why == device.PayerLost && t.reported.Load(),
		got.Why == device.NewAccount && int(s.to) > t.Accounts:
		t.count("receipts_doubted_" + string(got.Why))
	default:
		t.Broke(ReceiptsJudged, "device %d doubted the good receipt of %v: %v", till.id, s.SpendID, got.Doubt())
	}
	return false
}

// foundOut reports whether t is a cheat, and a till has refused one of its receipts for that.
func (t *trader) foundOut(refusal error) bool {
	if protocol.CodeOf(refusal) == device.PayerBarred {
		t.turnedDown.Store(true)
		return t.fate == cheats && t.copied.Load()
	}
	return t.fate == cheats && protocol.CodeOf(refusal) == protocol.Forked
}

func (t *trader) receive(text string) (device.Received, error) {
	t.hand.Lock()
	defer t.hand.Unlock()
	return t.device.Receive(text)
}

func (t *trader) refund() {
	received, err := t.device.Receipts()
	if t.insist(err); len(received) > 0 {
		r := received[t.dice.IntN(len(received))]
		if _, accepted := t.payAndShow(t.device, t.tills[int(r.From-1)*devicesEach], device.Refunding(r)); accepted {
			t.count("refunds")
		}
	}
}

// payTwice shows the same credit to two sets of stalls.
func (t *trader) payTwice() {
	t.copied.Store(true)
	t.hand.Lock()
	twin, err := device.Open(t.storage.Clone(), t.config())
	t.hand.Unlock()
	if t.insist(err); err == nil {
		for range 3 {
			t.buy(twin)
			t.buy(t.device)
		}
	}
}

// settle follows up the device's receipts, and records what it now believes of each.
func (t *trader) settle(ctx context.Context, now bool) error {
	plan := client.Plan{ReceiptsOnly: true}
	if now {
		plan.Why = client.Urgent
	}
	settled, err := t.client.Exchange(ctx, t.device, plan)
	kept, keptErr := t.device.Receipts()
	t.insist(keptErr)
	t.note("settlings", func() {
		t.counts["hand_ins"] += settled.HandedIn
		for _, list := range [][]device.Received{kept, settled.Paid, settled.Refused} {
			for _, got := range list {
				t.believes(got)
			}
		}
	})
	return err
}

// believes notes the device's word on a receipt. The record is locked.
func (t *trader) believes(got device.Received) {
	if got.Progress == device.Pending {
		got.Progress = device.Saved
	}
	var belief *device.Progress
	if r := t.receipts[spendOf(got)]; r != nil && r.till == t {
		belief = &r.progress
	} else if r != nil && r.till.member == t.member {
		belief = &r.elsewhere
	}
	if belief == nil || *belief != device.Saved && *belief != got.Progress {
		t.Broke(check.ReceiptsSettle, "device %d now has %+v as %v", t.id, spendOf(got), got.Progress)
		return
	}
	*belief = got.Progress
}
