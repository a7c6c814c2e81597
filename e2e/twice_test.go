package e2e

import (
	"sync"
	"testing"
)

func TestRefundsThatRunAtOnceOnOneFolderPayBackOnce(t *testing.T) {
	w := sharedWorld(t)
	shop := w.member("shop", "1000.00", "till")
	w.member("farm", "100.00", "phone")
	for range 60 {
		sale := w.do("receive --device till %s", w.do("pay --device phone %s 1.00", shop).Receipt)
		var refunds [4]reply
		var commands sync.WaitGroup
		for i := range refunds {
			commands.Go(func() { refunds[i] = w.try("refund --device till %d:%d", sale.Device, sale.Seq) })
		}
		commands.Wait()
		paidBack := 0
		for _, r := range refunds {
			paidBack += r.Amount
		}
		if paidBack != sale.Amount {
			t.Fatalf("sale %d was for %d, and %d was paid back", sale.Seq, sale.Amount, paidBack)
		}
	}
}

func TestADeviceThatPaysWithFetchDoesNotRefundTwice(t *testing.T) {
	w := sharedWorld(t)
	shop := w.member("shop", "1000.00", "till")
	farm := w.member("farm", "100.00", "phone")
	w.do("sync --device till --want 50.00")
	sale := w.do("receive --device till %s", w.do("pay --device phone %s 40.00", shop).Receipt)
	w.do("refund --device till %d:%d", sale.Device, sale.Seq)
	for range 100 {
		w.do("pay --device till %s 0.01", farm)
	}
	w.do("pay --device till %s 60.00 --fetch", farm)
	if again := w.try("refund --device till %d:%d", sale.Device, sale.Seq); again.status == 0 {
		t.Errorf("it refunded %d a second time", again.Amount)
	}
}

func TestTwoDevicesWithNoSignalDoNotBothRefundOnePayment(t *testing.T) {
	w := sharedWorld(t)
	shop := w.member("shop", "1000.00", "till", "office")
	w.member("farm", "100.00", "phone")
	sale := w.do("receive --device till %s", w.do("pay --device phone %s 10.00", shop).Receipt)
	for _, dir := range []string{"phone", "till", "office"} {
		w.do("sync --device %s", dir)
	}
	paidBack := 0
	for _, dir := range []string{"till", "office"} {
		paidBack += w.try("refund --device %s %d:%d", dir, sale.Device, sale.Seq).Amount
	}
	w.equal("what was paid back of 10.00", paidBack, 10_00)
}
