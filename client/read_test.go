package client_test

import (
	"context"
	"iter"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	. "ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func TestTwoLiarsCannotMakeABalanceWrongOrOld(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		payer, shop := n.newMember(1000), n.newMember(0)
		old := n.Latest()
		payer.pay(shop, 10)
		payer.sync()
		n.set(manner{delay: 2 * time.Second}, all...)
		n.set(manner{status: &old, view: func(v *protocol.View) { v.Account.Balance = 99 }}, 0, 1)
		reader := func() Reader { return n.client().Reader(shop.Identity().Key) }
		for range 20 {
			if got := fixture.Must(reader().Account(n.soon(), shop.account())).Balance; got != 10 {
				t.Fatalf("the balance is %d", got)
			}
		}
		if got := fixture.Must(reader().From(1).Account(n.soon(), shop.account())).Balance; got != 99 {
			t.Fatalf("the liar's own word is %d", got)
		}

		n.set(dead, all[2:]...)
		_, err := reader().Account(n.soon(), shop.account())
		fixture.WantCode(t, err, protocol.Unavailable)
	})
}

func TestReadingNeedsOnlyFPlusOneNodes(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		shop := n.newMember(0)
		n.set(dead, 0, 1)
		n.set(silent, 2, 3)
		for range 20 {
			fixture.Must(n.client().Reader(n.Stewards[0]).Account(n.soon(), shop.account()))
		}
	})
}

func TestAStatementIsReadPageByPageAsOfOneHeight(t *testing.T) {
	n := newNetwork(t)
	payer, shop := n.newMember(1000), n.newMember(0)
	for range 25 {
		payer.pay(shop, 1)
	}
	payer.sync()
	n.set(manner{view: func(v *protocol.View) { v.Statement.Entries = v.Statement.Entries[1:] }}, 3, 4)
	var last uint64
	for line, err := range n.client().Reader(n.Stewards[0]).Statement(n.soon(), protocol.Query{Account: shop.account(), Limit: 10}) {
		if last++; err != nil || line.Seq != last {
			t.Fatalf("line %d is %+v, %v", last, line, err)
		}
		payer.pay(shop, 1)
		payer.sync()
	}
	if last != 25 {
		t.Fatalf("%d lines", last)
	}
}

// collect returns what a listing yields up to its first error.
func collect[T any](items iter.Seq2[T, error]) (list []T, err error) {
	for item, err := range items {
		if err != nil {
			return list, err
		}
		list = append(list, item)
	}
	return list, nil
}

func TestAStewardsListingsGoOnToTheirLastPageOrSayWhyNot(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		posting := protocol.Posting{Kind: protocol.MovedByAdvance, To: 1, Amount: 5}
		pages := map[string]*protocol.Journal{"": {Postings: posting.Append(nil), Next: []byte("2")}, "2": {Postings: posting.Append(nil)}}
		reader := scripted{network: n, read: func(q *protocol.Query) (*protocol.View, error) {
			switch {
			case q.Kind == protocol.QueryAccounts && q.Account < 3:
				return &protocol.View{Accounts: &protocol.AccountsPage{Accounts: []protocol.AccountView{{Account: q.Account}}, Next: (q.Account + 1) % 3}}, nil
			case q.Kind == protocol.QueryJournal && q.Height == 7:
				return &protocol.View{Journal: pages[string(q.Cursor)]}, nil
			}
			return &protocol.View{Proof: &protocol.Proof{Device: q.Device}}, nil
		}}.client().Reader(n.Stewards[0])

		require.Equal(t, []protocol.AccountView{{Account: 1}, {Account: 2}}, fixture.Must(collect(reader.Accounts(n.soon(), protocol.Query{Account: 1}))))
		require.Equal(t, []protocol.Posting{posting, posting}, fixture.Must(collect(reader.Journal(n.soon(), 7))))
		require.EqualValues(t, 9, fixture.Must(reader.Proof(n.soon(), 9)).Device)

		pages["2"] = &protocol.Journal{Postings: []byte{1}}
		for _, err := range []error{
			errOf(collect(reader.Journal(n.soon(), 7))), errOf(collect(reader.Journal(n.soon(), 8))),
			errOf(collect(reader.Accounts(n.soon(), protocol.Query{Account: 3}))), errOf(collect(reader.Statement(n.soon(), protocol.Query{}))),
		} {
			fixture.WantCode(t, err, protocol.Malformed)
		}
	})
}

func TestAReadMovesOnFromAHeightThatIsTooOldUnlessItWasAskedFor(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		oldest := n.Height() + 1
		reader := scripted{network: n, read: func(q *protocol.Query) (*protocol.View, error) {
			if q.Height >= oldest {
				return &protocol.View{Statement: new(protocol.Statement)}, nil
			}
			return nil, protocol.StaleHeight.Err()
		}}.client().Reader(n.Stewards[0])
		fixture.WantCode(t, errOf(reader.Overview(n.soon())), protocol.Unavailable) // no newer one is shown
		n.Heartbeat()
		old := protocol.Query{Height: oldest - 1}
		fixture.WantCode(t, errOf(reader.Read(n.soon(), old)), protocol.StaleHeight)
		require.NoError(t, errOf(collect(reader.Statement(n.soon(), old))))
	})
}

func TestAReaderOfOneNodeWaitsForItAndAsksNoOther(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		reader, q := n.client().Reader(n.Stewards[0]), protocol.Query{Kind: protocol.QueryOverview, Height: n.Height()}
		for node, want := range map[int]protocol.Code{-1: protocol.Malformed, 0: protocol.OK, 6: protocol.OK, 7: protocol.Malformed} {
			fixture.WantCode(t, errOf(reader.From(node).Read(n.soon(), q)), want)
		}
		n.set(refusing(protocol.Busy), 0)
		n.count()
		fixture.WantCode(t, errOf(reader.From(0).Read(n.soon(), q)), protocol.Unavailable)
		calls, _ := n.count()
		require.InDelta(t, 23, calls, 2, "about one every three seconds")
	})
}

