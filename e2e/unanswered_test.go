package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"ferrowmere.coop/tallyline/app/local"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
)

// withheld writes a command's signed order to a file, as a lying node might have kept it.
func (w *world) withheld(file, format string, args ...any) {
	w.Helper()
	_ = os.Remove(w.path(file))
	w.do(format+" --draft "+file, args...)
}

func TestLong_EveryCommandThatTimesOutOrIsKilledCountsOnceWhenItIsRunAgain(t *testing.T) {
	w := twoOfThree(t)
	const both = "STEWARD --key ada.key"
	shop := w.do("account open %s --name shop --limit 0 --recovery shop.key", both).Account
	w.do("account open %s --name rich --limit 1000 --recovery rich.key", both)
	w.do("levy charge %s 100 --ref first", both)
	w.write("limits.csv", "account,limit\n"+shop+",5\n")
	w.do("charter keygen --name kit --key kit.key --card kit.json")
	commands := []string{
		"levy charge KEYS 100",
		"cooperative pay KEYS " + shop + " 10 --ref a",
		"account open KEYS --name farm --limit 0 --recovery farm.key",
		"cooperative pay KEYS " + shop + " 1 --ref b --propose",
		"cooperative pay STEWARD " + shop + " 2 --ref c --propose",
		"account limit STEWARD --account " + shop + " 3 --propose",
		"account limits STEWARD limits.csv --propose",
		"account open STEWARD --name mill --limit 0 --recovery mill.key --propose",
		"clerk appoint STEWARD --limit 1 --accounts 1 kit.json --propose",
	}
	// The first try of each that can be drafted has reached a node, which delivers it as far as its signatures take it.
	var held []string
	for i, line := range commands {
		if !strings.Contains(line, "account open") {
			held = append(held, fmt.Sprint(i, ".json"))
			w.withheld(held[len(held)-1], "%s", strings.TrimSuffix(strings.Replace(line, "KEYS", both, 1), " --propose"))
		}
	}
	for _, node := range w.Nodes[1:] {
		node.Pause()
	}
	var first sync.WaitGroup
	for _, line := range commands[1:] {
		first.Go(func() { w.refused("unavailable", "%s --timeout 10s", strings.Replace(line, "KEYS", both, 1)) })
	}
	killed := w.command(strings.Replace(commands[0], "KEYS", both, 1) + " --timeout 100s")
	w.check(killed.Start())
	first.Wait()
	w.check(killed.Process.Kill())
	_ = killed.Wait()
	for _, node := range w.Nodes[1:] {
		node.Resume()
	}
	for _, path := range held {
		w.do("order propose STEWARD %s --timeout 100s", path)
	}
	for _, line := range commands {
		w.do("%s --timeout 100s", strings.Replace(line, "KEYS", "CHARTER --key ada.key --key "+w.StewardFile(), 1))
	}
	w.equal("proposals that still wait", strings.Count(w.text("order list STEWARD"), ": waiting"), 5) // one for each command with a single key
	w.equal("the accounts", w.do("overview STEWARD").Accounts, 3)
	w.equal("months charged", strings.Count(w.text("statement CHARTER --recovery rich.key --json"), `"dues"`), 2)
	paid := func() int { return strings.Count(w.text("statement CHARTER --recovery shop.key --json"), `"pay_out"`) }
	w.equal("pay-outs", paid(), 2)
	w.equal("orders left beside the keys", fixture.Must(filepath.Glob(w.path("*.order"))), []string{w.path("mill.key.order")}) // which waits
	w.do("cooperative pay %s %s 10 --ref d", both, shop)
	w.equal("pay-outs, with one more on purpose", paid(), 3)
}

