package web_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/protocol"
	"ferrowmere.coop/tallyline/web/internal/browsertest"
)

// recordsKey reads the key of an unlocked wallet's records, as it is written on the disk.
const recordsKey = `async () => {
	const { name } = (await indexedDB.databases()).find(({ name }) => /#key\d/.test(name));
	const list = (await (await import("/common/database.js")).openDatabase(name)).list("keyring");
	const { records } = await list.lock();
	list.unlock();
	return JSON.parse(new TextDecoder().decode(records[0].slice(1))).clear;
}`

// isDeleted reports that no record of any database has a secret. Whether the browser's files
// still do is up to the browser, and BenchmarkPurge measures it.
const isDeleted = `async (secret) => {
	const result = (request) => new Promise((done, failed) => Object.assign(request, { onsuccess: () => done(request.result), onerror: failed }));
	for (const { name } of await indexedDB.databases()) {
		const request = indexedDB.open(name);
		request.onupgradeneeded = () => request.transaction.abort(); // it has just been deleted, so look again
		const database = await result(request);
		const records = await result(database.transaction("records").objectStore("records").getAll()).finally(() => database.close());
		if (records.flatMap((record) => (ArrayBuffer.isView(record) ? [record] : Object.values(record))).some((bytes) => new TextDecoder().decode(bytes).includes(secret))) return false;
	}
	return true;
}`

func (m *member) wantDeleted(secret string) {
	m.t.Helper()
	m.Until("the secret to be deleted", isDeleted, secret)
}

func TestALockLeavesNoKeyInClearAndLosesNoPayment(t *testing.T) {
	c := up(t)
	ada, ferry := readyMember(t, c, "Ada Thorne", 400_00), c.OpenAccount("Ferry", 0).Account
	ada.phone.SetOnline(false)
	ada.pay(ferry, "3.00", "")
	key := ada.Eval(recordsKey)
	require.NotEmpty(t, ada.phone.FilesWith([]byte(key)))
	require.Equal(t, "false", ada.Eval(isDeleted, key), "with no lock, the key is there to be found")

	ada.Press("Done", "Settings", "Lock")
	ada.Type("New passphrase or PIN", "2468")
	ada.Type("The same again", "2468")
	ada.Inspect("set-lock")
	ada.Press("Save")
	ada.See("Your devices")
	ada.wantDeleted(key)
	ada.phone.Crash()

	ada.reopen()
	ada.See("Your wallet is locked")
	ada.Inspect("locked")
	ada.wantDeleted(key)
	public := c.Account(ada.key.Account).Devices[0].Key // which the device keeps as the second half of its secret key
	require.Empty(t, ada.phone.FilesWith(public[:]))
	for range 5 {
		ada.Type("PIN", "1111")
		ada.Press("Unlock")
		ada.See("does not match")
	}
	ada.reopen()
	ada.Type("PIN", "2468")
	ada.Press("Unlock")
	ada.See("tried too often")
	ada.Press("Use my recovery sheet")
	ada.paste(protocol.NewRecoveryKey(ada.key.Account).Text())
	ada.See("is for another account")
	ada.paste(ada.key.Text())
	ada.See("Remove the lock")

	ada.reopen()
	ada.Type("PIN", "2468")
	ada.Press("Unlock")
	ada.phone.SetOnline(true)
	ada.allConfirmed()
	ada.wantSpends(3_00)
	ada.Press("Settings", "Lock", "Remove the lock")
	ada.See("Your devices")
	ada.reopen()
	ada.allConfirmed()
}

func TestAPasskeyLocksTheWalletOnlyIfItCanOpenItWithNoSignal(t *testing.T) {
	c := up(t)
	c.Origin = strings.Replace(c.Origin, "127.0.0.1", "localhost", 1) // WebAuthn needs a name
	ada := readyMember(t, c, "Ada Thorne", 400_00)
	ada.phone.SetOnline(false)
	ada.AddAuthenticator(false)
	ada.Press("Settings", "Lock", "Use this device's fingerprint")
	ada.See("passkey did not work")

	ada.reopen()
	ada.AddAuthenticator(true)
	ada.Press("Settings", "Lock")
	ada.See("fingerprint")
	ada.Inspect("set-passkey")
	ada.Press("Use this device's fingerprint")
	ada.See("Your devices", "Passkey")
	ada.Reload()
	ada.See("Your wallet is locked")
	require.Equal(t, "wrong_secret", ada.call("unlock", map[string]any{"prf": make([]byte, 32)}))
	ada.Press("Unlock", "Wallet")
	ada.pay(c.OpenAccount("Ferry", 0).Account, "3.00", "")
}

const callProgram = `async (method, args) => (await import("/common/core.js")).call(method, args).then(() => true)`

var passphrase = map[string]string{"passphrase": "five words of my own"}

// lockedPhone joins and sets a lock. It returns the key that was in clear until then.
func lockedPhone(t testing.TB, c *browsertest.Committee, engine browsertest.Engine) (*browsertest.Phone, string) {
	phone := browsertest.NewPhone(t, engine)
	phone.Open(c.Origin + "/#restore/" + c.OpenAccount("Ada Thorne", 400_00).Text())
	phone.Until("the form that joins", submitForm)
	phone.Await("the account", `async () => (await import("/wallet/state.js")).state.funds`)
	key := phone.Await("the key", recordsKey)
	require.NotEmpty(t, phone.FilesWith([]byte(key)))
	phone.Await("the lock", callProgram, "setLock", passphrase)
	return phone, key
}

func TestEachBrowserDeletesTheKeyAndOpensWithThePassphrase(t *testing.T) {
	c := up(t)
	for name, engine := range browsertest.Engines {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			phone, key := lockedPhone(t, c, engine)
			phone.Await("the key to be deleted", isDeleted, key)
			phone.Kill()

			phone.Open(c.Origin)
			phone.Until("the locked screen", `() => document.querySelector("input[type=password]")`)
			phone.Await("the lock to open", callProgram, "unlock", passphrase)
		})
	}
}

// BenchmarkPurge counts how often the deleted key is still in a browser's files a minute after a lock is set.
//
//	go test ./web -run '^$' -bench Purge -benchtime 50x
func BenchmarkPurge(b *testing.B) {
	c := browsertest.Up(b, "--no-demo")
	for name, engine := range browsertest.Engines {
		b.Run(name, func(b *testing.B) {
			left := 0.0
			for b.Loop() {
				phone, key := lockedPhone(b, c, engine)
				for end := time.Now().Add(time.Minute); len(phone.FilesWith([]byte(key))) > 0; time.Sleep(100 * time.Millisecond) {
					if time.Now().After(end) {
						left++
						break
					}
				}
				phone.Kill()
			}
			b.ReportMetric(left, "keys-left")
		})
	}
}

func TestAWalletThatIsLeftForAWhileLocksItself(t *testing.T) {
	c := up(t)
	ada := readyMember(t, c, "Ada Thorne", 400_00)
	ada.Eval(`async () => { await (await import("/wallet/state.js")).change("setLock", { passphrase: "2468" }) }`)
	ada.Eval(`() => {
		const show = (hidden) => Object.defineProperty(document, "hidden", { value: hidden, configurable: true }).dispatchEvent(new Event("visibilitychange"));
		show(true);
		const later = Date.now() + 3 * 60 * 1000;
		Date.now = () => later;
		setTimeout(show, 0, false);
	}`)
	ada.See("Your wallet is locked")
}
