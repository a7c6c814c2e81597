package web_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/protocol"
	"ferrowmere.coop/tallyline/web/internal/browsertest"
)

func TestAnOfflinePaymentByQRCodeSurvivesACrashAndIsConfirmedOnce(t *testing.T) {
	c := up(t)
	ada, stall := readyMember(t, c, "Ada Thorne", 400_00), readyMember(t, c, "Millbrook Bakery", 200_00)
	before := ada.remaining()
	for _, m := range []*member{ada, stall} {
		m.phone.SetOnline(false)
		m.Reload()
		m.See("No signal")
	}

	stall.phone.PointCameraAt()
	stall.Press("Get paid")
	stall.Type("Amount", "12,50")
	stall.Type("What is it for", "Two rye loaves")
	stall.Inspect("get-paid")
	stall.Press("Show my request")
	ada.phone.PointCameraAt(stall.Photograph()...)
	stall.Inspect("request")

	ada.Press("Pay")
	ada.See("Millbrook Bakery", "12.50", "Two rye loaves")
	ada.Inspect("confirm")
	ada.Press("Pay 12.50")
	frames := ada.Photograph()
	if len(frames) < 2 {
		t.Errorf("the receipt took %d frame, so the animation went untested", len(frames))
	}
	ada.Inspect("receipt")
	ada.phone.Crash()

	stall.phone.PointCameraAt(frames...)
	stall.See("This payment is good", "+12.50")
	stall.Inspect("receipt-good")
	stall.phone.Crash()

	for _, m := range []*member{ada, stall} {
		m.reopen()
		m.See("No signal", "12.50", "Two rye loaves", "On its way")
	}
	if got := ada.remaining(); got != before-12_50 {
		t.Errorf("after the crash the device has %s of %s", got, before)
	}
	ada.wantSpends()

	for _, m := range []*member{ada, stall} {
		m.phone.SetOnline(true)
		m.allConfirmed()
		m.Reload()
		m.allConfirmed()
		m.wantSpends(12_50)
		if n := strings.Count(m.Text(), "Two rye loaves"); n != 1 {
			t.Errorf("the payment is listed %d times", n)
		}
	}
}

func TestLong_AReceiptFromPicturesSettlesThoughThePayerNeverReturns(t *testing.T) {
	c := up(t)
	stall, ada := readyMember(t, c, "Millbrook Bakery", 200_00), readyMember(t, c, "Ada Thorne", 400_00)
	ada.phone.SetOnline(false)
	ada.pay(c.OpenAccount("Ferry", 0).Account, "3.00", "")
	ada.Press("Done")
	ada.pay(stall.key.Account, "7.25", "Buns")

	stall.Press("Get paid", "Scan a receipt")
	stall.See("The camera is not available")
	stall.Inspect("no-camera")
	stall.Choose(ada.Photograph()...)
	stall.See("This payment is good")
	stall.Press("Done", "Up to date")
	stall.allConfirmed()
	ada.wantSpends(3_00, 7_25)
}

func TestLong_TwoTabsPayingAtOnceNeitherForkTheLogNorPassTheGrant(t *testing.T) {
	c := up(t)
	first, payee := readyMember(t, c, "Ada Thorne", 400_00), c.OpenAccount("Ferry", 0).Account
	second := *first
	second.reopen()
	second.See("Up to date")
	first.phone.SetOnline(false)

	// Each tab tries to spend the whole grant, in small payments, from the same instant.
	const tries = 40
	amount := first.remaining() / tries
	affordable := int(first.remaining() / amount)
	for _, tab := range []*member{first, &second} {
		tab.Eval(`async (draft, tries) => {
			const { change } = await import("/wallet/state.js");
			const start = new Promise((go) => (new BroadcastChannel("start").onmessage = go));
			window.paying = start.then(async () => {
				const outcomes = [];
				while (outcomes.length < tries) outcomes.push(await change("pay", draft).then((paid) => paid.id, (refusal) => refusal.code));
				return outcomes.join(" ");
			});
		}`, map[string]any{"account": payee, "amount": amount}, tries)
	}
	first.Eval(`() => new BroadcastChannel("start").postMessage("now")`)
	saved := map[string]bool{}
	for _, tab := range []*member{first, &second} {
		before := len(saved)
		for id := range strings.FieldsSeq(tab.Eval(`() => window.paying`)) {
			if saved[id] {
				t.Errorf("two payments have the number %s", id)
			} else if id != string(protocol.OverGrant) {
				saved[id] = true
			}
		}
		if len(saved) == before {
			t.Error("one tab made no payment, so the two did not race")
		}
	}
	if len(saved) != affordable {
		t.Fatalf("%d payments were saved, and the grant covers %d", len(saved), affordable)
	}

	first.phone.SetOnline(true)
	first.allConfirmed()
	second.allConfirmed()
	for _, line := range c.Statement(payee) {
		id := fmt.Sprintf("%d:%d", line.Device, line.Seq)
		if !saved[id] {
			t.Errorf("%s is confirmed, but was not saved or is there twice", id)
		}
		delete(saved, id)
	}
	if len(saved) > 0 {
		t.Errorf("saved, but not confirmed: %v", saved)
	}
}

