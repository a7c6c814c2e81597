package web_test

import (
	"strings"
	"testing"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func TestLong_AReceiptThatCannotBeJudgedIsPendingUntilThereIsSignal(t *testing.T) {
	c := up(t)
	payer := c.AddDevice(c.OpenAccount("Tom", 100_00).Account, "", 50_00)
	stall := readyMember(t, c, "Millbrook Bakery", 200_00)
	stall.phone.SetOnline(false)
	stall.Press("Get paid", "Scan a receipt")
	stall.paste(fixture.Must(payer.Pay(device.Bill{To: stall.key.Account, Amount: 5_00})).Receipt)
	stall.See("Not checked yet", "+5.00", "Do not ask them to pay again")
	stall.Inspect("receipt-pending")
	stall.Press("Done")
	stall.See("Not checked")

	c.Sync(payer)
	stall.phone.SetOnline(true)
	stall.allConfirmed()
	stall.wantSpends(5_00)
}

func TestLong_APayerIsToldOfABounceAndOfARequestThatIsPaidAlready(t *testing.T) {
	c := up(t)
	ferry := c.AddDevice(c.OpenAccount("Ferry", 10_00).Account, "", 1_00)
	ada := readyMember(t, c, "Ada Thorne", 400_00)
	ada.draft(800_000, "9.00", "")
	ada.Press("Pay 9.00")
	ada.See("Payment failed", "Not paid", "no account with that number")
	ada.Press("Back")
	ada.See("Up to date")
	if text := ada.Text(); strings.Contains(text, "Confirmed") {
		t.Errorf("after a bounce, the wallet says:\n%s", text)
	}

	single, standing := fixture.Must(ferry.Invoice(3_00)), fixture.Must(ferry.StandingInvoice(3_00))
	for _, request := range []string{standing, standing, single} {
		ada.Press("Pay")
		ada.paste(request)
		ada.Press("Pay 3.00")
		ada.See("Let them scan this receipt")
		ada.Press("Done")
	}
	ada.Press("Pay")
	ada.paste(single)
	ada.See("already paid this request")
	ada.Inspect("paid-already")
	ada.Press("Back", "Back", "Get paid", "Print a code", "Continue")
	ada.See("Print it")
	ada.Inspect("standing-request")
}

func TestLong_AWalletWithAReceiptThatWaitsIsRemovedIfItsMemberInsists(t *testing.T) {
	c := up(t)
	ada := readyMember(t, c, "Ada Thorne", 400_00)
	tom := c.AddDevice(c.OpenAccount("Tom", 100_00).Account, "", 100_00)
	for range protocol.StretchEntries {
		fixture.Must(tom.Spend(device.Bill{To: tom.Identity().Account, Amount: 1}))
	}
	ada.call("receive", map[string]any{"text": device.WithoutStretches(fixture.Must(tom.Pay(device.Bill{To: ada.key.Account, Amount: 1})).Receipt)})
	ada.Press("Settings", "Remove this device", "Remove this device")
	ada.See("not confirmed yet", "may never be paid")
	ada.Inspect("remove-anyway")
	ada.Press("Remove it anyway")
	ada.See("This device is removed", "Erase the wallet from it")
}

func TestLong_ARemovedWalletShowsWhatItIsOwedAndCanHandItInAgain(t *testing.T) {
	c := up(t)
	ada := readyMember(t, c, "Ada Thorne", 400_00)
	tom := c.AddDevice(c.OpenAccount("Tom", 100_00).Account, "", 100_00)
	for range protocol.StretchEntries {
		fixture.Must(tom.Spend(device.Bill{To: tom.Identity().Account, Amount: 1}))
	}
	whole := fixture.Must(tom.Pay(device.Bill{To: ada.key.Account, Amount: 17_35})).Receipt
	ada.call("receive", map[string]any{"text": device.WithoutStretches(whole)})
	ada.Press("Settings", "Remove this device", "Remove this device")
	ada.See("may never be paid", "17.35", "Receipt number")
	ada.Press("Remove it anyway")
	ada.See("This device is removed", "17.35", "Receipt number")
	ada.inspectInBothLanguages("removed-unpaid", "If you erase the wallet, you may never be paid", "Si borras la cartera, puede que nunca")

	ada.Eval(`async (text) => (await import("/common/core.js")).call("receive", { text }).catch(() => {})`, whole) // as from another tab
	ada.Press("Try again")
	ada.Until("the payment", `async () => (await import("/wallet/state.js")).state.payments.some((p) => p.amount === 1735 && p.status === "confirmed") && !document.body.innerText.includes("Receipt number")`)
	ada.See("Erase the wallet from it")
}

func TestLong_AWalletThatWasReportedLostSettlesItsReceiptsAndRetires(t *testing.T) {
	c := up(t)
	ada := readyMember(t, c, "Ada Thorne", 400_00)
	tom := c.AddDevice(c.OpenAccount("Tom", 100_00).Account, "", 100_00)
	ada.phone.SetOnline(false)
	ada.call("receive", map[string]any{"text": fixture.Must(tom.Pay(device.Bill{To: ada.key.Account, Amount: 5_00})).Receipt})
	fixture.Must(tom.Spend(device.Bill{To: ada.key.Account, Amount: 1}))
	c.Sync(tom)
	c.Order(protocol.Action{Kind: protocol.ReportLost, Account: ada.key.Account, Device: c.Account(ada.key.Account).Devices[0].Device})
	ada.phone.SetOnline(true)
	ada.See("reported lost", "Confirmed")
	ada.Press("Settings", "Remove this device", "Remove this device")
	ada.See("This device is removed")
}
