package e2e

import (
	"bytes"
	"os"
	"regexp"
	"strings"
	"testing"

	"ferrowmere.coop/tallyline/app/cli"
	"ferrowmere.coop/tallyline/app/local"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/folder"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func TestPaymentSettlesAlthoughThePayersDeviceIsDestroyed(t *testing.T) {
	w := sharedWorld(t)
	farm := w.member("farm", "100.00", "phone")
	ferry := w.member("ferry", "0")
	shop := w.member("shop", "0", "till")
	w.do("pay --device phone %s 3.00", ferry)
	receipt := w.do("pay --device phone %s 12.50", shop).Receipt
	w.check(os.RemoveAll(w.path("phone")))

	got := w.do("receive --device till %s", receipt)
	w.equal("the receipt", []any{got.From, got.Amount}, []any{farm, 12_50})
	synced := w.do("sync --device till --want 12.50")
	w.equal("waiting, after handing in", synced.Waiting, 0)
	w.equal("what the payee can spend", synced.Remaining, 12_50)
	w.equal("the balance of the payee before it", w.balance("ferry").Balance, 3_00)
	w.equal("the payer's balance", w.balance("farm").Balance, -15_50)
}

func TestPaymentCountsOnceIfBothSidesSync(t *testing.T) {
	w := sharedWorld(t)
	w.member("farm", "100.00", "phone")
	shop := w.member("shop", "0", "till")
	w.write("receipt.txt", w.text("pay --device phone %s 5.00", shop))
	w.do("receive --device till receipt.txt")
	w.do("sync --device till --hand-in")
	w.equal("the payer's tip", w.do("sync --device phone").Confirmed, 1)

	w.refused("already_received", "receive --device till receipt.txt")
	w.equal("the payee's balance", w.balance("shop").Balance, 5_00)
	w.says(w.text("payments --device till"), "5.00", "confirmed")
}

func TestADeviceThatWasReportedLostSettlesItsReceiptsAndRetires(t *testing.T) {
	w := sharedWorld(t)
	shop := w.member("shop", "10.00", "till")
	w.member("farm", "100.00", "phone")
	w.do("receive --device till %s", w.do("pay --device phone %s 5.00", shop).Receipt)
	w.do("pay --device phone %s 1.00", shop)
	w.do("sync --device phone")
	w.do("device lost CHARTER --recovery shop.key %d", w.do("status --device till").Device)
	w.do("device retire --device till")
	w.says(w.text("payments --device till"), "5.00", "confirmed")
	w.equal("what it can pay", w.do("status --device till").Remaining, 0)
}

func TestBadReceiptsAreRefused(t *testing.T) {
	w := sharedWorld(t)
	w.member("farm", "100.00", "phone")
	shop := w.member("shop", "0", "till")
	receipt := w.do("pay --device phone %s 5.00", shop).Receipt

	w.refused("wrong_payee", "receive --device phone %s", receipt)
	w.refused("unreadable_receipt", "receive --device till %s", receipt[:len(receipt)-10])
	raised := w.rewrite(receipt, "till", func(p *payment) { p.Entry.Amount, p.Total = 50_00, 50_00 })
	w.refused("bad_signature", "receive --device till %s", raised)
	w.do("receive --device till %s", w.do("receipt --device phone 1").Receipt)
}

func TestRequestAndReceiptTravelAsQRCodesAndOnlyTheTillThatAskedAccepts(t *testing.T) {
	w := sharedWorld(t)
	w.member("farm", "100.00", "phone")
	w.member("shop", "0", "till", "second")
	w.says(w.do("request --device till 4.20 --qr-file request.png").Request, "payto://", "4.20")

	w.refused("bad_amount", "pay --device phone request.png 4.00")
	w.do("pay --device phone request.png --qr-file receipt.png")
	w.refused("already_paid", "pay --device phone request.png")
	w.refused("wrong_till", "receive --device second receipt.png")
	w.says(w.text("payments --device second"), "pending")
	w.equal("the amount", w.do("receive --device till receipt.png").Amount, 4_20)
	w.says(w.text("receipt --device phone 1 --qr"), "█")
}

func TestAStandingRequestIsPaidAgainAndAgainAndGoodAtOneTill(t *testing.T) {
	w := sharedWorld(t)
	ferry := w.member("ferry", "0", "fore", "aft")
	w.member("farm", "100.00", "phone")
	fare := w.do("request --device aft 2.00 --standing").Request
	for _, c := range []struct{ payee, good, other string }{{fare, "aft", "fore"}, {fare, "aft", "fore"}, {ferry + " 2.00", "fore", "aft"}} {
		receipt := w.do("pay --device phone %s", c.payee).Receipt
		w.says(w.text("receive --device %s %s", c.good, receipt), "Good receipt: 2.00")
		w.equal("its progress at the other till", w.do("receive --device %s %s", c.other, receipt).Progress, "pending")
	}
	w.do("sync --device fore --hand-in")
	w.equal("the takings", w.balance("ferry").Balance, 6_00)
}

