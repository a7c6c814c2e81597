package statement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/protocol"
)

// Members' books hold these ids. If this test fails, their next import books everything twice.
func TestIDsNeverChange(t *testing.T) {
	spend := protocol.Line{Kind: protocol.MovedBySpend, From: 2, To: 1, Amount: 12_50, Device: 4, Seq: 17, Time: 1_800_000_000, Height: 9, Confirmed: 1_800_000_001_000}
	again, another, bounce := spend, spend, spend
	again.Height, again.Confirmed = 7, 1_800_000_900_000 // after an accepted loss
	another.Amount++                                     // which has given its number to another payment
	bounce.Kind, bounce.From, bounce.To = protocol.MovedByBounce, 1, 2
	payOut := protocol.Line{Kind: protocol.MovedByPayOut, To: 1, Amount: 5_00, Height: 9, Confirmed: 1_800_000_001_000}
	later := payOut
	later.Height++

	var x ids
	var got []string
	for _, line := range []protocol.Line{spend, again, another, bounce, payOut, payOut, later} {
		got = append(got, x.next(&line))
	}
	require.Equal(t, []string{"4-17-c389f98c42f9", "4-17-c389f98c42f9", "4-17-cf76b523ca1b", "4-17-f5717cf1cc81", "t9-cf3024a4ccd3", "t9-cf3024a4ccd3-2", "t10-cf3024a4ccd3"}, got)
}
