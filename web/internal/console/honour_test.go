package console

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/protocol"
)

func TestAnHonourIsDraftedByNumberOrByClaimNumbers(t *testing.T) {
	claim := protocol.ClaimName(protocol.SpendID{Device: 7, Seq: 3}, protocol.ShortHash{1})
	plain, named := protocol.Action{Device: 7}, protocol.Action{Device: 7}
	require.NoError(t, readHonoured(&plain, " 3 "))
	require.Equal(t, protocol.Action{Device: 7, First: 3}, plain)
	require.NoError(t, readHonoured(&named, claim[:8]+" "+claim[8:])) // as a wallet shows it
	require.Equal(t, protocol.Action{Device: 7, First: 3, Sales: []protocol.ShortHash{{1}}}, named)
	require.ErrorContains(t, readHonoured(&protocol.Action{Device: 8}, claim), "of device 7")
	require.ErrorContains(t, readHonoured(&plain, "7:3"), "not a whole claim number")
}
