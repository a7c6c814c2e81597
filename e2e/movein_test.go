package e2e

import (
	"encoding/csv"
	"fmt"
	"strings"
	"testing"

	"ferrowmere.coop/tallyline/internal/app/local"
)

func (w *world) rows(name string) [][]string {
	w.Helper()
	rows, err := csv.NewReader(strings.NewReader(w.read(name))).ReadAll()
	w.check(err)
	return rows[1:]
}

func TestACooperativeMovesInWithItsBalances(t *testing.T) {
	w := ownWorld(t, local.Spec{Nodes: 4})
	const members = "member_no,name,balance,limit\nA17,Uper,120.00,0\n10000119,Lower,-120.00,500.00\n"
	w.do("levy set STEWARD --percent 10")
	for _, wrong := range [][3]string{{"-120.00", "-119.00", "add up to 1.00"}, {"500.00", "100.00", "line 3: Lower"}} {
		w.write("members.csv", strings.Replace(members, wrong[0], wrong[1], 1))
		w.says(w.refused("bad_csv", "account import STEWARD members.csv").Message, wrong[2])
	}
	w.equal("accounts", w.do("overview STEWARD").Accounts, 0)

	w.write("members.csv", members)
	w.says(w.text("account import STEWARD members.csv --invite --wallet https://wallet.example.org"), "120.00 above zero")
	rows := w.rows("members.import/accounts.csv")
	upper, lower := rows[0][1], rows[1][1]
	w.says(rows[0][3], "https://wallet.example.org/#invited/")
	w.do("account accept CHARTER --device phone --new upper.key %s", rows[0][3])
	w.equal("its grant", w.do("sync --device phone --want 120").Remaining, 120_00)
	w.equal("its statement", w.do("statement --device phone").Entries, []entry{{Kind: "opening_balance", From: "10000022", To: upper, Amount: 120_00}})
	w.says(w.text("account list STEWARD a17"), upper)
	w.says(w.text("account list STEWARD 10000119"), upper, lower)

	w.refused("already_imported", "account import STEWARD members.csv --out elsewhere --namesakes")
	w.write("changed.csv", strings.ReplaceAll(members, "120.00", "121.00"))
	w.refused("already_imported", "account import STEWARD changed.csv --namesakes")
	w.write("padded.csv", strings.NewReplacer("A17", "B17", "10000119", "010000119").Replace(members))
	w.refused("already_imported", "account import STEWARD padded.csv --namesakes")
	w.write("titled.csv", strings.NewReplacer("Uper", "Mr Uper", "Lower", "Ms Lower").Replace(members))
	w.says(w.refused("already_imported", "account import STEWARD titled.csv").Message, "line 2: Mr Uper has account "+upper)
	w.equal("accounts", w.do("overview STEWARD").Accounts, 2)

	w.do("account rename STEWARD %s Upper", upper)
	w.says(w.text("account import STEWARD members.csv"), "Imported 2 accounts") // as if it had been cut off
	w.do("sync --device phone")
	w.member("ada", "10", "tablet")
	w.says(w.text("pay --device tablet %s", w.do("request --device phone 1").Request), "(Upper)")
	w.do("export STEWARD books.journal")
	w.says(w.read("books.journal"), " opening_balance ", "name: Upper, member_no: A17")
	w.do("verify CHARTER books.journal")
}

func TestLong_AMoveThatIsKilledAgainAndAgainIsFinishedEvenWithoutItsFolder(t *testing.T) {
	w := ownWorld(t, local.Spec{Nodes: 4})
	const members = 30_000
	var file strings.Builder
	file.WriteString("member_no,name,balance,limit\n")
	for i := range members { // The credits come first.
		fmt.Fprintf(&file, "%d,Member %d,%d,20000\n", i, i%1000, members/2-i-i/(members/2))
	}
	w.write("members.csv", file.String())
	said, _ := w.command("account import STEWARD members.csv").CombinedOutput()
	w.says(string(said), "and 28990 more", "29000 lines")
	w.equal("namesakes", len(w.rows("members.import/namesakes.csv")), 29_000)

	opened := func() int { return int(w.do("overview STEWARD").Accounts.(float64)) }
	for range 3 {
		before, run := opened(), w.command("account import STEWARD members.csv --namesakes")
		w.check(run.Start())
		w.eventually("more accounts", func() bool { return opened() > before || before == members })
		_ = run.Process.Kill() // it may have ended
		run.Wait()
		w.Kill()
		w.restart()
		if first := w.do("balance STEWARD --account 10000119").Balance; opened() < members {
			w.equal("a credit that is not backed yet", first, 0)
		}
	}
	t.Logf("%d accounts were open", opened())
	if r := w.try("account import STEWARD members.csv --namesakes --out elsewhere"); r.status != 0 && r.Error != "already_imported" {
		t.Fatal(r.Message)
	}
	w.do("account import STEWARD members.csv --namesakes")
	w.equal("accounts", opened(), members)
	w.equal("the first credit", w.do("balance STEWARD --account 10000119").Balance, members/2*100)
	w.equal("what the cooperative holds", w.do("balance STEWARD --account 10000022").Balance, 0)
}
