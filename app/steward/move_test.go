package steward_test

import (
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/app/steward"
	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/clienttest"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func TestLong_AProposalToMoveOrUndoIsDoneOnlyOnceEveryAccountIsSettled(t *testing.T) {
	members := slices.Repeat([]protocol.Opening{{Name: "Ada", Balance: 1}}, 2*protocol.MoveStep+protocol.MaxOpenings)
	members = append(members, protocol.Opening{Name: "Mill", Limit: 1000_00, Balance: -protocol.Amount(len(members))})
	for _, isUndone := range []bool{false, true} {
		ctx, committee := t.Context(), ledgertest.New(t)
		c, key := client.New(committee.Founding, clienttest.Nodes{Committee: committee}, client.Options{}), committee.Stewards[0]
		now := fixture.Must(c.Recent(ctx))
		orders := steward.Import{Members: members, Seen: c.Point(), Expires: now.Time.Add(client.OrderLife)}.Orders()
		orders.Sign(c.Roster().Ledger, committee.Stewards...)
		if isUndone {
			fixture.Must(orders[:len(orders)-1].Submit(ctx, c, func(int, protocol.Result) {}))
			orders = steward.Draft(protocol.Action{Kind: protocol.UndoMove}, now.Time.Std()).After(c)
			orders.Sign(c.Roster().Ledger, committee.Stewards...)
		}
		require.Equal(t, steward.Done, fixture.Must(orders.Propose(ctx, c, key)).State)
		assert.Zero(t, fixture.Must(c.Reader(key).Overview(ctx)).RowsToSettle, "undone: %v", isUndone)
	}
}

func TestFurtherBooksAreComparedWithEachEarlierList(t *testing.T) {
	ctx, committee := t.Context(), ledgertest.New(t)
	c := client.New(committee.Founding, clienttest.Nodes{Committee: committee}, client.Options{})
	mover := steward.Mover{Client: c, Key: committee.Stewards[0]}
	parse := func(rows string) steward.MemberList {
		return fixture.Must(parseMembers("name;balance;limit\n" + strings.ReplaceAll(rows+"|", "|", ";9000\n")))
	}
	ordersOf := func(list steward.MemberList, ref string) steward.Orders {
		now := fixture.Must(c.Recent(ctx))
		return steward.Import{Members: list.Members, Ref: ref, Secret: steward.Secret(protocol.HashOf([]byte(ref))), Seen: c.Point(), Expires: now.Time.Add(client.OrderLife)}.Orders()
	}
	carryOut := func(orders steward.Orders) {
		orders.Sign(c.Roster().Ledger, committee.Stewards...)
		fixture.Must(orders.Submit(ctx, c, func(int, protocol.Result) {}))
		fixture.Must(mover.Settle(ctx))
	}
	// A town has few names, and only whole balances.
	town := func(seed uint64, pairs int) string {
		random, rows := rand.New(rand.NewPCG(seed, 0)), []string{}
		for range pairs {
			rows = append(rows, fmt.Sprintf("Kim %[1]d;%[3]d|Kim %[2]d;-%[3]d", random.IntN(400), random.IntN(400), 1+random.IntN(200)))
		}
		return strings.Join(rows, "|")
	}
	const first = "Ada;11|Ben;12|Cy;13|Di;14|Ed;-20|Flo;-30"
	carryOut(ordersOf(parse(first), ""))
	carryOut(ordersOf(parse(town(1, 500)), "undone")[:1])
	carryOut(steward.Draft(protocol.Action{Kind: protocol.UndoMove}, fixture.Must(c.Recent(ctx)).Time.Std()).After(c))
	carryOut(ordersOf(parse(town(2, 500)), "town"))

	for how, test := range map[string]struct{ rows, shared string }{
		"sorted":               {"Flo;-30|Ada;11|Ben;12|Cy;13|Di;14|Ed;-20", "names and balances"},
		"a part":               {"Ada;11|Ben;12|Ed;-23", "names and balances"},
		"among others":         {town(3, 50) + "|" + first, "names and balances"},
		"later books":          {town(2, 499), "names and balances"},
		"a month on":           {"Ada;1|Ben;2|Cy;3|Di;0|Ed;-9|Flo;-1|Gus;4", "names"},
		"with titles":          {"Ms " + strings.ReplaceAll(first, "|", "|Mr "), "balances"},
		"after a fee":          {"Ms Ada;10|Mr Ben;11|Mr Cy;12|Ms Di;13|Mr Ed;-21|Ms Flo;-31|Old books;6", "balances, but for one amount,"},
		"others, as far apart": {"Gus;10|Hal;11|Ivy;12|Jo;13|Kit;-21|Lu;-31|Old books;6", ""},
		"a few namesakes":      {"Ada;11|Ben;5|Gus;-16", ""},
		"other signs":          {"Gus;-11|Hal;-12|Ivy;13|Jo;14|Kit;20|Lu;-24", ""},
		"another town":         {town(3, 500), ""},
		"a village":            {town(4, 3), ""},
		"what was undone":      {town(1, 500), ""},
	} {
		list := parse(test.rows)
		_, err := mover.Check(ctx, list, "new", func() {})
		for _, err := range []error{err, mover.CheckOrders(ctx, ordersOf(list, "new"), func() {})} {
			if test.shared == "" {
				assert.NoError(t, err, how)
			} else {
				assert.ErrorContains(t, err, "the "+test.shared+" of an earlier import", how)
			}
		}
	}
}

