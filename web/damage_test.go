package web_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/web/internal/browsertest"
)

// A millPhone has the mill's wallet of release 2.0.0, and no signal.
type millPhone struct {
	*browsertest.Phone
	origin, receipt, path string
	steps                 int
}

func millDatabases(t *testing.T) string {
	var mill struct{ Databases json.RawMessage }
	readFrozen(t, businessData+"mill", &mill)
	return string(mill.Databases)
}

func newMillPhone(t *testing.T, engine browsertest.Engine) *millPhone {
	l := replayLedger(t, businessData+"ledger", 2)
	p := &millPhone{Phone: browsertest.NewPhone(t, engine), origin: l.serve(t).Origin, receipt: l.texts["the mill's receipt"]}
	require.Equal(t, "true", p.at("/icon.svg", "true", restoreStores, millDatabases(t)))
	return p
}

// at runs a script once, in a page of the wallet's origin. It returns the script's result, or its failure's code.
func (p *millPhone) at(path, ready, script string, args ...any) string {
	if p.path != path { // A worker can outlive its page, with a transaction open.
		p.Kill()
		p.Open(p.origin + path)
		p.path = path
	}
	p.Until("the page "+path, `(path) => location.pathname === path && `+ready, path)
	p.steps++
	return p.Await(fmt.Sprint("step ", p.steps), `(...args) => (`+script+`)(...args).then((result) => result ?? "done", (error) => error.code || String(error))`, args...)
}

// inWallet gives a script the means to call the wallet's program.
func (p *millPhone) inWallet(script string, args ...any) string {
	return p.at("/", `/Get paid|cannot open/.test(document.body.innerText)`, `async (...args) => (`+script+`)((await import("/common/core.js")).call, ...args)`, args...)
}

// inDatabase closes the wallet, and gives a script the rows of each store, as lists of keys and values. It stores what the script leaves in them.
// The script also gets the rows as they were each earlier time.
func (p *millPhone) inDatabase(script string, args ...any) string {
	return p.at("/icon.svg", "true", `async (...args) => {
		const done = (r) => new Promise((resolve, reject) => { r.onsuccess = r.oncomplete = () => resolve(r.result); r.onerror = r.onabort = () => reject(r.error); });
		const opening = indexedDB.open("backups"), strict = { durability: "strict" };
		opening.onupgradeneeded = () => opening.result.createObjectStore("all", { autoIncrement: true });
		const backups = await done(opening), earlier = await done(backups.transaction("all").objectStore("all").getAll());
		const database = await done(indexedDB.open((await indexedDB.databases()).find(({ version }) => version === 2).name)), rows = {};
		for (const name of database.objectStoreNames) {
			const store = database.transaction(name).objectStore(name), [keys, values] = await Promise.all([store.getAllKeys(), store.getAll()].map(done));
			rows[name] = keys.map((key, i) => [key, values[i]]);
		}
		await done(backups.transaction("all", "readwrite", strict).objectStore("all").add(rows).transaction);
		(`+script+`)(rows, earlier, ...args);
		const t = database.transaction(Object.keys(rows), "readwrite", strict);
		for (const name in rows) t.objectStore(name).clear(), rows[name].forEach(([key, value]) => t.objectStore(name).put(value, key));
		await done(t);
	}`, args...)
}

// payAna returns the payment's ID.
const payAna = `async (call, account) => (await call("pay", await call("draft", { draft: {}, account, amount: "0.01" }))).id`

