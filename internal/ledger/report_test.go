package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	p "ferrowmere.coop/tallyline/protocol"
)

const wholeDay = p.Period(24 * time.Hour / time.Millisecond)

// listed returns a report's amounts by account.
func (w *world) listed(kind p.ReportKind) map[p.AccountID]p.Amount {
	amounts := map[p.AccountID]p.Amount{}
	for _, row := range fixture.Must(w.Report(&p.Query{Height: w.Height(), Report: kind})).Rows {
		amounts[row.Account] = row.Amount
	}
	return amounts
}

func TestEachReportListsItsAccountsAndNoOthers(t *testing.T) {
	type amounts = map[p.AccountID]p.Amount
	w, ada, shop := troubled(t)
	require.Equal(t, amounts{ada.id: 300}, w.listed(p.WithBarred))
	require.Empty(t, w.listed(p.WithLost))
	w.order(p.Action{Kind: p.ReportLost, Account: ada.id, Device: ada.phones[0].Device})
	require.Equal(t, amounts{ada.id: 900}, w.listed(p.WithLost))

	near, far, broke := w.open(1000, 1), w.open(1000, 1), w.open(0, 1)
	for spender, amount := range map[*household]p.Amount{near: 900, far: 899} {
		spender.phones[0].sync(1000)
		spender.phones[0].pay(shop, amount)
		spender.phones[0].sync(0)
	}
	require.Equal(t, amounts{near.id: 100}, w.listed(p.NearLimit))
	w.order(p.Action{Kind: p.SetLimits, Limits: []p.NewLimit{{Account: far.id, Limit: 800}}})
	require.Equal(t, amounts{near.id: 100, far.id: -99}, w.listed(p.NearLimit))
	chosen := fixture.Must(w.Report(&p.Query{Height: w.Height(), Report: p.Chosen, Accounts: []p.AccountID{p.Reserve, far.id, 999}}))
	equal(t, chosen.Count, 1)
	equal(t, chosen.Rows[0].Limit, 800)

	w.order(p.Action{Kind: p.AddDevice, Account: shop.id, Key: fixture.Public("till"), ReceiveOnly: true})
	w.wait(89 * wholeDay)
	require.NotContains(t, w.listed(p.Dormant), near.id)
	broke.phones[0].sync(0)
	w.order(p.Action{Kind: p.CloseAccount, Account: far.id})
	w.wait(2 * wholeDay)
	require.Equal(t, amounts{ada.id: 1200, near.id: 100}, w.listed(p.Dormant))

	w.order(p.Action{Kind: p.SetLevy, Levy: p.Levy{Monthly: 7}})
	w.order(p.Action{Kind: p.ChargeDues, Amount: 7})
	equal(t, w.listed(p.InArrears)[broke.id], 7)
	require.NotContains(t, w.listed(p.InArrears), shop.id, "it can pay, and has only not been asked yet")
	equal(t, codeOf(w.Report(&p.Query{Height: w.Height(), Report: "rich"})), p.Malformed)
}

// openVaried opens accounts with assorted names and limits, and three devices each.
func (w *world) openVaried(accounts int) {
	keys := []p.PublicKey{fixture.Public("phone"), fixture.Public("tablet"), fixture.Public("van")}
	for range accounts / p.MaxOpenings {
		openings := make([]p.Opening, p.MaxOpenings)
		for i := range openings {
			openings[i] = p.Opening{Name: fmt.Sprint("Zoë García ", rand.N(1000)), Limit: rand.N[p.Amount](1000)}
			openings[i].Devices = []p.Enrolment{{Key: keys[0]}, {Key: keys[1]}, {Key: keys[2]}}
		}
		w.order(p.Action{Kind: p.OpenAccounts, Openings: openings})
	}
}

