package web_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	members "ferrowmere.coop/tallyline/member"
	"ferrowmere.coop/tallyline/protocol"
	"ferrowmere.coop/tallyline/web/internal/browsertest"
)

// watchHands counts, from now on, the taps that are not on the amount pad, and the notes and buzzes that the page makes.
func (m *member) watchHands() (counts func() string) {
	m.Eval(`() => {
		const n = (window.counted = { taps: 0, notes: 0, buzzes: 0 });
		addEventListener("click", ({ target }) => target.closest(".pad") || n.taps++, true);
		const start = OscillatorNode.prototype.start;
		OscillatorNode.prototype.start = function (when) { n.notes += this.context.state === "running"; start.call(this, when); };
		navigator.vibrate = () => n.buzzes++;
	}`)
	return func() string { return m.Eval(`() => Object.entries(counted).flat().join(" ")`) }
}

func TestLong_WithNoSignalASaleTakesTwoTapsOnEachSideAndTheTakingsAddUp(t *testing.T) {
	c := up(t)
	stall, ada := readyMember(t, c, "Millbrook Bakery", 200_00), readyMember(t, c, "Ada Thorne", 400_00)
	stall.phone.AtMidday()
	stall.phone.SetOnline(false)
	ada.phone.SetOnline(false)
	stall.Press("Get paid")
	atStall, atPayer := stall.watchHands(), ada.watchHands()
	for _, sale := range []struct{ keys, amount, start string }{{"1 2 . 5", "12.50", "Pay"}, {"3 9 Erase . 2 0 7", "3.20", "New payment"}} {
		stall.phone.PointCameraAt()
		stall.Press(strings.Fields(sale.keys)...)
		stall.Inspect("till")
		stall.Press("Show my request")
		ada.phone.PointCameraAt(stall.Photograph()...)
		ada.Press(sale.start, "Pay "+sale.amount)
		stall.phone.PointCameraAt(ada.Photograph()...)
		stall.See("This payment is good", "+"+sale.amount)
		stall.Press("Next customer")
	}
	require.Equal(t, "taps 4 notes 4 buzzes 2", atStall())
	require.Equal(t, "taps 4 notes 0 buzzes 0", atPayer())

	stall.See("15.70")
	stall.Press("Today")
	stall.See("2 sales", "15.70", "+12.50", "+3.20")
	stall.Inspect("takings")
	stall.Press("The day before")
	stall.See("No sales")
	stall.Press("Back", "Back")
	stall.See("On its way to you", "+15.70")
	stall.Inspect("home-arriving")
	ada.Press("Done")
	ada.See("Your balance", "−15.70")
}

func TestLong_WithSignalTheRequestsScreenNoticesItsOwnPayment(t *testing.T) {
	c := up(t)
	stall := readyMember(t, c, "Millbrook Bakery", 200_00)
	tom := c.AddDevice(c.OpenAccount("Tom Reed", 100_00).Account, "", 100_00)
	stall.Press("Get paid", "8", ".", "Show my request")
	bill := fixture.Must(device.ParseInvoice(c.Roster.Ledger, stall.shownCode()))
	// Without its timers the wallet makes no routine sync, which would find the payments too.
	stall.Eval(`async () => {
		const later = setTimeout;
		window.setTimeout = (f, ms, ...rest) => ms <= 2000 && later(f, ms, ...rest);
		await (await import("/wallet/sync.js")).sync();
	}`)
	fixture.Must(tom.Spend(device.Bill{To: stall.key.Account, Amount: 9_00}))
	c.Sync(tom)
	stall.Until("the other payment", `async () => (await import("/wallet/state.js")).state.balance === 900`)
	stall.See("Asking for 8.00")

	paid := fixture.Must(tom.Pay(bill))
	c.Sync(tom)
	stall.See("This payment is good", "+8.00", "It is final")
	stall.Inspect("noticed")

	// The till never saw this receipt, but it has handed over the goods.
	stall.Press("Next customer", "Scan a receipt")
	stall.paste(paid.Receipt)
	stall.See("Not a new payment", "Give nothing more")
	require.NotContains(t, stall.Text(), "+8.00")
	stall.Inspect("counted-already")
}

