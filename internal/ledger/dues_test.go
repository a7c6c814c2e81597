package ledger_test

import (
	"testing"
	"time"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	p "ferrowmere.coop/tallyline/protocol"
)

func (w *world) openMany(accounts int, limit p.Amount) {
	openings := make([]p.Opening, p.MaxOpenings)
	for i := range openings {
		openings[i].Limit = limit
	}
	for range accounts / p.MaxOpenings {
		w.order(p.Action{Kind: p.OpenAccounts, Openings: openings})
	}
}

func TestDuesAreCollectedAFewAccountsABlockAndThenTheLedgerIsIdle(t *testing.T) {
	const accounts = 2000
	w := newWorld(t)
	w.openMany(accounts, 100)
	w.order(p.Action{Kind: p.SetLevy, Levy: p.Levy{Monthly: 7}})
	w.order(p.Action{Kind: p.ChargeDues, Amount: 7})
	equal(t, fixture.Must(w.Overview(w.Height())).DuesOwed, 7*accounts)
	lines := 0
	for range 8 {
		w.apply()
		equal(t, len(w.last.Postings) <= 256, true)
		lines += len(w.last.Postings)
		w.restart()
	}
	totals := fixture.Must(w.Overview(w.Height()))
	equal(t, [3]p.Amount{p.Amount(lines), totals.Funds, totals.DuesOwed}, [3]p.Amount{accounts, 7 * accounts, 0})
	before := w.Fingerprint()
	w.apply()
	equal(t, w.Fingerprint(), before)
}

func TestASaleIsChargedAtItsOwnRateBeforeTheRoundHasReachedItsPayee(t *testing.T) {
	w := newWorld(t)
	w.openMany(4000, 0)
	ada, shop := w.open(10_000, 1), w.open(0, 0)
	ada.phones[0].sync(10_000)
	for _, share := range []p.BasisPoints{0, 100, 2000, 0, 30} {
		w.order(p.Action{Kind: p.SetLevy, Levy: p.Levy{Share: share}})
		w.restart()
		ada.phones[0].pay(shop, 1000)
		ada.phones[0].sync(0)
	}
	equal(t, w.view(shop.id).DuesOwed, 10+200+3)
}

func TestSettingTheSameShareAgainInMidRoundSparesNoSale(t *testing.T) {
	w := newWorld(t)
	w.openMany(4000, 0)
	ada, shop := w.open(10_000, 1), w.open(0, 0)
	ada.phones[0].sync(10_000)
	for monthly := range p.Amount(2) {
		w.order(p.Action{Kind: p.SetLevy, Levy: p.Levy{Monthly: monthly, Share: 2000}})
	}
	ada.phones[0].pay(shop, 1000)
	ada.phones[0].sync(0)
	equal(t, w.view(shop.id).DuesOwed, 200)
}

func TestManyLimitsAreSetWhollyOrNotAtAll(t *testing.T) {
	w := newWorld(t)
	ada, bea, gone := w.open(100, 1), w.open(100, 0), w.open(100, 0)
	ada.phones[0].sync(80)
	w.order(p.Action{Kind: p.CloseAccount, Account: gone.id})
	rows := []p.NewLimit{{Account: ada.id, Limit: 10}, {Account: bea.id, Limit: 500}, {Account: gone.id}}
	limits := func() [3]p.Amount {
		return [3]p.Amount{w.view(ada.id).Limit, w.view(bea.id).Limit, w.view(gone.id).Limit}
	}
	huge := rows
	for range 4001 {
		huge = append(huge, p.NewLimit{Account: bea.id, Limit: p.MaxAmount})
	}
	equal(t, w.order(p.Action{Kind: p.SetLimits, Limits: huge}).Code, p.LedgerFull)
	for _, nobody := range []p.AccountID{p.Reserve, gone.id + 1} {
		equal(t, w.order(p.Action{Kind: p.SetLimits, Limits: append(rows, p.NewLimit{Account: nobody})}).Code, p.UnknownAccount)
	}
	equal(t, w.order(p.Action{Kind: p.SetLimits, Limits: append(rows, p.NewLimit{Account: gone.id, Limit: 500})}).Code, p.Closed)
	equal(t, limits(), [3]p.Amount{100, 100, 0})
	equal(t, w.order(p.Action{Kind: p.SetLimits, Limits: rows}).Code, p.OK)
	equal(t, limits(), [3]p.Amount{80, 500, 0})
}

// BenchmarkDuesRound times the blocks in which 300,000 accounts pay a month's dues.
func BenchmarkDuesRound(b *testing.B) {
	w := newWorld(b)
	w.openMany(300_000, 100)
	w.order(p.Action{Kind: p.SetLevy, Levy: p.Levy{Monthly: 7}})
	w.order(p.Action{Kind: p.ChargeDues, Amount: 7})
	var longest time.Duration
	for b.Loop() {
		for l, more := w.Clone(), true; more; {
			began := time.Now()
			more = len(l.Apply(l.Height()+1, w.now, nil).Postings) > 0
			longest = max(longest, time.Since(began))
		}
	}
	b.ReportMetric(float64(longest.Microseconds()), "µs/longest-block")
}

func TestAJumpOfTheLedgersTimeChargesNoMoreThanOneMonth(t *testing.T) {
	w := newWorld(t)
	ada := w.open(1000_00, 1)
	equal(t, w.order(p.Action{Kind: p.SetLevy, Levy: p.Levy{Monthly: 5_00}}).Code, p.OK)
	w.now = w.now.Add(10 * 365 * day)
	w.apply()
	v := w.view(ada.id)
	equal(t, v.DuesOwed-v.Balance, 5_00)
}
