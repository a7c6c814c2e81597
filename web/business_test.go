package web_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	own "ferrowmere.coop/tallyline/member"
)

func TestLong_TheWalletAsksBeforeItPaysTheSameAgain(t *testing.T) {
	c := up(t)
	ada, mill := readyMember(t, c, "Ada", 400_00), c.OpenAccount("Mill", 0).Account
	ada.pay(mill, "12.50", "flour")
	ada.Press("Done")
	ada.draft(mill, "12.50", "")
	ada.See("You already paid them 12.50")
	ada.Inspect("pay-again")
	ada.Press("No, show that payment")
	ada.See("Let them scan this receipt", "flour")
	ada.Press("Done")
	ada.draft(mill, "12.50", "")
	ada.Press("Pay 12.50 again", "Done")
	ada.allConfirmed()
	ada.wantSpends(12_50, 12_50)
}

func TestLong_ABillsLinkAndPictureOpenTheWalletAndItsSellerSeesItPaid(t *testing.T) {
	c := up(t)
	mill, ada := readyMember(t, c, "Mill", 100_00), readyMember(t, c, "Ada", 400_00)
	mill.phone.Grant("durableStorage", "clipboardReadWrite", "clipboardSanitizedWrite")
	mill.phone.SetOnline(false)
	mill.Press("Get paid", "Bills", "New bill")
	mill.Type("Amount", "24")
	mill.Type("What is it for", "Flour <b>& oats")
	mill.Inspect("new-bill")
	mill.Press("Continue", "Copy the link")
	mill.See("Copied")
	link := mill.Eval(`() => navigator.clipboard.readText()`)
	mill.inspectInBothLanguages("bill", "Copy the link", "Copiar el enlace")
	mill.Press("Back", "Back")
	mill.Type("Amount", "6")
	mill.Inspect("till-with-bills")
	mill.Press("Show my request")
	mill.See("Send it as a bill")
	mill.Inspect("request-with-send")
	mill.Press("Send it as a bill")
	mill.Until("the picture", `() => document.querySelector(".bill canvas")`)
	picture := filepath.Join(t.TempDir(), "bill.png")
	require.NoError(t, os.WriteFile(picture, []byte(mill.phone.Download(func() { mill.Press("Save the picture") })), 0o600))
	mill.Press("Back")
	mill.See("Flour <b>& oats", "24.00", "6.00")
	mill.inspectInBothLanguages("bills", "may have been paid", "Puede que alguna")

	stranger := c.NewBrowser(t).Open(link)
	stranger.See("There is no wallet in this browser")
	stranger.Inspect("bill-with-no-wallet")
	ada.Page = ada.phone.Open(link[:80])
	ada.See("cut short")
	ada.Page = ada.phone.Open(link)
	ada.See("Check and pay", "Mill", "Name checked", "Flour <b>& oats")
	ada.Inspect("bill-to-pay")
	ada.Press("Pay 24.00", "Done", "Pay")
	ada.Choose(picture)
	ada.Press("Pay 6.00", "Done")
	ada.allConfirmed()
	ada.Page = ada.phone.Open(link)
	ada.See("See your history")
	ada.wantSpends(24_00, 6_00)

	mill.Press("Flour")
	mill.phone.SetOnline(true)
	mill.See("Paid", "+24.00")
	mill.Inspect("bill-paid")
	mill.Press("Back")
	mill.See("No bill from this device is unpaid")
}