func TestLong_RandomDamageToEachBrowsersStoreOfPagesLosesNothing(t *testing.T) {
	t.Parallel()
	const kept = `async (call, text) => JSON.stringify([
		await call("unpaidBills", {}), await call("search", { limit: 9999 }), (await call("view", {})).notices, await call("receive", { text }).catch(({ code }) => code),
	])`
	harms := []string{
		`rows.pages = []`,
		`rows.pages = pick(earlier).pages`,
		`rows.pages.splice(rows.pages.indexOf(row))`,
		`row[1] = row[1].slice(0, at)`,
		`row[1][at] ^= 1`,
		`rows.pages.shift()`,
		`rows.pages.at(-1)[1] = JSON.parse(JSON.stringify(rows.pages.at(-1)[1]).replace(/\d+/, (n) => Number(n) + 64))`, // the log's trace
	}
	for name, engine := range browsertest.Engines {
		t.Run(name, func(t *testing.T) {
			p, random := newMillPhone(t, engine), rand.New(rand.NewPCG(uint64(len(name)), 0))
			require.Equal(t, "done", p.inDatabase(`() => {}`))
			for _, n := range random.Perm(len(harms)) {
				require.Equal(t, "done", p.inWallet(`async (call) => {
					for (let n = 0; n < 7; n++) await call("sendRequest", await call("request", { amount: "1", note: "Honey".repeat(12) }));
				}`))
				want := p.inWallet(kept, p.receipt)
				require.Regexp(t, "Honey.*already_received", want)
				require.Equal(t, "done", p.inDatabase(`(rows, earlier, which, where) => {
					const pick = (list) => list[Math.floor(which * list.length)];
					const row = pick(rows.pages.filter(([, page]) => page.length)), at = Math.floor(where * row[1].length);
					`+harms[n]+`;
				}`, random.Float64(), random.Float64()))
				require.Equal(t, want, p.inWallet(kept, p.receipt), harms[n])
			}
			require.Regexp(t, `^\d+:\d+$`, p.inWallet(payAna, frozenAna.String()))
		})
	}
}

func TestLong_AWalletWhoseLogIsPutBackOrGoneSaysSoAndPaysNoMore(t *testing.T) {
	t.Parallel()
	p := newMillPhone(t, browsertest.Engines["Chromium"])
	const screen, bills = `async () => document.body.innerText`, `async (call) => JSON.stringify(await call("unpaidBills", {}))`
	want := p.inWallet(bills)
	require.Equal(t, "done", p.inDatabase(`() => {}`))
	require.Regexp(t, `^\d+:\d+$`, p.inWallet(payAna, frozenAna.String()))

	require.Equal(t, "done", p.inDatabase(`(rows, [{ heads, records }]) => Object.assign(rows, { heads, records })`))
	for range 2 {
		require.Contains(t, p.inWallet(screen), "restored from a backup")
		require.Equal(t, "restored_copy", p.inWallet(payAna, frozenLandlord.String()))
		require.Equal(t, want, p.inWallet(bills))
		require.Equal(t, "done", p.inDatabase(`() => {}`))
	}

	for _, harm := range []string{`rows.records = rows.records.filter(([key]) => key[0] !== "device")`, `rows.pages = []`} {
		require.Equal(t, "done", p.inDatabase(`(rows, [, whole]) => {
			Object.assign(rows, whole, { heads: whole.heads.filter(([list]) => list !== "device") });
			`+harm+`;
		}`))
		require.Regexp(t, "(?s)cannot open.*receipts.*bills.*standing orders.*corrupt_log", p.inWallet(screen), harm)
	}
}

func TestLong_AWalletThatLosesItsNotebooksHeadKeepsItsNicknamesAndPays(t *testing.T) {
	t.Parallel()
	p := newMillPhone(t, browsertest.Engines["Chromium"])
	const rename = `async (call, account, name) => (await call("rename", { account, name }), JSON.stringify((await call("view", {})).names))`
	require.Contains(t, p.inWallet(rename, frozenAna.String(), "Annie"), "Annie")
	for _, name := range []string{"Rent", "The yard"} {
		require.Equal(t, "done", p.inDatabase(`(rows) => (rows.heads = rows.heads.filter(([list]) => list === "device"))`))
		names := p.inWallet(rename, frozenLandlord.String(), name)
		require.Contains(t, names, "Annie")
		require.Contains(t, names, name)
	}
	require.Regexp(t, `^\d+:\d+$`, p.inWallet(payAna, frozenAna.String()))
}
