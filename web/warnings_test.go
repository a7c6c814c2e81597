package web_test

import (
	"crypto/ed25519"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
	"ferrowmere.coop/tallyline/web/internal/browsertest"
)

func TestLong_TheMemberAndTheStewardsSeeThatPayeesAreWaiting(t *testing.T) {
	c := up(t)
	ada, mill := readyMember(t, c, "Ada Thorne", 400_00), c.OpenAccount("Mill", 0).Account
	till := c.AddDevice(mill, "Till", 0)
	_, key, _ := ed25519.GenerateKey(nil)
	storage, config := new(device.Memory), device.Config{Roster: c.Roster, Light: true}
	tablet := fixture.Must(device.Create(storage, config, device.Identity{Key: key}))
	require.NoError(t, c.Client.Enrol(t.Context(), tablet, ada.key.Account, client.NewDevice{Name: "Tablet"}, c.Steward))
	fixture.Must(c.Client.Sync(t.Context(), tablet, 35_00))
	backup := fixture.Must(device.Open(storage.Clone(), config))
	fixture.Must(till.Receive(fixture.Must(tablet.Pay(device.Bill{To: mill, Amount: 35_00})).Receipt))
	require.NoError(t, backup.Surrender())
	fixture.Must(c.Client.Submit(t.Context(), fixture.Must(backup.Report()).Command))
	ada.carry("400.00")
	fixture.Must(c.Client.Exchange(t.Context(), till, client.Plan{Why: client.Urgent}))

	ada.reopen()
	ada.See("People you paid are still waiting for 35.00")
	ada.Inspect("owing")

	d := newWorkstation(t, c).signIn(c.StewardFile())
	d.Press("Members")
	d.See("Payees waiting")
	d.Press("Ada Thorne")
	d.See("Its payees are waiting for 35.00")
	d.Inspect("console-owing")
	d.Press("Cheating")
	d.See("Ada Thorne", "Its payees are waiting for 35.00")

	// Once the tablet is lost, free credit is not enough. Stewards who have only the console can still get the mill paid.
	c.Order(protocol.Action{Kind: protocol.ReportLost, Account: ada.key.Account, Device: tablet.Identity().Device})
	c.Order(protocol.Action{Kind: protocol.SetLimit, Account: ada.key.Account, Amount: 500_00})
	require.Empty(t, fixture.Must(c.Client.Exchange(t.Context(), till, client.Plan{Why: client.Urgent, ReceiptsOnly: true})).Paid)
	d.Press("Ada Thorne")
	d.Type("Amount to let through", "35")
	d.See("The first that waits is number 1.")
	d.Type("Starting with payment number", "1")
	d.Press("Honour")
	d.carryOut("pay up to 35.00 of the payments that wait")
	require.Len(t, fixture.Must(c.Client.Exchange(t.Context(), till, client.Plan{Why: client.Urgent, ReceiptsOnly: true})).Paid, 1)
}

// suppose has the screens show a state, whatever the wallet's program says from now on.
func (m *member) suppose(state map[string]any) {
	m.t.Helper()
	m.Eval(`async (supposed) => {
		const { state, update } = await import("/wallet/state.js");
		for (const [key, value] of Object.entries(supposed)) Object.defineProperty(state, key, { get: () => value, set() {}, enumerable: true });
		update({});
	}`, state)
}

func TestLong_TheFirstScreenSaysWhatIsOwedAndKeepsANameThatRunsTheOtherWayApart(t *testing.T) {
	c := up(t)
	ada := readyMember(t, c, "Ada Thorne", 400_00)
	funds := c.Account(ada.key.Account)
	funds.Advanced, funds.DuesOwed = 100_00, 30_00
	ada.suppose(map[string]any{
		"remaining": 300_00,
		"funds":     funds,
		"names":     map[string]string{"10000216": "توم"},
		"notices":   []any{map[string]any{"kind": "refused", "why": protocol.Forked, "amount": 5_00, "other": "10000216"}},
	})
	ada.See("Advance to pay back\n100.00", "Dues owed\n30.00", "Yours to spend with signal\n70.00", "5.00 from \u2068توم\u2069 will not arrive")
	ada.Inspect("home-advanced")
}

