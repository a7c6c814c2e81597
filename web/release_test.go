package web_test

import (
	"bytes"
	"mime"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"path"
	"testing"

	"ferrowmere.coop/tallyline/internal/testkit/testbin"
	"ferrowmere.coop/tallyline/web/internal/browsertest"
)

func TestLong_ABrokenUpdateStrandsNobodyAndAWholeOneKeepsTheLog(t *testing.T) {
	c := up(t)
	ada, payee := readyMember(t, c, "Ada Thorne", 400_00), c.OpenAccount("Ferry", 0).Account
	publish := func(wasm func([]byte) []byte) string {
		ada.phone.Network.Tamper(func(r *http.Request, _, body []byte) []byte {
			switch r.URL.Path {
			case "/sw.js":
				return bytes.Replace(body, []byte(`id: "`), []byte(`id: "next-`), 1)
			case "/wallet.wasm":
				return wasm(body)
			}
			return body
		})
		return ada.Eval(`async () => {
			const { installing, waiting } = await (await navigator.serviceWorker.ready).update();
			const release = installing ?? waiting; // the browser also looks by itself, and may have been first
			while (release.state === "installing") await new Promise((changed) => (release.onstatechange = changed));
			return release.state;
		}`)
	}

	if state := publish(func(wasm []byte) []byte { return wasm[:len(wasm)/2] }); state != "redundant" {
		t.Errorf("a release with half a program is %s", state)
	}
	ada.phone.SetOnline(false)
	ada.phone.Crash()
	ada.reopen()
	ada.pay(payee, "3.00", "")
	ada.Press("Done")

	ada.phone.SetOnline(true)
	publish(func(wasm []byte) []byte { return wasm })
	ada.phone.SetOnline(false)
	ada.See("A new version is ready")
	ada.Eval(`() => (window.oldRelease = true)`)
	ada.Press("Use it now")
	ada.Until("the new release alone", `async () => !window.oldRelease && (await caches.keys()).every((name) => name.includes("next-"))`)
	ada.pay(payee, "2.00", "")
	ada.Press("Done")
	ada.phone.SetOnline(true)
	ada.allConfirmed()
	ada.wantSpends(3_00, 2_00)
}

func TestLong_AFileThatTheOfflineCopyHasLostIsKeptAgain(t *testing.T) {
	ada := readyMember(t, up(t), "Ada Thorne", 400_00)
	ada.Eval(`async () => (await caches.open((await caches.keys())[0])).delete("/wallet.wasm")`)
	ada.reopen()
	ada.Until("the program to be kept again", `() => caches.match("/wallet.wasm")`)
}

// writeSite returns the folder in which `tallyline-node site` has written the folder "wallet".
func writeSite(t *testing.T, c *browsertest.Committee) (dir string) {
	dir = t.TempDir()
	if output, err := exec.Command(testbin.Path(t, "tallyline-node"), "site", "--charter", c.CharterFile(), "--out", dir+"/wallet").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	return dir
}

func TestLong_TheFirstLoadOfThePublishedSiteIsAtMostTwoAndAHalfMegabytesAndInstalls(t *testing.T) {
	c := up(t)
	dir := writeSite(t, c)
	host := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		file := dir + "/wallet" + r.URL.Path
		if r.URL.Path == "/" {
			file += "index.html"
		}
		w.Header().Set("Content-Type", mime.TypeByExtension(path.Ext(file)))
		w.Header().Set("Content-Encoding", "br")
		w.Header().Set("Cache-Control", "no-cache")
		http.ServeFile(w, r, file+".br")
	}))
	defer host.Close()
	phone := browsertest.NewBrowser(t)
	ada := phone.Open(host.URL)
	ada.See("Join with an invitation")
	ada.Until("the app to be kept", `() => navigator.serviceWorker.controller`)
	received := phone.Network.Received()
	if t.Logf("the first load, offline copy included, is %d bytes", received); received > 2_500_000 {
		t.Error("that is too much")
	}
	if reasons := ada.WhyNotInstallable(); len(reasons) > 0 {
		t.Errorf("the browser would not install the wallet: %v", reasons)
	}
}

func TestLong_TheWrittenSiteWorksOfflineFromAPlainHostAndHasNoDemo(t *testing.T) {
	c := up(t)
	host := httptest.NewServer(http.FileServer(http.Dir(writeSite(t, c))))
	defer host.Close()
	if demo, err := http.Get(host.URL + "/wallet/demo/"); err != nil || demo.Body.Close() != nil || demo.StatusCode != http.StatusNotFound {
		t.Errorf("the site has a demo page: %v", err)
	}
	phone := browsertest.NewBrowser(t)
	page := phone.Open(host.URL + "/wallet/#restore/" + c.OpenAccount("Ada Thorne", 400_00).Text())
	page.Press("Start")
	page.See("306.00")
	page.Until("the app to be kept", `() => navigator.serviceWorker.controller`)
	phone.SetOnline(false)
	phone.Crash()

	page = phone.Open(host.URL + "/wallet/")
	page.See("306.00", "No signal")
	page.Attack(`() => (document.body.innerHTML = "")`) // the page has its policy with no headers from its host
}

func TestLong_TheConsoleIsNeverGivenTheFilesThatAWalletKeeps(t *testing.T) {
	c := up(t)
	ada := newMember(t, c, "Ada Thorne", 400_00)
	ada.Until("the app to be kept", `() => navigator.serviceWorker.controller`)
	ada.Eval(`async () => {
		const kept = await caches.open((await caches.keys())[0]);
		for (const file of await kept.keys()) await kept.put(file, new Response("of an older release"));
	}`)
	ada.phone.Open(c.Origin+"/console/").Until("the console's program to answer", `async () => (await import("/common/core.js")).call("health")`)
}
