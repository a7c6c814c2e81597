package e2e

import (
	"fmt"
	"strings"
	"testing"
)

func TestATillForStaffSeesSalesAndRefundsButNoWages(t *testing.T) {
	w := sharedWorld(t)
	shop, ada := w.member("shop", "900.00", "office"), w.member("ada", "100.00", "phone")
	w.do("device add CHARTER --recovery shop.key --device till --receive-only")
	sale := w.do("receive --device office %s", w.do("pay --device phone %s", w.do("request --device office 12.00").Request).Receipt)
	earned := w.do("receive --device office %s", w.do("pay --device phone %s 23.45 --ref wages --fetch", shop).Receipt)
	w.do("sync --device office --hand-in")
	w.do("pay --device office %s 345.67 --ref wages", ada)
	w.do("refund --device office %d:%d 2.00", sale.Device, sale.Seq)
	w.do("refund --device office %d:%d 7.89", earned.Device, earned.Seq)
	w.do("sync --device office")

	for _, line := range []string{"sync --device till", "status --device till", "statement --device till", "payments --device till"} {
		for _, format := range []string{"", " --json"} {
			text := w.text("%s", line+format)
			for _, secret := range []string{"wages", "345.67", `"amount":34567`, "320.11", "balance", "23.45", `"amount":2345`, "7.89", `"amount":789`} {
				w.equal(fmt.Sprintf("%q shows %s", line+format, secret), strings.Contains(text, secret), false)
			}
		}
	}
	w.says(w.text("statement --device till"), "12.00", "-2.00")
	w.says(w.text("statement --device till --newest --limit 2"), "12.00", "-2.00")
	w.refused("not_allowed", "balance --device till")
	w.says(w.text("statement --device office"), "wages")
}

func TestLong_AReleasedTillForStaffDoubtsATypedReceiptThatWasRefunded(t *testing.T) {
	for _, release := range []string{firstRelease, secondRelease} {
		t.Run(release[:8], func(t *testing.T) {
			w := sharedWorld(t)
			old := w.withRelease(release)
			shop := w.member("shop", "100.00")
			old.do("device add CHARTER --recovery shop.key --device till --receive-only")
			w.do("device add CHARTER --recovery shop.key --device office")
			w.member("ada", "100.00", "phone")
			typed := w.do("pay --device phone %s 5.00", shop)
			w.do("sync --device phone")
			w.do("sync --device office --want 20.00")
			w.do("refund --device office %d:%d", w.do("status --device phone").Device, typed.Seq)
			w.do("sync --device office")
			old.do("sync --device till")

			w.says(old.text("receive --device till %s", typed.Receipt), "Pending", "has been refunded")
			sale := w.do("pay --device phone %s", old.do("request --device till 3.00").Request)
			w.says(old.text("receive --device till %s", sale.Receipt), "Good receipt")
		})
	}
}