func TestLong_ATillSaysWhenACodeMustBePrintedAgain(t *testing.T) {
	c := up(t)
	const printAgain = "print its codes again"
	stall := newMember(t, c, "Millbrook Bakery", 200_00)
	old := c.AddDevice(stall.key.Account, "Old till", 0)
	printed := fixture.Must(members.Account{Device: old}.Request(members.Asking{Amount: 3_00, Standing: true})).Text
	stall.Press("I have a recovery sheet")
	stall.paste(stall.key.Text())
	stall.See(printAgain)
	stall.Tick("Old till")
	stall.Inspect("print-again-join")
	stall.Press("Start")
	stall.See("Up to date")

	tom := c.AddDevice(c.OpenAccount("Tom Reed", 100_00).Account, "", 100_00)
	request := fixture.Must(members.Account{Device: tom}.Read(printed))
	stall.Press("Get paid", "Scan a receipt")
	stall.paste(fixture.Must(tom.Pay(request.Bill)).Receipt)
	stall.See("Not checked yet", printAgain)
	stall.Inspect("print-again-receipt")
	stall.Press("Done", "Settings", "Remove this device")
	stall.See(printAgain)
	stall.Inspect("print-again-remove")
}

func TestLong_APaymentSaysWhereItsNoteIsKeptAndIfItWasRefundedTwice(t *testing.T) {
	c := up(t)
	const noteStays = "Only this device and theirs keep the note"
	stall := readyMember(t, c, "Millbrook Bakery", 200_00)
	tom := c.AddDevice(c.OpenAccount("Tom Reed", 100_00).Account, "", 100_00)
	stall.Press("Get paid", "8")
	stall.Type("What is it for", "Rye")
	stall.See(noteStays)
	stall.Inspect("note-till")
	stall.Press("Show my request")
	paid := fixture.Must(tom.Pay(fixture.Must(device.ParseInvoice(c.Roster.Ledger, stall.shownCode()))))
	c.Sync(tom)
	stall.See("This payment is good")
	spare := c.AddDevice(stall.key.Account, "Spare", 30_00)
	fixture.Must(spare.Spend(device.Refunding(fixture.Must(spare.Receive(paid.Receipt)))))

	stall.Press("Done", "Tom Reed", "Refund")
	stall.See("You can refund up to 8.00")
	stall.Inspect("refund")
	stall.Press("Continue", "Pay 8.00", "Done")
	c.Sync(spare)
	stall.Eval(`async () => (await import("/wallet/sync.js")).sync()`)
	stall.Eval(`(id) => { location.hash = "payment/" + id }`, fmt.Sprint(tom.Identity().Device, ":", paid.Seq))
	stall.See("Rye", noteStays, "16.00", "8.00 more than this payment")
	stall.Inspect("refunded-twice")
}

func TestLong_TheWholeHistoryIsSearchedAndExportedWithNoSignal(t *testing.T) {
	c := up(t)
	stall := readyMember(t, c, "Millbrook Bakery", 200_00)
	tom := c.AddDevice(c.OpenAccount("Tom Reed", 1000_00).Account, "", 900_00)
	stall.phone.AtMidday()
	stall.Press("Get paid", "7")
	stall.Type("What is it for", "Piñata")
	stall.Press("Show my request")
	first := fixture.Must(device.ParseInvoice(c.Roster.Ledger, stall.shownCode()))
	stall.phone.SetOnline(false)
	jose := c.AddDevice(c.OpenAccount("José García", 100_00).Account, "", 50_00)
	fixture.Must(jose.Spend(first))
	c.Sync(jose)
	const more = protocol.MaxPage + 450
	for i := range more {
		fixture.Must(tom.Spend(device.Bill{To: stall.key.Account, Amount: 10, Ref: fmt.Sprint("Bun ", i, " @till1")}))
	}
	c.Sync(tom)

	stall.Press("Back", "Back")
	stall.phone.SetOnline(true)
	stall.allConfirmed()
	stall.Press("History")
	stall.Until("the older payments", `async () => !(await import("/wallet/state.js")).state.historyLacks`)
	stall.phone.SetOnline(false)
	stall.phone.Crash()
	stall.reopen()
	stall.Press("History", "Show more")
	stall.See(fmt.Sprint("Bun ", more-100))
	csv := stall.phone.Download(func() { stall.Press("Export") })
	require.Equal(t, 1+1+more, strings.Count(csv, "\n"))
	require.Contains(t, csv, ",José García,,7.00,Piñata,")

	stall.Type("Search", "jose pinata 7,00")
	stall.Until("one row", `() => document.querySelectorAll("a.row").length === 1`)
	stall.Inspect("search")
	stall.Eval(`() => document.querySelector("a.row").click()`)
	stall.See("Payment received", "José García", "Piñata")
	stall.Press("Refund")
	stall.See("refund up to 7.00")
	stall.Press("Back", "Back", "Wallet", "Get paid", "Today")
	stall.See("2,451 sales", "252.00")
}

