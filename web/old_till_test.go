package web_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client/clienttest"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/ordered"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/internal/testkit/testbin"
	"ferrowmere.coop/tallyline/protocol"
	"ferrowmere.coop/tallyline/web/internal/browsertest"
)

var (
	tillReport = flag.String("till-report", "", "a file for the figures of BenchmarkOldTill")
	tillDays   = flag.Int("till-days", 365, "the age of the old till in BenchmarkOldTill")
)

// BenchmarkOldTill times a busy vendor's till when it is new and when it is old, in Chromium at a quarter of its speed and
// on the command line. The two take turns, and each figure is a median: of 40 sales or commands, 20 later searches, and five of each other step.
//
//	make bench BENCH=old-till
func BenchmarkOldTill(b *testing.B) {
	const rounds = 5
	tills := map[string]*timedTill{"new": installTill(b, ageTill(b, 0)), "old": installTill(b, ageTill(b, *tillDays))}
	for range rounds {
		tills["new"].round()
		tills["old"].round()
	}
	for range 8 * rounds {
		tills["new"].commands()
		tills["old"].commands()
	}
	report := map[string]object{}
	for age, till := range tills {
		report[age] = object{"storage_bytes": json.Number(till.Eval(`async () => String((await navigator.storage.estimate()).usage)`)), "table_bytes_by_month": till.sizes, "runs": till.times}
		for step, times := range till.times {
			report[age][step] = slices.Sorted(slices.Values(times))[len(times)/2]
		}
		b.Logf("%s: %s", age, fixture.Must(json.Marshal(report[age])))
	}
	if b.ReportMetric(0, "ns/op"); *tillReport != "" {
		require.NoError(b, os.WriteFile(*tillReport, fixture.Must(json.MarshalIndent(report, "", " ")), 0o644))
	}
}

type timedTill struct {
	*agedTill
	*browsertest.Page
	phone    *browsertest.Browser
	site     *browsertest.StandIn
	times    map[string][]int
	expected protocol.Amount // the balance
}

// seederOf installs an empty wallet, and returns a page that can fill its database.
func seederOf(phone *browsertest.Browser, site *browsertest.StandIn, installed string) *browsertest.Page {
	phone.Grant("durableStorage")
	first := phone.Open(site.Origin)
	first.Until("the app to be installed", installed)
	seeder := phone.Open(site.Origin + "/icon.svg")
	first.Close()
	seeder.Until("a page of the wallet's origin", `() => location.pathname === "/icon.svg"`)
	return seeder
}

const openDatabase = `
		const bytes = (text) => Uint8Array.fromBase64(text), { name } = (await indexedDB.databases()).find(({ name }) => !name.includes("#"));
		const database = await (await import("/common/database.js")).openDatabase(name, 2);`

// installTill puts a copy of a till in a browser, and another in its folder.
func installTill(b testing.TB, aged *agedTill) *timedTill {
	t := &timedTill{agedTill: aged, phone: browsertest.NewBrowser(b), times: map[string][]int{}}
	t.site = browsertest.NewStandIn(b, aged.ledger.Founding, clienttest.Nodes{Committee: aged.ledger}, nil)
	left := slices.Sorted(maps.Keys(aged.db.pages.Stored))
	t.site.Routes.HandleFunc("POST /pages", func(w http.ResponseWriter, _ *http.Request) {
		some := map[uint64][]byte{}
		for ; len(left) > 0 && len(some) < 200; left = left[1:] {
			some[0], some[left[0]] = aged.db.pages.Stored[0], aged.db.pages.Stored[left[0]]
		}
		json.NewEncoder(w).Encode(some)
	})
	seeder := seederOf(t.phone, t.site, `() => navigator.serviceWorker.controller`)
	seeder.Eval(`async (key, records) => {`+openDatabase+`
		const log = database.list("device", bytes(key)), pages = database.pages(bytes(key));
		await Promise.all([log.lock(), pages.lock()]);
		for (const [i, record] of records.entries()) await log[i ? "append" : "replace"](bytes(record));
		for (let some; (some = Object.entries(await (await fetch("/pages", { method: "POST" })).json())).length; ) await pages.write(new Map(some.map(([n, page]) => [Number(n), bytes(page)])));
	}`, seeder.Eval(recordsKey), aged.db.lists["device"])
	t.phone.Restart()
	t.site.NoSignal.Store(aged.noSignal)
	if t.Page = t.phone.Open(t.site.Origin); !aged.noSignal {
		t.See("Up to date")
	}

	_, _, err := aged.folder.Lock()
	require.NoError(b, err)
	defer aged.folder.Unlock()
	require.NoError(b, aged.folder.Replace(slices.Concat(aged.db.lists["device"]...)))
	require.NoError(b, os.WriteFile(filepath.Join(aged.dir, "charter.json"), fixture.Must(json.Marshal(aged.ledger.Founding.Charter)), 0o600))
	require.NoError(b, aged.db.rows().View(func(r ordered.Reader) (err error) {
		for from := []byte{}; from != nil && err == nil; {
			err = aged.folder.Store().Update(func(w ordered.Writer) error {
				n := 0
				for key, value := range r.Ascend(from, nil) {
					if n++; n > 20_000 {
						from = key
						return nil
					}
					w.Put(key, value)
				}
				from = nil
				return nil
			})
		}
		return err
	}))
	return t
}

