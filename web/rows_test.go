package web_test

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/internal/testkit/knownbug"
	"ferrowmere.coop/tallyline/internal/testkit/testbin"
	"ferrowmere.coop/tallyline/web/internal/browsertest"
)

// bareSite serves an empty page, the common scripts, and a folder as /more/.
func bareSite(t *testing.T, more string) string {
	testbin.Path(t, "tallyline-node") // for Go's loader
	routes := http.NewServeMux()
	routes.HandleFunc("/{$}", func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, "<html>") })
	routes.Handle("/common/", http.FileServer(http.Dir("static")))
	routes.Handle("/wasm_exec.js", http.FileServer(http.Dir("built")))
	routes.Handle("/more/", http.StripPrefix("/more", http.FileServer(http.Dir(more))))
	site := httptest.NewServer(routes)
	t.Cleanup(site.Close)
	return site.URL
}

func TestLong_EachBrowsersRowsKeepTheContract(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	build := exec.Command("go", "build", "-o", filepath.Join(dir, "contract.wasm"), "./testdata/contract")
	build.Env = append(os.Environ(), "GOOS=js", "GOARCH=wasm")
	output, err := build.CombinedOutput()
	require.NoError(t, err, "%s", output)
	for name, engine := range browsertest.Engines {
		t.Run(name, func(t *testing.T) {
			phone := browsertest.NewPhone(t, engine)
			phone.Open(bareSite(t, dir))
			require.Equal(t, "failures: <nil>", phone.Await("the contract", `async () => {
				globalThis.host = await import("/common/database.js");
				await import("/wasm_exec.js");
				const go = new Go();
				await go.run((await WebAssembly.instantiateStreaming(fetch("/more/contract.wasm"), go.importObject)).instance);
				return globalThis.outcome ?? "it crashed";
			}`))
		})
	}
}

func TestLong_PagesAreSecretAndLeaveNoPiecesAndShowDamage(t *testing.T) {
	t.Parallel()
	const secret = "Tom Reed paid for a wedding cake on a Tuesday"
	phone := browsertest.NewPhone(t, browsertest.Engines["Chromium"])
	phone.Open(bareSite(t, t.TempDir()))
	require.Equal(t, "59972,119944,pages 0 1 2 3,stored 3,moved 0,wrong key 0,no head 0", phone.Await("the pages", `async (secret) => {
		const database = await (await import("/common/database.js")).openDatabase("test", 2), { result } = await import("/common/connection.js");
		const raw = await result(indexedDB.open("test")), store = () => raw.transaction("pages", "readwrite").objectStore("pages");
		const text = new TextEncoder().encode(secret), seen = [];
		async function turn(use, key = 1) {
			const pages = database.pages(new Uint8Array(32).fill(key));
			await use(pages, await pages.lock());
			pages.unlock();
		}
		// With its nonce and its tag, each of the long ones just fills its pieces.
		await turn((pages) => pages.write(new Map([[0, text], [1, text], [2, new Uint8Array(59_972)], [3, new Uint8Array(119_944 + 28)]])));
		await turn(async (pages) => {
			seen.push((await pages.read(2)).length, (await pages.read(3)).length - 28, "pages " + (await pages.numbers()).join(" "));
			await pages.write(new Map([[0, text], [2, text], [3, null]]));
		});
		seen.push("stored " + (await result(store().count())));
		const first = await result(store().get(1));
		await result(store().put(first, 2));
		await turn(async (pages) => seen.push("moved " + (await pages.read(2)).length));
		await turn((_, head) => seen.push("wrong key " + head.length), 2);
		await result(store().delete(0));
		await turn((_, head) => seen.push("no head " + head?.length));
		return seen.join();
	}`, secret))
	require.Empty(t, phone.FilesWith([]byte(secret)))
}

func TestLong_ALargeWriteThatDoesNotFitLeavesItsRoom(t *testing.T) {
	if knownbug.Shown(t, 2665, "has used up the quota") {
		return
	}
	origin, phone := bareSite(t, t.TempDir()), browsertest.NewBrowser(t)
	page := phone.Open(origin)
	page.Until("the page", `(origin) => location.origin === origin`, origin)
	page.LimitDisk(origin, 500_000)
	require.Equal(t, "QuotaExceededError", page.Eval(`async () => {
		const pages = (await (await import("/common/database.js")).openDatabase("test", 2)).pages(new Uint8Array(32));
		await pages.lock();
		await pages.write(new Map([[0, new Uint8Array(1)]]));
		return pages.write(new Map(Array.from({ length: 60 }, (_, number) => [number, new Uint8Array(16_000)]))).then(() => "saved", ({ name }) => name);
	}`))
	phone.Crash() // a running browser remembers for a while that there was room
	page = phone.Open(origin)
	page.Until("the page", `(origin) => location.origin === origin`, origin)
	if used := fixture.Must(strconv.Atoi(page.Eval(`async () => (await indexedDB.databases(), String((await navigator.storage.estimate()).usage))`))); used > 500_000 {
		t.Fatalf("a write that was refused has used up the quota: %d bytes", used)
	}
}

// harmBothCopies changes a byte of one page in each copy of a wallet's table.
const harmBothCopies = `async (number) => {
	const done = (r) => new Promise((resolve, reject) => { r.onsuccess = r.oncomplete = () => resolve(r.result); r.onerror = reject; });
	const { name } = (await indexedDB.databases()).find(({ version }) => version === 2);
	const t = (await done(indexedDB.open(name))).transaction(["pages", "records"], "readwrite", { durability: "strict" });
	let count = 0;
	for (const [store, key] of [["pages", 2 ** 50 + number], ["records", 2 ** 51 + number]]) {
		const pages = t.objectStore(store), page = await done(pages.get(key));
		page[20] ^= 1;
		await done(pages.put(page, key));
		count += await done(pages.count(IDBKeyRange.upperBound(Infinity)));
	}
	await done(t);
	return count > 5 ? "harmed" : "the table has only one page";
}`

func TestLong_AWalletThatLosesItsIndexOrItsRootFromBothCopiesKeepsItsBillsAndReceipts(t *testing.T) {
	t.Parallel()
	var mill struct{ Databases json.RawMessage }
	readFrozen(t, businessData+"mill", &mill)
	l, phone := replayLedger(t, businessData+"ledger", 2), browsertest.NewBrowser(t)
	site := l.serve(t)
	phone.Open(site.Origin+"/icon.svg").Until("the old records", restoreStores, string(mill.Databases))
	const kept = `async (text) => {
		const { call } = await import("/common/core.js");
		return [(await call("unpaidBills", {})).bills.map(({ ref }) => ref), await call("receive", { text }).catch(({ code }) => code)].join();
	}`
	page := phone.Open(site.Origin)
	page.See("Mill", "Get paid")
	page.Eval(`async () => { // so that the root has no rows of its own
		for (let n = 0; n < 200; n++) await (await import("/common/core.js")).call("request", { amount: "1", note: "Honey".repeat(12) });
		return "";
	}`)
	want := page.Eval(kept, l.texts["the mill's receipt"])
	require.Regexp(t, "^till-.*,already_received$", want)
	for number := range 2 {
		phone.Crash()
		require.Equal(t, "harmed", phone.Open(site.Origin+"/icon.svg").Eval(harmBothCopies, number))
		page = phone.Open(site.Origin)
		page.See("Mill", "This device cannot read some of its records")
		require.Equal(t, want, page.Eval(kept, l.texts["the mill's receipt"]), "page %d", number)
	}
}
