package wallet

import (
	"encoding/csv"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/member"
	"ferrowmere.coop/tallyline/protocol"
)

func (p *phone) wantExportToAddUp(balance protocol.Amount) {
	p.t.Helper()
	var sum protocol.Amount
	for _, row := range fixture.Must(csv.NewReader(strings.NewReader(exportOf(p.Wallet))).ReadAll())[1:] {
		sum += fixture.Must(protocol.ParseSignedAmount(row[10]))
	}
	require.Equal(p.t, []protocol.Amount{balance, balance}, []protocol.Amount{p.view().Balance, sum})
}

func TestAnExportAddsUpToTheBalanceInTheScreensWords(t *testing.T) {
	n := newTown(t)
	stall, ada := n.member(), n.member()
	sale := stall.take(ada.pay(stall.ask("40"), 0), nil)
	ada.sync()
	fixture.Must(stall.Pay(t.Context(), Draft{Account: ada.Wallet.account() + 50, Amount: 15_00}))
	require.Equal(t, device.Refused, stall.sync().Payments[0].Status, "it has bounced")
	stall.take(ada.pay(stall.ask("7"), 0), nil)
	stall.refund(sale.ID, "3")
	stall.wantExportToAddUp(37_00)
	require.Equal(t, 2, strings.Count(exportOf(stall.Wallet), ",Pago recibido,"))
	ada.sync()
	stall.sync()
	stall.wantExportToAddUp(44_00)
}

func TestASearchFindsAnAmountAsTheScreensWriteIt(t *testing.T) {
	m := newMarket(t)
	for _, amount := range []protocol.Amount{1250_00, 12_50, 7_25} {
		fixture.Must(m.customer.Spend(device.Bill{To: m.stall.account(), Amount: amount}))
	}
	m.sell(0)
	m.sync()
	fixture.Must(m.stall.Pay(t.Context(), Draft{Account: m.customer.Identity().Account, Amount: 7_25}))
	for text, want := range map[string][]protocol.Amount{
		"1,250.00": {1250_00}, "1.250,00": {1250_00}, "+1,250.00": {1250_00}, "1,250": {1250_00}, "-1,250.00": nil,
		"12,50": {12_50}, "7.25": {-7_25, 7_25}, "-7.25": {-7_25}, "−7,25": {-7_25}, "+7.25": {7_25},
	} {
		var got []protocol.Amount
		for _, p := range find(m.stall, member.Search{Text: text}) {
			got = append(got, p.Signed())
		}
		require.Equal(t, want, got, text)
	}
}

func TestASearchFindsAPaymentByItsWholeNumber(t *testing.T) {
	m := newMarket(t)
	m.sell(12)
	m.sync()
	first := fmt.Sprintf("%d:1", m.customer.Identity().Device)
	found := find(m.stall, member.Search{Text: first})
	require.Len(t, found, 1, "and not its tenth payment")
	require.Equal(t, first, found[0].ID)
	require.Equal(t, found, find(m.stall, member.Search{Text: "#" + first}), "as an export writes it")
}

func TestASearchGoesOnBeyondWhatTheDeviceKeepsAndTheRestSaysWhatItLacks(t *testing.T) {
	n, ctx := newTown(t), t.Context()
	stall, ada := n.member(), n.member()
	stall.device = fixture.Must(device.Open(stall.config.home(), device.Config{Roster: n.Founding, Now: n.Now, Window: -1}))
	stall.own = member.Account{Device: stall.device}
	first := n.Now().UnixMilli()
	const weeks, each = 8, 30
	for week := range weeks {
		n.Pass(7 * day)
		ada.carry("100")
		for i := range each {
			fixture.Must(ada.device.Spend(device.Bill{To: stall.Wallet.account(), Amount: 10, Ref: fmt.Sprintf("week%d bun%d", week, i)}))
		}
		ada.sync()
		stall.sync()
	}
	local := fixture.Must(stall.Search(ctx, member.Search{Text: "week0", Limit: 50}))
	require.True(t, len(local.Payments) == 0 && local.Next.Beyond)
	old := find(stall.Wallet, member.Search{Text: "week0"})
	require.Equal(t, []any{each, "Ada"}, []any{len(old), old[0].Name})
	require.Len(t, everyPayment(stall.Wallet), weeks*each)

	stall.use(noSignal)
	fixture.WantCode(t, errOf(stall.Search(ctx, member.Search{Text: "week0", After: local.Next})), protocol.Unavailable)
	require.Contains(t, exportOf(stall.Wallet), ",earlier,")
	stall.wantExportToAddUp(weeks * each * 10)
	require.True(t, fixture.Must(stall.Takings(ctx, Day{first, first + 8*day.Milliseconds()})).Partial)
	require.False(t, fixture.Must(stall.Takings(ctx, Day{n.Now().Add(-day).UnixMilli(), n.Now().UnixMilli()})).Partial)
}

func TestAPayeeWhoWasPaidByNumberIsFoundByName(t *testing.T) {
	for _, rush := range []bool{false, true} {
		n, ctx := newTown(t), t.Context()
		pat := n.member()
		payByNumber := func(name string) {
			opening := protocol.Opening{Name: name, Recovery: fixture.Public(name)}
			account := n.Order(protocol.Action{Kind: protocol.OpenAccounts, Openings: []protocol.Opening{opening}}).Account
			fixture.Must(pat.Pay(ctx, Draft{Account: account, Amount: 1_00}))
		}
		payByNumber("Mill")
		pat.sync() // its history now shows only payments out
		if payByNumber("Osier Ferry"); rush {
			n.rush()
		}
		fixture.Must(pat.Sync(ctx, SyncWish{Read: true}))
		n.Pass(day)
		require.Equal(t, rush, fixture.Must(pat.FetchNames(ctx, None{})))
		require.Len(t, find(pat.Wallet, member.Search{Text: "osier"}), 1)
	}
}

func TestUnsyncedPaymentsAreListedOnceHoweverSmallTheSteps(t *testing.T) {
	n := newTown(t)
	ada, stall := n.member(), n.member()
	for i := range 30 {
		ada.payOften(stall, i%4)
		if ada.take(stall.pay(ada.ask("1"), 0), nil); i == 10 {
			ada.sync()
		}
		n.Pass(time.Duration(i%3) * time.Second)
	}
	for _, s := range []member.Search{{Limit: 1}, {Limit: 4}, {Limit: 3, Oldest: true}} {
		var got []*Payment
		for more := true; more; more = s.After != nil {
			found := fixture.Must(ada.Search(t.Context(), s))
			got, s.After = append(got, found.Payments...), found.Next
		}
		require.Len(t, got, 30+43)
		require.Equal(t, find(ada.Wallet, s), got)
	}
}
