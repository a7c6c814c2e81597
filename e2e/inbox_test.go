package e2e

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"

	"ferrowmere.coop/tallyline/app/local"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

const (
	asAda = "CHARTER --key ada.key"
	asBen = "CHARTER --key ben.key"
)

func (w *world) stands(proposal, state string) reply {
	w.Helper()
	r := w.do("order list STEWARD %s", proposal)
	w.equal("the state of "+proposal, r.State, state)
	return r
}

// trade has a member pay and sync until stop is called, which checks that every payment arrived.
func (w *world) trade() (stop func()) {
	shop := w.do("account open STEWARD --key ada.key --name shop --limit 0 --recovery shop.key").Account
	w.do("account open STEWARD --key ada.key --name buyer --limit 1000 --recovery buyer.key")
	w.do("device add CHARTER --recovery buyer.key --device phone")
	w.do("sync --device phone")
	var trader sync.WaitGroup
	done, paid := make(chan struct{}), 0
	trader.Go(func() {
		for {
			select {
			case <-done:
				return
			case <-w.Context().Done():
				return
			default:
			}
			if w.try("pay --device phone %s 0.01", shop).status == 0 {
				paid++
			}
			w.try("sync --device phone")
		}
	})
	w.Cleanup(trader.Wait)
	return func() {
		close(done)
		trader.Wait()
		w.do("sync --device phone")
		w.equal("the shop's takings", w.balance("shop").Balance, max(paid, 1))
	}
}

func TestOnlyAnOpeningThatWasDoneBeforeIsCalledRepeated(t *testing.T) {
	w := twoOfThree(t)
	isRepeated := func(line string) bool {
		return strings.Contains(w.text("%s --key ben.key --json", line), `"repeated":true`)
	}
	open, replace := "account open "+asAda+" --name farm --limit 100 --recovery ", "account replace-recovery "+asAda+" --account 10000119 --new new-"
	for _, command := range []string{open, replace} {
		w.do("%sa.key --propose", command)
		w.equal("only this run did it: "+command, isRepeated(command+"a.key"), false)
		w.do("order approve %s %s --namesakes", asBen, w.do("%sb.key --propose", command).Proposal)
		w.equal("it had been done: "+command, isRepeated(command+"b.key"), true)
	}
	w.do("%sc.key --propose", open)
	w.equal("this run gave the last signature of an opening", isRepeated(open+"c.key --propose"), false)
	rename := "account rename " + asAda + " 10000119 mill --propose"
	w.do("%s", rename)
	w.equal("this run gave the last signature", isRepeated(rename), false)
}

func TestAProposalOutlivesNodesAndIsCarriedOutOnce(t *testing.T) {
	w := twoOfThree(t)
	stop := w.trade()
	open := w.do("account open " + asAda + " --name farm --limit 100 --recovery farm.key --propose").Proposal
	w.Nodes[0].Kill()
	w.says(w.text("order list "+asBen), `by ada: waiting`, `open an account for "farm", with a credit limit of 100.00`)
	w.equal("approved by its proposer again", w.do("order approve %s %s", asAda, open).State, "waiting")
	var approvers sync.WaitGroup
	var replies [2]reply
	for i, who := range []string{asBen, "STEWARD"} {
		approvers.Go(func() { replies[i] = w.try("order approve %s %s", who, open) })
	}
	approvers.Wait()
	farm := w.stands(open, "done").Account
	w.equal("what the approvers were told", replies[0].Account+replies[1].Account, farm+farm)
	w.equal("the accounts", fmt.Sprint(w.do("overview STEWARD").Accounts), "3")
	w.do("device add CHARTER --recovery farm.key --account %s --device tablet", farm)
	w.refused("not_waiting", "order withdraw %s %s", asAda, open)
	stop()

	writeOff := w.do("account write-off %s %s 0 --propose", asAda, farm).Proposal
	w.Stop()
	w.restart()
	w.refused("not_closed", "order approve %s %s", asBen, writeOff)
	w.stands(writeOff, "refused")
}

