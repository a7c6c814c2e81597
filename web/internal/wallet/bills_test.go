package wallet

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/member"
	"ferrowmere.coop/tallyline/protocol"
)

func TestALinkOpensAtItsAmountMonthsLaterAndWarnsIfAnotherDeviceMayHavePaid(t *testing.T) {
	n := newTown(t)
	shop := n.member()
	ada, spare := n.household()
	id := fixture.Must(shop.SendRequest(t.Context(), *shop.ask("9"))).ID
	link := &Request{Text: fixture.Must(shop.Bill(t.Context(), BillAt{id, "https://wallet.example/"})).Link}
	n.Pass(90 * day)
	spare.sync()
	ada.use(noSignal)
	for _, unheard := range []bool{true, false} {
		draft := ada.scan(link)
		require.Equal(t, []any{protocol.Amount(9_00), unheard}, []any{draft.Amount, draft.Unheard})
		ada.use(nil)
	}
	ada.sync()
	ada.pay(link, 0)
	ada.sync()
	require.Equal(t, protocol.Amount(9_00), spare.scan(link).Earlier)
	require.Len(t, fixture.Must(shop.UnpaidBills(t.Context(), After{})).Bills, 1)
	shop.sync()
	require.Empty(t, fixture.Must(shop.UnpaidBills(t.Context(), After{})).Bills)
}

func (p *phone) linkFor(amount string) *Request {
	return &Request{Text: member.Link("https://wallet.example/", p.ask(amount).Text)}
}

func TestALinkIsAskedAboutAsItIsPaidAndItsPaymentIsConfirmedAtOnce(t *testing.T) {
	n := newTown(t)
	ada, spare := n.household()
	link := n.member().linkFor("9")
	open := spare.scan(link)
	ada.pay(link, 0)
	spare.use(noSignal)
	require.Equal(t, AskAgain, protocol.CodeOf(errOf(spare.Pay(t.Context(), open))))
	require.True(t, spare.scan(link).Unheard, "though the link is new, and the device has just synced")
	spare.use(nil)
	require.Equal(t, device.AlreadyPaid, protocol.CodeOf(errOf(spare.Pay(t.Context(), open))))
}

func TestARequestIsAskedAboutAsItIsPaidAndItsPaymentIsConfirmedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newTown(t)
		ada, spare := n.household()
		for first, refusal := range map[protocol.Amount]protocol.Code{9_00: device.AlreadyPaid, 4_00: AskAgain} {
			request := n.member().ask("9")
			drafts := []Draft{ada.scan(request), spare.scan(request)}
			drafts[0].Amount = first
			fixture.Must(ada.Pay(t.Context(), drafts[0]))
			require.Equal(t, refusal, protocol.CodeOf(errOf(spare.Pay(t.Context(), drafts[1]))))
			require.Equal(t, first, spare.scan(request).Earlier)
		}
	})
}

func TestATillForStaffThatOpensALinkSaysThatItOnlyTakesPayments(t *testing.T) {
	n := newTown(t)
	till := n.open(map[string]*device.Memory{})
	joining := Joining{Key: n.account()}
	joining.ReceiveOnly = true
	fixture.Must(till.Join(t.Context(), joining))
	till.sync()
	require.Equal(t, protocol.ReceiveOnly, protocol.CodeOf(errOf(till.ReadRequest(t.Context(), Scanned{n.member().linkFor("9").Text}))))
}

func TestAWalletOnASlowLinkStillPaysALinkOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newTown(t)
		ada, spare := n.household()
		link := n.member().linkFor("9")
		for _, p := range []*phone{ada, spare} {
			p.use(func(deliver func()) error {
				time.Sleep(5 * time.Second)
				deliver()
				return nil
			})
		}
		draft := ada.scan(link)
		require.False(t, draft.Unheard)
		paid := fixture.Must(ada.Pay(t.Context(), draft))
		require.Equal(t, paid.Seq, fixture.Must(ada.device.Status()).Confirmed)
		require.Equal(t, protocol.Amount(9_00), spare.scan(link).Earlier)
		time.Sleep(time.Minute) // for the calls that lost a race
	})
}

func TestAMemberSeesThatTheStewardsMayHavePaidARequestBeforePayingIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := town{ledgertest.Found(ledgertest.Options{Rules: 3}), t} // whose lines name no bill
		ada, spare := n.household()
		shop := n.member()
		request := shop.ask("9")
		draft, lost := spare.scan(request), ada.device.Identity()
		n.Order(protocol.Action{Kind: protocol.SetLimit, Account: lost.Account, Amount: 5000_00})
		n.Order(protocol.Action{Kind: protocol.ReportLost, Account: lost.Account, Device: lost.Device})
		n.Order(protocol.Action{Kind: protocol.ChargePayer, Account: lost.Account, To: draft.Account, Amount: 9_00, Spend: protocol.SpendID{Device: lost.Device, Seq: 1}})

		require.Equal(t, AskAgain, protocol.CodeOf(errOf(spare.Pay(t.Context(), draft))))
		draft = spare.scan(request)
		require.Equal(t, []protocol.Amount{9_00, 0}, []protocol.Amount{draft.Charged, draft.Amount})
		draft.Amount = 9_00
		fixture.Must(spare.Pay(t.Context(), draft))
	})
}