func TestABillThatIsOverpaidInOneGoGetsAWarning(t *testing.T) {
	w := sharedWorld(t)
	shop := w.member("shop", "0", "till")
	w.member("farm", "100.00", "phone")
	ref := regexp.MustCompile(`till-[^%]*`).FindString(w.do("request --device till 4.00").Request) + "/4.00"
	w.says(w.text("receive --device till %s", w.do("pay --device phone %s 5.00 --ref %s", shop, ref).Receipt), "1.00 too much")
}

func TestADeviceRefundsFromTheWholeHistoryEvenAfterItsCopyIsDamaged(t *testing.T) {
	w := sharedWorld(t)
	shop := w.member("shop", "50.00", "till")
	w.member("farm", "100.00", "phone")
	w.do("pay --device phone %s 10.00", shop)
	payer := w.do("status --device phone").Device
	for range 101 {
		w.do("pay --device phone %s 0.01", shop)
	}
	w.do("sync --device phone")
	w.refused("no_receipt", "refund --device till %d:1", payer)
	w.do("sync --device till")
	w.do("refund --device till %d:1 4.00", payer)
	for _, rubbish := range []string{"", "rubbish", strings.Repeat("rubbish", 10_000)} {
		w.write("till/sales.db", rubbish)
		w.write("till/sales.twin", rubbish)
		w.do("payments --device till")
		w.do("sync --device till")
		w.says(w.refused("over_refund", "refund --device till %d:1 6.01", payer).Message, "6.00 of payment")
	}
}

func TestAPaymentToNoAccountIsNeverCalledConfirmed(t *testing.T) {
	w := sharedWorld(t)
	w.member("farm", "100.00", "phone")
	w.do("pay --device phone %s 5.00", protocol.AccountID(800_000))
	w.says(w.text("sync --device phone"), "Not paid", "5.00")
	w.says(w.text("payments --device phone"), "refused")
}

func TestLongReceiptTravelsAsSeveralQRCodes(t *testing.T) {
	w := sharedWorld(t)
	w.member("farm", "100.00", "phone")
	shop := w.member("shop", "0", "till")
	for range 45 {
		w.do("pay --device phone %s 0.01 --ref %s", shop, strings.Repeat("x", 32))
	}
	files := w.do("pay --device phone %s 1.00 --qr-file receipt.png", shop).QRFiles
	if len(files) < 2 {
		t.Fatalf("the receipt is in %v", files)
	}
	w.refused("bad_image", "receive --device till %s", files[0])
	w.equal("the amount", w.do("receive --device till %s", strings.Join(files, " ")).Amount, 1_00)
}

// hasty gathers a device's records in memory, for a test that cannot wait for thousands of writes.
type hasty struct {
	device.Memory // for its Store
	records       [][]byte
	loaded        bool
}

func (h *hasty) Lock() (_ [][]byte, changed bool, _ error) {
	changed, h.loaded = !h.loaded, true
	return h.records, changed, nil
}
func (h *hasty) Append(r []byte) error  { h.records = append(h.records, bytes.Clone(r)); return nil }
func (h *hasty) Replace(r []byte) error { h.records = nil; return h.Append(r) }
func (h *hasty) Unlock()                {}

func (w *world) phoneSpendsOften(times int) {
	disk := folder.Open(w.path("phone"))
	records, _, err := disk.Lock()
	w.check(err)
	memory := &hasty{records: records}
	phone := fixture.Must(device.Open(memory, device.Config{Roster: fixture.Must(cli.ReadCharter(w.path("phone/charter.json"))), Light: true}))
	for range times {
		fixture.Must(phone.Spend(device.Bill{To: phone.Identity().Account, Amount: 1, Ref: strings.Repeat("x", protocol.MaxRefBytes)}))
	}
	w.check(disk.Replace(bytes.Join(memory.records, nil)))
	disk.Unlock()
}

func TestATillRetiresAnywayAndItsReceiptIsStillPaid(t *testing.T) {
	w := sharedWorld(t)
	w.member("farm", "1000.00", "phone")
	shop := w.member("shop", "0", "till")
	w.phoneSpendsOften(protocol.StretchEntries)
	whole := w.do("pay --device phone %s 20.00", shop).Receipt
	w.do("receive --device till %s", device.WithoutStretches(whole))
	w.says(w.refused("receipts_waiting", "device retire --device till").Message, "--anyway")
	w.says(w.text("device retire --device till --anyway"), "Retired", "keep its folder")
	w.refused("already_received", "receive --device till %s", whole)
	w.eventually("the sale is paid", func() bool {
		w.try("sync --device till --hand-in")
		return w.balance("shop").Balance == 20_00
	})
}

