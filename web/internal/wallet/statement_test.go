package wallet

import (
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/clienttest"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/ordered"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/member"
	"ferrowmere.coop/tallyline/protocol"
)

// A browserList is one handle on a list that others may have changed, so it reads the list afresh each time.
type browserList struct{ *device.Memory }

func (l browserList) Lock() ([][]byte, bool, error) {
	packed := l.Bytes()
	records := fixture.Must(codec.Unpack(packed, len(packed)))
	_, _, err := l.Memory.Lock()
	return records, true, err
}

// A market is a stall's wallet and one customer, who pays it 0.01, 0.02 and so on.
type market struct {
	t         *testing.T
	committee *ledgertest.Committee
	stall     *Wallet
	customer  *device.Device
	sales     int
}

func newMarket(t *testing.T) *market {
	c, lists := ledgertest.New(t), map[string]*device.Memory{}
	storage := func(name string) device.Storage {
		if lists[name] == nil {
			lists[name] = new(device.Memory)
		}
		return browserList{lists[name]}
	}
	m := &market{t: t, committee: c, stall: fixture.Must(Open(Config{Roster: c.Founding, Transport: clienttest.Nodes{Committee: c}, Now: c.Now, Storage: storage, Rows: ordered.Memory()}))}
	account, id := c.Open(100_00, m.stall.device.Identity().Key)
	require.NoError(t, m.stall.device.Enrolled(account, id, c.Account(account).Origin))
	key := ledgertest.NewKey()
	account, id = c.Open(1e12, key)
	m.customer = fixture.Must(device.Create(new(device.Memory), device.Config{Roster: c.Founding, Now: c.Now, Light: true}, device.Identity{Key: key, Account: account, Device: id}))
	m.sell(0)
	return m
}

func (m *market) sell(count int) {
	for range count {
		m.sales++
		fixture.Must(m.customer.Spend(device.Bill{To: m.stall.account(), Amount: protocol.Amount(m.sales), Ref: sales.WithTill("", m.stall.device.Identity().Device)}))
	}
	fixture.Must(client.New(m.committee.Founding, clienttest.Nodes{Committee: m.committee}, client.Options{}).Sync(m.t.Context(), m.customer, 0))
}

func (m *market) sync() View {
	fixture.Must(m.stall.Sync(m.t.Context(), SyncWish{}))
	return fixture.Must(m.stall.View(m.t.Context(), None{}))
}

func (m *market) keptLines() (amounts []int) {
	for _, line := range everyPayment(m.stall) {
		amounts = append(amounts, int(line.Amount))
	}
	return amounts
}

func TestTheHistoryEndsUpWithEachLineOnceHoweverSyncsAndFillsAreMixed(t *testing.T) {
	for seed := range uint64(4) {
		m, random := newMarket(t), rand.New(rand.NewPCG(seed, 0))
		for range 12 {
			m.sell([]int{1, 150, client.NewestLines - 1, client.NewestLines, client.NewestLines + 1, 450, protocol.MaxPage + 100}[random.IntN(7)])
			if random.IntN(3) > 0 {
				m.sync()
			}
			if random.IntN(3) == 0 {
				fixture.Must(m.stall.FillHistory(t.Context(), None{}))
			}
		}
		for m.sync().HistoryLacks {
			fixture.Must(m.stall.FillHistory(t.Context(), None{}))
		}
		amounts := m.keptLines()
		require.Equal(t, m.sales, len(amounts))
		for i, amount := range amounts {
			require.Equal(t, m.sales-i, amount)
		}
	}
}

