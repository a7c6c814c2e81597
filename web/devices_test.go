package web_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/protocol"
	"ferrowmere.coop/tallyline/web/internal/browsertest"
)

// payWithSignal pays what must first be fetched. On a busy machine the wallet may
// give up on the committee first, and the member then does as the screen says.
func (m *member) payWithSignal(label string) {
	m.t.Helper()
	m.Until("the receipt", `(label) => {
		[...document.querySelectorAll("button")].find((b) => !b.disabled && [label, "Try to pay it all"].includes(b.innerText))?.click();
		return document.body.innerText.includes("Payment made");
	}`, label)
	m.Press("Done")
}

func (m *member) carry(amount string) {
	m.t.Helper()
	m.Press("Settings", "Money on this device")
	m.Type("How much", amount)
	m.Press("Set this amount")
	m.See("This device now has", "Set to "+amount)
	m.Press("Done")
}

func (m *member) shownCode() string {
	m.t.Helper()
	m.phone.Grant("durableStorage", "clipboardReadWrite", "clipboardSanitizedWrite")
	m.Press("Copy as text")
	m.See("Copied")
	return m.Eval(`() => navigator.clipboard.readText()`)
}

func TestLong_ADeviceWithSignalCarriesLittleAndFetchesWhatAPaymentLacks(t *testing.T) {
	c := up(t)
	ada, mill := newMember(t, c, "Ada Thorne", 400_00), c.OpenAccount("Mill", 0).Account
	ada.Press("I have a recovery sheet")
	ada.paste(ada.key.Text())
	ada.Tick("Nearly always")
	ada.Press("Start")
	ada.See("Up to date", "Yours to spend with signal")
	ada.Inspect("home-with-signal")
	require.Less(t, ada.remaining(), protocol.Amount(100_00))

	ada.draft(mill, "450.00", "")
	ada.See("lets you pay only 400.00", "Yours to spend with signal")
	require.Less(t, c.Account(ada.key.Account).Escrow, protocol.Amount(100_00), "looking moves no credit")
	ada.Inspect("beyond-the-account")
	ada.Press("Cancel")
	ada.carry("20.00")
	require.EqualValues(t, 20_00, ada.remaining())
	ada.draft(mill, "300.00", "")
	ada.payWithSignal("Pay 300.00")
	ada.allConfirmed()
	ada.wantSpends(300_00)

	ada.reopen()
	ada.Press("Settings")
	ada.See("Set to 20.00", "Nearly always")
	ada.Press("Signal")
	ada.Tick("Not always")
	ada.Inspect("signal")
	ada.Press("Save", "Money on this device")
	ada.Inspect("carry-set")
	ada.Press("Back to automatic")
	ada.See("This device now has", "Automatic")
	ada.Press("Done")
	require.Greater(t, ada.remaining(), protocol.Amount(70_00))
}

func TestLong_WithNoSignalARequestIsPaidInPartsAndThePayeeAddsThemUp(t *testing.T) {
	c := up(t)
	stall, ada := readyMember(t, c, "Millbrook Bakery", 200_00), readyMember(t, c, "Ada Thorne", 400_00)
	ada.carry("70.00")
	tablet := c.AddDevice(ada.key.Account, "Stall tablet", 60_00)
	_, err := c.Client.Sync(t.Context(), tablet, 60_00)
	require.NoError(t, err)
	c.Order(protocol.Action{Kind: protocol.SetMain, Account: ada.key.Account, Device: tablet.Identity().Device})
	ada.Until("the tablet to be known", `async () => {
		await (await import("/wallet/sync.js")).sync();
		return (await import("/wallet/state.js")).state.funds.devices[1]?.main;
	}`)
	require.NotContains(t, ada.Text(), "main device")
	ada.phone.SetOnline(false)
	stall.phone.SetOnline(false)

	stall.Press("Get paid")
	stall.Type("Amount", "100")
	stall.Press("Show my request")
	request := stall.shownCode()
	ada.Press("Pay")
	ada.paste(request)
	ada.See("has 70.00, and needs signal to get the other 30.00", "Stall tablet")
	require.NotContains(t, ada.Text(), "Pay 100.00")
	ada.Inspect("does-not-fit")
	ada.Press("Pay a part now")
	ada.Inspect("part")
	ada.Type("Amount", "70")
	ada.Press("Continue")
	ada.See("pay the other 30.00 from the new code")
	ada.Press("Pay 70.00")

	stall.paste(ada.shownCode())
	stall.See("Still to pay", "30.00", "70.00 of 100.00")
	stall.Inspect("part-paid")
	stall.Press("Ask for the rest")
	bill, err := device.ParseInvoice(c.Roster.Ledger, stall.shownCode())
	require.NoError(t, err)
	paid, err := tablet.Pay(bill)
	require.NoError(t, err)
	stall.reopen()
	stall.Press("Get paid", "Scan a receipt")
	stall.paste(paid.Receipt)
	stall.See("Paid in full", "100.00 of 100.00, in 2 parts")
	stall.Inspect("paid-in-full")

	ada.Press("Done", "Pay")
	ada.paste(request)
	ada.See("At most 30.00 is left")
	require.NotContains(t, ada.Text(), "Pay 30.00")
	ada.phone.SetOnline(true)
	ada.Press("Back", "Back")
	ada.allConfirmed()
	ada.draft(stall.key.Account, "900.00", "")
	ada.Press("Make this my main device")
	ada.See("is set to have 70.00")
	ada.Inspect("offer-main")
	ada.Press("Make this my main device")
	ada.See("Your devices")
	require.True(t, c.Account(ada.key.Account).Devices[0].Main)
	ada.Press("Stall tablet")
	ada.Inspect("device")
	ada.Press("Make it my main device")
	ada.See("Your devices")
	require.True(t, c.Account(ada.key.Account).Devices[1].Main)
}

