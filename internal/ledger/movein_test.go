package ledger_test

import (
	"fmt"
	"slices"
	"testing"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/internal/testkit/knownbug"
	p "ferrowmere.coop/tallyline/protocol"
)

// partsOf cuts some members into orders of a size.
func partsOf(size int, members ...p.Opening) []p.Action { return partsUnder("", size, members...) }

func partsUnder(ref string, size int, members ...p.Opening) (parts []p.Action) {
	books := p.BooksOf(members, ref)
	for some := range slices.Chunk(members, size) {
		parts = append(parts, p.Action{Kind: books.Kind(), Books: books, First: uint64(size * len(parts)), Openings: some})
	}
	return parts
}

func (w *world) overview() *p.Overview { return fixture.Must(w.Overview(w.Height())) }

func TestNoOpeningCreditIsPaidUntilAllThatBacksItIsIn(t *testing.T) {
	parts := partsOf(1, p.Opening{Name: "Ada", Limit: 100, Balance: -70}, p.Opening{Name: "Ben", Balance: 100}, p.Opening{Name: "Cy", Limit: 30, Balance: -30})
	for _, order := range [][]int{{0, 1, 2}, {1, 2, 0}, {2, 0, 1}} {
		w := newWorld(t)
		w.order(p.Action{Kind: p.SetLevy, Levy: p.Levy{Share: p.WholeSale}})
		for n, i := range order {
			w.restart()
			id := w.order(parts[i]).Account
			equal(t, w.order(parts[i]).Code, p.Repeated)
			if n < 2 {
				equal(t, w.view(id).Balance, min(0, parts[i].Openings[0].Balance))
			}
		}
		w.wait(40 * 24 * 3600e3)
		for n, i := range order {
			v := w.view(p.AccountID(n + 1))
			equal(t, v.Balance, parts[i].Openings[0].Balance)
			equal(t, v.DuesOwed, 0)
		}
		equal(t, w.view(p.Reserve).Balance+w.overview().MovingIn, 0)
		for _, month := range fixture.Must(w.Report(&p.Query{Height: w.Height(), Report: p.TradeReport})).Months {
			equal(t, *month.Breakdown, p.Breakdown{})
		}
	}
}

func TestTheCooperativeCannotUseTheDebtsThatItHolds(t *testing.T) {
	w := newWorld(t)
	parts := partsOf(1, p.Opening{Name: "Ada", Limit: 100, Balance: -70}, p.Opening{Name: "Ben", Balance: 70})
	ada := w.order(parts[0]).Account
	o := w.overview()
	equal(t, [4]p.Amount{o.MovingIn, o.Funds, o.Escrow, o.Sum}, [4]p.Amount{70})
	equal(t, w.order(p.Action{Kind: p.PayOut, To: ada, Amount: 1}).Code, p.NoFunds)

	for _, balance := range []p.Amount{69, 71} {
		wrong := parts[1]
		wrong.Openings = []p.Opening{{Name: "Ben", Balance: balance}}
		equal(t, w.order(wrong).Code, p.Unbalanced)
	}
	equal(t, w.overview().Accounts, 1)
	equal(t, w.view(w.order(parts[1]).Account).Balance, 70)

	parts[0].Openings[0].Recovery = fixture.Public("of a second import")
	equal(t, w.order(parts[0]).Code, p.NameUsed)
}

func TestAnOldNumberComesOnlyOnce(t *testing.T) {
	w := newWorld(t)
	pair := func(debtor, creditor string) p.Action {
		return partsUnder(debtor+" and "+creditor, 2, p.Opening{MemberNo: debtor, Limit: 50, Balance: -50}, p.Opening{MemberNo: creditor, Balance: 50})[0]
	}
	equal(t, w.order(pair("B1", "017")).Code, p.OK)
	for range 2 {
		for _, again := range []p.Action{pair("017", "B1"), pair("C1", "b1"), pair("17", ""), pair("C1", "c1"), partsOf(1, p.Opening{MemberNo: "0017"})[0]} {
			equal(t, w.order(again).Code, p.AlreadyImported)
		}
		equal(t, w.overview().Accounts, 2)
		w.restart()
	}
	unbalanced := pair("C1", "170")
	unbalanced.Openings[1].Balance++
	equal(t, w.order(unbalanced).Code, p.Unbalanced)
	equal(t, w.order(pair("C1", "170")).Code, p.OK)
}

