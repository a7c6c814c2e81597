package wallet

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/member"
	"ferrowmere.coop/tallyline/protocol"
)

func TestAReceiptThatAnswersNoSingleRequestIsGoodAtOneTillOnly(t *testing.T) {
	n, ctx := newTown(t), t.Context()
	sheet, ada := n.account(), n.member()
	office, gate := n.join(sheet), n.join(sheet) // the office has not heard of the gate
	fare := new(fixture.Must(gate.Request(ctx, Asking{Amount: "2", Note: strings.Repeat("Fare @till9 ", 3), Standing: true})))
	goodAt := func(request *Request, tills ...*phone) (good []protocol.DeviceID) {
		receipt := ada.pay(request, 2_00)
		for _, till := range tills {
			if till.take(receipt, nil).Pending == protocol.OK {
				good = append(good, till.id())
			}
		}
		return good
	}
	for range 2 {
		require.Equal(t, []protocol.DeviceID{gate.id()}, goodAt(fare, office, gate))
		require.Equal(t, []protocol.DeviceID{office.id()}, goodAt(&Request{Text: office.Wallet.account().String()}, office, gate))
		office.sync()
	}
	for _, p := range gate.view().Payments {
		require.NotContains(t, p.Note, member.WithTill("", gate.id()))
	}

	_, till := sales.SplitTill("4 pies @50")
	require.Zero(t, till)

	// A receipt that is only beyond the terms turns good once it is confirmed, so that must not be the reason given.
	fixture.Must(office.SetTerms(ctx, TypedTerms{Most: "1"}))
	require.Equal(t, device.WrongTill, office.take(ada.pay(fare, 0), nil).Pending)
	fixture.Must(office.SetTerms(ctx, TypedTerms{}))
}

func TestNoDeviceInheritsTheReceiptsOfATillThatIsGone(t *testing.T) {
	n, ctx := newTown(t), t.Context()
	sheet, ada := n.account(), n.member()
	office, gate := n.join(sheet), n.join(sheet)
	fare := new(fixture.Must(gate.Request(ctx, Asking{Amount: "2", Standing: true})))
	receipt := ada.pay(fare, 0)
	require.Zero(t, gate.take(receipt, nil).Pending)
	ada.sync()
	fixture.Must(gate.Retire(ctx, None{}))
	gate = n.join(sheet)
	office.sync()
	for _, till := range []*phone{office, gate} {
		require.Equal(t, device.WrongTill, till.take(receipt, nil).Pending)
	}
	fare = new(fixture.Must(gate.Request(ctx, Asking{Amount: "2", Standing: true})))
	require.Zero(t, gate.take(ada.pay(fare, 0), nil).Pending, "the code is printed again")
}

// refund pays back some of a payment, and returns the receipt.
func (p *phone) refund(id, amount string) string {
	ctx := p.t.Context()
	id = fixture.Must(p.Pay(ctx, fixture.Must(p.DraftRefund(ctx, Refunding{id, amount})))).ID
	return fixture.Must(p.Receipt(ctx, Made{fixture.Must(p.Payment(ctx, Lookup{id})).Receipt}))
}

func TestATillDoubtsAReceiptThatItKnowsWasRefunded(t *testing.T) {
	for _, by := range []string{"the till, with no signal", "another device"} {
		t.Run(by, func(t *testing.T) {
			n := newTown(t)
			office, gate := n.household()
			ada := n.member()
			fare := new(fixture.Must(gate.Request(t.Context(), Asking{Amount: "3", Standing: true})))
			refunded, other := ada.pay(fare, 0), ada.pay(fare, 0)
			ada.sync()
			office.sync()
			gate.sync()
			if id := fmt.Sprintf("%d:1", ada.id()); by == "another device" {
				// No wallet would, since the payment is the gate's to refund.
				unchecked := fixture.Must(device.Open(office.lists["device"].Clone(), device.Config{Roster: n.Founding, Now: n.Now, Light: true}))
				fixture.Must(unchecked.Spend(device.Bill{To: ada.Wallet.account(), Amount: 3_00, Refund: protocol.SpendID{Device: ada.id(), Seq: 1}}))
				n.Confirm(fixture.Must(unchecked.Report()).Command)
				gate.sync()
			} else {
				gate.refund(id, "1")
			}
			require.Equal(t, device.WrongTill, gate.take(refunded, nil).Pending)
			require.Zero(t, gate.take(other, nil).Pending)
		})
	}
}

