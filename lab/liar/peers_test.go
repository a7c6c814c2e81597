package liar

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/consensus/comet"
)

// A lie that its hearer cannot decode tests only the decoder.
func TestEachFalseReportIsToldAndCanBeRead(t *testing.T) {
	l := &Liar{counts: map[string]uint64{}}
	truth := comet.Report{Epoch: 1, Oldest: 2, Latest: []byte("latest"), YourVote: []byte("vote"), Blocks: [][]byte{[]byte("a decided block")}}
	told := map[string]bool{}
	for range 20 {
		lie, ok := comet.DecodeReport(l.junk(reportTopic, append([]byte{0}, truth.Encode()...))[1:])
		require.True(t, ok)
		require.Empty(t, lie.YourVote)
		switch {
		case lie.Epoch > truth.Epoch:
			told["a later epoch"] = true
		case lie.Oldest > truth.Oldest:
			told["pruned blocks"] = true
		case string(lie.Blocks[0]) != string(truth.Blocks[0]):
			told["a spoilt block"] = true
		}
	}
	require.Len(t, told, 3)
}
