package e2e

import (
	"os"
	"regexp"
	"testing"
)

// expiredImport leaves an import of 500 members that expired once its first order was carried out.
func expiredImport(w *world) {
	w.write("members.csv", membersCSV(500))
	w.refused("not_allowed", "account import %s members.csv FIGURES", asAda)
	w.write("part.json", regexp.MustCompile(`.*`).FindString(w.read("members.import/orders.json")))
	w.do("order sign %s part.json", asBen)
	w.do("order submit STEWARD part.json")
	w.check(os.Remove(w.path("members.import/orders.json")))
	w.write("members.import/plan.json", regexp.MustCompile(`"expires":[^,]*`).ReplaceAllString(w.read("members.import/plan.json"), `"expires":1`))
}

func TestLong_AnExpiredImportIsDraftedAgainBeforeItAsksForSignatures(t *testing.T) {
	w := twoOfThree(t)
	expiredImport(w)
	w.refused("not_allowed", "account import %s members.csv FIGURES", asAda)
	w.do("order sign %s members.import/orders.json", asBen)
	w.equal("imported", w.do("account import %s members.csv FIGURES", asAda).Accounts, 500)
	w.equal("the accounts", w.do("overview STEWARD").Accounts, 500)
}

func TestLong_ApprovingAPartDoneImportPassesOverItsOwnAccounts(t *testing.T) {
	w := twoOfThree(t)
	expiredImport(w)
	w.do("order approve %s %s", asBen, w.do("account import %s members.csv FIGURES --propose", asAda).Proposal)
	w.equal("the accounts", w.do("overview STEWARD").Accounts, 500)
}

func TestLong_ApprovingAPartDoneImportFindsANamesakeInWhatIsLeft(t *testing.T) {
	w := twoOfThree(t)
	expiredImport(w)
	w.refused("not_allowed", "account import %s members.csv FIGURES", asAda)
	proposal := w.do("account import %s members.csv FIGURES --propose", asAda).Proposal
	lines := regexp.MustCompile(`.+`).FindAllString(w.read("members.csv"), -1)
	w.write("late.csv", lines[0]+"\n"+lines[450]+"\n")
	w.do("account import STEWARD --key ada.key late.csv FIGURES --namesakes")
	w.refused("duplicates", "order approve %s %s", asBen, proposal)
	w.equal("the accounts", w.do("overview STEWARD").Accounts, 401)
}