// A till may be left on its pad overnight.
func TestLong_ThePadsTakingsAreTodays(t *testing.T) {
	c := up(t)
	stall := readyMember(t, c, "Millbrook Bakery", 200_00)
	tom := c.AddDevice(c.OpenAccount("Tom Reed", 100_00).Account, "", 100_00)
	stall.phone.AtMidday()
	require.Contains(t, []string{"12", "13"}, stall.Eval(`() => new Date().getHours()`))
	const syncNow = `async () => { await (await import("/wallet/sync.js")).sync({ read: true }) }`
	fixture.Must(tom.Spend(device.Bill{To: stall.key.Account, Amount: 26_50, Ref: "@till1"}))
	c.Sync(tom)
	stall.Eval(syncNow)
	stall.Press("Get paid")
	stall.See("26.50")

	fixture.Must(tom.Spend(device.Bill{To: stall.key.Account, Amount: 10_00, Ref: "@till1"}))
	c.Sync(tom)
	stall.Eval(syncNow)
	stall.See("36.50")
	stall.phone.SetOnline(false) // so that no sync draws it again
	stall.Eval(`() => {
		const Then = Date, later = () => Then.now() + 24 * 60 * 60 * 1000;
		window.Date = class extends Then { constructor(ms = later()) { super(ms); } static now() { return later(); } };
	}`)
	stall.Until("the next morning's takings", `() => document.querySelector(".today .figure").innerText === "0.00"`)
}

func TestLong_ABillIsCalledPaidInFullOnlyOnce(t *testing.T) {
	c := up(t)
	stall := readyMember(t, c, "Millbrook Bakery", 200_00)
	tom := c.AddDevice(c.OpenAccount("Tom Reed", 400_00).Account, "", 200_00)
	stall.Press("Get paid", "5", "0", "Show my request")
	ref := fixture.Must(device.ParseInvoice(c.Roster.Ledger, stall.shownCode())).Ref
	pay := func(amount protocol.Amount, ref string) string {
		return fixture.Must(tom.Pay(device.Bill{To: stall.key.Account, Amount: amount, Ref: ref})).Receipt
	}
	shows := func(receipt, tone, title, figure string) {
		stall.paste(receipt)
		stall.See(title)
		require.Equal(t, figure, stall.Eval(`(tone) => document.querySelector(".verdict." + tone + " .figure").innerText`, tone))
		stall.Press("Done", "Get paid", "Scan a receipt")
	}
	large := pay(49_99, ref)
	c.Sync(tom)
	stall.Eval(`async () => { await (await import("/wallet/sync.js")).sync({ read: true }) }`)
	stall.phone.SetOnline(false)
	shows(pay(1, ref), "good", "Paid in full", "+0.01")
	shows(large, "bad", "Not a new payment", "49.99")
	shows(pay(1, ref), "warn", "That bill was already paid", "+0.01")
	shows(pay(1, sales.FirstRef(ref)+"/50.02"), "good", "This payment is good", "+0.01")
}

func TestLong_ARefundSaysThatItIsADiscountOnlyIfItsBoxIsTicked(t *testing.T) {
	c := up(t)
	stall := readyMember(t, c, "Millbrook Bakery", 200_00)
	tom := c.AddDevice(c.OpenAccount("Tom Reed", 100_00).Account, "", 100_00)
	stall.Press("Get paid", "8", "Show my request")
	paid := fixture.Must(tom.Pay(fixture.Must(device.ParseInvoice(c.Roster.Ledger, stall.shownCode()))))
	c.Sync(tom)
	stall.See("This payment is good")
	stall.Press("Done")
	for amount, mark := range map[string]string{"1.00": protocol.OfASale, "2.00": protocol.OfAPaidBill} {
		stall.Eval(`(id) => { location.hash = "refund/" + id }`, fmt.Sprint(tom.Identity().Device, ":", paid.Seq))
		stall.See("The refund is a discount")
		if stall.Type("Amount", amount); mark == protocol.OfAPaidBill {
			stall.Eval(`() => document.querySelector("[name=discount]").click()`)
		}
		stall.Press("Continue", "Pay "+amount)
		require.Equal(t, mark, fixture.Must(device.ParseReceipt(stall.shownCode())).Payment.Entry.Ref)
		stall.Press("Done")
	}
}