func TestARefundsReceiptIsGoodOnlyAtTheDeviceThatPaid(t *testing.T) {
	n := newTown(t)
	main, spare := n.household()
	stall := n.member()
	receipt := stall.refund(stall.take(spare.pay(stall.ask("3"), 0), nil).ID, "3")
	require.Equal(t, device.WrongTill, main.take(receipt, nil).Pending)
	require.Zero(t, spare.take(receipt, nil).Pending)
}

func TestAMainDeviceThatKnowsItWasReplacedDoubtsAReceiptThatNamesNoDevice(t *testing.T) {
	n := newTown(t)
	sheet, ada := n.account(), n.member()
	old := n.join(sheet)
	fresh := n.join(sheet, old)
	require.Equal(t, protocol.Lost, old.sync().Stopped)
	n.Pass(15 * day)
	fresh.sync()
	ada.sync() // or else the old one might have taken the receipt
	receipt := ada.pay(&Request{Text: fresh.Wallet.account().String()}, 5_00)
	require.Zero(t, fresh.take(receipt, nil).Pending)
	require.Equal(t, device.WrongTill, old.take(receipt, nil).Pending)
}

func TestAmongTillsForStaffTheOldestInUseTakesAReceiptThatNamesNoDevice(t *testing.T) {
	n := newTown(t)
	sheet, ada := n.account(), n.member()
	gone, till := n.join(sheet), n.open(map[string]*device.Memory{})
	fixture.Must(till.Join(t.Context(), Joining{Key: sheet, NewDevice: client.NewDevice{ReceiveOnly: true}}))
	fixture.Must(gone.Retire(t.Context(), None{}))
	till.sync()
	ada.sync()
	require.Zero(t, till.take(ada.pay(&Request{Text: till.Wallet.account().String()}, 5_00), nil).Pending)
}

func TestAPrintedCodesNoteCannotNameAnotherTill(t *testing.T) {
	n := newTown(t)
	sheet, ada := n.account(), n.member()
	office, gate := n.join(sheet), n.join(sheet)
	note := fmt.Sprintf("till-%d-eggs", office.id())
	eggs := new(fixture.Must(gate.Request(t.Context(), Asking{Amount: "2", Note: note, Standing: true})))
	receipt := ada.pay(eggs, 0)
	require.Zero(t, gate.take(receipt, nil).Pending)
	require.Equal(t, device.WrongTill, office.take(receipt, nil).Pending)
	require.Equal(t, note, gate.view().Payments[0].Note)
}

func TestATillAsksForTheRestOfNoOtherTillsBill(t *testing.T) {
	n := newTown(t)
	a, b := n.household()
	payer, bill := n.member(), a.ask("50.01")
	first := b.take(payer.pay(bill, 1), nil)
	require.Equal(t, device.WrongTill, first.Pending)
	require.Nil(t, first.Parts, "the request for the rest would be good at both tills")

	rest := fixture.Must(b.device.Collect(bill.Reference, 0))
	require.Equal(t, b.id(), sales.TillOf(rest.Ref))
	require.NotContains(t, rest.Rest, bill.Reference)
}

func TestAPaymentFromTheTillsOwnAccountIsNoSale(t *testing.T) {
	n := newTown(t)
	main, till := n.household()
	bill := till.ask("20")
	asked := fixture.Must(device.ParseInvoice(till.device.Roster().Ledger, bill.Text))
	asked.Amount = 15_00
	receipt := fixture.Must(main.device.Pay(asked)).Receipt
	got := fixture.Must(till.Receive(t.Context(), Receiving{Text: receipt, Request: bill}))
	require.True(t, got.Own && got.Unasked && got.Parts == nil)
	require.Zero(t, till.view().Arriving)

	main.sync()
	till.sync()
	takings := fixture.Must(till.Takings(t.Context(), Day{To: math.MaxInt64}))
	require.Equal(t, []int{0, 0}, []int{int(takings.Total), takings.Sales})
	require.EqualValues(t, 15_00, till.take(n.member().pay(bill, 5_00), bill).Parts.Due)
}

func TestTheTillsOwnPaymentLeavesABillOpen(t *testing.T) {
	n := newTown(t)
	main, till := n.household()
	ada, bill := n.member(), till.ask("50")
	part := till.take(ada.pay(bill, 10_00), bill)
	ada.sync()
	fixture.Must(main.device.Pay(fixture.Must(device.ParseInvoice(till.device.Roster().Ledger, part.Parts.Next.Text))))
	main.sync()
	till.sync()
	want := []sales.OpenBill{{To: till.Wallet.account(), Ref: bill.Reference, Due: 40_00}}
	require.Equal(t, want, till.openBills())
}
