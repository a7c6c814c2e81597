package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/dial"
	"ferrowmere.coop/tallyline/client/wire"
	"ferrowmere.coop/tallyline/internal/platform/keyfile"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// A steward mistypes the dues, and the command times out without any node taking the order. No node lies.
// The corrected command must not itself send the mistake, which charges every member and cannot be undone.
func TestLong_CorrectingTheDuesDoesNotChargeTheMistake(t *testing.T) {
	w := newFrontedWorld(t)
	w.open("shop", "1000")
	kept := w.timesOut(noQuorum, "levy set %s --monthly 500 --now", adaAndBen)
	w.do("levy set %s --monthly 5.00 --now", adaAndBen)
	w.deliver(kept) // nor may a liar
	w.equal("the balance, less any dues that are owed", w.net("shop"), "-5.00")
}

// No node lies here either. An order about one account must not send a list that was given up, and so undo what other
// stewards have done since to another account.
func TestLong_AnOrderDoesNotSendAListThatWasGivenUp(t *testing.T) {
	w := newFrontedWorld(t)
	shop, farm := w.open("shop", "100"), w.open("farm", "100")
	w.write("limits.csv", fmt.Sprintf("account,limit\n%s,900\n%s,900\n", shop, farm))
	w.timesOut(noQuorum, "account limits %s limits.csv", adaAndBen)
	w.do("account limit %s --account %s 0", benAndCy, farm)
	w.do("account limit %s --account %s 50", adaAndBen, shop)
	w.equal("the farm's limit", w.balance("farm").Limit, 0)
}

// The member does just what the message says, with one key file, and later pauses the account because a phone was stolen.
func TestLong_AWithheldResumeDoesNotLiftALaterPause(t *testing.T) {
	w := newFrontedWorld(t)
	w.open("farm", "100")
	w.do("device add CHARTER --recovery farm.key --device stolen")
	w.do("account pause CHARTER --recovery farm.key")
	kept := w.timesOut(noQuorum, "account resume CHARTER --recovery farm.key")
	w.do("account resume CHARTER --recovery farm.key")
	w.do("account pause CHARTER --recovery farm.key")
	w.deliver(kept)
	w.equal("why the thief gets no refill", w.do("sync --device stolen").NoRefill, "paused")
}

func TestLong_AWithheldCapDoesNotLiftALaterOne(t *testing.T) {
	w := newFrontedWorld(t)
	w.open("farm", "100")
	phone := w.do("device add CHARTER --recovery farm.key --device phone").Device
	kept := w.timesOut(noQuorum, "device cap CHARTER --recovery farm.key %d none", phone)
	w.do("device cap CHARTER --recovery farm.key %d none", phone)
	w.do("device cap CHARTER --recovery farm.key %d 5", phone)
	w.deliver(kept)
	w.equal("the cap is still 5.00", w.shows("farm", `"cap":500,`), true)
}

// However the first order was given, it must not undo one that the stewards gave after it and saw done.
func TestLong_AWithheldOrderDoesNotUndoALaterOne(t *testing.T) {
	w := newFrontedWorld(t)
	for name, first := range map[string]func(account string) [][]byte{
		"direct": func(account string) [][]byte {
			return w.timesOut(noQuorum, "account limit %s --account %s 900", adaAndBen, account)
		},
		"approved": func(account string) [][]byte {
			proposal := w.do("account limit %s --account %s 900 --propose", onlyBen, account).Proposal
			return w.timesOut(noQuorum, "order approve %s %s", onlyAda, proposal)
		},
		"submitted": func(account string) [][]byte {
			w.do("account limit %s --account %s 900 --draft raise.json", benAndCy, account)
			return w.timesOut(noQuorum, "order submit CHARTER raise.json --key ben.key")
		},
	} {
		account := w.open(name, "100")
		kept := first(account)
		w.do("order approve CHARTER --key cy.key %s", w.do("account limit %s --account %s 50 --propose", onlyBen, account).Proposal)
		w.deliver(kept)
		w.equal("the limit, after an older order that was "+name, w.balance(name).Limit, 50_00)
	}
}