func TestLong_AnExpiredGrantIsRefusedAndThenRenewedWithNothingLost(t *testing.T) {
	c := up(t, "--grant-lifetime", "20s")
	ada, payee := readyMember(t, c, "Ada Thorne", 400_00, "Old tablet"), c.OpenAccount("Ferry", 0).Account
	ada.phone.SetOnline(false)
	ada.pay(payee, "3.00", "")
	ada.Press("Done")
	ada.See("Find signal today")
	ada.Inspect("expiring")

	ada.See("too long to pay", "337.00") // all that is not on the tablet is there again with signal
	ada.Inspect("expired")
	ada.draft(payee, "1.00", "")
	ada.See("without signal for too long")
	if got := ada.call("pay", map[string]any{"account": payee, "amount": 1_00}); got != string(device.GrantExpired) {
		t.Errorf("an expired grant answered a payment with %q", got)
	}
	ada.Press("Cancel")

	ada.phone.SetOnline(true)
	ada.allConfirmed()
	ada.pay(payee, "2.00", "")
	ada.Press("Done")
	ada.allConfirmed()
	ada.wantSpends(3_00, 2_00)
	ada.Until("the tablet's grant to be held", `async () => {
		await (await import("/wallet/sync.js")).sync();
		return (await import("/wallet/state.js")).state.funds.held > 0;
	}`)
	ada.Press("See all your spending money")
	ada.See("Tied up", "Old tablet", "nobody has heard of yet")
	ada.Inspect("held")
}

func TestLong_ABadReceiptIsRefusedOfflineAndAGoodOneCountsOnce(t *testing.T) {
	c := up(t)
	stall := readyMember(t, c, "Millbrook Bakery", 200_00)
	payer := c.AddDevice(c.OpenAccount("Mallory", 100_00).Account, "", 50_00)
	stall.phone.SetOnline(false)
	receipt := func(to protocol.AccountID, tamper func(*protocol.Receipt)) string {
		paid, err := payer.Pay(device.Bill{To: to, Amount: 1_00})
		if err != nil {
			t.Fatal(err)
		}
		r, _ := device.ParseReceipt(paid.Receipt)
		tamper(r)
		return device.FormatReceipt(r)
	}
	untouched := func(*protocol.Receipt) {}
	good := receipt(stall.key.Account, untouched)

	stall.Press("Get paid")
	stall.Type("Amount", "9")
	stall.Press("Show my request")
	stall.paste(good)
	stall.See("Not what you asked for", "+1.00")
	stall.Inspect("receipt-unasked")
	stall.Press("Done", "Get paid", "Scan a receipt")
	const refuse = "Do not accept this"
	for _, bad := range []struct{ text, verdict, why string }{
		{good, "Not a new payment", "already had this receipt"},
		{good, "Not a new payment", "+1.00"},
		{receipt(protocol.Reserve, untouched), refuse, "pays another account"},
		{good[:len(good)/2], "not to pay again", "not a whole receipt"},
		{receipt(stall.key.Account, func(r *protocol.Receipt) { r.Grant.Result.Standing.Allowance *= 2 }), refuse, "is forged"},
		{receipt(stall.key.Account, func(r *protocol.Receipt) { r.Payment.Entry.Amount = 2_00 }), refuse, "is forged"},
	} {
		stall.paste(bad.text)
		stall.See(bad.verdict, bad.why)
		stall.Inspect("receipt-bad")
		stall.Press("Scan again")
	}
	stall.Press("Back", "Back")
	if n := stall.Eval(`() => document.querySelectorAll("a.row:not([href$=parcels])").length`); n != "1" {
		t.Errorf("the wallet kept %s receipts:\n%s", n, stall.Text())
	}
}