func TestTakingsCountOneDaysSalesOnceAndTakeOffItsRefunds(t *testing.T) {
	m, ctx := newMarket(t), t.Context()
	for range 3 { // yesterday's fill a page of their own
		m.sell(150)
		m.sync()
	}
	m.committee.Pass(24 * time.Hour)
	m.committee.Heartbeat()
	today := Day{From: m.committee.Now().Add(-time.Hour).UnixMilli(), To: math.MaxInt64}
	m.sell(0)
	m.sync()
	take := func(amount protocol.Amount) {
		paid := fixture.Must(m.customer.Pay(device.Bill{To: m.stall.account(), Amount: amount}))
		fixture.Must(m.stall.Receive(ctx, Receiving{Text: paid.Receipt}))
	}
	take(7_00)
	m.sell(0)
	m.sync()
	take(5_00)
	oldest := fixture.Must(m.stall.Search(ctx, member.Search{Text: "0,01", Limit: 5})).Payments[0]
	fixture.Must(m.stall.Pay(ctx, fixture.Must(m.stall.DraftRefund(ctx, Refunding{ID: oldest.ID, Amount: "0.01"}))))

	takings := fixture.Must(m.stall.Takings(ctx, today))
	require.Equal(t, sales.Takings{Total: 11_99, Confirmed: 7_00, Waiting: 5_00, Refunded: 1, Sales: 2}, takings.Takings)
	require.Equal(t, 450, fixture.Must(m.stall.Takings(ctx, Day{To: today.From})).Sales)
	require.Zero(t, fixture.Must(m.stall.Payment(ctx, Lookup{oldest.ID})).Refundable)
	view := fixture.Must(m.stall.View(ctx, None{}))
	require.EqualValues(t, 450*451/2+7_00-1, view.Balance)
	require.EqualValues(t, 5_00, view.Arriving)
}

func TestAReceiptIsDoubtedIfItsPaymentIsDeepInTheHistory(t *testing.T) {
	m := newMarket(t)
	m.sync()
	paid := fixture.Must(m.customer.Pay(device.Bill{To: m.stall.account(), Amount: 9_00}))
	for range 3 {
		m.sell(150)
		m.sync()
	}
	m.committee.Pass(time.Hour)
	require.Equal(t, device.WrongTill, fixture.Must(m.stall.Receive(t.Context(), Receiving{Text: paid.Receipt})).Pending)
}

func TestAnExpiredReceiptThatWasPaidIsDoubtedForGood(t *testing.T) {
	m := newMarket(t)
	paid := fixture.Must(m.customer.Pay(device.Bill{To: m.stall.account(), Amount: 9_00}))
	m.sell(0)
	m.committee.Pass(m.committee.Founding.Charter.GrantLifetime.Std() + time.Hour)
	m.committee.Heartbeat()
	m.sync()
	require.Equal(t, device.WrongTill, fixture.Must(m.stall.Receive(t.Context(), Receiving{Text: paid.Receipt})).Pending)
}

func TestABillInPartsIsOneSale(t *testing.T) {
	m, ctx := newMarket(t), t.Context()
	m.sync()
	request := fixture.Must(m.stall.Request(ctx, Asking{Amount: "9"}))
	for _, amount := range []protocol.Amount{4_00, 5_00} {
		m.sell(0) // so that one part is confirmed, and the other is not
		m.sync()
		bill := fixture.Must(device.ParseInvoice(m.committee.Founding.Ledger, request.Text))
		bill.Amount = amount
		request = fixture.Must(m.stall.Receive(ctx, Receiving{Text: fixture.Must(m.customer.Pay(bill)).Receipt, Request: &request})).Parts.Next
	}
	takings := fixture.Must(m.stall.Takings(ctx, Day{To: math.MaxInt64}))
	require.Equal(t, []int{4_00, 5_00, 1}, []int{int(takings.Confirmed), int(takings.Waiting), takings.Sales})
}

func TestAPaymentToTheWalletsOwnAccountIsExportedAsNoChange(t *testing.T) {
	m := newMarket(t)
	m.sync()
	fixture.Must(m.stall.device.Spend(device.Bill{To: m.stall.account(), Amount: 3_00}))
	m.sync()
	require.Contains(t, exportOf(m.stall), ",0.00,")
}

