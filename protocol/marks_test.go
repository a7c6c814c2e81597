package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	. "ferrowmere.coop/tallyline/protocol"
)

func TestAnyPartOfAVerifiedSegmentIsWhatItsDeviceWouldHaveMade(t *testing.T) {
	log := logOfPayments(0)
	for seq, e := range fixture.Must(version2().Verify(logOfPayments(70).Sync(1, 70, Request{}))).Segment.All() {
		e.Time += int64(seq * seq % 300) // Steps go both ways, and have several lengths.
		log.Add(e)
	}
	for _, span := range [][2]uint64{{1, 70}, {7, 70}, {3, 18}, {5, 4}} {
		v := fixture.Must(version2().Verify(log.Sync(span[0], span[1], Request{})))
		var entries []Entry
		for _, e := range v.Segment.All() {
			entries = append(entries, e)
		}
		for first := span[0]; first <= span[1]+1; first++ {
			require.Equal(t, log.Head(first-1), v.HeadAt(first-1))
			for last := first - 1; last <= span[1]; last++ {
				require.Equal(t, NewSegment(1, first, log.Head(first-1), entries[first-span[0]:last+1-span[0]]), v.Entries(first, last))
			}
		}
	}
}
