package web_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/app/steward"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
	"ferrowmere.coop/tallyline/web/internal/browsertest"
)

func TestLong_AnOrderThatIsLeftOnTheScreenDoesNotPayWhatWasPaidMeanwhile(t *testing.T) {
	c := browsertest.Up(t, "--no-demo")
	mill := c.OpenAccount("Mill", 400_00).Account
	c.OpenAccount("Farm", 400_00)
	c.Order(protocol.Action{Kind: protocol.ChargeDues, Amount: 100_00})
	d := newWorkstation(t, c).signIn(c.StewardFile())
	d.Press("Cooperative's account")
	d.Type("Payee's account number", mill.String())
	d.Type("Amount to pay", "60")
	d.Type("Reference", "invoice 17")
	d.Press("Review the payment")
	d.See("Sign and submit")

	twin := steward.Draft(protocol.Action{Kind: protocol.PayOut, To: mill, Amount: 60_00, Ref: "invoice 17"}, time.Now())
	twin.Sign(c.Roster.Ledger, c.Steward)
	fixture.Must(twin.Propose(t.Context(), c.Client, c.Steward))
	paid := c.Account(mill)
	d.Press("Sign and submit")
	d.See("Not paid", "not done a second time")
	d.Press("Orders")
	d.See("Not paid", "Carried out")

	d.Resize(390, 844)
	d.Inspect("console-not-paid")
	d.Press("Cooperative's account")
	d.Type("Payee's account number", mill.String())
	d.Type("Amount to pay", "60")
	d.Type("Reference", "invoice 17")
	d.Press("Review the payment")
	d.See("This order will move no money", "Sign and submit")
	d.Inspect("console-used-reference")
	now := c.Account(mill)
	require.Equal(t, protocol.Amount(-40_00), paid.Balance-paid.DuesOwed)
	require.Equal(t, protocol.Amount(-40_00), now.Balance-now.DuesOwed)
}

// The accounts are open, and the browser has all that their invitations need. It must offer them although another part still waits.
func TestLong_AnImportThatWasCarriedOutInPartGivesItsInvitations(t *testing.T) {
	c, ben := upWithAnApprover(t)
	members := "name,limit\n"
	for i := range protocol.MaxOpenings + 1 {
		members += fmt.Sprintf("Member %d,100\n", i)
	}
	ben.Press("Members", "Import members")
	ben.giveMembers(members, fmt.Sprint(protocol.MaxOpenings+1), "")
	ben.Press("Sign and propose")
	ben.See("It lacks 1 signature")
	first := fixture.Must(steward.ReadInbox(t.Context(), c.Client, c.Steward)).Proposals[0].Orders[:1]
	first.Sign(c.Roster.Ledger, c.Steward)
	require.Len(t, fixture.Must(first.Submit(t.Context(), c.Client, func(int, protocol.Result) {})), protocol.MaxOpenings)
	ben.Until("the warning that a part is done", `() => document.querySelector(".notice.warn") !== null`)
	require.Contains(t, ben.Text(), "Save the invitations")
}
