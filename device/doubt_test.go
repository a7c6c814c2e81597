package device

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func TestNoClockAndNoMissedHandoverMakesAPayeeRefuseAnHonestPayer(t *testing.T) {
	t.Parallel()
	spans := []time.Duration{time.Second, 20 * time.Second, 3 * day, lifetime - time.Second, lifetime, 40 * day, 7000 * day}
	doubts := map[protocol.Code]int{}
	for seed := range uint64(20) {
		dice := rand.New(rand.NewPCG(seed, 0))
		c, payer, shop := newPair(t)
		for range 40 {
			who, span := []*phone{payer, shop}[dice.IntN(2)], spans[dice.IntN(len(spans))]
			switch dice.IntN(7) {
			case 0:
				who.offset = span * time.Duration(dice.IntN(3)-1)
			case 1:
				c.Pass(min(span, 40*day))
			case 2: // the payer's clock stands still, as it seems to when a block's time is stale
				c.Pass(min(span, 40*day))
				payer.offset -= min(span, 40*day)
			case 3:
				for range 1 + dice.IntN(2)*protocol.MaxReceiptHandovers {
					c.HandOver()
				}
			default:
				fixture.WantCode(t, who.Learn(c.Roster()), protocol.OK)
				who.sync()
			}
			bill := Bill{To: shop.Account, Amount: 1}
			if dice.IntN(2) == 0 {
				bill = fixture.Must(ParseInvoice(payer.Ledger, fixture.Must(shop.Invoice(1))))
			}
			if paid, err := payer.Pay(bill); err == nil {
				r, err := shop.Receive(paid.Receipt)
				if doubts[r.Why]++; err != nil {
					t.Fatalf("seed %d: the payer is charged, and the payee hears: %v", seed, err)
				}
			}
		}
	}
	if doubts[protocol.OK] == 0 || doubts[ReceiptExpired] == 0 || doubts[protocol.UnknownCommittee] == 0 {
		t.Fatalf("some case never came up: %v", doubts)
	}
}

func TestAPendingReceiptShownAgainStaysPendingAndIsNoNewPayment(t *testing.T) {
	c, payer, shop := newPair(t)
	receipt := payer.pay(shop, 30).Receipt
	c.Pass(lifetime)
	shop.expectPending(receipt, ReceiptExpired)
	shop.restart()
	_, err := shop.Receive(receipt)
	if fixture.WantCode(t, err, AlreadyReceived); !strings.Contains(err.Error(), "pending") || !strings.Contains(err.Error(), "not pay again") {
		t.Fatalf("it says %v", err)
	}
	if claims := fixture.Must(shop.Unsettled()); len(claims) != 1 || fixture.Must(shop.Status()).Waiting != 1 {
		t.Fatalf("it claims %+v", claims)
	}
}

func TestAForgedPendingReceiptDoesNotKeepOutTheRealOne(t *testing.T) {
	_, payer, shop := newPair(t)
	real := payer.pay(shop, 30).Receipt
	forged, key := fixture.Must(ParseReceipt(real)), ledgertest.NewKey()
	forged.Grant.Outcome.Epoch, forged.Grant.Result.Standing.Key = 9, protocol.PublicKeyOf(key)
	forged.Payment.Epoch, forged.Payment.Entry.Amount = 9, 29
	forged.Grant.Outcome.Results = forged.Grant.Path.Root(forged.Grant.Result.Leaf())
	forged.Payment.Sign(payer.Ledger, key)
	shop.expectPending(FormatReceipt(forged), protocol.UnknownCommittee)
	shop.restart()
	shop.expectReceive(real, protocol.OK)
}

func TestAReceiptThatMayBeOlderThanItsPayeesAccountIsNotCalledGood(t *testing.T) {
	c, payer, last := newPair(t)
	guess := Bill{To: last.Account + 1, Amount: 1, Ref: "till-3-AAAAAA111"}
	early := fixture.Must(payer.Pay(guess)).Receipt
	shop := newAccount(t, c, 0, 1)[0]
	shop.expectPending(early, NewAccount)
	shop.expectPending(payer.pay(shop, 1).Receipt, NewAccount)

	asked := fixture.Must(ParseInvoice(payer.Ledger, fixture.Must(shop.Invoice(1))))
	shop.expectReceive(fixture.Must(payer.Pay(asked)).Receipt, protocol.OK)
	payer.sync()
	shop.expectReceive(payer.pay(shop, 1).Receipt, protocol.OK)
}

