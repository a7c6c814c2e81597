package protocol_test

import (
	"testing"

	"ferrowmere.coop/tallyline/internal/fixture"
	. "ferrowmere.coop/tallyline/protocol"
)

func signedCheckpoint(nodes int) *Checkpoint {
	k := &Checkpoint{Height: 9, Chunks: []Hash{{1}, {2}}}
	for i := range nodes {
		k.Sign(coop.Ledger, fixture.NodeKey(0, i))
	}
	return k
}

func TestACheckpointNeedsFiveMembersSignaturesOfItsOwnDigest(t *testing.T) {
	four, five := signedCheckpoint(4), signedCheckpoint(5)
	four.Sign(coop.Ledger, fixture.Key("stranger"))
	if signedCheckpoint(0).Gather(coop.Roster, append(four.Signatures, four.Signatures...)) {
		t.Error("four members and a stranger, twice over, were enough")
	}
	if other := (&Checkpoint{Height: 9, Chunks: []Hash{{1}, {3}}}); other.Gather(coop.Roster, five.Signatures) {
		t.Error("signatures served for other bytes")
	}
	if !signedCheckpoint(0).Gather(coop.Roster, five.Signatures) {
		t.Error("five members were not enough")
	}
}