func TestAnOldNumberIsOneNumberWhateverItsLabel(t *testing.T) {
	w := newWorld(t)
	bring := func(number string) p.Code { return w.order(partsOf(1, p.Opening{MemberNo: number})[0]).Code }
	for _, number := range []string{"71", "No. 1071", "B71", "NO 71", "NR 71", "NO71", "7.1", "No.", "710"} {
		equal(t, bring(number), p.OK)
	}
	for range 2 {
		for _, again := range []string{"No. 71", "Nr 071", "No71", "#71", `="71"`, "Member no. 71", "ID-71", "№71", "71.0", "1,071", "1071", "No. b71", "no 71"} {
			if bring(again) != p.AlreadyImported {
				t.Errorf("%s has come in too", again)
			}
		}
		w.restart()
	}
}

func TestAnOldNumberThatCameTwiceUnderVersion4StaysTakenIfOneIsUndone(t *testing.T) {
	underVersion(t, 4)
	w := newWorld(t)
	equal(t, w.order(partsOf(1, p.Opening{MemberNo: "No. 71"})[0]).Code, p.OK)
	equal(t, w.order(partsOf(1, p.Opening{MemberNo: "71", Limit: 5, Balance: -5}, p.Opening{Balance: 5})[0]).Code, p.OK)
	w.order(w.amendment(func(m *p.Committee) { m.Rules = 5 }))
	equal(t, w.order(p.Action{Kind: p.UndoMove}).Code, p.OK)
	for range 2 {
		equal(t, w.order(partsOf(1, p.Opening{MemberNo: "71"})[0]).Code, p.AlreadyImported)
		w.restart()
	}
}

func TestUndoingAMoveGivesNoMoneyAwayAndNoOlderOrderUndoesIt(t *testing.T) {
	w := newWorld(t)
	donor := w.open(500, 1).phones[0]
	donor.sync(500)
	donor.pay(&household{}, 500)
	donor.sync(0)
	ada := w.order(partsOf(1, p.Opening{Name: "Ada", Limit: 200, Balance: -120}, p.Opening{Name: "Ben", Balance: 120})[0]).Account
	w.order(p.Action{Kind: p.CloseAccount, Account: ada})
	equal(t, w.order(p.Action{Kind: p.WriteOff, Account: ada, Amount: 120}).Code, p.AlreadyImported)
	reinstate := coop.OrderAfter(w.Point(), p.Action{Kind: p.Reinstate, Account: ada}, w.now+1000)
	equal(t, w.order(p.Action{Kind: p.UndoMove}).Code, p.OK)
	equal(t, w.apply(reinstate).Code, p.Superseded)
	equal(t, fmt.Sprint(w.view(ada).Closed, w.view(ada).Balance, w.overview().Funds), "true 0.00 5.00")
	equal(t, w.order(p.Action{Kind: p.Reinstate, Account: ada}).Code, p.OK)
}

func TestUndoingAMoveDoesNotRepayAWriteOffFromBeforeVersionFive(t *testing.T) {
	if knownbug.Shown(t, 4366, "the leaver keeps 1.20") {
		return
	}
	underVersion(t, 4)
	w := newWorld(t)
	donor := w.open(500, 1).phones[0]
	donor.sync(500)
	donor.pay(&household{}, 500)
	donor.sync(0)
	ada := w.order(partsOf(1, p.Opening{Name: "Ada", Limit: 200, Balance: -120}, p.Opening{Name: "Ben", Balance: 120})[0]).Account
	w.order(p.Action{Kind: p.CloseAccount, Account: ada})
	equal(t, w.order(p.Action{Kind: p.WriteOff, Account: ada, Amount: 120}).Code, p.OK)
	w.order(w.amendment(func(m *p.Committee) { m.Rules = 5 }))
	equal(t, w.order(p.Action{Kind: p.UndoMove}).Code, p.OK)
	if has := w.view(ada).Balance; has != 0 {
		t.Errorf("the leaver keeps %s", has)
	}
}

