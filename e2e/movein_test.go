package e2e

import (
	"context"
	"encoding/csv"
	"fmt"
	"strings"
	"testing"
	"time"

	"ferrowmere.coop/tallyline/app/local"
	"ferrowmere.coop/tallyline/app/steward"
	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/dial"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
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
		w.says(w.refused("bad_csv", "account import STEWARD members.csv FIGURES").Message, wrong[2])
	}
	w.equal("accounts", w.do("overview STEWARD").Accounts, 0)

	w.write("members.csv", members)
	w.says(w.text("account import STEWARD members.csv FIGURES --invite --wallet https://wallet.example.org"), "120.00 above zero")
	rows := w.rows("members.import/accounts.csv")
	upper, lower := rows[0][1], rows[1][1]
	w.says(rows[0][3], "https://wallet.example.org/#invited/")
	w.do("account accept CHARTER --device phone --new upper.key %s", rows[0][3])
	w.equal("its grant", w.do("sync --device phone --want 120").Remaining, 120_00)
	w.equal("its statement", w.do("statement --device phone").Entries, []entry{{Kind: "opening_balance", From: "10000022", To: upper, Amount: 120_00}})
	w.says(w.text("account list STEWARD a17"), upper)
	w.says(w.text("account list STEWARD 10000119"), upper, lower)

	w.refused("already_imported", "account import STEWARD members.csv FIGURES --out elsewhere --namesakes")
	w.write("changed.csv", strings.ReplaceAll(members, "120.00", "121.00"))
	w.refused("already_imported", "account import STEWARD changed.csv FIGURES --namesakes")
	w.write("padded.csv", strings.NewReplacer("A17", "B17", "10000119", "010000119").Replace(members))
	w.refused("already_imported", "account import STEWARD padded.csv FIGURES --namesakes")
	w.write("titled.csv", strings.NewReplacer("Uper", "Mr Uper", "Lower", "Ms Lower").Replace(members))
	w.says(w.refused("already_imported", "account import STEWARD titled.csv FIGURES").Message, "line 2: Mr Uper has account "+upper)
	w.equal("accounts", w.do("overview STEWARD").Accounts, 2)

	w.do("account rename STEWARD %s Upper", upper)
	w.says(w.text("account import STEWARD members.csv FIGURES"), "Imported 2 accounts") // as if it had been cut off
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
	said, _ := w.command("account import STEWARD members.csv FIGURES").CombinedOutput()
	w.says(string(said), "and 28990 more", "29000 lines")
	w.equal("namesakes", len(w.rows("members.import/namesakes.csv")), 29_000)

	opened := func() int { return int(w.do("overview STEWARD").Accounts.(float64)) }
	for range 3 {
		before, run := opened(), w.command("account import STEWARD members.csv FIGURES --namesakes")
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
	if r := w.try("account import STEWARD members.csv FIGURES --namesakes --out elsewhere"); r.status != 0 && r.Error != "already_imported" {
		t.Fatal(r.Message)
	}
	w.do("account import STEWARD members.csv FIGURES --namesakes")
	w.equal("accounts", opened(), members)
	w.equal("the first credit", w.do("balance STEWARD --account 10000119").Balance, members/2*100)
	w.equal("what the cooperative holds", w.do("balance STEWARD --account 10000022").Balance, 0)
}

func TestAListWithNoOldNumbersBringsItsBalancesOnce(t *testing.T) {
	w := ownWorld(t, local.Spec{Nodes: 4})
	w.write("members.csv", "name,balance,limit\nAda,5,9\nBen,-5,9\n")
	w.do("account import STEWARD members.csv FIGURES")
	w.refused("already_imported", "account import STEWARD members.csv FIGURES --namesakes --out elsewhere --ref again")
	for _, rows := range []string{"Ben,-5,9\nAda,5,9\n", "Ms Ada,6,9\nMr Ben,-6,9\n"} {
		w.write("changed.csv", "name,balance,limit\n"+rows)
		w.says(w.refused("already_imported", "account import STEWARD changed.csv FIGURES --namesakes").Message, "--ref NAME")
	}
	w.write("ferry.csv", "name,balance,limit\nCy,2,9\nDi,-2,9\n")
	w.do("account import STEWARD ferry.csv FIGURES --ref Ferry")
	w.says(w.text("account import STEWARD ferry.csv FIGURES"), "Imported 2 accounts") // its folder has the reference
	w.refused("already_imported", "account import STEWARD changed.csv FIGURES --ref FERRY")
	w.equal("accounts", w.do("overview STEWARD").Accounts, 4)
}

