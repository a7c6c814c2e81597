package web_test

import (
	"fmt"
	"slices"
	"testing"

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
