package member_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/app/steward"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/member"
	"ferrowmere.coop/tallyline/protocol"
)

func TestACheatsSaleThatIsMadeGoodPaysItsBillThoughTheShopHasTwoTills(t *testing.T) {
	said := newWorld(t).plays("open patron 100.00 donor", "donor pays -1 50.00", "donor syncs", "open shop 0.00 till second", "open ben 0.00", "open ana 100.00 phone",
		"till bills 10.00 named a as q", "phone copied as twin", "twin pays q as r", "till takes r", "phone pays ben 1.00", "phone syncs",
		"till syncs", "make-good r off till", "till syncs", "till finds a")
	if said != "confirmed 10.00" {
		t.Errorf("the bill that was made good is %s", said)
	}
}

func TestMakingGoodASaleBehindAGapPaysNoOtherTillsBill(t *testing.T) {
	said := newWorld(t).plays("open shop 0.00 till second", "open ben 0.00", "open ana 100.00", "add phone to ana", "backup", "phone syncs", "phone pays ben 1.00", "phone syncs",
		"till bills 10.00 named a as q", "second bills 10.00 named b as q2", "phone copied as twin", "phone pays q as r", "twin pays q2 as r2", "till takes r", "second takes r2",
		"restore", "add new to ana replacing phone", "till syncs", "make-good r from ana off till", "second syncs", "second syncs", "second finds b")
	if strings.HasPrefix(said, "confirmed") {
		t.Errorf("the other till's bill is %s", said)
	}
}

func unpaidWages(t *testing.T, before ...string) *world {
	return unpaidWagesUnder(t, "rules 4 restorable", before...)
}

func unpaidWagesUnder(t *testing.T, rules string, before ...string) *world {
	w := newWorld(t)
	w.plays(append([]string{rules, "open ada 0.00 phone"}, before...)...)
	w.plays("open boss 100.00", "add office to boss", "backup", "office syncs",
		"office pays ada 10.00 as wages", "phone takes wages", "restore", "add new to boss replacing office", "phone syncs")
	return w
}

func TestAClaimMustSayWhetherATillForStaffMayReadIt(t *testing.T) {
	w := unpaidWages(t, "add till to ada receive-only")
	wages := w.receipts["wages"].Payment
	for _, sale := range []protocol.ShortHash{{}, wages.Entry.ShortHash()} {
		charge := protocol.Action{Kind: protocol.ChargePayer, Account: w.accounts["boss"], To: w.accounts["ada"], Amount: 10_00, Spend: wages.ID(), Sale: sale}
		require.Equal(t, protocol.NotOwed, w.live.Try(charge).Code)
	}
	require.Equal(t, "10.00", w.plays("make-good wages from boss off phone", "balance ada"))
}

func TestATillThatIsAddedLaterDoesNotReadWagesThatWereMadeGood(t *testing.T) {
	require.Equal(t, "0", unpaidWages(t).plays("make-good wages from boss off phone", "add till to ada receive-only", "till syncs", "till lists"))
	require.Equal(t, "0", unpaidWagesUnder(t, "rules 3 restorable").plays("make-good wages from boss", "add till to ada receive-only", "till syncs", "till lists"))
}

func TestATillForStaffHearsThatATypedReceiptWhichItKeepsIsMadeGood(t *testing.T) {
	w := unpaidWages(t, "add till to ada receive-only")
	require.Equal(t, "2", w.plays("till takes wages", "till syncs", "make-good wages from boss off till", "till syncs", "till lists"))
}

// madeGoodBehindAGap returns what a shop has after the sale r was made good, and that or its rival r2 was then confirmed.
func madeGoodBehindAGap(t *testing.T, confirmed string) string {
	w := newWorld(t)
	w.plays("open shop 0.00 till second", "open ben 0.00 stall", "open ana 100.00 phone", "open boss 100.00 office", "backup",
		"phone pays ben 1.00 as first", "stall takes first", "phone syncs", "till bills 10.00 named a as q", "second bills 10.00 named b as q2",
		"phone copied as twin", "phone pays q as r", "twin pays q2 as r2", "till takes r", "second takes "+confirmed, "restore", "till syncs",
		"add new to ana replacing phone", "office pays ana 50.00", "office syncs", "make-good r from ana off till", "till syncs", "stall syncs", "second syncs")
	require.EqualValues(t, 2, w.live.Account(w.accounts["ana"]).Devices[0].Tip)
	return w.plays("balance shop")
}

