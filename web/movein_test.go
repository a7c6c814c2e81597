package web_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/app/steward"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func TestLong_ACooperativeMovesInThroughTheConsole(t *testing.T) {
	c := up(t)
	const thai = "สมศรีวรรณา ศิริวัฒนาพงศ์ไพบูลย์ ณ อยุธยา ร้านขนมปังริมน้ำเจ้าพระยา"
	members := "member_no,name,balance,limit\nA17,Uper Farm,120.00,0\n"
	for i := range 12 {
		members += fmt.Sprintf("B%d,Jo Smith,-10.00,50\n", i)
	}
	office := newWorkstation(t, c).signIn(c.StewardFile())
	office.Resize(360, 740)
	office.Press("Members", "Import members")
	office.giveMembers(members, "12", "")
	office.See("the number of its rows is 13, and you stated 12 members")
	office.Inspect("move-in-figures")
	office.giveMembers(strings.Replace(members, "-10.00", "-60.00", 1), "13", "")
	office.See("line 3: Jo Smith has a balance of -60.00", "add up to -50.00")
	office.Inspect("move-in-refused")
	office.giveMembers(members, "13", "")
	office.See("11 lines may give", "And 1 more")
	office.Inspect("move-in-namesakes")
	office.Press("They are different members")
	office.See("120.00 above zero and 120.00 below", "A17")
	office.Inspect("move-in-order")
	office.Press("Sign and")
	office.See("Carried out")
	invitations := office.save("Save the invitations")
	require.Contains(t, invitations, ",A17,120.00")

	office.Press("Members", "Import members")
	office.giveMembers(members, "13", "")
	office.See("nothing more was opened")

	require.Equal(t, "Uper Farm", office.Eval(`async () => (await (await import("/common/core.js")).call("find", { text: "0A17" })).accounts.map((a) => a.name).join()`))
	office.Press("Members")
	office.Type("Name or account number", "a17")
	office.Press("Find")
	office.See("Old number A17")
	office.Inspect("move-in-found")
	office.Press("Uper Farm")
	office.See("Opening balance")
	office.Type("Member's right name", thai)
	office.Press("Correct the name", "Sign and")
	office.See("Carried out")
	require.Equal(t, 1, strings.Count(office.Text(), thai), "the new name is not also given as the old one")
	office.Press("See the account")
	office.See(thai, "Old number A17")
	office.Inspect("move-in-member")

	phone := c.NewBrowser(t)
	phone.Grant("durableStorage")
	farm := &member{t: t, Page: phone.Open(strings.Split(strings.Split(invitations, "\n")[1], ",")[3])}
	farm.Press("Start")
	farm.See("Keep your recovery sheet")
	farm.readBack(fixture.Must(protocol.ParseRecoveryKey(farm.Eval(`() => document.getElementById("recovery-key").innerText`))))
	farm.See(thai, "Opening balance", "120.00")
	farm.Inspect("move-in-wallet")
}

func TestLong_AStewardUndoesAnUnfinishedMoveAndBeginsAgain(t *testing.T) {
	c := up(t)
	const members = "member_no,name,balance,limit\n1,Ada,70.00,0\n2,Ben,-70.00,100\n"
	half := steward.Import{Members: fixture.Must(steward.ParseMembers([]byte(members), steward.Figures{Members: "2"})).Members}.Orders()[0].Action
	half.Openings = half.Openings[:1] // which has no debt to show for it
	fixture.Must(c.Client.Order(t.Context(), half, c.Steward))
	mended := strings.ReplaceAll(members, "70.00", "60.00")

	office := newWorkstation(t, c).signIn(c.StewardFile())
	office.Press("An import of balances is not finished")
	office.See("still lacks 1 row")
	office.giveMembers(mended, "2", "")
	office.See("The file cannot be used", "is not finished")
	office.Inspect("console-move-unfinished")
	office.Press("Undo the import")
	office.See("give back its debts")
	office.Inspect("console-move-undo")
	office.Press("Sign and")
	office.See("Carried out")

	office.Press("Members", "Import members")
	office.giveMembers(mended, "2", "")
	office.See("was undone")
	office.Inspect("console-move-undone")
	office.Type("Reference, for further books", "Mended")
	office.giveMembers(mended, "2", "")
	office.See("60.00 above zero", "mended")
	office.Inspect("console-move-again")
	office.Press("Sign and")
	office.See("Carried out")
	require.Contains(t, office.save("Save the invitations"), ",1,60.00")
}