func TestAReceiptsTotalCountsEverySpendSinceItsGrant(t *testing.T) {
	_, payer, shop := newPair(t)
	payer.pay(shop, 100)
	payer.sync()
	payer.pay(shop, 20)
	paid := payer.pay(shop, 3)
	payer.pay(shop, 400)
	for _, text := range []string{paid.Receipt, fixture.Must(payer.Receipt(paid.Seq))} {
		if total := fixture.Must(ParseReceipt(text)).Payment.Total; total != 23 {
			t.Fatalf("the total is %d", total)
		}
	}
}

func TestARefusedReceiptIsKeptForGoodWithItsEvidence(t *testing.T) {
	c, payer, shop := newPair(t)
	receipt := payer.pay(shop, 30).Receipt
	r := fixture.Must(shop.Receive(receipt))
	question := fixture.Must(shop.Unsettled())[0]
	r.Progress, r.Why = Refused, protocol.Forked
	shop.settle(r.Progress, r)
	c.Pass(10 * lifetime)
	shop.sync()
	fixture.WantCode(t, shop.compact(), protocol.OK)
	shop.restart()
	list := fixture.Must(shop.Receipts())
	require.EqualExportedValues(t, []Received{r}, list)
	require.Regexp(t, "^"+r.Claim()+".{200}", list[0].Claim(), "with the payer's signature")
	require.NotEmpty(t, fixture.Must(shop.HandIn(question)))
	shop.expectReceive(receipt, protocol.Forked)
}

func TestASingleRequestIsPaidOnceAndAStandingOneAgainAndAgain(t *testing.T) {
	_, payer, shop := newPair(t)
	payer.recent = 10
	payer.restart()
	single := fixture.Must(ParseInvoice(payer.Ledger, fixture.Must(shop.Invoice(100))))
	standing := fixture.Must(ParseInvoice(payer.Ledger, fixture.Must(shop.StandingInvoice(1))))
	fixture.Must(payer.Pay(single))
	for range 2 {
		_, err := payer.Pay(single)
		fixture.WantCode(t, err, AlreadyPaid)
		shop.expectReceive(fixture.Must(payer.Pay(standing)).Receipt, protocol.OK)
		payer.sync()
	}
	shop.expectBalance(102)
}

func TestALineIsAReceiptsOwnSpendOnlyIfEveryFieldAgrees(t *testing.T) {
	refund := protocol.SpendID{Device: 7, Seq: 8}
	r := Received{SpendID: protocol.SpendID{Device: 1, Seq: 2}, Entry: protocol.Entry{To: 3, Amount: 4, Time: 5, Ref: "six", Refund: refund}}
	for name, alter := range map[string]func(*protocol.Line){
		"nothing":   func(*protocol.Line) {},
		"kind":      func(l *protocol.Line) { l.Kind = "advance" },
		"device":    func(l *protocol.Line) { l.Device++ },
		"number":    func(l *protocol.Line) { l.Seq++ },
		"payee":     func(l *protocol.Line) { l.To++ },
		"amount":    func(l *protocol.Line) { l.Amount++ },
		"time":      func(l *protocol.Line) { l.Time++ },
		"reference": func(l *protocol.Line) { l.Ref = "" },
		"refund":    func(l *protocol.Line) { l.Refund.Seq++ },
	} {
		line := protocol.Line{Kind: protocol.MovedBySpend, Device: 1, Seq: 2, To: 3, Amount: 4, Time: 5, Ref: "six", Refund: refund}
		if alter(&line); r.Is(&line) != (name == "nothing") {
			t.Errorf("with its %s altered, Is says %t", name, r.Is(&line))
		}
	}
}
