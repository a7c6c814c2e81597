package market

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/clienttest"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// closeAfterGivingBack has a copy pay a till, and its original give the grant back. Some orders follow, and the market closes.
func closeAfterGivingBack(t *testing.T, copied bool, orders ...protocol.ActionKind) (m *Market, paid bool) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(fixture.Founded.Std()))
		ctx, c := t.Context(), ledgertest.Found(ledgertest.Options{Now: time.Now})
		c.Amend(func(b *protocol.Bylaws) { b.Threshold = 1 })
		m = fixture.Must(Open(ctx, Options{Seed: 1, Accounts: 2, Roster: c.Roster(), Transport: clienttest.Nodes{Committee: c}, Steward: c.Stewards[0]}))
		for _, each := range m.tills {
			each.fate = stays
			fixture.Must(each.client.Surrender(ctx, each.device))
		}
		b, till := m.members[0], m.members[1].traders[0]
		payer := b.traders[1]
		payer.fate = cheats
		payer.copied.Store(copied)
		fixture.Must(payer.client.Sync(ctx, payer.device, 34))
		twin := fixture.Must(device.Open(payer.storage.Clone(), payer.config()))
		_, good := payer.payAndShow(twin, till, device.Bill{To: till.member.account, Amount: 34})
		require.True(t, good)
		fixture.Must(payer.client.Surrender(ctx, payer.device))
		for _, kind := range orders {
			action := protocol.Action{Kind: kind}
			if kind == protocol.ReportLost || kind == protocol.CapDevice {
				action.Device = payer.id
				payer.reported.Store(kind == protocol.ReportLost)
			}
			key := b.recovery
			if kind == protocol.Suspend || kind == protocol.CloseAccount || kind == protocol.SetLimit {
				key = m.Steward
			}
			b.order(ctx, action, key)
		}
		m.close(ctx)
		require.Empty(t, m.List())
		require.Len(t, m.receipts, 1)
		for _, r := range m.receipts {
			paid = r.progress == device.Confirmed
		}
		require.Equal(t, paid, c.Account(till.member.account).Balance == 34)
	})
	return m, paid
}

func TestTheMarketLetsAWaitingSpendThroughWithNoMoreOrdersThanItNeeds(t *testing.T) {
	for name, c := range map[string]struct {
		orders          []protocol.ActionKind
		honours, limits int
	}{
		"no order":  {},
		"paused":    {[]protocol.ActionKind{protocol.Pause}, 1, 0},
		"suspended": {[]protocol.ActionKind{protocol.Suspend}, 1, 0},
		"lost":      {[]protocol.ActionKind{protocol.ReportLost}, 1, 0},
		"capped":    {[]protocol.ActionKind{protocol.CapDevice}, 1, 0},
		"no credit": {[]protocol.ActionKind{protocol.SetLimit}, 0, 2},
		"closed":    {[]protocol.ActionKind{protocol.CloseAccount}, 1, 1},
	} {
		t.Run(name, func(t *testing.T) {
			m, paid := closeAfterGivingBack(t, true, c.orders...)
			require.True(t, paid, "the till still waits")
			require.Equal(t, []int{c.honours, c.limits}, []int{m.counts["orders_honour"], m.counts["orders_set_limit"]})
		})
	}
}

func TestTheMarketDoesNotHelpAWaitingSpendOfADeviceThatItNeverCopied(t *testing.T) {
	_, paid := closeAfterGivingBack(t, false, protocol.Pause)
	require.False(t, paid)
}

// A busy market may never come to a claim, so here one is sure to be ordered twice, with the funds for both.
func TestAClaimThatTheMarketOrdersTwiceIsMetOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(fixture.Founded.Std()))
		ctx, c := t.Context(), ledgertest.Found(ledgertest.Options{Now: time.Now})
		c.Amend(func(b *protocol.Bylaws) { b.Threshold = 1 })
		m := fixture.Must(Open(ctx, Options{Seed: 1, Accounts: 2, Roster: c.Roster(), Transport: clienttest.Nodes{Committee: c}, Steward: c.Stewards[0]}))
		for _, each := range m.tills {
			each.fate = stays
			fixture.Must(each.client.Surrender(ctx, each.device))
		}
		m.decide(ctx, protocol.Action{Kind: protocol.ChargeDues, Amount: 50})
		m.endDues(ctx)
		payer, till := m.members[0].traders[1], m.members[1].traders[0]
		payer.fate = cheats
		payer.copied.Store(true)
		fixture.Must(payer.client.Sync(ctx, payer.device, 34))
		twin := fixture.Must(device.Open(payer.storage.Clone(), payer.config()))
		payer.payAndShow(twin, till, device.Bill{To: till.member.account, Amount: 20})
		fixture.Must(payer.device.Spend(device.Bill{To: payer.member.account, Amount: 1}))
		fixture.Must(payer.client.Sync(ctx, payer.device, 0))
		require.Len(t, fixture.Must(till.client.Exchange(ctx, till.device, client.Plan{Why: client.Urgent, ReceiptsOnly: true})).Refused, 1)

		m.makeGood(ctx, m.random(0, 255))
		payee := till.member.account
		view := fixture.Must(m.client(nil).Reader(m.Steward).Read(ctx, protocol.Query{Kind: protocol.QueryStatement, Account: payee, Height: c.Height()}))
		m.judgeClaims(history{lines: map[protocol.AccountID][]protocol.Line{payee: view.Statement.Entries}})
		require.Empty(t, m.List())
		require.Equal(t, []int{1, 1}, []int{m.counts["orders_make_good"], m.counts["orders_repeated"]})
	})
}
