package web_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLong_APaymentThatTheBrowserCannotSaveShowsNoReceipt(t *testing.T) {
	c := up(t)
	ada, payee := readyMember(t, c, "Ada Thorne", 400_00), c.OpenAccount("Ferry", 0).Account
	ada.phone.SetOnline(false)
	ada.phone.Crash() // a running browser remembers for a while that there was room
	restore := ada.phone.Open("about:blank").FillDisk(c.Origin)
	ada.reopen()
	ada.draft(payee, "3.00", "")
	ada.Press("Pay 3.00")
	ada.See("could not save")
	restore()
	ada.Press("Pay 3.00", "Done")
	ada.phone.SetOnline(true)
	ada.allConfirmed()
	ada.wantSpends(3_00)
}

// Killing the browser cannot show this: only a power cut loses what the system has not yet flushed.
func TestLong_AWriteIsReportedOnlyAfterAStrictCommit(t *testing.T) {
	ada := newMember(t, up(t), "Ada Thorne", 400_00)
	ada.See("Join with an invitation")
	got := ada.Eval(`async () => {
		const events = [];
		const { transaction } = IDBDatabase.prototype;
		IDBDatabase.prototype.transaction = function (...args) {
			const t = transaction.apply(this, args);
			if (t.mode === "readwrite") t.addEventListener("complete", () => events.push(t.durability));
			return t;
		};
		const list = (await (await import("/common/database.js")).openDatabase("test")).list("log");
		await list.lock();
		for (const write of ["append", "replace"]) await list[write](new Uint8Array(1)).then(() => events.push(write));
		return events.join();
	}`)
	if got != "strict,append,strict,replace" {
		t.Errorf("the order of events was %s", got)
	}
}

func TestLong_AWriteThatThrowsLeavesNothingAndTheListIsReadAfresh(t *testing.T) {
	ada := newMember(t, up(t), "Ada Thorne", 400_00)
	ada.See("Join with an invitation")
	got := ada.Eval(`async () => {
		const list = (await (await import("/common/database.js")).openDatabase("test")).list("log");
		await list.lock();
		await list.append(new Uint8Array(1));
		const seen = [];
		for (const [{ prototype }, name] of [[IDBDatabase, "transaction"], [IDBObjectStore, "put"]]) {
			const real = prototype[name];
			prototype[name] = () => { throw new DOMException("lost", "UnknownError") };
			await list.append(new Uint8Array(1)).catch(() => {});
			prototype[name] = real;
			list.unlock();
			seen.push((await list.lock())?.records.length ?? "unchanged");
		}
		return seen.join();
	}`)
	if got != "1,1" {
		t.Errorf("after each failed write the list had %s records", got)
	}
}

// A busy till's log is such a record.
func TestLong_ALargeRecordIsKeptInNoFileOfItsOwn(t *testing.T) {
	ada := newMember(t, up(t), "Ada Thorne", 400_00)
	const appendAndRead = `async () => {
		const list = (await (await import("/common/database.js")).openDatabase("test")).list("log", new Uint8Array(32));
		const { records } = await list.lock();
		for (const length of [200_000, 1]) await list.append(new Uint8Array(length));
		return records.map((record) => record.length).join();
	}`
	ada.See("Join with an invitation")
	ada.Eval(appendAndRead)
	ada.phone.DamageLargeRecords(os.Remove)
	ada.Page = ada.phone.Open(ada.committee.Origin + "/icon.svg")
	ada.Until("a page of the wallet's origin", `() => location.pathname === "/icon.svg"`)
	require.Equal(t, "200000,1", ada.Eval(appendAndRead))
}

func TestLong_ALogThatHasLostItsLastRecordIsNeverUsed(t *testing.T) {
	c := up(t)
	ada := readyMember(t, c, "Ada Thorne", 400_00)
	ada.phone.SetOnline(false)
	ada.pay(c.OpenAccount("Ferry", 0).Account, "3.00", "")
	// No wallet may be running: one that still has the log in memory would write it out whole again.
	ada.phone.Crash()
	bystander := ada.phone.Open(c.Origin + "/icon.svg")
	bystander.Until("a page of the wallet's origin", `() => location.pathname === "/icon.svg"`)
	bystander.Eval(`async () => {
		const done = (request) => new Promise((resolve) => (request.onsuccess = () => resolve(request.result)));
		const database = await done(indexedDB.open((await indexedDB.databases())[0].name));
		const records = database.transaction("records", "readwrite").objectStore("records");
		const keys = await done(records.getAllKeys());
		await done(records.delete(keys.findLast(([list]) => list === "device")));
	}`)
	ada.reopen()
	ada.See("The wallet cannot open", "corrupt_log", "Do not clear")
	ada.Inspect("damaged")
}

func TestLong_TheWalletGoesOnWhenTheBrowserClosesItsConnection(t *testing.T) {
	c := up(t)
	ada, ferry := readyMember(t, c, "Ada Thorne", 400_00), c.OpenAccount("Ferry", 0).Account
	ada.phone.SetOnline(false)
	// The connection is lost just before a read, just before a write, and in a way that only its requests show.
	for _, lose := range []string{
		`if (!mode) this.close(), (once = false)`,
		`if (mode) this.close(), (once = false)`,
		`this.lost = true, (once = false)`,
	} {
		ada.draft(ferry, "3.00", "")
		ada.InWorker(`{
			const { transaction } = IDBDatabase.prototype, { get } = IDBObjectStore.prototype;
			let once = true;
			IDBDatabase.prototype.transaction = function (stores, mode, ...rest) {
				if (once) ` + lose + `;
				return transaction.call(this, stores, mode, ...rest);
			};
			IDBObjectStore.prototype.get = function (key) {
				if (!this.transaction.db.lost) return get.call(this, key);
				const request = { error: new DOMException("the connection is lost", "UnknownError") };
				setTimeout(() => request.onerror());
				return request;
			};
		}`)
		ada.Press("Pay 3.00")
		ada.Until("a receipt or a warning", `() => document.querySelector("canvas, .notice.bad")`)
		require.Contains(t, ada.Text(), "Let them scan this receipt")
		ada.Close()
		ada.reopen()
	}
	ada.phone.SetOnline(true)
	ada.allConfirmed()
	ada.wantSpends(3_00, 3_00, 3_00)
}

func TestLong_ADatabaseThatWasErasedWhileItsConnectionWasLostIsNotMadeAgain(t *testing.T) {
	ada := newMember(t, up(t), "Ada Thorne", 400_00)
	ada.See("Join with an invitation")
	require.Equal(t, "refused,refused,false,2", ada.Eval(`async () => {
		const { openDatabase } = await import("/common/database.js"), { transaction } = IDBDatabase.prototype;
		let connection;
		IDBDatabase.prototype.transaction = function (...args) { return transaction.apply((connection = this), args) };
		const filled = async (value) => {
			const list = (await openDatabase("test")).list("log");
			await list.lock();
			await list.append(Uint8Array.of(value));
			return list;
		};
		const list = await filled(1), seen = [];
		connection.close();
		await new Promise((done) => (indexedDB.deleteDatabase("test").onsuccess = done));
		seen.push(await list.append(Uint8Array.of(1)).catch(() => "refused"));
		list.unlock();
		seen.push(await list.lock().catch(() => "refused"), (await indexedDB.databases()).some(({ name }) => name === "test"));
		(await filled(2)).unlock();
		return [...seen, (await list.lock())?.records].join();
	}`))
}
