package web_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/protocol"
	"ferrowmere.coop/tallyline/web/internal/browsertest"
)

func TestLong_JoiningReplacesTheInvitationsKeyThoughTheAnswerIsLost(t *testing.T) {
	c := up(t)
	ada := newMember(t, c, "Ada Thorne", 400_00)
	invitation := c.Invite(ada.key)
	ada.See("Join with an invitation")
	ada.Inspect("welcome")

	// The key is replaced, and the phone dies before it hears so.
	replaced := make(chan bool, 100)
	ada.phone.Network.Tamper(func(r *http.Request, sent, body []byte) []byte {
		if order := submitted(c, sent).Order; order != nil && order.Action.Kind == protocol.AcceptInvitation {
			replaced <- true
			return nil
		}
		return body
	})
	ada.phone.PointCameraAt()
	ada.Press("Join with an invitation")
	ada.paste(invitation)
	ada.See("Name this device")
	ada.Inspect("name-device")
	ada.Press("Start")
	<-replaced
	ada.phone.Crash()
	ada.phone.Network.Tamper(nil)

	ada.reopen()
	ada.See("Keep your recovery sheet", "Ada Thorne")
	sheet := ada.Photograph()
	ada.Inspect("recovery-sheet")
	key, err := protocol.ParseRecoveryKey(ada.Eval(`() => document.getElementById("recovery-key").innerText`))
	if account := c.Account(ada.key.Account); err != nil || key == ada.key || account.Recovery != key.Public() || len(account.Devices) != 1 {
		t.Fatalf("the sheet's key is not the account's new one, or the device was added twice: %v, %+v", err, account)
	}
	if len(ada.phone.FilesWith([]byte(key.Text()))) == 0 {
		t.Error("the search would not find a recovery key that was left behind")
	}
	ada.readBack(ada.key)
	ada.See("A word is wrong")
	ada.Inspect("recovery-words")
	ada.Press("Back")
	ada.readBack(key)
	ada.See("You can spend on this device")
	ada.wantPurged([]byte(key.Text()))
	if kept := ada.call("recoveryKey", nil); kept != "" {
		t.Errorf("the wallet still has the recovery key %q", kept)
	}

	// Its link is tapped again, and then somebody else's.
	for _, link := range []string{invitation, c.Invite(c.OpenAccount("Tom Reed", 0))} {
		again := ada.phone.Open(link)
		again.See("You have joined already", "has been used")
		again.Inspect("invitation-again")
		require.NotContains(t, again.Text(), "Continue")
	}

	// On a second phone the invitation is worthless, and the sheet works.
	phone := browsertest.NewBrowser(t)
	second := phone.Open(invitation)
	second.See("Name this device", "reports all your other devices lost")
	second.Reload()
	second.Press("Start")
	second.See("has expired, has been used", "use your latest recovery sheet")
	second.Inspect("invitation-used")
	phone.PointCameraAt(sheet...)
	second.Press("Start again", "I have a recovery sheet", "Start")
	second.See("Ada Thorne", "Up to date")
}

func TestLong_NoDeviceOutlivesAnInvitation(t *testing.T) {
	c := up(t)
	ada := newMember(t, c, "Ada Thorne", 400_00)
	c.AddDevice(ada.key.Account, "A steward's own", 60_00)
	ada.Press("I have a recovery sheet") // the wrong button, which must not matter
	_, words, _ := strings.Cut(c.Invite(ada.key), "#invited/")
	ada.paste(words)
	ada.Press("Start")
	ada.See("Keep your recovery sheet")
	if devices := c.Account(ada.key.Account).Devices; !devices[0].Lost || devices[1].Lost {
		t.Errorf("the account's devices are %+v", devices)
	}
}

