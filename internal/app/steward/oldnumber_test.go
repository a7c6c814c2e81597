package steward

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/protocol"
)

func TestAnOldNumberIsKnownHoweverItIsSpelt(t *testing.T) {
	open := register{}
	open.add(7, "Bo", "1300")
	for number, isSame := range map[string]bool{"01300": true, "1,300": true, "1.300": true, "1 300": true, "'1300": true, "’01300": true, `="1300"`: true, "#1300": true, "1300.0": true, "'130": false, "13.00": false, "130": false} {
		row, _ := open.find(&protocol.Opening{Name: "Bo Farm", MemberNo: number})
		require.Equal(t, isSame, row.Certain, number)
	}
}