// Only the slow clock is real. The command line's tests bring about the others, through the same device and client.
func TestLong_TheWalletHasWordsForAWrongClockAndForLostRecords(t *testing.T) {
	t.Parallel()
	c := browsertest.UpAmended(t, func(charter *protocol.Charter) {
		charter.Founded = protocol.TimeOf(time.Now().AddDate(0, 0, 3))
	}, "--no-demo")
	ada := readyMember(t, c, "Ada Thorne", 400_00)
	ada.See("date or time has been wrong")
	ada.Inspect("slow-clock")

	ada.suppose(map[string]any{"clockSlow": false, "mayHaveExpired": true, "link": "failed", "syncError": protocol.RolledBack})
	ada.See("date or time has been wrong", "do not agree", "rolled_back")
	ada.Inspect("rolled-back")
	ada.suppose(map[string]any{"mayHaveExpired": false, "remaining": 0, "stopped": device.Stranded, "syncError": device.Stranded})
	ada.See("Do not erase the wallet", "stranded")
	require.Equal(t, 1, strings.Count(ada.Text(), "Do not erase the wallet"))
	ada.Inspect("stranded")

	for reason, words := range map[protocol.Code]string{
		protocol.RolledBackGrant: "Do not ask them to pay again",
		device.RestoredCopy:      "may have been counted already",
		device.Stranded:          "may go to another member",
	} {
		ada.suppose(map[string]any{"payments": []any{map[string]any{
			"id": reason, "kind": "spend", "incoming": true, "other": "10000216", "amount": 5_00, "time": time.Now().UnixMilli(), "status": "pending", "reason": reason, "doubt": sales.DoubtOf(reason),
		}}})
		ada.Eval(`(id) => { location.hash = "payment/" + id }`, reason)
		ada.See(words)
		ada.Inspect(string(reason))
	}
}

func TestLong_AFailedSearchForAPaymentDoesNotTurnBackAMemberWhoHasMovedOn(t *testing.T) {
	ada := readyMember(t, up(t), "Ada Thorne", 400_00)
	// A browser changes the address at once, and tells the page a moment later. Here the search fails in that moment.
	require.Equal(t, "#settings", ada.Eval(`async () => {
		const [{ go }, { call }] = await Promise.all([import("/wallet/shell.js"), import("/common/core.js")]);
		go("payment/none");
		history.replaceState(null, "", "#settings");
		for (let i = 0; i < 3; i++) await call("payment", { id: "none" }).catch(() => {});
		dispatchEvent(new HashChangeEvent("hashchange"));
		return location.hash;
	}`))
	ada.Eval(`() => { location.hash = "payment/none" }`)
	ada.See("No payments yet.")
}

// Only the scanned texts are real. The tests of the device and the client bring about the other states.
func TestTheWalletAsksForAnUpdateInEachLanguage(t *testing.T) {
	c := up(t)
	for language, words := range map[string][]string{
		"en": {"do not erase it", "You can go on paying", "Entered by the cooperative", "Only a newer version"},
		"es": {"no la borres", "Puedes seguir pagando", "Anotado por la cooperativa", "Solo una versión más nueva"},
	} {
		ada := readyMember(t, c, "Ada Thorne", 400_00)
		ada.Eval(`(language) => localStorage.setItem("language", language)`, language)
		ada.reopen()
		ada.Eval(`() => { location.hash = "scanReceipt" }`)
		ada.Press(ada.word("scan.paste"))
		ada.Type(ada.word("scan.pasteLabel"), device.LaterPrefix+"1234")
		ada.Press(ada.word("next"))
		ada.See(ada.word("receive.unreadDetail"), words[0])

		ada.Eval(`() => { location.hash = "" }`)
		ada.Eval(`() => { ServiceWorkerRegistration.prototype.update = async () => { window.lookedForRelease = true } }`)
		now := time.Now().UnixMilli()
		ada.suppose(map[string]any{"outdated": true, "payments": []any{
			map[string]any{"id": "gift", "kind": "a_later_kind", "other": "10000216", "amount": 3_00, "time": now, "status": "confirmed"},
			map[string]any{"id": "later", "kind": "spend", "incoming": true, "other": "10000216", "amount": 5_00, "time": now, "status": "pending", "reason": protocol.NewerVersion},
		}})
		ada.See(words[1], words[2])
		ada.Until("a look for a new release", `async () => (await import("/wallet/state.js")).update({}) ?? window.lookedForRelease`)
		ada.Inspect("outdated-" + language)
		ada.suppose(map[string]any{"link": "failed", "syncError": protocol.NewerVersion})
		require.Equal(t, 1, strings.Count(ada.Text(), words[1]))
		ada.Eval(`() => { location.hash = "payment/later" }`)
		ada.See(words[3])
	}
}

func TestLong_AWalletThatIsOutdatedAsItOpensLooksForANewRelease(t *testing.T) {
	ada := readyMember(t, up(t), "Ada Thorne", 400_00)
	ada.BeforeEachLoad(`{
		const { register } = ServiceWorkerContainer.prototype;
		ServiceWorkerContainer.prototype.register = function (...args) {
			return new Promise((resolve) => (window.letRegister = resolve)).then(() => register.apply(this, args));
		};
		ServiceWorkerRegistration.prototype.update = async () => { window.lookedForRelease = true };
	}`)
	ada.Reload()
	ada.Until("the wallet to ask for its service worker", `() => window.letRegister`)
	ada.suppose(map[string]any{"outdated": true})
	ada.Eval(`() => letRegister()`)
	ada.Until("a look for a new release", `() => window.lookedForRelease`)
}
