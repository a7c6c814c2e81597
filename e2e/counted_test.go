package e2e

import (
	"os"
	"strings"
	"testing"
)

func TestAPartIsDoubtedOnlyIfTheTillHasShownASumWithIt(t *testing.T) {
	w := sharedWorld(t)
	w.member("shop", "50.00", "till")
	w.member("pat", "100.00", "first")
	w.member("tom", "100.00", "second")
	for _, shown := range []bool{false, true} {
		request := w.do("request --device till").Request
		pat, tom := w.do("pay --device first %s 5.00", request), w.do("pay --device second %s 3.00", request)
		for _, dir := range []string{"first", "second", "till"} {
			w.do("sync --device %s", dir)
		}
		if shown {
			w.says(w.text("receive --device till --request %s %s", request, pat.Receipt), "Paid so far: 8.00")
			w.refused("wrong_till", "receive --device till %s", tom.Receipt)
		} else {
			w.says(w.text("receive --device till %s", pat.Receipt), "Good receipt: 5.00")
			w.says(w.text("receive --device till %s", tom.Receipt), "Good receipt: 3.00")
		}
	}
}

func TestDeletingTheTableDoesNotMakeACountedPartNew(t *testing.T) {
	w := sharedWorld(t)
	w.member("shop", "50.00", "till")
	w.member("farm", "1000.00", "phone")
	w.do("sync --device phone --want 100.00")
	request := w.do("request --device till 50.00").Request
	large, small := w.do("pay --device phone %s 49.99 --part", request), w.do("pay --device phone %s 0.01 --part", request)
	w.do("sync --device phone")
	w.do("sync --device till")
	w.says(w.text("receive --device till %s", small.Receipt), "Paid so far: 50.00 of 50.00")
	w.check(os.Remove(w.path("till/sales.db")))
	w.check(os.Remove(w.path("till/sales.twin")))
	w.do("sync --device till")
	w.refused("restored_copy", "receive --device till %s", large.Receipt)
}

func TestReceiveCallsNeitherARefundNorAnotherRequestsReceiptASale(t *testing.T) {
	w := sharedWorld(t)
	w.member("shop", "50.00", "till")
	w.member("farm", "100.00", "phone")
	bought := w.do("receive --device phone %s", w.do("pay --device till %s", w.do("request --device phone 4.00").Request).Receipt)
	refund := func() string { return w.do("refund --device phone %d:%d 1.00", bought.Device, bought.Seq).Receipt }
	ask := func() string { return w.do("request --device till 1.00").Request }
	another := func() string { return w.do("pay --device phone %s", ask()).Receipt }
	w.says(w.text("receive --device till %s", refund()), "A refund, not a sale: 1.00", "Warning:")
	w.says(w.text("receive --device till --request %s %s", ask(), refund()), "A refund, not a sale: 1.00", "Still to pay: 1.00")
	w.says(w.text("receive --device till --request %s %s", ask(), another()), "Not what you asked for: 1.00", "Warning:")
	w.says(w.text("receive --device till --json --request %s %s", ask(), another()), `"unasked"`)
}

func TestARequestThatIsPaidFromAfarShowsAsPaid(t *testing.T) {
	w := sharedWorld(t)
	w.member("shop", "0", "till")
	w.member("farm", "100.00", "phone")
	w.do("pay --device phone %s", w.do("request --device till 9.00").Request)
	w.do("sync --device phone")
	for _, command := range []string{"sync", "payments"} {
		w.says(strings.Join(strings.Fields(w.text("%s --device till --json", command)), ""), `"bills_paid":[{"ref":"till-`, `"asked":900,"paid":900`)
	}
	w.says(w.text("payments --device till"), "is paid: 9.00")
}

func TestTooLittleOnAPrintedCodeIsShownWithItsPrice(t *testing.T) {
	w := sharedWorld(t)
	w.member("shop", "0", "till")
	w.member("farm", "100.00", "phone")
	paid := w.do("pay --device phone %s 6.00 --part", w.do("request --device till 60.00 --standing").Request)
	w.says(w.text("receive --device till %s", paid.Receipt), "Not what you asked for", "6.00 of the 60.00")
}

func TestANamedPaymentOrRefundIsMadeOnce(t *testing.T) {
	w := sharedWorld(t)
	shop := w.member("shop", "50.00", "till")
	w.member("farm", "100.00", "phone")
	first := w.do("pay --device phone %s 5.00 --id rent", shop)
	w.equal("its receipt", w.do("pay --device phone %s 5.00 --id rent", shop).Receipt, first.Receipt)
	w.refused("name_used", "pay --device phone %s 6.00 --id rent", shop)
	for n := range 12 {
		w.do("pay --device phone %s 0.01 --id wage%d", shop, n)
	}
	sale := w.do("receive --device till %s", first.Receipt)
	for range 2 {
		w.do("sync --device phone")
		w.says(w.text("pay --device phone %s 5.00 --id rent", shop), "Nothing more was paid")
		w.equal("the refund's entry", w.do("refund --device till %d:1 --id back", sale.Device).Seq, 1)
	}
	w.do("sync --device till")
	w.equal("the shop's balance", w.balance("shop").Balance, 12)
}
