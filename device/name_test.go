package device

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/internal/testkit/knownbug"
	"ferrowmere.coop/tallyline/protocol"
)

func TestAReceiptNamesItsPayerOnlyAsTheCommitteeDid(t *testing.T) {
	_, payer, shop := newPair(t)
	renamed := func(epoch uint32) string {
		receipt := fixture.Must(ParseReceipt(payer.pay(shop, 10).Receipt))
		receipt.Grant.Result.Standing.Name, receipt.Grant.Outcome.Epoch = "The Bakery", epoch
		receipt.Grant.Outcome.Results = receipt.Grant.Path.Root(receipt.Grant.Result.Leaf())
		receipt.Payment.Epoch = epoch
		receipt.Payment.Sign(payer.Ledger, payer.Key[:])
		return FormatReceipt(receipt)
	}
	require.Equal(t, "Member", fixture.Must(shop.Receive(payer.pay(shop, 10).Receipt)).Name)
	shop.expectReceive(renamed(0), protocol.BadSignature)
	require.Empty(t, fixture.Must(shop.Receive(renamed(1))).Name, "a committee that the shop does not know proves nothing")
}

func TestANameThatVersionTwoStoredPaysOnceInAnyCase(t *testing.T) {
	if knownbug.Shown(t, 2226, "it paid again") {
		return
	}
	_, payer, shop := newPair(t)
	bill := Bill{To: shop.Account, Amount: 1, Name: Name{Text: "Wages"}}
	fixture.Must(payer.Pay(bill))
	payer.usedNames = []int64{bill.Name.fingerprint()} // as version 2 kept it
	bill.Name.Text = "wages"
	if _, err := payer.Pay(bill); err == nil {
		t.Error("it paid again")
	}
}
