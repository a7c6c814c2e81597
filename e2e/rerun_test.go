package e2e

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"ferrowmere.coop/tallyline/app/local"
)

// unheard runs a command to its end, with nowhere to write its answer.
func (w *world) unheard(line string) {
	w.Helper()
	readOnly, err := os.Open(os.DevNull)
	w.check(err)
	defer readOnly.Close()
	cmd := w.command(line + " --json")
	cmd.Stdout = readOnly
	w.equal("a failure of "+line, cmd.Run() != nil, true)
}

func TestLong_AnOrderWhoseAnswerCannotBeWrittenCountsOnceUnderAnyNameForItsKey(t *testing.T) {
	w := ownWorld(t, local.Spec{Nodes: 4})
	w.member("ada", "100")
	shop := w.member("shop", "0")
	w.do("levy set STEWARD --monthly 100 --now")
	w.do("levy set STEWARD --monthly 0")
	w.unheard("cooperative pay STEWARD " + shop + " 1 --ref a")
	w.do("cooperative pay STEWARD %s 1 --ref a", shop)
	w.equal("the balance after an answer that was not written", w.balance("shop").Balance, 1_00)

	w.check(os.Symlink(w.StewardFile(), w.path("link.key")))
	w.withheld("late.json", "cooperative pay STEWARD %s 10 --ref b", shop)
	w.do("order submit CHARTER late.json")
	before := w.balance("shop").Balance
	w.do("cooperative pay CHARTER --key link.key %s 10 --ref b", shop)
	w.equal("what a second try through a link paid", w.balance("shop").Balance-before, 0)
}

func TestLong_AProposalThatIsRunAgainSaysWhatIsTrueNow(t *testing.T) {
	w := twoOfThree(t)
	shop := w.do("account open STEWARD --key ada.key --name shop --limit 0 --recovery shop.key").Account
	w.write("limits.csv", "account,limit\n"+shop+",5\n")
	w.do("charter keygen --name kit --key kit.key --card kit.json")
	approve := func(r reply) { w.do("order approve CHARTER --key ada.key %s", r.Proposal) }
	cases := [][2]string{
		{"account suspend STEWARD --account " + shop, "account reinstate STEWARD --account " + shop},
		{"account limits STEWARD limits.csv", "account limit STEWARD --account " + shop + " 3"},
		{"clerk appoint STEWARD --limit 1 --accounts 1 kit.json", "clerk dismiss STEWARD"},
	}
	propose := func(line string) reply {
		w.unheard(line + " --propose")
		return w.do("%s --propose", line)
	}
	for _, c := range cases {
		approve(propose(c[0]))
		approve(w.do("%s --propose", c[1]))
		w.equal("after its opposite, "+c[0], w.do("%s --propose", c[0]).State, "waiting")
	}

	pay := "cooperative pay STEWARD " + shop + " 1 --ref a"
	propose(pay)
	w.says(w.text("%s --propose --json", pay), `"repeated":true`)
	w.do("order withdraw STEWARD %s", propose(pay).Proposal)
	w.equal("the proposal after that", w.do("%s --propose", pay).State, "waiting")
}

func TestLong_ADeviceThatWasAddedUnheardIsAddedOnce(t *testing.T) {
	w := ownWorld(t, local.Spec{Nodes: 4})
	shop := w.member("shop", "100", "old")
	again := func(line string) {
		w.unheard(line)
		w.says(w.text("%s --json", line), `"repeated":true`)
	}
	const add = "device add CHARTER --recovery shop.key --device "
	w.refused("device_exists", add+"old") // It has been used.
	again(add + "phone")
	w.refused("device_exists", add+"phone --receive-only")
	w.refused("device_exists", add+"phone --replace all")
	again(add + "new --replace all")
	w.refused("device_exists", add+"phone") // It is lost now.
	w.do("account invite STEWARD --account %s --new invitation", shop)
	again("account accept CHARTER --device last --new own.key invitation")
	w.do("sync --device last")
}

func TestLong_ACommandThatIsKilledOnceItsNewKeyIsWrittenCanBeRunAgain(t *testing.T) {
	w := ownWorld(t, local.Spec{Nodes: 4})
	shop := w.member("shop", "0")
	for i, line := range []string{
		"account open STEWARD --name farm --limit 0 --recovery",
		"account replace-recovery CHARTER --recovery shop.key --new",
		"account invite STEWARD --propose --account " + shop + " --new",
	} {
		file := strings.Repeat("x", i+1) + ".key"
		cmd := w.command(line + " " + file)
		full, stdout, err := os.Pipe() // Nobody reads it, so the command cannot finish, however late the kill is.
		w.check(err)
		defer full.Close()
		defer stdout.Close()
		w.check(stdout.SetWriteDeadline(time.Now().Add(time.Second)))
		_, _ = stdout.Write(make([]byte, 4<<20))
		cmd.Stdout = stdout
		w.check(cmd.Start())
		var key []byte
		for start := time.Now(); key == nil && time.Since(start) < time.Minute; {
			key, _ = os.ReadFile(w.path(file))
		}
		w.check(cmd.Process.Kill())
		_ = cmd.Wait()
		w.do("%s %s", line, file)
		w.equal("the key is the one first written", i == 0 || bytes.Equal(key, []byte(w.read(file))), true) // An opening numbers it.
	}
	w.do("balance CHARTER --recovery x.key")
	w.equal("the accounts", w.do("overview STEWARD").Accounts, 2)
	left, _ := filepath.Glob(w.path("*.order"))
	w.equal("orders left", left, "[]")
}
