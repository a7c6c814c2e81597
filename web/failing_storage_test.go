package web_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
)

// closeStorageAtNextWrite does what Chromium does when its disk fails: the device's next record or transaction reaches the disk, and the database is closed for good.
// With the name of an error, that commit is also reported as aborted, as it is when only the flush fails.
func (m *member) closeStorageAtNextWrite(failure string) {
	m.Eval(`async () => {
		// Work in the background fails from then on.
		for (const kind of ["error", "unhandledrejection"]) addEventListener(kind, (e) => (e.error ?? e.reason)?.code === "storage_failed" && e.preventDefault());
		// No further sync may begin, or the next record might be its own.
		const later = setTimeout;
		window.setTimeout = (act, ...rest) => (act.name.startsWith("sync") ? 0 : later(act, ...rest));
		await (await import("/wallet/sync.js")).sync({ read: true }).catch(() => {}); // a routine one takes a slow failure for a full node, and rests
	}`)
	m.InWorker(fmt.Sprintf(`{
		const failure = %q, { put } = IDBObjectStore.prototype;
		IDBObjectStore.prototype.put = function (head, list) {
			const { transaction } = this;
			if (list === "device" || list === 0) transaction.addEventListener("complete", (event) => {
				transaction.db.close();
				indexedDB.open = () => { throw new DOMException("the disk has failed", "UnknownError") };
				if (!failure) return;
				event.stopImmediatePropagation();
				Object.defineProperty(transaction, "error", { value: new DOMException("the flush failed", failure) });
				transaction.onabort();
			});
			return put.call(this, head, list);
		};
	}`, failure))
}

// aloneWithNoSignal leaves the member with one tab, in a language and at an address.
func (m *member) aloneWithNoSignal(language, address string) {
	m.phone.SetOnline(false)
	first := m.Page
	m.openIn(language, address)
	first.Close()
	m.Until("the screen", `() => document.querySelector("header a")`)
}

// confirmFare goes to the screen that confirms a payment of 3.00, with no signal.
func (m *member) confirmFare(language string, ferry *device.Device) {
	m.aloneWithNoSignal(language, "payTo/"+ferry.Identity().Account.String())
	m.Type(m.word("amount"), "3")
	m.Press(m.word("next"))
	m.See(m.word("pay.confirmTitle"))
}

func TestLong_APaymentWhoseCommitFailsLateIsNotSaidToBeUndone(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, language string, say func(en, es string) string) {
		c := up(t)
		ada := readyMember(t, c, "Ada Thorne", 400_00)
		ada.confirmFare(language, c.AddDevice(c.OpenAccount("Ferry", 0).Account, "", 0))
		ada.closeStorageAtNextWrite(say("UnknownError", "QuotaExceededError"))
		ada.Press(say("Pay 3.00", "Pagar 3,00"))
		ada.Until("a warning", `() => document.querySelector(".notice.bad")`)
		require.Contains(t, ada.Text(), say("may have been made", "puede que este pago se haya hecho"))
		require.NotContains(t, ada.Text(), say("Pay 3.00", "Pagar 3,00"))
		ada.Inspect("maybe-paid-" + language)
		ada.Press(ada.word("payment.reopen"))
		ada.See(say("−3.00", "−3,00"))
	})
}

func TestLong_ASavedPaymentShowsItsReceiptThoughTheStorageFailsNext(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, language string, say func(en, es string) string) {
		c := up(t)
		ada, ferry := readyMember(t, c, "Ada Thorne", 400_00), c.AddDevice(c.OpenAccount("Ferry", 0).Account, "", 0)
		ada.confirmFare(language, ferry)
		ada.closeStorageAtNextWrite("")
		ada.Press(say("Pay 3.00", "Pagar 3,00"))
		ada.Until("a receipt or a warning", `() => document.querySelector("canvas, .notice.bad")`)
		require.Contains(t, ada.Text(), ada.word("payment.showReceipt"))
		ada.Inspect("paid-with-no-storage-" + language)
		ada.Eval(`() => { navigator.clipboard.writeText = async (text) => (window.copied = text) }`)
		ada.Press(ada.word("code.copy"))
		ada.See(ada.word("code.copied"))
		require.EqualValues(t, 3_00, fixture.Must(ferry.Receive(ada.Eval(`() => copied`))).Amount)
	})
}

