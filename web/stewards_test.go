package web_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// What a member sees after the stewards have changed something.

// inEachLanguage runs a test in English and in Spanish. say picks the words for the one in hand.
func inEachLanguage(t *testing.T, test func(t *testing.T, language string, say func(en, es string) string)) {
	t.Parallel()
	t.Run("en", func(t *testing.T) { test(t, "en", func(en, _ string) string { return en }) })
	t.Run("es", func(t *testing.T) { test(t, "es", func(_, es string) string { return es }) })
}

// openIn opens the wallet again, in a language and at an address.
func (m *member) openIn(language, address string) {
	m.Eval(`(language) => localStorage.setItem("language", language)`, language)
	m.Page = m.phone.Open(m.committee.Origin + "/#" + address)
}

// enter pastes a code, in any language.
func (m *member) enter(text string) {
	m.t.Helper()
	m.Press(m.word("scan.paste"))
	m.Type(m.word("scan.pasteLabel"), text)
	m.Press(m.word("next"))
}

func TestLong_ALoweredLimitIsShownThoughDebtKeepsItHigher(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, language string, say func(en, es string) string) {
		c := up(t)
		ada := readyMember(t, c, "Ada Thorne", 400_00)
		ada.pay(c.OpenAccount("Mill", 0).Account, "108.00", "")
		ada.Press("Done")
		ada.allConfirmed()
		c.Order(protocol.Action{Kind: protocol.SetLimit, Account: ada.key.Account, Amount: 50_00})
		ada.openIn(language, "home")
		ada.See(say("down to −50.00", "hasta −50,00"), say("until your balance is above −50.00", "hasta que tu saldo supere −50,00"))
		ada.See(say("Some money moved from this device", "Parte del dinero ha pasado"))
		ada.Inspect("lowered-" + language)
		ada.Press(ada.word("home.seeAll"))
		ada.See(say("Credit limit\n50.00", "Límite de crédito\n50,00"))
		ada.Inspect("lowered-funds-" + language)
	})
}

func TestLong_NewsOfMovedMoneyStandsBelowAllThatIsUrgent(t *testing.T) {
	c := up(t)
	ada := readyMember(t, c, "Ada Thorne", 400_00)
	show := func(facts string) string {
		return ada.Eval(`async () => {
			(await import("/wallet/state.js")).update(` + facts + `);
			return document.body.innerText;
		}`)
	}
	require.Regexp(t, `(?s)will not arrive.*Some money moved`, show(`{ notices: [{ kind: "gave_back" }, { kind: "refused", amount: 100, why: "forked" }] }`))
	require.Regexp(t, `(?s)this device will stop paying.*Some money moved`, show(`{ notices: [{ kind: "gave_back" }], expires: Date.now() + 60_000 }`))
}

func TestLong_PartsAreSuggestedOnlyIfAllTheDevicesTogetherCanPay(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, language string, say func(en, es string) string) {
		c := up(t)
		ada, mill := readyMember(t, c, "Ada Thorne", 400_00, "Tablet"), c.OpenAccount("Mill", 0).Account
		for amount, words := range map[string]string{
			"400":    say("Pay a part from each", "una parte desde cada"),
			"400.01": say("Your limit lets you pay only 400.00", "tu límite solo te deja pagar 400,00"),
		} {
			ada.openIn(language, "payTo/"+mill.String())
			ada.Type(ada.word("amount"), amount)
			ada.Press(ada.word("next"))
			ada.See(words)
			ada.Inspect("together-" + amount + "-" + language)
		}
	})
}

func TestLong_TheConsoleMarksATillForStaffAndDoesNotOfferToMakeItMain(t *testing.T) {
	c := up(t)
	account := c.OpenAccount("Mill Bakery", 400_00).Account
	c.AddDevice(account, "Phone", 60_00)
	c.Order(protocol.Action{Kind: protocol.AddDevice, Account: account, Key: protocol.PublicKeyOf(fixture.Key("till")), ReceiveOnly: true})
	office := newWorkstation(t, c).signIn(c.StewardFile())
	office.Press("Members", "Mill Bakery")
	office.See("Till for staff")
	require.NotContains(t, office.Text(), "Make main")
}