func TestASaleThatWasMadeGoodBehindAGapIsRecoupedFromItself(t *testing.T) {
	require.Equal(t, "10.00", madeGoodBehindAGap(t, "r"))
}

func TestASaleThatWasMadeGoodBehindAGapIsNotRecoupedFromAnother(t *testing.T) {
	if has := madeGoodBehindAGap(t, "r2"); has != "20.00" {
		t.Errorf("the shop has %s for its two sales", has)
	}
}

func TestABillIsNoLongerPaidOnceAnotherSaleHasTakenItsMoneyBack(t *testing.T) {
	for _, meanwhile := range []string{"till syncs", "office syncs"} {
		for other, want := range map[string]string{"10.00": "refused 0.00", "4.00": "partial 6.00"} {
			t.Run(meanwhile+" "+other, func(t *testing.T) {
				w := newWorld(t)
				w.plays("rules 3 restorable", "open shop 0.00 till second", "open ben 0.00 stall", "open ana 100.00 phone", "open boss 200.00 office", "backup",
					"phone pays ben 1.00 as first", "stall takes first", "phone syncs", "till bills 10.00 named a as q", "second bills "+other+" named b as q2",
					"phone copied as twin", "phone pays q as r", "twin pays q2 as r2", "till takes r", "second takes r2", "restore", "till syncs",
					"add new to ana replacing phone", "office pays ana 50.00", "office syncs")
				sale := w.receipts["r"].Payment // Version 3 has no room for the payer's signature.
				w.order(protocol.Action{Kind: protocol.ChargePayer, Account: w.accounts["ana"], To: sale.Entry.To, Amount: 10_00, Spend: sale.ID(), Sale: sale.Entry.ShortHash().For(protocol.ForStaff)})
				w.plays(meanwhile, "stall syncs", "second syncs")
				require.Regexp(t, "^(refused|pending|partial)", w.plays("till syncs", "till finds a"))
				require.Contains(t, w.plays("till warns")+w.plays("till waits"), "forked")
				require.Equal(t, want, w.plays("till syncs", "till finds a"))
				require.Contains(t, w.plays("till warns"), "forked")
				require.Equal(t, "confirmed "+other, w.plays("second finds b"))
				require.Equal(t, want, w.plays("backup", "restore", "till syncs", "till finds a"), "once the statement has been read again")
			})
		}
	}
}

func TestATillForStaffThatHasOnlyHeardOfVersionThreeDoesNotShutItselfOut(t *testing.T) {
	w := newWorld(t)
	w.plays("rules 2", "open ada 0.00", "add till to ada receive-only", "till syncs", "open ben 100.00 phone", "phone pays ada 7.00 as r", "till takes r", "rules 3", "till hears")
	var claim protocol.Action
	require.NoError(t, claim.ReadClaim(fixture.Must(w.phones["till"].Device.Receipts())[0].Claim()))
	require.Equal(t, protocol.ForStaff, claim.Sale.Audience())
}

// waitsBehindAGap leaves a bill of 10.00 with a receipt r that the ledger cannot pay, from a phone that is lost.
func waitsBehindAGap(t *testing.T, first ...string) *world {
	w := newWorld(t)
	w.plays(first...)
	w.plays("open shop 100.00 till", "open ben 0.00 stall", "open ana 100.00 phone", "open boss 100.00 office", "backup",
		"phone pays ben 1.00 as first", "stall takes first", "phone syncs", "till listens", "till bills 10.00 named a as q", "phone pays q as r", "till takes r",
		"restore", "till syncs", "add new to ana replacing phone", "office pays ana 50.00", "office syncs", "till tells")
	return w
}