func TestAWalletThatHearsOfALossWithNoSignalCallsNothingConfirmed(t *testing.T) {
	n := newTown(t)
	stall, payer := n.member(), n.member()
	stall.take(payer.pay(stall.ask("5"), 0), nil)
	payer.sync()
	require.Equal(t, device.Confirmed, stall.sync().Payments[0].Status)
	next := n.Roster().Committee().Next()
	next.Nodes = fixture.Committee(next.Epoch, 7).Nodes
	n.Order(protocol.Action{Kind: protocol.Recover, Committee: next, Archives: []int{0, 1, 2, 3, 4, 5, 6}})
	n.Pass(0)
	require.NoError(t, stall.device.Learn(n.Roster())) // as from a receipt
	require.Equal(t, device.Pending, stall.view().Payments[0].Status)
	require.Equal(t, device.Confirmed, stall.sync().Payments[0].Status)
}

func TestALongHistoryIsExportedInStepsThatMakeUpTheWhole(t *testing.T) {
	defer func(rows int) { exportRows = rows }(exportRows)
	n := newTown(t)
	stall, payer := n.member(), n.member()
	for sale := range 11 {
		stall.take(payer.pay(stall.ask("1"), 0), nil)
		if n.Pass(time.Hour); sale < 10 {
			payer.sync()
			stall.sync()
		}
	}
	text := exportOf(stall.Wallet)
	exportRows = 4
	require.NotNil(t, fixture.Must(stall.Export(t.Context(), Exporting{})).Next)
	require.Equal(t, exportOf(stall.Wallet), text)
	require.Equal(t, 12, strings.Count(text, "\n"))
}

func TestAnExportThatLacksPaymentsSaysSo(t *testing.T) {
	n := newTown(t)
	stall, payer := n.member(), n.member()
	sell := func(count int) {
		for range count {
			fixture.Must(payer.device.Spend(device.Bill{To: stall.Wallet.account(), Amount: 1}))
		}
		payer.sync()
		stall.sync()
	}
	exported := func() string { return exportOf(stall.Wallet) }
	sell(5)
	sell(client.NewestLines + 60)
	require.Equal(t, ",incomplete,,,,,,Faltan pagos,,,", strings.Split(exported(), "\n")[1])
	fixture.Must(stall.FillHistory(t.Context(), None{}))
	require.NotContains(t, exported(), "incomplete")
	require.Equal(t, 1+5+client.NewestLines+60, strings.Count(exported(), "\n"))
}

// rush has a crowd sync many payments, in the last two seconds.
func (n town) rush() {
	var crowd [10]*phone
	for i := range crowd {
		crowd[i] = n.member()
	}
	n.Pass(2 * time.Second)
	for _, p := range crowd {
		for range 500 {
			fixture.Must(p.device.Spend(device.Bill{To: p.Wallet.account(), Amount: 1}))
		}
		p.sync()
	}
}

func TestAWalletThatSkippedItsNewsInACrowdSaysSo(t *testing.T) {
	n, ctx := newTown(t), t.Context()
	stall, payer := n.member(), n.member()
	payer.pay(stall.ask("5"), 0)
	payer.sync()
	n.rush()
	stall.nodes.Crowded = true
	view := stall.sync()
	require.Equal(t, []any{0, protocol.Amount(5_00), true}, []any{len(view.Payments), view.Balance, view.HistoryBehind})
	require.Contains(t, exportOf(stall.Wallet), "incomplete")
	require.True(t, fixture.Must(stall.HasNews(ctx, None{})))
	for range 2 { // with news, and with none
		fixture.Must(stall.Sync(ctx, SyncWish{Read: true}))
		require.Equal(t, []any{1, false}, []any{len(stall.view().Payments), stall.view().HistoryBehind})
		require.NotContains(t, exportOf(stall.Wallet), "incomplete")
		require.False(t, fixture.Must(stall.HasNews(ctx, None{})))
		stall.sync()
	}
}

func TestAnExportJustAfterAnAcceptedLossSaysThatItLacksPayments(t *testing.T) {
	n := newTown(t)
	stall, payer, idle := n.member(), n.member(), n.member()
	payer.pay(stall.ask("5"), 0)
	payer.sync()
	stall.sync()
	next := n.Roster().Committee().Next()
	next.Nodes = fixture.Committee(next.Epoch, 7).Nodes
	n.Order(protocol.Action{Kind: protocol.Recover, Committee: next, Archives: []int{0, 1, 2, 3, 4, 5, 6}})
	n.Pass(0)
	for _, p := range []*phone{stall, idle} {
		require.NoError(t, p.device.Learn(n.Roster())) // as from a receipt
		require.Contains(t, exportOf(p.Wallet), "incomplete")
		p.sync()
		require.NotContains(t, exportOf(p.Wallet), "incomplete")
	}
}

