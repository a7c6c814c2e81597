package e2e

import (
	"fmt"
	"os"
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
			amount := []string{"", " 1.00"}[i%2] // equal commands take turns, and so would not race
			commands.Go(func() { refunds[i] = w.try("refund --device till %d:%d%s", sale.Device, sale.Seq, amount) })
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

func TestAPaymentWhoseReceiptWasNeverPrintedIsNotMadeAgain(t *testing.T) {
	w := sharedWorld(t)
	outputs := map[string]func(w *world) *os.File{
		"it is killed as it prints": func(w *world) *os.File { // by SIGPIPE
			reader, writer, err := os.Pipe()
			w.check(err)
			w.check(reader.Close())
			return writer
		},
		"its output is on a full disk": func(w *world) *os.File {
			full, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
			w.check(err)
			return full
		},
	}
	for name, output := range outputs {
		w.sub(name, func(w *world) {
			pay := "pay --device phone " + w.member("shop", "0") + " 10.00"
			w.member("farm", "100.00", "phone")
			first, out := w.command(pay+" --json"), output(w)
			defer out.Close()
			if first.Stdout = out; first.Run() == nil {
				return // it has said that it paid
			}
			w.try("%s", pay)
			w.do("sync --device phone")
			w.equal("the payee's balance, after a `pay` that did not succeed and one more", w.balance("shop").Balance, 10_00)
		})
	}
}

func TestAReceiptWhoseVerdictWasNeverPrintedIsNotCalledAReplay(t *testing.T) {
	w := sharedWorld(t)
	shop := w.member("shop", "0", "till")
	w.member("farm", "100.00", "phone")
	receive := "receive --device till " + w.do("pay --device phone %s 10.00", shop).Receipt
	reader, writer, err := os.Pipe()
	w.check(err)
	defer writer.Close()
	w.check(reader.Close())
	first := w.command(receive + " --json")
	if first.Stdout = writer; first.Run() != nil {
		w.equal("the error at the second try", w.try("%s", receive).Error, "")
	}
}

// unprinted runs a command whose output is on a full disk.
func (w *world) unprinted(line string) {
	full, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	w.check(err)
	defer full.Close()
	cmd := w.command(line)
	cmd.Stdout = full
	w.equal("whether it failed", cmd.Run() != nil, true)
}

func TestAnAnswerThatWasNeverPrintedIsGivenOnceWhateverHappensMeanwhile(t *testing.T) {
	w := sharedWorld(t)
	shop := w.member("shop", "50.00", "till")
	w.member("farm", "100.00", "phone")
	request := w.do("request --device till 10.00").Request
	w.unprinted("pay --device phone " + request)
	w.do("pay --device phone %s 1.00", shop)
	w.do("sync --device phone")
	paid := w.do("pay --device phone %s", request)
	w.equal("the entry", paid.Seq, 1)
	w.refused("already_paid", "pay --device phone %s"+noSignal, request)

	w.unprinted("receive --device till " + paid.Receipt)
	w.do("sync --device till")
	sale := w.do("receive --device till %s", paid.Receipt)
	w.refused("already_received", "receive --device till %s", paid.Receipt)

	refund := fmt.Sprintf("refund --device till %d:%d", sale.Device, sale.Seq)
	w.unprinted(refund)
	w.says(w.text("%s", refund), "Paid 10.00", "Nothing more was paid")
	w.refused("over_refund", "%s", refund)
	w.do("sync --device till")
	w.equal("the shop's balance", w.balance("shop").Balance, 1_00)
}

func TestEqualPaymentsThatRunAtOnceAreEachMade(t *testing.T) {
	w := sharedWorld(t)
	shop := w.member("shop", "0")
	w.member("farm", "100.00", "phone")
	var commands sync.WaitGroup
	for range 12 {
		commands.Go(func() { w.try("pay --device phone %s 1.00", shop) })
	}
	commands.Wait()
	w.equal("the last entry", w.do("sync --device phone").Confirmed, 12)
}
