package protocol_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	. "ferrowmere.coop/tallyline/protocol"
)

// batchedVote is a node's vote for a message, which has a place among so many answers.
func batchedVote(node int, m AnswerMessage, place, among int) Vote {
	leaves := make([]Hash, among)
	for i := range leaves {
		leaves[i] = AnswerMessage{byte(i)}.Leaf()
	}
	leaves[place] = m.Leaf()
	tree := NewTree(leaves)
	return Vote{Node: node, Signature: BatchMessage(tree.Root()).Sign(fixture.NodeKey(0, node)), Path: new(tree.Path(place))}
}

func batchedUpdate(salt byte) (*Query, *Update, *Answer) {
	q, u, a := sampleUpdate()
	q.Salt[0] = salt
	m := q.AnswerMessage(coop.Ledger, a.Body)
	a.Votes = []Vote{batchedVote(0, m, 5, MaxBatchedAnswers), {Node: 2, Signature: m.Sign(fixture.NodeKey(0, 2))}, batchedVote(6, m, 2, 3)}
	return q, u, a
}

func TestAnUpdateMayHaveVotesFromBatchesAndVotesOfItsOwn(t *testing.T) {
	q, u, a := batchedUpdate(1)
	require.Equal(t, u, fixture.Must(coop.Roster.VerifyUpdate(q, a.Encode())))
	require.Equal(t, a, fixture.Must(DecodeAnswer(a.Encode())))
}

func TestAVoteFromABatchCountsOnlyForItsOwnAnswer(t *testing.T) {
	for name, spoil := range map[string]func(*Query, *Answer){
		"another body":    func(_ *Query, a *Answer) { a.Body = bytes.Replace(a.Body, []byte("Mill"), []byte("Hill"), 1) },
		"another salt":    func(q *Query, _ *Answer) { q.Salt[1]++ },
		"another sibling": func(_ *Query, a *Answer) { a.Votes[0].Path.Siblings[3][0]++ },
		"another side":    func(_ *Query, a *Answer) { a.Votes[0].Path.Left ^= 1 },
		"a short path":    func(_ *Query, a *Answer) { a.Votes[2].Path = new(Path) },
		"no path":         func(_ *Query, a *Answer) { a.Votes[2].Path = nil },
		"another node":    func(_ *Query, a *Answer) { a.Votes[2].Node = 5 },
		"two nodes":       func(_ *Query, a *Answer) { a.Votes = a.Votes[:2] },
	} {
		q, _, a := batchedUpdate(1)
		spoil(q, a)
		m := q.AnswerMessage(coop.Ledger, a.Body)
		a.Votes[1].Signature = m.Sign(fixture.NodeKey(0, 2)) // a liar's
		_, err := coop.Roster.VerifyUpdate(q, a.Encode())
		require.Error(t, err, name)
	}
}

// Otherwise one liar could spoil a proof, a card or a witness.
func TestAQueryWithNoSaltTakesNoVoteFromABatch(t *testing.T) {
	q, _, a := batchedUpdate(0)
	fixture.WantCode(t, errOf(coop.Roster.VerifyUpdate(q, a.Encode())), BadSignature)
}

func TestOnlyAnUpdateHasASalt(t *testing.T) {
	for kind, want := range map[QueryKind]Code{QueryUpdate: OK, QueryName: Malformed, QuerySpends: Malformed} {
		raw := SignQuery(coop.Ledger, fixture.Key("phone"), Query{Kind: kind, Salt: [16]byte{15: 1}})
		fixture.WantCode(t, errOf(VerifyQuery(coop.Ledger, raw)), want)
	}
}

func TestAnAnswerHasOneEncoding(t *testing.T) {
	_, _, a := sampleUpdate(0, 1, 2)
	fixture.WantCode(t, errOf(DecodeAnswer(append(a.Encode(), 0, 0, 0))), Malformed)
}
