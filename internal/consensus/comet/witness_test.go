package comet

import (
	"testing"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/peer"
)

func TestOnlyPeersThatHaveGivenUpARoundCountAgainstIt(t *testing.T) {
	block := cmtproto.BlockID{Hash: []byte{1}}
	w := &Witness{latest: map[peer.ID]*cmtproto.Vote{
		{0}: {Height: 5, Round: 1}, // its own
		{1}: {Height: 5, Round: 1},
		{2}: {Height: 5, Round: 2, BlockID: block},
		{3}: {Height: 5, Round: 1, BlockID: block},
		{4}: {Height: 5, Round: 0},
		{5}: {Height: 4, Round: 3},
		{6}: {Height: 6, Round: 1},
	}}
	require.Equal(t, 2, w.against(turn{5, 1}))
}