func TestLong_ProposalsAreWithdrawnSignedOfflineAndEndWithTheirStewards(t *testing.T) {
	w := twoOfThree(t)
	fund := w.do("reserve fund %s 50 --propose", asAda).Proposal
	w.do("order list STEWARD %s --save fund.json", fund)
	w.equal("withdrawn", w.do("order withdraw %s %s", asAda, fund).State, "withdrawn")
	w.do("order sign %s fund.json", asBen)
	w.refused("not_allowed", "order submit CHARTER fund.json")
	w.refused("not_allowed", "order approve %s %s", asAda, fund)

	w.write("members.csv", membersCSV(900))
	members := w.do("account import %s members.csv FIGURES --propose", asAda).Proposal
	w.equal("the import", w.do("order approve %s %s", asBen, members).State, "done")
	w.do("account import %s members.csv FIGURES --propose", asAda)
	w.equal("lines of accounts.csv", strings.Count(w.read("members.import/accounts.csv"), "\n"), 901)
	w.equal("the accounts", fmt.Sprint(w.do("overview STEWARD").Accounts), "900")

	bens := w.do("reserve fund %s 70 --propose", asBen).Proposal
	overtaken := w.do("periods change %s --advance-percent 10 --propose", asAda).Proposal
	w.do("charter keygen --name dara --key dara.key --card dara.json")
	change := w.do("steward change %s --remove ben --add dara.json --propose", asAda).Proposal
	w.equal("with no countersignature", w.do("order approve STEWARD %s", change).State, "waiting")
	w.says(w.refused("not_allowed", "order approve CHARTER --key dara.key %s", change).Message, "--save FILE", "order sign")
	w.do("order list STEWARD %s --save change.json", change)
	w.says(w.text("order sign CHARTER --key dara.key change.json"), "Countersigned by dara.")
	w.equal("countersigned", w.do("order propose STEWARD change.json").State, "done")
	w.stands(change, "done")
	w.stands(members, "done")
	w.stands(overtaken, "refused")
	w.stands(bens, "refused")
	w.refused("superseded", "order approve %s %s", asAda, bens)
	again := w.do("reserve fund %s 70 --propose", asAda).Proposal
	w.equal("with the new steward's signature", w.do("order approve CHARTER --key dara.key %s", again).State, "done")
}

func TestTheClerkOpensAccountsAloneUntilDismissed(t *testing.T) {
	w := twoOfThree(t)
	const asClerk = "CHARTER --key clerk.key"
	w.do("charter keygen --name clerk --key clerk.key --card clerk.json")
	w.do("order approve %s %s", asBen, w.do("clerk appoint %s --limit 100 --accounts 4 clerk.json --propose", asAda).Proposal)
	w.refused("beyond_clerk", "account open %s --name farm --limit 100.01 --recovery farm.key", asClerk)
	w.do("account open %s --name farm --limit 100 --recovery farm.key", asClerk)
	w.write("many.csv", membersCSV(4))
	w.refused("beyond_clerk", "account import %s many.csv FIGURES", asClerk)
	w.write("few.csv", membersCSV(2))
	w.do("account import %s few.csv FIGURES", asClerk)
	w.do("account import %s few.csv FIGURES", asClerk)
	w.says(w.text("order list STEWARD"), "may still open 1 account,")
	w.refused("not_allowed", "overview %s", asClerk)
	w.do("clerk dismiss %s --key ben.key", asAda)
	w.refused("not_allowed", "account open %s --name mill --limit 1 --recovery mill.key", asClerk)
}

func TestLong_AClerkWhoWasMadeAStewardKeepsNothingOnceRemoved(t *testing.T) {
	w := twoOfThree(t)
	const appoint = "clerk appoint " + asAda + " --key ben.key --limit 500 --accounts 200 dara.json"
	w.do("charter keygen --name dara --key dara.key --card dara.json")
	w.do(appoint)
	w.do("steward change %s --key ben.key --key dara.key --add dara.json", asAda)
	w.do("steward change %s --key ben.key --remove dara", asAda)
	w.refused("not_allowed", "order list CHARTER --key dara.key")
	w.refused("not_allowed", "account open CHARTER --key dara.key --name thief --limit 500 --recovery thief.key")
	w.refused("stewards_key", appoint)
}

