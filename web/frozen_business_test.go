package web_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/clienttest"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/folder"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	members "ferrowmere.coop/tallyline/member"
	"ferrowmere.coop/tallyline/protocol"
	"ferrowmere.coop/tallyline/web/internal/browsertest"
)

// businessData is where readFrozen finds the shop and the mill that release 2.0.0 kept.
const businessData = "../version2/business/"

// A business is the shop and the mill that one release kept. The later story has all of the earlier one.
type business struct {
	data  string
	rules int
	// What comes of settling all that was left open.
	confirmed  []string
	shop, mill protocol.Amount
}

const (
	shopOfVersion2 = 9_00 + 5_00 + 1_50 + 6_00 + 2_50 - 45_00 - 1_00 - 24_00 - 41_00 - 3_30
	shopOfVersion3 = shopOfVersion2 + (10_00 - 2_00) + (10_00 - 1_00) + (4_00 - 3_00) + (10_00 - 3_00) + 8_00 + 3_00 + (5_00 - 50)
	millOfVersion3 = -6_20 + (10_00 - 2_00) + (4_00 - 3_00)
)

func eachBusiness(t *testing.T, test func(*testing.T, business)) {
	t.Parallel()
	for _, b := range []business{
		{businessData, 2, []string{"accepted", "unshown"}, shopOfVersion2, -6_20},
		{"../version3/business/", 3, []string{"accepted", "unshown", "discounted while unsettled"}, shopOfVersion3, millOfVersion3},
		{villageData, 4, []string{"accepted", "unshown", "discounted while unsettled"}, shopOfVersion3, millOfVersion3},
	} {
		t.Run(fmt.Sprint("version ", b.rules), func(t *testing.T) {
			t.Parallel()
			test(t, b)
		})
	}
}

// The accounts of those ledgers.
const (
	frozenShop protocol.AccountID = iota + 1
	frozenAna
	frozenLandlord
	frozenMill
)

// checkOption is what a request has gained since release 4.0.0, as JSON writes it. The rest must be the same.
var checkOption = regexp.MustCompile(`\?check=[0-9a-f]{6}\\u0026`)

// wantAllOf checks that a value's JSON has all that a release said. It may have more keys, but no longer lists.
func wantAllOf(t *testing.T, said, value any) {
	t.Helper()
	var got any
	require.NoError(t, json.Unmarshal(checkOption.ReplaceAll(fixture.Must(json.Marshal(value)), []byte("?")), &got))
	require.Equal(t, said, withKeysOf(said, got))
}

func withKeysOf(model, value any) any {
	switch value := value.(type) {
	case object:
		known, _ := model.(object)
		for key := range value {
			if part, ok := known[key]; ok {
				withKeysOf(part, value[key])
			} else {
				delete(value, key)
			}
		}
	case []any:
		known, _ := model.([]any)
		for i := range min(len(known), len(value)) {
			withKeysOf(known[i], value[i])
		}
	}
	return value
}

func TestFrozenShopOpensWholeAndGoesOnTrading(t *testing.T) { eachBusiness(t, reopenShop) }