func TestLong_APayeeCheatedByAClonedDeviceSeesThePaymentRefused(t *testing.T) {
	c := up(t)
	stall := readyMember(t, c, "Millbrook Bakery", 200_00)
	original := c.AddDevice(c.OpenAccount("Mallory", 100_00).Account, "", 50_00)
	clone, err := device.Create(new(device.Memory), device.Config{Roster: c.Roster, Light: true}, original.Identity())
	if err != nil {
		t.Fatal(err)
	}
	c.Sync(clone)
	c.Sync(clone) // its first request repeats the original's number, and wins nothing
	paid, err := clone.Pay(device.Bill{To: stall.key.Account, Amount: 9_00})
	if _, other := original.Spend(device.Bill{To: protocol.Reserve, Amount: 9_00}); err != nil || other != nil {
		t.Fatal(err, other)
	}
	c.Sync(original)

	stall.Press("Get paid", "Scan a receipt")
	stall.paste(paid.Receipt)
	stall.Press("Done")
	stall.See("Not paid")
	stall.Press("Mallory")
	stall.See("broken the rules")
	stall.Inspect("payment-refused")
	stall.wantSpends()
}

func TestANewcomerPaysFromOneDemoWindowToAnother(t *testing.T) {
	t.Parallel()
	c, browser := browsertest.Up(t), browsertest.NewBrowser(t)
	browser.Grant("clipboardReadWrite", "clipboardSanitizedWrite")
	demo := browser.Open(c.Link)
	demo.Resize(900, 720)
	demo.See("Alice", "Bob")
	demo.Inspect("demo")
	open := func(name string) *member {
		m := &member{t: t, Page: browser.Open(demo.Eval(`(name) => document.querySelector("a[aria-label$=" + name + "]").href`, name))}
		m.See("Does it replace a device") // as a person does, long before pressing
		m.Press("Start")
		m.See(name, "Up to date", "This browser may erase the wallet")
		return m
	}
	copied := func(m *member) string {
		m.Press("Copy as text")
		m.See("Copied")
		return m.Eval(`() => navigator.clipboard.readText()`)
	}
	alice, bob := open("Alice"), open("Bob")
	alice.Inspect("storage-warning")

	bob.Press("Get paid", "Show my request")
	alice.Press("Pay")
	alice.paste(copied(bob))
	alice.Type("Amount", "5")
	alice.Press("Continue", "Pay 5.00")
	bob.See("This payment is good", "+5.00") // both have signal, so it needs no receipt
	alice.See("Confirmed")
	if _, err := device.ParseReceipt(copied(alice)); err != nil {
		t.Errorf("the receipt must stay, for a payee who has no signal: %v", err)
	}
	bob.Press("Done")
	bob.allConfirmed()
}

func TestLong_BackFromCheckingAPaymentKeepsWhatWasTyped(t *testing.T) {
	c := up(t)
	ada, mill := readyMember(t, c, "Ada Thorne", 400_00), c.OpenAccount("Mill", 0).Account
	ada.draft(mill, "120", "flour")
	ada.Press("Back")
	require.Equal(t, mill.String()+"||120|flour", ada.Eval(`() => [...document.querySelectorAll("input")].map((field) => field.value).join("|")`))
	ada.Type("Amount", "12")
	ada.Press("Continue", "Pay 12.00", "Done")
	ada.allConfirmed()
	ada.wantSpends(12_00)
}