func TestOrdersThatCouldFailApartAreNotTakenTogether(t *testing.T) {
	w := twoOfThree(t)
	w.do("reserve fund STEWARD --key ada.key 40 --draft a.json")
	w.do("account write-off STEWARD --key ada.key 10000119 0 --draft b.json")
	w.write("both.json", w.read("a.json")+w.read("b.json"))
	w.refused("mixed_orders", "order propose STEWARD both.json")
	w.refused("mixed_orders", "order submit CHARTER both.json")
}

func TestNoWayOfFinishingAnImportSkipsTheCheckOfItsNames(t *testing.T) {
	w := twoOfThree(t)
	w.write("one.csv", "Name,Limit\nAna,1\n")
	proposal := w.do("account import %s one.csv FIGURES --propose", asAda).Proposal
	w.write("two.csv", "Name,Limit\nBo,1\nCy,1\n")
	w.refused("not_allowed", "account import %s two.csv FIGURES", asAda)
	w.do("order sign %s two.import/orders.json", asBen)
	for _, name := range []string{"Ana", "Bo"} {
		w.do("account open %s --key ben.key --name %s --limit 1 --recovery %[2]s.key", asAda, name)
	}

	approve, submit := "order approve "+asBen+" "+proposal, "order submit "+asBen+" two.import/orders.json"
	for _, line := range []string{approve, submit, "order propose " + asBen + " two.import/orders.json"} {
		w.refused("duplicates", "%s", line)
	}
	w.refused("usage", "order submit CHARTER two.import/orders.json")
	w.equal("the accounts", w.do("overview STEWARD").Accounts, 2)

	w.do("%s --namesakes", approve)
	w.do("order submit CHARTER two.import/orders.json --namesakes")
	w.do("%s", submit) // whose own accounts are no duplicates
	w.equal("the accounts", w.do("overview STEWARD").Accounts, 5)
}

func TestAnImportThatWaitedForASignatureChecksItsNamesAgain(t *testing.T) {
	w := twoOfThree(t)
	for name, text := range map[string]string{"late": "Name,Limit\nAna,1\nBo,1\n", "other": "Name,Limit\nCy,1\nDi,1\n"} {
		w.write(name+".csv", text)
		w.refused("not_allowed", "account import %s %s.csv FIGURES", asAda, name)
		w.do("order sign %s %s.import/orders.json", asBen, name)
	}
	w.do("account open STEWARD --key ada.key --name Bo --limit 1 --recovery bo.key")
	w.refused("duplicates", "account import %s late.csv FIGURES", asAda)
	w.equal("the accounts", w.do("overview STEWARD").Accounts, 1)

	w.do("order submit STEWARD other.import/orders.json")
	w.do("account import %s other.csv FIGURES", asAda) // whose own accounts are no duplicates
	w.do("account import %s late.csv FIGURES --namesakes", asAda)
	w.equal("the accounts", w.do("overview STEWARD").Accounts, 5)
}

// The keys are then no sign that this import opened the accounts. Nor is a list of accounts from before a loss.
func TestAnImportChecksItsNamesAgainThoughItHasTheMembersOwnKeysOrAnOldResult(t *testing.T) {
	w := twoOfThree(t)
	line := func(name string) string { return fmt.Sprintf("%s,1,%s\n", name, protocol.NewRecoveryKey(0).Public()) }
	two := "Name,Limit,Recovery\n" + line("Ana") + line("Bo")
	w.write("own.csv", two)
	w.write("old.csv", "Name,Limit\nCy,1\n")
	for _, name := range []string{"own", "old"} {
		w.refused("not_allowed", "account import %s %s.csv FIGURES", asAda, name)
		w.do("order sign %s %s.import/orders.json", asBen, name)
	}
	w.write("old.import/accounts.csv", "")
	w.write("more.csv", two+line("Cy"))
	w.do("account import STEWARD --key ada.key more.csv FIGURES")
	w.refused("duplicates", "account import %s own.csv FIGURES", asAda)
	w.refused("duplicates", "account import %s old.csv FIGURES", asAda)
	w.do("account import STEWARD --key ada.key more.csv FIGURES")
	w.equal("the accounts", w.do("overview STEWARD").Accounts, 3)
}