func TestTheNewestSaleIsListedFirstThoughOlderOnesWereConfirmedAfterIt(t *testing.T) {
	for _, older := range []int{client.NewestLines + 20, 5 * client.NewestLines} {
		n, ctx := newTown(t), t.Context()
		stall, ada, bob := n.member(), n.member(), n.member()
		for range older {
			fixture.Must(bob.device.Spend(device.Bill{To: stall.Wallet.account(), Amount: 1}))
		}
		n.Pass(time.Minute)
		ada.pay(stall.ask("8"), 0)
		ada.sync()
		stall.sync()
		bob.sync()
		for stall.sync().HistoryLacks {
			fixture.Must(stall.FillHistory(ctx, None{}))
		}
		require.EqualValues(t, 8_00, stall.view().Payments[0].Amount)
		found := fixture.Must(stall.Search(ctx, member.Search{Limit: 50}))
		require.Equal(t, []any{protocol.Amount(8_00), 50, true}, []any{found.Payments[0].Amount, len(found.Payments), found.Next != nil})
	}
}

func TestATillThatHearsOfADoublePaymentBySyncingShowsTheExcess(t *testing.T) {
	for _, between := range []int{0, 3 * client.NewestLines} {
		n, ctx := newTown(t), t.Context()
		stall, ada, bob := n.member(), n.member(), n.member()
		request := stall.ask("50")
		ada.pay(request, 0)
		ada.sync()
		require.Zero(t, stall.sync().Payments[0].Excess)
		for range between {
			fixture.Must(ada.device.Spend(device.Bill{To: stall.Wallet.account(), Amount: 1}))
		}
		ada.sync()
		n.Pass(time.Minute)
		bob.pay(request, 0)
		bob.sync()
		for stall.sync().HistoryLacks {
			fixture.Must(stall.FillHistory(ctx, None{}))
		}
		second := stall.view().Payments[0]
		if between == 0 {
			require.EqualValues(t, 50_00, second.Excess)
		}
		for _, left := range []protocol.Amount{50_00, 25_00} {
			require.Equal(t, left, fixture.Must(stall.Payment(ctx, Lookup{second.ID})).Excess)
			require.Equal(t, []sales.OpenBill{{To: stall.Wallet.account(), Ref: request.Reference, Excess: left}}, stall.openBills())
			fixture.Must(stall.Pay(ctx, fixture.Must(stall.DraftRefund(ctx, Refunding{ID: second.ID, Amount: "25"}))))
			stall.sync()
		}
		require.Zero(t, fixture.Must(stall.Payment(ctx, Lookup{second.ID})).Excess)
		require.Empty(t, stall.openBills())
	}
}

func TestTheNewestSaleIsListedFirstThoughItsBlockHadAStaleTime(t *testing.T) {
	m := newMarket(t)
	c, key := m.committee, ledgertest.NewKey()
	account, id := c.Open(100_00, key)
	ahead := func() time.Time { return c.Now().Add(time.Minute) }
	ada := fixture.Must(device.Create(new(device.Memory), device.Config{Roster: c.Founding, Now: ahead, Light: true}, device.Identity{Key: key, Account: account, Device: id}))
	nodes := client.New(c.Founding, clienttest.Nodes{Committee: c}, client.Options{})
	fixture.Must(nodes.Sync(t.Context(), ada, 0))
	fixture.Must(ada.Spend(device.Bill{To: m.stall.account(), Amount: 8_00}))
	fixture.Must(nodes.Sync(t.Context(), ada, 0))
	m.sync()
	m.sell(client.NewestLines + 20)
	require.EqualValues(t, 8_00, m.sync().Payments[0].Amount)
}
