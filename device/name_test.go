package device

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device/sales"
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

// payAsVersion2 keeps a payment's name as it is written.
func (p *phone) payAsVersion2(bill Bill) {
	fixture.Must(p.Pay(bill))
	p.usedNames, p.oldNames = nil, append(p.oldNames, bill.Name.fingerprint())
	fixture.Must(0, p.memory.Replace(p.whole()))
	p.restart()
}

func TestANameThatVersionTwoStoredPaysOnceInAnyCase(t *testing.T) {
	_, payer, shop := newPair(t)
	names := []string{
		"Wages", "WAGES-JAN", "Año-ÚNICO", "sIxTEeN-lETTeRS-Ab", "Rent of the Big Barn, JANUARY 2027", "rentOfBarnForJanuary",
		"Wages-Of-All-The-Pickers-In-The-North-Field-For-Week-Three", "ABCDEFAB-CDEF-4BCD-AFAB-CDEFABCDEFAB", "x1", "X2", "Y3",
	}
	bill := func(name string) Bill { return Bill{To: shop.Account, Amount: 1, Name: Name{Text: name}} }
	for _, name := range names {
		payer.payAsVersion2(bill(name))
	}
	for i, name := range names {
		require.EqualValues(t, i+1, fixture.Must(payer.Pay(bill(name))).Seq)
		for _, other := range []string{strings.ToLower(name), strings.ToUpper(name)} {
			if other != name {
				require.Equal(t, NameUsed, protocol.CodeOf(errOf(payer.Pay(bill(other)))), other)
			}
			earlier, _, err := payer.PaidAs(Name{Text: other, Uncased: true})
			require.NoError(t, err)
			require.EqualValues(t, i+1, earlier.Seq, "a batch called %s", other)
		}
		require.Zero(t, fixture.Must(payer.Pay(bill(name+"2"))).Repeated, "an equal payment under a new name")
	}
}

func TestAStandingOrdersNameThatVersionTwoStoredIsKnownInAnyCase(t *testing.T) {
	_, payer, shop := newPair(t)
	name := sales.PaymentName("sIxTEeN-lETTeRS-Ab", shop.Account, "2027-02-01")
	payer.payAsVersion2(Bill{To: shop.Account, Amount: 1, Name: Name{Text: name}})
	_, found, err := payer.PaidAs(Name{Text: strings.ToLower(name), Uncased: true})
	require.NoError(t, err)
	require.True(t, found)
}

func TestANameThatVersionTwoStoredAsWordsRunTogetherPaysOnce(t *testing.T) {
	_, payer, shop := newPair(t)
	for _, name := range []string{"WagesOfThePickersInJanuary", "wagesOfThePickersInMarch2027", "QuarterlyMaintenanceNortheasternGreenhouses"} {
		bill := Bill{To: shop.Account, Amount: 1, Name: Name{Text: name}}
		payer.payAsVersion2(bill)
		for _, bill.Name.Text = range []string{strings.ToLower(name), strings.ToUpper(name)} {
			require.Equal(t, NameUsed, protocol.CodeOf(errOf(payer.Pay(bill))), bill.Name.Text)
		}
	}
}

func TestALongNameThatVersionTwoStoredInScatteredCapitalsPaysOnce(t *testing.T) {
	if knownbug.Shown(t, 2422, "it paid again") {
		return
	}
	_, payer, shop := newPair(t)
	bill := Bill{To: shop.Account, Amount: 1, Name: Name{Text: "wAgEs-oF-tHe-pIcKeRs-iN-jAnUaRy"}}
	payer.payAsVersion2(bill)
	bill.Name.Text = strings.ToLower(bill.Name.Text)
	if _, err := payer.Pay(bill); err == nil {
		t.Error("it paid again")
	}
}

func TestANamedPaymentIsKnownAgainOnceItsNoteHasMoreRoom(t *testing.T) {
	_, payer, shop := newPair(t)
	under := func(rules int) Bill {
		return Bill{To: shop.Account, Amount: 1, Name: Name{Text: "fare"}, Ref: sales.WithTill(Fitting("return ticket for the evening ferry", 7, rules), 7)}
	}
	fixture.Must(payer.Pay(under(1)))
	again, err := payer.Pay(under(2))
	require.NoError(t, err)
	require.NotZero(t, again.Repeated)
}

func TestALongNoteThatEndsLikeATillsNameIsKeptWhole(t *testing.T) {
	const note = "Bread and milk for the week @till07"
	require.Equal(t, note, new(Bill{Ref: note}.entry(0)).Spelt().Ref)
}
