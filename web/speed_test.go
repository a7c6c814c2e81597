package web_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/web/internal/browsertest"
)

// BenchmarkPayment times a payment in the page, from pressing the button: until the screen says that
// it is saved, and until its receipt is drawn. A receipt carries the unconfirmed payments before it.
//
//	go test ./web -run '^$' -bench Payment -benchtime 30x
func BenchmarkPayment(b *testing.B) {
	c := browsertest.Up(b, "--no-demo")
	payee := c.OpenAccount("Ferry", 0).Account
	for _, unconfirmed := range []int{0, 500} {
		b.Run(fmt.Sprintf("unconfirmed=%d", unconfirmed), func(b *testing.B) {
			ada := readyMember(b, c, "Ada Thorne", 4000_00)
			ada.phone.SetOnline(false)
			for range unconfirmed {
				ada.call("pay", map[string]any{"account": payee, "amount": 1_00})
			}
			ada.reopen() // so that the first payment is a cold one
			var saved, drawn []float64
			for b.Loop() {
				ada.draft(payee, "1.00", "Crossing")
				var s, d float64
				fmt.Sscan(ada.Eval(timePayment), &s, &d)
				saved, drawn = append(saved, s), append(drawn, d)
				ada.Press("Done")
			}
			b.ReportMetric(0, "ns/op")
			for name, times := range map[string][]float64{"saved": saved, "drawn": drawn} {
				slices.Sort(times)
				b.ReportMetric(times[len(times)/2], name+"-median-ms")
				b.ReportMetric(times[len(times)-1], name+"-max-ms")
			}
		})
	}
}

const timePayment = `async () => {
	const appears = (selector) => new Promise((resolve) => {
		const observer = new MutationObserver(() => {
			if (!document.querySelector(selector)) return;
			observer.disconnect();
			resolve(performance.now() - start);
		});
		observer.observe(document.body, { childList: true, subtree: true });
	});
	const times = Promise.all([appears(".chip"), appears(".qr canvas")]);
	const start = performance.now();
	document.querySelector("form").requestSubmit();
	return (await times).join(" ");
}`

// BenchmarkLongHistory times the calls that read a stall's history, with a busy day of 20,000 sales in it.
//
//	go test ./web -run '^$' -bench LongHistory -benchtime 5x
func BenchmarkLongHistory(b *testing.B) {
	c := browsertest.Up(b, "--no-demo")
	stall := readyMember(b, c, "Millbrook Bakery", 200_00)
	tom := c.AddDevice(c.OpenAccount("Tom Reed", 1000_00).Account, "", 900_00)
	for range 20_000 {
		fixture.Must(tom.Spend(device.Bill{To: stall.key.Account, Amount: 1}))
	}
	c.Sync(tom)
	stall.Press("Up to date")
	stall.allConfirmed()
	stall.Press("History")
	stall.Until("the older payments", `async () => !(await import("/wallet/state.js")).state.historyLacks`)
	stall.phone.SetOnline(false)
	stall.reopen()
	stall.See("Your balance")
	for _, c := range []struct{ name, method, args string }{
		{"view", "view", "{}"},
		{"newest", "search", `{"limit": 50}`},
		{"takings", "takings", `{"from": 0, "to": 9000000000000}`},
		{"no-match", "search", `{"text": "zzz", "limit": 50}`},
		{"export", "export", "{}"},
	} {
		b.Run(c.name, func(b *testing.B) {
			for b.Loop() {
				stall.Eval(`async (method, args, whole) => {
					const { call } = await import("/common/core.js");
					do args.after = (await call(method, args)).next;
					while (whole && args.after);
				}`, c.method, json.RawMessage(c.args), c.name != "newest")
			}
		})
	}
}