func TestLong_AReceiptThatOutgrowsQRCodesSettlesAsText(t *testing.T) {
	w := sharedWorld(t)
	farm := w.member("farm", "1000.00", "phone")
	shop := w.member("shop", "0", "till")
	w.phoneSpendsOften(22_000)

	paid := w.do("pay --device phone %s 20.00 --qr-file receipt.png", shop)
	printed := w.text("receipt --device phone %d --qr-file again.png", paid.Seq)
	w.equal("the text is over a mebibyte", len(paid.Receipt) > 1<<20, true)
	w.says(printed[:strings.Index(printed, device.ReceiptPrefix)], "too long for QR codes", "Pass on this text")
	w.check(os.RemoveAll(w.path("phone")))

	w.says(w.text("receive --device till %s", strings.Join(paid.QRFiles, " ")), "Pending", farm, "passes you the whole receipt as text")
	w.eventually("the till says why it waits", func() bool {
		w.try("sync --device till --hand-in")
		return strings.Contains(w.text("payments --device till"), "lacks earlier payments")
	})
	w.write("receipt.txt", printed)
	w.refused("already_received", "receive --device till receipt.txt")
	w.eventually("the sale is paid", func() bool {
		w.try("sync --device till --hand-in")
		return w.balance("shop").Balance == 20_00
	})
}

func TestSavedPaymentIsNeverReportedAsFailed(t *testing.T) {
	w := sharedWorld(t)
	farm := w.member("farm", "100.00", "phone")
	w.equal("the payment's number", w.do("pay --device phone %s 1.00 --qr-file no/such/folder.png", farm).Seq, 1)
}

func TestRefundNamesTheOriginalAndStopsAtItsAmount(t *testing.T) {
	w := sharedWorld(t)
	shop := w.member("shop", "50.00", "till")
	w.member("farm", "100.00", "phone")
	original := w.do("receive --device till %s", w.do("pay --device phone %s 10.00", shop).Receipt)

	w.do("refund --device till %d:%d 4.00", original.Device, original.Seq)
	w.refused("over_refund", "refund --device till %d:%d 6.01", original.Device, original.Seq)
	w.equal("the rest", w.do("refund --device till %d:%d", original.Device, original.Seq).Amount, 6_00)
	w.do("sync --device phone")
	w.do("sync --device till")

	w.equal("the payer's balance", w.balance("farm").Balance, 0)
	w.equal("what the refund names", w.do("statement --device phone").Entries[1].Refund, struct{ Device, Seq int }{original.Device, original.Seq})
}

func TestOnlyAPaymentsOwnDeviceRefundsIt(t *testing.T) {
	w := sharedWorld(t)
	shop := w.member("shop", "50.00", "till", "office")
	w.member("farm", "100.00", "phone")
	original := w.do("receive --device till %s", w.do("pay --device phone %s 10.00", shop).Receipt)
	w.do("sync --device phone")
	w.do("sync --device office")
	w.refused("not_its_refund", "refund --device office %d:%d 3.00", original.Device, original.Seq)
	w.do("refund --device till %d:%d 2.00", original.Device, original.Seq)
	w.do("sync --device office")
	w.do("sync --device till")
	w.equal("the rest", w.do("refund --device till %d:%d", original.Device, original.Seq).Amount, 8_00)
}

func TestAReceiptThatNamesNoDeviceIsGoodAtOneWhetherOrNotTheyHaveSynced(t *testing.T) {
	w := ownWorld(t, local.Spec{Nodes: 4})
	shop := w.member("shop", "0")
	for _, till := range []string{"office", "gate", "fresh"} {
		w.do("device add CHARTER --recovery shop.key --device %s", till)
	}
	w.do("sync --device gate")
	w.check(os.RemoveAll(w.path("gate/sales.db")))
	w.check(os.RemoveAll(w.path("gate/sales.twin")))
	w.member("ada", "100", "phone")
	receipt := w.do("pay --device phone %s 5", shop).Receipt
	w.equal("at the main device", w.do("receive --device office %s", receipt).Progress, "saved")
	w.equal("at a device that has not synced", w.do("receive --device fresh %s", receipt).Progress, "pending")
	w.says(w.refused("restored_copy", "receive --device gate %s", receipt).Message, "is kept as pending") // its table was deleted
}