func TestANewReferenceDoesNotBringAnEditedListAgain(t *testing.T) {
	w := ownWorld(t, local.Spec{Nodes: 4})
	const head = "member_no;name;balance;limit\n"
	w.write("members.csv", head+"1;Ada;5;9\n2;Ben;-7;9\n3;Cy;2;9\n")
	w.do("account import STEWARD members.csv FIGURES")
	for _, rows := range []string{";Ada;5;9\n;Ben;-7;9\n;Cy;2;9\n", "B1;Ada;5;9\nB3;Cy;2;20\nB2;Ben;-7;9\n"} {
		w.write("edited.csv", head+rows)
		w.says(w.refused("already_imported", "account import STEWARD edited.csv FIGURES --ref again --namesakes").Message, "line 2: Ada", "10000119")
	}

	transport := dial.New(dial.Options{})
	defer transport.Close()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	c, edited := client.New(w.Roster, transport, client.Options{}), fixture.Must(steward.ParseMembers([]byte(w.read("edited.csv")), steward.Figures{Members: fmt.Sprint(strings.Count(strings.TrimSpace(w.read("edited.csv")), "\n"))}))
	now := fixture.Must(c.Recent(ctx))
	drafted := steward.Import{Members: edited.Members, Ref: "again", Seen: c.Point(), Expires: now.Time.Add(client.OrderLife)}.Orders()
	w.write("drafted.json", string(fixture.Must(drafted.Encode())))
	w.refused("already_imported", "order propose STEWARD drafted.json --namesakes")
	w.equal("accounts", w.do("overview STEWARD").Accounts, 3)

	w.write("ferry.csv", head+"B1;Ada;5;9\nB2;Di;-5;9\n")
	for range 2 {
		w.says(w.text("account import STEWARD ferry.csv FIGURES --ref again --namesakes"), "Imported 2 accounts")
	}
}

func TestAnImportLeavesOutAnInvitationThatWasReplaced(t *testing.T) {
	w := ownWorld(t, local.Spec{Nodes: 4})
	w.write("members.csv", "name,limit\nAda,9\nBen,9\nCy,9\nDi,9\n")
	w.do("account import STEWARD members.csv FIGURES --invite")
	first := w.rows("members.import/accounts.csv")
	w.do("account accept CHARTER --device phone --new di.key %s", first[3][3])
	for _, row := range []int{0, 2} {
		w.do("account invite STEWARD --account %s --new invitation%d", first[row][1], row)
		first[row][3] = ""
	}
	w.says(w.text("account import STEWARD members.csv FIGURES --invite"), "leaves out 2 invitations")
	for i, row := range w.rows("members.import/accounts.csv") {
		w.equal("the invitation of "+row[0], row[3], first[i][3])
	}
}

func TestLong_AMoveThatCannotBeFinishedIsUndone(t *testing.T) {
	w := ownWorld(t, local.Spec{Nodes: 4})
	w.refused("not_waiting", "account undo-import STEWARD")
	const members, debtor, creditor = 30_000, "10000119", "10000216"
	var file strings.Builder
	file.WriteString("member_no,name,balance,limit\n")
	for i := range members {
		fmt.Fprintf(&file, "%d,Member %d,%d,100\n", i, i, i%2*140-70)
	}
	w.write("members.csv", file.String())
	run := w.command("account import STEWARD members.csv FIGURES")
	w.check(run.Start())
	w.eventually("more than two blocks can close", func() bool { return w.do("overview STEWARD").Accounts.(float64) > 9000 })
	w.check(run.Process.Kill())
	run.Wait()
	w.says(w.text("overview STEWARD"), "account undo-import")

	w.do("account invite STEWARD --account %s --new invitation", debtor)
	w.do("account accept CHARTER --device phone --new own.key invitation")
	w.do("sync --device phone --want 30")
	w.do("pay --device phone %s 30", creditor)
	w.write("members.csv", "member_no,name,balance,limit\n0,Member 0,-60,100\n1,Member 1,60,100\n")
	w.says(w.refused("already_imported", "account import STEWARD members.csv FIGURES --ref mended").Message, "undo-import")
	w.do("account undo-import STEWARD")
	w.equal("what the cooperative holds", w.do("balance STEWARD --account 10000022").Balance, 0)
	w.try("sync --device phone") // It is told that its account is closed.
	w.equal("a payment from before", w.do("balance STEWARD --account %s", debtor).Balance, -30_00)

	w.says(w.refused("already_imported", "account import STEWARD members.csv FIGURES").Message, "was undone")
	w.says(w.text("account import STEWARD members.csv FIGURES --ref mended"), "60.00 above zero")
	w.do("export STEWARD books.journal")
	w.says(w.read("books.journal"), " opening_undone ")
	w.do("verify CHARTER books.journal")
	w.Kill()
	audit, err := w.program("tallyline-node audit --dir %s", w.Nodes[0].Dir).Output()
	w.check(err)
	w.says(string(audit), `"opening_debts":6000,`, `"opening_credits":6000`)
}

