package market

import (
	"context"
	"errors"
	"time"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/lab/check"
	"ferrowmere.coop/tallyline/protocol"
)

// wildestClock is how far wrong a clock may be, either way. A flat battery sets one back by as much.
const wildestClock = 50 * 365 * 24 * time.Hour

// noSignal is a transport that reaches nobody.
type noSignal struct{ client.Transport }

func (noSignal) Submit(context.Context, protocol.Node, []byte, uint32) (client.Reply, error) {
	return client.Reply{}, errors.New("there is no signal")
}

// suffer puts a device with no signal through a failed sync, and perhaps a wrong
// clock and a crash. Then its clock is put right, and it must have lost nothing.
func (t *trader) suffer(ctx context.Context) {
	before, err := t.device.Status()
	t.insist(err)
	if t.luck.IntN(2) == 0 {
		t.setClock(time.Duration((2*t.luck.Float64() - 1) * float64(wildestClock)))
		t.count("clocks_set_wrong")
	}
	brief, cancel := context.WithTimeout(ctx, time.Duration(t.luck.IntN(300))*time.Millisecond)
	defer cancel()
	_, _ = client.New(t.Roster, noSignal{t.Transport}, client.Options{}).Sync(brief, t.device, 0)
	t.count("syncs_with_no_signal")
	if throttle.Sleep(brief, time.Second); t.luck.IntN(2) == 0 {
		t.crash()
	}
	t.setClock(0)
	after, err := t.device.Status()
	if t.insist(err); after.Remaining < before.Remaining && time.Until(before.Expires) > expirySlack {
		t.Broke(check.CreditKept, "with no signal, what device %d can pay fell from %d to %d", t.id, before.Remaining, after.Remaining)
	}
}

func (t *trader) setClock(ahead time.Duration) {
	t.hand.Lock()
	defer t.hand.Unlock()
	t.ahead.Store(int64(ahead))
}

// An earlyReceipt is for an account that was not open when it was paid.
type earlyReceipt struct {
	spend
	payer *trader
	text  string
}

// payEarly pays the account that is to be opened next.
func (t *trader) payEarly() {
	bill := device.Bill{To: protocol.AccountID(t.unopened.Load()), Amount: protocol.Amount(1 + t.luck.IntN(50))}
	if s, text, saved := t.pay(t.device.Pay, bill); saved {
		t.note("receipts_for_unopened_accounts", func() { t.early[s.to] = append(t.early[s.to], earlyReceipt{s, t, text}) })
	}
}

// admit opens accounts until end, and shows each the receipts that were waiting for it.
// Some of those spends reach the committee before the opening, and some after.
func (m *Market) admit(ctx context.Context, end time.Time) (newcomers []*member) {
	for dice := m.random(m.Accounts, 0); rest(ctx, dice, 4*time.Second, end); {
		newcomer := m.newMember(m.Accounts + len(newcomers))
		opened, err := newcomer.client.Order(ctx, protocol.Action{Kind: protocol.OpenAccounts, Openings: []protocol.Opening{newcomer.opening()}}, m.Steward)
		if err == nil {
			err = newcomer.enrolled(opened.Account, opened.Device)
		}
		if m.expect(NoFalseRefusal, protocol.OK, err, "opening an account"); err != nil {
			break
		}
		m.unopened.Store(uint32(opened.Account) + 1)
		newcomers = append(newcomers, newcomer)

		var waiting []earlyReceipt
		m.note("accounts_opened_late", func() { waiting = m.early[opened.Account] })
		till := newcomer.traders[0]
		for _, r := range waiting {
			r.payer.show(till, r.spend, r.text, 0)
		}
		till.insist(till.settle(ctx, true))
	}
	return newcomers
}

// notePayments records which of its payments to newer accounts the device shows as confirmed.
func (t *trader) notePayments() {
	made, err := t.device.Payments()
	t.insist(err)
	for _, p := range made {
		if int(p.To) > t.Accounts && p.Progress == device.Confirmed {
			s := spend{protocol.SpendID{Device: t.id, Seq: p.Seq}, t.member.account, p.To, p.Amount, p.Ref, p.Refund}
			t.note("payments_to_newcomers_read", func() { t.shownPaid[s] = true })
		}
	}
}
