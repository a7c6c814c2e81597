package e2e

import (
	"encoding/csv"
	"fmt"
	"strings"
	"testing"

	"ferrowmere.coop/tallyline/app/local"
)

func TestLong_ImportThatIsKilledResumesAndOpensNoAccountTwice(t *testing.T) {
	w := ownWorld(t, local.Spec{Nodes: 4})
	const members = 20_000
	w.write("members.csv", membersCSV(members))
	opened := func() int { return int(w.do("overview STEWARD").Accounts.(float64)) }

	first := w.command("account import STEWARD members.csv FIGURES")
	w.check(first.Start())
	w.eventually("the first accounts", func() bool { return opened() > 0 })
	w.check(first.Process.Kill())
	first.Wait()
	w.Kill()
	w.restart()
	t.Logf("it was killed after %d of %d accounts", opened(), members)

	for range 2 {
		w.equal("imported", w.do("account import STEWARD members.csv FIGURES").Accounts, members)
		w.equal("accounts in the ledger", opened(), members)
	}
	rows, err := csv.NewReader(strings.NewReader(w.read("members.import/accounts.csv"))).ReadAll()
	w.check(err)
	for _, i := range []int{0, 399, 400, members - 1} {
		w.write("member.key", rows[i+1][3])
		b := w.balance("member")
		w.equal("a member's account and limit", []any{b.Account, b.Limit}, []any{rows[i+1][1], i*100 + 50})
	}

	w.write("members.csv", membersCSV(members+1))
	w.refused("import_changed", "account import STEWARD members.csv FIGURES")
}

func TestOpeningThatTimesOutIsFinishedByRepeatingIt(t *testing.T) {
	w := ownWorld(t, local.Spec{Nodes: 4})
	const open = "account open STEWARD --name farm --limit 100 --recovery farm.key"
	w.Nodes[0].Pause()
	w.Nodes[1].Pause()
	w.says(w.refused("unavailable", open+" --timeout 5s").Message, "run the same command again")
	w.Nodes[0].Resume()
	w.Nodes[1].Resume()

	w.refused("file_exists", "%s", strings.Replace(open, "100", "900", 1))
	w.equal("the account", w.do(open).Account, w.balance("farm").Account)
	w.equal("accounts in the ledger", w.do("overview STEWARD").Accounts, 1)
}

func TestImportChecksEveryLineFirstAndEnrolsDevices(t *testing.T) {
	w := ownWorld(t, local.Spec{}) // it finds its members by name
	key := w.do("device new CHARTER --device phone").PublicKey
	good := fmt.Sprintf("name,limit,devices\nImported Quay,80.00,%s\n", key)
	for _, line := range []string{"Mill,lots,", ",5,", "Mill,5,abc", "Mill,5," + key + " " + key, "Mill,5", strings.Repeat("x", 65) + ",5,"} {
		w.write("members.csv", good+line+"\n")
		w.says(w.refused("bad_csv", "account import STEWARD members.csv FIGURES").Message, "line 3")
	}
	w.equal("accounts after bad files", w.do("account list STEWARD imported").Accounts, "[]")

	w.write("members.csv", good)
	w.equal("devices", w.do("account import STEWARD members.csv FIGURES").Devices, 1)
	account := strings.Split(w.read("members.import/accounts.csv"), ",")[4]
	w.do("device join --device phone --account %s", account)
	w.equal("its grant", w.do("sync --device phone --want 80.00").Remaining, 80_00)
}
