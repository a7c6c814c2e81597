package web_test

import (
	"testing"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
)

func TestLong_APayerWhoTypesANumberAndANameIsToldWhetherTheyMatch(t *testing.T) {
	c := up(t)
	ada, mill := readyMember(t, c, "Ada Thorne", 500_00), c.OpenAccount("Ferrowmere Flour Mill", 0).Account
	ada.Press("Pay", "Type an account number")
	ada.Type("Account number", mill.String())
	ada.Type("Amount", "5")
	ada.Inspect("name-check-form")
	for _, step := range [][3]string{{"Tom Reed", "does not match", "differs"}, {"ferrowmere mill", "The name matches", "matches"}, {"Flour Mill", "that you typed was not checked", "offline"}} {
		ada.phone.SetOnline(step[2] != "offline")
		ada.Type("Their name", step[0])
		ada.Press("Continue")
		ada.See(step[1])
		ada.Inspect("name-check-" + step[2])
		ada.Press("Back")
	}
	ada.Press("Continue", "Pay 5.00")
	ada.See("Let them scan this receipt")
}

func TestLong_AWalletNamesThePayeesOfManySmallPaymentsThatWereMadeWithNoSignal(t *testing.T) {
	c := up(t)
	ada, ferry := readyMember(t, c, "Ada Thorne", 2000_00), c.OpenAccount("Ferrowmere Ferry", 0).Account
	tablet := c.AddDevice(ada.key.Account, "Tablet", 60_00)
	for range 24 {
		fixture.Must(tablet.Spend(device.Bill{To: ferry, Amount: 2_00}))
	}
	c.Sync(tablet)
	ada.reopen()
	ada.See("Ferrowmere Ferry")
	ada.Inspect("many-small-payments")
}
