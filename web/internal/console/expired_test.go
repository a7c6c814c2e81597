package console

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/app/steward"
	"ferrowmere.coop/tallyline/client/clienttest"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func TestAClerksImportThatExpiredPartDoneOpensOnlyWhatIsLeft(t *testing.T) {
	for name, removed := range map[string]bool{"its paper is kept": false, "its paper is removed": true} {
		t.Run(name, func(t *testing.T) {
			committee, key := ledgertest.New(t), ledgertest.NewKey()
			committee.Order(protocol.Action{Kind: protocol.AppointClerk, Clerk: protocol.Clerk{Name: "Cleo", Key: protocol.PublicKeyOf(key), Limit: 1_00, Accounts: 2000}})
			clerk := Steward{Open(committee.Founding, clienttest.Nodes{Committee: committee}, new(device.Memory), committee.Now), key}
			file := MemberFile{Text: "name,limit\n"}
			for i := range protocol.MaxOpenings + 1 {
				file.Text += fmt.Sprintf("Member %d,1\n", i)
			}
			ref := fixture.Must(clerk.Import(t.Context(), counted(file)))
			part := fixture.Must(clerk.entry(t.Context(), ref)).Orders[0].Without(nil)
			part.Sign(committee.Founding.Ledger, key)
			first := fixture.Must(clerk.client.SubmitOrder(t.Context(), part)).Result.Account

			committee.Pass(steward.DraftLife + time.Hour)
			committee.Open(0)
			if removed {
				fixture.Must(clerk.Discard(t.Context(), ref))
			}
			again := fixture.Must(clerk.Import(t.Context(), counted(file)))
			_, err := clerk.Approve(t.Context(), Approval{Ref: again})
			require.NoError(t, err)
			opened := fixture.Must(clerk.entry(t.Context(), again)).Opened
			require.Len(t, opened, protocol.MaxOpenings+1)
			require.Equal(t, first, opened[0], "the first member has a second account")
		})
	}
}

func TestAProposedImportThatTheInboxHasDroppedIsDraftedAgainAndOpensOnlyWhatIsLeft(t *testing.T) {
	committee := ledgertest.New(t)
	ada := Steward{Open(committee.Founding, clienttest.Nodes{Committee: committee}, new(device.Memory), committee.Now), committee.Stewards[0]}
	file := MemberFile{Text: "name,limit\n"}
	for i := range protocol.MaxOpenings + 1 {
		file.Text += fmt.Sprintf("Member %d,1\n", i)
	}
	ref := fixture.Must(ada.Import(t.Context(), counted(file)))
	fixture.Must(ada.Approve(t.Context(), Approval{Ref: ref}))
	part := fixture.Must(ada.entry(t.Context(), ref)).Orders[:1]
	part.Sign(committee.Founding.Ledger, committee.Stewards...)
	first := fixture.Must(ada.client.SubmitOrder(t.Context(), part[0])).Result.Account

	for range 4 {
		committee.Pass(steward.DraftLife)
	}
	fixture.Must(ada.client.Latest(t.Context()))
	require.Equal(t, gone, fixture.Must(ada.entry(t.Context(), ref)).State)
	again := fixture.Must(ada.entry(t.Context(), fixture.Must(ada.Import(t.Context(), counted(file)))))
	require.Equal(t, draft, again.State)
	again.Orders.Sign(committee.Founding.Ledger, committee.Stewards...)
	opened := fixture.Must(again.Orders.Propose(t.Context(), ada.client, ada.key)).Opened
	require.Len(t, opened, protocol.MaxOpenings+1)
	require.Equal(t, first, opened[0], "the first member has a second account")
}