func TestASortedPageHasTheFirstRowsOfTheWholeList(t *testing.T) {
	w := newWorld(t)
	w.openVaried(p.MaxPage)
	w.wait(89 * wholeDay)
	require.Empty(t, w.listed(p.Dormant), "members who were just imported")
	w.wait(wholeDay)
	all := fixture.Must(w.Report(&p.Query{Height: w.Height(), Report: p.Dormant})).Rows
	for _, sort := range []p.Sort{"limit", "-limit", "name", "-account", "used"} {
		page := fixture.Must(w.Report(&p.Query{Height: w.Height(), Report: p.Dormant, Sort: sort, Limit: 30}))
		slices.SortFunc(all, fixture.Must(sort.Order()))
		require.Equal(t, all[:30], page.Rows, sort)
		equal(t, page.Count, p.MaxPage)
	}
	equal(t, fixture.Must(w.Report(&p.Query{Height: w.Height(), Report: p.Dormant, Limit: 30})).Next, 31)
}

func TestTradeIsCountedInTheMonthThatConfirmsIt(t *testing.T) {
	w, _, d, shop := market(t)
	month := func(later int) string {
		year, month, _ := w.now.Std().UTC().Date()
		return time.Date(year, month+time.Month(later), 1, 0, 0, 0, 0, time.UTC).Format("2006-01")
	}
	sold := func(later int, spends uint64, amount p.Amount) p.Month {
		return p.Month{Month: month(later), Spends: spends, Amount: amount, Breakdown: &p.Breakdown{Sales: amount}}
	}
	first, want := sold(0, 1, 10), []p.Month{sold(0, 2, 30), sold(1, 0, 0), sold(2, 2, 5)}
	months := func(height uint64) []p.Month {
		return fixture.Must(w.Report(&p.Query{Height: height, Report: p.TradeReport})).Months
	}
	d.pay(shop, 10)
	d.sync(1000)
	early := w.Height()
	d.pay(shop, 20)
	d.sync(1000)
	d.pay(shop, 5)
	d.Add(fixture.Spend(999, 7)) // it bounces
	for month(0) != want[2].Month {
		w.wait(wholeDay)
	}
	d.sync(0)
	require.Equal(t, []p.Month{first}, months(early))
	w.restart()
	require.Equal(t, want, months(w.Height()))
}

func TestTradeTellsSalesFromRefundsAndTotalsTheCooperativesMoney(t *testing.T) {
	w := newWorld(t)
	w.wait(1)
	ada, shop := w.open(1000_00, 1), w.open(100_00, 1)
	phone, till := ada.phones[0], shop.phones[0]
	phone.sync(500_00)
	till.sync(50_00)
	phone.pay(shop, 414_35)
	phone.pay(ada, 3_00)
	till.Add(p.Entry{To: ada.id, Amount: 14_50, Refund: p.SpendID{Device: phone.Device, Seq: 1}})
	w.order(p.Action{Kind: p.SetLevy, Levy: p.Levy{Share: 20_00}})
	phone.sync(1)
	till.sync(1)
	w.order(p.Action{Kind: p.CloseAccount, Account: ada.id})
	w.order(p.Action{Kind: p.CloseAccount, Account: shop.id})
	for _, action := range []p.Action{
		{Kind: p.PayOut, To: shop.id, Amount: 7_00},
		{Kind: p.PayOut, Account: shop.id, To: ada.id, Amount: 1_00}, // a leaver's own money
		{Kind: p.WriteOff, Account: ada.id, Amount: 9_00},
	} {
		equal(t, w.order(action).Code, p.OK)
	}
	w.restart()
	month := fixture.Must(w.Report(&p.Query{Height: w.Height(), Report: p.TradeReport})).Months[0]
	equal(t, *month.Breakdown, p.Breakdown{Sales: 414_35, Refunds: 14_50, Dues: 82_87, PaidOut: 7_00, WrittenOff: 9_00})
	equal(t, month.Net(), 399_85)
}

// BenchmarkReport times one page, for which blocks wait. A report on 300,000 accounts has twelve.
func BenchmarkReport(b *testing.B) {
	w := newWorld(b)
	w.openVaried(300_000)
	w.wait(90 * wholeDay)
	for _, q := range []p.Query{{Report: p.NearLimit, Sort: "amount"}, {Report: p.Dormant, Sort: "name"}, {Report: p.Dormant, Sort: "-account"}, {Report: p.Namesakes}} {
		q.Height, q.Limit = w.Height(), 100
		b.Run(fmt.Sprint(q.Report, ",", q.Sort), func(b *testing.B) {
			for b.Loop() {
				fixture.Must(w.Report(&q))
			}
		})
	}
}