func TestLong_ARefundsReceiptDoesNotLookLikeASale(t *testing.T) {
	c := up(t)
	stall := readyMember(t, c, "Millbrook Bakery", 200_00)
	tom := c.AddDevice(c.OpenAccount("Tom Reed", 100_00).Account, "", 100_00)
	own := c.Account(stall.key.Account).Devices[0].Device
	stall.Press("Get paid", "Scan a receipt")
	stall.paste(fixture.Must(tom.Pay(device.Bill{To: stall.key.Account, Amount: 8_00, Refund: protocol.SpendID{Device: own, Seq: 1}})).Receipt)
	stall.See("A refund, not a sale", "+8.00")
	stall.Inspect("refund-receipt")
}

func TestLong_ATillThatNoticesADoublePaymentSaysHowMuchTooMuch(t *testing.T) {
	c := up(t)
	stall := readyMember(t, c, "Millbrook Bakery", 200_00)
	tom := c.OpenAccount("Tom Reed", 100_00).Account
	devices := []*device.Device{c.AddDevice(tom, "", 20_00), c.AddDevice(tom, "", 20_00)}
	stall.Press("Get paid", "8", ".", "Show my request")
	bill := fixture.Must(device.ParseInvoice(c.Roster.Ledger, stall.shownCode()))
	stall.phone.SetOnline(false)
	for _, d := range devices {
		fixture.Must(d.Spend(bill))
		c.Sync(d)
	}
	stall.phone.SetOnline(true)
	stall.See("+16.00", "That is 8.00 more than you asked for")
	stall.Press("Done")
	stall.See("Bill overpaid")
}

const syncAndRead = `async () => { await (await import("/wallet/sync.js")).sync({ read: true }) }`

func TestLong_ASalesScreenSaysHowMuchTooMuchThoughTheSecondPaymentComesLater(t *testing.T) {
	c := up(t)
	stall := readyMember(t, c, "Millbrook Bakery", 200_00)
	tom := c.OpenAccount("Tom Reed", 100_00).Account
	devices := []*device.Device{c.AddDevice(tom, "", 20_00), c.AddDevice(tom, "", 20_00), c.AddDevice(tom, "", 20_00)}
	stall.Press("Get paid", "8", ".", "Show my request")
	bill := fixture.Must(device.ParseInvoice(c.Roster.Ledger, stall.shownCode()))
	for i, words := range []string{"This payment is good", "That is 8.00 more than you asked for", "That is 16.00 more than you asked for"} {
		fixture.Must(devices[i].Spend(bill))
		c.Sync(devices[i])
		stall.Eval(syncAndRead)
		stall.Eval(syncAndRead)
		stall.See("+8.00", words)
		require.Equal(t, min(i, 1), strings.Count(stall.Eval(`() => document.body.innerText`), "more than you asked for"))
	}
}

func TestLong_ABusyTillNoticesTheRestOfABill(t *testing.T) {
	c := up(t)
	stall := readyMember(t, c, "Millbrook Bakery", 200_00)
	tom := c.AddDevice(c.OpenAccount("Tom Reed", 400_00).Account, "", 200_00)
	stall.Press("Get paid", "1", "0", "0", "Show my request")
	bill := fixture.Must(device.ParseInvoice(c.Roster.Ledger, stall.shownCode()))
	pay := func(amount protocol.Amount, ref string) string {
		return fixture.Must(tom.Pay(device.Bill{To: stall.key.Account, Amount: amount, Ref: ref})).Receipt
	}
	pay(60_00, bill.Ref)
	for range 220 {
		fixture.Must(tom.Spend(device.Bill{To: stall.key.Account, Amount: 1}))
	}
	c.Sync(tom)
	stall.Eval(syncAndRead)
	stall.Until("the older payments", `async () => {
		await (await import("/wallet/state.js")).change("fillHistory");
		const { state } = await import("/wallet/state.js");
		return !state.historyLacks && state.balance === 6220;
	}`)
	stall.paste(pay(15_00, bill.Ref))
	stall.Press("Ask for the rest")
	stall.See("Asking for 25.00")
	pay(25_00, fixture.Must(device.ParseInvoice(c.Roster.Ledger, stall.shownCode())).Ref)
	c.Sync(tom)
	stall.Eval(syncAndRead)
	stall.See("This payment is good", "+25.00")
}

