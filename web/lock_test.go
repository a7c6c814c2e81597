package web_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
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

// wantPurged waits, since the browser rewrites its files in the background.
func (m *member) wantPurged(secret []byte) {
	m.t.Helper()
	require.EventuallyWithT(m.t, func(t *assert.CollectT) { assert.Empty(t, m.phone.FilesWith(secret)) }, time.Minute, 100*time.Millisecond)
}

func TestLong_ALockLeavesNoKeyInThePhonesFilesAndLosesNoPayment(t *testing.T) {
	c := up(t)
	ada, ferry := readyMember(t, c, "Ada Thorne", 400_00), c.OpenAccount("Ferry", 0).Account
	ada.phone.SetOnline(false)
	ada.pay(ferry, "3.00", "")
	key := []byte(ada.Eval(recordsKey))
	require.NotEmpty(t, ada.phone.FilesWith(key), "with no lock, the key is there to be found")

	ada.Press("Done", "Settings", "Lock")
	ada.Type("New passphrase or PIN", "2468")
	ada.Type("The same again", "2468")
	ada.Inspect("set-lock")
	ada.Press("Save")
	ada.See("Your devices")
	ada.wantPurged(key)
	ada.phone.Crash()

	ada.reopen()
	ada.See("Your wallet is locked")
	ada.Inspect("locked")
	require.Empty(t, ada.phone.FilesWith(key))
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
	words := ada.key.Words()
	ada.paste(strings.Join(words[1:], " "))
	ada.See("That is 15 words")
	words[6] = "qqqq"
	ada.paste(strings.Join(words, " "))
	ada.See("Word 7 is wrong")
	ada.paste(ada.key.Text())
	ada.See("Choose a new PIN", "Remove the lock")
	ada.Inspect("new-pin")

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

// Chromium syncs the key's file but not its folder, so on some file systems a power cut could do this.
func TestLong_AWalletWhoseKeyFileIsLostOpensWithTheSheetAndLosesNoPayment(t *testing.T) {
	c := up(t)
	ada, ferry := readyMember(t, c, "Ada Thorne", 400_00), c.OpenAccount("Ferry", 0).Account
	ada.phone.SetOnline(false)
	for _, damage := range []func(string) error{
		func(path string) error { return os.RemoveAll(filepath.Dir(path)) },
		func(path string) error { return os.Truncate(path, 0) },
		func(path string) error { return os.Truncate(path, 4096) },
	} {
		ada.pay(ferry, "3.00", "")
		ada.phone.DamageLargeRecords(damage)
		ada.reopen()
		ada.See("lost the key")
		ada.Inspect("key-lost")
		ada.paste(ada.key.Text())
		ada.Press("Remove the lock")
		ada.See("Your devices")
		ada.reopen()
	}
	ada.phone.SetOnline(true)
	ada.allConfirmed()
	ada.wantSpends(3_00, 3_00, 3_00)
}

func TestLong_AWalletThatCannotBeUnlockedCanBeErasedAndJoinAgain(t *testing.T) {
	c := up(t)
	ada := readyMember(t, c, "Ada Thorne", 400_00)
	ada.call("setLock", map[string]any{"passphrase": "forgotten"})
	ada.Reload()
	ada.Press("Use my recovery sheet", "I have no sheet either", "Erase this wallet")
	ada.See("erased too")
	ada.Inspect("abandon")
	ada.Tick("Yes, I know")
	ada.Press("Erase this wallet", "Join with an invitation")
	ada.paste(c.Invite(protocol.NewRecoveryKey(ada.key.Account)))
	ada.Press("Start")
	ada.See("Keep your recovery sheet", "Ada Thorne")
}

func TestLong_APasskeyLocksTheWalletOnlyIfItCanOpenItWithNoSignal(t *testing.T) {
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

func TestLong_EachBrowserPurgesTheKeyAndOpensWithThePassphrase(t *testing.T) {
	c := up(t)
	const call = `async (method, args) => (await import("/common/core.js")).call(method, args).then(() => true)`
	for name, engine := range browsertest.Engines {
		t.Run(name, func(t *testing.T) {
			phone, secret := browsertest.NewPhone(t, engine), map[string]string{"passphrase": "five words of my own"}
			phone.Open(c.Origin + "/#restore/" + c.OpenAccount("Ada Thorne", 400_00).Text())
			phone.Until("the form that joins", submitForm)
			phone.Await("the account", `async () => (await import("/wallet/state.js")).state.funds`)
			key := []byte(phone.Await("the key", recordsKey))
			require.NotEmpty(t, phone.FilesWith(key))
			for _, file := range phone.FilesWith(key) {
				require.NotContains(t, file, ".leveldb", "a file that databases share may keep the key after it is deleted")
			}
			phone.Await("the lock", call, "setLock", secret)
			require.EventuallyWithT(t, func(c *assert.CollectT) { assert.Empty(c, phone.FilesWith(key)) }, time.Minute, 100*time.Millisecond)
			phone.Kill()

			phone.Open(c.Origin)
			phone.Until("the locked screen", `() => document.querySelector("input[type=password]")`)
			phone.Await("the lock to open", call, "unlock", secret)
		})
	}
}

func TestLong_AWalletThatIsLeftForAWhileLocksItself(t *testing.T) {
	c := up(t)
	ada := readyMember(t, c, "Ada Thorne", 400_00)
	ada.phone.SetOnline(false) // so that no sync reads the keyring
	other := ada.phone.Open(c.Origin)
	other.See("Your balance")
	other.Eval(`async () => { await (await import("/wallet/state.js")).change("setLock", { passphrase: "2468" }) }`)
	ada.Until("the first tab to know of the lock", `async () => (await import("/wallet/state.js")).state.lock.kind`)
	ada.Eval(`() => {
		const show = (hidden) => Object.defineProperty(document, "hidden", { value: hidden, configurable: true }).dispatchEvent(new Event("visibilitychange"));
		show(true);
		const later = Date.now() + 3 * 60 * 1000;
		Date.now = () => later;
		setTimeout(show, 0, false);
	}`)
	ada.See("Your wallet is locked")
}

// The page's own ticks may count all of the time away, or stop while the phone sleeps.
func TestLong_SettingTheClockBackDoesNotKeepAWalletFromLocking(t *testing.T) {
	ada := readyMember(t, up(t), "Ada Thorne", 400_00)
	ada.setPIN("2468")
	for _, awake := range []time.Duration{time.Hour, 20 * time.Second} {
		ada.Eval(`(awake) => {
			const show = (hidden) => Object.defineProperty(document, "hidden", { value: hidden, configurable: true }).dispatchEvent(new Event("visibilitychange"));
			show(true);
			const [date, ticks] = [Date.now() + 60 * 1000, performance.now() + awake];
			[Date.now, performance.now] = [() => date, () => ticks];
			setTimeout(show, 0, false);
		}`, awake.Milliseconds())
		ada.See("Your wallet is locked")
		ada.Type("PIN", "2468")
		ada.Press("Unlock")
		ada.See("Your devices")
	}
}

// The tab is really frozen, for longer than the two clocks may disagree.
func TestLong_AShortVisitToAnotherAppLocksNothing(t *testing.T) {
	c := up(t)
	ada := readyMember(t, c, "Ada Thorne", 400_00)
	ada.setPIN("2468")
	ada.Eval(`() => void (location.hash = "home")`)
	ada.draft(c.OpenAccount("Ferry", 0).Account, "3.00", "")
	ada.Eval(`() => document.addEventListener("visibilitychange", () => (window.cameBack = !document.hidden))`)
	require.NoError(t, ada.Freeze())
	time.Sleep(5 * time.Second)
	require.NoError(t, ada.Thaw())
	ada.Until("the same page to come back into view", `() => window.cameBack`)
	ada.Press("Pay 3.00")
	ada.See("Let them scan this receipt")
}