func TestABillThatIsMadeGoodIsToldOnceAndCanBeRefunded(t *testing.T) {
	w := waitsBehindAGap(t)
	require.Equal(t, "bill.confirmed", w.plays("make-good r from ana off till", "till syncs", "till tells"))
	id := w.receipts["r"].Payment.ID()
	require.EqualValues(t, 10_00, fixture.Must(w.phones["till"].Sale(fmt.Sprintf("%d:%d", id.Device, id.Seq))).Refundable)
	require.Empty(t, w.plays("till refunds r"))
	require.Equal(t, "refunded 10.00", w.plays("till finds a"))
	require.Equal(t, "over_refund", w.plays("till refunds r 0.01"))
}

func TestTheBooksGiveTheBillOfASaleThatIsMadeGood(t *testing.T) {
	w := waitsBehindAGap(t)
	till := w.phones["till"]
	billed := func() (sum protocol.Amount) {
		page, _, err := w.client().Lines(t.Context(), till.Device, sales.Gap{Top: w.live.Height()})
		require.NoError(t, err)
		for _, line := range page.Lines {
			require.Equal(t, "a", fixture.Must(device.FromTable(till.Device, func(t *sales.Table) sales.Purpose { return t.PurposeOf(&line) })).Bill, line.Kind)
			if sum += line.Amount; line.From == w.accounts["shop"] {
				sum -= 2 * line.Amount
			}
		}
		return sum
	}
	w.plays("make-good r 6.00 from ana off till", "till syncs", "till refunds r 4.00", "till syncs")
	require.EqualValues(t, 2_00, billed())
	w.plays("stall syncs", "till syncs", "till syncs")
	require.EqualValues(t, 6_00, billed(), "once the spend is confirmed, and what was made good has gone back")
}

func TestABillThatIsPartlyMadeGoodWaitsForItsReceipt(t *testing.T) {
	w := waitsBehindAGap(t)
	require.Equal(t, "pending 4.00", w.plays("make-good r 4.00 from ana off till", "till syncs", "till finds a"))
	require.Equal(t, "bill.pending", w.plays("till tells"))
	require.Empty(t, w.plays("till owes"))
	require.Equal(t, "over_refund", w.plays("till refunds r 4.01"))
	require.Equal(t, "confirmed 10.00", w.plays("stall syncs", "till syncs", "till syncs", "till finds a"))
	require.NotRegexp(t, "incoming|outgoing", w.plays("till tells"))
	require.Equal(t, "10.00", w.plays("balance shop"))
}

// A payee must not keep both payments by making up a hash for a true sale.
func TestAFalseReceiptNumberDoesNotPayTwice(t *testing.T) {
	w := waitsBehindAGap(t)
	sale := w.receipts["r"].Payment
	charge := protocol.Action{Kind: protocol.ChargePayer, Account: w.accounts["ana"], To: w.accounts["shop"], Amount: 10_00, Spend: sale.ID(), Proof: sale.Proof()}
	for _, i := range []int{0, 15} {
		charge.Sale = sale.Entry.ShortHash()
		charge.Sale[i] ^= 0x80
		require.Equal(t, protocol.NotOwed, w.live.Try(charge).Code)
	}
	charge.Sale, charge.Proof.Entry.Ref = sale.Entry.ShortHash(), "another bill"
	require.Equal(t, protocol.NotOwed, w.live.Try(charge).Code)

	w = waitsBehindAGap(t, "rules 3 restorable") // which takes an order with no signature
	charge.Sale[0], charge.Proof = ^charge.Sale[0], nil
	require.Equal(t, protocol.OK, w.live.Try(charge).Code)
	require.Equal(t, "10.00", w.plays("rules 4", "stall syncs", "till syncs", "till syncs", "balance shop"))
	require.EqualValues(t, 2, w.live.Account(w.accounts["ana"]).Devices[0].Tip)
}

