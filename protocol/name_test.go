package protocol_test

import (
	"testing"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	. "ferrowmere.coop/tallyline/protocol"
)

func sampleNameCard(name string, nodes ...int) []byte {
	card, q := NameCard{Name: name}, Query{Kind: QueryName, Account: 12}
	for _, i := range nodes {
		card.Votes = append(card.Votes, Vote{Node: i, Signature: q.AnswerMessage(coop.Ledger, []byte(name)).Sign(fixture.NodeKey(0, i))})
	}
	return card.Encode()
}

func FuzzNoCardProvesANameThatOnlyFNodesSigned(f *testing.F) {
	f.Add(sampleNameCard("Ada Thorne", 0, 3, 6))
	f.Add(sampleNameCard("The Bakery", 0, 3))
	f.Add(sampleNameCard("The Bakery", 0, 3, 3))
	f.Fuzz(func(t *testing.T, card []byte) {
		if name, _ := coop.Roster.AttestedName(12, card, fixture.Founded); name != "" && name != "Ada Thorne" {
			t.Errorf("it proves %q", name)
		}
	})
}
