package member_test

import (
	"testing"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/internal/testkit/knownbug"
)

func TestRentThatWasPaidByHandIsNotPaidAgainByItsOrder(t *testing.T) {
	if knownbug.Shown(t, 4356, "the landlord has 30.00 for two weeks") {
		return
	}
	has := newWorld(t).plays("open ana 100.00 phone", "open ben 0.00", "phone orders ben 10.00 every week named rent for rent", "phone honours confirming",
		"wait 168h", "phone pays ben 10.00 writing rent", "phone syncs", "phone honours confirming", "balance ben")
	if has != "20.00" {
		t.Errorf("the landlord has %s for two weeks", has)
	}
}

func TestOnePaymentDoesNotCountForTwoLikeOrdersOfADeviceThatIsLostBeforeItListsThem(t *testing.T) {
	if knownbug.Shown(t, 4357, "the payee has 10.00 of 20.00") {
		return
	}
	has := newWorld(t).plays("open ana 15.00 phone", "open ben 0.00", "open boss 100.00 office",
		"phone orders ben 10.00 every week named elder after 24h", "phone orders ben 10.00 every week named younger after 24h anyway", "phone honours confirming",
		"wait 24h", "phone syncs", "phone honours", "phone refills", "office pays ana 50.00", "office syncs",
		"add new to ana replacing phone", "new syncs", "new honours confirming", "new resumes elder", "new resumes younger", "new honours confirming", "balance ben")
	if has != "20.00" {
		t.Errorf("the payee has %s of 20.00", has)
	}
}

func TestADayThatALostDeviceHandsOverAfterTheTakeoverIsPaidOnce(t *testing.T) {
	if knownbug.Shown(t, 4358, "the landlord has 30.00 for two weeks") {
		return
	}
	has := newWorld(t).plays("open ana 100.00 phone tablet", "open ben 0.00", "phone orders ben 10.00 every week named rent", "phone honours confirming",
		"wait 168h", "phone syncs", "phone honours", "add new to ana replacing phone", "new syncs", "new honours confirming", "new resumes rent", "new honours confirming",
		"phone syncs", "balance ben")
	if has != "20.00" {
		t.Errorf("the landlord has %s for two weeks", has)
	}
}

func TestADayThatASuccessorHasPaidIsNotMadeGoodAsWell(t *testing.T) {
	if knownbug.Shown(t, 4358, "the landlord has 30.00 for two weeks") {
		return
	}
	w := newWorld(t)
	w.plays("open shop 0.00 till", "open ben 0.00", "open ana 100.00 phone", "open boss 200.00 office",
		"phone orders shop 10.00 every week named rent", "phone honours confirming", "wait 168h", "phone syncs", "backup", "phone pays ben 1.00", "phone syncs", "phone honours")
	phone := w.phones["phone"]
	w.receipts["r"] = fixture.Must(device.ParseReceipt(fixture.Must(phone.Receipt(fixture.Must(phone.Device.Status()).Saved))))
	has := w.plays("till takes r", "restore", "till syncs", "add new to ana replacing phone", "office pays ana 50.00", "office syncs",
		"new syncs", "new honours confirming", "new resumes rent", "new honours confirming", "office pays ana 50.00", "office syncs", "make-good r from ana off till", "balance shop")
	if has != "20.00" {
		t.Errorf("the landlord has %s for two weeks", has)
	}
}