func TestLong_ASecondInvitationGivesAWalletInUseANewSheetThoughTheAnswerIsLost(t *testing.T) {
	c := up(t)
	ada := readyMember(t, c, "Ada Thorne", 400_00, "Old tablet")
	ada.Press("Settings", "New recovery sheet")
	ada.paste(c.Origin + "/#invited/" + protocol.NewRecoveryKey(ada.key.Account).Text())
	ada.See("has expired")

	accepted := make(chan bool, 100)
	ada.phone.Network.Tamper(func(_ *http.Request, sent, body []byte) []byte {
		if order := submitted(c, sent).Order; order != nil && order.Action.Kind == protocol.AcceptInvitation {
			accepted <- true
			return nil
		}
		return body
	})
	ada.Page = ada.phone.Open(c.Invite(protocol.NewRecoveryKey(ada.key.Account)))
	ada.See("These will be reported lost", "Old tablet")
	ada.Inspect("new-sheet")
	ada.Press("Continue")
	<-accepted
	require.Eventually(t, func() bool { return c.Account(ada.key.Account).Devices[0].Lost }, time.Minute, 50*time.Millisecond)
	ada.phone.Crash()
	ada.phone.Network.Tamper(nil)
	ada.reopen()
	ada.See("Keep your recovery sheet")
	key, err := protocol.ParseRecoveryKey(ada.call("recoveryKey", nil))
	require.NoError(t, err)
	account := c.Account(ada.key.Account)
	require.Equal(t, key.Public(), account.Recovery)
	require.Len(t, account.Devices, 2)
	require.False(t, account.Devices[1].Lost)
}

func TestLong_ATillForStaffIsNeverGivenCredit(t *testing.T) {
	c := up(t)
	till := newMember(t, c, "Mill Bakery", 400_00)
	till.Press("Join with an invitation") // the wrong button: words that are a sheet's may be an invitation that somebody else has used
	till.paste(till.key.Text())
	till.See("a recovery sheet, not an invitation", "somebody else has used it")
	till.Inspect("whose-sheet")
	till.Press("It is my own sheet")
	till.Tick("It only takes payments")
	till.Press("Start")
	till.Until("the first sync", `async () => (await (await import("/common/core.js")).call("view")).receiveOnly`)
	till.wantPurged([]byte(till.key.Text()))
	till.reopen()
	till.See("Show my request")
	till.Press("Back")
	till.See("only takes payments")
	till.Inspect("home-staff")
	till.Press("Settings", "Computer")
	require.NotContains(t, till.Text(), "Make this")
	till.Press("Back", "Pause top-ups", "Pause now")
	till.paste(till.key.Text())
	till.See("Top-ups are paused")
	if account := c.Account(till.key.Account); !account.Devices[0].ReceiveOnly || account.Escrow != 0 {
		t.Errorf("the account is %+v", account)
	}

	c.Order(protocol.Action{Kind: protocol.ReportLost, Account: till.key.Account, Device: c.Account(till.key.Account).Devices[0].Device})
	till.reopen()
	till.See("Show my request", "This device was reported lost")
}

func TestLong_AMemberPausesReportsALossAndRetiresTheDevice(t *testing.T) {
	c := up(t)
	ada := readyMember(t, c, "Ada Thorne", 400_00, "Stall tablet")
	ada.Press("Settings")
	ada.See("Stall tablet")
	ada.Inspect("settings")
	ada.Press("Add a device")
	ada.Photograph()
	ada.Inspect("add-device")

	ada.Press("Back", "Pause top-ups")
	ada.Inspect("pause")
	ada.Press("Pause now", "End the pause")
	if !c.Account(ada.key.Account).Paused {
		t.Error("the account is not paused")
	}
	ada.paste(protocol.NewRecoveryKey(ada.key.Account).Text())
	ada.See("is for another account")

	// The sheet stays before the camera while signal comes back.
	ada.Eval(`async (text) => void document.querySelector("main").prepend(await (await import("/common/qr.js")).qrCode(text, { still: true }))`, ada.key.Text())
	ada.phone.PointCameraAt(ada.Photograph()...)
	ada.phone.SetOnline(false)
	ada.Press("Back", "End the pause")
	ada.See("This needs signal")
	ada.phone.SetOnline(true)
	ada.See("If a device has gone missing")
	ada.phone.PointCameraAt()

	ada.Press("Stall tablet", "Report it lost")
	ada.Inspect("report-lost")
	ada.Press("Scan my recovery sheet")
	ada.paste(ada.key.Text())
	ada.See("Tied up", "Reported lost")

	ada.Press("Back", "Settings", "Remove this device")
	ada.Inspect("retire")
	ada.Press("Remove this device")
	ada.See("This device is removed")
	ada.Inspect("retired")
	account := c.Account(ada.key.Account)
	for _, d := range account.Devices {
		if account.Paused || !d.Lost || d.Name != "Stall tablet" && d.Escrow != 0 {
			t.Errorf("paused is %v, and a device is %+v", account.Paused, d)
		}
	}
	ada.Press("Erase the wallet")
	ada.See("Join with an invitation")
}