func TestAProposalFinishesAMoveThatAnotherImportBegan(t *testing.T) {
	members := slices.Repeat([]protocol.Opening{{Name: "Ada", Balance: 1}}, 2*protocol.MaxOpenings)
	members = append(members, protocol.Opening{Name: "Mill", Limit: 1000_00, Balance: -protocol.Amount(len(members))})
	for _, others := range [][2]int{{0, 1}, {2, 3}, {0, 3}} { // the parts that the other import brings
		ctx, committee := t.Context(), ledgertest.New(t)
		c, key := client.New(committee.Founding, clienttest.Nodes{Committee: committee}, client.Options{}), committee.Stewards[0]
		draft := func(secret byte, signers ...ed25519.PrivateKey) steward.Orders {
			now := fixture.Must(c.Recent(ctx))
			orders := steward.Import{Members: members, Secret: steward.Secret{secret}, Seen: c.Point(), Expires: now.Time.Add(client.OrderLife)}.Orders()
			orders.Sign(c.Roster().Ledger, signers...)
			return orders
		}
		fixture.Must(draft(1, committee.Stewards...)[others[0]:others[1]].Submit(ctx, c, func(int, protocol.Result) {}))
		orders := draft(2, key)
		id := fixture.Must(orders.Propose(ctx, c, key)).ID
		listed := func() *steward.Proposal { return fixture.Must(steward.ReadInbox(ctx, c, key)).Find(id) }

		orders.Sign(c.Roster().Ledger, committee.Stewards...)
		_, err := c.SubmitOrder(ctx, orders[others[0]]) // an approval that is cut off
		fixture.WantCode(t, err, protocol.NameUsed)
		approved, err := orders.Propose(ctx, c, key)
		if others[1]-others[0] == len(orders) {
			fixture.WantCode(t, err, protocol.AlreadyImported)
			assert.Equal(t, protocol.AlreadyImported, listed().Refusal)
			continue
		}
		require.NoError(t, err, others)
		assert.Equal(t, steward.Done, listed().State, others)
		assert.Len(t, approved.Opened, len(members))
		assert.Equal(t, approved.Opened, listed().Opened, others)
		assert.Zero(t, fixture.Must(c.Reader(key).Overview(ctx)).RowsAwaited, others)
	}
}
