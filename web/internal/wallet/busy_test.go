package wallet

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/ordered"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/member"
)

// payOften makes small payments to a stall, with no signal.
func (p *phone) payOften(stall *phone, times int) {
	for range times {
		fixture.Must(p.device.Spend(device.Bill{To: stall.Wallet.account(), Amount: 1, Ref: sales.WithTill("", stall.device.Identity().Device)}))
	}
}

// syncWhole syncs, and fetches all that the history lacks.
func (p *phone) syncWhole() View {
	for p.sync().HistoryLacks {
		fixture.Must(p.FillHistory(p.t.Context(), None{}))
	}
	return p.view()
}

func TestABillPaidTwiceIsMarkedThoughManySalesCameBetween(t *testing.T) {
	n := newTown(t)
	stall, ada, bob := n.member(), n.member(), n.member()
	request := stall.ask("50")
	ada.pay(request, 0)
	ada.sync()
	stall.sync()
	ada.payOften(stall, 3*client.NewestLines)
	ada.sync()
	n.Pass(time.Minute)
	bob.pay(request, 0)
	bob.sync()
	if stall.syncWhole().Payments[0].Excess != 50_00 {
		t.Error("the second payment has no mark on the first screen")
	}
	if fixture.Must(stall.Search(t.Context(), member.Search{Limit: 50})).Payments[0].Excess != 50_00 {
		t.Error("the second payment has no mark in the history")
	}
}

func TestTheFirstScreenListsTheNewestSaleThoughItsPayersClockWasSlow(t *testing.T) {
	n, ctx := newTown(t), t.Context()
	stall, ada, bob := n.member(), n.member(), n.member()
	request := stall.ask("8")
	ada.pay(request, 0) // as a slow clock would date what the till notices below
	n.Pass(time.Hour)
	bob.payOften(stall, 3*client.NewestLines)
	n.Pass(time.Hour)
	ada.sync()
	sale := stall.sync().Payments[0]
	stall.notice(request)
	bob.sync()
	listed := stall.syncWhole().Payments
	require.Equal(t, sale.ID, fixture.Must(stall.Search(ctx, member.Search{Limit: 50})).Payments[0].ID)
	if !slices.ContainsFunc(listed, func(p *Payment) bool { return p.ID == sale.ID }) {
		t.Error("the first screen leaves out the sale that the history has first")
	}
}

func TestWhatABillHasBroughtCountsOldPartsButNotRefunds(t *testing.T) {
	n, ctx := newTown(t), t.Context()
	stall, ada := n.member(), n.member()
	request := stall.ask("100")
	paid := func() int { return int(fixture.Must(stall.own.Bill(*request)).Paid) }
	ada.pay(request, 60_00)
	ada.sync()
	first := stall.sync().Payments[0]
	ada.payOften(stall, 3*client.NewestLines)
	ada.sync()
	n.member().pay(request, 40_00) // the till never hears of it
	stall.syncWhole()
	require.Equal(t, 60_00, paid())
	fixture.Must(stall.Pay(ctx, fixture.Must(stall.DraftRefund(ctx, Refunding{ID: first.ID, Amount: "25"}))))
	require.Equal(t, 35_00, paid())
}

// pagesRead counts the pages of the table that a new tab reads to do something.
func (p *phone) pagesRead(do func(*Wallet)) int {
	config := p.config
	config.Rows, p.pages.Reads = ordered.Paged(p.pages), 0
	do(fixture.Must(Open(config)))
	p.t.Logf("it read %d of %d pages", p.pages.Reads, len(p.pages.Stored))
	return p.pages.Reads
}

func TestTheFirstScreenReadsFewPagesAfterManyPayersHadNoSignal(t *testing.T) {
	n := newTown(t)
	stall := n.member()
	var payers []*phone
	for range 10 {
		payers = append(payers, n.member())
	}
	for _, p := range payers {
		p.payOften(stall, client.NewestLines-1)
	}
	for _, p := range payers {
		n.Pass(time.Second)
		p.payOften(stall, 1)
	}
	for _, p := range payers {
		p.sync()
		stall.syncWhole()
	}
	if read := stall.pagesRead(func(w *Wallet) { fixture.Must(w.View(t.Context(), None{})) }); read > 4 {
		t.Errorf("the first screen read %d pages for four rows", read)
	}
}

func TestASaleReadsNoOldPageThoughAPaymentOnItIsDatedAhead(t *testing.T) {
	n := newTown(t)
	stall, bob := n.member(), n.member()
	config := bob.config
	config.Now = func() time.Time { return n.Now().Add(day) }
	fixture.Must(fixture.Must(Open(config)).device.Spend(device.Bill{To: stall.Wallet.account(), Amount: 1}))
	bob.sync()
	ada := n.member()
	ada.payOften(stall, 3*client.NewestLines)
	ada.sync()
	stall.syncWhole()
	n.Pass(time.Hour)
	n.member()
	stall.sync()
	request := stall.ask("8")
	if read := stall.pagesRead(func(w *Wallet) { fixture.Must(w.device.Collect(request.Reference, 0)) }); read > 2 { // the root, and the one with the head and the bills
		t.Errorf("adding up a new bill read %d pages", read)
	}
}
