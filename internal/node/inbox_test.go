package node_test

import (
	"context"
	"crypto/ed25519"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/app/steward"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	p "ferrowmere.coop/tallyline/protocol"
)

func (c *committee) twoOfThree() (ben, eve ed25519.PrivateKey) {
	ben, eve = fixture.Key("ben"), fixture.Key("eve")
	_, err := c.client.Order(c.ctx, c.amendment(steward.Amendment{Add: []p.Steward{fixture.Steward("ben"), fixture.Steward("eve")}, Threshold: 2}), c.Steward, ben, eve)
	require.NoError(c.t, err)
	return
}

// Seven honest nodes. One steward of three keeps within each node's allowance.
func TestLong_OneStewardCannotStallSyncs(t *testing.T) {
	c := startCommittee(t, 7, nil)
	m := c.enrol()
	_, eve := c.twoOfThree()
	ledger := c.Roster.Ledger
	beats := startPacemaker(t, len(c.Nodes))
	c.costliestSync(c.ctx, m, beats, 3*time.Second)
	a := p.Action{Kind: p.SetLimits}
	for i := range 3800 {
		a.Limits = append(a.Limits, p.NewLimit{Account: p.AccountID(i%100 + 1)})
	}
	o := p.NewOrder(a, p.TimeOf(time.Now().Add(time.Hour)))
	o.Sign(ledger, eve)
	raw := p.Command{Order: o}.Encode(ledger)
	ctx, stop := context.WithCancel(c.ctx)
	defer stop()
	var sent atomic.Int64
	var group sync.WaitGroup
	for _, node := range c.Roster.Charter.Nodes {
		group.Go(func() {
			for ctx.Err() == nil {
				act := p.Action{Kind: p.Propose, Key: p.PublicKeyOf(eve), Proposed: raw}
				if i := sent.Add(1); i <= 600 {
					act.Batch = p.ShortHash{1, byte(i), byte(i >> 8)}
				}
				outer := p.NewOrder(act, o.Expires)
				outer.Sign(ledger, eve)
				group.Go(func() { c.transport.Submit(ctx, node, p.Command{Order: outer}.Encode(ledger), 1) })
				time.Sleep(210 * time.Millisecond)
			}
		})
	}
	during := c.costliestSync(c.ctx, m, beats, 60*time.Second)
	stop()
	group.Wait()
	t.Logf("%d proposes sent", sent.Load())
	c.requireNoStall(during)
}

func TestOneStewardCannotHideAnothersSignature(t *testing.T) {
	c := startCommittee(t, 4, nil)
	ben, eve := c.twoOfThree()
	ledger := c.Roster.Ledger
	orders := steward.Draft(p.Action{Kind: p.SetLimit, Account: p.Reserve, Amount: 5000}, time.Now()).After(c.client)
	orders.Sign(ledger, c.Steward)
	id := fixture.Must(orders.Propose(c.ctx, c.client, c.Steward)).ID

	own := orders[0].Without([]p.PublicKey{p.PublicKeyOf(c.Steward)})
	own.Sign(ledger, eve)
	fixture.Must(c.client.Order(c.ctx, p.Action{Kind: p.Propose, Key: p.PublicKeyOf(eve), Batch: id, Proposed: p.Command{Order: own}.Encode(ledger)}, eve))
	require.NoError(t, c.proposal(id).Withdraw(c.ctx, c.client, eve))
	shown := c.proposal(id)
	require.Equal(t, steward.Waiting, shown.State)
	require.Equal(t, p.PublicKeyOf(c.Steward), shown.By)
	require.True(t, shown.CanWithdraw(shown.By))
	shown.Orders.Sign(ledger, ben)
	require.Equal(t, steward.Done, fixture.Must(shown.Orders.Propose(c.ctx, c.client, ben)).State)
}

func (c *committee) proposal(id p.ShortHash) *steward.Proposal {
	return fixture.Must(steward.ReadInbox(c.ctx, c.client, c.Steward)).Find(id)
}

