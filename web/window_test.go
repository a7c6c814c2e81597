package web_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client/clienttest"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
	"ferrowmere.coop/tallyline/web/internal/browsertest"
)

func TestLong_ANewTillOfAnOldAccountSellsAtOnceAndSearchesOnWithSignal(t *testing.T) {
	t.Parallel()
	var behind atomic.Int64
	behind.Store(int64(40 * 24 * time.Hour))
	now := func() time.Time { return time.Now().Add(-time.Duration(behind.Load())) }
	c, sheet := ledgertest.Found(ledgertest.Options{Now: now, Founded: protocol.TimeOf(now())}), protocol.NewRecoveryKey(0)
	sheet.Account = c.Order(protocol.Action{Kind: protocol.OpenAccounts, Openings: []protocol.Opening{{Name: "Millbrook Bakery", Recovery: sheet.Public()}}}).Account
	market := &agedTill{ledger: c}
	for ref, sold := "Wedding cake", 0; sold < device.DefaultWindow+2*protocol.MaxPage; sold += 500 {
		payer := market.payer()
		for range 500 {
			fixture.Must(payer.Spend(device.Bill{To: sheet.Account, Amount: 10, Ref: ref}))
			ref = ""
		}
		market.syncPayer(payer)
	}
	behind.Store(0)
	c.Heartbeat()

	site := browsertest.NewStandIn(t, c.Founding, clienttest.Nodes{Committee: c}, nil)
	stall := &member{t: t, phone: browsertest.NewBrowser(t)}
	stall.Page = stall.phone.Open(site.Origin + "/#restore/" + sheet.Text())
	stall.Press("Start", "Get paid", "8", "Show my request")
	stall.paste(fixture.Must(market.payer().Pay(fixture.Must(device.ParseInvoice(c.Founding.Ledger, stall.shownCode())))).Receipt)
	stall.See("This payment is good")
	stall.Press("Done", "History")
	stall.See("not on this device yet")
	// A routine sync fetches them, and may be 90 s away, which is all the patience of one wait.
	stall.Eval(`() => { setTimeout(() => (window.rested = true), 80_000) }`)
	stall.Until("most of the wallet's rest", `async () => window.rested || !(await import("/wallet/state.js")).state.historyLacks`)
	stall.Until("the older payments", `async () => !(await import("/wallet/state.js")).state.historyLacks`)

	site.NoSignal.Store(true)
	stall.Type("Search", "wedding")
	stall.See("You need signal to see them", "Searched back to")
	require.NotContains(t, stall.Text(), "No payment matches")
	stall.Inspect("search-needs-signal")
	site.NoSignal.Store(false)
	stall.Press("Search further back")
	stall.See("Wedding cake")
	stall.Eval(`() => document.querySelector("a.row").click()`)
	stall.See("Payment received", "Wedding cake", "+0.10")
	stall.Inspect("payment-from-the-nodes")
	stall.Eval(`() => { location.hash = "takings/40" }`)
	stall.See("cannot add them up")
	stall.Inspect("takings-not-kept")
}

func TestLong_ATillThatIsLeftAloneCatchesUpOnADayAfterTwoSyncs(t *testing.T) {
	c := up(t)
	stall, tom := readyMember(t, c, "Millbrook Bakery", 200_00), c.AddDevice(c.OpenAccount("Tom Reed", 1000_00).Account, "", 900_00)
	stall.Eval(`async () => { // no routine sync follows
		const later = setTimeout;
		window.setTimeout = (f, ms, ...rest) => ms <= 2000 && later(f, ms, ...rest);
		await (await import("/wallet/sync.js")).sync();
	}`)
	for range 2*protocol.MaxPage + 300 {
		fixture.Must(tom.Spend(device.Bill{To: stall.key.Account, Amount: 1}))
	}
	c.Sync(tom)
	stall.Eval(syncAndRead)
	stall.Until("a sync after the rush", `async () => (await (await import("/wallet/sync.js")).sync({ read: true })).quiet`)
	stall.Until("the whole day", `async () => !(await import("/wallet/state.js")).state.historyLacks`)
}

func TestLong_AViewFromBeforeAPaymentDoesNotUndoItOnTheScreen(t *testing.T) {
	c := up(t)
	ada := readyMember(t, c, "Ada Thorne", 400_00)
	ada.phone.SetOnline(false)
	ada.draft(c.OpenAccount("Ferry", 0).Account, "3.00", "")
	ada.Eval(`async () => { // This view arrives after the payment, and no later one arrives at all.
		const { postMessage } = Worker.prototype;
		let first;
		Worker.prototype.postMessage = function (call, ...rest) {
			if (call.method === "view" && first) return;
			if (call.method === "view") {
				const { onmessage } = this;
				first = call.id;
				this.onmessage = (event) => (event.data.id === first ? (window.deliver = () => onmessage(event)) : onmessage(event));
			}
			postMessage.call(this, call, ...rest);
		};
		(await import("/wallet/state.js")).refresh();
	}`)
	ada.Until("the old view", `() => window.deliver`)
	ada.Press("Pay 3.00", "Done")
	ada.Eval(`() => deliver()`)
	require.Equal(t, "−3.00", ada.Eval(`() => document.getElementById("balance").innerText`))
}