func TestLong_AnUnansweredOrderCannotUndoALaterOne(t *testing.T) {
	w := ownWorld(t, local.Spec{Nodes: 4})
	shop := w.member("shop", "100")
	w.write("limits.csv", "account,limit\n"+shop+",100\n")
	limit := "account limit STEWARD --account " + shop
	for _, later := range []string{limit + " 100", "account limits STEWARD limits.csv"} {
		w.withheld("late.json", "%s 900", limit)
		w.do("%s", later)
		w.refused("superseded", "order submit CHARTER late.json")
		w.equal("the limit after "+later, w.balance("shop").Limit, 100_00)
	}

	w.withheld("late.json", "%s 900", limit)
	w.do("order submit CHARTER late.json")
	w.do("%s 100 --draft other.json", limit) // as if by another steward
	w.do("order submit CHARTER other.json")
	w.do("%s 900", limit)
	w.equal("the limit, set again", w.balance("shop").Limit, 900_00)
}

func TestLong_AHandoverWhoseCommandIsKilledBeforeItCanSaySoIsMadeOnce(t *testing.T) {
	w := ownWorld(t, local.Spec{Nodes: 4})
	change := w.command("secret change STEWARD --timeout 100s")
	full, stdout, err := os.Pipe() // Nobody reads it, so the command cannot print its answer.
	w.check(err)
	defer full.Close()
	defer stdout.Close()
	w.check(stdout.SetWriteDeadline(time.Now().Add(time.Second)))
	_, _ = stdout.Write(make([]byte, 4<<20))
	change.Stdout = stdout
	w.check(change.Start())
	w.eventually("the handover", func() bool { return w.try("committee show CHARTER").Epoch == 1 })
	w.check(change.Process.Kill())
	_ = change.Wait()
	w.do("secret change STEWARD --timeout 100s")
	w.equal("the epoch", w.do("committee show CHARTER").Epoch, 1)
	w.do("secret change STEWARD --again --timeout 100s")
	w.equal("the epoch, after another on purpose", w.do("committee show CHARTER").Epoch, 2)
}

func TestLong_ANewSecretThatArrivesDuringTheSecondTryIsReportedAsMade(t *testing.T) {
	w := newFrontedWorld(t)
	for epoch, flags := range []string{"", " --again"} {
		change := "secret change " + adaAndBen + flags
		first := w.timesOut(noQuorum, "%s", change)
		w.during(noQuorum, func() {
			var second sync.WaitGroup
			defer second.Wait()
			var said reply
			second.Go(func() { said = w.try("%s --timeout 100s", change) })
			w.eventually("the second order", func() bool {
				w.mu.Lock()
				defer w.mu.Unlock()
				return len(w.spell.submitted) > 0
			})
			w.pass(0, first[0])
			w.eventually("the handover", func() bool { return w.try("committee show CHARTER").Epoch == epoch+1 })
			w.mu.Lock()
			w.spell.trouble = noTrouble
			w.mu.Unlock()
			second.Wait()
			w.equal("the error of "+change, said.Error, "")
		})
		w.equal("the epoch", w.do("committee show CHARTER").Epoch, epoch+1)
	}
}

// The steward sees that a wage which timed out has arrived, and later pays another just like it.
func TestLong_APaymentThatIsTakenForASecondTrySaysSo(t *testing.T) {
	w := newFrontedWorld(t)
	const both = asAda + " --key ben.key"
	w.do("account open %s --name farm --limit 100 --recovery farm.key", both)
	shop := w.do("account open %s --name shop --limit 0 --recovery shop.key", both).Account
	w.do("levy charge %s 100", both)
	w.do("levy set %s --monthly 0", both)
	pay := "cooperative pay " + both + " " + shop + " 30 --ref week-1"
	timeOut := func(balance int) {
		w.timesOut(answersLost, "%s", pay)
		w.eventually("the payment that timed out", func() bool { return w.balance("shop").Balance == balance })
	}

	timeOut(30_00)
	w.says(w.text("%s", pay), "done before")
	w.equal("the balance after a second try", w.balance("shop").Balance, 30_00)

	w.refused("name_used", "%s", strings.Replace(pay, " 30 ", " 31 ", 1))

	pay = strings.Replace(pay, "week-1", "week-2", 1)
	timeOut(60_00)
	w.says(w.text("%s", pay), "done before")
	w.equal("the balance after the second wage", w.balance("shop").Balance, 60_00)
}
