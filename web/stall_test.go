package web_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func TestLong_WithNoSignalBothSidesSeeTrueNamesAndNobodyCanPoseAsTheBakery(t *testing.T) {
	c := up(t)
	stall, ada := readyMember(t, c, "Millbrook Bakery", 200_00), readyMember(t, c, "Ada Thorne", 400_00)
	cheat := c.OpenAccount("Mallory", 0).Account
	stall.phone.SetOnline(false)
	ada.phone.SetOnline(false)
	stall.Press("Get paid", "4", "Show my request")
	request := stall.shownCode()

	ada.Press("Pay")
	ada.paste(strings.Replace(request, stall.key.Account.String(), cheat.String(), 1) + "&receiver-name=Millbrook+Bakery")
	ada.See("No checked name", cheat.String())
	ada.Inspect("pay-unnamed")
	require.NotContains(t, ada.Text(), "Millbrook")
	ada.Press("Pay 4.00", "Done")
	require.NotContains(t, ada.Text(), "Millbrook")

	ada.Press("Pay")
	ada.paste(request)
	ada.See("Millbrook Bakery", "Name checked")
	ada.Inspect("pay-named")
	ada.Press("Pay 4.00")
	stall.paste(ada.shownCode())
	stall.See("This payment is good", "from Ada Thorne")

	// A payer who shows no receipt is named by the next sync.
	tom := c.AddDevice(c.OpenAccount("Tom Reed", 100_00).Account, "", 100_00)
	fixture.Must(tom.Spend(device.Bill{To: stall.key.Account, Amount: 1_00}))
	c.Sync(tom)
	stall.phone.SetOnline(true)
	stall.Press("Done")
	stall.See("Tom Reed", "Ada Thorne")
}

func TestLong_AStallWarnsOfALostDeviceAndHoldsPayersToItsTerms(t *testing.T) {
	c := up(t)
	ada := readyMember(t, c, "Ada Thorne", 400_00)
	bakery := c.OpenAccount("Millbrook Bakery", 0)
	stolen := c.AddDevice(c.OpenAccount("Tom Reed", 100_00).Account, "", 100_00)
	c.Order(protocol.Action{Kind: protocol.ReportLost, Account: stolen.Identity().Account, Device: stolen.Identity().Device})

	ada.Press("Settings", "Sales with no signal")
	ada.Type("The most", "10")
	ada.Type("Days", "3")
	ada.See("only on this device")
	ada.Inspect("terms")
	ada.Press("Save")
	ada.Eval(`async () => { await (await import("/wallet/sync.js")).sync() }`)
	ada.phone.SetOnline(false)
	ada.Press("Wallet", "Get paid", "1", "2", "Show my request")
	ada.See("you have no signal")
	ada.Inspect("request-beyond-terms")
	bill := fixture.Must(device.ParseInvoice(c.Roster.Ledger, ada.shownCode()))
	require.Equal(t, device.Terms{Most: 10_00, Age: 3 * 24 * 60 * 60 * 1000}, bill.Terms)
	bill.Terms = device.Terms{}
	ada.paste(fixture.Must(c.AddDevice(c.OpenAccount("Bo", 100_00).Account, "", 100_00).Pay(bill)).Receipt)
	ada.See("Not checked yet", "beyond what you allow")
	ada.phone.SetOnline(true)
	ada.See("This payment is good", "It is final")

	ada.phone.SetOnline(false)
	ada.Press("Next customer", "Scan a receipt")
	ada.paste(fixture.Must(stolen.Pay(device.Bill{To: ada.key.Account, Amount: 1_00})).Receipt)
	ada.See("reported lost", "from Tom Reed")
	ada.Inspect("receipt-from-lost")

	ada.Press("Done", "Pay")
	ada.paste(device.InvoicePrefix + bakery.Account.String() + "?amount=TALLY:2&age=1")
	ada.Until("a second since the last sync", `async (lifetime) => Date.now() > (await import("/wallet/state.js")).state.expires - lifetime + 1000`,
		c.Roster.Charter.GrantLifetime.Std().Milliseconds())
	ada.Press("Pay 2.00")
	ada.See("Nothing was paid")
	ada.Inspect("outside-terms")
	require.Equal(t, "1", ada.Eval(`async () => (await import("/wallet/state.js")).state.unconfirmed`), "only the lost device's receipt")
}

