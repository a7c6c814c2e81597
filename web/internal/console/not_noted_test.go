package console

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client/clienttest"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// A failingList fails one write, when its countdown reaches 0.
type failingList struct {
	device.Memory
	countdown int
}

func (l *failingList) Replace(record []byte) error {
	if l.countdown--; l.countdown == 0 {
		return errors.New("the disk is full")
	}
	return l.Memory.Replace(record)
}

func TestAnOrderThatWasCarriedOutButNotNotedIsNotDraftedAgain(t *testing.T) {
	committee, key, list := ledgertest.New(t), ledgertest.NewKey(), new(failingList)
	committee.Order(protocol.Action{Kind: protocol.AppointClerk, Clerk: protocol.Clerk{Name: "Cleo", Key: protocol.PublicKeyOf(key), Limit: 1_00, Accounts: 5}})
	clerk := Steward{Open(committee.Founding, clienttest.Nodes{Committee: committee}, list, committee.Now), key}
	wish := Wish{Kind: protocol.OpenAccounts, Name: "Ana", Amount: new("1")}
	ref := fixture.Must(clerk.Draft(t.Context(), wish))
	list.countdown = 2 // the first write comes before the order is sent
	_, err := clerk.Approve(t.Context(), Approval{Ref: ref})
	require.Equal(t, ref, fixture.Must(clerk.Draft(t.Context(), wish)))
	fixture.WantCode(t, err, "not_noted")
}
