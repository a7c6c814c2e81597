package e2e

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"ferrowmere.coop/tallyline/app/local"
	"ferrowmere.coop/tallyline/app/steward"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func TestDuesPayForALeaversDebtAndForACheatedPayee(t *testing.T) {
	w := ownWorld(t, local.Spec{Nodes: 4})
	ada, shop, victim := w.member("ada", "100.00", "phone"), w.member("shop", "100.00", "till"), w.member("victim", "0", "stall")
	w.refused("usage", "levy set STEWARD")
	w.refused("bad_amount", "levy set STEWARD --percent 101")
	w.says(w.text("levy set STEWARD --monthly 10 --percent 2.5 --now"), "10.00 a month and 2.5% of sales")
	w.image("phone", "clone")
	w.do("pay --device phone %s 20.00", shop)
	w.do("sync --device phone")
	w.do("sync --device till")
	w.equal("the shop's balance", w.balance("shop").Balance, 20_00-10_00-50)
	w.says(w.text("statement --device till --csv"), "dues", "sales_dues", "-0.50")
	w.says(w.text("balance --device stall"), "10.00 of dues is owed")

	cheated := w.do("receive --device stall %s", w.do("pay --device clone %s 3.00", victim).Receipt)
	w.do("sync --device stall --hand-in")
	spend := fmt.Sprintf("%d:%d", cheated.Device, cheated.Seq)
	w.refused("not_owed", "cooperative make-good STEWARD %s 20.00 %s", shop, spend)
	whole := regexp.MustCompile(spend + `:\w+`).FindString(w.text("payments --device stall"))
	w.says(w.refused("not_owed", "cooperative make-good STEWARD --from %s %s 3.00 %s", ada, victim, spend).Message, "without the payer's signature")
	w.refused("unknown_device", "cooperative make-good STEWARD --from %s %s 3.00 %s", shop, victim, whole)
	w.do("cooperative make-good STEWARD %s 3.00 %s", victim, spend)
	w.says(w.text("cooperative make-good STEWARD %s 3.00 %s --json", victim, spend), `"repeated":true`)
	w.refused("name_used", "cooperative make-good STEWARD %s 2.00 %s", victim, spend)
	w.refused("name_used", "cooperative make-good STEWARD --from %s %s 3.00 %s", ada, victim, whole)

	w.refused("not_closed", "account write-off STEWARD %s 1.00 --ref debt", ada)
	w.do("account close STEWARD %s", ada)
	w.says(w.text("balance CHARTER --recovery ada.key"), "closed the account")
	w.refused("no_funds", "account write-off STEWARD %s 30.00 --ref debt", ada)
	w.do("account write-off STEWARD %s 15.00 --ref debt", ada)
	w.do("cooperative pay STEWARD %s 2.00 --ref rent", shop)
	w.equal("the leaver's balance", w.balance("ada").Balance, -15_00)
	w.says(w.text("overview STEWARD"), " 0.50", "members pay 10.00 a month")
	w.do("export STEWARD books.journal")
	w.says(w.read("books.journal"), " dues ", " sales_dues ", " write_off ", "pay_out rent", " made_good ")
}

func TestLimitsAreSetFromAFileWithAPreview(t *testing.T) {
	w := sharedWorld(t)
	ada, bea, gone := w.member("ada", "100.00"), w.member("bea", "50.00"), w.member("gone", "50.00")
	w.do("account close STEWARD %s", gone)
	good := fmt.Sprintf("Limit,Account\n50,%s\n250.50,%s\n", bea, ada)
	for line, why := range map[string]string{
		"1," + ada: "on line 3 too", "1," + gone: "is closed", "1,10000022": "no member", "1,90000077": "", "lots,10000119": "",
	} {
		w.write("bad.csv", good+line)
		w.says(w.refused("bad_csv", "account limits STEWARD bad.csv").Message, "line 4", why)
	}
	w.write("bad.csv", "account,limit,Limit\n"+ada+",100,200\n")
	w.says(w.refused("bad_csv", "account limits STEWARD bad.csv").Message, "line 1", "two columns")
	w.write("limits.csv", fmt.Sprintf("account;limit\r\n%s;50\r\n;\r\n%s;250,5\r\n", bea, ada))
	preview := w.text("account limits STEWARD limits.csv --preview")
	w.says(preview, "ada", "100.00", "250.50", "change 1 limit.")
	w.says(w.text("account limits STEWARD limits.csv --draft order.json"), ada+"      250.50")
	w.equal("the limit after a preview and a draft", w.balance("ada").Limit, 100_00)
	w.do("order submit CHARTER order.json")
	w.equal("the new limit", w.balance("ada").Limit, 250_50)
	w.write("limits.csv", strings.Replace(good, "50,", "60,", 1))
	w.says(w.text("account limits STEWARD limits.csv"), "Changed 1 limit.")
	w.equal("the other limit", w.balance("bea").Limit, 60_00)
}