func reopenShop(t *testing.T, b business) {
	l, ctx, dir := replayLedger(t, b.data+"ledger", b.rules), t.Context(), t.TempDir()
	require.NoError(t, os.CopyFS(dir, os.DirFS(filepath.Join("../testdata/frozen/wallets", b.data, "shop"))))
	var said object
	readFrozen(t, b.data+"shop", &said)
	var shop members.Account
	for range 2 {
		home := struct{ device.Home }{folder.Open(dir)} // hides the stamp, by which the device would know that it is a copy
		shop = members.Account{Device: fixture.Must(device.Open(home, device.Config{Roster: l.Founding, Now: l.Now}))}
		bills := object{}
		for id := range said["bills"].(object) {
			bills[id] = fixture.Must(shop.Issued(id))
		}
		wantAllOf(t, said, object{
			"bills": bills, "unpaid": fixture.Must(shop.Unpaid("", 99)), "standing": fixture.Must(shop.Standing()),
			"sales": fixture.Must(shop.Sales(ctx, nil, members.Search{Limit: 99})), "notices": fixture.Must(shop.Device.Notices()),
			"events": fixture.Must(shop.Events(sales.Place{}, 99)), "outbox": fixture.Must(shop.Outbox(sales.Place{}, 99)),
		})
	}
	events := fixture.Must(shop.Events(sales.Place{}, 99))

	hay := members.Draft{Bill: fixture.Must(device.ParseInvoice(l.Founding.Ledger, l.texts["Ana's bill"]))}
	eggs := members.Draft{Bill: device.Bill{To: frozenAna, Amount: 3_30, Ref: "eggs"}}
	for name, draft := range map[string]members.Draft{"Invoice-17": hay, "unsynced": eggs} {
		require.NotZero(t, fixture.Must(shop.Pay(ctx, nil, device.Name{Text: name}, draft)).Repeated, name)
	}
	require.NotZero(t, fixture.Must(shop.Refund(ctx, nil, device.Name{Text: "refund-1"}, protocol.SpendID{Device: 2, Seq: 3}, 0)).Repeated)
	wages := []device.Bill{{To: frozenAna, Amount: 41_00, Ref: "wages"}, {To: 999, Amount: 2_00, Ref: "wages"}}
	require.NotZero(t, fixture.Must(shop.PayBatch(ctx, nil, "Wages-W01", wages)).Repeated)

	_, err := shop.Receive(fixture.Must(device.ParseReceipt(l.texts["accepted receipt"])), sales.Counter{})
	require.Equal(t, sales.AlreadyReceived, protocol.CodeOf(err))
	require.Equal(t, members.Good, fixture.Must(shop.Receive(fixture.Must(device.ParseReceipt(l.texts["receipt not yet shown"])), sales.Counter{})).Outcome)

	c := client.New(l.Founding, clienttest.Nodes{Committee: l.Committee}, client.Options{})
	for _, why := range []client.Reason{client.Urgent, client.ForNews} {
		l.Heartbeat()
		learnt := fixture.Must(shop.Sync(ctx, c, client.PlanSync(shop.Device, why)))
		require.Empty(t, shop.AfterSync(ctx, c, &learnt), "this week's rent was paid before the upgrade")
	}
	var confirmed []string
	for _, e := range fixture.Must(shop.Events(events[len(events)-1].Place, 99)) {
		if e.Type == "bill.confirmed" {
			confirmed = append(confirmed, e.Data.(*sales.Issued).ID)
		}
	}
	require.ElementsMatch(t, b.confirmed, confirmed)
	require.Equal(t, b.shop, l.Account(frozenShop).Balance)
}

// restoreStores puts every database back as it was dumped.
const restoreStores = `async (dump) => {
	if (location.pathname !== "/icon.svg") return false;
	const done = (r) => new Promise((resolve, reject) => { r.onsuccess = r.oncomplete = () => resolve(r.result); r.onerror = reject; });
	const bytes = (text) => Uint8Array.from(atob(text), (c) => c.charCodeAt(0));
	const databases = JSON.parse(dump, (_, v) => (v?.bytes ? bytes(v.bytes) : v?.buffer ? bytes(v.buffer).buffer : v));
	for (const [name, { version, stores }] of Object.entries(databases)) {
		const opening = indexedDB.open(name, version);
		opening.onupgradeneeded = () => Object.keys(stores).forEach((store) => opening.result.createObjectStore(store));
		const database = await done(opening), t = database.transaction(Object.keys(stores), "readwrite", { durability: "strict" });
		for (const [store, rows] of Object.entries(stores)) for (const [key, value] of rows) t.objectStore(store).put(value, key);
		await done(t);
		database.close();
	}
	return true;
}`

// harmACopy deletes every page of one copy of a wallet's table, or changes a byte in each.
const harmACopy = `async (harm) => {
	const done = (r) => new Promise((resolve, reject) => { r.onsuccess = r.oncomplete = () => resolve(r.result); r.onerror = reject; });
	const { name } = (await indexedDB.databases()).find(({ version }) => version === 2), [how, copy] = harm.split(" ");
	const t = (await done(indexedDB.open(name))).transaction(["pages", "records"], "readwrite", { durability: "strict" }), pages = t.objectStore(copy === "1" ? "pages" : "records");
	const numbers = await done(pages.getAllKeys()), inRange = (n) => numbers.filter((number) => number && Math.floor(number / 2 ** 50) === n);
	for (const number of inRange(Number(copy))) {
		const page = await done(pages.get(number));
		page[20] ^= 1;
		await done(how === "delete" ? pages.delete(number) : pages.put(page, number));
	}
	const old = await done(t.objectStore("pages").count(IDBKeyRange.bound(0, 2 ** 50, true, true)));
	await done(t);
	return inRange(Number(copy)).length ? old + " old pages" : "no such copy";
}`

func TestLong_FrozenWalletOpensWholeAndGoesOnTrading(t *testing.T) { eachBusiness(t, reopenMill) }

