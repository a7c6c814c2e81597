package web_test

import (
	"crypto/ed25519"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
	"ferrowmere.coop/tallyline/web/internal/browsertest"
)

// uncheckableReceipt needs no key and no account. It names a committee that does not exist, so a till keeps it as not checked.
func uncheckableReceipt(c *browsertest.Committee, from protocol.AccountID, id protocol.SpendID, to protocol.AccountID, amount protocol.Amount) string {
	model := c.AddDevice(c.OpenAccount("Anybody", 100_00).Account, "", 50_00)
	r := fixture.Must(device.ParseReceipt(fixture.Must(model.Pay(device.Bill{To: to, Amount: amount})).Receipt))
	_, key, _ := ed25519.GenerateKey(nil)
	s, p := r.Grant.Result.Standing, &r.Payment
	s.Account, s.Device, s.Key, s.Tip = from, id.Device, protocol.PublicKeyOf(key), id.Seq-1
	p.Device, p.Key, p.Since, p.Seq = id.Device, s.Key, s.Tip, id.Seq
	r.Grant.Outcome.Epoch, p.Epoch = 1, 1
	r.Grant.Outcome.Results = r.Grant.Path.Root(r.Grant.Result.Leaf())
	p.Sign(c.Roster.Ledger, key)
	return device.FormatReceipt(r)
}

func (m *member) keepUnchecked(receipt string) {
	m.t.Helper()
	m.Press("Get paid", "Scan a receipt")
	m.paste(receipt)
	m.See("Not checked yet")
	m.Press("Done")
}

// The id of a payment changes when it is confirmed, if the till keeps a forgery with its number.
func TestLong_ATillDoesNotTakeOnePartOfABillForTheNext(t *testing.T) {
	c := up(t)
	stall := readyMember(t, c, "Millbrook Bakery", 200_00)
	mallory := c.AddDevice(c.OpenAccount("Mallory", 100_00).Account, "", 100_00)
	stall.phone.SetOnline(false)
	stall.keepUnchecked(uncheckableReceipt(c, mallory.Identity().Account, protocol.SpendID{Device: mallory.Identity().Device, Seq: 1}, stall.key.Account, 1))

	stall.Press("Get paid", "8", "0", "Show my request")
	bill := fixture.Must(device.ParseInvoice(c.Roster.Ledger, stall.shownCode()))
	bill.Amount = 40_00
	stall.paste(fixture.Must(mallory.Pay(bill)).Receipt)
	stall.Press("Ask for the rest")
	stall.See("Asking for 40.00")

	c.Sync(mallory)
	stall.phone.SetOnline(true)
	stall.Eval(`async () => { await (await import("/wallet/sync.js")).sync({ read: true }) }`)
	stall.wantSpends(40_00)
	require.Contains(t, stall.Text(), "Asking for 40.00", "only 40.00 of 80.00 is paid")
}

// The forgery has the number of the wallet's own next payment.
func TestLong_APayerIsShownItsOwnPaymentWhateverReceiptsItKeeps(t *testing.T) {
	c := up(t)
	ada, ferry := readyMember(t, c, "Ada Thorne", 400_00), c.OpenAccount("Ferry", 0).Account
	ada.phone.SetOnline(false)
	ada.keepUnchecked(uncheckableReceipt(c, ferry, protocol.SpendID{Device: c.Account(ada.key.Account).Devices[0].Device, Seq: 1}, ada.key.Account, 3_00))
	ada.draft(ferry, "3.00", "")
	ada.Press("Pay 3.00")
	ada.See("Payment number")
	require.Contains(t, ada.Text(), "You have paid")
}

// A forger chooses the account, for which the wallet may know a name, or have one of the member's own.
func TestLong_AForgedReceiptIsNotShownUnderAnotherMembersName(t *testing.T) {
	c := up(t)
	stall := readyMember(t, c, "Millbrook Bakery", 200_00)
	tom := c.AddDevice(c.OpenAccount("Tom Reed", 100_00).Account, "", 100_00)
	stall.Press("Get paid", "Scan a receipt")
	stall.paste(fixture.Must(tom.Pay(device.Bill{To: stall.key.Account, Amount: 1_00})).Receipt)
	stall.Press("Done")
	stall.call("rename", map[string]any{"account": tom.Identity().Account, "name": "Tom next door"})
	stall.phone.SetOnline(false)
	stall.Press("Get paid", "Scan a receipt")
	stall.paste(uncheckableReceipt(c, tom.Identity().Account, protocol.SpendID{Device: 999, Seq: 1}, stall.key.Account, 45_00))
	stall.See("Not checked yet")
	require.NotContains(t, stall.Text(), "Tom")
	stall.Press("Done")
	stall.See("45.00", "1.00")
	require.Equal(t, 1, strings.Count(stall.Text(), "Tom"), "only his own payment has his name")
	stall.phone.SetOnline(true)
	stall.See("will not arrive")
	require.Equal(t, 1, strings.Count(stall.Text(), "Tom"))
	require.Equal(t, 2, strings.Count(stall.exported(), "Tom"), "his name and nickname, on one row")
	stall.inspectInBothLanguages("forged", "does not prove who", "no demuestra quién")
}

