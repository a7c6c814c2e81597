package console

import (
	"context"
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

func TestAKeyThatIsNewInOfficeIsNotToldFromAnOldHeightThatItHasNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		committee, key := ledgertest.New(t), ledgertest.NewKey()
		committee.Open(0)
		old := committee.Latest()
		signIn := func(show *protocol.Certificate) error {
			nodes := clienttest.Nodes{Committee: committee, Fault: clienttest.Fault{Show: show}}
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			_, err := Steward{Open(committee.Founding, nodes, new(device.Memory), committee.Now), key}.Session(ctx, None{})
			return err
		}
		fixture.WantCode(t, signIn(nil), "not_a_steward")
		committee.Order(protocol.Action{Kind: protocol.AppointClerk, Clerk: protocol.Clerk{Name: "Cleo", Key: protocol.PublicKeyOf(key), Limit: 1, Accounts: 1}})
		fixture.WantCode(t, signIn(&old), protocol.Unavailable)
		require.NoError(t, signIn(nil))
	})
}

// The page offers to erase a paper that is gone, and its invitations with it.
func TestTheClerkIsNotToldThatAProposalWhichItCannotSeeIsGone(t *testing.T) {
	committee, key := ledgertest.New(t), ledgertest.NewKey()
	committee.Order(protocol.Action{Kind: protocol.AppointClerk, Clerk: protocol.Clerk{Name: "Cleo", Key: protocol.PublicKeyOf(key), Limit: 1, Accounts: 1}})
	browser := Open(committee.Founding, clienttest.Nodes{Committee: committee}, new(device.Memory), committee.Now)
	ada := Steward{browser, committee.Stewards[0]}
	fixture.Must(ada.Approve(t.Context(), Approval{Ref: fixture.Must(ada.Import(t.Context(), counted(MemberFile{Text: "Name,Limit\nAna,1\n"})))}))
	require.EqualValues(t, "waiting", fixture.Must(ada.Papers(t.Context(), None{}))[0].State)
	require.EqualValues(t, "proposed", fixture.Must(Steward{browser, key}.Papers(t.Context(), None{}))[0].State)
}

func TestAfterALossNobodyButItsDrafterIsOfferedToRemoveAPaperWithInvitations(t *testing.T) {
	committee, key := ledgertest.New(t), ledgertest.NewKey()
	committee.Order(protocol.Action{Kind: protocol.AppointClerk, Clerk: protocol.Clerk{Name: "Cleo", Key: protocol.PublicKeyOf(key), Limit: 1, Accounts: 1}})
	browser := Open(committee.Founding, clienttest.Nodes{Committee: committee}, new(device.Memory), committee.Now)
	ada := Steward{browser, committee.Stewards[0]}
	ref := fixture.Must(ada.Import(t.Context(), counted(MemberFile{Text: "Name,Limit\nAna,1\n"})))
	fixture.Must(ada.Approve(t.Context(), Approval{Ref: ref}))
	fixture.Must(Steward{browser, committee.Stewards[1]}.Approve(t.Context(), Approval{Ref: ref}))
	committee.Order(protocol.Action{Kind: protocol.Recover, Committee: fixture.Committee(1, 7), Archives: []int{0, 1, 2, 3, 4}})
	committee.Pass(time.Minute)
	require.True(t, fixture.Must(ada.Papers(t.Context(), None{}))[0].Removable)
	require.False(t, fixture.Must(Steward{browser, key}.Papers(t.Context(), None{}))[0].Removable)
}

// It may have reached the inbox, and its answer been lost.
func TestTheClerkIsNotOfferedToRemoveAStewardsDraftWithInvitations(t *testing.T) {
	committee, key := ledgertest.New(t), ledgertest.NewKey()
	committee.Order(protocol.Action{Kind: protocol.AppointClerk, Clerk: protocol.Clerk{Name: "Cleo", Key: protocol.PublicKeyOf(key), Limit: 1, Accounts: 1}})
	browser := Open(committee.Founding, clienttest.Nodes{Committee: committee}, new(device.Memory), committee.Now)
	ada := Steward{browser, committee.Stewards[0]}
	fixture.Must(ada.Import(t.Context(), counted(MemberFile{Text: "Name,Limit\nAna,1\n"})))
	require.True(t, fixture.Must(ada.Papers(t.Context(), None{}))[0].Removable)
	require.False(t, fixture.Must(Steward{browser, key}.Papers(t.Context(), None{}))[0].Removable)
}
