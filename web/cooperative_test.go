package web_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
	"ferrowmere.coop/tallyline/web/internal/browsertest"
)

func TestAStewardSetsDuesSpendsThemAndClosesAnAccount(t *testing.T) {
	c := up(t)
	ada, bea := c.OpenAccount("Ada Thorne", 100_00).Account, readyMember(t, c, "Bea Marsh", 1_00)
	d := newWorkstation(t, c).signIn(c.StewardFile())

	d.Press("Cooperative's account")
	d.Type("Monthly amount", "12")
	d.Type("Percent of sales", "1.5")
	d.Inspect("console-cooperative")
	d.Press("Review the dues")
	d.carryOut("Set every member's dues to 12.00 a month and 1.5% of sales")
	d.Press("Cooperative's account")
	d.Type("Amount from each member", "12")
	d.Press("Review the charge")
	d.carryOut("Charge every member 12.00 of dues now")
	c.OpenAccount("Cy Reed", 0) // the next block collects the dues

	d.Press("Cooperative's account")
	d.See("Membership dues")
	d.Type("Payee's account number", ada.String())
	d.Type("Amount to pay", "2")
	d.Type("Reference", "rent")
	d.Press("Review the payment")
	d.carryOut("Pay 2.00 from the cooperative's account to Ada Thorne")

	d.Press("Members", "Set many limits")
	d.give("account,limit\n" + ada.String() + ",lots")
	d.See("line 2")
	d.give("account,limit\n" + ada.String() + ",300")
	d.See("This would change 1 limit.", "Ada Thorne", "100.00", "300.00")
	d.Inspect("console-limits")
	d.Press("Review the order")
	d.carryOut("Set the limit of Ada Thorne (10000119) to 300.00")
	require.Equal(t, protocol.Amount(300_00), c.Account(ada).Limit)

	d.Press("Members", "Ada Thorne", "Close the account")
	d.carryOut("Close Ada Thorne")
	d.Press("See the account")
	d.See("This account is closed")
	d.Inspect("console-closed")
	d.Type("Advance and debt to write off", "10")
	d.Type("Name of this write-off", "minute 7")
	d.Press("Write off")
	d.carryOut("Write off 10.00 that Ada Thorne")
	require.Zero(t, c.Account(ada).Balance)
	d.Press("Reports")
	d.See("Net sales", "Refunds", "Paid out", "2.00", "Written off", "10.00")
	d.Inspect("console-totals")
	d.Resize(390, 844)
	d.Inspect("console-totals-narrow")
	d.Press("Members", "Bea Marsh")
	d.See("Dues owed 11.76")
	bea.Reload()
	bea.See("Dues owed", "11.76", "Monthly dues")
}

func TestLong_AStewardMakesACheatedPayeeGood(t *testing.T) {
	c := up(t)
	bea := readyMember(t, c, "Bea Marsh", 1_00)
	fork(t, c, c.OpenAccount("Ada Thorne", 400_00).Account, protocol.Reserve, bea.key.Account)
	d := newWorkstation(t, c).signIn(c.StewardFile())

	d.Press("Cooperative's account")
	d.Type("Cheated or waiting payee's account", bea.key.Account.String())
	d.Type("Amount not paid", "35")
	d.Type("Payment's number", "2:1")
	d.Press("Review making good")
	d.carryOut("to make good the unpaid payment 2:1")
	bea.Reload()
	bea.See("Unpaid payment made good", "+35.00")
	bea.Inspect("made-good")
}

func TestLong_AFormFilledInAgainAfterNoAnswerLeadsToTheSameOrder(t *testing.T) {
	c := up(t)
	ada := c.OpenAccount("Ada Thorne", 100_00).Account
	d := newWorkstation(t, c).signIn(c.StewardFile())
	review := func() (address string) {
		d.Press("Cooperative's account")
		d.Type("Amount from each member", "12")
		d.Press("Review the charge")
		d.See("of dues now")
		return d.Eval(`() => location.hash`)
	}
	first := review()
	d.computer.Network.Tamper(func(_ *http.Request, sent, body []byte) []byte {
		if order := submitted(c, sent).Order; order != nil && order.Action.Kind == protocol.ChargeDues {
			return nil
		}
		return body
	})
	d.Press("Sign and submit")
	d.See("Trying again is safe")
	d.computer.Network.Tamper(nil)
	require.Equal(t, first, review())
	d.See("Carried out", "This is the earlier order")
	require.NotEqual(t, first, review(), "a second month, on purpose")
	view := c.Account(ada)
	require.Equal(t, protocol.Amount(12_00), view.DuesOwed-view.Balance)
}

