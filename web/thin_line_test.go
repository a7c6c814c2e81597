package web_test

import (
	"bytes"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/protocol"
)

func TestLong_TheFirstDownloadAndAnUpdateGoOnWhereTheLineDropped(t *testing.T) {
	c := up(t)
	phone := c.NewBrowser(t)
	phone.Network.DropEvery(400_000)
	page := phone.Open(c.Origin)
	page.See("Join with an invitation")
	page.Until("the app to be kept", `() => navigator.serviceWorker.controller`)
	require.Less(t, phone.Network.Received(), int64(3_500_000), "most of the program came twice")

	phone.Network.Tamper(func(r *http.Request, _, body []byte) []byte {
		if r.URL.Path == "/sw.js" {
			return bytes.Replace(body, []byte(`id: "`), []byte(`id: "next-`), 1)
		}
		return body
	})
	phone.Network.DropEvery(2_000_000) // Nothing is compressed now, and the small files together take less.
	page.Until("the next release to be whole", `async () => {
		const kept = await navigator.serviceWorker.ready;
		return kept.waiting || (!kept.installing && void kept.update().catch(() => {}));
	}`)
}

func TestLong_AFirstDownloadOutlivesItsTab(t *testing.T) {
	c := up(t)
	phone := c.NewBrowser(t)
	defer phone.Network.StallHalfway("/wallet.wasm")()
	page := phone.Open(c.Origin)
	page.Until("a quarter of the pieces to be kept", `async () => {
		const name = (await caches.keys()).find((name) => name.endsWith(" download"));
		return name && (await (await caches.open(name)).keys()).length > 45;
	}`)
	page.Close()
	page = phone.Open(c.Origin) // The whole file would stall again.
	page.See("Join with an invitation")
	page.Until("the pieces to give way to the release", `async () => navigator.serviceWorker.controller && (await caches.keys()).length === 1`)
}

// signalReturns gives the service worker a background sync, from a tab that has no wallet, and waits until that has ended.
func (m *member) signalReturns() {
	m.t.Helper()
	m.Close()
	m.phone.SetOnline(true)
	page := m.phone.Open(m.committee.Origin + "/charter.json")
	page.Until("a background sync to be asked for", `async () => (await navigator.serviceWorker.ready).sync.register("main").then(() => true)`)
	page.Until("it to have ended", `async () => (await (await navigator.serviceWorker.ready).sync.getTags()).length === 0`)
}

// payWithNoSignal returns the background syncs that the wallet then asks for.
func (m *member) payWithNoSignal(to protocol.AccountID, amount string) (tags string) {
	m.t.Helper()
	m.Eval(`() => void (window.tags = new Set(), SyncManager.prototype.register = async (tag) => tags.add(tag))`)
	m.phone.SetOnline(false)
	m.pay(to, amount, "")
	return m.Eval(`async () => {
		await (await import("/wallet/sync.js")).sync({ read: true }).catch(() => {}); // a routine one takes a slow failure for a full node, and rests
		await navigator.serviceWorker.ready;
		return [...tags].join();
	}`)
}

func TestLong_AClosedWalletSyncsWhenSignalReturnsUnlessItIsLocked(t *testing.T) {
	c := up(t)
	ada, ferry := readyMember(t, c, "Ada Thorne", 400_00), c.OpenAccount("Ferry", 0).Account
	ada.phone.Grant("durableStorage", "backgroundSync")
	require.Equal(t, "main", ada.payWithNoSignal(ferry, "3.00"))
	ada.signalReturns()
	ada.wantSpends(3_00)

	ada.reopen()
	ada.allConfirmed()
	ada.Eval(`async () => (await import("/wallet/state.js")).change("setLock", { passphrase: "seven ferries at dawn" })`)
	require.Empty(t, ada.payWithNoSignal(ferry, "2.00"))
	ada.signalReturns()
	ada.wantSpends(3_00)
}
