package e2e

import (
	"os"
	"regexp"
	"testing"
)

func TestLong_AClerksImportThatHasExpiredGoesOnWithTheSameKeys(t *testing.T) {
	w := twoOfThree(t)
	const run = "account import CHARTER --key clerk.key members.csv FIGURES"
	w.do("charter keygen --name clerk --key clerk.key --card clerk.json")
	w.do("clerk appoint STEWARD --key ada.key --limit 100000 --accounts 2000 clerk.json")
	w.write("members.csv", membersCSV(500))
	w.refused("not_allowed", "account import %s members.csv FIGURES --namesakes", asAda) // leaves a plan

	// As if the clerk had been cut off after the first order, over four weeks ago.
	w.write("part.json", regexp.MustCompile(`.*`).FindString(w.read("members.import/orders.json")))
	w.do("order sign %s part.json", asBen)
	w.do("order submit STEWARD part.json")
	w.check(os.Remove(w.path("members.import/orders.json")))
	w.write("members.import/plan.json", regexp.MustCompile(`"expires":[^,]*`).ReplaceAllString(w.read("members.import/plan.json"), `"expires":1`))

	w.equal("imported", w.do(run).Accounts, 500)
	w.equal("the accounts", w.do("overview STEWARD").Accounts, 500)
}