// One steward's signature was too few when it was given, and the others declined. It must not become an order later.
func TestLong_ALowerThresholdDoesNotReviveADeclinedProposal(t *testing.T) {
	w := newFrontedWorld(t)
	w.fund()
	shop := w.open("shop", "1000")
	kept := w.during(noTrouble, func() { w.do("cooperative pay %s %s 400 --ref declined --propose", onlyAda, shop) })
	w.do("levy charge %s 50 --propose", onlyAda)
	w.do("steward change %s --threshold 1 --timeout 100s", benAndCy)

	w.do("levy set %s --monthly 0 --propose", onlyBen) // No liar is needed for this one.
	before := w.net("shop")
	w.equal("the balance, after the dues were set to nothing", before, "0.00")
	w.deliver(kept)
	w.equal("what the declined pay-out paid", w.net("shop")-before, "0.00")
}

// The clerk is told that the account was not opened, and the command deletes its recovery key.
func TestLong_AnOpeningThatTheClerkWasRefusedIsNotCarriedOutLater(t *testing.T) {
	w := newFrontedWorld(t)
	w.do("charter keygen --name kit --key kit.key --card kit.json")
	w.do("clerk appoint %s --limit 100 --accounts 1 kit.json", adaAndBen)
	const open = "account open CHARTER --key kit.key --limit 100 --name %s --recovery %[1]s.key"
	w.do(open, "farm")
	kept := w.during(noTrouble, func() { w.refused("beyond_clerk", open, "shop") })
	w.do("clerk appoint %s --limit 100 --accounts 10 kit.json", adaAndBen) // as the refusal advises
	w.do(open, "shop")
	w.deliver(kept)
	w.equal("the accounts", w.do("overview %s", onlyAda).Accounts, 2)
}

// Either the refusal is final, or the new key must be kept. If a node has the order carried out later, that key is the only way into the account.
func TestLong_ARecoveryKeyIsNotDeletedWhileItsOrderMayTakeEffect(t *testing.T) {
	w := newFrontedWorld(t)
	account := fixture.Must(protocol.ParseAccount(w.open("farm", "100")))
	w.do("account replace-recovery CHARTER --recovery farm.key --new second.key")
	transport := dial.New(dial.Options{})
	defer transport.Close()
	c := client.New(w.Roster, transport, client.Options{})
	key := fixture.Must(keyfile.ReadRecovery(w.path("second.key"))).Private()
	for range 300 { // as whoever has seen the key can
		if _, err := c.Order(w.Context(), protocol.Action{Kind: protocol.Resume, Account: account}, key); err != nil {
			break
		}
	}
	r := w.try("account replace-recovery CHARTER --recovery second.key --new third.key")
	if _, err := os.Stat(w.path("third.key")); err != nil && strings.Contains(r.Message, "may yet take effect") {
		t.Errorf("the new key was deleted, and the command said: %s", r.Message)
	}
}

// A wage times out, and the stewards see that it arrived. They then pay a second. It must be paid, or else be refused.
func TestLong_AnEqualPayOutIsNotCalledDoneAndLeftUnpaid(t *testing.T) {
	w := newFrontedWorld(t)
	w.fund()
	pay := fmt.Sprintf("cooperative pay %s %s 30", adaAndBen, w.open("shop", "0"))
	w.equal("the error with no reference", w.try("%s", pay).Error, "usage") // so no command has to guess
	w.timesOut(answersLost, "%s --ref week-1", pay)
	w.eventually("the first wage", func() bool { return w.balance("shop").Balance == 30_00 })
	w.do("%s --ref week-2", pay)
	w.equal("the balance after two wages", w.balance("shop").Balance, 60_00)
}

// One invoice is paid once, however its command is run again. A failure must not move money.
func TestLong_APayOutThatIsRunAgainIsPaidOnce(t *testing.T) {
	w := newFrontedWorld(t)
	w.fund()
	const pay = "cooperative pay %s %s 30 --ref invoice-7"

	later := w.open("later", "0")
	w.timesOut(noQuorum, pay, adaAndBen, later)
	for _, path := range fixture.Must(filepath.Glob(w.path("ada.key.*"))) { // The outage lasts an hour.
		w.check(os.Chtimes(path, time.Time{}, time.Now().Add(-61*time.Minute)))
	}
	if r := w.try(pay, adaAndBen, later); r.status != 0 {
		w.equal("what a command paid that failed with "+r.Error, w.balance("later").Balance, 0)
		w.do(pay, adaAndBen, later)
	}
	w.equal("the balance, after trying until it succeeded", w.balance("later").Balance, 30_00)

	others := w.open("others", "0")
	w.timesOut(answersLost, pay, adaAndBen, others)
	w.try(pay, benAndCy, others)
	w.equal("the balance, after Ben and Cy tried in Ada's absence", w.balance("others").Balance, 30_00)
}