func TestLong_AMoveThatVersion2LeftUnfinishedIsUndoneUnderVersion3(t *testing.T) {
	w := ownWorld(t, local.Spec{Nodes: 4, Amend: func(c *protocol.Charter) { c.Rules = 2 }})
	members := []protocol.Opening{{Name: "Ada", MemberNo: "1", Limit: 9_00, Balance: -5_00}, {Name: "Cy", MemberNo: "3"}, {Name: "Ben", MemberNo: "2", Balance: 5_00}}
	transport := dial.New(dial.Options{})
	defer transport.Close()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	_, err := client.New(w.Roster, transport, client.Options{}).Order(ctx, protocol.Action{Kind: protocol.MoveIn, Books: protocol.BooksOf(members, ""), Openings: members[:2]}, w.Steward)
	w.check(err)

	w.write("sorted.csv", "member_no,name,balance,limit\n2,Ben,5,0\n1,Ada,-5,9\n3,Cy,0,0\n")
	w.says(w.refused("already_imported", "account import STEWARD sorted.csv FIGURES --namesakes").Message, "rules change --to 3")
	w.do("rules change STEWARD --to 3")
	w.says(w.refused("already_imported", "account import STEWARD sorted.csv FIGURES --ref sorted").Message, "undo-import")
	w.do("account undo-import STEWARD")
	w.equal("the debt", w.do("balance STEWARD --account 10000119").Balance, 0)
	w.says(w.text("account import STEWARD sorted.csv FIGURES --ref sorted"), "Imported 3 accounts", "5.00 above zero")
}

func TestLong_UnderVersion2OnlyTheFirstBooksAreImported(t *testing.T) {
	w := ownWorld(t, local.Spec{Nodes: 4, Amend: func(c *protocol.Charter) { c.Rules = 2 }})
	w.write("members.csv", "name,balance,limit\nAda,5,9\nBen,-5,9\n")
	w.write("sorted.csv", "name,balance,limit\nBen,-5,9\nAda,5,9\n")
	w.says(w.text("account import STEWARD members.csv FIGURES"), "5.00 above zero")
	keys := w.read("members.import/accounts.csv")
	w.write("members.csv", "name,limit,opening balance\nAda,9.00,5.00\nBen,9.00,-5.00\n")
	w.write("members.import/accounts.csv", "")
	w.do("account import STEWARD members.csv FIGURES")
	w.equal("the keys, from a file that was only written otherwise", w.read("members.import/accounts.csv"), keys)

	rival := []protocol.Opening{{Name: "A. Thorne", Balance: 5_00}, {Name: "B. Reed", Limit: 9_00, Balance: -5_00}}
	transport := dial.New(dial.Options{})
	defer transport.Close()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	drafted := steward.Import{Members: rival, Expires: protocol.TimeOf(time.Now().Add(time.Hour))}.Orders()
	c := client.New(w.Roster, transport, client.Options{})
	drafted[0].Seen = c.Roster().PointOf(fixture.Must(c.Recent(ctx)))
	w.write("rival.json", string(fixture.Must(drafted.Encode())))
	w.refused("already_imported", "order propose STEWARD rival.json")
	w.refused("already_imported", "account import STEWARD sorted.csv FIGURES --namesakes")
	w.equal("accounts", w.do("overview STEWARD").Accounts, 2)
}
