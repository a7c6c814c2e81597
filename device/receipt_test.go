package device

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func TestAReceiptSettlesWithNoGapThoughThePayerIsNeverSeenAgain(t *testing.T) {
	c, payer, shop := newPair(t)
	other := newAccount(t, c, 0, 1)[0]
	payer.pay(other, 7)
	r := fixture.Must(shop.Receive(payer.pay(shop, 30).Receipt))
	if r.From != payer.Account || r.Amount != 30 {
		t.Fatalf("received %+v", r)
	}
	shop.restart()
	c.Confirm(fixture.Must(shop.HandIn(fixture.Must(shop.Unsettled())[0])))
	shop.expectBalance(30)
	other.expectBalance(7)

	if s := payer.sync(); s.Remaining != 963 {
		t.Fatalf("the payer came back to %+v", s)
	}
	shop.expectBalance(30)
}

func TestAPayeeIsWarnedOfAReceiptThatCannotSettleByItself(t *testing.T) {
	_, payer, shop := newPair(t)
	for range protocol.MaxTailEntries {
		fixture.Must(payer.Spend(Bill{To: payer.Account, Amount: 1}))
	}
	for _, want := range []bool{false, true} {
		if r := fixture.Must(shop.Receive(WithoutStretches(payer.pay(shop, 1).Receipt))); r.NeedsPayer != want {
			t.Errorf("entry %d: warned %t", r.Seq, r.NeedsPayer)
		}
	}
}

func TestAReceiptWithTenEarlierEntriesFitsIn1200Bytes(t *testing.T) {
	_, payer, shop := newPair(t)
	for range 10 {
		payer.pay(shop, 50)
	}
	text := fixture.Must(payer.Pay(fixture.Must(ParseInvoice(payer.Ledger, fixture.Must(shop.Invoice(250)))))).Receipt
	// The test's blocks hold one command. The fullest block has a longer path.
	longestPath := 12 * len(protocol.Hash{})
	if size := len(fixture.Must(ParseReceipt(text)).Encode()); size+longestPath > 1200 || len(text) > 1004 {
		t.Fatalf("%d bytes, and %d as text", size, len(text))
	}
}

func TestAReceiptIsAcceptedOnceAndOnlyByItsPayee(t *testing.T) {
	c, payer, shop := newPair(t)
	paid := payer.pay(shop, 30)
	newAccount(t, c, 0, 1)[0].expectReceive(paid.Receipt, WrongPayee)
	shop.expectReceive(" "+paid.Receipt[:80]+"\r\n"+paid.Receipt[80:]+"\n", protocol.OK)
	shop.restart()
	shop.expectReceive(paid.Receipt, AlreadyReceived)
	shop.expectReceive(fixture.Must(payer.Receipt(paid.Seq)), AlreadyReceived)
}

func TestASettledReceiptIsNeverANewPaymentThoughItIsForgotten(t *testing.T) {
	c, payer, shop := newPair(t)
	receipt := payer.pay(shop, 30).Receipt
	r := fixture.Must(shop.Receive(receipt))
	r.Progress = Confirmed
	shop.settle(r.Progress, r)
	c.Pass(lifetime - time.Minute)
	shop.sync()
	shop.expectReceive(receipt, AlreadyReceived)
	c.Pass(time.Minute)
	shop.sync()
	fixture.WantCode(t, shop.compact(), protocol.OK)
	shop.restart()
	shop.expectReceive(receipt, AlreadyReceived)
	if list := fixture.Must(shop.Receipts()); len(list) != 0 {
		t.Fatalf("still keeps %+v", list)
	}
}

func TestNoAlteredReceiptIsAccepted(t *testing.T) {
	_, payer, shop := newPair(t)
	raw := fixture.Must(ParseReceipt(payer.pay(shop, 30).Receipt)).Encode()
	for i := range raw {
		raw[i] ^= 1
		for _, altered := range [][]byte{raw, raw[:i]} {
			if r, err := shop.Receive(ReceiptPrefix + receiptEncoding.EncodeToString(altered)); protocol.CodeOf(err) == "failed" || err == nil && !r.Unproven() {
				t.Fatalf("altered at byte %d: received %+v, %v", i, r, err)
			}
		}
		raw[i] ^= 1
	}
}

func TestAPayeeSeesAForkThatItIsShownBothSidesOf(t *testing.T) {
	_, payer, shop := newPair(t)
	twin := payer.backup()
	shop.expectReceive(payer.pay(shop, 30).Receipt, protocol.OK)
	shop.expectReceive(twin.pay(shop, 31).Receipt, protocol.Forked)
}

func TestAPayeeJudgesExpiryByTheLedgersTimeAndNotByItsDate(t *testing.T) {
	for _, offset := range []time.Duration{3000 * day, -3000 * day} {
		c, payer, shop := newPair(t)
		shop.offset = offset
		shop.sync()
		first, second := payer.pay(shop, 1).Receipt, payer.pay(shop, 2).Receipt
		c.Pass(lifetime - time.Second)
		shop.expectReceive(first, protocol.OK)
		c.Pass(time.Second)
		shop.expectPending(second, ReceiptExpired)
	}
}