func reopenMill(t *testing.T, b business) {
	var mill struct {
		Databases json.RawMessage
		Shown     map[string]object
	}
	readFrozen(t, b.data+"mill", &mill)
	delete(mill.Shown["view"], "expires") // it moves with the clock
	l, phone := replayLedger(t, b.data+"ledger", b.rules), browsertest.NewBrowser(t)
	site := l.serve(t)
	page := phone.Open(site.Origin + "/icon.svg")
	page.Until("the old records", restoreStores, string(mill.Databases))
	call := func(method string, given object) (answer object) {
		text := page.Eval(`async (method, given) => JSON.stringify(await (await import("/common/core.js")).call(method, given).catch(({ code }) => ({ code })))`, method, given)
		require.NoError(t, json.Unmarshal([]byte(text), &answer))
		return answer
	}
	for _, harm := range []string{"", "", "delete 1", "change 2", "change 1", "delete 2"} {
		if harm != "" {
			require.Equal(t, "0 old pages", page.Eval(harmACopy, harm))
		}
		phone.Crash()
		page = phone.Open(site.Origin)
		page.See("Mill", "Get paid")
		wantAllOf(t, mill.Shown["view"], call("view", object{}))
		wantAllOf(t, mill.Shown["bills"], call("unpaidBills", object{}))
		wantAllOf(t, mill.Shown["found"], call("search", object{"limit": 9999}))
	}
	if takings, said := mill.Shown["takings"]; said {
		midnight := l.Now().Truncate(24 * time.Hour)
		wantAllOf(t, takings, call("takings", object{"from": midnight.UnixMilli(), "to": midnight.Add(24 * time.Hour).UnixMilli()}))
	}
	require.EqualValues(t, sales.AlreadyReceived, call("receive", object{"text": l.texts["the mill's receipt"]})["code"])
	require.EqualValues(t, 8_00, call("readRequest", object{"text": l.texts["Ana's bill for the mill"]})["earlier"])

	l.Heartbeat()
	site.NoSignal.Store(false)
	page.Until("everything to settle", `async () => {
		await (await import("/wallet/sync.js")).sync({ handIn: true });
		return (await import("/wallet/state.js")).state.unconfirmed === 0;
	}`)
	require.Equal(t, []protocol.Amount{b.mill, 76_00}, []protocol.Amount{l.Account(frozenMill).Balance, l.Account(frozenLandlord).Balance})
}

func TestLong_FrozenWalletOfVersion2OutlastsAFullDiskAndAKillInAndAfterEachWrite(t *testing.T) {
	t.Parallel()
	var mill struct{ Shown map[string]object }
	readFrozen(t, businessData+"mill", &mill)
	delete(mill.Shown["view"], "expires") // it moves with the clock
	phone, site := browsertest.NewBrowser(t), replayLedger(t, businessData+"ledger", 2).serve(t)
	phone.Open(site.Origin+"/icon.svg").Until("the old records", restoreStores, millDatabases(t))
	restart := func() (bystander *browsertest.Page) {
		phone.Crash()
		bystander = phone.Open(site.Origin + "/icon.svg")
		bystander.Until("a page of the wallet's origin", `() => location.pathname === "/icon.svg"`)
		return bystander
	}
	restart().FillDisk(site.Origin)
	phone.Open(site.Origin).See("needs some room", "Nothing is lost")

	kills := 0
	for ; ; kills++ {
		bystander := restart() // It holds the wallet up until the fault is in place.
		bystander.Eval(`async () => {
			const { name } = (await indexedDB.databases()).find(({ version }) => version === 2);
			await new Promise((held) => navigator.locks.request(name + "/device", () => new Promise((release) => ((window.release = release), held()))));
		}`)
		page := phone.Open(site.Origin)
		page.Until("the wallet to wait", `async () => (await navigator.locks?.query())?.pending.length`)
		page.InWorker(stuckAt(0, kills%2 == 1))
		bystander.Eval(`() => release()`)
		page.Until("a write, or the wallet", `async () => document.body.innerText.includes("Get paid") || (`+isStuck+`)()`)
		if strings.Contains(page.Text(), "Get paid") {
			break
		}
		require.Less(t, kills, 40, "the upgrade does not go on from where it was killed")
	}
	require.GreaterOrEqual(t, kills, 2*5, "its standing orders, the table's number, the table, the log, and deleting the old pages")
	restart()
	page := phone.Open(site.Origin)
	page.See("Mill", "Get paid")
	for said, method := range map[string]string{"view": "view", "bills": "unpaidBills", "found": "search"} {
		answer := page.Eval(`async (method) => JSON.stringify(await (await import("/common/core.js")).call(method, method === "search" ? { limit: 9999 } : {}))`, method)
		wantAllOf(t, mill.Shown[said], json.RawMessage(answer))
	}
}
