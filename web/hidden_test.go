package web_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
)

func (m *member) setHidden(hidden bool) {
	m.Eval(`(hidden) => void Object.defineProperty(document, "hidden", { value: hidden, configurable: true }).dispatchEvent(new Event("visibilitychange"))`, hidden)
}

func TestLong_AWalletLocksWhileItIsStillOutOfView(t *testing.T) {
	ada := readyMember(t, up(t), "Ada Thorne", 400_00)
	ada.setPIN("2468")
	for _, timers := range []bool{true, false} { // A browser may hold them back, and still say that signal has returned.
		ada.Eval(`(timers) => void (timers || (window.setInterval = () => 0))`, timers)
		ada.setHidden(true)
		ada.Eval(`(timers) => {
			const [date, ticks] = [Date.now() + 130_000, performance.now() + 130_000];
			[Date.now, performance.now] = [() => date, () => ticks];
			if (!timers) setTimeout(() => dispatchEvent(new Event("online")));
		}`, timers)
		ada.See("Your wallet is locked")
		ada.Type("PIN", "2468")
		ada.Press("Unlock")
		ada.See("Your devices")
	}
}

func TestLong_ASaleThatIsNoticedCountsAsToldOnlyOnceItWasInView(t *testing.T) {
	c := up(t)
	stall, tom := readyMember(t, c, "Millbrook Bakery", 200_00), c.AddDevice(c.OpenAccount("Tom Reed", 100_00).Account, "", 100_00)
	for seen, want := range map[bool]string{false: "count it once", true: "Not a new payment"} {
		stall.openIn("en", "getPaid")
		stall.Type(stall.word("amount"), "20")
		stall.Eval(`() => {
			navigator.clipboard.writeText = async (text) => (window.copied = text);
			const { postMessage } = Worker.prototype;
			Worker.prototype.postMessage = function (call, ...rest) {
				if (call.method === "toldCounted") this.addEventListener("message", ({ data }) => (window.told ||= data.id === call.id));
				postMessage.call(this, call, ...rest);
			};
		}`)
		stall.Press(stall.word("till.show"), stall.word("code.copy"))
		stall.See(stall.word("code.copied"))
		stall.setHidden(!seen)
		receipt := fixture.Must(tom.Pay(fixture.Must(device.ParseInvoice(c.Roster.Ledger, stall.Eval(`() => copied`))))).Receipt
		c.Sync(tom)
		stall.Eval(`async () => { await (await import("/wallet/sync.js")).sync({ read: true }).catch(() => {}) }`)
		stall.Until("a verdict", `() => document.querySelector(".verdict .incoming")`)
		if seen {
			stall.Until("the verdict to be noted", `() => window.told`)
		}
		stall.openIn("en", "scanReceipt")
		stall.enter(receipt)
		stall.Until("a verdict", `() => document.querySelector(".verdict")`)
		require.Contains(t, stall.Text(), want)
	}
}

func TestLong_ASaleThatWasNoticedOutOfViewWarnsOnceAnotherTabHasItsReceipt(t *testing.T) {
	c := up(t)
	stall, tom := readyMember(t, c, "Millbrook Bakery", 200_00), c.AddDevice(c.OpenAccount("Tom Reed", 100_00).Account, "", 100_00)
	stall.openIn("en", "getPaid")
	stall.Type(stall.word("amount"), "20")
	stall.Eval(`() => void (navigator.clipboard.writeText = async (text) => (window.copied = text))`)
	stall.Press(stall.word("till.show"), stall.word("code.copy"))
	stall.See(stall.word("code.copied"))
	stall.setHidden(true)
	receipt := fixture.Must(tom.Pay(fixture.Must(device.ParseInvoice(c.Roster.Ledger, stall.Eval(`() => copied`))))).Receipt
	c.Sync(tom)
	stall.Eval(`async () => { await (await import("/wallet/sync.js")).sync({ read: true }).catch(() => {}) }`)
	stall.See("This payment is good")

	second := *stall
	second.reopen()
	second.openIn("en", "scanReceipt")
	second.enter(receipt)
	second.See("count it once")
	stall.setHidden(false)
	stall.See("count it once")
}
