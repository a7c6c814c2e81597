package history

import (
	"log/slog"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/protocol"
)

// A device has many short runs in the cache, and then a long one. Unless that is kept too, it is read and decoded again for
// each of a query's thousands of spends, and a liar can ask for that at no cost to itself.
func TestALongRunIsNotDecodedAgainHoweverManyItsDeviceHas(t *testing.T) {
	const short = 2*protocol.MaxSegmentEntries + 700
	x, err := Open(disk.OS, t.TempDir(), DefaultGeneration, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer x.Close()
	var postings []protocol.Posting
	for first, count := range append(slices.Repeat([]int{1}, short), protocol.MaxSegmentEntries) {
		entries := slices.Repeat([]protocol.Entry{{To: 1, Amount: 1}}, count)
		postings = append(postings, protocol.Posting{Height: 1, Account: 1, Accounts: 2, Run: protocol.NewSegment(1, uint64(first+1), protocol.Hash{}, entries)})
	}
	require.NoError(t, x.Add(1, postings))
	q, views := &protocol.Query{Height: 1, Account: 1}, []protocol.SpendView(nil)
	for seq := range uint64(short + protocol.MaxSegmentEntries) {
		id := protocol.SpendID{Device: 1, Seq: seq + 1}
		q.Spends, views = append(q.Spends, id), append(views, protocol.SpendView{SpendID: id, Confirmed: true})
	}
	require.NoError(t, x.Tell(t.Context(), q, views))
	for _, id := range q.Spends {
		require.True(t, x.cache.holding(id).has(id.Seq), "spend %d would be read from the database again", id.Seq)
	}
}
