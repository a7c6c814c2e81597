package e2e

import (
	"strings"
	"testing"

	"ferrowmere.coop/tallyline/app/local"
)

func TestLong_AnUnansweredLimitCannotUndoAProposalOrAClosing(t *testing.T) {
	w := ownWorld(t, local.Spec{Nodes: 4})
	shop := w.member("shop", "100")
	w.write("limits.csv", "account,limit\n"+shop+",0\n")
	for _, later := range []string{
		"account limit STEWARD --account " + shop + " 0 --propose",
		"account limits STEWARD limits.csv --propose",
		"account close STEWARD " + shop,
	} {
		w.withheld("late.json", "account limit STEWARD --account %s 900", shop)
		w.do("%s", later)
		w.do("account reinstate STEWARD --account %s", shop)
		w.refused("superseded", "order submit CHARTER late.json")
		w.equal("the limit after "+later, w.balance("shop").Limit, 0)
	}
}

func TestLong_AnUnansweredApprovalCannotUndoTheStewardsNext(t *testing.T) {
	w := twoOfThree(t)
	shop := w.do("account open STEWARD --key ada.key --name shop --limit 0 --recovery shop.key").Account
	raise := w.do("account limit %s --account %s 900 --propose", asAda, shop).Proposal
	w.do("order list STEWARD %s --save late.json", raise)
	w.do("order sign STEWARD late.json") // the approval that a node holds back
	w.do("order approve STEWARD %s", w.do("account limit %s --account %s 50 --propose", asAda, shop).Proposal)
	w.refused("superseded", "order submit CHARTER late.json")
	w.equal("the limit", w.balance("shop").Limit, 50_00)
}

func TestDuesUnderAUsedReferenceChangeNoRateAndVoidNoCorrection(t *testing.T) {
	w := ownWorld(t, local.Spec{Nodes: 4})
	w.do("levy set STEWARD --monthly 5 --percent 1 --now --ref once")
	w.do("levy set STEWARD --monthly 8 --percent 2")
	w.do("levy set STEWARD --monthly 3 --draft correction.json")
	for _, how := range []string{"", "--propose"} {
		w.says(w.text("levy charge STEWARD 5 --ref once %s", how), "was not done a second time")
		w.refused("name_used", "levy charge STEWARD 6 --ref once %s", how)
		w.says(w.text("overview STEWARD"), "members pay 8.00 a month and 2% of sales")
	}
	w.says(w.refused("name_used", "levy set STEWARD --monthly 5 --percent 1 --now --ref once").Message, "charged nothing and changed no rate")
	w.refused("name_used", "levy set STEWARD --monthly 6 --now --ref once")
	w.says(w.refused("usage", "levy set STEWARD --monthly 5 --now --propose").Message, "levy charge 5.00")
	w.do("order submit CHARTER correction.json")
	w.says(w.text("overview STEWARD"), "members pay 3.00 a month")
}

func TestNoWayOfCorrectingDuesIsAdvisedToChargeThemAgain(t *testing.T) {
	w := ownWorld(t, local.Spec{Nodes: 4})
	w.do("levy charge STEWARD 5 --ref once")
	w.do("levy charge STEWARD 6 --ref once --draft share.json")
	for _, how := range []string{"order propose STEWARD", "order submit CHARTER"} {
		w.says(w.refused("name_used", "%s share.json", how).Message, "once more")
	}
	w.says(w.text("order list STEWARD"), "once more")
}

func TestLong_DuesThatAreRunAgainAreChargedOnceAndUndoNoLaterOrder(t *testing.T) {
	w := ownWorld(t, local.Spec{Nodes: 4})
	w.member("shop", "100")
	w.unheard("levy set STEWARD --monthly 10 --now")
	w.do("levy set STEWARD --monthly 3")
	said := w.refused("name_used", "levy set STEWARD --monthly 10 --now").Message
	w.says(said, "changed no rate", "without --now")
	w.equal("naming rates that are not in force", strings.Contains(said, "10.00"), false)
	w.says(w.text("overview STEWARD"), "members pay 3.00 a month")
	w.do("levy set STEWARD --monthly 10")
	w.says(w.text("overview STEWARD"), "members pay 10.00 a month")
	w.says(w.text("levy set STEWARD --monthly 10 --now"), "changed no rate")
	w.equal("the balance", w.balance("shop").Balance, -10_00)
	w.refused("name_used", "levy set STEWARD --monthly 11 --now")
}