// Eve proposes each part of another steward's proposal on its own.
func TestAProposalThatIsTakenApartShowsItsTrueState(t *testing.T) {
	c := startCommittee(t, 4, nil)
	ben, eve := c.twoOfThree()
	ledger, ada := c.Roster.Ledger, p.PublicKeyOf(c.Steward)
	propose := func(orders steward.Orders, key ed25519.PrivateKey) *steward.Proposal {
		return fixture.Must(orders.Propose(c.ctx, c.client, key))
	}
	var orders steward.Orders
	for range 3 {
		orders = append(orders, steward.Draft(p.Action{Kind: p.OpenAccounts, Openings: []p.Opening{{Name: "Mill"}}}, time.Now())...)
	}
	orders.After(c.client).Sign(ledger, c.Steward)
	id := propose(orders, c.Steward).ID

	first := steward.Orders{orders[0].Without(nil)}
	first.Sign(ledger, eve)
	require.Equal(t, steward.Done, propose(first, eve).State)
	require.NoError(t, propose(orders[1:2], eve).Withdraw(c.ctx, c.client, c.Steward))
	shown := c.proposal(id)
	require.Equal(t, steward.Waiting, shown.State)
	require.Equal(t, 1, shown.PartDone())
	require.True(t, shown.CanWithdraw(ada), "her signature still counts on the last part")

	require.NoError(t, shown.Withdraw(c.ctx, c.client, c.Steward))
	require.Equal(t, steward.Withdrawn, c.proposal(id).State)
	orders.Sign(ledger, ben)
	require.Equal(t, []string{"ben"}, propose(orders, ben).Orders.Signatures(c.client.Roster()).SignedBy)
	orders.Sign(ledger, eve)
	require.Equal(t, steward.Done, propose(orders, eve).State)
}

// enter puts one order in the inbox under any batch, as a steward with a client of their own could.
func (c *committee) enter(order *p.Order, batch p.ShortHash, key ed25519.PrivateKey) {
	order = order.Unsigned()
	order.Sign(c.Roster.Ledger, key)
	fixture.Must(c.client.Order(c.ctx, p.Action{Kind: p.Propose, Key: p.PublicKeyOf(key), Batch: batch, Proposed: p.Command{Order: order}.Encode(c.Roster.Ledger)}, key))
}

func TestABatchIsShownOnceItIsWholeAndCannotBeErased(t *testing.T) {
	c := startCommittee(t, 4, nil)
	_, eve := c.twoOfThree()
	ledger, open := c.Roster.Ledger, p.Action{Kind: p.OpenAccounts, Openings: []p.Opening{{Name: "Mill"}}}
	orders, junk := append(steward.Draft(open, time.Now()), steward.Draft(open, time.Now())...), steward.Draft(p.Action{Kind: p.DismissClerk}, time.Now())[0]
	id := p.BatchOf(ledger, orders.After(c.client))
	c.enter(orders[0], id, eve)
	require.Nil(t, c.proposal(id))
	c.enter(orders[1], id, eve)
	c.enter(junk, id, eve)
	require.Len(t, c.proposal(id).Orders, 2)

	mixed := p.BatchOf(ledger, []*p.Order{orders[0], junk})
	c.enter(orders[0], mixed, eve)
	c.enter(junk, mixed, eve)
	require.Nil(t, c.proposal(mixed))

	// Two payments are of one kind, but the second can be refused after the first is made.
	pay := p.Action{Kind: p.PayOut, To: 1, Amount: 1}
	payments := append(steward.Draft(pay, time.Now()), steward.Draft(pay, time.Now())...)
	c.enter(payments[0], p.BatchOf(ledger, payments), eve)
	c.enter(payments[1], p.BatchOf(ledger, payments), eve)
	require.Nil(t, c.proposal(p.BatchOf(ledger, payments)))

	// The approver's own copy outlasts Eve's, which she can have swept by filling her room.
	orders.Sign(ledger, c.Steward)
	require.Equal(t, p.PublicKeyOf(eve), fixture.Must(orders.Propose(c.ctx, c.client, c.Steward)).By)
	require.True(t, slices.ContainsFunc(fixture.Must(c.client.Reader(eve).Inbox(c.ctx)).Notes, func(n p.Note) bool {
		return n.Batch == id && n.By == p.PublicKeyOf(c.Steward)
	}))
}

func TestAProposalThatWouldNotFitTakesNoRoom(t *testing.T) {
	c := startCommittee(t, 4, nil)
	var orders steward.Orders
	for range p.MaxProposals + 1 {
		orders = append(orders, steward.Draft(p.Action{Kind: p.OpenAccounts, Openings: []p.Opening{{Name: "Mill"}}}, time.Now())...)
	}
	_, err := orders.Propose(c.ctx, c.client, c.Steward)
	fixture.WantCode(t, err, p.InboxFull)
	require.Empty(t, fixture.Must(c.client.Reader(c.Steward).Inbox(c.ctx)).Notes)
}
