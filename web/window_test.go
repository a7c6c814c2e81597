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
	stall := &member{t: t, Page: browsertest.NewBrowser(t).Open(site.Origin + "/#restore/" + sheet.Text())}
	stall.Press("Start", "Get paid", "8", "Show my request")
	stall.paste(fixture.Must(market.payer().Pay(fixture.Must(device.ParseInvoice(c.Founding.Ledger, stall.shownCode())))).Receipt)
	stall.See("This payment is good")
	stall.Press("Done", "History")
	stall.See("not on this device yet")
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
