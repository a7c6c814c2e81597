package web_test

import (
	"compress/gzip"
	"crypto/aes"
	"crypto/cipher"
	"crypto/pbkdf2"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client/clienttest"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	members "ferrowmere.coop/tallyline/member"
	"ferrowmere.coop/tallyline/protocol"
	"ferrowmere.coop/tallyline/web/internal/browsertest"
	"ferrowmere.coop/tallyline/web/internal/vault"
	"ferrowmere.coop/tallyline/web/internal/wallet"
)

// frozenIn names the wallets of testdata/frozen/wallets, and the browser that wrote each.
var frozenIn = map[string]string{"stall": "Chromium", "ada": "Firefox", "staff": "WebKit"}

func readFrozen(t testing.TB, name string, into any) {
	file := fixture.Must(os.Open("../testdata/frozen/wallets/" + name + ".json.gz"))
	defer file.Close()
	require.NoError(t, json.NewDecoder(fixture.Must(gzip.NewReader(file))).Decode(into))
}

type frozenLedger struct {
	*ledgertest.Committee
	texts map[string]string
}

func replayFrozen(t testing.TB) frozenLedger { return replayLedger(t, "ledger", 1) }

func replayLedger(t testing.TB, name string, rules int) frozenLedger {
	var frozen struct {
		Now, Founded protocol.Time
		Texts        map[string]string
		Blocks       []struct {
			Time     protocol.Time
			Commands [][]byte
		}
	}
	readFrozen(t, name, &frozen)
	now := func() time.Time { return frozen.Blocks[0].Time.Std() }
	c := ledgertest.Found(ledgertest.Options{Rules: rules, Founded: frozen.Founded, Now: func() time.Time { return now() }})
	for _, block := range frozen.Blocks[1:] {
		now = block.Time.Std
		c.Replay(block.Commands...)
	}
	began := time.Now()
	now = func() time.Time { return frozen.Now.Std().Add(time.Since(began)) }
	return frozenLedger{c, frozen.Texts}
}

type object = map[string]any

// A frozenWallet is what release 1.0.0 stored, and what it then showed.
type frozenWallet struct {
	Sheet, Secret string
	View, Takings object
	Payments      []object
	Databases     map[string]struct {
		Heads   json.RawMessage `json:"heads"`
		Records []struct {
			List                 string
			Number, Piece        int
			Nonce, Sealed, Plain []byte
		} `json:"records"`
	}
}

type keyring struct{ *database }

func (k keyring) List(name string) device.Storage { return k.open(name) }
func (keyring) Erase() error                      { return nil }

// unlocked returns the wallet's lists as its program reads them.
func (f frozenWallet) unlocked(t testing.TB) map[string][][]byte {
	type place struct {
		list   string
		number int
	}
	plain, sealed, order := &database{lists: map[string][][]byte{}}, map[place][]byte{}, []place{}
	for _, stored := range f.Databases {
		for _, r := range stored.Records {
			if at := (place{r.List, r.Number}); r.Plain != nil {
				plain.lists[r.List] = append(plain.lists[r.List], r.Plain)
			} else if sealed[at] = slices.Concat(sealed[at], r.Nonce, r.Sealed); r.Piece == 0 {
				order = append(order, at)
			}
		}
	}
	v := fixture.Must(vault.Open(vault.Config{
		Index: plain.open("vault"), Database: func(int) (vault.Database, error) { return keyring{plain}, nil }, Now: time.Now,
		Stretch: func(secret string, salt []byte, rounds int) ([32]byte, error) {
			return [32]byte(fixture.Must(pbkdf2.Key(sha256.New, secret, salt, rounds, 32))), nil
		},
	}))
	require.Equal(t, f.Secret != "", v.Key() == nil)
	require.NoError(t, v.Unlock(vault.Secret{Passphrase: f.Secret}))
	lists, box := map[string][][]byte{}, fixture.Must(cipher.NewGCMWithRandomNonce(fixture.Must(aes.NewCipher(v.Key()))))
	for _, at := range order {
		lists[at.list] = append(lists[at.list], fixture.Must(box.Open(nil, nil, sealed[at], fmt.Appendf(nil, "%s/%d", at.list, at.number))))
	}
	return lists
}

func (l frozenLedger) open(db *database) (*wallet.Wallet, error) {
	return wallet.Open(wallet.Config{Roster: l.Founding, Transport: clienttest.Nodes{Committee: l.Committee}, Now: l.Now, Storage: db.open, Rows: db.rows(), KeepOnly: db.keepOnly})
}

