package steward_test

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/app/steward"
	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/clienttest"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// An office is a ledger with three members, and stewards of whom two must sign.
type office struct {
	*testing.T
	*ledgertest.Committee
	c       *client.Client
	members [3]protocol.AccountID
}

func newOffice(t *testing.T) *office {
	o := &office{T: t, Committee: ledgertest.New(t)}
	o.c = client.New(o.Founding, clienttest.Nodes{Committee: o.Committee}, client.Options{})
	for i := range o.members {
		o.members[i], _ = o.Open(1_00)
	}
	require.Equal(t, 2, o.Founding.Committee().Threshold)
	return o
}

func (o *office) draft(actions ...protocol.Action) (orders steward.Orders) {
	fixture.Must(o.c.Recent(o.Context()))
	for _, action := range actions {
		orders = append(orders, steward.Draft(action, o.Now())...)
	}
	return orders.After(o.c)
}

// list drafts a list of limits with one part for each member.
func (o *office) list() steward.Orders {
	var parts []protocol.Action
	for _, member := range o.members {
		parts = append(parts, protocol.Action{Kind: protocol.SetLimits, Limits: []protocol.NewLimit{{Account: member, Limit: 9_00}}})
	}
	return o.draft(parts...)
}

func (o *office) approve(orders steward.Orders, keys ...ed25519.PrivateKey) (*steward.Proposal, error) {
	orders.Sign(o.Founding.Ledger, keys...)
	return orders.Propose(o.Context(), o.c, keys...)
}

func (o *office) listed(orders steward.Orders) *steward.Proposal {
	return fixture.Must(steward.ReadInbox(o.Context(), o.c, o.Stewards[0])).Find(protocol.BatchOf(o.Founding.Ledger, orders))
}

// limitsAfterAnyoneSubmits submits each part alone, with whatever signatures it has had.
func (o *office) limitsAfterAnyoneSubmits(orders steward.Orders) (limits []protocol.Amount) {
	for _, order := range orders {
		_, _ = o.c.SubmitOrder(o.Context(), order)
	}
	for _, member := range o.members {
		limits = append(limits, o.Account(member).SetLimit)
	}
	return limits
}

func TestAProposalShowsAsRefusedWhateverHasVoidedIt(t *testing.T) {
	t.Run("an order from outside the inbox", func(t *testing.T) {
		o := newOffice(t)
		waits := o.draft(protocol.Action{Kind: protocol.Reinstate, Account: o.members[0]})
		fixture.Must(o.approve(waits, o.Stewards[0]))
		o.Order(protocol.Action{Kind: protocol.Suspend, Account: o.members[1]})
		require.Equal(t, steward.Waiting, o.listed(waits).State)
		o.Order(protocol.Action{Kind: protocol.Suspend, Account: o.members[0]})
		require.Equal(t, steward.Refused, o.listed(waits).State)
	})
	t.Run("a refusal under its name", func(t *testing.T) {
		o := newOffice(t)
		pay := protocol.Action{Kind: protocol.PayOut, To: o.members[0], Amount: 5_00, Ref: "wages"}
		waits := o.draft(pay)
		fixture.Must(o.approve(waits, o.Stewards[0]))
		pay.Amount = 5000_00
		_, err := o.approve(o.draft(pay), o.Stewards[:2]...)
		fixture.WantCode(t, err, protocol.NoFunds)
		require.Equal(t, protocol.Superseded, o.listed(waits).Refusal)
	})
}

func TestAVerdictIsAsOfItsHeightOrElseStale(t *testing.T) {
	o := newOffice(t)
	fixture.Must(o.approve(o.draft(protocol.Action{Kind: protocol.Reinstate, Account: o.members[0]}), o.Stewards[0]))
	q := protocol.Query{Kind: protocol.QueryVerdicts, Height: o.Height(), Key: protocol.PublicKeyOf(o.Stewards[0])}
	o.Order(protocol.Action{Kind: protocol.Suspend, Account: o.members[1]})
	require.Empty(t, fixture.Must(o.View(&q)).Verdicts.Orders)
	o.Order(protocol.Action{Kind: protocol.Suspend, Account: o.members[0]})
	_, err := o.View(&q)
	fixture.WantCode(t, err, protocol.StaleHeight)
}