func TestLong_AStandingOrderIsPaidOnceWhenTheWalletHasSignalAndSaysSoIfItIsNot(t *testing.T) {
	c := up(t)
	ada, mill := readyMember(t, c, "Ada", 100_00), c.OpenAccount("Mill", 0).Account
	order := func(amount, note string) {
		ada.Press("New standing order")
		ada.Type("Account number", mill.String())
		ada.Type("Amount", amount)
		ada.Type("What is it for", note)
		ada.Tick("Every week")
		ada.Inspect("new-standing-order")
		ada.Press("Continue")
		ada.See("Only this device")
		ada.Inspect("check-standing-order")
		ada.Press("Start, and pay today")
	}
	ada.phone.SetOnline(false)
	ada.Press("Pay", "Standing orders")
	order("60", "rent")
	order("50", "field")
	ada.See("rent", "field", "Not paid")
	ada.inspectInBothLanguages("standing-orders", "Every week", "Cada semana")
	ada.phone.Crash()
	ada.phone.SetOnline(true)
	// A browser saves the language late, so the crash may have undone its last change. This page starts no wallet.
	settings := ada.phone.Open(c.Origin + "/wallet/wallet.css")
	settings.Eval(`() => localStorage.setItem("language", "en")`)
	ada.reopen()
	ada.reopen()
	ada.See("is not paid yet", "enough spending money")
	ada.allConfirmed()
	ada.inspectInBothLanguages("standing-order-late", "enough spending money", "dinero para gastar suficiente")
	ada.Press("See the order")
	ada.Inspect("standing-order")
	ada.Press("Stop this standing order", "No, keep it")
	ada.See("is not paid yet")
	ada.Press("Stop this standing order")
	ada.See("Do you want to stop it?")
	ada.Inspect("stop-standing-order")
	ada.Press("Yes, stop it")
	ada.See("New standing order")
	ada.Press("Back", "Back")
	ada.allConfirmed()
	require.NotContains(t, ada.Text(), "not paid yet")
	require.Len(t, c.Statement(mill), 1)
}

func TestLong_AWalletOffersALostDevicesStandingOrderAndPaysItOnceItIsReviewed(t *testing.T) {
	c := up(t)
	ada, mill := readyMember(t, c, "Ada", 400_00), c.OpenAccount("Mill", 0).Account
	old := own.Account{Device: c.AddDevice(ada.key.Account, "", 1_00)}
	_, _, err := old.Order(sales.Schedule{ID: "rent / barn", To: mill, Amount: 6_00, Every: "day"}, time.UTC)
	require.NoError(t, err)
	fixture.Must(old.Sync(t.Context(), c.Client, client.PlanSync(old.Device, client.ForNews)))
	require.NoError(t, old.ShareStanding(t.Context(), c.Client))
	ada.reopen()
	ada.Press("Pay", "Standing orders")
	ada.See("has standing orders of its own")
	ada.Press("Back", "Back")
	require.NoError(t, c.Client.Retire(t.Context(), old.Device))
	ada.reopen()
	ada.See("no longer use had a standing order of 6.00", "Nobody pays it now")
	ada.Press("See the order")
	ada.inspectInBothLanguages("standing-order-left", "Every day", "Cada día")
	require.Empty(t, c.Statement(mill))
	ada.Press("It is right: go on paying")
	ada.Until("the order to be paid", `() => !document.querySelector(".notice.warn")`)
	ada.Press("Back", "Back", "Back")
	ada.See("Mill", "−6.00")
	ada.allConfirmed()
	require.NotEmpty(t, c.Statement(mill))
}

func TestLong_AStandingOrderThatComesBackIsShownAsUnpaid(t *testing.T) {
	ada := readyMember(t, up(t), "Ada", 100_00)
	ada.Press("Pay", "Standing orders", "New standing order")
	ada.Type("Account number", "19000070")
	ada.Type("Amount", "60")
	ada.Press("Continue", "Start, and pay today")
	ada.See("Not paid")
	ada.Press("19000070")
	ada.inspectInBothLanguages("standing-order-bounced", "the money came back", "el dinero ha vuelto")
}

func TestLong_AWalletAsksAgainAboutALinkWhenPayIsPressed(t *testing.T) {
	c := up(t)
	ada := readyMember(t, c, "Ada", 400_00)
	till, tablet := c.AddDevice(c.OpenAccount("Mill", 0).Account, "", 1_00), c.AddDevice(ada.key.Account, "Tablet", 60_00)
	request := fixture.Must(till.Invoice(25_00))
	link := own.Link(ada.Eval(`() => location.origin + location.pathname`), request)
	ada.Page = ada.phone.Open(link)
	ada.See("Pay 25.00")
	ada.Until("its sync to end", `async () => (await import("/wallet/sync.js")).betweenSyncs(async () => true)`)
	fixture.Must(tablet.Spend(fixture.Must(device.ParseInvoice(c.Roster.Ledger, request))))
	c.Sync(tablet)
	ada.Press("Pay 25.00")
	ada.See("See your history")
	ada.inspectInBothLanguages("bill-paid-elsewhere", "See your history", "historial")
	ada.Press("Show that payment")
	ada.See("Payment number", "25.00")
	require.Len(t, c.Statement(ada.key.Account), 1)
}

