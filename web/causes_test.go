package web_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/protocol"
)

// These tests hold a wallet that cannot do something to the true cause.

func TestLong_CreditOnALostPhoneIsCalledTiedUpAndThatPhoneShowsNoOldBalance(t *testing.T) {
	c := up(t)
	old, mill := readyMember(t, c, "Ada Thorne", 400_00), c.OpenAccount("Mill", 0).Account
	old.carry("400.00")
	old.phone.SetOnline(false)
	c.Order(protocol.Action{Kind: protocol.ReportLost, Account: old.key.Account, Device: c.Account(old.key.Account).Devices[0].Device})

	ada := newMember(t, c, "Unused", 0)
	ada.Press("I have a recovery sheet")
	ada.paste(old.key.Text())
	ada.Press("Start")
	ada.See("Up to date", ada.word("home.allTiedUp"))
	require.NotContains(t, ada.Text(), "other devices")
	ada.Inspect("tied-up-home")
	ada.draft(mill, "30.00", "")
	ada.See("because 400.00 is tied up")
	require.NotContains(t, ada.Text(), "limit")
	ada.Inspect("tied-up-pay")
	ada.Eval(`() => location.hash = "carry"`)
	ada.Type(ada.word("carry.label"), "30")
	ada.Press(ada.word("carry.ask"))
	ada.See("since 400.00 is tied up")

	old.phone.SetOnline(true)
	old.reopen()
	old.See("This device was reported lost", "Reported lost")
	require.NotContains(t, old.Text(), "Your balance")
	old.Inspect("found-phone")
	old.Press("History")
	old.See("no longer told your balance or new payments")
	require.NotContains(t, old.Text(), "arrive with signal")
}

// The browser's refusal of a certificate reaches the page as any other failed request, so the test fails them all.
func TestLong_AWalletThatCannotConnectDoubtsADateThatIsFarOut(t *testing.T) {
	c := up(t)
	ada := readyMember(t, c, "Ada Thorne", 400_00)
	ada.phone.Network.Tamper(func(*http.Request, []byte, []byte) []byte { return nil })
	ada.Press("Up to date")
	ada.See("No signal")
	for _, days := range []int{400, 0, -400} {
		wrong := time.Now().AddDate(0, 0, days)
		ada.Eval(`async (days, wrong) => {
			Date.now = () => wrong;
			(await import("/wallet/state.js")).update({ days });
		}`, days, wrong.UnixMilli())
		if days == 0 {
			require.NotContains(t, ada.Text(), "says that today is")
		} else {
			ada.See("Not connected", "says that today is", wrong.Format("2006"))
		}
	}
	ada.Inspect("wrong-date")
}