func TestLong_ATillThatMayHaveKeptAReceiptSaysSo(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, language string, say func(en, es string) string) {
		c := up(t)
		stall, tom := readyMember(t, c, "Millbrook Bakery", 200_00), c.AddDevice(c.OpenAccount("Tom Reed", 100_00).Account, "", 100_00)
		stall.aloneWithNoSignal(language, "scanReceipt")
		stall.closeStorageAtNextWrite("UnknownError")
		stall.enter(fixture.Must(tom.Pay(device.Bill{To: stall.key.Account, Amount: 3_00})).Receipt)
		stall.See(say("may have kept this receipt", "puede que haya guardado este recibo"))
		stall.Inspect("maybe-kept-" + language)
		stall.Press(stall.word("payment.reopen"))
		stall.See(say("+3.00", "+3,00"))
	})
}

func TestLong_APartIsAddedUpThoughTheStorageFailsNext(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, language string, say func(en, es string) string) {
		c := up(t)
		stall, tom := readyMember(t, c, "Millbrook Bakery", 200_00), c.AddDevice(c.OpenAccount("Tom Reed", 100_00).Account, "", 100_00)
		stall.aloneWithNoSignal(language, "getPaid")
		stall.Type(stall.word("amount"), "50")
		stall.Eval(`() => { navigator.clipboard.writeText = async (text) => (window.copied = text) }`)
		stall.Press(stall.word("till.show"), stall.word("code.copy"))
		stall.See(stall.word("code.copied"))
		part := fixture.Must(device.ParseInvoice(c.Roster.Ledger, stall.Eval(`() => copied`)))
		part.Amount = 5_00
		stall.closeStorageAtNextWrite("")
		stall.enter(fixture.Must(tom.Pay(part)).Receipt)
		stall.See(stall.word("receive.parts.due"), say("45.00", "45,00"))
		require.NotContains(t, stall.Text(), stall.word("receive.goodDetail"))
	})
}

func TestLong_ANoticedSaleThatCannotBeNotedIsSaidToHaveArrived(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, language string, say func(en, es string) string) {
		c := up(t)
		stall, tom := readyMember(t, c, "Millbrook Bakery", 200_00), c.AddDevice(c.OpenAccount("Tom Reed", 100_00).Account, "", 100_00)
		stall.openIn(language, "getPaid")
		stall.Type(stall.word("amount"), "3")
		stall.Eval(`() => {
			navigator.clipboard.writeText = async (text) => (window.copied = text);
			const { postMessage } = Worker.prototype, reply = JSON.stringify({ refusal: { error: "not_saved" } });
			Worker.prototype.postMessage = function (call, ...rest) {
				call.method === "counted" ? this.onmessage({ data: { id: call.id, reply } }) : postMessage.call(this, call, ...rest);
			};
		}`)
		stall.Press(stall.word("till.show"), stall.word("code.copy"))
		stall.See(stall.word("code.copied"))
		fixture.Must(tom.Spend(fixture.Must(device.ParseInvoice(c.Roster.Ledger, stall.Eval(`() => copied`)))))
		c.Sync(tom)
		stall.Until("a warning", `() => document.querySelector(".notice.bad")`)
		require.Contains(t, stall.Text(), say("3.00 has arrived, and they must not pay again", "3,00 ha llegado, y no deben pagar otra vez"))
		stall.Inspect("not-noted-" + language)
	})
}