func TestNoStewardApprovesAClaimThatCouldPayItsPayeeTwice(t *testing.T) {
	w := twoOfThree(t)
	const both = "STEWARD --key ada.key"
	w.do("account open %s --name payer --limit 500 --recovery payer.key", both)
	shop := w.do("account open %s --name shop --limit 0 --recovery shop.key", both).Account
	stall := w.do("account open %s --name stall --limit 0 --recovery stall.key", both).Account
	w.do("device add CHARTER --recovery payer.key --device phone")
	w.do("device add CHARTER --recovery shop.key --device till")
	w.do("sync --device phone")
	w.do("sync --device till")
	w.do("pay --device phone %s 200.00", protocol.Reserve)
	w.image("phone", "clone")
	w.do("pay --device phone %s 20.00", shop)
	w.do("sync --device phone")
	w.do("receive --device till %s", w.do("pay --device clone %s 70.00", shop).Receipt)
	w.do("sync --device till --hand-in")

	// The shop was shown both sides of the fork, so its second sale takes a pay-out, even if the two were alike.
	for _, amount := range []string{"20.00", "70.00"} {
		w.says(w.refused("not_owed", "cooperative make-good %s %s %s 1:2", both, shop, amount).Message, "ordinary payment")
	}
	w.do("cooperative pay %s %s 70.00 --ref 1:2", both, shop)

	// One steward doctors a draft: to name the payment that was made, or nearly, or one that may yet be.
	w.says(w.text("cooperative make-good STEWARD %s 5.00 1:2 --draft order.json", stall), "another payment was confirmed")
	doctored := fixture.Must(steward.ParseOrders(w.Roster.Ledger, []byte(w.read("order.json"))))[0].Action
	doctored.To = fixture.Must(protocol.ParseAccount(shop))
	for amount, seq := range map[protocol.Amount]uint64{20_00: 2, 19_99: 2, 30_00: 3} {
		doctored.Amount, doctored.Spend.Seq = amount, seq
		w.write("false.json", string(fixture.Must(steward.Draft(doctored, time.Now()).Encode())))
		w.refused("not_owed", "order propose CHARTER --key ada.key false.json")
	}

	w.do("order propose CHARTER --key ada.key order.json")
	w.equal("the stall's takings", w.balance("stall").Balance, 5_00)
	w.equal("the shop's takings", w.balance("shop").Balance, 90_00)
}

func TestLong_APayOutThatTimesOutIsMadeOnceWhenItIsTriedAgain(t *testing.T) {
	w := ownWorld(t, local.Spec{Nodes: 4})
	w.member("ada", "100.00")
	shop := w.member("shop", "0")
	w.do("levy set STEWARD --monthly 100 --now")
	w.do("levy set STEWARD --monthly 0")
	w.Nodes[2].Pause()
	w.Nodes[3].Pause()
	w.refused("unavailable", "cooperative pay STEWARD %s 30 --ref may --timeout 10s", shop)
	w.Nodes[2].Resume()
	w.Nodes[3].Resume()
	w.do("cooperative pay STEWARD %s 30 --ref may --timeout 100s", shop)
	w.do("cooperative pay STEWARD %s 30 --ref june", shop) // on purpose
	w.equal("the shop's balance", w.balance("shop").Balance, 60_00)
}

