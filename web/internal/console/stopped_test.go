package console

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/clienttest"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// forestalled nodes do something else just before each command.
type forestalled struct {
	clienttest.Nodes
	first func()
}

func (n forestalled) Submit(ctx context.Context, node protocol.Node, command []byte, epoch uint32) (client.Reply, error) {
	n.first()
	return n.Nodes.Submit(ctx, node, command, epoch)
}

func TestAClerksImportThatStopsAtAnOldNumberGivesTheInvitationsSoFar(t *testing.T) {
	committee, key := ledgertest.New(t), ledgertest.NewKey()
	committee.Order(protocol.Action{Kind: protocol.AppointClerk, Clerk: protocol.Clerk{Name: "Cleo", Key: protocol.PublicKeyOf(key), Limit: 1_00, Accounts: 600}})
	takeNumber := sync.OnceFunc(func() {
		committee.Order(protocol.Action{Kind: protocol.MoveIn, Openings: []protocol.Opening{{Name: "Elm", MemberNo: "401"}}})
	})
	clerk := Steward{Open(committee.Founding, forestalled{clienttest.Nodes{Committee: committee}, takeNumber}, new(device.Memory), committee.Now), key}
	file := MemberFile{Text: "name;limit;member_no\n"}
	for i := range protocol.MaxOpenings + 1 {
		file.Text += fmt.Sprintf("Member %d;1.00;%d\n", i, i+1)
	}
	ref := fixture.Must(clerk.Import(t.Context(), counted(file)))
	_, err := clerk.Approve(t.Context(), Approval{Ref: ref})
	fixture.WantCode(t, err, protocol.AlreadyImported)
	require.Equal(t, protocol.MaxOpenings, strings.Count(fixture.Must(clerk.Invitations(t.Context(), Mailing{ref, "#invited/"})), "#invited/"))
}

func TestAClerksSameFileWithOldNumbersGivesTheSameInvitationsInAnotherBrowser(t *testing.T) {
	committee, key := ledgertest.New(t), ledgertest.NewKey()
	committee.Order(protocol.Action{Kind: protocol.AppointClerk, Clerk: protocol.Clerk{Name: "Cleo", Key: protocol.PublicKeyOf(key), Limit: 1_00, Accounts: 9}})
	browser := func() Steward {
		return Steward{Open(committee.Founding, clienttest.Nodes{Committee: committee}, new(device.Memory), committee.Now), key}
	}
	const members = "name;limit;member_no\nElm;1.00;71\nOak;1.00;72\n"
	invitations := func(clerk Steward) string {
		file := counted(MemberFile{Text: members})
		found, err := clerk.CheckImport(t.Context(), file)
		require.NoError(t, err)
		require.Empty(t, found.Duplicates)
		ref := fixture.Must(clerk.Import(t.Context(), file))
		fixture.Must(clerk.Approve(t.Context(), Approval{Ref: ref}))
		return fixture.Must(clerk.Invitations(t.Context(), Mailing{ref, "#invited/"}))
	}
	require.Equal(t, invitations(browser()), invitations(browser()))

	_, err := browser().CheckImport(t.Context(), counted(MemberFile{Text: members + "Ash;1.00;73\n"}))
	fixture.WantCode(t, err, protocol.AlreadyImported)
}