func TestASaleThatAnotherCouldRecoupIsMadeGoodOnlyWithItsSignature(t *testing.T) {
	w := waitsBehindAGap(t)
	sale, reader := w.receipts["r"].Payment, w.client().Reader(w.live.Stewards[0])
	for _, hash := range []protocol.ShortHash{{}, sale.Entry.ShortHash().For(protocol.ForStaff)} {
		charge := protocol.Action{Kind: protocol.ChargePayer, Account: w.accounts["ana"], To: w.accounts["shop"], Amount: 10_00, Spend: sale.ID(), Sale: hash}
		require.Equal(t, protocol.NotOwed, w.live.Try(charge).Code)
		require.ErrorContains(t, steward.CheckClaim(t.Context(), reader, &charge), "without the payer's signature")
	}
	require.Equal(t, "10.00", w.plays("make-good r from ana off till", "balance shop"))
}

func TestAReceiptFromVersionThreeIsMadeGoodWithItsSignatureUnderFour(t *testing.T) {
	w := waitsBehindAGap(t, "rules 3 restorable")
	charge := protocol.Action{Kind: protocol.ChargePayer, Account: w.accounts["ana"], To: w.accounts["shop"], Amount: 10_00, Spend: w.receipts["r"].Payment.ID()}
	warnings := func() []protocol.Sentence {
		c := w.client()
		fixture.Must(c.Latest(t.Context()))
		return fixture.Must(steward.Draft(charge, time.Now()).Warnings(t.Context(), c.Reader(w.live.Stewards[0]), c.Roster()))
	}
	require.Contains(t, fmt.Sprint(warnings()), "this money goes back if the device was copied")
	w.plays("rules 4")
	require.Empty(t, warnings())
	require.Equal(t, "10.00", w.plays("till syncs", "make-good r from ana off till", "balance shop"))
	require.Contains(t, fmt.Sprint(warnings()), "will be refused")
}

func TestABillThatWasMadeGoodFromItsPayerIsNotPaidAgain(t *testing.T) {
	for name, steps := range map[string][]string{
		"after a sync":                {"new syncs", "new pays q"},
		"with signal, and no sync":    {"new pays q online"},
		"with no signal, after that":  {"new pays q online", "new pays q"},
		"when it has heard it twice":  {"new pays q online", "new syncs", "new pays q"},
		"once the spend is confirmed": {"new pays q online", "stall syncs", "till syncs", "new syncs", "new pays q"},
	} {
		t.Run(name, func(t *testing.T) {
			w := waitsBehindAGap(t)
			w.plays("new syncs", "make-good r from ana off till")
			require.Equal(t, "already_paid", w.plays(steps...))
			require.EqualValues(t, 10_00, fixture.Must(w.phones["new"].Read(w.requests["q"].Text)).Earlier)
			require.NotContains(t, w.plays("new syncs", "new warns"), "overpaid")
			require.Equal(t, "20.00", w.plays("till bills 10.00 named b as q2", "new pays q2 online", "balance shop"))
		})
	}
}

func TestABarredPayerIsChargedOnlyByAnOrderThatNamesItsBill(t *testing.T) {
	w := newWorld(t)
	w.plays("open shop 0.00 till", "open ben 0.00", "open ana 20.00 phone", "open boss 200.00 office", "till bills 10.00 named a as q", "phone copied as twin",
		"twin pays q as r", "till takes r", "phone pays ben 1.00", "phone syncs", "till syncs", "add new to ana replacing phone", "office pays ana 50.00", "office syncs")
	sale := w.receipts["r"].Payment
	charge := protocol.Action{Kind: protocol.ChargePayer, Account: w.accounts["ana"], To: w.accounts["shop"], Amount: 10_00, Spend: sale.ID(), Sale: sale.Entry.ShortHash(), Displaced: true}
	require.Equal(t, protocol.NotOwed, w.live.Try(charge).Code)
	require.Equal(t, "already_paid", w.plays("make-good r from ana off till", "new syncs", "new pays q"))
}

func TestOnlyTheRestOfABillThatWasPartlyMadeGoodIsPaid(t *testing.T) {
	w := waitsBehindAGap(t)
	require.Equal(t, "already_paid", w.plays("make-good r 4.00 from ana off till", "new syncs", "new pays q 6.01"))
	require.Equal(t, "10.00", w.plays("new pays q 6.00 online", "balance shop"))
}