// wantFields checks that a value's JSON has some fields.
func wantFields(t *testing.T, want object, value any) {
	t.Helper()
	var got object
	require.NoError(t, json.Unmarshal(fixture.Must(json.Marshal(value)), &got))
	maps.DeleteFunc(got, func(key string, _ any) bool { _, wanted := want[key]; return !wanted })
	require.Equal(t, want, got)
}

// wantWhole checks that a wallet shows all that release 1.0.0 did.
func (f frozenWallet) wantWhole(t *testing.T, l frozenLedger, w *wallet.Wallet) {
	t.Helper()
	ctx, midnight, view := t.Context(), l.Now().Truncate(24*time.Hour), maps.Clone(f.View)
	for _, key := range []string{"lock", "expires"} { // the first is the vault's, and the second moves with the clock
		delete(view, key)
	}
	wantFields(t, view, fixture.Must(w.View(ctx, wallet.None{})))
	wantFields(t, f.Takings, fixture.Must(w.Takings(ctx, wallet.Day{From: midnight.UnixMilli(), To: midnight.Add(24 * time.Hour).UnixMilli()})))
	listed := map[any]any{}
	found := fixture.Must(w.Search(ctx, members.Search{Limit: 9999})).Payments
	for _, p := range found {
		listed[p.ID] = p
	}
	require.Equal(t, len(f.Payments), len(found))
	for _, want := range f.Payments {
		if want["note"] != nil { // it was looked up by itself
			listed[want["id"]] = fixture.Must(w.Payment(ctx, wallet.Lookup{ID: want["id"].(string)}))
		} else if seq := want["receipt"]; seq != nil {
			listed[want["id"]] = fixture.Must(w.Payment(ctx, wallet.Lookup{ID: want["id"].(string)}))
			fixture.Must(device.ParseReceipt(fixture.Must(w.Receipt(ctx, wallet.Made{Seq: uint64(seq.(float64))}))))
		}
		wantFields(t, want, listed[want["id"]])
	}
}

func TestFrozenWalletsOpenWholeAndGoOnTrading(t *testing.T) {
	t.Parallel()
	l, ctx, wallets := replayFrozen(t), t.Context(), map[string]*wallet.Wallet{}
	for name := range frozenIn {
		var f frozenWallet
		readFrozen(t, name, &f)
		db := &database{lists: f.unlocked(t)}
		for range 2 {
			wallets[name] = fixture.Must(l.open(db))
			f.wantWhole(t, l, wallets[name])
		}
		require.Subset(t, []string{"device", "notebook", "receipts"}, slices.Collect(maps.Keys(db.lists)))
	}
	stall := wallets["stall"]
	scan := func(name string) (wallet.Received, error) {
		return stall.Receive(ctx, wallet.Receiving{Text: l.texts[name]})
	}
	for _, name := range []string{"old part", "settled", "refunded", "unsettled", "staff's"} {
		_, err := scan(name)
		require.Equal(t, sales.AlreadyReceived, protocol.CodeOf(err), name)
	}
	require.Equal(t, members.NotNew, fixture.Must(scan("noticed")).Outcome)
	require.True(t, fixture.Must(scan("untold")).Again)
	require.Equal(t, sales.Tally{Asked: 50_00, Paid: 50_00, Parts: 2}, fixture.Must(scan("rest")).Parts.Tally)
	late := fixture.Must(scan("not yet shown"))
	require.Equal(t, []any{members.Good, "Scones"}, []any{late.Outcome, fixture.Must(stall.Payment(ctx, wallet.Lookup{ID: late.ID})).Note})
	require.EqualValues(t, 3000_00, fixture.Must(stall.Terms(ctx, wallet.None{})).Most)
	require.EqualValues(t, 40_00, fixture.Must(wallets["ada"].ReadRequest(ctx, wallet.Scanned{Text: l.texts["request that Ada has paid"]})).Earlier)

	l.Heartbeat()
	for _, name := range []string{"stall", "staff", "ada", "stall"} { // the stall's receipts must settle by being handed in
		fixture.Must(wallets[name].Sync(ctx, wallet.SyncWish{HandIn: true, Read: true}))
		require.Zero(t, fixture.Must(wallets[name].View(ctx, wallet.None{})).Unconfirmed, name)
	}
	for name, want := range map[string]protocol.Amount{"stall": 1972_70 + 29_50 + 6_00 + 30_00 + 9_00, "ada": -75_50 + 15_00} {
		view := fixture.Must(wallets[name].View(ctx, wallet.None{}))
		require.Equal(t, []protocol.Amount{want, want}, []protocol.Amount{view.Balance, l.Account(view.Account).Balance})
	}
}