// liars is a transport whose first two nodes send rubbish, and certificates that too few have signed.
type liars struct{ *network }

func (l liars) lies(node protocol.Node) bool { return l.Founding.Committee().Index(node.Key) < 2 }

func (l liars) Submit(ctx context.Context, node protocol.Node, command []byte, epoch uint32) (Reply, error) {
	if l.lies(node) {
		return Reply{Confirmation: []byte{1}, Handovers: [][]byte{{1}}}, nil
	}
	return l.network.Submit(ctx, node, command, epoch)
}

func (l liars) Read(ctx context.Context, node protocol.Node, query []byte) ([]byte, error) {
	if l.lies(node) {
		return []byte{1}, nil
	}
	return l.network.Read(ctx, node, query)
}

func (l liars) Status(ctx context.Context, node protocol.Node, epoch uint32) (Status, error) {
	forged := protocol.Confirmation{Certificate: protocol.Certificate{Outcome: protocol.Outcome{Height: 1 << 40}}}
	switch l.Founding.Committee().Index(node.Key) {
	case 0:
		return Status{Certificate: []byte{1}}, nil
	case 1:
		return Status{Certificate: forged.Certificate.Encode(), Handovers: [][]byte{forged.Encode()}}, nil
	case 2:
		return Status{}, nil // it is honest, and new
	}
	return l.network.Status(ctx, node, epoch)
}

func TestRubbishAndForgeriesMisleadNobodyAndOnlyTheirSendersAreNamed(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		payer := n.newMember(1000)
		n.set(manner{delay: time.Second}, all...)
		n.set(dead, 6)
		named := map[string]bool{}
		for range 10 {
			c := func() *Client {
				return New(n.Founding, liars{n}, Options{Random: n.random, Lied: func(node protocol.Node) { named[node.Name] = true }})
			}
			fixture.Must(c().Sync(n.soon(), payer.Device, 0))
			synctest.Wait() // a second copy of the sync may have arrived with the first, and makes a block too
			require.Equal(t, n.Height(), fixture.Must(c().Reader(n.Stewards[0]).Overview(n.soon())).Height)
		}
		require.Equal(t, map[string]bool{"node 0.0": true, "node 0.1": true}, named)
	})
}

// retired is a transport on which the first committee's keys sign a false answer, while the client learns of its handover.
type retired struct {
	*network
	learn func()
}

func (r retired) Read(ctx context.Context, node protocol.Node, query []byte) ([]byte, error) {
	i := r.Founding.Committee().Index(node.Key)
	if i < 0 {
		return r.network.Read(ctx, node, query)
	}
	r.learn()
	q := fixture.Must(protocol.VerifyQuery(r.Founding.Ledger, query))
	answer := protocol.Answer{Body: q.Body(&protocol.View{Overview: &protocol.Overview{Credit: 99}})}
	for i := range 3 {
		answer.Votes = append(answer.Votes, protocol.Vote{Node: i, Signature: q.AnswerMessage(r.Founding.Ledger, answer.Body).Sign(fixture.NodeKey(0, i))})
	}
	return answer.Encode(), nil
}

func TestACommitteesWordCountsForNothingOnceItIsKnownToHaveRetired(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		n.HandOver()
		var c *Client
		var reads atomic.Int64
		c = New(n.Founding, retired{n, func() {
			if reads.Add(1) == 1 {
				time.Sleep(time.Millisecond)
				fixture.Must(c.Recent(t.Context()))
			}
		}}, Options{})
		view := fixture.Must(c.Reader(n.Stewards[0]).Read(n.soon(), protocol.Query{Kind: protocol.QueryOverview, Height: n.Height()}))
		require.Zero(t, view.Overview.Credit)
	})
}

func TestAReaderWhoseQueryHasExpiredLearnsTheTimeAndAsksAgain(t *testing.T) {
	n := newNetwork(t)
	c, q := n.client(), protocol.Query{Kind: protocol.QueryOverview, Height: n.Height()}
	fixture.Must(c.Recent(n.soon()))
	n.Pass(time.Hour)
	n.Heartbeat()
	require.Equal(t, q.Height, fixture.Must(c.Reader(n.Stewards[0]).Read(n.soon(), q)).Overview.Height)
}

func TestAReaderOfOneNodeNamesItWhenItDoesNotAnswerOrDoesNotExist(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		payer := n.newMember(1000)
		reader := n.client().Reader(payer.Identity().Key)
		require.ErrorContains(t, errOf(reader.From(7).Account(n.soon(), payer.account())), "nodes 0 to 6")
		n.set(silent, 3)
		err := errOf(reader.From(3).Account(n.soon(), payer.account()))
		require.ErrorContains(t, err, "node 3 did not answer")
		require.ErrorIs(t, err, context.DeadlineExceeded)
	})
}

func TestANodeWhoseAnswerDoesNotVerifyIsNamed(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		payer, named := n.newMember(1000), map[protocol.PublicKey]bool{}
		n.set(manner{alone: true, view: func(v *protocol.View) { v.Account.Balance++ }}, 0)
		c := New(n.Founding, n, Options{Random: func(n int64) int64 { return n - 1 }, Lied: func(node protocol.Node) { named[node.Key] = true }})
		require.Zero(t, fixture.Must(c.Reader(payer.Identity().Key).Account(n.soon(), payer.account())).Balance)
		require.Equal(t, map[protocol.PublicKey]bool{n.Founding.Charter.Nodes[0].Key: true}, named)
	})
}
