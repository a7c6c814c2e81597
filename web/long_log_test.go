package web_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	members "ferrowmere.coop/tallyline/member"
	"ferrowmere.coop/tallyline/protocol"
)

// BenchmarkLongLog times about the 500th and the 10,000th payment with no signal, in Chromium at a quarter of its speed
// and on the command line. The two take turns.
func BenchmarkLongLog(b *testing.B) {
	var payers [2]*timedTill
	var shops [2]*device.Device
	lengths := [2]int{500, 10_000}
	for i, length := range lengths {
		aged := ageTill(b, 0)
		shops[i] = aged.payLong(length - 1)
		payers[i] = installTill(b, aged)
		payers[i].Until("the first screen", `() => document.querySelector("#balance")`)
		payers[i].Eval(`() => {` + hands + `}`)
	}
	for round := range 41 {
		for i, t := range payers {
			_, ms := t.run("pay", requestOf(shops[i], 1))
			if t.note("command", ms); round%4 != 0 {
				continue
			}
			t.at("pay")
			t.note("wallet", t.step(payRequest, requestOf(shops[i], 1)))
			t.Eval(`async () => (await import("/wallet/state.js")).refresh()`)
			t.at("home")
			t.note("view", t.step(`() => hands.time(async () => (await import("/wallet/state.js")).refresh())`))
		}
	}
	for i, t := range payers {
		b.Log(lengths[i], t.times)
		for step, times := range t.times {
			b.ReportMetric(float64(slices.Sorted(slices.Values(times))[len(times)/2]), fmt.Sprint("ms/", step, "-", lengths[i]))
		}
	}
}

func TestLong_AReceiptThatIsTooLongForCodesIsCopiedWhole(t *testing.T) {
	t.Parallel()
	aged := ageTill(t, 0)
	shop := aged.payLong(3000)
	payer := installTill(t, aged)
	payer.phone.Grant("clipboardReadWrite", "clipboardSanitizedWrite")
	payer.Until("the first screen", `() => document.querySelector("#balance")`)
	payer.Eval(`() => {` + hands + `}`)
	payer.at("pay")
	payer.Eval(payRequest, requestOf(shop, 7))
	payer.See("The whole receipt does not fit")
	payer.Press("Copy as text")
	payer.See("Copied")
	taken := fixture.Must(shop.Receive(payer.Eval(`() => navigator.clipboard.readText()`)))
	require.NoError(t, taken.Doubt())
	require.EqualValues(t, 3001, taken.Seq)
}

// payLong pays some requests of a new shop with no signal, and returns the shop.
func (t *agedTill) payLong(count int) *device.Device {
	shop := t.payer()
	t.syncPayer(t.device)
	for range count {
		fixture.Must(t.device.Spend(fixture.Must(device.ParseInvoice(t.ledger.Founding.Ledger, requestOf(shop, 1)))))
	}
	t.noSignal = true
	return shop
}

func requestOf(shop *device.Device, amount protocol.Amount) string {
	return fixture.Must(members.Account{Device: shop}.Request(members.Asking{Amount: amount})).Text
}
