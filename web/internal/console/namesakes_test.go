package console

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/app/steward"
	"ferrowmere.coop/tallyline/client/clienttest"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func TestAnImportIsNotSignedWithANamesakeThatItsPageDidNotShow(t *testing.T) {
	committee := ledgertest.New(t)
	browser := func(i int) Steward {
		return Steward{Open(committee.Founding, clienttest.Nodes{Committee: committee}, new(device.Memory), committee.Now), committee.Stewards[i]}
	}
	ada, ben := browser(0), browser(1)
	ref := fixture.Must(ada.Import(t.Context(), counted(MemberFile{Text: "name,limit\nBo,1\nCy,1\nDi,1\n"})))
	page := func(s Steward) Approval { return Approval{ref, fixture.Must(s.Review(t.Context(), ref)).Namesakes} }
	for _, turn := range []struct {
		signer        Steward
		admitted      string
		before, after steward.State
	}{{ada, "Bo", draft, steward.Waiting}, {ben, "Cy", steward.Waiting, steward.Done}} {
		s := turn.signer
		old := page(s)
		committee.Order(protocol.Action{Kind: protocol.OpenAccounts, Openings: []protocol.Opening{{Name: turn.admitted}}})
		_, err := s.Approve(t.Context(), old)
		fixture.WantCode(t, err, "duplicates")
		e := fixture.Must(s.entry(t.Context(), ref))
		require.Equal(t, turn.before, e.State)
		require.False(t, e.Orders.SignedBy(protocol.PublicKeyOf(s.key)))

		fixture.Must(s.Approve(t.Context(), page(s)))
		require.Equal(t, turn.after, fixture.Must(s.entry(t.Context(), ref)).State)
	}
	_, err := ben.Approve(t.Context(), Approval{Ref: ref})
	require.NoError(t, err, "an import's own accounts are no namesakes")
}
