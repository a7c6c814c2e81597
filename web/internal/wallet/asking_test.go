package wallet

import (
	"syscall"
	"testing"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
)

func TestAWalletWithNoRoomForItsTableDoesNotPayWhatAnotherDeviceHasPaid(t *testing.T) {
	n := newTown(t)
	ada, spare := n.household()
	link := n.member().linkFor("9")
	open := spare.scan(link)
	ada.pay(link, 0)
	spare.pages.Fail = func(step string) error { return map[string]error{"write": syscall.ENOSPC}[step] }
	fixture.WantCode(t, errOf(spare.Pay(t.Context(), open)), device.AlreadyPaid)
}
