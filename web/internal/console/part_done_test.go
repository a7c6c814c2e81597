package console

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client/clienttest"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func TestAClerksSameFileNeedsOnlyTheAllowanceForWhatIsLeft(t *testing.T) {
	committee, key := ledgertest.New(t), ledgertest.NewKey()
	committee.Order(protocol.Action{Kind: protocol.AppointClerk, Clerk: protocol.Clerk{Name: "Cleo", Key: protocol.PublicKeyOf(key), Limit: 1_00, Accounts: 600}})
	browser := func() Steward {
		return Steward{Open(committee.Founding, clienttest.Nodes{Committee: committee}, new(device.Memory), committee.Now), key}
	}
	file := MemberFile{Text: "name,limit\n"}
	for i := range 500 {
		file.Text += fmt.Sprintf("Member %d,1\n", i)
	}
	open := func(clerk Steward) []protocol.AccountID {
		ref, err := clerk.Import(t.Context(), counted(file))
		require.NoError(t, err)
		fixture.Must(clerk.Approve(t.Context(), Approval{Ref: ref}))
		return fixture.Must(clerk.entry(t.Context(), ref)).Opened
	}
	first := open(browser())
	require.Len(t, first, 500)
	require.Equal(t, first, open(browser()))

	_, err := browser().Import(t.Context(), counted(MemberFile{Text: file.Text + "Another,1\n"}))
	fixture.WantCode(t, err, protocol.BeyondClerk)
}

func TestAnImportHandsOutNoInvitationThatHasEnded(t *testing.T) {
	committee, key := ledgertest.New(t), ledgertest.NewKey()
	appoint := protocol.Action{Kind: protocol.AppointClerk, Clerk: protocol.Clerk{Name: "Cleo", Key: protocol.PublicKeyOf(key), Limit: 1_00, Accounts: 9}}
	committee.Order(appoint)
	clerk := Steward{Open(committee.Founding, clienttest.Nodes{Committee: committee}, new(device.Memory), committee.Now), key}
	ref := fixture.Must(clerk.Import(t.Context(), counted(MemberFile{Text: "name,limit\nElm,1\nOak,1\n"})))
	fixture.Must(clerk.Approve(t.Context(), Approval{Ref: ref}))
	require.Equal(t, 2, strings.Count(fixture.Must(clerk.Invitations(t.Context(), Mailing{ref, "#invited/"})), "#invited/"))
	paper := fixture.Must(clerk.entry(t.Context(), ref))
	first := Invitation{clerk.secretOf(paper.own).RecoveryKey(0, paper.Opened[0]).Text()}
	require.False(t, fixture.Must(clerk.IsVoid(t.Context(), first)))

	committee.Order(protocol.Action{Kind: protocol.DismissClerk})
	committee.Order(appoint)
	file := fixture.Must(clerk.Invitations(t.Context(), Mailing{ref, "#invited/"}))
	require.True(t, fixture.Must(clerk.IsVoid(t.Context(), first)))
	require.NotContains(t, file, "#invited/")
	require.Equal(t, 2, strings.Count(file, "invite the member again"))
}