func TestLong_AReceiptWhoseVerdictWasLostIsGoodButCountsOnce(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, language string, say func(en, es string) string) {
		c := up(t)
		stall, tom := readyMember(t, c, "Millbrook Bakery", 200_00), c.AddDevice(c.OpenAccount("Tom Reed", 100_00).Account, "", 100_00)
		receipt := fixture.Must(tom.Pay(device.Bill{To: stall.key.Account, Amount: 3_00})).Receipt
		stall.aloneWithNoSignal(language, "scanReceipt")
		stall.Eval(`() => { // the page never hears the answer
			const { postMessage } = Worker.prototype;
			Worker.prototype.postMessage = function (call, ...rest) {
				if (call.method === "receive") this.onmessage = ({ data }) => (window.kept ||= data.id === call.id);
				postMessage.call(this, call, ...rest);
			};
		}`)
		stall.enter(receipt)
		stall.Until("the receipt to be kept", `() => window.kept`)

		stall.aloneWithNoSignal(language, "scanReceipt")
		stall.enter(receipt)
		stall.Until("a verdict", `() => document.querySelector(".verdict")`)
		require.Contains(t, stall.Text(), say("It is good, but count it once", "Es válido, pero cuéntalo una sola vez"))
		require.NotContains(t, stall.Text(), stall.word("receive.goodDetail"))
		stall.Inspect("count-once-" + language)

		stall.Press(stall.word("receive.nextCustomer"))
		stall.enter(receipt)
		stall.See(stall.word("receive.repeated"))
	})
}

func TestLong_ADoubtedPartDoesNotTurnGoodWhenItIsConfirmed(t *testing.T) {
	c := up(t)
	stall, tom := readyMember(t, c, "Millbrook Bakery", 200_00), c.AddDevice(c.OpenAccount("Tom Reed", 100_00).Account, "", 100_00)
	stall.call("setTerms", map[string]any{"most": "1"})
	stall.openIn("en", "getPaid")
	stall.Type(stall.word("amount"), "50")
	stall.Eval(`() => { navigator.clipboard.writeText = async (text) => (window.copied = text) }`)
	stall.Press(stall.word("till.show"), stall.word("code.copy"))
	stall.See(stall.word("code.copied"))
	part := fixture.Must(device.ParseInvoice(c.Roster.Ledger, stall.Eval(`() => copied`)))
	part.Amount, part.Terms = 5_00, device.Terms{}
	stall.enter(fixture.Must(tom.Pay(part)).Receipt)
	stall.Until("its confirmation", `async () => (await import("/wallet/state.js")).state.payments.some((p) => p.status === "confirmed")`)
	stall.See("Still to pay", "45.00", "You have 5.00 of 50.00")
	require.NotContains(t, stall.Text(), stall.word("receive.goodDetail"))
}

func TestLong_AVerdictCountsAsToldOnlyOnceItCouldBeRead(t *testing.T) {
	c := up(t)
	stall, tom := readyMember(t, c, "Millbrook Bakery", 200_00), c.AddDevice(c.OpenAccount("Tom Reed", 100_00).Account, "", 100_00)
	const show = `(hidden) => {
		Object.defineProperty(document, "hidden", { value: hidden, configurable: true });
		document.dispatchEvent(new Event("visibilitychange"));
	}`
	// scan returns the verdict of a wallet that has just been opened, in which no half second passes unless the test says so.
	scan := func(receipt string) string {
		stall.aloneWithNoSignal("en", "scanReceipt")
		stall.Eval(`() => {
			const later = setTimeout, clear = clearTimeout, timers = new Map(), { postMessage } = Worker.prototype;
			let last = 0;
			window.setTimeout = (act, ms, ...rest) => (ms >= 500 ? (timers.set(--last, [ms, () => act(...rest)]), last) : later(act, ms, ...rest));
			window.clearTimeout = (id) => timers.delete(id) || clear(id);
			window.pass = (time) => [...timers].forEach(([id, [ms, act]]) => ms <= time && timers.delete(id) && act());
			Worker.prototype.postMessage = function (call, ...rest) {
				if (call.method === "told") {
					window.telling = true;
					this.addEventListener("message", ({ data }) => (window.told ||= data.id === call.id));
				}
				postMessage.call(this, call, ...rest);
			};
		}`)
		stall.enter(receipt)
		stall.Until("a verdict", `() => document.querySelector(".verdict")`)
		return stall.Text()
	}
	wantUntold := func(why string) {
		require.Equal(t, "false", stall.Eval(`async () => {
			for (let i = 0; i < 5; i++) await new Promise((resolve) => requestAnimationFrame(() => setTimeout(resolve)));
			return Boolean(window.telling);
		}`), why)
	}
	for _, read := range []func(){
		func() { stall.Eval(show, false); stall.Eval(`() => pass(2000)`) },
		func() { stall.Eval(show, false); stall.Press("Done") },
	} {
		receipt := fixture.Must(tom.Pay(device.Bill{To: stall.key.Account, Amount: 3_00})).Receipt
		require.Contains(t, scan(receipt), "This payment is good")
		wantUntold("the verdict counts as told at once")

		again := scan(receipt)
		require.Contains(t, again, "count it once")
		require.NotContains(t, again, "This payment is good")
		stall.Eval(show, true)
		stall.Eval(`() => pass(2000)`)
		wantUntold("the verdict counts as told though it was out of view")

		read()
		stall.Until("the verdict to be noted", `() => window.told`)
		require.Contains(t, scan(receipt), "Not a new payment")
	}
}