func TestLong_TheWalletAsksAboutWhatWasPaidSinceItsScreenWasDrawn(t *testing.T) {
	c := up(t)
	ada, mill := readyMember(t, c, "Ada", 400_00), c.OpenAccount("Mill", 0).Account
	ada.draft(mill, "12.50", "")
	ada.See("Pay 12.50")
	ada.Eval(`async () => (await (await import("/common/core.js")).call("pay", { account: "` + mill.String() + `", amount: 1250, attempt: "another tab's" })).id`)
	ada.Press("Pay 12.50")
	ada.See("You already paid them 12.50")
	ada.Press("Cancel", "Pay", "Standing orders", "New standing order")
	ada.Type("Account number", mill.String())
	ada.Type("Amount", "12.50")
	ada.Press("Continue")
	ada.See("You already paid them 12.50", "Start, and pay again")
	ada.Inspect("standing-order-again")
	ada.Press("Choose a later first day", "Back", "Back", "Back")
	ada.allConfirmed()
	ada.wantSpends(12_50)
}

func TestLong_ALinkThatWasOpenedWithSignalIsNotPaidWithoutAWarningOnceSignalHasGone(t *testing.T) {
	c := up(t)
	ada := readyMember(t, c, "Ada", 400_00)
	till := c.AddDevice(c.OpenAccount("Mill", 0).Account, "", 1_00)
	c.AddDevice(ada.key.Account, "Tablet", 1_00)
	ada.Until("it to hear of the tablet", `async () => (await import("/wallet/sync.js")).sync({ read: true }).then(() => true)`)
	ada.Page = ada.phone.Open(own.Link(ada.Eval(`() => location.origin + location.pathname`), fixture.Must(till.Invoice(5_00))) + ".")
	ada.See("Pay 5.00")
	require.NotContains(t, ada.Text(), "cannot tell")
	ada.phone.SetOnline(false)
	ada.Press("Pay 5.00")
	ada.See("cannot tell whether you have paid it")
	ada.Press("Pay 5.00", "Done")
	ada.phone.SetOnline(true)
	ada.allConfirmed()
	ada.wantSpends(5_00)
}

func TestLong_ABillsScreenSaysThatItMayBePaidUntilItHasAllTheNews(t *testing.T) {
	c := up(t)
	ada, payer := readyMember(t, c, "Ada", 100_00), c.AddDevice(c.OpenAccount("Mill", 100_00).Account, "", 50_00)
	ada.Press("Get paid", "Bills", "New bill")
	ada.Type("Amount", "9")
	ada.Press("Continue")
	ada.See("Waiting")
	ada.Until("its sync to end", `async () => (await import("/wallet/sync.js")).betweenSyncs(async () => true)`)
	ada.phone.SetOnline(false)
	fixture.Must(payer.Spend(device.Bill{To: ada.key.Account, Amount: 9_00, Ref: ada.Eval(`() => location.hash.replace("#sent/", "")`)}))
	for range client.NewestLines {
		fixture.Must(payer.Spend(device.Bill{To: ada.key.Account, Amount: 1}))
	}
	c.Sync(payer)
	ada.inspectInBothLanguages("bill-behind", "It may have been paid", "Puede que se haya pagado")
	ada.phone.SetOnline(true)
	ada.See("Paid")
	require.NotContains(t, ada.Text(), "may have been paid")
}

func TestLong_AWalletWhoseClockIsFarAheadDoesNotOfferToStartAnOrderThen(t *testing.T) {
	ada := readyMember(t, up(t), "Ada", 100_00)
	ada.Press("Pay", "Standing orders")
	ada.Eval(`() => { const now = Date.now; Date.now = () => now() + 400 * 86_400_000; }`)
	ada.Press("New standing order")
	ada.Type("Amount", "60")
	offered, err := time.Parse(time.DateOnly, ada.Eval(`() => document.querySelector("[name=first]").value`))
	require.NoError(t, err)
	require.WithinDuration(t, time.Now(), offered, 72*time.Hour)
}