func TestNoOrderTakesAnOldNumberFromBooksThatArePartlyIn(t *testing.T) {
	w, ada, ben := newWorld(t), p.Opening{MemberNo: "1", Limit: 50, Balance: -50}, p.Opening{MemberNo: "2", Balance: 50}
	first, resorted := partsOf(1, ada, ben), partsUnder("resorted", 1, ben, ada)
	equal(t, w.order(first[0]).Code, p.OK)
	w.restart()
	for _, other := range append(resorted, partsOf(1, p.Opening{MemberNo: "2"})...) {
		equal(t, w.order(other).Code, p.AlreadyImported)
	}
	equal(t, w.view(w.order(first[1]).Account).Balance, 50)
	equal(t, w.order(partsOf(1, p.Opening{MemberNo: "3"})[0]).Code, p.OK)
}

func TestBalancesComeOnceUnderEachReferenceWhateverTheListSays(t *testing.T) {
	ada, ben, titled := p.Opening{Name: "Ada", Limit: 50, Balance: -50}, p.Opening{Name: "Ben", Balance: 50}, p.Opening{Name: "Mr Ben", MemberNo: "2", Balance: 50}
	for _, ref := range []string{"", "ours"} {
		w := newWorld(t)
		for _, part := range partsUnder(ref, 1, ada, ben) {
			equal(t, w.order(part).Code, p.OK)
			w.restart()
			for _, again := range slices.Concat(partsUnder(ref, 1, ben, ada), partsOf(2, ben, ada), partsUnder(ref, 2, ada, titled), partsUnder("other", 2, ada, ben)) {
				equal(t, w.order(again).Code, p.AlreadyImported)
			}
		}
		equal(t, w.overview().Credit, 50)
		equal(t, w.order(partsUnder("neighbours", 2, ada, titled)[0]).Code, p.OK)
		equal(t, w.overview().Credit, 100)
	}
}

func TestAnUnfinishedMoveCanBeUndoneAndBegunAgain(t *testing.T) {
	w, undo := newWorld(t), p.Action{Kind: p.UndoMove}
	members := []p.Opening{{Name: "Ada", MemberNo: "1", Limit: 100, Balance: -70}, {Name: "Ben", MemberNo: "2", Balance: 100}, {Name: "Cy", MemberNo: "3", Limit: 30, Balance: -30}}
	parts, early := partsOf(2, members...), coop.OrderAfter(w.Point(), undo, w.now+1000)
	ada := w.order(parts[0]).Account
	before := w.Height()
	equal(t, w.apply(early).Code, p.Superseded)
	equal(t, w.overview().RowsAwaited, 1)
	equal(t, w.order(undo).Code, p.OK)
	equal(t, fixture.Must(w.Account(before, ada)).MemberNo, "1")
	equal(t, fixture.Must(w.Overview(before)).RowsAwaited, 1)
	equal(t, w.order(parts[1]).Code, p.AlreadyImported)
	for _, id := range []p.AccountID{ada, ada + 1} {
		v := w.view(id)
		equal(t, fmt.Sprint(v.Closed, v.Balance, v.Limit, v.MemberNo), "true 0.00 0.00")
	}
	o := w.overview()
	equal(t, [5]p.Amount{o.MovingIn, o.Funds, o.Limits, o.Credit, p.Amount(o.RowsAwaited)}, [5]p.Amount{})
	equal(t, fixture.Must(w.Report(&p.Query{Height: w.Height(), Report: p.Namesakes, Names: []string{"Ada"}})).Count, 0)

	equal(t, w.order(partsUnder("second", 2, members...)[0]).Code, p.OK)
	equal(t, w.order(undo).Code, p.OK)
	w.restart()
	for _, part := range partsUnder("third", 2, members...) {
		equal(t, w.order(part).Code, p.OK)
	}
	equal(t, w.order(undo).Code, p.NotWaiting)
	equal(t, w.overview().Credit, 100)
}

