package e2e

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"ferrowmere.coop/tallyline/internal/app/local"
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
		w.do("order submit CHARTER late.json")
		w.equal("the limit after "+later, w.balance("shop").Limit, 0)
	}
}

func TestLong_AnUnansweredApprovalCannotUndoTheStewardsNext(t *testing.T) {
	w := twoOfThree(t)
	shop := w.do("account open STEWARD --key ada.key --name shop --limit 0 --recovery shop.key").Account
	raise := w.do("account limit %s --account %s 900 --propose", asAda, shop).Proposal
	w.do("order list STEWARD %s --save raise.json", raise)
	w.withheld("late.json", "order propose STEWARD raise.json")
	w.do("order approve STEWARD %s", w.do("account limit %s --account %s 50 --propose", asAda, shop).Proposal)
	w.do("order submit CHARTER late.json")
	w.equal("the limit", w.balance("shop").Limit, 50_00)
	left, _ := filepath.Glob(w.path("*.unanswered"))
	w.equal("orders left", append(left, w.unanswered()...), "[]")
}

func TestLong_DuesThatAreRunAgainAreInForceAndChargedOnce(t *testing.T) {
	w := ownWorld(t, local.Spec{Nodes: 4})
	w.member("shop", "100")
	w.withheld("late.json", "levy set STEWARD --monthly 10 --now")
	w.do("levy set STEWARD --monthly 0")
	w.do("levy set STEWARD --monthly 10 --now")
	w.says(w.text("overview STEWARD"), "members pay 10.00 a month")
	w.equal("the balance", w.balance("shop").Balance, -10_00)
	w.equal("orders left", w.unanswered(), "[]")
}

func TestLong_NextWeeksWageIsNotTakenForASecondTryIfItTimesOutToo(t *testing.T) {
	w := ownWorld(t, local.Spec{Nodes: 4})
	w.member("ada", "100")
	pay := "cooperative pay STEWARD " + w.member("shop", "0") + " 30"
	w.do("levy set STEWARD --monthly 100 --now")
	w.withheld("late.json", "%s", pay)
	w.do("order submit CHARTER late.json")
	w.check(os.Chtimes(w.unanswered()[0], time.Time{}, time.Now().AddDate(0, 0, -7)))
	w.withheld("again.json", "%s", pay)
	w.unheard(pay) // nor if that is not heard
	w.refused("done_before", "%s", pay)
}
