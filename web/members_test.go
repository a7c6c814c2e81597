package web_test

import (
	"strings"
	"testing"

	"ferrowmere.coop/tallyline/internal/testkit/testbin"
	"ferrowmere.coop/tallyline/protocol"
	"ferrowmere.coop/tallyline/web/internal/browsertest"
)

func TestMain(m *testing.M) { testbin.Main(m) }

func up(t *testing.T, flags ...string) *browsertest.Committee {
	t.Helper()
	t.Parallel()
	return browsertest.Up(t, append(flags, "--no-demo")...)
}

// A member has an account, and a phone with the wallet open.
type member struct {
	*browsertest.Page
	phone *browsertest.Browser
	key   protocol.RecoveryKey

	t         testing.TB
	committee *browsertest.Committee
}

// newMember opens an account, and the wallet's first screen on a new phone.
func newMember(t testing.TB, c *browsertest.Committee, name string, limit protocol.Amount) *member {
	t.Helper()
	m := &member{t: t, committee: c, phone: c.NewBrowser(t), key: c.OpenAccount(name, limit)}
	m.phone.Grant("durableStorage")
	m.Page = m.phone.Open(c.Origin)
	return m
}

// readyMember returns a member whose wallet can pay, and opens with no network.
// Each of the member's other devices carries 60.00.
func readyMember(t testing.TB, c *browsertest.Committee, name string, limit protocol.Amount, otherDevices ...string) *member {
	t.Helper()
	m := newMember(t, c, name, limit)
	for _, other := range otherDevices {
		c.AddDevice(m.key.Account, other, 60_00)
	}
	m.Press("I have a recovery sheet")
	m.paste(m.key.Text())
	m.Press("Start")
	m.See(name, "Up to date", "even with no signal")
	m.Until("the app to be kept", `() => navigator.serviceWorker.controller`)
	return m
}

func (m *member) paste(text string) {
	m.t.Helper()
	m.Press("Paste")
	m.Type("Paste or type", text)
	m.Press("Continue")
}

// reopen opens the wallet in a new tab, which becomes the member's.
func (m *member) reopen() { m.Page = m.phone.Open(m.committee.Origin) }

// draft goes from the first screen to the one that confirms a payment.
func (m *member) draft(to protocol.AccountID, amount, note string) {
	m.t.Helper()
	m.Press("Pay", "Type an account number")
	m.Type("Account number", to.String())
	m.Type("Amount", amount)
	m.Type("What is it for", note)
	m.Press("Continue")
	m.See("Check and pay")
}

// pay goes from the first screen to the receipt.
func (m *member) pay(to protocol.AccountID, amount, note string) {
	m.t.Helper()
	m.draft(to, amount, note)
	m.Press("Pay " + amount)
	m.See("Let them scan this receipt")
}

// remaining reads the first screen's figure.
func (m *member) remaining() protocol.Amount {
	m.t.Helper()
	m.See("You can spend on this device")
	amount, err := protocol.ParseAmount(strings.ReplaceAll(m.Eval(`() => document.getElementById("remaining").innerText`), ",", ""))
	if err != nil {
		m.t.Fatal(err)
	}
	return amount
}

// allConfirmed waits until the first screen lists payments, and none that is only saved.
func (m *member) allConfirmed() {
	m.t.Helper()
	m.Until("every payment to be confirmed", `() => {
		const text = document.body.innerText;
		return text.includes("Up to date") && text.includes("Confirmed") && !text.includes("On its way");
	}`)
}

// call calls the wallet's Go program as its screens do.
func (m *member) call(method string, args any) string {
	m.t.Helper()
	return m.Eval(`async (method, args) => (await import("/common/core.js")).call(method, args).catch((refusal) => refusal.code)`, method, args)
}

// exported returns the history as CSV, with codes in the place of the screens' words.
func (m *member) exported() string {
	m.t.Helper()
	return m.Eval(`async () => {
		const { call } = await import("/common/core.js");
		let file = "", step;
		do file = (step = await call("export", { after: step?.next })).head + file + step.rows;
		while (step.next);
		return file;
	}`)
}

// wantSpends checks that all seven nodes have exactly these amounts in the account's history.
func (m *member) wantSpends(amounts ...protocol.Amount) {
	m.t.Helper()
	lines := m.committee.Statement(m.key.Account)
	if len(lines) != len(amounts) {
		m.t.Fatalf("the statement has %d lines, want %d: %+v", len(lines), len(amounts), lines)
	}
	for i, line := range lines {
		if line.Amount != amounts[i] {
			m.t.Errorf("line %d is %+v, want %s", i, line, amounts[i])
		}
	}
}

// inspectInBothLanguages inspects a screen that has an address, and leaves it in English.
func (m *member) inspectInBothLanguages(name, english, spanish string) {
	m.t.Helper()
	for _, language := range [][2]string{{"es", spanish}, {"en", english}} {
		m.Eval(`(tag) => localStorage.setItem("language", tag)`, language[0])
		m.Reload()
		m.See(language[1])
		m.Inspect(name + "-" + language[0])
	}
}