// Each of two stewards proposes what the board has decided, and approves what waits in the inbox.
func TestLong_TwoProposalsOfTheSameDuesChargeOneMonth(t *testing.T) {
	w := newFrontedWorld(t)
	w.open("shop", "100")
	adas := w.do("levy charge %s 5 --propose", onlyAda).Proposal
	bens := w.try("levy charge %s 5 --propose", onlyBen).Proposal
	w.do("order approve %s %s", onlyBen, adas)
	if bens != "" {
		w.try("order approve %s %s", onlyAda, bens)
	}
	w.equal("the balance, less any dues that are owed", w.net("shop"), "-5.00")
}

// docs/cli.md: `device add` gives its answer again until the device has had a grant.
func TestLong_AddingAPublicKeyAgainGivesItsAnswerAgain(t *testing.T) {
	w := newFrontedWorld(t)
	w.open("farm", "100")
	add := "device add CHARTER --recovery farm.key --name phone --public-key " + w.do("device new CHARTER --device phone").PublicKey
	w.timesOut(answersLost, "%s", add)
	w.eventually("the device", func() bool { return w.shows("farm", `"phone"`) })
	w.equal("the second run's error", w.try("%s", add).Error, "")
}

// The steward would hand the member a key that opens nothing.
func TestLong_ARecoveryKeyThatHasBeenReplacedIsNotCalledTheAccounts(t *testing.T) {
	w := newFrontedWorld(t)
	farm := w.open("farm", "100")
	const replace = "account replace-recovery %s --account %s --new %s"
	w.timesOut(answersLost, replace, adaAndBen, farm, "adas.key")
	w.eventually("the first key", func() bool { return w.try("balance CHARTER --recovery adas.key").status == 0 })
	w.do(replace, benAndCy, farm, "bens.key")
	if w.try(replace, adaAndBen, farm, "adas.key").status == 0 {
		w.equal("reading with the key that was called the account's", w.try("balance CHARTER --recovery adas.key").Error, "")
	}
}

// `account limit` is refused with `closed`. A list must not say that it set the same limit.
func TestLong_AListOfLimitsIsNotCalledDoneWhenALineWasSkipped(t *testing.T) {
	w := newFrontedWorld(t)
	shop := w.open("shop", "100")
	w.write("limits.csv", "account,limit\n"+shop+",900\n")
	proposal := w.do("account limits %s limits.csv --propose", onlyAda).Proposal
	w.do("account close %s %s", benAndCy, shop)
	if w.try("order approve %s %s", onlyBen, proposal).State == "done" {
		w.equal("the limit that was said to be set", w.balance("shop").Limit, 900_00)
	}
}

// docs/operations.md: if a change of committee is refused, nothing changes. The node that was asked must not be able to have it made minutes later.
func TestLong_AChangeOfCommitteeThatWasRefusedIsNotMadeLater(t *testing.T) {
	w := newFrontedWorld(t)
	w.write("card.json", string(fixture.Must(json.Marshal(fixture.Must(w.AddNode())))))
	kept := w.during(noTrouble, func() {
		w.refused("node_not_ready", "committee change %s --remove node3 --add card.json --timeout 100s", adaAndBen)
	})
	w.startUnseated(w.Nodes[4]) // Its operator is late.
	for end := time.Now().Add(10 * time.Second); time.Now().Before(end) && w.do("committee show CHARTER").Epoch == 0; time.Sleep(time.Second) {
		w.deliver(kept)
	}
	w.equal("the epoch", w.do("committee show CHARTER").Epoch, 0)
}

