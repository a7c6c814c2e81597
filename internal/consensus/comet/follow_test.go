package comet_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/internal/testkit/committee"
)

// Their bundles are fetched before the blocks enter the log, so a liar must have no say in which blocks these are.
func TestOnlyTheNextBlocksThatAreProvedDecidedAreExpected(t *testing.T) {
	c := committee.New(t, 4)
	held, others := c.Nodes[0], c.Nodes[1:]
	held.HoldAfter(0)
	committee.Start(others...)
	committee.SequenceMany(10, others...)
	c.Await("the engine waits", func() bool { return held.Engine.Status().Height == 5 })
	at := func(height int64) []byte { return others[0].Engine.Voter().Blocks.At(height).Encode() }
	seventh, _ := codec.Unpack(at(7), 2)
	eighth, _ := codec.Unpack(at(8), 2)

	for name, report := range map[string]struct {
		blocks [][]byte
		want   []int64
		flawed bool
	}{
		"honest":          {[][]byte{at(4), at(5), at(6), at(7), at(8)}, []int64{6, 7, 8}, false},
		"gap and repeats": {[][]byte{at(6), at(6), at(8), at(9)}, []int64{6}, false},
		"another's votes": {[][]byte{at(6), codec.Pack([][]byte{seventh[0], eighth[1]}), at(7), at(8)}, []int64{6}, true},
		"junk":            {[][]byte{at(6), {1}, at(7)}, []int64{6}, true},
	} {
		next, flaw := held.Engine.Voter().VerifyNext(report.blocks)
		var heights []int64
		for _, d := range next {
			heights = append(heights, d.Height())
		}
		require.Equal(t, report.want, heights, name)
		require.Equal(t, report.flawed, flaw != nil, name)
	}
}
