package e2e

import (
	"os"
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/app/local"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
)

func TestABillIsSentAsALinkOrAPictureAndListedUntilItIsPaid(t *testing.T) {
	w := sharedWorld(t)
	w.member("shop", "0", "till")
	w.member("farm", "100", "phone")
	w.refused("malformed", "request --device till 5 --wallet wallet.example")
	link := strings.TrimSpace(w.text("request --device till 24 --id invoice-17 --note hay --link --wallet https://wallet.example"))
	w.says(link, "https://wallet.example/#bill/")
	w.says(w.text("request --device till 24 --id invoice-17 --note hay --link"), link)
	w.refused("name_used", "request --device till 25 --id invoice-17 --note hay")
	w.do("request --device till 6 --picture oats.png")
	w.do("request --device till 1 --id mistake")
	w.says(w.text("bills --device till"), "invoice-17", "hay", "31.00 is due on 3 bills")
	w.equal("a cancelled bill", w.do("bills --device till mistake --cancel").State, "cancelled")

	w.refused("bad_invoice", "pay --device phone %s", link[:70])
	w.do("pay --device phone oats.png")
	w.do("pay --device phone %s 20 --part", link)
	w.do("sync --device phone")
	w.do("sync --device till")
	w.says(w.text("bills --device till"), "partial", "4.00 is due on 1 bill")
	w.equal("the rest", w.do("pay --device phone %s", w.do("bills --device till invoice-17").Request).Amount, 4_00)
	w.refused("already_paid", "pay --device phone %s", link)
	w.do("sync --device phone")
	w.says(w.text("sync --device till"), "Bill invoice-17 is paid: 24.00")
	w.says(w.text("bills --device till"), "None")
	w.refused("unknown_bill", "bills --device till invoice-18")
}

// noSignal has a request paid as if no node were in reach.
const noSignal = " --timeout 1ns"

func TestTwoDevicesWithSignalPayALinkOnce(t *testing.T) {
	w := sharedWorld(t)
	w.member("shop", "0", "till")
	w.member("farm", "100", "phone", "laptop")
	link := strings.TrimSpace(w.text("request --device till 9 --link"))
	w.do("pay --device phone %s", link)
	w.refused("already_paid", "pay --device laptop %s", link)
	w.equal("the shop's balance", w.balance("shop").Balance, 9_00)
}

func TestTwoDevicesWithSignalPayARequestOnceInAnyForm(t *testing.T) {
	w := sharedWorld(t)
	w.member("shop", "0", "till")
	w.member("farm", "100", "phone", "laptop")
	w.do("request --device till 1 --qr-file request.png")
	for _, request := range []string{"request.png", w.do("request --device till 2 --id hay").Request, w.do("request --device till 4").Request} {
		w.do("pay --device phone %s --timeout 1m", request)
		w.refused("already_paid", "pay --device laptop %s --timeout 1m", request)
	}
	w.equal("the shop's balance", w.balance("shop").Balance, 7_00)
}

func TestAPaidBillIsListedByTheFirstSyncThatCanPrint(t *testing.T) {
	w := sharedWorld(t)
	w.member("shop", "100", "till")
	farm := w.member("farm", "100", "phone")
	link := strings.TrimSpace(w.text("request --device till 9 --id hay --link"))
	w.do("sync --device till --want 1")
	w.do("pay --device phone %s --timeout 1h", link)
	w.do("pay --device till %s 50 --fetch --timeout 1h", farm)
	w.failsToPrint("sync --device till --json")
	w.says(w.text("sync --device till"), "Bill hay is paid: 9.00", "An earlier sync may have said so")
	require.NotContains(t, w.text("sync --device till"), "hay")
}