// The steward reaches a liar, and an honest node that has just been cut off, so reads are a block old.
// A line of `account limits` then seems to hold already. The command must set the limit, or fail.
func TestLong_AListOfLimitsIsNotSkippedOnAnOldRead(t *testing.T) {
	w := newFrontedWorld(t)
	shop := w.open("shop", "100")
	w.write("limits.csv", "account,limit\n"+shop+",100\n")
	opened, status := w.do("balance CHARTER --recovery shop.key"), wire.Request{Method: wire.Status}.Encode()
	time.Sleep(time.Second) // for every node to have the certificate
	old := [][]byte{w.pass(0, status), w.pass(1, status)}
	w.do("account limit %s --account %s 900", benAndCy, shop)

	w.lag(old)
	r := w.try("account limits %s limits.csv --timeout 5s", adaAndBen)
	if w.lag(nil); r.status == 0 {
		w.equal("the limit, after the command succeeded", w.balance("shop").Limit, opened.Limit)
	}
}

func TestAnImportThatAChangeOfStewardsCutsShortIsFinishedAndOpensNothingTwice(t *testing.T) {
	w := twoOfThree(t)
	w.write("members.csv", membersCSV(protocol.MaxOpenings+1))
	w.do("account import %s members.csv FIGURES --propose", asAda)
	w.refused("not_allowed", "account import %s members.csv FIGURES", asAda)
	first, _, _ := strings.Cut(w.read("members.import/orders.json"), "\n")
	w.write("first.json", first)
	w.do("order sign %s first.json", asBen)
	w.do("order submit STEWARD first.json")
	w.do("steward change %s --key ben.key --threshold 1 --timeout 100s", asAda)
	w.says(w.text("steward change %s --key ben.key --threshold 1 --json", asAda), `"repeated":true`)
	for range 2 {
		w.do("account import %s members.csv FIGURES --propose", asAda)
		w.equal("the accounts", w.do("overview STEWARD").Accounts, protocol.MaxOpenings+1)
		w.equal("lines of accounts.csv", strings.Count(w.read("members.import/accounts.csv"), "\n"), protocol.MaxOpenings+2)
	}
}

// The first try was carried out, so the second must not say only that the order is not allowed.
func TestLong_ASecondTryAfterTheThresholdHasRisenDoesNotDenyTheFirst(t *testing.T) {
	w := newFrontedWorld(t)
	w.fund()
	shop := w.open("shop", "100")
	limit, pay := "account limit "+adaAndBen+" --account "+shop+" 5", "cooperative pay "+adaAndBen+" "+shop+" 5 --ref rent"
	w.timesOut(answersLost, "%s", limit)
	w.timesOut(answersLost, "%s", pay)
	w.eventually("both orders", func() bool { return w.balance("shop").Limit == 5_00 && w.balance("shop").Balance == 5_00 })
	w.do("steward change %s --threshold 3 --timeout 100s", benAndCy)
	w.says(w.refused("stewards_changed", "%s", limit).Message, "may have been carried out")
	w.says(w.text("%s --json", pay), `"repeated":true`)
	w.refused("not_allowed", "%s2", pay)
	w.refused("not_allowed", "account limit %s --account %s 5", onlyAda, shop)
}

// Named by its amount, a second write-off of the same size was called done, and a corrected one did not void the mistake.
func TestAWriteOffNeedsAReferenceOfItsOwn(t *testing.T) {
	w := twoOfThree(t)
	const both = asAda + " --key ben.key"
	w.do("account open %s --name farm --limit 100 --recovery farm.key", both)
	leaver := w.do("account open %s --name leaver --limit 100 --recovery leaver.key", both).Account
	w.do("levy set %s --monthly 100 --now", both)
	w.do("account close %s %s", both, leaver)
	writeOff := "account write-off " + both + " " + leaver
	w.refused("no_reference", "%s 30", writeOff)
	w.do("%s 40 --ref first --draft mistake.json", writeOff)
	for _, ref := range []string{"first", "second", "second"} {
		w.do("%s 30 --ref %s", writeOff, ref)
	}
	w.refused("name_used", "order submit CHARTER mistake.json")
	w.equal("the leaver's balance", w.balance("leaver").Balance, -40_00)
}

