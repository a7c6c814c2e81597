package web_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/web/internal/browsertest"
)

// BenchmarkColdReconnect starts a browser 300 ms from the nodes, opens a wallet that has 50 receipts whose payer
// has synced, and times from opening it: until it begins to sync, has verified its refill, and is done.
//
//	go test ./web -run '^$' -bench ColdReconnect -benchtime 9x
func BenchmarkColdReconnect(b *testing.B) {
	c, distance := browsertest.UpFarAway(b, "--no-demo")
	ada := readyMember(b, c, "Ada Thorne", 400_00)
	payer := c.AddDevice(c.OpenAccount("Ben", 4000_00).Account, "Ben's phone", 4000_00)
	times := map[string][]float64{}
	for b.Loop() {
		ada.Eval(`async () => (await import("/wallet/sync.js")).sync()`)
		for range 50 {
			ada.call("receive", map[string]any{"text": fixture.Must(payer.Pay(device.Bill{To: ada.key.Account, Amount: 10})).Receipt})
		}
		c.Sync(payer)
		ada.call("pay", map[string]any{"account": payer.Identity().Account, "amount": 1_00})
		ada.phone.Restart()
		distance.RTT.Store(int64(300 * time.Millisecond))
		ada.reopen()
		var started, refilled, informed float64
		fmt.Sscan(ada.Eval(timeReconnect), &started, &refilled, &informed)
		for name, took := range map[string]float64{"started": started, "refilled": refilled, "informed": informed} {
			times[name] = append(times[name], took)
		}
	}
	b.ReportMetric(0, "ns/op")
	for name, times := range times {
		slices.Sort(times)
		b.ReportMetric(times[len(times)/2], name+"-median-ms")
		b.ReportMetric(times[len(times)-1], name+"-max-ms")
	}
}

// The wallet counts its own payment and the 50 receipts as unconfirmed.
const timeReconnect = `async () => {
	const [{ state }, { call }] = await Promise.all([import("/wallet/state.js"), import("/common/core.js")]);
	const when = async (done) => {
		while (!(await done())) await new Promise((wake) => setTimeout(wake, 15));
		return performance.now();
	};
	return [
		await when(() => state.link === "syncing"),
		await when(async () => (await call("view")).unconfirmed <= 50),
		await when(() => state.link === "idle"),
	].join(" ");
}`