func TestFrozenWalletsAreWholeThoughKilledAtAnyWriteOfTheirUpgrade(t *testing.T) {
	t.Parallel()
	l := replayFrozen(t)
	for name := range frozenIn {
		var f frozenWallet
		readFrozen(t, name, &f)
		lists := f.unlocked(t)
		for fatal, steps := 0, 1; fatal < steps; fatal++ {
			db := &database{lists: maps.Clone(lists)}
			steps, db.pages.Fail = 0, func(step string) error {
				if step != "read" {
					steps++
				}
				if steps > fatal {
					return errors.New("killed")
				}
				return nil
			}
			if w, err := l.open(db); err == nil {
				_, _ = w.View(t.Context(), wallet.None{})
			}
			require.True(t, steps > fatal || fatal >= 8, "the upgrade took only %d steps", steps)
			db.pages.Fail = nil
			f.wantWhole(t, l, fixture.Must(l.open(db)))
		}
	}
}

func TestAFrozenWalletWithNoRoomToUpgradeStillPays(t *testing.T) {
	t.Parallel()
	var f frozenWallet
	readFrozen(t, "ada", &f)
	l, ctx, db, cramped := replayFrozen(t), t.Context(), &database{lists: f.unlocked(t)}, new(database)
	cramped.pages.Fail = func(string) error { return protocol.Errorf("not_saved", "no room") }
	w := fixture.Must(wallet.Open(wallet.Config{Roster: l.Founding, Now: l.Now, Storage: db.open, Rows: cramped.rows(), KeepOnly: db.keepOnly}))
	view := fixture.Must(w.View(ctx, wallet.None{}))
	require.Equal(t, []any{protocol.Code("not_saved"), f.View["remaining"]}, []any{view.Unreadable, float64(view.Remaining)})
	require.NotZero(t, fixture.Must(w.ReadRequest(ctx, wallet.Scanned{Text: l.texts["request that Ada has paid"]})).Earlier)
	paid := fixture.Must(w.Pay(ctx, fixture.Must(w.ReadRequest(ctx, wallet.Scanned{Text: l.texts["printed code"]}))))

	view = fixture.Must(fixture.Must(l.open(db)).View(ctx, wallet.None{}))
	require.Equal(t, []any{paid.ID, len(f.Payments) + 1, f.View["balance"]}, []any{view.Payments[0].ID, len(view.Payments), float64(view.Balance + 60_00)})
}

// restoreDatabases stores each record as release 1.0.0 did. It stays connected as a tab of that release would, and notes if it is shut out.
const restoreDatabases = `async (databases) => {
	if (location.pathname !== "/icon.svg") return false;
	const done = (r) => new Promise((resolve, reject) => { r.onsuccess = r.oncomplete = () => resolve(r.result); r.onerror = reject; });
	const bytes = (text) => Uint8Array.from(atob(text), (c) => c.charCodeAt(0));
	for (const [name, { heads, records }] of Object.entries(databases)) {
		const opening = indexedDB.open(name, 1), stores = ["heads", "records"];
		opening.onupgradeneeded = () => stores.forEach((store) => opening.result.createObjectStore(store));
		const database = await done(opening), t = database.transaction(stores, "readwrite", { durability: "strict" });
		for (const [list, head] of Object.entries(heads)) t.objectStore("heads").put(head, list);
		for (const r of records) t.objectStore("records").put(r.Plain ? bytes(r.Plain) : { nonce: r.Piece === 0 && bytes(r.Nonce), sealed: bytes(r.Sealed).buffer }, [r.List, r.Number, r.Piece]);
		await done(t);
		database.onversionchange = () => (database.close(), (window.shutOut = true));
	}
	return true;
}`

// shownPayments unlocks the wallet as its member would, and then lists what it has.
const shownPayments = `async (secret) => {
	const box = document.querySelector("form input");
	if (box) (box.value = secret), box.form.requestSubmit();
	if (!document.querySelector("#sync, .pad")) return false;
	const { payments } = await (await import("/common/core.js")).call("search", { limit: 9999 });
	return payments.map((p) => [p.id, p.amount, p.status, p.note].join()).sort().join(";");
}`

func (f frozenWallet) shownPayments() string {
	var rows []string
	for _, p := range f.Payments {
		note, _ := p["note"].(string)
		rows = append(rows, fmt.Sprintf("%s,%.0f,%s,%s", p["id"], p["amount"], p["status"], note))
	}
	slices.Sort(rows)
	return strings.Join(rows, ";")
}

