package web_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/fixture"
	"ferrowmere.coop/tallyline/web/internal/browsertest"
)

// The journey knows the screens only by their addresses and forms, and by none of their words.
func TestEachBrowserJoinsAndThenPaysAfterItIsKilledWithNoSignal(t *testing.T) {
	c := up(t)
	for name, engine := range browsertest.Engines {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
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

			phone.Open(c.Origin + "/#pay")
			phone.Until("the box for a request", pasteCode, fixture.Must(till.Invoice(3_25)))
			phone.Until("the form that pays", `() => !document.querySelector("textarea") && (`+submitForm+`)()`)
			phone.Until("the receipt", `() => document.querySelector(".qr canvas")`)
			phone.Kill()

			phone.SetOnline(true)
			phone.Open(c.Origin)
			require.Eventually(t, func() bool { return c.Account(key.Account).Balance != 0 }, 90*time.Second, 50*time.Millisecond)
			require.EqualValues(t, -3_25, c.Account(key.Account).Balance)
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
