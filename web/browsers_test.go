package web_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/web/internal/browsertest"
)

// The journey knows the screens only by their addresses and forms, and by none of their words.
func TestLong_EachBrowserJoinsAndThenPaysAfterItIsKilledWithNoSignal(t *testing.T) {
	c := up(t)
	for name, engine := range browsertest.Engines {
		t.Run(name, func(t *testing.T) {
			key := c.OpenAccount("Ada Thorne", 400_00)
			till := c.AddDevice(c.OpenAccount("Ferry", 10_00).Account, "", 1_00)
			phone := browsertest.NewPhone(t, engine)
			phone.Open(c.Origin + "/#restore/" + key.Text())
			phone.Until("the form that joins", submitForm)
			phone.Until("credit to pay with", `() => /[1-9]/.test(document.getElementById("remaining")?.innerText ?? "")`)
			phone.Until("the app to be kept", `() => navigator.serviceWorker.controller`)
			require.Greater(t, phone.Network.Received(), int64(1e6), "the browser goes round the network that the test cuts")
			phone.SetOnline(false)
			phone.Kill()

			phone.Open(c.Origin)
			phone.Until("the first screen", scanToPay, fixture.Must(till.Invoice(3_25))+"&padding="+strings.Repeat(".", 400))
			phone.Until("the form that pays", `() => !document.querySelector("video") && (`+submitForm+`)()`)
			phone.Until("the receipt", `() => document.querySelector(".qr canvas")`)
			phone.Kill()

			phone.Open(c.Origin + "/#scanReceipt")
			phone.Until("the box for a receipt", pasteCode, fixture.Must(till.Pay(device.Bill{To: key.Account, Amount: 1_00})).Receipt)
			phone.Until("the till's verdict", `() => document.querySelector(".verdict.good")`)
			phone.Kill()

			phone.SetOnline(true)
			phone.Open(c.Origin)
			require.Eventually(t, func() bool { return c.Account(key.Account).Balance == 1_00-3_25 }, 90*time.Second, 50*time.Millisecond)
		})
	}
}

const submitForm = `() => {
	const form = document.querySelector("form");
	form?.requestSubmit();
	return form;
}`

const pasteCode = `(text) => {
	const box = document.querySelector("textarea");
	if (box) box.value = text;
	box?.form.requestSubmit();
	return box;
}`

// scanToPay shows a request, in frames, to a camera that films a canvas: only Chromium can play a file as its camera.
const scanToPay = `(request) => {
	if (!document.getElementById("remaining")) return false;
	navigator.mediaDevices.getUserMedia = async () => {
		const code = await (await import("/common/qr.js")).qrCode(request, { signal: new AbortController().signal });
		const pen = Object.assign(document.createElement("canvas"), { width: 400, height: 400 }).getContext("2d");
		setInterval(() => pen.drawImage(code.firstChild, 0, 0, 400, 400), 50);
		return pen.canvas.captureStream(20); // with no rate, WebKit films only the first few changes
	};
	return (location.hash = "pay");
}`