func TestLong_APayerIsToldThatPartsOfAPrintedPriceAreNotAddedUp(t *testing.T) {
	c := up(t)
	ada, ferry := readyMember(t, c, "Ada Thorne", 20_00), c.AddDevice(c.OpenAccount("Ferry", 0).Account, "", 0)
	ada.phone.SetOnline(false)
	ada.Press("Pay")
	ada.paste(fixture.Must(ferry.StandingInvoice(30_00)))
	ada.Press("Pay a part now")
	ada.See("cannot add up")
	ada.Type("Amount", "3")
	ada.Press("Continue")
	ada.See("Check and pay", "tell them what is left of the 30.00")
	ada.Inspect("printed-part")
	require.NotContains(t, ada.Text(), "new code")
}

func TestLong_ABillInPartsBeyondTheTermsTurnsGoodOnceConfirmed(t *testing.T) {
	c := up(t)
	stall, tom := readyMember(t, c, "Millbrook Bakery", 200_00), c.AddDevice(c.OpenAccount("Tom Reed", 100_00).Account, "", 100_00)
	stall.call("setTerms", map[string]any{"most": "10"})
	stall.phone.SetOnline(false)
	stall.Press("Get paid", "3", "0")
	for _, ask := range []string{"Show my request", "Ask for the rest"} {
		stall.Press(ask)
		bill := fixture.Must(device.ParseInvoice(c.Roster.Ledger, stall.shownCode()))
		bill.Amount, bill.Terms = 15_00, device.Terms{}
		stall.paste(fixture.Must(tom.Pay(bill)).Receipt)
	}
	stall.See("Not checked yet", "beyond what you allow")
	stall.phone.SetOnline(true)
	stall.See("Paid in full", "30.00 of 30.00")
	stall.Inspect("parts-confirmed")
}

func TestLong_TermsOfZeroTakeNothingUnconfirmed(t *testing.T) {
	c := up(t)
	stall := readyMember(t, c, "Millbrook Bakery", 200_00)
	tom := c.AddDevice(c.OpenAccount("Tom Reed", 100_00).Account, "", 100_00)
	stall.phone.SetOnline(false)
	stall.Press("Settings", "Sales with no signal")
	stall.Type("The most", "0")
	stall.Press("Save", "Sales with no signal")
	stall.inspectInBothLanguages("terms-zero", "With 0", "Con 0")
	require.Equal(t, "0.00", stall.Eval(`() => document.querySelector("[name=amount]").value`))
	stall.Eval(`() => void (location.hash = "scanReceipt")`)
	stall.paste(fixture.Must(tom.Pay(device.Bill{To: stall.key.Account, Amount: 1})).Receipt)
	stall.See("beyond what you allow")
}

func TestLong_ANotesFieldCountsDownInAnyScript(t *testing.T) {
	c := up(t)
	ada, shop := readyMember(t, c, "Ada Thorne", 20_00), c.OpenAccount("Shop", 0).Account
	ada.Press("Pay", "Type an account number")
	ada.Type("Account number", shop.String())
	ada.Type("Amount", "1")
	ada.Type("What is it for", strings.Repeat("ж", 48))
	ada.See("The note is 3 letters too long.")
	ada.Inspect("note-too-long")
	ada.Type("What is it for", strings.Repeat("ж", 45))
	ada.See("The note is full.")
	ada.Press("Continue")
	ada.See("Check and pay", strings.Repeat("ж", 45))
	ada.Inspect("longest-note")
	ada.Press("Pay 1.00")
	ada.See("Let them scan this receipt")
}
