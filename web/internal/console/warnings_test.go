package console

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/app/steward"
	"ferrowmere.coop/tallyline/client/clienttest"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func browserOf(committee *ledgertest.Committee, i int) Steward {
	return Steward{Open(committee.Founding, clienttest.Nodes{Committee: committee}, new(device.Memory), committee.Now), committee.Stewards[i]}
}

func TestAFileThatWasImportedIsNotOfferedAsNew(t *testing.T) {
	committee := ledgertest.New(t)
	ada, file := browserOf(committee, 0), MemberFile{Text: "name,balance,limit\nBo,-5.00,9.00\nCy,5.00,9.00\n"}
	ref := fixture.Must(ada.Import(t.Context(), counted(file)))
	fixture.Must(ada.Approve(t.Context(), Approval{Ref: ref}))
	fixture.Must(browserOf(committee, 1).Approve(t.Context(), Approval{Ref: ref}))

	_, err := browserOf(committee, 0).CheckImport(t.Context(), counted(file))
	fixture.WantCode(t, err, protocol.AlreadyImported)

	require.False(t, ada.view(fixture.Must(ada.entry(t.Context(), ref))).ChosenAgain)
	require.Equal(t, ref, fixture.Must(ada.Import(t.Context(), counted(file))))
	require.True(t, ada.view(fixture.Must(ada.entry(t.Context(), ref))).ChosenAgain)
}

func TestAStewardIsWarnedOfAPayOutThatCannotBeMeant(t *testing.T) {
	committee := ledgertest.New(t)
	member, _ := committee.Open(0)
	leaver, _ := committee.Open(0)
	committee.Order(protocol.Action{Kind: protocol.CloseAccount, Account: leaver})
	ada := browserOf(committee, 0)
	for want, parties := range map[string][2]protocol.AccountID{
		"can pay only": {protocol.Reserve, member}, "is closed": {protocol.Reserve, leaver},
		"no account": {protocol.Reserve, leaver + 1}, "is not closed": {member, leaver}, "0.00": {leaver, member},
	} {
		orders := steward.Draft(protocol.Action{Kind: protocol.PayOut, Account: parties[0], To: parties[1], Amount: 7_77, Ref: "fair"}, committee.Now())
		require.Contains(t, fmt.Sprint(fixture.Must(orders.Warnings(t.Context(), ada.reader(), ada.client.Roster()))), want)
	}
}

func TestARefusedReferenceIsShownAsItWasTyped(t *testing.T) {
	err := steward.Name(&protocol.Action{Kind: protocol.PayOut, Ref: "café"}, ledgertest.New(t).Now())
	require.ErrorContains(t, err, `"café"`)
}
