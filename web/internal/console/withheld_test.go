package console

import (
	"context"
	"encoding/csv"
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client/clienttest"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// Ben's approval gets no answer. The same two stewards, in the same browsers, then close the account and see that done.
// The one node that kept the approval must not be able to undo it.
func TestAWithheldApprovalDoesNotUndoTheConsolesNextOrder(t *testing.T) {
	synctest.Test(t, withholdAnApproval) // so that its two seconds are enough to send it, however busy the machine is
}

func withholdAnApproval(t *testing.T) {
	committee := ledgertest.New(t)
	shop, _ := committee.Open(100_00)
	var mu sync.Mutex
	var outage bool
	var kept []byte
	nodes := clienttest.Nodes{Committee: committee, Link: func(_ context.Context, _ protocol.Node, message []byte, deliver func()) error {
		command, err := protocol.DecodeCommand(committee.Founding.Ledger, message)
		mu.Lock()
		defer mu.Unlock()
		if outage && err == nil && command.Order != nil {
			kept = command.Order.Action.Proposed
			return protocol.Errorf(protocol.Unavailable, "too few nodes are in reach")
		}
		deliver()
		return nil
	}}
	setOutage := func(on bool) {
		mu.Lock()
		defer mu.Unlock()
		outage = on
	}
	ada := Steward{Open(committee.Founding, nodes, new(device.Memory), committee.Now), committee.Stewards[0]}
	ben := Steward{Open(committee.Founding, nodes, new(device.Memory), committee.Now), committee.Stewards[1]}
	propose := func(kind protocol.ActionKind) Ref {
		ref := fixture.Must(ada.Draft(t.Context(), Wish{Kind: kind, Target: Target{Account: shop}}))
		fixture.Must(ada.Approve(t.Context(), Approval{Ref: ref}))
		return ref
	}
	fixture.Must(ben.Approve(t.Context(), Approval{Ref: propose(protocol.Suspend)}))

	reinstate := propose(protocol.Reinstate)
	setOutage(true)
	briefly, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	_, err := ben.Approve(briefly, Approval{Ref: reinstate})
	require.Equal(t, protocol.Unavailable, protocol.CodeOf(err))
	setOutage(false)

	fixture.Must(ben.Approve(t.Context(), Approval{Ref: propose(protocol.CloseAccount)}))
	require.NotEmpty(t, kept)
	_, _ = committee.Submit(kept)
	require.True(t, committee.Account(shop).Closed, "the account that the stewards closed is open again")
}

// Only the second of an import's two orders is carried out, and then the stewards change.
func TestAnImportThatIsCutShortGivesTheRightInvitationsAndCanBeFinished(t *testing.T) {
	committee := ledgertest.New(t)
	nodes := clienttest.Nodes{Committee: committee}
	ada := Steward{Open(committee.Founding, nodes, new(device.Memory), committee.Now), committee.Stewards[0]}
	ben := Steward{Open(committee.Founding, nodes, new(device.Memory), committee.Now), committee.Stewards[1]}
	file := MemberFile{Text: "name,limit\n"}
	for i := range protocol.MaxOpenings + 1 {
		file.Text += fmt.Sprintf("Member %d,100\n", i)
	}
	ref := fixture.Must(ada.Import(t.Context(), counted(file)))
	fixture.Must(ada.Approve(t.Context(), Approval{Ref: ref}))
	last := fixture.Must(ben.entry(t.Context(), ref)).Orders[1]
	last.Sign(committee.Founding.Ledger, ben.key)
	account := fixture.Must(ben.client.SubmitOrder(t.Context(), last)).Result.Account
	invitations := func(ref Ref) [][]string {
		return fixture.Must(csv.NewReader(strings.NewReader(fixture.Must(ada.Invitations(t.Context(), Mailing{Ref: ref})))).ReadAll())[1:]
	}
	part := invitations(ref)
	require.Len(t, part, 1)
	require.Equal(t, []string{"Member 400", account.String()}, part[0][:2])
	require.Equal(t, committee.Account(account).Recovery, fixture.Must(protocol.ParseRecoveryKey(part[0][3])).Public())

	committee.Amend(func(b *protocol.Bylaws) { b.Threshold = 1 })
	again := fixture.Must(ada.Import(t.Context(), counted(file)))
	require.NotEqual(t, ref, again)
	fixture.Must(ada.Approve(t.Context(), Approval{Ref: again}))
	whole := invitations(again)
	require.Len(t, whole, protocol.MaxOpenings+1)
	require.Equal(t, part[0], whole[protocol.MaxOpenings])
}
