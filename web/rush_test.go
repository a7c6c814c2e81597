package web_test

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client/wire"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/web/internal/browsertest"
)

// keepUpRush has payers sync long logs until end is called, and returns once the ledger has noticed.
func keepUpRush(t *testing.T, c *browsertest.Committee) (end func()) {
	const payers, rest = 40, 2100 * time.Millisecond // an account counts once in two seconds
	ctx, stop := context.WithCancel(t.Context())
	var paying sync.WaitGroup
	var inRush atomic.Int64
	var devices []*device.Device
	for i := range payers {
		devices = append(devices, c.AddDevice(c.OpenAccount(fmt.Sprint("Payer ", i), 10_000_00).Account, "", 5_000_00))
	}
	for i, d := range devices {
		paying.Go(func() {
			for pause := rest * time.Duration(i) / payers; throttle.Sleep(ctx, pause) == nil; pause = rest {
				for range 500 {
					fixture.Must(d.Spend(device.Bill{To: d.Identity().Account, Amount: 1}))
				}
				if synced, _ := c.Client.Sync(ctx, d, 0); synced.Rush {
					inRush.Add(1)
				}
			}
		})
	}
	end = func() { stop(); paying.Wait() }
	t.Cleanup(end)
	require.Eventually(t, func() bool { return inRush.Load() > payers }, time.Minute, 10*time.Millisecond)
	return end
}

func TestLong_AWalletWaitsOutARushAndThenSettlesItsReceiptWithNoSync(t *testing.T) {
	c := up(t)
	stall := readyMember(t, c, "Millbrook Bakery", 200_00)
	tom := c.AddDevice(c.OpenAccount("Tom Reed", 100_00).Account, "", 100_00)
	stall.Press("Get paid", "8", "Show my request")
	paid := fixture.Must(tom.Pay(fixture.Must(device.ParseInvoice(c.Roster.Ledger, stall.shownCode()))))
	stall.phone.SetOnline(false)
	stall.paste(paid.Receipt)
	stall.Press("Done")
	stall.See("On its way to you")

	var commands atomic.Int64
	stall.phone.Network.Tamper(func(_ *http.Request, sent, reply []byte) []byte {
		if request, _ := wire.DecodeRequest(sent); request.WithoutQuery().Method == wire.Submit {
			commands.Add(1)
		}
		return reply
	})
	endRush := keepUpRush(t, c)
	stall.phone.SetOnline(true)
	stall.Until("a sync", `async () => (await import("/wallet/state.js")).state.link === "idle"`)
	stall.Eval(`async () => { await (await import("/wallet/sync.js")).sync() }`) // after any that is queued
	stall.See("On its way to you")
	c.Sync(tom)
	endRush()
	commands.Store(0)
	stall.Until("the receipt to settle", `() => !document.body.innerText.includes("On its way to you")`)
	stall.See("Up to date", "8.00")
	require.Zero(t, commands.Load())
}
