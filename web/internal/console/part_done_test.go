package console

import (
	"fmt"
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
		ref, err := clerk.Import(t.Context(), file)
		require.NoError(t, err)
		fixture.Must(clerk.Approve(t.Context(), Approval{Ref: ref}))
		return fixture.Must(clerk.entry(t.Context(), ref)).Opened
	}
	first := open(browser())
	require.Len(t, first, 500)
	require.Equal(t, first, open(browser()))

	_, err := browser().Import(t.Context(), MemberFile{Text: file.Text + "Another,1\n"})
	fixture.WantCode(t, err, protocol.BeyondClerk)
}
