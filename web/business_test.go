package web_test

import (
	"testing"
)

func TestLong_TheWalletAsksBeforeItPaysTheSameAgain(t *testing.T) {
	c := up(t)
	ada, mill := readyMember(t, c, "Ada", 400_00), c.OpenAccount("Mill", 0).Account
	ada.pay(mill, "12.50", "flour")
	ada.Press("Done")
	ada.draft(mill, "12.50", "")
	ada.See("You already paid them 12.50")
	ada.Inspect("pay-again")
	ada.Press("No, show that payment")
	ada.See("Let them scan this receipt", "flour")
	ada.Press("Done")
	ada.draft(mill, "12.50", "")
	ada.Press("Pay 12.50 again", "Done")
	ada.allConfirmed()
	ada.wantSpends(12_50, 12_50)
}