// The clerk is appointed again for just the accounts that are left, as the refusal advises.
func TestAClerksImportIsFinishedAfterTheClerkIsAppointedForTheRest(t *testing.T) {
	w := twoOfThree(t)
	const appoint, run = "clerk appoint " + asAda + " --key ben.key --limit 100000 --accounts %d clerk.json", "account import CHARTER --key clerk.key members.csv FIGURES"
	w.do("charter keygen --name clerk --key clerk.key --card clerk.json")
	w.write("members.csv", membersCSV(protocol.MaxOpenings+1))
	w.refused("not_allowed", "account import %s members.csv FIGURES", asAda)
	first, _, _ := strings.Cut(w.read("members.import/orders.json"), "\n")
	w.write("first.json", first)
	w.do("order sign %s first.json", asBen)
	w.do("order submit STEWARD first.json")
	w.do(appoint, 1)
	for range 2 {
		w.do(run)
		w.equal("the accounts", w.do("overview STEWARD").Accounts, protocol.MaxOpenings+1)
		w.equal("lines of accounts.csv", strings.Count(w.read("members.import/accounts.csv"), "\n"), protocol.MaxOpenings+2)
	}
}

// A command that reaches too few nodes to read a block sends nothing, so only a node in front can make its first try arrive.
func TestLong_AnOpeningWhoseFirstTryArrivesEarlyOrLateIsMadeOnce(t *testing.T) {
	w := newFrontedWorld(t)
	accounts := 0
	for name, trouble := range map[string]frontTrouble{"early": answersLost, "late": noQuorum} {
		for _, propose := range []string{"", "--propose"} {
			accounts++
			open := fmt.Sprintf("account open %s --name %s --limit 1 --recovery %d.key %s", adaAndBen, name, accounts, propose)
			kept := w.timesOut(trouble, "%s", open)
			account := w.do("%s", open).Account
			w.deliver(kept)
			w.do("balance CHARTER --recovery %d.key --account %s", accounts, account)
			w.equal("the accounts", w.do("overview %s", onlyAda).Accounts, accounts)
		}
	}
}

// A command waits for a quorum's certificates before it dates an order. That must leave it time to send the order.
func TestLong_EveryKindOfOrderIsSentWithinAShortTimeoutThoughNodesAreSilent(t *testing.T) {
	w := newFrontedWorld(t)
	shop := w.open("shop", "100")
	w.do("account limit %s --account %s 900 --draft raise.json", benAndCy, shop)
	for _, command := range []string{
		"order submit CHARTER raise.json",
		fmt.Sprintf("account limit %s --account %s 50", adaAndBen, shop),
		fmt.Sprintf("cooperative pay %s %s 4 --ref invoice", adaAndBen, shop),
	} {
		var sent [][]byte
		for try := 0; len(sent) == 0 && try < 5; try++ { // A busy machine may not get as far as sending.
			sent = w.during(fewInReach, func() { w.try("%s --timeout 4s", command) })
		}
		if len(sent) == 0 {
			t.Errorf("`%s` sent nothing", command)
		}
	}
}

// The key is replaced, but a kept order's success is believed only with a quorum's status.
func TestLong_AMemberWhoReachesFewNodesKeepsTheNewRecoveryKeyAndCanFinish(t *testing.T) {
	w := newFrontedWorld(t)
	w.open("shop", "0")
	const replace = "account replace-recovery CHARTER --recovery shop.key --new new.key"
	var told reply
	var sent [][]byte
	for timeout := 4; len(sent) == 0 && timeout < 100; timeout *= 2 { // A busy machine may not get as far as sending.
		sent = w.during(fewInReach, func() { told = w.refused("unavailable", "%s --timeout %ds", replace, timeout) })
	}
	w.says(told.Message, "keep new.key", "may yet take effect", "run the same command again")
	key := w.read("new.key")
	w.deliver(sent)
	w.do("balance CHARTER --recovery new.key")
	w.timesOut(fewInReach, replace)
	w.do(replace)
	w.equal("the key is the one first written", w.read("new.key") == key, true)
	w.do("balance CHARTER --recovery new.key")
	w.refused("not_allowed", "balance CHARTER --recovery shop.key")
}