func TestLong_AnAccountThatGotNoAnswerIsOpenedOnceHoweverOftenTheFormIsFilledIn(t *testing.T) {
	c := up(t)
	d := newWorkstation(t, c).signIn(c.StewardFile())
	review := func() (address string) {
		d.Press("Members", "Invite a member")
		d.Type("Member's name", "Ada Thorne")
		d.Type("Credit limit", "400")
		d.Press("Review the order")
		d.See(`Open an account for "Ada Thorne"`)
		return d.Eval(`() => location.hash`)
	}
	first := review()
	d.computer.Network.Tamper(func(_ *http.Request, sent, body []byte) []byte {
		if submitted(c, sent).Order != nil {
			return nil
		}
		return body
	})
	d.Press("Sign and submit")
	d.See("Trying again is safe")
	require.Equal(t, first, review())
	require.Equal(t, first, review())
}

func (d *workstation) reviewAMonthNow(monthly string) (address string) {
	d.t.Helper()
	d.Press("Cooperative's account")
	d.Type("Amount from each member", monthly)
	d.Press("Review the charge")
	d.See("of dues now")
	return d.Eval(`() => location.hash`)
}

func TestLong_AnAmountWrittenAnotherWayAfterNoAnswerLeadsToTheSameOrder(t *testing.T) {
	c := up(t)
	d := newWorkstation(t, c).signIn(c.StewardFile())
	first := d.reviewAMonthNow("30")
	d.computer.Network.Tamper(func(_ *http.Request, sent, body []byte) []byte {
		if submitted(c, sent).Order != nil {
			return nil
		}
		return body
	})
	d.Press("Sign and submit")
	d.See("Trying again is safe")
	d.computer.Network.Tamper(nil)
	require.Equal(t, first, d.reviewAMonthNow("30.00"))
}

func TestLong_TwoOrdersForTheSameMonthNowChargeItOnce(t *testing.T) {
	t.Parallel()
	benFile, benKey := stewardKeyFile(t)
	c := browsertest.UpAmended(t, func(charter *protocol.Charter) {
		charter.Threshold = 2
		charter.Stewards = append(charter.Stewards, protocol.Steward{Name: "Ben", Key: protocol.PublicKeyOf(benKey)}, protocol.Steward{Name: "Cy", Key: protocol.PublicKey{1}})
		charter.Sign(benKey)
	}, "--no-demo")
	ada, ben := newWorkstation(t, c).signIn(c.StewardFile()), newWorkstation(t, c).signIn(benFile)
	adas := ada.reviewAMonthNow("30")
	ada.Press("Sign and propose")
	ada.See("It lacks 1 signature")

	bens := ben.reviewAMonthNow("30")
	ben.Press("Sign and propose")
	ben.See("It lacks 1 signature")
	ben.Eval(`(address) => location.hash = address`, adas)
	ben.Press("Approve")
	ben.See("Carried out")

	ada.Eval(`(address) => location.hash = address`, bens)
	ada.See("Proposed by Ben", "once under the reference")
	ada.Press("Approve")
	ada.See("Did nothing", "not done a second time")
	ada.reviewAMonthNow("30")
	ada.Press("Sign and propose")
	ada.See("It lacks 1 signature")
	ben.Eval(`(address) => location.hash = address`, ada.Eval(`() => location.hash`))
	ben.Press("Approve")
	ben.See("Did nothing", "not done a second time")
}

func TestLong_TheConsoleExplainsAPercentageTakesASecondChargeAndDatesItsOrders(t *testing.T) {
	c := up(t)
	ada := c.OpenAccount("Ada Thorne", 100_00).Account
	d := newWorkstation(t, c).signIn(c.StewardFile())
	d.computer.AtMidday()
	d.Press("Cooperative's account")
	d.Type("Percent of sales", "150")
	d.Press("Review the dues")
	d.See("Write a percentage from 0 to 100")

	d.reviewAMonthNow("12")
	d.carryOut("Charge every member 12.00")
	d.Press("Cooperative's account")
	d.Type("Amount from each member", "5")
	d.Type("Reference, for a second charge", "new roof")
	d.Press("Review the charge")
	d.carryOut("Charge every member 5.00")
	view := c.Account(ada)
	require.Equal(t, protocol.Amount(17_00), view.DuesOwed-view.Balance)

	d.Press("Orders")
	d.See("Drafted on " + d.Eval(`async () => (await import("/console/format.js")).day(Date.now())`))
	d.Inspect("console-dated-orders")
}

