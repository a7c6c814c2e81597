package e2e

import (
	"os"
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

func TestDeletingTheHistoryDoesNotMakeACountedPartNew(t *testing.T) {
	w := sharedWorld(t)
	w.member("shop", "50.00", "till")
	w.member("farm", "1000.00", "phone")
	w.do("sync --device phone --want 100.00")
	request := w.do("request --device till 50.00").Request
	large, small := w.do("pay --device phone %s 49.99 --part", request), w.do("pay --device phone %s 0.01 --part", request)
	w.do("sync --device phone")
	w.do("sync --device till")
	w.says(w.text("receive --device till %s", small.Receipt), "Paid so far: 50.00 of 50.00")
	w.check(os.RemoveAll(w.path("till/history")))
	w.do("sync --device till")
	w.refused("wrong_till", "receive --device till %s", large.Receipt)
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