func TestLong_AWarningOfTooMuchFollowsTheBillInEveryTab(t *testing.T) {
	c := up(t)
	stall := readyMember(t, c, "Millbrook Bakery", 200_00)
	tom := c.OpenAccount("Tom Reed", 100_00).Account
	first, second := c.AddDevice(tom, "", 20_00), c.AddDevice(tom, "", 20_00)
	stall.Press("Get paid", "8", ".", "Show my request")
	bill := fixture.Must(device.ParseInvoice(c.Roster.Ledger, stall.shownCode()))
	stall.paste(fixture.Must(first.Pay(bill)).Receipt)
	stall.See("This payment is good")
	fixture.Must(second.Spend(bill))
	c.Sync(second)
	stall.Eval(syncAndRead)
	stall.See("This payment is good", "That is 8.00 more than you asked for")
	stall.Inspect("paid-twice")

	address := fmt.Sprint(c.Origin, "/#payment/", second.Identity().Device, ":1")
	watching, refunding := stall.phone.Open(address), stall.phone.Open(address)
	watching.See("8.00 too much")
	refunding.Press("Refund", "Continue", "Pay 8.00")
	for _, tab := range []*browsertest.Page{stall.Page, watching} {
		tab.Until("the warning to go", `() => !/more than you asked|too much/.test(document.body.innerText)`)
	}
	stall.See("This payment is good")
	watching.See("Refunded")
}

func TestLong_AReceiptForLessThanAPrintedPriceSaysSo(t *testing.T) {
	c := up(t)
	stall, tom := readyMember(t, c, "Millbrook Bakery", 200_00), c.AddDevice(c.OpenAccount("Tom Reed", 100_00).Account, "", 100_00)
	stall.Press("Get paid", "Print a code")
	stall.Type("Amount", "60")
	stall.Press("Continue")
	short := fixture.Must(members.Account{Device: tom}.Read(stall.shownCode()))
	short.Amount = 6_00
	stall.Press("Scan a receipt")
	stall.paste(fixture.Must(tom.Pay(short.Bill)).Receipt)
	stall.See("Not what you asked for", "6.00 of 60.00")
	stall.Inspect("not-the-price")
}

func TestLong_ASaleThatAnotherDeviceMustRefundCanBePaidBack(t *testing.T) {
	c := up(t)
	stall, tom := readyMember(t, c, "Millbrook Bakery", 200_00, "Old phone"), c.AddDevice(c.OpenAccount("Tom Reed", 100_00).Account, "", 100_00)
	fixture.Must(tom.Spend(device.Bill{To: stall.key.Account, Amount: 8_00}))
	c.Sync(tom)
	stall.Eval(syncAndRead)
	stall.Press("Tom Reed")
	stall.See("check that it was not refunded")
	stall.Inspect("not-its-refund")
	stall.Press("Pay it back")
	stall.See("Tom Reed", "Amount")
}

func TestLong_BackKeepsThePlaceInTheHistory(t *testing.T) {
	c := up(t)
	stall, tom := readyMember(t, c, "Millbrook Bakery", 200_00), c.AddDevice(c.OpenAccount("Tom Reed", 100_00).Account, "", 100_00)
	for i := range 120 {
		fixture.Must(tom.Spend(device.Bill{To: stall.key.Account, Amount: 10, Ref: fmt.Sprint("Bun ", i, ".")}))
	}
	c.Sync(tom)
	stall.Eval(syncAndRead)
	stall.Press("History", "Show more")
	stall.See("Bun 30.")
	const place = `() => Math.round(scrollY) + " " + document.activeElement.href`
	for _, back := range []func(){func() { stall.Press("Back") }, func() { stall.Eval(`() => history.back()`) }} {
		stall.Eval(`() => [...document.querySelectorAll("a.row")].find((row) => row.innerText.includes("Bun 30.")).focus()`)
		before := stall.Eval(place)
		stall.Eval(`() => document.activeElement.click()`)
		stall.See("Payment received")
		back()
		stall.See("Bun 119.")
		require.Equal(t, before, stall.Eval(place))
	}
}
