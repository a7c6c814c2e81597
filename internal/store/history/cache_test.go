package history

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/protocol"
)

func TestACachedRunGivesBackEachEntryWhetherOrNotItFitsAWord(t *testing.T) {
	const now = 1_800_000_000
	entries := []protocol.Entry{
		{To: 5, Amount: 1, Time: now}, {To: 5, Amount: 1<<amountBits - 1, Time: now + 1<<20 - 1},
		{To: 5, Amount: 1 << amountBits, Time: now}, {To: 6, Amount: 1, Time: now + 1<<20}, {To: 6, Amount: 1, Time: now + 1<<21},
		{To: 5, Amount: 1, Time: now - 1}, {To: 5 + 1<<payeeBits, Amount: 1, Time: now},
		{To: 6, Amount: 1, Time: now, Ref: "eggs"}, {To: 6, Amount: protocol.MaxAmount, Refund: protocol.SpendID{Device: 1, Seq: 2}},
	}
	r := newRun(1, &protocol.Posting{Account: 9, Accounts: 1 << 30, Run: protocol.NewSegment(7, 11, protocol.Hash{}, entries)})
	for i, e := range entries {
		require.Equal(t, []any{e, i > 1}, []any{r.entry(r.words[i]), r.words[i]&isLong != 0})
	}
	var paid []uint64
	for line := range r.paying(5) {
		paid = append(paid, line.Seq)
	}
	require.Equal(t, []uint64{11, 12, 13, 16}, paid)
}

func TestTheCacheForgetsRunsThatAreOldOrTooMany(t *testing.T) {
	var c cache
	var runs []*run
	for _, first := range []uint64{3, 1, 5} {
		runs = append(runs, c.add(first, &protocol.Posting{Run: protocol.NewSegment(7, first, protocol.Hash{}, slices.Repeat([]protocol.Entry{{Amount: 1}}, 2))}))
	}
	hits := c.latestOf([]protocol.SpendView{{SpendID: protocol.SpendID{Device: 7, Seq: 6}, Confirmed: true}, {SpendID: protocol.SpendID{Device: 8}, Confirmed: true}})
	require.Equal(t, []hit{{runs[2], 1 << payeeBits}, {}}, hits)
	runs[0].loaded = runs[0].loaded.Add(-2 * cacheFor)
	c.trim(time.Now())
	for seq, want := range []*run{nil, runs[1], runs[1], nil, nil, runs[2], runs[2], nil} {
		require.Same(t, want, c.holding(protocol.SpendID{Device: 7, Seq: uint64(seq)}))
	}
	c.bytes += cacheBytes - runs[1].size() - runs[2].size() + 1
	c.trim(time.Now())
	require.Equal(t, []*run{runs[2]}, c.oldest)
	c.bytes = runs[2].size()
	c.trim(time.Now().Add(2 * cacheFor))
	require.Equal(t, []any{0, 0, 0, (*run)(nil)}, []any{c.bytes, len(c.byNumber), len(c.byShelf), c.latest[7]})
}