func TestLong_ALinkIsPaidWithNoSignal(t *testing.T) {
	w := ownWorld(t, local.Spec{})
	w.member("shop", "0", "till")
	w.member("farm", "100", "phone")
	w.Stop()
	paid := w.do("pay --device phone %s --timeout 1h", strings.TrimSpace(w.text("request --device till 9 --link")))
	w.equal("what the seller takes", w.do("receive --device till %s", paid.Receipt).Amount, 9_00)
}

func TestLong_AFetchsTimeoutDoesNotHoldUpARequestThatFits(t *testing.T) {
	w := ownWorld(t, local.Spec{Nodes: 1})
	w.member("shop", "0", "till")
	w.member("farm", "100", "phone", "laptop")
	w.Nodes[0].Pause()
	defer w.Nodes[0].Resume()
	w.do("pay --device phone %s --fetch --timeout 1h", w.do("request --device till 1").Request)
}

func TestLong_TheRetryOfALinksPaymentHasItConfirmed(t *testing.T) {
	w := ownWorld(t, local.Spec{})
	w.member("shop", "0", "till")
	w.member("farm", "100", "phone", "laptop")
	link := strings.TrimSpace(w.text("request --device till 1 --link"))
	w.Stop()
	w.refused("usage", "pay --device phone %s", link)
	w.failsToPrint("pay --device phone " + link + " 1")
	w.restart()
	w.says(w.text("pay --device phone %s 1 --timeout 1h", link), "Nothing more was paid")
	w.refused("already_paid", "pay --device laptop %s --timeout 1h", link)
}

func (w *world) failsToPrint(line string) {
	w.Helper()
	w.write("closed", "")
	readOnly := fixture.Must(os.Open(w.path("closed")))
	defer readOnly.Close()
	mute := w.command(line)
	mute.Stdout = readOnly
	require.Error(w, mute.Run())
}

func TestALostDeviceMakesNoLinkOrPicture(t *testing.T) {
	w := sharedWorld(t)
	w.member("shop", "0", "till")
	w.text("device add CHARTER --recovery shop.key --device new --replace all")
	w.do("sync --device till")
	w.refused("lost", "request --device till 24 --link")
	w.refused("lost", "request --device till 24 --picture hay.png")
}

func TestAReceiptIsHeldAgainstABillsLinkOrItsPicture(t *testing.T) {
	w := sharedWorld(t)
	w.member("shop", "0", "till")
	w.member("ana", "100", "phone")
	w.do("sync --device phone --want 50")
	link := regexp.MustCompile(`https://\S+`).FindString(w.text("request --device till 9 --link --picture bill.png --wallet https://wallet.example/"))
	w.says(w.text("receive --device till --request %s %s", link, w.do("pay --device phone %s 4 --part", link).Receipt), "Paid so far: 4.00 of 9.00")
	w.says(w.text("receive --device till --request bill.png %s", w.do("pay --device phone %s 5 --part", link).Receipt), "Paid so far: 9.00 of 9.00")
}

func TestTwoDevicesThatPayAtOncePayOnceAndOneWithNoSignalIsTold(t *testing.T) {
	w := sharedWorld(t)
	w.member("farm", "100", "phone", "laptop")
	w.member("shop", "0", "till")
	request := w.do("request --device till 9").Request
	var refusals [2]string
	var atOnce sync.WaitGroup
	for i, payer := range []string{"phone", "laptop"} {
		atOnce.Go(func() { refusals[i] = w.try("pay --device %s %s --timeout 1m", payer, request).Error })
	}
	atOnce.Wait()
	w.equal("the refusals", refusals[0]+refusals[1], "already_paid")
	w.equal("the shop's balance", w.balance("shop").Balance, 9_00)

	request = w.do("request --device till 2").Request
	w.do("pay --device phone %s --timeout 1m", request)
	w.do("pay --device laptop %s"+noSignal, request)
	w.do("sync --device laptop")
	w.says(w.text("notices --device laptop"), "has paid 2.00 more than a bill")
	w.says(w.text("notices --device laptop"), "no bad news")
}