func TestOnlyTheLedgerSaysWhetherAnImportOfMembersOwnKeysWasCarriedOut(t *testing.T) {
	w := twoOfThree(t)
	line := func(name string) string { return fmt.Sprintf("%s,1,%s\n", name, protocol.NewRecoveryKey(0).Public()) }
	const head = "Name,Limit,Recovery\n"
	cut := line("Ana") + line("Bo")
	for name, lines := range map[string]string{"cut": cut, "sent": line("Di") + line("Ed")} {
		w.write(name+".csv", head+lines)
		w.refused("not_allowed", "account import %s %s.csv FIGURES", asAda, name)
		w.do("order sign %s %s.import/orders.json", asBen, name)
	}
	w.do("order submit STEWARD sent.import/orders.json")
	w.do("account import %s sent.csv FIGURES", asAda)

	// Whatever its folder says of earlier tries, none of them opened anything.
	w.write("cut.import/plan.json", strings.Replace(w.read("cut.import/plan.json"), "{", `{"sent":true,`, 1))
	w.write("more.csv", head+cut+line("Cy"))
	w.do("account import STEWARD --key ada.key more.csv FIGURES")
	w.refused("duplicates", "account import STEWARD --key ada.key cut.csv FIGURES")
	w.equal("the accounts", w.do("overview STEWARD").Accounts, 5)
}

func TestLong_AnImportThatTheClerkBeganCanBeProposed(t *testing.T) {
	w := twoOfThree(t)
	const asClerk = "CHARTER --key clerk.key"
	opened := func(want string) { w.equal("the accounts", fmt.Sprint(w.do("overview STEWARD").Accounts), want) }
	appoint := func(accounts int) {
		w.do("clerk appoint STEWARD --key ada.key --limit 100000 --accounts %d clerk.json", accounts)
	}
	w.do("charter keygen --name clerk --key clerk.key --card clerk.json")
	appoint(400)
	for i, name := range []string{"first", "second"} {
		w.write(name+".csv", membersCSV(500))
		w.refused("not_allowed", "account import %s %s.csv FIGURES --namesakes", asAda, name) // leaves a plan
		w.refused("beyond_clerk", "account import %s %s.csv FIGURES", asClerk, name)
		opened(fmt.Sprint(500 * i))

		// As if the clerk had been cut off after the first order.
		part, _, _ := strings.Cut(w.read(name+".import/orders.json"), "\n")
		w.write(name+".json", part)
		w.do("order sign %s %s.json", asBen, name)
		w.do("order submit CHARTER %s.json --namesakes", name)
		if name == "first" {
			proposal := w.do("account import %s first.csv FIGURES --propose", asAda).Proposal
			w.says(w.text("order list "+asBen), "waiting", "carried out: 1 of its 2 orders")
			w.equal("approved", w.do("order approve STEWARD %s", proposal).State, "done")
		} else {
			w.do("account import %s second.csv FIGURES", asClerk)
		}
		opened(fmt.Sprint(500 * (i + 1)))
	}
}

