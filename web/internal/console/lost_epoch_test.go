package console

import (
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

// Two recoveries begin from one block. A draft from the first is taken into a console that follows the second.
func TestADraftFromALostEpochCannotBeApproved(t *testing.T) {
	recovered := func() (*ledgertest.Committee, Steward, protocol.AccountID) {
		committee := ledgertest.New(t)
		committee.Order(protocol.Action{Kind: protocol.Recover, Committee: fixture.Committee(1, 7), Archives: []int{0, 1, 2, 3, 4}})
		committee.Pass(time.Second)
		account, _ := committee.Open(0, ledgertest.NewKey())
		return committee, Steward{Open(committee.Founding, clienttest.Nodes{Committee: committee}, new(device.Memory), committee.Now), committee.Stewards[0]}, account
	}
	lost, drafter, ada := recovered()
	ref := fixture.Must(drafter.Draft(t.Context(), Wish{Kind: protocol.Suspend, Target: Target{Account: ada}}))
	draft := fixture.Must(drafter.entry(t.Context(), ref)).Orders
	draft.Sign(lost.Founding.Ledger, lost.Stewards[1])

	kept, approver, bo := recovered()
	require.Equal(t, ada, bo)
	ref = fixture.Must(approver.Take(t.Context(), File{Text: string(fixture.Must(draft.Encode()))}))
	require.False(t, drafter.view(fixture.Must(drafter.entry(t.Context(), ref))).Lost)
	require.True(t, fixture.Must(approver.Papers(t.Context(), None{}))[0].Lost, "the steward is not warned")
	_, err := approver.Approve(t.Context(), Approval{Ref: ref})
	fixture.WantCode(t, err, protocol.Superseded)
	require.False(t, kept.Account(bo).Suspended)
}

func TestAStewardIsWarnedOfADraftFromBeforeAnAcceptedLossAndOfNoOther(t *testing.T) {
	committee := ledgertest.New(t)
	account, _ := committee.Open(0)
	s := Steward{Open(committee.Founding, clienttest.Nodes{Committee: committee}, new(device.Memory), committee.Now), committee.Stewards[0]}
	draft := func() Ref {
		return fixture.Must(s.Draft(t.Context(), Wish{Kind: protocol.Suspend, Target: Target{Account: account}}))
	}
	isLost := func(ref Ref) bool { return s.view(fixture.Must(s.entry(t.Context(), ref))).Lost }
	before := draft()
	committee.HandOver()
	require.False(t, isLost(before))

	next := committee.Roster().Committee().Next()
	next.Nodes = fixture.Committee(next.Epoch, 7).Nodes
	committee.Order(protocol.Action{Kind: protocol.Recover, Committee: next, Archives: []int{0, 1, 2, 3, 4}})
	committee.Pass(time.Second)
	require.True(t, isLost(before))
	require.False(t, isLost(draft()))
}

// No handover tells the two histories apart, so only the ledger's refusal can warn.
func TestAStewardIsToldToCheckTheNumbersOfADraftFromAnUnnoticedLoss(t *testing.T) {
	history := func(limit protocol.Amount) (Steward, protocol.AccountID) {
		committee := ledgertest.New(t)
		account, _ := committee.Open(limit)
		return Steward{Open(committee.Founding, clienttest.Nodes{Committee: committee}, new(device.Memory), committee.Now), committee.Stewards[0]}, account
	}
	drafter, ada := history(1)
	ref := fixture.Must(drafter.Draft(t.Context(), Wish{Kind: protocol.Suspend, Target: Target{Account: ada}}))
	approver, bo := history(2)
	require.Equal(t, ada, bo)
	ref = fixture.Must(approver.Take(t.Context(), File{Text: fixture.Must(drafter.Export(t.Context(), ref))}))
	_, err := approver.Approve(t.Context(), Approval{Ref: ref})
	fixture.WantCode(t, err, protocol.Superseded)
	require.Contains(t, approver.view(fixture.Must(approver.entry(t.Context(), ref))).Refusal, "check whose its numbers are now")
}

func TestAnApproverIsShownUntilWhenANumberThatIsGivenOutCanBeMeant(t *testing.T) {
	committee := ledgertest.New(t)
	account, _ := committee.Open(0)
	s := Steward{Open(committee.Founding, clienttest.Nodes{Committee: committee}, new(device.Memory), committee.Now), committee.Stewards[0]}
	e := fixture.Must(s.entry(t.Context(), fixture.Must(s.Draft(t.Context(), Wish{Kind: protocol.Suspend, Target: Target{Account: account}}))))
	order := e.Orders[0]
	require.Zero(t, s.view(e).NumbersAsOf)
	order.Offline = true
	require.Equal(t, order.Seen.Time, s.view(e).NumbersAsOf)
	order.Offline, order.Seen.Roll = false, protocol.Roll{}
	require.Equal(t, order.Expires, s.view(e).NumbersAsOf)
	order.Action = protocol.Action{Kind: protocol.DismissClerk}
	require.Zero(t, s.view(e).NumbersAsOf)
}

// The browser sees an import done in one history, and then follows another that has lost it, or has not.
func TestAnOrderThatAnAcceptedLossTookIsNotShownAsDoneAndItsImportCanBeGivenAgain(t *testing.T) {
	for _, survives := range []bool{false, true} {
		drafts, file := new(device.Memory), MemberFile{Text: "Name,Limit\nAna,1\nBo,1\n"}
		consoleOf := func(c *ledgertest.Committee, steward int) Steward {
			return Steward{Open(c.Founding, clienttest.Nodes{Committee: c}, drafts.Clone(), c.Now), c.Stewards[steward]}
		}
		importIn := func(s Steward, c *ledgertest.Committee) Paper {
			ref := fixture.Must(s.Import(t.Context(), counted(file)))
			fixture.Must(s.Approve(t.Context(), Approval{Ref: ref}))
			fixture.Must(consoleOf(c, 1).Approve(t.Context(), Approval{Ref: ref}))
			return s.view(fixture.Must(s.entry(t.Context(), ref)))
		}
		c := ledgertest.New(t)
		c.Pass(time.Second)
		first := importIn(Steward{Open(c.Founding, clienttest.Nodes{Committee: c}, drafts, c.Now), c.Stewards[0]}, c)
		require.Equal(t, steward.Done, first.State)
		if !survives {
			c = ledgertest.New(t)
		}
		c.Order(protocol.Action{Kind: protocol.Recover, Committee: fixture.Committee(1, 7), Archives: []int{0, 1, 2, 3, 4}})
		c.Pass(time.Minute)

		s := consoleOf(c, 0)
		shown := s.view(fixture.Must(s.entry(t.Context(), first.Ref)))
		require.Equal(t, survives, shown.State == steward.Done)
		require.Equal(t, survives, len(shown.Opened) > 0)
		again := importIn(s, c)
		require.Equal(t, survives, again.Ref == first.Ref)
		require.Equal(t, "Bo", c.Account(again.Opened[1]).Name)
	}
}