// Asking for the rest of a bill leads to no other address, and here no half second passes.
func TestLong_APartThatIsShownAgainAtOnceIsRefused(t *testing.T) {
	c := up(t)
	stall, tom := readyMember(t, c, "Millbrook Bakery", 200_00), c.AddDevice(c.OpenAccount("Tom Reed", 100_00).Account, "", 100_00)
	stall.aloneWithNoSignal("en", "getPaid")
	stall.Type(stall.word("amount"), "50")
	stall.Eval(`() => {
		navigator.clipboard.writeText = async (text) => (window.copied = text);
		const later = setTimeout;
		window.setTimeout = (act, ms, ...rest) => (ms >= 500 ? 0 : later(act, ms, ...rest));
	}`)
	stall.Press(stall.word("till.show"), stall.word("code.copy"))
	stall.See(stall.word("code.copied"))
	part := fixture.Must(device.ParseInvoice(c.Roster.Ledger, stall.Eval(`() => copied`)))
	part.Amount = 5_00
	receipt := fixture.Must(tom.Pay(part)).Receipt
	stall.enter(receipt)
	stall.Press(stall.word("receive.parts.askRest"))
	stall.enter(receipt)
	stall.See("Not a new payment")
}

func TestLong_ASaleThatAnotherTabHasCalledGoodIsCountedOnce(t *testing.T) {
	require.Contains(t, noticeAnotherTabsSale(t, func(*member) {}), "count it once")
}

func TestLong_ASaleThatAnotherTabHasCalledGoodIsCountedOnceThoughThisOneIsScanning(t *testing.T) {
	screen := noticeAnotherTabsSale(t, func(stall *member) {
		stall.Eval(`() => { // The check of this code never ends.
			const { postMessage } = Worker.prototype;
			Worker.prototype.postMessage = function (call, ...rest) {
				call.method === "receive" && !window.scanning ? (window.scanning = true) : postMessage.call(this, call, ...rest);
			};
		}`)
		stall.enter("hello")
		stall.Until("the check to begin", `() => window.scanning`)
	})
	if !strings.Contains(screen, "count it once") {
		t.Error("the sale is plainly good a second time")
	}
}

// holdAnswer keeps the answer to the next check from the page, until just after the program has counted a sale.
func (m *member) holdAnswer() {
	m.Eval(`() => {
		const { postMessage } = Worker.prototype;
		let check, counted, held;
		Worker.prototype.postMessage = function (call, ...rest) {
			if (call.method === "counted") counted ??= call.id;
			if (call.method === "receive" && !check) {
				const { onmessage } = this;
				check = call.id;
				this.onmessage = (event) => {
					if (event.data.id === check) return (window.answered = true), (held = event);
					onmessage(event);
					if (counted && event.data.id === counted) setTimeout(() => onmessage(held));
				};
			}
			postMessage.call(this, call, ...rest);
		};
	}`)
}

