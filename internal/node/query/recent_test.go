package query

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// gatherForAGuess has node 0 of seven gather votes on a guess, which so many of its peers sign. The rest refuse.
func gatherForAGuess(t *testing.T, signers int) ([]protocol.Vote, error) {
	committee, message := fixture.Committee(0, 7), protocol.AnswerMessage("a guess")
	meshes, addresses := make([]*peer.Mesh, len(committee.Nodes)), map[peer.ID]string{}
	for i := range meshes {
		mesh := fixture.Must(peer.Listen(peer.Config{Key: fixture.NodeKey(0, i), Listen: "127.0.0.1:0"}))
		t.Cleanup(mesh.Close)
		meshes[i], addresses[mesh.Self()] = mesh, mesh.Address()
		mesh.Handle(TopicCosign, func(from peer.ID, request []byte) {
			reply := slices.Clone(request[:8])
			if i <= signers {
				reply = append(reply, new(message.Sign(fixture.NodeKey(0, i)))[:]...)
			}
			mesh.Send(from, TopicCosigned, reply)
		})
	}
	s := &Service{Home: &home.Home{Key: fixture.NodeKey(0, 0)}, Mesh: meshes[0], Cosigners: NewCosigners()}
	s.Mesh.Handle(TopicCosigned, s.Cosigners.hear)
	for _, mesh := range meshes {
		mesh.SetPeers(addresses)
	}
	return s.gatherVotes(t.Context(), committee, ledger.Holder{}, &protocol.Query{Kind: protocol.QueryUpdate}, finding{message: message, guessed: true})
}

func TestTwoLiarsCannotGetAGuessSigned(t *testing.T) {
	_, err := gatherForAGuess(t, 2)
	require.Equal(t, errUnsigned, err)
}

func TestAGuessThatThreePeersSignLooksLikeAnyOtherAnswer(t *testing.T) {
	votes := fixture.Must(gatherForAGuess(t, 3))
	require.Len(t, votes, 3)
	require.Zero(t, votes[0].Node, "the lack of the node's own vote would show that it had guessed")
}
