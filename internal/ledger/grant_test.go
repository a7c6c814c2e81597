package ledger_test

import (
	"testing"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	p "ferrowmere.coop/tallyline/protocol"
)

func (w *world) fund(limit p.Amount) {
	equal(w, w.order(p.Action{Kind: p.SetLimit, Account: p.Reserve, Amount: limit}).Code, p.OK)
}

func TestAdvancesStayWithinTheReservesLimitThoughItIsLoweredOrPaidInto(t *testing.T) {
	w, ada, _, _ := market(t)
	donor := w.open(5000, 1).phones[0]
	donor.sync(0)
	donor.Add(fixture.Spend(p.Reserve, 5000))
	donor.sync(0)
	w.wait(3 * fixture.Lifetime)
	for _, step := range [][2]p.Amount{{0, 0}, {100, 100}, {50, 100}, {300, 300}} {
		w.fund(10_000)
		w.fund(step[0])
		w.restart()
		ada.phones[1].sync(1000)
		equal(t, w.view(ada.id).Advanced, step[1])
		equal(t, fixture.Must(w.Overview(w.Height())).ReserveFree, 0)
	}
}

func TestALoweredLimitTakesHoldBeforeAnAdvanceIsRepaid(t *testing.T) {
	w, ada, d, _ := market(t)
	w.fund(300)
	w.wait(2 * fixture.Lifetime)
	ada.phones[1].sync(300)
	w.fund(100)
	limit, free := w.Reserve()
	equal(t, [2]p.Amount{limit, free}, [2]p.Amount{300, 0})
	w.order(p.Action{Kind: p.SetLimit, Account: ada.id, Amount: 100})
	d.surrender()
	d.sync(0)
	v := w.view(ada.id)
	equal(t, [2]p.Amount{v.Limit, v.Advanced}, [2]p.Amount{100, 200})
	equal(t, fixture.Must(w.Accounts(&p.Query{Height: w.Height(), Only: p.OnlyHeld})).Accounts[0].Account, ada.id)
}