func TestLong_AClosedAccountsTillSaysSoAndOffersNoCredit(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, language string, say func(en, es string) string) {
		c := up(t)
		till := newMember(t, c, "Mill Bakery", 400_00)
		c.AddDevice(till.key.Account, "Phone", 60_00)
		till.Press("I have a recovery sheet")
		till.paste(till.key.Text())
		till.Tick("It only takes payments")
		till.Press("Start")
		till.Until("the first sync", `async () => (await (await import("/common/core.js")).call("view")).receiveOnly`)
		c.Order(protocol.Action{Kind: protocol.CloseAccount, Account: till.key.Account})
		closed := say("have closed your account", "han cerrado tu cuenta")
		till.openIn(language, "getPaid")
		till.See(closed)
		till.Inspect("closed-till-" + language)
		till.Press(till.word("back"))
		till.See(closed, till.word("home.receiveOnly"))
		require.NotContains(t, till.Text(), till.word("home.downTo", ""))
		till.Inspect("closed-home-" + language)
	})
}

func TestLong_AReplacedSheetIsNotTakenForAnInvitationAndStillOpensItsLockedWallet(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, language string, say func(en, es string) string) {
		c := up(t)
		ada := readyMember(t, c, "Ada Thorne", 400_00)
		ada.call("setLock", map[string]string{"passphrase": "2468"})
		ada.phone.SetOnline(false)
		current := protocol.NewRecoveryKey(ada.key.Account)
		c.Order(protocol.Action{Kind: protocol.ReplaceRecovery, Account: current.Account, Key: current.Public()})

		t.Run("on a new phone", func(t *testing.T) {
			other := newMember(t, c, "Unused", 0)
			other.openIn(language, "restore")
			other.enter(ada.key.Text())
			other.See(say("use your latest recovery sheet", "usa tu hoja de recuperación más reciente"))
			require.NotContains(t, other.Text(), other.word("join.nameTitle"))
			other.Inspect("replaced-sheet-" + language)
		})
		ada.openIn(language, "forgotLock")
		ada.enter(current.Text())
		ada.See(say("show it the older one", "muéstrale la anterior"))
		ada.Inspect("newer-sheet-" + language)
		ada.openIn(language, "forgotLock")
		ada.enter(ada.key.Text())
		ada.See(ada.word("lock.remove"))
	})
}

func TestLong_ASaleIsMadeGoodByTheNumberThatItsTillShows(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, language string, say func(en, es string) string) {
		c := up(t)
		stall := readyMember(t, c, "Millbrook Bakery", 200_00)
		original := c.AddDevice(c.OpenAccount("Mallory", 100_00).Account, "", 50_00)
		clone := fixture.Must(device.Create(new(device.Memory), device.Config{Roster: c.Roster, Light: true}, original.Identity()))
		c.Sync(clone)
		c.Sync(clone) // its first request repeats the original's number, and wins nothing
		paid := fixture.Must(clone.Pay(device.Bill{To: stall.key.Account, Amount: 4_00}))
		fixture.Must(original.Spend(device.Bill{To: protocol.Reserve, Amount: 9_00})) // which gives the cooperative its funds
		c.Sync(original)
		stall.Press("Get paid", "Scan a receipt")
		stall.paste(paid.Receipt)
		stall.Press("Done")
		stall.See("Not paid")
		stall.Press("Got it", "Mallory")
		stall.See("Payment number")
		number := stall.Eval(`() => document.body.innerText.match(/Payment number\n(.*)/)[1]`)
		spend, err := protocol.ParseSpend(number)
		require.NoError(t, err)
		var claim protocol.Action
		require.NoError(t, claim.ReadClaim(stall.Eval(`() => document.body.innerText.match(/Receipt number\n(.*)/)[1]`)))
		claimed, sale := claim.Spend, claim.Sale
		require.Equal(t, spend, claimed)
		require.Equal(t, fixture.Must(device.ParseReceipt(paid.Receipt)).Payment.Entry.ShortHash().For(protocol.NotForStaff), sale)
		c.Order(protocol.Action{Kind: protocol.MakeGood, To: stall.key.Account, Amount: 4_00, Spend: spend, Sale: sale, Displaced: true})

		stall.openIn(language, "takings")
		stall.See(say("One sale\n\n4.00", "Una venta\n\n4,00"), say("Payment number ", "Número de pago ")+number)
		stall.Inspect("made-good-today-" + language)
		stall.Press("Mallory")
		stall.See(say("The cooperative has paid you for this", "La cooperativa te ha compensado"))
		stall.Inspect("made-good-sale-" + language)
	})
}
