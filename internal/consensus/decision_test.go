package consensus

import (
	"bytes"
	"runtime"
	"slices"
	"testing"
	"time"
	"weak"

	"github.com/cometbft/cometbft/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"ferrowmere.coop/tallyline/internal/peer"
)

// Not parallel, since it counts the whole process's allocations.
func TestALiarsReportIsRefusedBeforeItIsDecoded(t *testing.T) {
	genesis, _ := Chain{First: 1, Start: time.Unix(1, 0), Nodes: []peer.ID{{1}}}.genesis()
	for _, count := range []int{30_000, 6_000_000} {
		votes := bytes.Repeat([]byte{signaturesField<<3 | 2, 0}, count)
		block := protowire.AppendBytes([]byte{lastCommitField<<3 | 2}, votes)
		lies := [][]byte{
			report{Latest: votes, Blocks: [][]byte{encodeList(block, votes)}}.encode(),
			report{Blocks: make([][]byte, count)}.encode(),
		}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		for _, lie := range lies {
			if reply, ok := decodeReport(lie); ok {
				(&run{genesis: genesis}).weigh(&reply, 1, new(showing))
			}
		}
		runtime.ReadMemStats(&after)
		if used := after.TotalAlloc - before.TotalAlloc; used > 1<<20 {
			t.Errorf("reports of %d empty items took %d bytes", count, used)
		}
	}
}

func TestABlockFromAReportKeepsNoneOfThatReportInMemory(t *testing.T) {
	data := report{Latest: make([]byte, 1<<20), Blocks: [][]byte{decisionOf(2).encode()}}.encode()
	sent := weak.Make(&data[0])
	reply, _ := decodeReport(data)
	d, err := decodeDecision(reply.Blocks[0])
	require.NoError(t, err)
	runtime.GC()
	require.Nil(t, sent.Value())
	runtime.KeepAlive(d)
}

func field(number protowire.Number, values ...[]byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), bytes.Join(values, nil))
}

// The padding is a first value for the signature, which the true one then replaces.
func TestPaddedVotesAreRefused(t *testing.T) {
	c := newCommittee(t, 4)
	start(c.nodes...)
	orderMany(2, c.nodes...)
	v := c.nodes[0].engine.voter.Load()
	commit := v.window.latest().commit.ToProto()
	place := slices.IndexFunc(commit.Signatures, func(s cmtproto.CommitSig) bool { return s.Signature != nil })
	vote, _ := v.window.at(commit.Height).commit.GetVote(int32(place)).ToProto().Marshal()
	signature, _ := commit.Signatures[place].Marshal()
	commit.Signatures = nil
	head, _ := commit.Marshal()
	c.await("a session", func() bool { return v.switchboard.session(c.nodes[1].id()) != nil })
	from := v.switchboard.session(c.nodes[1].id())
	send := func(inVote, inCommit []byte) (gossiped, reported error) {
		_, reported = decodeCommit(slices.Concat(head, field(signaturesField, inCommit, signature)))
		return v.switchboard.dispatch(t.Context(), from, append([]byte{consensus.VoteChannel}, field(6, field(1, inVote, vote))...)), reported
	}
	gossiped, reported := send(nil, nil)
	must(t, gossiped, reported)
	gossiped, reported = send(field(8, make([]byte, 50<<10)), field(4, make([]byte, 50<<10)))
	assert.ErrorContains(t, gossiped, "padded")
	assert.ErrorContains(t, reported, "padded")
}