func TestEveryPageOfALongInboxHasItsVerdicts(t *testing.T) {
	o := newOffice(t)
	var all []steward.Orders
	for i := range 12 {
		members := make([]protocol.Opening, protocol.MaxOpenings)
		all = append(all, o.draft(steward.Import{Members: members, Secret: steward.Secret{byte(i)}}.Orders()[0].Action))
		fixture.Must(o.approve(all[i], o.Stewards[0]))
	}
	o.Amend(func(b *protocol.Bylaws) { b.Threshold = 3 })
	o.Heartbeat()
	require.Len(t, fixture.Must(o.c.Reader(o.Stewards[0]).VoidOrders(t.Context())), len(all))
}

func TestNoPartOfARefusedListTakesEffectAfterwards(t *testing.T) {
	t.Run("a part was superseded while it waited", func(t *testing.T) {
		o := newOffice(t)
		list := o.list()
		fixture.Must(o.approve(list, o.Stewards[0]))
		o.Order(protocol.Action{Kind: protocol.SetLimit, Account: o.members[2], Amount: 5_00})
		_, err := o.approve(o.listed(list).Orders, o.Stewards[1])
		fixture.WantCode(t, err, protocol.Superseded)
		require.Equal(t, []protocol.Amount{1_00, 1_00, 5_00}, o.limitsAfterAnyoneSubmits(o.listed(list).Orders))
		o.isRefusedOnceTheyWithdraw(list, o.Stewards[0])
	})
	t.Run("it came as a file with all its signatures", func(t *testing.T) {
		o := newOffice(t)
		list := o.list()
		list.Sign(o.Founding.Ledger, o.Stewards[0])
		o.Order(protocol.Action{Kind: protocol.SetLimit, Account: o.members[2], Amount: 5_00})
		_, err := o.approve(list, o.Stewards[1])
		fixture.WantCode(t, err, protocol.Superseded)
		require.Equal(t, []protocol.Amount{1_00, 1_00, 5_00}, o.limitsAfterAnyoneSubmits(list))
		o.isRefusedOnceTheyWithdraw(list, o.Stewards[0])
	})
	t.Run("its second part is refused when it is submitted", func(t *testing.T) {
		o := newOffice(t)
		o.Order(protocol.Action{Kind: protocol.CloseAccount, Account: o.members[1]})
		list := o.list()
		_, err := o.approve(list, o.Stewards[:2]...)
		fixture.WantCode(t, err, protocol.Closed)
		require.ErrorContains(t, err, fmt.Sprintf("1 of its 3 orders (the limits of accounts %[1]s to %[1]s)", o.members[0]))
		require.Equal(t, []protocol.Amount{9_00, 0, 1_00}, o.limitsAfterAnyoneSubmits(list))
	})
}

func TestAListIsNotCalledRefusedWhileAPartHasItsSignatures(t *testing.T) {
	o := newOffice(t)
	list := o.list()
	list.Sign(o.Founding.Ledger, o.Stewards[:2]...)
	o.Order(protocol.Action{Kind: protocol.SetLimit, Account: o.members[2], Amount: 5_00})
	_, err := o.approve(list, o.Stewards[2])
	require.ErrorContains(t, err, "until their signers withdraw")
	o.isRefusedOnceTheyWithdraw(list, o.Stewards[:2]...)
	require.Equal(t, []protocol.Amount{1_00, 1_00, 5_00}, o.limitsAfterAnyoneSubmits(list))
}

func (o *office) isRefusedOnceTheyWithdraw(list steward.Orders, signers ...ed25519.PrivateKey) {
	for _, key := range signers {
		require.Equal(o, steward.Stopped, o.listed(list).State)
		require.NoError(o, o.listed(list).Withdraw(o.Context(), o.c, key))
	}
	require.Equal(o, steward.Refused, o.listed(list).State)
}

func TestOneStewardCannotCarryOutAPartOfAListThatIsCalledRefused(t *testing.T) {
	o := newOffice(t)
	list := o.list()
	fixture.Must(o.approve(list, o.Stewards[0]))
	o.Order(protocol.Action{Kind: protocol.SetLimit, Account: o.members[2], Amount: 5_00})
	saved := o.listed(list).Orders
	o.isRefusedOnceTheyWithdraw(list, o.Stewards[0])
	saved.Sign(o.Founding.Ledger, o.Stewards[1])
	require.Equal(t, []protocol.Amount{1_00, 1_00, 5_00}, o.limitsAfterAnyoneSubmits(saved))
}