func TestALargeMoveIsUndoneOverSeveralBlocksThatEachAddUp(t *testing.T) {
	const debtors = 10_000
	w, members := newWorld(t), append(slices.Repeat([]p.Opening{{Limit: 1, Balance: -1}}, debtors), p.Opening{Balance: debtors})
	for _, part := range partsOf(debtors/25, members...)[:25] {
		equal(t, w.order(part).Code, p.OK)
	}
	equal(t, w.order(p.Action{Kind: p.UndoMove}).Code, p.OK)
	for _, left := range []p.Amount{debtors - p.MoveStep, debtors - 2*p.MoveStep, 0} {
		o := w.overview()
		equal(t, [5]p.Amount{o.MovingIn, o.Limits, p.Amount(o.RowsToSettle), o.Funds, o.Sum}, [5]p.Amount{left, left, left})
		w.Clone().Apply(w.Height()+1, w.now, nil)
		w.restart()
		w.apply()
	}
}

func TestManyOpeningCreditsArePaidOverSeveralBlocks(t *testing.T) {
	const creditors = 9000
	w, members := newWorld(t), []p.Opening{{Name: "The old bank", Limit: creditors, Balance: -creditors}}
	for i := range creditors {
		members = append(members, p.Opening{Name: fmt.Sprint(i), Balance: 1})
	}
	for _, part := range partsOf(p.MaxOpenings, members...) {
		equal(t, w.order(part).Code, p.OK)
	}
	end := p.BooksOf(members, "").EndName()
	for _, left := range []p.Amount{creditors - 4096, creditors - 2*4096, 0} {
		equal(t, w.overview().MovingIn, left)
		equal(t, *fixture.Must(w.Reference(&p.Query{Height: w.Height(), Cursor: end[:]})) != p.Reference{}, left == 0)
		w.Clone().Apply(w.Height()+1, w.now, nil)
		w.restart()
		w.apply()
	}
	equal(t, w.overview().Credit, creditors)
}

func TestTheClerkBringsOldNumbersButNoPartOfAnyBalances(t *testing.T) {
	w, key := newWorld(t), fixture.Key("clerk")
	w.order(p.Action{Kind: p.AppointClerk, Clerk: p.Clerk{Key: p.PublicKeyOf(key), Limit: 100, Accounts: 9}})
	for _, part := range partsOf(1, p.Opening{Limit: 5, Balance: -5}, p.Opening{Balance: 5}, p.Opening{}) {
		equal(t, w.order(part, key).Code, p.NotAllowed)
	}
	equal(t, w.view(w.order(partsOf(1, p.Opening{MemberNo: "A7"})[0], key).Account).MemberNo, "A7")
}

func TestACorrectedNameKeepsItsNumberItsOriginAndItsPast(t *testing.T) {
	w := newWorld(t)
	id := w.order(partsOf(2, p.Opening{Name: "Uper Farm", MemberNo: "A7"}, p.Opening{Name: "Mill", MemberNo: "A77"})[0]).Account
	before := w.view(id)
	older := coop.OrderAfter(w.Point(), p.Action{Kind: p.RenameAccount, Account: id, Name: "Supper Farm"}, w.now+1000)
	for _, name := range []string{"Upper Fram", "Upper Farm"} {
		equal(t, w.order(p.Action{Kind: p.RenameAccount, Account: id, Name: name}).Code, p.OK)
	}
	equal(t, w.apply(older).Code, p.Superseded)
	equal(t, fixture.Must(w.Account(before.Height, id)).Name, "Uper Farm")
	w.restart()
	found := fixture.Must(w.Accounts(&p.Query{Height: w.Height(), Search: "a7"})).Accounts
	equal(t, len(found), 1)
	equal(t, found[0].Name+found[0].MemberNo, "Upper FarmA7")
	equal(t, found[0].Origin, before.Origin)
}

func TestAnOldNumberIsFoundWithOrWithoutItsZeros(t *testing.T) {
	w := newWorld(t)
	w.order(partsOf(3, p.Opening{Name: "Ada", MemberNo: "007"}, p.Opening{Name: "Ben", MemberNo: "70"}, p.Opening{Name: "Cy", MemberNo: "'071"})[0])
	for _, search := range []string{"7", "007", "070", "71", "'70"} {
		equal(t, len(fixture.Must(w.Accounts(&p.Query{Height: w.Height(), Search: search})).Accounts), 1)
	}
}