func TestLong_AnAbandonedDraftIsNotListedAsNeedingASignature(t *testing.T) {
	c := up(t)
	d := newWorkstation(t, c).signIn(c.StewardFile())
	d.reviewAMonthNow("30")
	d.Press("Orders")
	d.See("Every steward sees", "Charge every member")
	require.Contains(t, d.Text(), "Draft in this browser")
	require.NotContains(t, d.Text(), "Needs your signature")
}

func TestLong_AnOrderThatTheLedgerRefusesAsksForNoMoreSignatures(t *testing.T) {
	c := up(t)
	ada := c.OpenAccount("Ada Thorne", 0).Account
	d := newWorkstation(t, c).signIn(c.StewardFile())
	d.Press("Cooperative's account")
	d.Type("Payee's account number", ada.String())
	d.Type("Amount to pay", "2")
	d.Type("Reference", "rent")
	d.Press("Review the payment", "Sign and submit")
	d.See("The ledger refused it")
	require.NotContains(t, d.Text(), "Needs your signature")
}

func TestLong_ALoweredLimitACapAndAClosingShowWhatIsStillOut(t *testing.T) {
	c := up(t)
	ada := readyMember(t, c, "Ada Thorne", 300_00, "Van")
	ada.carry("200.00")
	d := newWorkstation(t, c).signIn(c.StewardFile())
	d.Resize(390, 844)
	d.Press("Members", "Ada Thorne")
	d.See("Pays at most 60.00 a day")

	van := c.Account(ada.key.Account).Devices[0].Device
	c.Order(protocol.Action{Kind: protocol.CapDevice, Account: ada.key.Account, Device: van, Amount: 20_00})
	ada.Reload()
	ada.Eval(`() => location.hash = "settings"`)
	ada.See("Daily maximum, pending")
	ada.Press("Van")
	ada.inspectInBothLanguages("cap-pending", "it can still pay up to 60.00", "todavía puede pagar hasta 60,00")
	ada.phone.SetOnline(false)

	d.Type("New credit limit", "100")
	d.Press("Set the limit")
	d.carryOut("160.00 more than this limit is still out")
	d.Press("Members")
	d.See("100.00", "160.00 more is still out", "Daily maximum pending")
	require.NotContains(t, d.Text(), "260.00")
	d.Inspect("console-lowered-list")
	d.Press("Ada Thorne")
	d.See("160.00 more is still out", "Its daily maximum of 20.00 is pending until it syncs. It can still pay up to 60.00.")
	d.Inspect("console-lowered")
	d.Press("Close the account")
	d.See("Its devices can still pay up to 260.00 until they sync")
	d.Inspect("console-closing")
}

func TestLong_AHistoryHasNamesAndNotesAndGoesBackToItsStart(t *testing.T) {
	c := up(t)
	ada, mill := c.OpenAccount("Ada Thorne", 400_00).Account, c.OpenAccount("Mill", 0).Account
	phone, till := c.AddDevice(ada, "Phone", 300_00), c.AddDevice(mill, "Till", 0)
	for i := range 120 {
		fixture.Must(phone.Spend(device.Bill{To: protocol.Reserve, Amount: 1_00, Ref: fmt.Sprintf("gift no. %d.", i)}))
	}
	fixture.Must(phone.Pay(fixture.Must(device.ParseInvoice(c.Roster.Ledger, fixture.Must(till.Invoice(2_50))))))
	c.Sync(phone)
	d := newWorkstation(t, c).signIn(c.StewardFile())
	d.Resize(390, 844)
	d.Press("Members", "Mill")
	d.See("Ada Thorne", "2.50")
	require.NotContains(t, d.Text(), "till-")
	d.Press("Suspend")
	d.carryOut("Suspend Mill")
	d.Press("Orders")
	d.See("Suspend Mill (" + mill.String() + ")")
	d.Inspect("console-named-orders")

	d.Press("Cooperative's account")
	d.See("gift no. 119.")
	d.Inspect("console-history")
	d.Press("Show more")
	d.See("gift no. 5.")
	d.Press("Show more")
	d.See("gift no. 0.")
	require.Equal(t, 120, strings.Count(d.Text(), "gift no."))
	require.NotContains(t, d.Text(), "Show more")
}