func (l frozenLedger) serve(t testing.TB) *browsertest.StandIn {
	site := browsertest.NewStandIn(t, l.Founding, clienttest.Nodes{Committee: l.Committee}, l.Now)
	site.NoSignal.Store(true)
	return site
}

func TestLong_EachBrowserUpgradesItsFrozenWalletAndSyncsIt(t *testing.T) {
	t.Parallel()
	for name, engine := range frozenIn {
		t.Run(engine, func(t *testing.T) {
			var f frozenWallet
			readFrozen(t, name, &f)
			l, phone := replayFrozen(t), browsertest.NewPhone(t, browsertest.Engines[engine])
			site := l.serve(t)
			phone.Open(site.Origin + "/icon.svg")
			phone.Await("the old records", restoreDatabases, f.Databases)
			for range 2 {
				phone.Kill()
				phone.Open(site.Origin)
				require.Equal(t, f.shownPayments(), phone.Await("the payments", shownPayments, f.Secret))
			}
			l.Heartbeat()
			site.NoSignal.Store(false)
			phone.Await("everything to settle", `async () => {
				await (await import("/wallet/sync.js")).sync({ handIn: true });
				return (await import("/wallet/state.js")).state.unconfirmed === 0;
			}`)
		})
	}
}

func TestLong_AFrozenWalletOutlastsAFullDiskAndAKilledUpgradeAndShutsOutOldTabs(t *testing.T) {
	t.Parallel()
	for commits := 1; commits <= 4; commits++ { // each on its own wallet, since an upgrade goes on from where it was killed
		t.Run(fmt.Sprint("killed after ", commits), func(t *testing.T) { upgradeAfterAFullDiskAndKills(t, stuckAt(commits, true)) })
	}
	t.Run("killed four times", func(t *testing.T) { // The upgrade has at least two writes left: the table, and then the log.
		upgradeAfterAFullDiskAndKills(t, stuckAt(1, false), stuckAt(1, true), stuckAt(1, false), stuckAt(1, true))
	})
}

// stuckAt has a worker make some writes, and never hear of the next. That one commits, or stays open.
func stuckAt(writes int, commits bool) string {
	return fmt.Sprintf(`{
		const { transaction } = IDBDatabase.prototype, stuck = () => navigator.locks.request("stuck", () => new Promise(() => {}));
		let left = %d;
		IDBDatabase.prototype.transaction = function (stores, mode, ...rest) {
			const t = transaction.call(this, stores, mode, ...rest), ask = (then) => (t.objectStore("heads").count().onsuccess = then), spin = () => ask(spin);
			if (!mode || left--) return t;
			if (%t) t.addEventListener("complete", (event) => (event.stopImmediatePropagation(), stuck()));
			else ask(() => ask(() => (spin(), stuck()))); // the second request follows the write's own
			return t;
		};
	}`, writes, commits)
}

const isStuck = `async () => (await navigator.locks.query()).held.some(({ name }) => name === "stuck")`

func upgradeAfterAFullDiskAndKills(t *testing.T, kills ...string) {
	var f frozenWallet
	readFrozen(t, "stall", &f)
	phone, site := browsertest.NewBrowser(t), replayFrozen(t).serve(t)
	old := phone.Open(site.Origin + "/icon.svg")
	old.Until("the old records", restoreDatabases, f.Databases)
	phone.Open(site.Origin).See("Your wallet is locked")
	require.Equal(t, "true", old.Eval(`() => window.shutOut`))
	unlock := func(first string) *browsertest.Page {
		page := phone.Open(site.Origin)
		page.Type("PIN", f.Secret)
		page.InWorker(first)
		page.Press("Unlock")
		return page
	}

	phone.Crash()
	bystander := phone.Open(site.Origin + "/icon.svg")
	bystander.Until("a page of the wallet's origin", `() => location.pathname === "/icon.svg"`)
	bystander.LimitDisk(site.Origin, 100_000+fixture.Must(strconv.ParseFloat(bystander.Eval(`async () => (await indexedDB.databases(), (await navigator.storage.estimate()).usage)`), 64)))
	page := unlock("")
	page.See("needs some room", "Nothing is lost")
	page.Inspect("no-room-to-upgrade")

	for _, kill := range kills {
		phone.Crash()
		page = unlock(kill)
		page.See("is rearranging your payments")
		page.Until("its progress", `() => document.querySelector(".held-up progress[value]")`)
		page.Until("the upgrade to stop", isStuck)
	}
	phone.Crash()
	page = unlock("")
	page.See("1,972.70")
	require.Equal(t, f.shownPayments(), page.Eval(shownPayments, ""))
}