var couple = []p.Opening{{Name: "Ada", Limit: 100, Balance: -50}, {Name: "Ben", Limit: 100, Balance: 50}}

func TestUndoingAMoveLeavesNoDebtsOfDues(t *testing.T) {
	for rules, want := range map[int]p.Amount{3: -10, 4: 0} {
		underVersion(t, rules)
		w := newWorld(t)
		ada := w.order(partsOf(1, couple...)[0]).Account
		bystander := w.order(p.Action{Kind: p.OpenAccounts, Openings: []p.Opening{{Name: "Cy", Limit: 100}}}).Account
		w.order(p.Action{Kind: p.ChargeDues, Amount: 10})
		w.apply()
		equal(t, w.view(bystander).Balance, -10)
		w.restart()
		equal(t, w.order(p.Action{Kind: p.UndoMove}).Code, p.OK)
		w.apply()
		equal(t, w.view(ada).Balance, want)
		equal(t, w.overview().DuesOwed, 0)
		equal(t, w.overview().Funds, 10-want)
	}
}

func TestTheDuesOfAMoveWaitUntilItIsSettled(t *testing.T) {
	w, parts := newWorld(t), partsOf(1, couple...)
	ada := w.order(parts[0]).Account
	w.order(p.Action{Kind: p.ChargeDues, Amount: 10})
	w.apply()
	equal(t, w.view(ada).Balance, -50)
	ben := w.order(parts[1]).Account
	w.apply()
	equal(t, [2]p.Amount{w.view(ada).Balance, w.view(ben).Balance}, [2]p.Amount{-60, 50})
}

func TestAListIsRefusedIfAnotherHasComeSinceItWasChecked(t *testing.T) {
	for rules, want := range map[int]p.Code{3: p.OK, 4: p.Superseded} {
		underVersion(t, rules)
		w, checked := newWorld(t), func(w *world, parts []p.Action) (orders [][]byte) {
			for _, part := range parts {
				orders = append(orders, coop.OrderAfter(w.Point(), part, w.now+60_000))
			}
			return orders
		}
		sorted := partsUnder("sorted", 1, couple[1], couple[0])
		stalled := checked(w, sorted)
		for _, order := range checked(w, partsUnder("valley", 1, couple...)) { // Its first part does not overtake its second.
			equal(t, w.apply(order).Code, p.OK)
		}
		w.restart()
		for _, order := range stalled {
			equal(t, w.apply(order).Code, want)
		}
		for _, order := range checked(w, partsUnder("neighbours", 1, p.Opening{Limit: 7, Balance: -7}, p.Opening{Balance: 7})) {
			equal(t, w.apply(order).Code, p.OK)
		}
	}
}

func TestAMoveThatBeganUnderEarlierRulesIsFinishedOrUndoneUnderVersion4(t *testing.T) {
	for _, rules := range []int{2, 3} {
		for _, isFinished := range []bool{false, true} {
			underVersion(t, rules)
			w, parts := newWorld(t), partsOf(1, couple...)
			rest := coop.OrderAfter(w.Point(), parts[1], w.now+60_000)
			ada := w.order(parts[0]).Account
			for next := rules + 1; next <= 4; next++ {
				committee := nextCommittee()
				committee.Epoch, committee.Rules = uint32(next-rules), next
				equal(t, w.order(p.Action{Kind: p.ChangeCommittee, Committee: committee}).Code, p.OK)
				coop.Verifier.Rules = next
				w.restart()
			}
			if isFinished {
				equal(t, w.view(w.apply(rest).Account).Balance, 50)
			} else {
				equal(t, w.order(p.Action{Kind: p.UndoMove, Debts: []p.Debt{{Account: ada, Amount: 50}}}).Code, p.OK)
				equal(t, w.view(ada).Balance, 0)
			}
			equal(t, w.overview().MovingIn, 0)
		}
	}
}