func TestAFileInPartsLeavesNoPartUndecided(t *testing.T) {
	o := newOffice(t)
	list := o.list()
	list.Sign(o.Founding.Ledger, o.Stewards[:2]...)
	o.Order(protocol.Action{Kind: protocol.SetLimit, Account: o.members[0], Amount: 5_00})
	_, err := list.SubmitEach(t.Context(), o.c)
	fixture.WantCode(t, err, protocol.Superseded)
	require.ErrorContains(t, err, fmt.Sprintf("the limits of accounts %s to %s", o.members[1], o.members[2]))
}

func TestAnAccountsNumberIsFoundOnlyIfItPassesTheFilter(t *testing.T) {
	o := newOffice(t)
	for only, want := range map[protocol.Filter]int{"": 1, protocol.OnlyBarred: 0, protocol.OnlyHeld: 0} {
		found := 0
		for _, err := range steward.Find(t.Context(), o.c.Reader(o.Stewards[0]), protocol.Query{Search: o.members[0].String(), Only: only}) {
			require.NoError(t, err)
			found++
		}
		require.Equal(t, want, found, only)
	}
}

func TestAFinishedImportHasNoNamesakesOnceAMemberIsRenamed(t *testing.T) {
	o := newOffice(t)
	orders := o.draft(steward.Import{Members: []protocol.Opening{{Name: "Uper Farm"}, {Name: "Lower Farm"}}}.Orders()[0].Action)
	opened := fixture.Must(o.approve(orders, o.Stewards[:2]...)).Opened
	o.Order(protocol.Action{Kind: protocol.RenameAccount, Account: opened[0], Name: "Upper Farm"})
	require.Empty(t, fixture.Must(orders.NamesakesLeft(t.Context(), o.c, o.Stewards[0], func() {})))
}

func TestTheClerkLearnsWhichOldNumbersAreInUseButNotWhoseTheyAre(t *testing.T) {
	o, clerk := newOffice(t), ledgertest.NewKey()
	o.Order(protocol.Action{Kind: protocol.AppointClerk, Clerk: protocol.Clerk{Name: "Cleo", Key: protocol.PublicKeyOf(clerk), Accounts: 9}})
	o.Order(protocol.Action{Kind: protocol.MoveIn, Openings: []protocol.Opening{{Name: "Elm", MemberNo: "71"}, {Name: "Oak", MemberNo: "No. 1,072"}, {Name: "Yew", MemberNo: "5"}}})
	list := fixture.Must(steward.ParseMembers([]byte("name;limit;member_no\nAsh;0.00;No. 71\nFir;0.00;701\nBay;0.00;01072\n"), steward.Figures{Members: "3"}))
	found := fixture.Must(steward.Inbox{}.Duplicates(t.Context(), o.c.Reader(clerk), list, func() {}))
	require.Equal(t, []steward.Duplicate{{Line: 2, Name: "Ash", MemberNo: "No. 71", Certain: true}, {Line: 4, Name: "Bay", MemberNo: "01072", Certain: true}}, found)

	o.Order(protocol.Action{Kind: protocol.DismissClerk})
	_, err := o.c.Reader(clerk).OldNumbersLike(t.Context(), []string{"71"})
	fixture.WantCode(t, err, protocol.NotAllowed)
}

func TestUnderVersion4AnUnfinishedImportsAccountIsNotWrittenOffOrReinstated(t *testing.T) {
	committee := ledgertest.Found(ledgertest.Options{Rules: 4})
	reader := client.New(committee.Founding, clienttest.Nodes{Committee: committee}, client.Options{}).Reader(committee.Stewards[0])
	other, _ := committee.Open(0)
	members := slices.Repeat([]protocol.Opening{{Limit: 1, Balance: -1}}, protocol.MaxOpenings)
	parts := steward.Import{Members: append(members, protocol.Opening{Balance: protocol.MaxOpenings})}.Orders()
	debtor := committee.Order(parts[0].Action).Account
	check := func(kind protocol.ActionKind, account protocol.AccountID) error {
		return steward.CheckSettled(t.Context(), reader, protocol.Action{Kind: kind, Account: account})
	}
	for _, kind := range []protocol.ActionKind{protocol.WriteOff, protocol.Reinstate} {
		require.ErrorContains(t, check(kind, debtor), "not finished")
		require.NoError(t, check(kind, other))
	}
	committee.Order(parts[1].Action)
	require.NoError(t, check(protocol.WriteOff, debtor))
}