// hands works the screens from inside the page, so that no time goes on the remote control.
const hands = `window.hands = {
	shows: (selector) => new Promise((resolve) => {
		const look = () => document.querySelector(selector) && (observer.disconnect(), resolve(performance.now()));
		const observer = new MutationObserver(look);
		observer.observe(document, { childList: true, subtree: true });
		look();
	}),
	async time(act, selector) {
		const start = performance.now();
		await act();
		return Math.round((selector ? await hands.shows(selector) : performance.now()) - start);
	},
	submit(selector, text) {
		Object.assign(document.querySelector(selector), { value: text }).form.requestSubmit();
	},
	go: async (address) => (await import("/wallet/shell.js")).go(address),
	sync: async () => (await import("/wallet/sync.js")).sync(),
	search(text) {
		document.querySelectorAll("a.row").forEach((row) => row.remove());
		Object.assign(document.querySelector("input"), { value: text }).dispatchEvent(new Event("input"));
	},
};
window.opened = hands.shows("#balance");
navigator.mediaDevices.getUserMedia = () => Promise.reject(new Error("the codes are pasted"));`

// payRequest times the reading of a request and then its payment, until the receipt's code is drawn.
const payRequest = `async (text) => (await hands.time(() => hands.submit("textarea", text), ".verdict")) + (await hands.time(() => document.querySelector("form").requestSubmit(), ".qr canvas"))`

// step runs a script that returns milliseconds, with the browser slowed.
func (t *timedTill) step(script string, args ...any) (ms int) {
	t.phone.Slowed(4, func() { fmt.Sscan(t.Eval(script, args...), &ms) })
	return ms
}

func (t *timedTill) note(step string, ms int) { t.times[step] = append(t.times[step], ms) }

// at goes to a screen, and waits for the wallet to be idle there.
func (t *timedTill) at(address string) {
	t.Eval(`async (address, signal) => { await hands.go(address); if (signal) await hands.sync(); await new Promise((resolve) => setTimeout(resolve, 200)); }`, address, !t.noSignal)
}

func (t *timedTill) round() {
	t.BeforeEachLoad(hands)
	t.Eval(`() => { history.replaceState(null, "", "#home"); window.opened = undefined; }`)
	t.phone.Slowed(4, func() {
		t.Reload()
		t.Until("the first screen", `() => window.opened`)
	})
	t.note("open_ms", t.step(`async () => Math.round(await opened)`))

	// About a minute's trade at the day's peak, which the sync then brings.
	var payers []*device.Device
	for n := range 40 {
		payer, amount := t.payer(), protocol.Amount(50+rand.IntN(3000))
		if payers, t.expected = append(payers, payer), t.expected+amount; n < 32 {
			fixture.Must(payer.Spend(device.Bill{To: t.me.Account, Amount: amount, Ref: t.ref(2, amount)}))
			continue
		}
		t.at("getPaid")
		asking := t.step(`(amount) => hands.time(() => hands.submit("input.amount", amount), ".qr canvas")`, amount.String())
		t.Eval(`() => { navigator.clipboard.writeText = async (text) => (window.copied = text); document.querySelector(".qr-card button").click(); }`)
		receipt := fixture.Must(payer.Pay(fixture.Must(device.ParseInvoice(t.ledger.Founding.Ledger, t.Eval(`() => copied`))))).Receipt
		t.note("sale_ms", asking+t.step(`(text) => hands.time(() => hands.submit("textarea", text), ".verdict.good")`, receipt))
	}
	t.at("home")
	for _, payer := range payers {
		t.syncPayer(payer)
	}
	t.note("sync_ms", t.step(`() => hands.time(hands.sync)`))
	require.Equal(t.b, fmt.Sprint(int64(t.expected), " 0"), t.Eval(`async () => { const { state } = await import("/wallet/state.js"); return state.balance + " " + state.unconfirmed; }`))

	t.at("pay")
	t.expected -= 1_00
	t.note("pay_ms", t.step(payRequest, fixture.Must(payers[0].Invoice(1_00))))
	t.at("home")
	t.note("today_ms", t.step(`() => hands.time(() => hands.go("takings"), ".purse.closed ~ ul")`))
	t.note("history_ms", t.step(`() => hands.time(() => hands.go("history"), "section a.row")`))
	const search = `(text) => hands.time(() => hands.search(text), "a.row")`
	for _, step := range []string{"search_ms", "later_search_ms", "later_search_ms", "later_search_ms", "later_search_ms"} {
		t.note(step, t.step(search, t.sought()))
		t.Eval(search, "") // or it would go on looking for more during the next step
	}
}

func (t *timedTill) commands() {
	request, asking := t.run("request", "5")
	request = strings.Fields(request[strings.Index(request, "payto"):])[0]
	_, judging := t.run("receive", fixture.Must(t.payer().Pay(fixture.Must(device.ParseInvoice(t.ledger.Founding.Ledger, request)))).Receipt, "--request", request)
	_, paying := t.run("pay", fixture.Must(t.payer().Invoice(1_00)))
	t.note("command_sale_ms", asking+judging)
	t.note("command_pay_ms", paying)
}

// run times a command on the till's folder, which never syncs.
func (t *timedTill) run(command string, args ...string) (string, int) {
	program := exec.Command(testbin.Path(t.b, "tallyline"), append([]string{command, "--device", t.dir}, args...)...)
	start := time.Now()
	output, err := program.CombinedOutput()
	require.NoError(t.b, err, "%s", output)
	return string(output), int(time.Since(start).Milliseconds())
}