func TestLong_ANoticedSaleIsPlainlyGoodOnlyIfThisTabTookItsReceiptAsNew(t *testing.T) {
	for name, otherTabFirst := range map[string]bool{"this tab": false, "another tab": true} {
		t.Run(name, func(t *testing.T) {
			screen := noticeSale(t, func(stall *member, receipt string) {
				if otherTabFirst {
					stall.call("receive", map[string]string{"text": receipt})
				}
				stall.holdAnswer()
				stall.enter(receipt)
				stall.Until("the receipt to be kept", `() => window.answered`)
			})
			require.Equal(t, otherTabFirst, strings.Contains(screen, "count it once"), screen)
			require.Equal(t, !otherTabFirst, strings.Contains(screen, "This payment is good"), screen)
		})
	}
}

func TestLong_ASaleIsPlainlyGoodOnlyInTheFirstTabThatNoticesIt(t *testing.T) {
	for name, otherTabFirst := range map[string]bool{"this tab": false, "another tab": true} {
		t.Run(name, func(t *testing.T) {
			screen := noticeSale(t, func(stall *member, _ string) {
				// The program may count the sale for another tab first. Either way, the page changes again before it has its answer, which comes late.
				stall.Eval(`async (otherTabFirst) => {
					const { call } = await import("/common/core.js"), { update } = await import("/wallet/state.js");
					const { postMessage } = Worker.prototype;
					let first;
					Worker.prototype.postMessage = function (message, ...rest) {
						const send = () => postMessage.call(this, message, ...rest);
						if (message.method !== "counted" || first) return send();
						first = message.id;
						const { onmessage } = this;
						this.onmessage = (event) => (event.data.id === first ? setTimeout(() => onmessage(event), 500) : onmessage(event));
						const other = otherTabFirst ? call("counted", JSON.parse(message.args)) : Promise.resolve();
						other.then(send).then(() => update({}));
					};
				}`, otherTabFirst)
			})
			require.Equal(t, otherTabFirst, strings.Contains(screen, "count it once"), screen)
			require.Equal(t, !otherTabFirst, strings.Contains(screen, "This payment is good"), screen)
		})
	}
}

// noticeAnotherTabsSale returns the screen of a till that notices a sale whose receipt has been taken.
func noticeAnotherTabsSale(t *testing.T, first func(*member)) string {
	return noticeSale(t, func(stall *member, receipt string) {
		first(stall)
		// The program does as it would for another tab, and this page's till knows nothing of it.
		stall.Eval(fmt.Sprintf(`async () => {
			const { call } = await import("/common/core.js");
			await call("told", (await call("receive", { text: %q }, "")).ticket);
		}`, receipt))
	})
}

// noticeSale returns the screen of a till that notices a sale, after something has been done with its receipt.
func noticeSale(t *testing.T, meanwhile func(stall *member, receipt string)) string {
	c := up(t)
	stall, tom := readyMember(t, c, "Millbrook Bakery", 200_00), c.AddDevice(c.OpenAccount("Tom Reed", 100_00).Account, "", 100_00)
	stall.openIn("en", "getPaid")
	stall.Type(stall.word("amount"), "20")
	stall.Eval(`() => { navigator.clipboard.writeText = async (text) => (window.copied = text) }`)
	stall.Press(stall.word("till.show"), stall.word("code.copy"))
	stall.See(stall.word("code.copied"))
	meanwhile(stall, fixture.Must(tom.Pay(fixture.Must(device.ParseInvoice(c.Roster.Ledger, stall.Eval(`() => copied`))))).Receipt)
	c.Sync(tom)
	stall.Eval(`async () => { await (await import("/wallet/sync.js")).sync({ read: true }).catch(() => {}) }`)
	stall.Until("a verdict", `() => document.querySelector(".verdict .incoming")`)
	return stall.Text()
}