// JavaScript rounds a number over 2^53.
func TestLong_BadNewsOfAnyReceiptCanBeDismissed(t *testing.T) {
	c := up(t)
	stall := readyMember(t, c, "Millbrook Bakery", 200_00)
	stall.keepUnchecked(uncheckableReceipt(c, c.OpenAccount("Tom Reed", 0).Account, protocol.SpendID{Device: 999, Seq: 1<<53 + 1}, stall.key.Account, 45_00))
	stall.See("will not arrive")
	stall.Press("Got it")
	stall.Until("the notice to go", `() => !document.body.innerText.includes("will not arrive")`)
	stall.Reload()
	stall.See("Up to date")
	require.NotContains(t, stall.Text(), "will not arrive")
}

func TestLong_TheRestOfABillDoesNotEndASaleWhoseFirstPartIsInDoubt(t *testing.T) {
	c := up(t)
	stall := readyMember(t, c, "Millbrook Bakery", 200_00)
	stall.call("setTerms", map[string]any{"most": "10"})
	first, second := c.AddDevice(c.OpenAccount("Mallory", 100_00).Account, "", 100_00), c.AddDevice(c.OpenAccount("Friend", 100_00).Account, "", 100_00)
	stall.phone.SetOnline(false)
	stall.Press("Get paid", "8", "0", "Show my request")
	bill := fixture.Must(device.ParseInvoice(c.Roster.Ledger, stall.shownCode()))
	bill.Amount, bill.Terms = 40_00, device.Terms{}
	stall.paste(fixture.Must(first.Pay(bill)).Receipt)
	stall.Press("Ask for the rest")
	stall.See("Asking for 40.00")
	rest := fixture.Must(device.ParseInvoice(c.Roster.Ledger, stall.shownCode()))
	rest.Terms = device.Terms{}
	fixture.Must(second.Spend(rest))
	c.Sync(second)

	// The till hears of the rest, while the first part stays unchecked.
	stall.Eval(`async (device) => {
		const { state, update } = await import("/wallet/state.js");
		const [doubtful] = state.payments;
		update({ payments: [{ ...doubtful, id: device + ":1", status: "confirmed" }, doubtful] });
	}`, second.Identity().Device)
	require.Contains(t, stall.Text(), "Asking for 40.00")
	stall.phone.SetOnline(true)
	stall.See("This payment is good")
	stall.wantSpends(40_00, 40_00)
}

// The text is longer than the page hands over at once, so the program must fetch the rest.
func TestLong_TheWalletSaysWhyAReceiptWaitsAndTakesItsLongText(t *testing.T) {
	c := up(t)
	stall := readyMember(t, c, "Millbrook Bakery", 200_00)
	tom := c.AddDevice(c.OpenAccount("Tom Reed", 1000_00).Account, "", 1000_00)
	require.NoError(t, tom.SetWant(100_00))
	c.Sync(tom)
	for range 7000 {
		fixture.Must(tom.Spend(device.Bill{To: tom.Identity().Account, Amount: 1, Ref: strings.Repeat("x", protocol.MaxRefBytes)}))
	}
	whole := fixture.Must(tom.Pay(device.Bill{To: stall.key.Account, Amount: 20_00})).Receipt
	require.Greater(t, len(whole), (256+64)<<10)
	const handIn = `async () => { await (await import("/wallet/sync.js")).sync({ handIn: true }).catch(() => {}); `
	const payment = `return (await import("/wallet/state.js")).state.payments.some((p) => p.amount === 2000 && `
	show := func(text string, want ...string) {
		stall.Press("Get paid", "Scan a receipt", "Paste")
		stall.Until("the box for a receipt", pasteCode, text)
		stall.See(want...)
		stall.Press("Done")
	}
	show(device.WithoutStretches(whole), "20.00", "Not checked yet", "send it as text")
	stall.Until("the reason", handIn+payment+`p.waits) }`)
	stall.Press("Tom Reed")
	stall.See("lacks the payer's earlier payments")
	stall.Eval(`async () => (await import("/wallet/shell.js")).go("home")`)
	show(whole, "already had this receipt", "20.00")
	stall.Until("the payment", handIn+payment+`p.status === "confirmed") }`)
}
