package web_test

import "testing"

func TestLong_APayerWhoTypesANumberAndANameIsToldWhetherTheyMatch(t *testing.T) {
	c := up(t)
	ada, mill := readyMember(t, c, "Ada Thorne", 500_00), c.OpenAccount("Ferrowmere Flour Mill", 0).Account
	ada.Press("Pay", "Type an account number")
	ada.Type("Account number", mill.String())
	ada.Type("Amount", "5")
	ada.Inspect("name-check-form")
	for _, step := range [][3]string{{"Tom Reed", "does not match", "differs"}, {"ferrowmere mill", "The name matches", "matches"}, {"Flour Mill", "was not checked", "offline"}} {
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
