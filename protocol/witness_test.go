package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	. "ferrowmere.coop/tallyline/protocol"
)

func TestAWitnessCountsOnlyAfterALossAndWhileEnoughOfItsSignersServe(t *testing.T) {
	c := ledgertest.New(t)
	signed := func(q Query, nodes ...int) Witness {
		answer := Answer{Body: new(Update).Encode()}
		for _, i := range nodes {
			answer.Votes = append(answer.Votes, Vote{Node: i, Signature: q.AnswerMessage(c.Founding.Ledger, answer.Body).Sign(fixture.NodeKey(0, i))})
		}
		return NewWitness(&q, answer.Encode())
	}
	verify := func(w Witness) error {
		order := NewOrder(Action{Kind: RestoreSafeguards, Account: 1, Witness: w}, 1)
		order.Sign(c.Founding.Ledger, fixture.Key("phone"))
		_, err := fixture.Must(c.Roster().BlockVerifier(c.Roster().Epoch())).Verify(Command{Order: order}.Encode(c.Founding.Ledger))
		return err
	}
	update := Query{Kind: QueryUpdate}
	require.Error(t, verify(signed(update, 0, 1, 2)))

	next := c.Roster().Committee().Next()
	next.Nodes[6] = fixture.Committee(1, 7).Nodes[6]
	c.Order(Action{Kind: Recover, Committee: next, Archives: []int{0, 1, 2, 3, 4}})
	c.Pass(time.Second)
	require.NoError(t, verify(signed(update, 0, 1, 2)))
	altered := signed(update, 0, 1, 2)
	altered[len(altered)/2]++
	for name, w := range map[string]Witness{
		"too few": signed(update, 0, 1), "one twice": signed(update, 0, 1, 1), "one has left": signed(update, 0, 1, 6), "altered": altered, "none": nil,
		"one alone": signed(Query{Kind: QueryUpdate, Alone: true, Node: next.Nodes[0].Key}, 0), "another kind": signed(Query{Kind: QueryAccount}, 0, 1, 2),
	} {
		require.Error(t, verify(w), name)
	}
}

// A node of release 3 cannot read such a query, so it would find the order invalid.
func TestAWitnessWithANewFieldInItsQueryCountsOnlyFromVersion4(t *testing.T) {
	for rules := 3; rules <= 4; rules++ {
		c := ledgertest.Found(ledgertest.Options{Rules: rules})
		c.Order(Action{Kind: Recover, Committee: c.Roster().Committee().Next(), Archives: []int{0, 1, 2, 3, 4}})
		c.Pass(time.Second)
		for _, q := range []Query{{}, {Salt: [16]byte{1}}, {CorrectedAfter: 1}} {
			q.Kind = QueryUpdate
			answer := Answer{Body: new(Update).Encode()}
			m := q.AnswerMessage(c.Founding.Ledger, answer.Body)
			for i := range 3 {
				if answer.Votes = append(answer.Votes, Vote{Node: i, Signature: m.Sign(fixture.NodeKey(0, i))}); q.IsSalted() {
					answer.Votes[i] = batchedVote(i, m, i, 4)
				}
			}
			err := c.Roster().VerifyWitness(NewWitness(&q, answer.Encode()))
			require.Equal(t, rules == 4 || !q.IsSalted() && q.CorrectedAfter == 0, err == nil, "rules %d: %v", rules, err)
		}
	}
}