func TestLong_ALeaversExpiredGrantComesBackAndIsPaidOut(t *testing.T) {
	w := ownWorld(t, local.Spec{Nodes: 4, GrantLifetime: 8 * time.Second})
	leaver, heir := w.member("leaver", "100.00", "phone"), w.member("heir", "0")
	w.member("buyer", "500.00", "wallet")
	w.do("pay --device wallet %s 60.00", leaver)
	w.do("sync --device wallet")
	w.do("sync --device phone")
	w.do("account close STEWARD %s", leaver)
	w.eventually("the grant's return", func() bool {
		w.do("sync --device phone")
		return w.balance("leaver").Escrow == 0
	})
	w.do("cooperative pay STEWARD %s 60.00 --ref estate --from %s", heir, leaver)
}

func TestAPayOutUnderAUsedReferenceIsWarnedOfAndShownAsNotPaid(t *testing.T) {
	w := twoOfThree(t)
	mill := w.do("account open STEWARD --key ada.key --name mill --limit 100 --recovery mill.key").Account
	farm := w.do("account open STEWARD --key ada.key --name farm --limit 0 --recovery farm.key").Account
	w.do("device add CHARTER --recovery mill.key --device till")
	w.do("sync --device till")
	w.do("pay --device till 10000022 5.00")
	w.do("sync --device till")
	w.says(w.text("cooperative pay STEWARD --key ada.key %s 2.00 --ref rent", mill), "Done: pay 2.00")

	warnings := func(payee, amount, ref string) (proposal, text string) {
		proposal = w.do("cooperative pay STEWARD %s %s --ref %s --propose", payee, amount, ref).Proposal
		_, text, _ = strings.Cut(w.text("order list STEWARD %s", proposal), "WARNING")
		return proposal, text
	}
	same, text := warnings(mill, "2.00", "rent")
	w.says(text, "This order will move no money")
	_, text = warnings(mill, "2.50", "rent")
	w.says(text, "This order will be refused")
	_, text = warnings(mill, "2.00", "rent-2")
	w.equal("the warning for a new reference", text, "")
	_, text = warnings(farm, "2.00", "rent")
	w.equal("the warning for another payee", text, "")

	w.says(w.text("order approve CHARTER --key ada.key %s", same), ": not paid again")
	w.says(w.text("cooperative pay STEWARD --key ada.key %s 2.00 --ref rent", mill), "Not paid again: pay 2.00")
	w.equal("the payee's balance", w.balance("mill").Balance, -3_00)
}

func TestALeaverPaysNothingAfterItsNextSyncAndIsReportedUntilSettled(t *testing.T) {
	w := ownWorld(t, local.Spec{Nodes: 4})
	ada, shop := w.member("ada", "300.00", "phone"), w.member("shop", "100.00", "till")
	w.do("sync --device phone --want 300.00")
	w.do("pay --device phone %s 8.00", shop)
	w.do("sync --device phone")
	w.says(w.text("account close STEWARD %s", ada), "The account owes 8.00", "can still pay up to 292.00 until they sync")
	w.says(w.text("balance CHARTER --recovery ada.key"), "Credit limit              0.00", "Still out above it      300.00")
	w.says(w.text("account list STEWARD %s", ada), "-8.00        0.00", "300.00 more is still out")
	w.says(strings.Join(strings.Fields(w.text("overview STEWARD")), " "), "Credit limits 100.00 still out above that 300.00")

	w.equal("what the leaver can pay after a sync", w.do("sync --device phone").Remaining, 0)
	w.says(w.refused("over_grant", "pay --device phone %s 250.00", shop).Message, "the account was closed")
	w.says(w.text("notices --device phone"), "gave 292.00 back to the account: the stewards have closed the account")
	w.equal("its escrow", w.balance("ada").Escrow, 0)

	w.says(w.text("account close STEWARD %s", shop), "has 8.00 left over")
	w.says(w.text("report STEWARD closed"), "2 accounts. Owes: 8.00 in all")
	w.do("sync --device till")
	w.do("cooperative pay STEWARD --from %s 10000022 8.00 --ref leaving", shop)
	w.do("account write-off STEWARD %s 8.00 --ref debt", ada)
	w.says(w.text("report STEWARD closed"), "0 accounts")
	w.says(w.text("report STEWARD trade --csv"), "month,payments,net_sales,sales,refunds,dues,paid_out,written_off,made_good", ",1,8.00,8.00,0.00,0.00,0.00,8.00,0.00")
}