func TestAPayerIsToldIfTheStewardsMakeGoodABillThatItHasPaidAgain(t *testing.T) {
	w := waitsBehindAGap(t)
	require.Equal(t, "overpaid", w.plays("new syncs", "new pays q as again online", "office pays ana 20.00", "office syncs", "make-good r from ana off till", "new syncs", "new warns"))

	w = waitsBehindAGap(t)
	w.plays("new syncs", "new pays q as again online", "office pays ana 20.00", "office syncs", "make-good r from ana off till", "new syncs", "till syncs")
	require.Empty(t, w.plays("till refunds r", "till syncs", "new syncs", "new warns"))
}

func TestUnderVersionThreeABillThatMayHaveBeenMadeGoodIsNotPaidUnasked(t *testing.T) {
	w := waitsBehindAGap(t, "rules 3 restorable")
	asked := func(request string) member.Draft {
		d := fixture.Must(w.phones["new"].Read(w.requests[request].Text))
		require.True(t, w.phones["new"].Ask(t.Context(), w.client(), &d))
		return d
	}
	w.plays("new syncs", "till bills 7.00 named b as older", "make-good r from ana off till")
	for _, offer := range []member.Offer{{}, {Amount: 10_00, Unattended: true}} {
		_, err := asked("q").Payable(offer)
		require.ErrorContains(t, err, "the stewards have paid this payee 10.00")
	}
	require.EqualValues(t, 7_00, fixture.Must(asked("older").Payable(member.Offer{Amount: 7_00})))

	w.plays("wait 1h", "office pays ben 1.00", "office syncs", "till syncs", "till bills 10.00 named c as newer")
	require.Equal(t, member.AsAsked, asked("newer").Demand())

	w.plays("stall syncs", "phone syncs", "new syncs") // The spend is confirmed, and shows which bill it paid.
	require.Equal(t, []member.Demand{member.Settled, member.AsAsked}, []member.Demand{asked("q").Demand(), asked("older").Demand()})
}

func TestASaleThatIsMadeGoodByItsNumberAloneIsNotTakenForItsConfirmedRival(t *testing.T) {
	for tills, seller := range map[string]string{"till": "till", "till second": "second"} {
		w := newWorld(t)
		w.plays("rules 3", "open shop 0.00 "+tills, "open ana 20.00 phone", "open boss 200.00 office", "office pays ana 50.00", "office syncs",
			"till listens", "till bills 10.00 named a as q", seller+" requests 7.00 as q2", "phone copied as twin", "phone pays q as r", "twin pays q2 as r2",
			"till takes r", "phone syncs", "till syncs", seller+" takes r2", seller+" syncs", seller+" syncs", "till tells",
			"add new to ana replacing phone", "office pays ana 50.00", "office syncs", "make-good r2 from ana", "till syncs")
		require.Equal(t, "incoming.confirmed 7.00", w.plays("till tells with amounts"), tills)
		require.Equal(t, "17.00", w.plays("balance shop"))
	}
}

func TestADayOfAStandingOrderThatWasMadeGoodIsNotPaidAgain(t *testing.T) {
	w := newWorld(t)
	w.plays("open shop 0.00 till", "open ben 0.00", "open ana 100.00 phone", "open boss 100.00 office",
		"phone orders shop 10.00 every week named rent", "phone honours confirming", "wait 168h", "phone syncs", "backup", "phone pays ben 1.00", "phone syncs", "phone honours")
	phone := w.phones["phone"]
	w.receipts["r"] = fixture.Must(device.ParseReceipt(fixture.Must(phone.Receipt(fixture.Must(phone.Device.Status()).Saved))))
	w.plays("till takes r", "restore", "till syncs", "add new to ana replacing phone", "office pays ana 50.00", "office syncs", "make-good r from ana off till")
	require.Equal(t, "20.00", w.plays("balance shop"))
	require.Equal(t, "0 of rent needs_review", w.plays("new syncs", "new honours confirming"))
	require.Equal(t, "20.00", w.plays("new resumes rent", "new honours confirming", "balance shop"))
	require.Equal(t, "30.00", w.plays("wait 168h", "new syncs", "new honours confirming", "balance shop"))
}
