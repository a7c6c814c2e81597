package web_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLong_TheFirstLoadShowsABarBeforeAnyScriptAndThenHowFarItHasGot(t *testing.T) {
	c := up(t)
	phone, scripts := c.NewBrowser(t), make(chan struct{})
	phone.Network.Tamper(func(r *http.Request, _, body []byte) []byte {
		if r.URL.Path == "/wallet/boot.js" {
			<-scripts
		}
		return body
	})
	page := phone.Open(c.Origin)
	page.Until("a bar that moves by itself", `() => document.querySelector("progress:indeterminate")?.checkVisibility()`)
	phone.Network.Tamper(nil)
	resume := phone.Network.StallHalfway("/wallet.wasm")
	close(scripts)
	page.Until("the bar to be about half full", `() => Math.abs(document.querySelector("progress").position - 0.5) < 0.25`)
	page.See("Downloading the wallet", "%")
	page.Inspect("loading")
	resume()
	page.See("Join with an invitation")
}

func TestLong_AFirstDownloadThatBreaksOffCanBeTriedAgain(t *testing.T) {
	c := up(t)
	phone := c.NewBrowser(t)
	phone.Network.Tamper(func(r *http.Request, _, body []byte) []byte {
		if r.URL.Path == "/wallet.wasm" {
			return nil
		}
		return body
	})
	page := phone.Open(c.Origin)
	page.See("The download did not finish")
	phone.Network.Tamper(nil)
	page.Press("Try again")
	page.See("Join with an invitation")
}

func TestLong_JoiningLeadsToInstallingAndInSafariInstallingComesFirst(t *testing.T) {
	c := up(t)
	ada := readyMember(t, c, "Ada Thorne", 400_00)
	// A headless browser installs nothing, so its offer is played by hand.
	ada.Eval(`() => dispatchEvent(Object.assign(new Event("beforeinstallprompt"), { prompt: async () => (window.prompted = true) }))`)
	ada.See("one tap away")
	ada.Press("Install")
	ada.Inspect("install")
	ada.Press("Install")
	ada.See("Your balance")
	require.Equal(t, "true", ada.Eval(`() => window.prompted`))

	iPhone := c.NewBrowser(t).Open("about:blank")
	iPhone.BeforeEachLoad(`navigator.standalone = false`)
	iPhone.Eval(`(link) => void (location = link)`, c.Origin+"/#restore/"+ada.key.Text())
	iPhone.See("Add to Home Screen")
	iPhone.Inspect("install-first")
	iPhone.Press("Carry on without installing")
	iPhone.See("Name this device")
}

func TestLong_APhoneThatReadsTheSheetWithNoSignalStillAsksWhichDeviceItReplaces(t *testing.T) {
	c := up(t)
	ada := newMember(t, c, "Ada Thorne", 400_00)
	c.AddDevice(ada.key.Account, "Old phone", 60_00)
	ada.Press("I have a recovery sheet")
	ada.phone.SetOnline(false)
	ada.paste("qq" + ada.key.Text())
	ada.See("Word 1 is wrong")
	ada.Inspect("wrong-word")
	ada.paste(ada.key.Text())
	ada.Press("Start")
	ada.See("This needs signal")
	ada.phone.SetOnline(true)
	ada.Press("Start")
	ada.See("Tick any that this one replaces")
	require.Len(t, c.Account(ada.key.Account).Devices, 1)
	ada.Inspect("which-device")
	ada.Tick("Old phone")
	ada.Press("Start")
	ada.See("Up to date")
	devices := c.Account(ada.key.Account).Devices
	require.True(t, devices[0].Lost && devices[1].Main)
}

func TestLong_ASheetThatCameAsAnInvitationsLinkIsCalledASheet(t *testing.T) {
	c := up(t)
	key := c.OpenAccount("Ada Thorne", 400_00)
	page := c.NewBrowser(t).Open(c.Origin + "/#invited/" + key.Text())
	page.Press("Start")
	page.See("That is a recovery sheet, not an invitation")
	page.Press("Start again", "I have a recovery sheet")
	require.Empty(t, c.Account(key.Account).Devices)
}