func TestAnInvoicesReceiptIsGoodAtOneTillOnly(t *testing.T) {
	c, payer, _ := newPair(t)
	tills := newAccount(t, c, 0, 2)
	bill := fixture.Must(ParseInvoice(payer.Ledger, fixture.Must(tills[0].Invoice(125))))
	receipt := fixture.Must(payer.Pay(bill)).Receipt
	tills[1].expectPending(receipt, WrongTill)
	if r := fixture.Must(tills[0].Receive(receipt)); r.Amount != 125 || r.Ref != bill.Ref || r.Progress != Saved {
		t.Fatalf("received %+v", r)
	}
}

func TestABadInvoiceGetsANamedError(t *testing.T) {
	_, _, shop := newPair(t)
	good := fixture.Must(shop.Invoice(125))
	for uri, code := range map[string]protocol.Code{
		"%": BadInvoice, good + "&%": BadInvoice,
		strings.Replace(good, "payto", "https", 1):         BadInvoice,
		"payto://iban/DE75512108001245126199":              BadInvoice,
		InvoicePrefix + "10000191":                         protocol.BadAccountNumber,
		strings.Replace(good, "1.25", "1.250", 1):          protocol.BadAmount,
		strings.Replace(good, "TALLY", "EUR", 1):           protocol.BadAmount,
		strings.Replace(good, "ledger=", "ledger=0", 1):    protocol.WrongLedger,
		strings.Replace(good, "till-", "till%1b%5b2J-", 1): protocol.Malformed,
	} {
		_, err := ParseInvoice(shop.Ledger, uri)
		fixture.WantCode(t, err, code)
	}
}

func TestARefundNamesTheOriginal(t *testing.T) {
	_, payer, shop := newPair(t)
	original := fixture.Must(shop.Receive(payer.pay(shop, 30).Receipt))
	payer.sync()
	shop.sync()
	if r := fixture.Must(payer.Receive(fixture.Must(shop.Pay(Refunding(original))).Receipt)); r.Refund != original.SpendID || r.Amount != 30 {
		t.Fatalf("received %+v", r)
	}
}

func TestAReceiptCarriesTheHandoversThatItsPayeeLacks(t *testing.T) {
	c, payer, shop := newPair(t)
	c.HandOver()
	fixture.WantCode(t, payer.Learn(c.Roster()), protocol.OK)
	payer.sync()
	payer.restart()
	shop.backup().expectReceive(payer.pay(shop, 1).Receipt, protocol.OK)

	c.Pass(2 * lifetime)
	payer.sync()
	shop.expectPending(payer.pay(shop, 1).Receipt, protocol.UnknownCommittee)
	for _, want := range []int{1, 0} {
		receipt := fixture.Must(payer.Pay(fixture.Must(ParseInvoice(payer.Ledger, fixture.Must(shop.Invoice(1)))))).Receipt
		if got := len(fixture.Must(ParseReceipt(receipt)).Handovers); got != want {
			t.Fatalf("%d handovers; want %d", got, want)
		}
		shop.expectReceive(receipt, protocol.OK)
		shop.restart()
	}
}

func FuzzReceive(f *testing.F) {
	_, payer, shop := newPair(f)
	f.Add(payer.pay(shop, 30).Receipt)
	f.Fuzz(func(t *testing.T, text string) {
		if r, err := shop.backup().Receive(text); err == nil && r.Amount != 30 && !r.Unproven() || protocol.CodeOf(err) == "failed" {
			t.Fatalf("received %+v, %v", r, err)
		}
	})
}

func FuzzParseInvoice(f *testing.F) {
	_, _, shop := newPair(f)
	f.Add(fixture.Must(shop.Invoice(125)))
	f.Fuzz(func(t *testing.T, uri string) {
		if bill, err := ParseInvoice(shop.Ledger, uri); bill.Amount < 0 || protocol.CodeOf(err) == "failed" {
			t.Fatalf("read %+v, %v", bill, err)
		}
	})
}

func TestAReceiptWithNoRoomForItsStretchesIsPendingUntilItIsShownWhole(t *testing.T) {
	c := ledgertest.New(t)
	shop, payer := newAccount(t, c, 0, 1)[0], newAccount(t, c, 10_000, 1)[0]
	shop.sync()
	payer.sync()
	for range 3000 {
		fixture.Must(payer.Spend(Bill{To: shop.Account, Amount: 1, Ref: strings.Repeat("x", protocol.MaxRefBytes)}))
	}
	bill := Bill{To: shop.Account, Amount: 7, Room: 1000, Name: Name{Text: "hay"}}
	paid := fixture.Must(payer.Pay(bill))
	whole := fixture.Must(payer.Receipt(paid.Seq))
	require.True(t, paid.Short)
	require.Equal(t, len(WithoutStretches(whole)), len(paid.Receipt)) // each is sealed afresh
	require.Equal(t, len(whole), len(fixture.Must(payer.Pay(bill)).Receipt))

	shop.expectPending(paid.Receipt, NeedsPayer)
	shop.expectReceive(whole, AlreadyReceived)
	require.Equal(t, Saved, fixture.Must(shop.Receipts())[0].Progress)
}