func TestAWithdrawnImportIsMendedAndAFinishedOneGivesItsKeys(t *testing.T) {
	w := twoOfThree(t)
	const run = "account import " + asAda + " members.csv FIGURES"
	w.write("members.csv", "name,limit\nDee,10\nEd,9000\nFay,10\n")
	for range 2 { // A withdrawn file can be proposed again, mended or not.
		typo := w.do(run + " --propose")
		w.equal("the state", typo.State, "waiting")
		w.do("order withdraw %s %s", asAda, typo.Proposal)
	}
	w.write("members.csv", "name,limit\nDee,10\nEd,90\nFay,10\n")
	w.do("order approve %s %s", asBen, w.do(run+" --propose").Proposal)
	for _, flag := range []string{" --propose", ""} {
		w.equal("imported", w.do("%s", run+flag).Accounts, 3)
	}
	w.says(w.read("members.import/accounts.csv"), "Ed,10000216,90.00,")
}

func TestAnApproverReadsNamesAndRowsAndIsWarnedOfDuplicates(t *testing.T) {
	w := twoOfThree(t)
	for _, file := range []string{"adas.csv", "bens.csv"} {
		w.write(file, "name,limit\nHal Ito,10\nEd Low,77\nIda Jo,100\n")
	}
	adas := w.do("account import %s adas.csv FIGURES --propose", asAda).Proposal
	w.says(w.text("order list %s %s --save adas.json", asBen, adas), "Ed Low", "77.00")
	w.says(w.text("order show CHARTER adas.json"), "Ed Low", "77.00")
	w.refused("duplicates", "account import %s bens.csv FIGURES --propose", asBen)
	bens := w.do("account import %s bens.csv FIGURES --propose --namesakes", asBen).Proposal
	hal := w.do("order approve STEWARD %s", adas).Account
	w.refused("duplicates", "order approve STEWARD %s", bens)
	w.equal("different members after all", w.do("order approve STEWARD %s --namesakes", bens).State, "done")

	w.write("limits.csv", "account,limit\n"+hal+",55\n")
	w.says(w.text("order list %s %s", asBen, w.do("account limits %s limits.csv --propose", asAda).Proposal), "Hal Ito", "10.00", "55.00")
	closing := w.do("account close %s %s --propose", asAda, hal).Proposal
	w.says(w.text("order list %s", asBen), `close account `+hal+` ("Hal Ito")`)
	w.do("order approve %s %s", asBen, closing)
	w.says(w.text("account list STEWARD %s", hal), "Hal Ito", "closed")
	w.refused("closed", "account limit STEWARD --key ada.key --account %s 300", hal)
	w.says(w.text("account reinstate STEWARD --key ada.key --account %s", hal), "reopen")
}

func TestLoweringTheThresholdWarnsOfOldProposals(t *testing.T) {
	w := twoOfThree(t)
	w.says(w.text("steward change %s --threshold 1 --propose", asAda), "withdraw any that were declined")
}

func TestALaterStewardWhoIsOfflineIsToldWhichFileToCopy(t *testing.T) {
	w := ownWorld(t, local.Spec{Nodes: 4})
	w.write("charter.json", string(fixture.Must(os.ReadFile(w.CharterFile()))))
	w.do("charter keygen --name dara --key dara.key --card dara.json")
	w.do("steward change STEWARD --key dara.key --add dara.json --timeout 100s")
	w.do("reserve fund STEWARD 5 --draft fund.json")
	const sign = "order sign --charter charter.json --key dara.key fund.json"
	w.says(w.refused("not_allowed", sign).Message, "charter.json.handovers")
	w.write("charter.json.handovers", string(fixture.Must(os.ReadFile(w.CharterFile()+".handovers"))))
	w.do(sign)
}

func TestAProposalIsDeclinedOnceTooFewAreLeftToSignIt(t *testing.T) {
	w := twoOfThree(t)
	proposal := w.do("reserve fund STEWARD 500 --propose").Proposal
	w.says(w.text("order decline CHARTER --key ada.key %s", proposal), ": waiting", "Declined by ada.")
	w.says(w.text("order decline CHARTER --key ben.key %s", proposal), ": declined", "Declined by ada, ben.")
	w.refused("not_allowed", "order approve STEWARD %s", proposal)
	again := w.do("reserve fund STEWARD 500 --propose").Proposal
	w.says(w.text("order approve CHARTER --key ada.key %s", again), ": done")
}