func TestLong_HistoryHasReferencesRefundsAndASpreadsheet(t *testing.T) {
	c := up(t)
	ada := readyMember(t, c, "Ada Thorne", 400_00, "Stall tablet")
	ferry, orchard, tom := c.OpenAccount("", 0).Account, c.OpenAccount("", 0).Account, c.OpenAccount("", 300_00).Account
	tomsPhone := c.AddDevice(tom, "", 100_00)
	ref := fmt.Sprint("Fence mending ", sales.TillPrefix, c.Account(ada.key.Account).Devices[1].Device) // from the phone's printed code, so that it is the phone's to refund
	if _, err := tomsPhone.Spend(device.Bill{To: ada.key.Account, Amount: 45_00, Ref: ref}); err != nil {
		t.Fatal(err)
	}
	c.Sync(tomsPhone)

	ada.Press("See all your spending money", "Money on this device")
	ada.Type("How much", "300")
	ada.Inspect("carry")
	ada.Press("Set this amount")
	ada.See("This device now has")
	ada.Press("Done")
	if got := ada.remaining(); got < 300_00 {
		t.Errorf("it asked to carry 300.00, and has %s", got)
	}

	ada.Press(tom.String(), "Give them a nickname")
	ada.Type("Nickname for", "Tom Reed")
	ada.Press("Save", "Refund")
	ada.Type("Amount", "46")
	ada.Press("Continue")
	ada.See("more than is left")
	ada.Type("Amount", "5")
	ada.Press("Continue", "Pay 5.00", "Done")
	ada.call("rename", map[string]any{"account": ferry, "name": "Osier Ferry"})
	ada.call("rename", map[string]any{"account": orchard, "name": "Highfield Orchard"})
	ada.pay(orchard, "18.40", "Apples")
	ada.Press("Done")
	ada.allConfirmed()
	if lines := c.Statement(tom); len(lines) != 2 || lines[1].Refund != (protocol.SpendID{Device: lines[0].Device, Seq: lines[0].Seq}) {
		t.Errorf("the refund does not name the original: %+v", lines)
	}

	ada.phone.SetOnline(false)
	ada.phone.PointCameraAt()
	ada.pay(ferry, "3.20", "Crossing")
	ada.Press("Done")
	ada.See("No signal", "On its way", "Confirmed")
	require.Equal(t, "18.40", ada.Eval(`() => document.getElementById("balance").innerText`), "the balance counts the payment that is only saved")
	ada.Inspect("home")
	ada.Press("See all your spending money")
	ada.See("Stall tablet", "Not confirmed yet", "Credit limit")
	ada.Inspect("funds")
	ada.Press("Back", "History")
	ada.See("Apples")
	ada.Inspect("history")
	csv := ada.phone.Download(func() { ada.Press("Export") })
	if !strings.Contains(csv, "Tom Reed,45.00,Fence mending,") || !strings.Contains(csv, "Payment made,On its way,"+ferry.String()+",,Osier Ferry,-3.20,Crossing,") || strings.Count(csv, "\n") != 5 {
		t.Errorf("with no signal, the spreadsheet is\n%s", csv)
	}
	ada.Press("Tom Reed")
	ada.Inspect("payment")
	ada.Press("Back", "Wallet", "Pay")
	ada.See("Osier Ferry")
	ada.Inspect("pay")
	ada.Press("Back")
	ada.Resize(320, 568)
	ada.Inspect("home-small")
}

// readBack goes on from the recovery sheet, and types the words of key that the wallet asks for.
func (m *member) readBack(key protocol.RecoveryKey) {
	m.t.Helper()
	m.Press("I have the words on paper")
	m.See("Check your sheet")
	for i, word := range key.Words() {
		if label := fmt.Sprintf("Word %d", i+1); strings.Contains(m.Text(), label+"\n") {
			m.Type(label, word)
		}
	}
	m.Press("Open my wallet")
}