func TestLong_AWalletThatKnowsOfAPartOffersOnlyTheRest(t *testing.T) {
	c := up(t)
	ada := readyMember(t, c, "Ada Thorne", 400_00)
	till, tablet := c.AddDevice(c.OpenAccount("Mill", 0).Account, "", 1_00), c.AddDevice(ada.key.Account, "Tablet", 60_00)
	request, err := till.Invoice(25_00)
	require.NoError(t, err)
	bill, _ := device.ParseInvoice(c.Roster.Ledger, request)
	bill.Amount = 10_00
	_, err = tablet.Spend(bill)
	require.NoError(t, err)
	c.Sync(tablet)
	ada.Press("Up to date")
	ada.allConfirmed()
	ada.Press("Pay")
	ada.paste(request)
	ada.See("At most 15.00 is left")
	ada.Type("Amount", "15")
	ada.Press("Continue")
	ada.See("already paid 10.00 of this request", "Pay 15.00")
}

func TestLong_ADefaultAmountIsCheckedAgainWhenPayIsPressed(t *testing.T) {
	c := up(t)
	ada := readyMember(t, c, "Ada Thorne", 400_00)
	till, tablet := c.AddDevice(c.OpenAccount("Mill", 0).Account, "", 1_00), c.AddDevice(ada.key.Account, "Tablet", 60_00)
	request, err := till.Invoice(25_00)
	require.NoError(t, err)
	ada.Press("Pay")
	ada.paste(request)
	ada.See("Pay 25.00")
	bill, _ := device.ParseInvoice(c.Roster.Ledger, request)
	bill.Amount = 10_00
	_, err = tablet.Spend(bill)
	require.NoError(t, err)
	c.Sync(tablet)
	ada.Until("news of the part", `async () => {
		await (await import("/common/core.js")).call("sync", {});
		return (await (await import("/common/core.js")).call("view")).payments.length > 0;
	}`)
	ada.Press("Pay 25.00")
	ada.See("At most 15.00 is left")
}

func TestLong_FiveDeadDevicesLockNobodyOutAndTheWalletSaysHowTheirCreditComesBack(t *testing.T) {
	c := up(t)
	ada := newMember(t, c, "Ada Thorne", 400_00)
	for range protocol.MaxDevices {
		c.AddDevice(ada.key.Account, "Computer", 10_00)
	}
	ada.Press("I have a recovery sheet")
	ada.paste(ada.key.Text())
	ada.See("Computer 5", "Last used", "tick at least one")
	ada.Press("Start")
	ada.See("already has five devices")
	ada.Inspect("replace")
	for _, name := range []string{"Computer", "Computer 2", "Computer 3", "Computer 4", "Computer 5"} {
		ada.Tick(name)
	}
	ada.Press("Start")
	ada.See("Up to date", "50.00 is tied up")
	ada.Inspect("home-tied-up")
	require.Greater(t, ada.remaining(), protocol.Amount(200_00))
	require.Equal(t, "lost lost lost lost lost Computer 6", devicesOf(c, ada.key.Account))

	ada.Press("How it comes back")
	ada.See("If it turns up", "cannot lend you the remaining 50.00")
	c.Order(protocol.Action{Kind: protocol.SetLimit, Account: protocol.Reserve, Amount: 1000_00})
	c.Order(protocol.Action{Kind: protocol.SetAdvanceCap, Account: ada.key.Account, Amount: 30_00})
	ada.Until("news of the reserve", `async () => {
		await (await import("/wallet/sync.js")).sync();
		return document.body.innerText.includes("can lend you up to 30.00");
	}`)
	ada.See("If not, from ", "cannot lend you the remaining 20.00")
	ada.Inspect("tied-up")

	second := &member{t: t, Page: browsertest.NewBrowser(t).Open(c.Origin + "/#restore/" + ada.key.Text())}
	second.Type("Name", "Phone")
	second.Tick("Computer 6")
	second.Press("Start")
	second.See("Up to date")
	require.Equal(t, "lost lost lost lost lost lost Phone", devicesOf(c, ada.key.Account))
}

func devicesOf(c *browsertest.Committee, account protocol.AccountID) string {
	var names []string
	for _, d := range c.Account(account).Devices {
		if d.Lost {
			d.Name = "lost"
		}
		names = append(names, d.Name)
	}
	return strings.Join(names, " ")
}

func TestLong_CancellingWhileCreditIsFetchedPaysNothing(t *testing.T) {
	c := up(t)
	ada, mill := readyMember(t, c, "Ada Thorne", 400_00), c.OpenAccount("Mill", 0).Account
	ada.draft(mill, "390.00", "")
	ada.Until("a way to pay", `() => document.querySelector("form")`)
	answers := make(chan struct{})
	ada.phone.Network.Tamper(func(_ *http.Request, _, body []byte) []byte {
		<-answers
		return body
	})
	ada.Eval(`() => {
		document.querySelector("form").requestSubmit();
		return new Promise((left) => { onhashchange = left; location.hash = "home"; }).then(() => {});
	}`)
	close(answers)
	ada.Eval(`async () => { await (await import("/wallet/sync.js")).sync() }`)
	ada.pay(mill, "1.00", "")
	ada.Press("Done")
	ada.allConfirmed()
	ada.wantSpends(1_00)
}
