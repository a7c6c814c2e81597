package ledger_test

import (
	"fmt"
	"testing"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	p "ferrowmere.coop/tallyline/protocol"
)

func (w *world) upgradeToVersion3() {
	next := nextCommittee()
	next.Rules = 3
	equal(w, w.order(p.Action{Kind: p.ChangeCommittee, Committee: next}).Code, p.OK)
	coop.Verifier.Rules = 3
	w.restart()
}

var oldBooks = []p.Opening{
	{Name: "Ada", MemberNo: "1", Limit: 100, Balance: -70}, {Name: "Ben", MemberNo: "2"}, {Name: "Cy", MemberNo: "3", Balance: 60},
	{Name: "Di", MemberNo: "4", Balance: 40}, {Name: "Ed", MemberNo: "5", Limit: 30, Balance: -30},
}

func TestBooksOfVersion2CountAsALedgersFirst(t *testing.T) {
	for early := range 3 {
		underVersion(t, 2)
		w, parts := newWorld(t), partsOf(3, oldBooks...)
		for _, part := range parts[:early] {
			equal(t, w.order(part).Code, p.OK)
		}
		equal(t, w.overview().RowsAwaited, 0)
		w.upgradeToVersion3()
		equal(t, w.overview().RowsAwaited, []uint64{0, 2, 0}[early])
		for _, part := range parts[early:] {
			equal(t, w.order(part).Code, p.OK)
		}
		equal(t, w.overview().Credit, 100)
		again := []p.Opening{{Name: "Ada", Limit: 5, Balance: -5}, {Name: "Cy", Balance: 5}}
		equal(t, w.order(partsOf(2, again...)[0]).Code, p.AlreadyImported)
		equal(t, w.order(partsUnder("ferry", 2, again...)[0]).Code, p.OK)
	}
}

func TestAMoveThatWasStuckUnderVersion2IsUndone(t *testing.T) {
	underVersion(t, 2)
	w, parts := newWorld(t), partsOf(2, oldBooks...)
	equal(t, w.order(partsOf(1, p.Opening{Name: "Rival", MemberNo: "3"})[0]).Code, p.OK)
	bystander := p.Action{Kind: p.OpenAccounts, Openings: []p.Opening{{Name: "Bystander", Recovery: fixture.Public("bystander")}}}
	ed := w.order(parts[2]).Account
	ada := w.apply(coop.OrderAfter(w.Point(), parts[0], w.now+1000), coop.OrderAfter(w.Point(), bystander, w.now+1000)).Account
	equal(t, w.order(parts[1]).Code, p.AlreadyImported)
	w.upgradeToVersion3()

	undo := func(debts ...p.Debt) p.Code { return w.order(p.Action{Kind: p.UndoMove, Debts: debts}).Code }
	equal(t, undo(), p.Unbalanced)
	equal(t, undo(p.Debt{Account: ada, Amount: 70}, p.Debt{Account: ada + 2, Amount: 30}), p.Unbalanced)
	equal(t, undo(p.Debt{Account: ada, Amount: 71}, p.Debt{Account: ed, Amount: 30}), p.Unbalanced)
	equal(t, undo(p.Debt{Account: ada, Amount: 70}, p.Debt{Account: ed, Amount: 30}, p.Debt{Account: 1, Amount: 9}), p.OK)
	w.restart()
	for id := p.AccountID(1); id <= ada+2; id++ {
		v := w.view(id)
		equal(t, fmt.Sprint(v.Closed, v.Balance), fmt.Sprint(v.Name != "Rival" && v.Name != "Bystander", p.Amount(0)))
	}
	equal(t, w.overview().MovingIn, 0)
	equal(t, w.order(partsUnder("again", 2, oldBooks[0], p.Opening{MemberNo: "2", Balance: 70})[0]).Code, p.OK)
}

func TestTheDebtsOfAMoveOfVersion2CanBeListedInSeveralOrders(t *testing.T) {
	for _, isFinished := range []bool{false, true} {
		underVersion(t, 2)
		w, parts := newWorld(t), partsOf(1, oldBooks...)
		ada, cy, ed := w.order(parts[0]).Account, w.order(parts[2]).Account, w.order(parts[4]).Account
		w.upgradeToVersion3()
		full := func(adas p.Amount) p.Action {
			debts := []p.Debt{{Account: ada, Amount: adas}, {Account: cy, Amount: 5}} // The second has a credit, which stands.
			for other := ed + 1; len(debts) < p.MaxDebts; other++ {
				debts = append(debts, p.Debt{Account: other, Amount: 1})
			}
			return p.Action{Kind: p.UndoMove, Debts: debts}
		}
		last := p.Action{Kind: p.UndoMove, Debts: []p.Debt{{Account: ed, Amount: 30}}}
		equal(t, w.order(full(71)).Code, p.OK)
		equal(t, w.order(last).Code, p.Unbalanced)
		draftedWithThem := coop.OrderAfter(w.Point(), last, w.now+60_000)
		equal(t, w.order(full(70)).Code, p.OK)
		equal(t, w.order(full(70)).Code, p.OK)
		w.restart()
		equal(t, w.view(ada).Balance, -70)
		want := []p.Amount{0, 0, 0}
		if isFinished {
			equal(t, w.order(parts[1]).Code, p.OK)
			equal(t, w.order(parts[3]).Code, p.OK)
			want = []p.Amount{-70, 60, -30}
		} else {
			equal(t, w.apply(draftedWithThem).Code, p.OK)
		}
		equal(t, fmt.Sprint([]p.Amount{w.view(ada).Balance, w.view(cy).Balance, w.view(ed).Balance}), fmt.Sprint(want))
		equal(t, w.overview().MovingIn, 0)
	}
}

func TestFromVersion3AMonthWithNoSpendKeepsItsDues(t *testing.T) {
	for rules, want := range map[int]p.Amount{2: 0, 3: 7} {
		underVersion(t, rules)
		w := newWorld(t)
		w.open(100, 0)
		equal(t, w.order(p.Action{Kind: p.ChargeDues, Amount: 7, Ref: "joining"}).Code, p.OK)
		w.wait(40 * 24 * 3600e3)
		w.restart()
		equal(t, fixture.Must(w.Report(&p.Query{Height: w.Height(), Report: p.TradeReport})).Months[0].Dues, want)
	}
}

func TestFromVersion3ASecondTryAtAChargeVoidsLastMonthsFirst(t *testing.T) {
	for rules, want := range map[int]p.Code{2: p.OK, 3: p.Superseded} {
		underVersion(t, rules)
		w := newWorld(t)
		w.open(100, 0)
		january := p.Action{Kind: p.ChargeDues, Amount: 7, Ref: "2027-01"}
		heldBack := coop.OrderAfter(w.Point(), january, w.now+1000)
		equal(t, w.order(p.Action{Kind: p.ChargeDues, Amount: 7, Ref: "2027-02"}).Code, p.OK)
		w.restart()
		equal(t, w.apply(heldBack).Code, want)
		equal(t, w.order(january).Code.Err(), nil) // The stewards can still mean to charge both.
	}
}
